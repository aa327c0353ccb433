//! Which traces of an incident count as slow, and so have the longer retention.

use std::cmp::Reverse;

use futures::future::try_join_all;
use reqpath_api::Problem;
use reqpath_api::reading::{Sources, Unread};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use reqpath_store::{Bounds, Load, Operation, Rollup, RollupQuery, SlowTraces};

/// A trace is slow if it took longer than 99% of its kind usually did in this time before the incident.
const USUAL_NS: i64 = 300 * SECOND_NS;
/// That time is judged in steps, so that a hiccup spoils only its own. A rare route's steps have too few requests for
/// such a percentile, so more of its usual traces are kept, which costs little.
const STEP_NS: i64 = 10 * SECOND_NS;
const ENTRIES_MAX: usize = 32;

async fn rollup(sources: &Sources, query: RollupQuery) -> Result<Rollup, Problem> {
    Ok(sources.traces.rollup(&query).await?.noting(&Unread::default()))
}

/// The median of the steps' 99th percentiles. `whole` is of the same requests in one step.
async fn usual_ns(
    sources: &Sources,
    before: &RollupQuery,
    entry: Option<Operation>,
    whole: Load,
) -> Result<i64, Problem> {
    let [entry_service, entry_method] =
        [entry.map(|it| it.service), entry.map(|it| it.method)].map(|name| name.map(|it| it.to_string()));
    let query = RollupQuery { entry_service, entry_method, step_ns: STEP_NS, without_entries: true, ..before.clone() };
    let steps = rollup(sources, query).await?.steps;
    let mut bounds_ns = Vec::from_iter(steps.iter().filter(|it| it.requests.count > 0).map(|it| it.requests.p99_ns));
    bounds_ns.sort_unstable();
    Ok(bounds_ns.get(bounds_ns.len().saturating_sub(1) / 2).map_or(whole.p99_ns, |&ns| ns.min(whole.p99_ns)))
}

/// `earlier` are the other incidents', each with when it ended.
pub(super) async fn slow_traces(
    sources: &Sources,
    since_ms: i64,
    now_ms: i64,
    earlier: &[(i64, &SlowTraces)],
) -> Result<SlowTraces, Problem> {
    let since_ns = since_ms * MILLISECOND_NS;
    let from_ns = (since_ns - USUAL_NS).max(0);
    let query = RollupQuery { from_ns, until_ns: since_ns, ..RollupQuery::default() };
    let of_incident = RollupQuery { from_ns: since_ns, until_ns: now_ms * MILLISECOND_NS, ..RollupQuery::default() };
    let (before, during) = tokio::try_join!(rollup(sources, query.clone()), rollup(sources, of_incident))?;
    // A quick route that has slowed may still be quicker than most.
    let slowed = during.entries.iter().filter_map(|now| {
        let usual = before.entries.iter().find(|usual| usual.operation == now.operation)?.requests;
        Some(((now.requests.mean_ns - usual.mean_ns).saturating_mul(now.requests.count as i64), now.operation, usual))
    });
    let mut slowed = Vec::from_iter(slowed);
    slowed.sort_by_key(|&(added_ns, ..)| Reverse(added_ns));
    let of_entry = async |(_, entry, whole): (i64, Operation, Load)| {
        Ok::<_, Problem>(([entry.service, entry.method], usual_ns(sources, &query, Some(entry), whole).await?))
    };
    let mut slow = SlowTraces {
        start_ns: Bounds::between(Some(since_ns), None),
        usual_ns: match before.steps[0].requests {
            // With nothing before, every trace would be slow.
            Load { count: 0, .. } => during.steps[0].requests.p99_ns,
            whole => usual_ns(sources, &query, None, whole).await?,
        },
        usual_by_entry_ns: try_join_all(slowed.into_iter().take(ENTRIES_MAX).map(of_entry)).await?,
    };
    // An incident that filled most of the time before has made its own slowness usual.
    let recent = earlier.iter().filter(|(until_ms, _)| *until_ms > since_ms - USUAL_NS / MILLISECOND_NS);
    recent.for_each(|(_, earlier)| slow.lower_to(earlier));
    Ok(slow)
}
