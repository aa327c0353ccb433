//! A host's recent calls whose callers gave up.
//!
//! Their callees run on, and are often sealed much later. A new view forgets the calls that are sealed, so it is told
//! of these again, and their callees can still name them.

use std::collections::VecDeque;

use reqpath_records::{Batch, SECOND_NS, Span};
use serde::{Deserialize, Serialize};

/// Every checkpoint holds them all.
const KEPT_NS: i64 = 30 * SECOND_NS;
const CALLS_MAX: usize = 10_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    /// Spans before this ordinal have been looked at.
    pub next_ordinal: u64,
    /// In order of arrival, each with the horizon then.
    calls: VecDeque<(i64, Span)>,
}

impl GivenUp {
    /// A host that has moved meets some of its batches again.
    pub fn gather(&mut self, batch: &Batch, horizon_ns: i64) {
        let Some(last) = batch.spans.last().filter(|last| last.ordinal >= self.next_ordinal) else { return };
        self.next_ordinal = last.ordinal + 1;
        self.calls.extend(batch.spans.iter().filter(|span| span.went_unanswered()).map(|&span| (horizon_ns, span)));
        self.calls.drain(..self.calls.len().saturating_sub(CALLS_MAX));
    }

    pub fn forget_old(&mut self, horizon_ns: i64) {
        self.calls.drain(..self.calls.partition_point(|&(arrived_ns, _)| horizon_ns - arrived_ns > KEPT_NS));
        self.calls.shrink_to_fit();
    }

    /// Those from this ordinal on.
    pub fn since(&self, ordinal: u64) -> impl Iterator<Item = Span> {
        let first = self.calls.partition_point(|(_, call)| call.ordinal < ordinal);
        self.calls.range(first..).map(|&(_, call)| call)
    }
}
