//! A trace goes only by its age, or because the traces fill the budget that was set.

use std::time::Duration;

use reqpath_blobs::COPIES;
use reqpath_records::{SECOND_NS, Trace};

use super::Breaches;
use super::Promise::Durable;
use crate::history::Record;

/// Retention runs on cluster time, which may be this far from the checker's.
pub(super) const CLOCK_SLACK_NS: i64 = SECOND_NS / 2;

/// What the cluster was told to keep.
#[derive(Clone, Copy, Debug)]
pub struct Kept {
    pub all: Duration,
    pub failed: Duration,
    /// For all copies together.
    pub budget_bytes: Option<u64>,
}

impl Kept {
    pub const FOR_THE_WHOLE_RUN: Kept =
        Kept { all: Duration::from_hours(6), failed: Duration::from_hours(6), budget_bytes: None };

    pub(super) fn may_be_gone(self, record: &Record, trace: &Trace, at_ns: i64) -> bool {
        let (has_failed, sealed_ns) = (trace.first_failure.is_some(), trace.sealed_ns.unwrap_or(0));
        let kept = if has_failed { self.failed } else { self.all };
        // What a budget has taken by then, the next status must own up to.
        let is_over_budget = || {
            let next = record.statuses.iter().find(|read| read.asked_ns >= at_ns).map(|read| &read.answer);
            let storage = next.or(record.audits.last().map(|(status, _)| status)).map(|status| &status.storage);
            storage.and_then(|it| if has_failed { it.failed_kept_since_ns } else { it.all_kept_since_ns })
                > Some(sealed_ns)
        };
        let age_ns = at_ns + CLOCK_SLACK_NS - sealed_ns;
        age_ns > kept.as_nanos() as i64 || (age_ns > 0 && self.budget_bytes.is_some() && is_over_budget())
    }
}

pub(super) fn check(record: &Record, kept: Kept, breaches: &mut Breaches) {
    let Some(budget) = kept.budget_bytes else { return };
    let statuses = || record.statuses.iter().map(|read| &read.answer);
    for in_force in statuses().filter_map(|status| status.retention.disk_budget_bytes) {
        breaches.require(in_force >= budget, Durable, "the budget has fallen", || format!("{in_force} of {budget}"));
    }
    // Statuses are only samples, and merging shrinks what is left.
    let most = statuses().map(|status| status.storage.trace_bytes * COPIES as u64).max().unwrap_or(0);
    let is_due = most >= budget / 4 * 3 || statuses().all(|status| status.ledger.expired == 0);
    breaches.require(is_due, Durable, "traces went well within the budget", || format!("{most} of {budget} bytes"));
}
