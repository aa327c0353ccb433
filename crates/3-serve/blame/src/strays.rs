//! Connections that fail on ports where nothing is served, as in a scan. An agent marks them for the container that has the
//! address, though no user of its service is lost.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::Name;

use crate::flow::Flow;
use crate::{Evidence, Sheet};

/// By service and step. The sheets are as for the evidence.
pub(crate) fn strays(sheets: &[(&Sheet, usize)], length: usize) -> BTreeMap<Name, Vec<f64>> {
    let mut ports = BTreeMap::<Name, BTreeSet<u16>>::new();
    for (listener, _) in sheets.iter().flat_map(|(sheet, _)| &sheet.listeners) {
        ports.entry(listener.service).or_default().insert(listener.address.port);
    }
    let (mut strays, mut first_step) = (BTreeMap::new(), 0);
    for &(sheet, sheet_steps) in sheets {
        for (listener, marks) in &sheet.failed_connections {
            if ports.get(&listener.service).is_some_and(|ports| !ports.contains(&listener.address.port)) {
                let sums = strays.entry(listener.service).or_insert_with(|| vec![0.0; length]);
                sums[first_step..].iter_mut().zip(marks).for_each(|(sum, more)| *sum += more);
            }
        }
        first_step += sheet_steps;
    }
    strays
}

impl Evidence {
    /// How many of a service's refusals, or of its failed handshakes, may in each step have been on a port that it serves.
    pub(crate) fn without_strays(&self, service: Name, marks: &Flow) -> Vec<f64> {
        let both = [&self.refusals, &self.handshakes].map(|flows| flows.get(&service));
        let all = |step: usize| both.iter().flatten().map(|flow| flow.steps[step].spans).sum::<f64>();
        let strays = |step: usize| self.strays.get(&service).map_or(0.0, |strays| strays[step]);
        let left = |step: usize| marks.steps[step].spans.min(all(step) - strays(step)).max(0.0);
        (0..marks.steps.len()).map(left).collect()
    }
}
