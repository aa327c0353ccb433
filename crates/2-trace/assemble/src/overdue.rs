//! Spans that still wait for their other sides when their traces are due. A change of view or a late arrival gives them more
//! time than the horizon shows, and answers must say meanwhile that they lack traces.

use reqpath_records::{FINAL_WITHIN_NS, SECOND_NS};

/// From a verdict until its trace can be read.
const PUBLISHING_NS: i64 = SECOND_NS;

/// The earliest end of some such spans' fragments, and the latest time until which one waits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waits(Option<(i64, i64)>);

impl Waits {
    #[inline]
    pub fn note(&mut self, ended_ns: i64, until_ns: i64) {
        if is_overdue(ended_ns, until_ns) {
            self.0 = Some(self.0.map_or((ended_ns, until_ns), |it| (it.0.min(ended_ns), it.1.max(until_ns))));
        }
    }
}

/// The [`Waits`] of the last steps.
#[derive(Clone, Default)]
pub(crate) struct Overdue(Vec<(i64, i64)>);

impl Overdue {
    pub fn add(&mut self, waits: Waits, now_ns: i64) {
        self.0.retain(|&(_, until_ns)| now_ns < until_ns.saturating_add(PUBLISHING_NS));
        self.0.extend(waits.0);
    }

    pub fn since_ns(&self, now_ns: i64) -> Option<i64> {
        self.0.iter().map(|&(ended_ns, _)| ended_ns).min().filter(|&ended_ns| is_overdue(ended_ns, now_ns))
    }
}

fn is_overdue(ended_ns: i64, at_ns: i64) -> bool {
    at_ns.saturating_sub(ended_ns) > FINAL_WITHIN_NS - PUBLISHING_NS
}
