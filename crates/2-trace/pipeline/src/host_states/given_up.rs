//! A host's recent calls whose callers gave up.
//!
//! Their callees run on, and are often sealed much later. A worker that takes over a join partition knows none of the
//! calls that are sealed, so it is told of these again, and their callees can still name them. Of those that a
//! checkpoint has no room for, it is told only when they ended.

use std::collections::VecDeque;

use reqpath_assemble::ForgottenCalls;
use reqpath_records::{SECOND_NS, Span};
use serde::{Deserialize, Serialize};

/// As long as a worker keeps such a call for its callee.
const KEPT_NS: i64 = 120 * SECOND_NS;
/// Every checkpoint holds this many. A busy host gives up as many in 4 s of an incident, so its owner remembers more.
const SAVED_CALLS_MAX: usize = 2_000;
const UNSAVED_CALLS_MAX: usize = 14_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    /// Calls before this ordinal have been taken.
    next_ordinal: u64,
    /// In order of arrival, each with a cluster time by which it had ended and come.
    calls: VecDeque<(i64, Span)>,
    #[serde(skip)]
    older: VecDeque<(i64, Span)>,
}

impl GivenUp {
    /// Returns those that are new, since a host that has moved meets some of its batches again.
    pub fn take(&mut self, mut calls: Vec<Span>, arrived_ns: i64, forgotten: &mut ForgottenCalls) -> Vec<Span> {
        calls.retain(|call| call.ordinal >= self.next_ordinal);
        self.next_ordinal = calls.last().map_or(self.next_ordinal, |last| last.ordinal + 1);
        self.calls.extend(calls.iter().map(|&call| (arrived_ns, call)));
        let unsaved = self.calls.drain(..self.calls.len().saturating_sub(SAVED_CALLS_MAX));
        self.older.extend(unsaved.inspect(|(arrived_ns, call)| forgotten.note(call.method, *arrived_ns)));
        self.older.drain(..self.older.len().saturating_sub(UNSAVED_CALLS_MAX));
        calls
    }

    pub fn forget_old(&mut self, horizon_ns: i64, forgotten: &mut ForgottenCalls) {
        for calls in [&mut self.older, &mut self.calls] {
            let old = calls.drain(..calls.partition_point(|&(arrived_ns, _)| horizon_ns - arrived_ns > KEPT_NS));
            old.for_each(|(arrived_ns, call)| forgotten.note(call.method, arrived_ns));
            calls.shrink_to_fit();
        }
        forgotten.tidy(horizon_ns);
    }

    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.older.iter().chain(&self.calls).map(|&(_, call)| call)
    }
}
