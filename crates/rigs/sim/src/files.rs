//! Writes a run as `spans.jsonl` and `truth.jsonl`.

use std::io::Write;
use std::path::Path;

use rayon::prelude::*;
use reqpath_records::files::{self, FileError};
use reqpath_records::{Kind, Name, Record};
use rustc_hash::FxHashSet;

use crate::{BATCH_NS, Concurrency, Mesh, Step};

/// What a run came to.
#[derive(Clone, Debug, Default)]
pub struct Written {
    pub hosts: usize,
    pub services: usize,
    pub spans: u64,
    pub user_requests: u64,
    pub failed_requests: u64,
    pub inferred_links: u64,
    pub busy_links: u64,
    pub turned_away: u64,
}

/// `pilot` must be a twin of `mesh`. It runs first, because the truth's tags need each instance's mean concurrency.
pub fn write_files(mesh: Mesh, pilot: Mesh, dir: &Path) -> Result<Written, FileError> {
    std::fs::create_dir_all(dir).map_err(|cause| FileError::new(dir, None, cause))?;
    let paths = [dir.join("spans.jsonl"), dir.join("truth.jsonl")];
    let mut outputs = [files::create(&paths[0])?, files::create(&paths[1])?];
    let mut pilots = pilot.without_batches().without_truth().split();
    pilots.par_iter_mut().for_each(|cell| cell.steps().for_each(drop));
    let concurrency = Concurrency(pilots.iter().flat_map(|cell| cell.concurrency().0).collect());
    let turned_away = pilots.into_iter().map(|cell| cell.turned_away()).sum();
    let mut written = Written { hosts: mesh.hosts().count(), turned_away, ..Written::default() };
    let mut services = FxHashSet::default();
    let (start_ns, mut meshes) = (mesh.start_ns(), mesh.split());
    for until_ns in (start_ns..).step_by(BATCH_NS as usize) {
        let steps = meshes.par_iter_mut().map(|mesh| mesh.pieces[0].advance(until_ns));
        let encoded = |mut step: Step| {
            step.handovers.iter_mut().for_each(|handover| handover.batch.label_spans());
            (encode(&step, &concurrency), step)
        };
        let steps: Vec<_> = steps.map(encoded).collect();
        for (texts, step) in &steps {
            written.count(step, &concurrency, &mut services);
            for ((output, text), path) in outputs.iter_mut().zip(texts).zip(&paths) {
                output.write_all(text).map_err(|cause| FileError::new(path, None, cause))?;
            }
        }
        if meshes.iter().all(Mesh::is_finished) {
            break;
        }
    }
    for (output, path) in outputs.into_iter().zip(&paths) {
        output.finish().map_err(|cause| FileError::new(path, None, cause))?;
    }
    Ok(Written { services: services.len(), ..written })
}

/// Records go in order of their ends, so that their place says nothing of their trace.
fn encode(step: &Step, concurrency: &Concurrency) -> [Vec<u8>; 2] {
    let records = step.handovers.iter().flat_map(|handover| {
        handover.batch.spans.iter().map(|&span| Record { span, shipped_ns: Some(handover.at_ns), lossy_ns: None })
    });
    let mut records: Vec<Record> = records.collect();
    records.sort_by_cached_key(|record| record.span.end_ns);
    [files::to_lines(records), files::to_lines(step.truth.iter().flat_map(|trace| trace.truth(concurrency)))]
}

impl Written {
    fn count(&mut self, step: &Step, concurrency: &Concurrency, services: &mut FxHashSet<Name>) {
        for trace in &step.truth {
            self.spans += trace.spans.len() as u64;
            self.user_requests += u64::from(trace.root().is_some_and(|root| root.record.span.kind == Kind::Server));
            self.failed_requests += u64::from(trace.failed);
            for (span, parent) in trace.spans.iter().map(|it| (&it.record.span, it.parent)) {
                services.insert(span.instance.service());
                if span.kind == Kind::Client && parent.is_some() {
                    self.inferred_links += 1;
                    self.busy_links += u64::from(concurrency.is_busy(span.instance));
                }
            }
        }
    }
}
