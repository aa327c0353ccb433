//! One period's roll-ups, set against another's.

use reqpath_records::TraceId;
use reqpath_store::{Operation, Rollup, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Place;
use super::tally::Traffic;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub requests: Traffic,
    pub mean_ns: i64,
    /// Calls that are in no request's trace: background work, calls that outlived their request, and calls whose
    /// request or caller was not found. They do not count as requests.
    pub loose_calls: u64,
    pub loose_calls_failed: u64,
    /// Of all traces.
    pub incomplete_share: f64,
}

/// Failed requests by where their failure began. A timeout is followed into what the abandoned callee was doing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailureGroup {
    pub place: Place,
    /// The commonest reason, as a code.
    pub reason: String,
    pub requests: f64,
    /// Those whose own trace names this place, and so those that a search by first failure finds.
    pub named_requests: f64,
    /// Of all failed requests, each counted by its first failure's confidence.
    pub share: f64,
    pub per_second: f64,
    pub baseline_per_second: Option<f64>,
    /// Its part of each step's failed requests.
    pub steps: Vec<f64>,
    #[schema(value_type = Vec<String>)]
    pub examples: Vec<TraceId>,
}

/// A place's own time on the critical path, averaged over all requests.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Slowdown {
    pub place: Place,
    pub mean_ns: i64,
    pub added_ns: i64,
    /// Of the time added by all places that became slower.
    pub share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    pub place: Place,
    pub traffic: Traffic,
}

/// The roll-ups of one period. Times are kept at a coarser grain than requests, so they come apart.
pub(super) struct Tally {
    pub requests: Rollup,
    pub times: Rollup,
    pub seconds: f64,
}

impl Tally {
    pub fn totals(&self) -> Totals {
        let Step { requests, traces, incomplete } = self.requests.steps[0];
        let incomplete_share = incomplete as f64 / traces.max(1) as f64;
        let loose = self.requests.loose.iter().map(|entry| entry.requests);
        Totals {
            requests: Traffic::of(requests, self.seconds),
            mean_ns: requests.mean_ns,
            loose_calls: loose.clone().map(|load| load.count).sum(),
            loose_calls_failed: loose.map(|load| load.failed).sum(),
            incomplete_share,
        }
    }

    pub fn most_failed_first(&self, roots: &[reqpath_store::Entry]) -> Vec<Entry> {
        let mut entries: Vec<_> = (roots.iter())
            .map(|entry| Entry { place: entry.operation.into(), traffic: Traffic::of(entry.requests, self.seconds) })
            .collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.traffic.failed));
        entries
    }
}

fn by_operation(groups: &[reqpath_store::FailureGroup]) -> FxHashMap<Operation, &reqpath_store::FailureGroup> {
    groups.iter().map(|group| (group.operation, group)).collect()
}

pub(super) fn failure_groups(now: &Tally, before: Option<&Tally>, chart: &Rollup) -> Vec<FailureGroup> {
    let weight: f64 = now.requests.culprits.iter().map(|group| group.weight).sum();
    let earlier = before.map(|before| (by_operation(&before.requests.culprits), before.seconds));
    let (named, charted) = (by_operation(&now.requests.failures), by_operation(&chart.culprits));
    // Weights are scaled so that a step's groups add up to its failed requests.
    let requests_per_weight: Vec<f64> = (chart.steps.iter().enumerate())
        .map(|(at, step)| {
            step.requests.failed as f64 / chart.culprits.iter().map(|group| group.steps[at]).sum::<f64>().max(1e-9)
        })
        .collect();
    let groups = now.requests.culprits.iter().map(|group| FailureGroup {
        place: group.operation.into(),
        reason: group.reason.to_string(),
        requests: group.requests,
        named_requests: named.get(&group.operation).map_or(0.0, |group| group.requests),
        share: group.weight / weight.max(1e-9),
        per_second: group.requests / now.seconds,
        baseline_per_second: (earlier.as_ref())
            .map(|(groups, seconds)| groups.get(&group.operation).map_or(0.0, |group| group.requests / seconds)),
        steps: (requests_per_weight.iter().enumerate())
            .map(|(at, scale)| {
                charted.get(&group.operation).map_or(0.0, |group| (group.steps[at] * scale * 1e3).round() / 1e3)
            })
            .collect(),
        // A trace that names the place itself is a clearer example than one that timed out waiting for it.
        examples: named.get(&group.operation).unwrap_or(&group).examples.clone(),
    });
    groups.collect()
}

fn mean_times_ns(rollup: &Rollup) -> impl Iterator<Item = (Operation, i64)> {
    let requests = rollup.steps[0].requests.count.max(1) as f64;
    rollup.time.iter().map(move |time| (time.operation, (time.steps[0] / requests) as i64))
}

pub(super) fn slowdowns(now: &Rollup, before: &Rollup) -> Vec<Slowdown> {
    let earlier_ns: FxHashMap<_, _> = mean_times_ns(before).collect();
    let mut slower: Vec<_> = mean_times_ns(now)
        .map(|(operation, mean_ns)| (operation, mean_ns, mean_ns - earlier_ns.get(&operation).unwrap_or(&0)))
        .filter(|&(.., added_ns)| added_ns > 0)
        .collect();
    slower.sort_by_key(|&(.., added_ns)| -added_ns);
    let all_added_ns: f64 = slower.iter().map(|&(.., added_ns)| added_ns as f64).sum();
    let slowdown = |(operation, mean_ns, added_ns): (Operation, i64, i64)| Slowdown {
        place: operation.into(),
        mean_ns,
        added_ns,
        share: added_ns as f64 / all_added_ns,
    };
    slower.into_iter().map(slowdown).collect()
}
