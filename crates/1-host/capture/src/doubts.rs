//! The times in which an instance's requests may lack a call, though no packet was lost.

use foldhash::HashMap;
use reqpath_records::{Instance, Loss};

/// Of one instance in one batch. Later ones widen the last.
const TIMES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Doubts(HashMap<Instance, Vec<[i64; 2]>>);

impl Doubts {
    pub fn add(&mut self, instances: impl IntoIterator<Item = Instance>, from_ns: i64, until_ns: i64) {
        for instance in instances {
            let times = self.0.entry(instance).or_default();
            let is_full = times.len() >= TIMES_MAX;
            match times.last_mut().filter(|last| is_full || from_ns <= last[1]) {
                Some(last) => *last = [last[0].min(from_ns), last[1].max(until_ns)],
                None => times.push([from_ns, until_ns]),
            }
        }
    }

    pub fn take(&mut self) -> Vec<Loss> {
        let mut losses = Vec::new();
        for (instance, times) in self.0.drain() {
            let loss =
                |[from_ns, until_ns]: [i64; 2]| Loss { from_ns, until_ns, instance: Some(instance), connection: None };
            losses.extend(times.into_iter().map(loss));
        }
        losses.sort_by_key(|loss| (loss.from_ns, loss.until_ns));
        losses
    }
}
