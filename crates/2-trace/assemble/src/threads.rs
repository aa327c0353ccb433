//! When a seat's shards run side by side. Waking threads adds about a tenth to their work, so it is done for a long step,
//! and on a seat that would otherwise keep one thread half busy.

use rayon::prelude::*;
use reqpath_records::SECOND_NS;

/// Work is counted in letters and alarms, of which a span makes about five. This much takes one thread about 10 ms.
const WORK_MIN: usize = 40_000;
const BUSY_WORK_MIN: usize = 6_000;
const BUSY_WORK_PER_S: f64 = 1_500_000.0;

#[derive(Default)]
pub(crate) struct Threads {
    is_busy: bool,
    since_ns: i64,
    work: usize,
}

impl Threads {
    pub fn note_work(&mut self, work: usize, now_ns: i64) {
        self.work += work;
        let seconds = now_ns.abs_diff(self.since_ns) as f64 / SECOND_NS as f64;
        if seconds >= 1.0 {
            *self = Threads { is_busy: self.work as f64 > BUSY_WORK_PER_S * seconds, since_ns: now_ns, work: 0 };
        }
    }

    pub fn for_each<T: Send>(&self, items: Vec<T>, work: usize, run: impl Fn(T) + Send + Sync) {
        if items.len() > 1 && work >= if self.is_busy { BUSY_WORK_MIN } else { WORK_MIN } {
            items.into_par_iter().for_each(run);
        } else {
            items.into_iter().for_each(run);
        }
    }
}
