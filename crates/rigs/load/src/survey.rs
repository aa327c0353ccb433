//! What a part's traffic looks like, from a short run ahead of the real one.

use std::collections::BTreeSet;

use rayon::prelude::*;
use reqpath_records::{Kind, Name};
use reqpath_sim::{Mesh, Options, OptionsError, Workload};

const SURVEY_S: f64 = 1.0;

pub struct Survey {
    pub hosts: usize,
    pub spans_per_s: f64,
    /// The services and methods that serve requests.
    pub operations: Vec<(Name, Name)>,
}

impl Survey {
    pub fn of(workload: &Workload, part: &Options) -> Result<Self, OptionsError> {
        let options = Options { seconds: Some(SURVEY_S), dead_agents: 0, load_during: None, ..part.clone() };
        let survey_cell = |mut cell: Mesh| {
            let (mut spans, mut operations) = (0, BTreeSet::new());
            for span in cell.steps().flat_map(|step| step.handovers).flat_map(|handover| handover.batch.spans) {
                spans += 1;
                operations.extend((span.kind == Kind::Server).then(|| (span.instance.service(), span.method)));
            }
            (spans, operations)
        };
        let mesh = Mesh::new(workload, &options)?.without_truth();
        let hosts = mesh.hosts().count();
        let cells: Vec<(u64, _)> = mesh.split().into_par_iter().map(survey_cell).collect();
        let spans_per_s = cells.iter().map(|(spans, _)| *spans as f64).sum::<f64>() / SURVEY_S;
        let operations: BTreeSet<_> = cells.into_iter().flat_map(|(_, operations)| operations).collect();
        Ok(Survey { hosts, spans_per_s, operations: operations.into_iter().collect() })
    }
}
