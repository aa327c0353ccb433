//! One period's roll-ups, set against another's.

use std::collections::BTreeMap;

use reqpath_blame::{Expense, Fault, Part, Party};
use reqpath_records::{Kind, MILLISECOND_NS, Name, TraceId};
use reqpath_store::figures::{Accusation, Site};
use reqpath_store::{Rollup, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::evidence_loader::EvidenceLoader;
use super::tally::Traffic;
use super::{Place, wording};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub requests: Traffic,
    pub mean_ns: i64,
    /// Requests whose own outcome cannot be read. One counts as failed if a failure below it was not got past.
    pub hidden_requests: u64,
    /// Calls that are in no request's trace: health checks, background work, calls that outlived their request, and
    /// calls whose request or caller was not found. They do not count as requests.
    pub loose_calls: u64,
    pub loose_calls_failed: u64,
    /// Of all traces.
    pub incomplete_share: f64,
}

/// Failed requests by where their failure began. That may be beyond the first failure that their traces name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailureGroup {
    pub place: Place,
    /// The commonest reason that the traces give, and what the place is doing, as codes.
    pub reason: String,
    pub fault: String,
    /// Where the calls went that it did not answer.
    pub address: Option<String>,
    pub sure: bool,
    /// The first failure that most of the traces name. A search for it finds them.
    pub named: Place,
    pub requests: f64,
    /// Those whose traces name `named`.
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

/// A place's own time on the critical path, with the waiting that it caused, averaged over all requests.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Slowdown {
    pub place: Place,
    /// What a search finds it by. For a callee that no agent has seen, that is the call to it that added most.
    pub named: Place,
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

/// The requests of one period, to the second.
pub(super) struct Tally {
    pub requests: Rollup,
    pub seconds: f64,
}

impl Tally {
    pub fn totals(&self) -> Totals {
        let Step { requests, traces, incomplete, hidden, .. } = self.requests.steps[0];
        let incomplete_share = incomplete as f64 / traces.max(1) as f64;
        let loose = self.requests.loose.iter().map(|entry| entry.requests);
        Totals {
            requests: Traffic::of(requests, self.seconds),
            mean_ns: requests.mean_ns,
            hidden_requests: hidden,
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

type Key = (Site, Name);

fn by_key(rollup: &Rollup) -> FxHashMap<Key, &Accusation> {
    rollup.failures.iter().map(|it| ((it.site, it.reason), it)).collect()
}

/// `blames` has the parts of each of the period's accusations.
pub(super) fn failure_groups(
    now: &Tally,
    blames: &[Vec<Part>],
    before: Option<&Tally>,
    chart: &Rollup,
    evidence_loader: &EvidenceLoader,
) -> Vec<FailureGroup> {
    let weight: f64 = now.requests.failures.iter().map(|accusation| accusation.weight).sum();
    let (earlier, charted) = (before.map(|before| (by_key(&before.requests), before.seconds)), by_key(chart));
    let mut groups = BTreeMap::new();
    let parts =
        now.requests.failures.iter().zip(blames).flat_map(|(it, parts)| parts.iter().map(move |part| (it, part)));
    for (accusation, part @ Part { culprit, share, .. }) in parts.filter(|(_, part)| part.share > 0.0) {
        // Most of the traces are the largest part's.
        let examples = if *share >= 0.5 { &accusation.examples } else { &Vec::new() };
        let (key, named) = ((accusation.site, accusation.reason), Place::from(accusation.site));
        let group = groups.entry((culprit.party, culprit.method)).or_insert_with(|| FailureGroup {
            place: Place::of_culprit(culprit),
            reason: accusation.reason.to_string(),
            fault: wording::fault(culprit.fault).0.into(),
            address: culprit.address.map(|address| address.to_string()),
            sure: culprit.is_sure(),
            named: named.clone(),
            requests: 0.0,
            named_requests: 0.0,
            share: 0.0,
            per_second: 0.0,
            baseline_per_second: earlier.as_ref().map(|_| 0.0),
            steps: vec![0.0; chart.steps.len()],
            examples: examples.clone(),
        });
        // A trace that names the place itself is a clearer example than one that only leads there.
        if named == group.place && !examples.is_empty() {
            group.examples.clone_from(examples);
        }
        group.requests += share * accusation.requests;
        group.named_requests += if group.named == named { share * accusation.requests } else { 0.0 };
        group.share += share * accusation.weight / weight.max(1e-9);
        group.per_second = group.requests / now.seconds;
        if let (Some(per_second), Some((earlier, seconds))) = (&mut group.baseline_per_second, &earlier) {
            *per_second += earlier.get(&key).map_or(0.0, |earlier| part.earlier_share * earlier.requests / seconds);
        }
        let steps = charted.get(&key).into_iter().flat_map(|charted| &charted.steps);
        for (step, (sum, more)) in (0..).zip(group.steps.iter_mut().zip(steps)) {
            *sum += more * part.steps[evidence_loader.step_at((chart.from_ns + step * chart.step_ns) / MILLISECOND_NS)];
        }
    }
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by(|a, b| b.share.total_cmp(&a.share));
    groups
}

/// Time that is clearly added goes to its culprit. The rest stays where it was spent.
pub(super) fn slowdowns(expenses: &[Expense], requests: f64) -> Vec<Slowdown> {
    let (mut places, mut calls) = (BTreeMap::<Place, [f64; 2]>::new(), BTreeMap::<Place, (Place, f64)>::new());
    for expense in expenses {
        let (service, method) = (expense.service.to_string(), expense.method.to_string());
        let spent_in = Place { service, method, outgoing: expense.kind == Kind::Client };
        let place = expense.slowdown.as_ref().map_or(spent_in.clone(), |it| Place::of_culprit(&it.culprit));
        // A call whose other side is missing stands for its callee, in its usual time too.
        let is_callee =
            |it: &reqpath_blame::Slowdown| it.culprit.party == expense.callee && it.culprit.fault != Fault::Network;
        let stands_for_it = expense.kind == Kind::Client && expense.slowdown.as_ref().is_some_and(is_callee);
        if expense.slowdown.as_ref().is_some_and(|it| matches!(it.culprit.party, Party::Address(_))) {
            let call = calls.entry(place.clone()).or_insert((spent_in.clone(), 0.0));
            if expense.added_ns > call.1 {
                *call = (spent_in.clone(), expense.added_ns);
            }
        }
        places.entry(if stands_for_it { place.clone() } else { spent_in }).or_default()[0] +=
            expense.all_ns - expense.added_ns;
        places.entry(place).or_default()[1] += expense.added_ns;
    }
    let all_added_ns: f64 = places.values().map(|[_, added_ns]| added_ns).sum();
    let each_ns = |ns: f64| (ns / requests.max(1.0)).round() as i64;
    let slowdown = |(place, [usual_ns, added_ns]): (Place, [f64; 2])| Slowdown {
        named: calls.get(&place).map_or(&place, |(call, _)| call).clone(),
        place,
        mean_ns: each_ns(usual_ns + added_ns),
        added_ns: each_ns(added_ns),
        share: added_ns / all_added_ns,
    };
    let mut slowdowns: Vec<_> = places.into_iter().map(slowdown).filter(|slowdown| slowdown.added_ns > 0).collect();
    slowdowns.sort_by_key(|slowdown| -slowdown.added_ns);
    slowdowns
}
