//! What is failing or slow in a period, against the time before it.

use axum::Json;
use axum::extract::State;
use reqpath_records::{MILLISECOND_NS, TraceId};
use reqpath_store::{Filter, Operation, REQUEST_GRAIN_NS, Rollup, RollupQuery, Search, Step};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::tally::{Traffic, USUAL_PERIOD, seconds_covered, whole};
use super::{Coverage, Finding, Mood, Place};
use crate::problem::{Answer, Problem, Query};
use crate::sources::{Shared, Sources};
use crate::{Moment, Period};

const CHART_STEPS_MAX: i64 = 120;
const FAILURE_GROUPS_MAX: usize = 100;
const SLOWDOWNS_MAX: usize = 50;
const ENTRIES_MAX: usize = 500;
/// A baseline is this many times as long as its period, if that much is stored.
const BASELINE_LENGTHS: i64 = 2;
const BASELINE_MS_MIN: i64 = 3_000;
/// With nothing stored before a period, one part in this many of it serves as its baseline.
const OWN_BASELINE_PARTS: i64 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct OverviewQuery {
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. Five minutes before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// Only requests that entered at this service
    #[arg(long, value_name = "SERVICE")]
    pub entry_service: Option<String>,
    /// Only requests that entered with this method
    #[arg(long, value_name = "METHOD")]
    pub entry_method: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    pub finding: Finding,
    /// What was asked for, less any part in which nothing is stored.
    pub period: Period,
    pub totals: Totals,
    /// The time before the period or, if none is stored, its own beginning.
    pub baseline: Option<Baseline>,
    /// What `steps` covers: the baseline and the period.
    pub chart: Period,
    pub step_ms: i64,
    pub steps: Vec<Traffic>,
    /// The heaviest first.
    pub failures: Vec<FailureGroup>,
    pub failures_left_out: usize,
    /// The most added time first.
    pub slowdowns: Vec<Slowdown>,
    /// Those with most failures first, then the busiest.
    pub entries: Vec<Entry>,
    pub entries_left_out: usize,
    /// From the oldest stored trace to the newest.
    pub stored: Option<Period>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    pub requests: Traffic,
    pub mean_ns: i64,
    /// Of all traces.
    pub incomplete_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Baseline {
    pub period: Period,
    pub totals: Totals,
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
struct Tally {
    requests: Rollup,
    times: Rollup,
    seconds: f64,
}

/// What is failing or slow
///
/// Failed requests grouped by where the failure began, and where time was added, against the time before.
#[utoipa::path(get, path = "/api/v1/overview", params(OverviewQuery),
    responses((status = OK, body = Overview), (status = "default", body = Problem)))]
pub(super) async fn overview(State(sources): Shared, Query(query): Query<OverviewQuery>) -> Answer<Overview> {
    let (pulse, stored) = tokio::try_join!(sources.pulse(), sources.stored())?;
    let asked = Period::asked(query.since, query.until, USUAL_PERIOD, pulse.now_ns)?;
    let period = stored.and_then(|stored| stored.overlap(asked)).unwrap_or(asked).widened(REQUEST_GRAIN_NS);
    let baseline_period = stored.and_then(|stored| baseline_of(period, stored));
    let charted = Period { since_ms: baseline_period.unwrap_or(period).since_ms, ..period };
    let (now, before, chart) = tokio::try_join!(
        query.tally(&sources, period, stored),
        async {
            futures::future::OptionFuture::from(baseline_period.map(|it| query.tally(&sources, it, stored)))
                .await
                .transpose()
        },
        query.rollup(&sources, RollupQuery { step_ns: step_ns(charted), ..whole(charted, false) }),
    )?;
    let before = before.filter(|before| before.requests.steps[0].requests.count > 0);

    let totals = now.totals();
    let baseline =
        baseline_period.zip(before.as_ref()).map(|(period, before)| Baseline { period, totals: before.totals() });
    let mut failures = failure_groups(&now, before.as_ref(), &chart);
    let mut slowdowns = before.as_ref().map_or(Vec::new(), |before| slowdowns(&now.times, &before.times));
    let mut finding = Finding::of(&totals, baseline.as_ref().map(|baseline| &baseline.totals), &failures, &slowdowns);
    if let (Mood::Slow, Some(place)) = (finding.mood, &finding.place) {
        finding.example = query.slow_example(&sources, period, place, now.requests.steps[0].requests.p90_ns).await?;
    }
    let mut entries = now.entries();
    cut(&mut slowdowns, SLOWDOWNS_MAX);
    let step_ms = chart.step_ns / MILLISECOND_NS;
    let partial = [&chart, &now.requests, &now.times].into_iter().find_map(|rollup| rollup.partial.as_ref());
    Ok(Json(Overview {
        finding,
        period,
        totals,
        baseline,
        chart: Period { until_ms: charted.since_ms + step_ms * chart.steps.len() as i64, ..charted },
        step_ms,
        steps: chart.steps.iter().map(|step| Traffic::of(step.requests, step_ms as f64 / 1e3)).collect(),
        failures_left_out: cut(&mut failures, FAILURE_GROUPS_MAX),
        failures,
        slowdowns,
        entries_left_out: cut(&mut entries, ENTRIES_MAX),
        entries,
        stored,
        coverage: pulse.coverage(asked, partial),
    }))
}

fn cut<T>(list: &mut Vec<T>, length_max: usize) -> usize {
    list.drain(length_max.min(list.len())..).len()
}

fn step_ns(charted: Period) -> i64 {
    (charted.length_ms() / CHART_STEPS_MAX + 1).saturating_mul(MILLISECOND_NS)
}

fn baseline_of(period: Period, stored: Period) -> Option<Period> {
    let before =
        Period { since_ms: period.since_ms - BASELINE_LENGTHS * period.length_ms(), until_ms: period.since_ms };
    let beginning = Period { until_ms: period.since_ms + period.length_ms() / OWN_BASELINE_PARTS, ..period };
    let mut candidates = [before, beginning].into_iter().filter_map(|candidate| candidate.overlap(stored));
    candidates.find(|found| found.length_ms() >= BASELINE_MS_MIN).map(|found| found.widened(REQUEST_GRAIN_NS))
}

impl OverviewQuery {
    async fn rollup(&self, sources: &Sources, query: RollupQuery) -> Result<Rollup, Problem> {
        let OverviewQuery { entry_service, entry_method, .. } = self.clone();
        Ok(sources.traces.rollup(&RollupQuery { entry_service, entry_method, ..query }).await?)
    }

    async fn tally(&self, sources: &Sources, period: Period, stored: Option<Period>) -> Result<Tally, Problem> {
        let (requests, times) =
            tokio::try_join!(self.rollup(sources, whole(period, false)), self.rollup(sources, whole(period, true)))?;
        Ok(Tally { seconds: seconds_covered(&requests, stored), requests, times })
    }

    async fn slow_example(
        &self,
        sources: &Sources,
        period: Period,
        place: &Place,
        slow_ns: i64,
    ) -> Result<Option<TraceId>, Problem> {
        let filter = Filter {
            from_ns: Some(period.since_ns()),
            until_ns: Some(period.until_ns()),
            service: Some(place.service.clone()),
            method: Some(place.method.clone()),
            entry_service: self.entry_service.clone(),
            entry_method: self.entry_method.clone(),
            duration_ns_min: Some(slow_ns),
            ..Filter::default()
        };
        let found = sources.traces.search(&Search { filter, limit: 1, after: None }).await?;
        Ok(found.traces.first().map(|trace| trace.id))
    }
}

impl Tally {
    fn totals(&self) -> Totals {
        let Step { requests, traces, incomplete } = self.requests.steps[0];
        let incomplete_share = incomplete as f64 / traces.max(1) as f64;
        Totals { requests: Traffic::of(requests, self.seconds), mean_ns: requests.mean_ns, incomplete_share }
    }

    fn entries(&self) -> Vec<Entry> {
        let entries = self.requests.entries.iter();
        let mut entries: Vec<_> = entries
            .map(|entry| Entry { place: entry.operation.into(), traffic: Traffic::of(entry.requests, self.seconds) })
            .collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.traffic.failed));
        entries
    }
}

fn by_operation(groups: &[reqpath_store::FailureGroup]) -> FxHashMap<Operation, &reqpath_store::FailureGroup> {
    groups.iter().map(|group| (group.operation, group)).collect()
}

fn failure_groups(now: &Tally, before: Option<&Tally>, chart: &Rollup) -> Vec<FailureGroup> {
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

fn slowdowns(now: &Rollup, before: &Rollup) -> Vec<Slowdown> {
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
