//! In each process, sure traces lack stored calls no more often than their confidences admit.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Instance, Kind, TraceId};

use super::Breaches;
use super::Promise::Final;
use crate::history::Record;

/// Users read a trace as sure from here on.
pub(super) const SURE_MIN: f32 = 0.9;
/// At most this often, chance alone takes a process's true confidences beyond the bound.
const FALSE_ALARMS: f64 = 1e-4;

/// By process: the complete traces in which one of its requests lacks a stored call.
#[derive(Default)]
pub(super) struct Lacking {
    /// The call has no parent.
    pub given_up: BTreeMap<Instance, BTreeSet<TraceId>>,
    /// Or another request has it.
    pub all: BTreeMap<Instance, BTreeSet<TraceId>>,
}

pub(super) fn check(record: &Record, lacking: Lacking, breaches: &mut Breaches) {
    let (mut admitted, mut sure) = (BTreeMap::<Instance, f64>::new(), BTreeSet::new());
    for trace in record.seen().map(|seen| &seen.trace).filter(|trace| trace.is_complete()) {
        let confidence @ SURE_MIN.. = trace.confidence.unwrap_or(1.0) else { continue };
        sure.insert(trace.id);
        let requests = trace.spans.iter().filter(|placed| placed.span.kind == Kind::Server);
        for instance in BTreeSet::from_iter(requests.map(|placed| placed.span.instance)) {
            *admitted.entry(instance).or_default() += f64::from(1.0 - confidence);
        }
    }
    // Two requests that trade calls spoil two traces at once.
    for (by_process, at_once) in [(lacking.given_up, 1.0), (lacking.all, 2.0)] {
        for (instance, traces) in by_process {
            let count = traces.intersection(&sure).count() as f64;
            let admitted = admitted.get(&instance).copied().unwrap_or(0.0);
            let example = || format!("{count} of {}, where {admitted:.1} might", instance.name());
            let fault = "sure traces lack more stored calls than their confidences admit";
            breaches.require(is_within_chance(count / at_once, admitted / at_once), Final, fault, example);
        }
    }
}

/// By Chernoff's bound on a sum of independent events.
pub(super) fn is_within_chance(count: f64, mean: f64) -> bool {
    count <= mean || count * (count / mean).ln() - count + mean < -FALSE_ALARMS.ln()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slack_shrinks_with_the_count_and_certainty_has_none() {
        assert!([(0.0, 0.0), (7.0, 1.0), (140.0, 100.0)].iter().all(|it| is_within_chance(it.0, it.1)));
        assert!(![(1.0, 0.0), (8.0, 1.0), (150.0, 100.0)].iter().any(|it| is_within_chance(it.0, it.1)));
    }
}
