//! Whether stalls are more than one pause of a process. One step can hold many pauses, so their traces are looked up.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use reqpath_blame::{Stalls, Unusual};
use reqpath_records::SECOND_NS;
use reqpath_store::{Filter, Search};

use super::inquest::{Inquest, Scope};
use crate::Period;
use crate::problem::Problem;
use crate::sources::Sources;

/// Stalls recur if this many began this far apart, which is longer than a pause and the queue that it leaves. Of those
/// that take a second, fewer will do.
const TIMES_AND_GAP_NS: (usize, i64) = (3, 5 * SECOND_NS);
const LONG_TIMES_AND_GAP_NS: (usize, i64) = (2, 10 * SECOND_NS);
/// One pause may hit every route, and the busiest show best whether it came again.
const CANDIDATES_MAX: usize = 12;

/// The first of these that recur.
pub(super) async fn recurring(
    sources: &Sources,
    scope: &Scope,
    inquest: &Inquest,
    all: &[Stalls],
) -> Result<Option<Unusual>, Problem> {
    if let Some(stalls) = all.iter().find(|stalls| stalls.are_spread) {
        return Ok(Some(stalls.unusual()));
    }
    let mut widest = BTreeMap::new();
    for stalls in all {
        let known = widest.entry((stalls.service, stalls.method, stalls.from_ns as i64)).or_insert(stalls);
        *known = if stalls.requests > known.requests { stalls } else { known };
    }
    let mut candidates: Vec<&Stalls> = widest.into_values().collect();
    candidates.sort_by(|a, b| b.requests.total_cmp(&a.requests).then(b.from_ns.total_cmp(&a.from_ns)));
    candidates.truncate(CANDIDATES_MAX);
    let recur = try_join_all(candidates.iter().map(|stalls| recur(sources, scope, inquest, stalls))).await?;
    Ok(candidates.into_iter().zip(recur).find(|&(_, recur)| recur).map(|(stalls, _)| stalls.unusual()))
}

async fn recur(sources: &Sources, scope: &Scope, inquest: &Inquest, stalls: &Stalls) -> Result<bool, Problem> {
    let (Some(first), Some(last)) = (inquest.each_of(stalls.steps).next(), inquest.last_of(stalls.steps)) else {
        return Ok(false);
    };
    let period = Period { since_ms: first.since_ms, ..last };
    let (service, method) = (Some(stalls.service.to_string()), Some(stalls.method.to_string()));
    let (entry_service, entry_method) = (scope.entry_service.clone(), scope.entry_method.clone());
    // A search goes by the root's duration, and a slow job may call the same route.
    let place = match stalls.is_behind || !scope.fronts.is_empty() {
        true => Filter { service, method, entry_service, entry_method, ..Filter::default() },
        false => Filter { entry_service: service, entry_method: method, ..Filter::default() },
    };
    let slow = Filter { from_ns: Some(period.since_ns()), duration_ns_min: Some(stalls.from_ns as i64), ..place };
    let mut until_ns = period.until_ns();
    let (times, gap_ns) = if stalls.from_ns >= SECOND_NS as f64 { LONG_TIMES_AND_GAP_NS } else { TIMES_AND_GAP_NS };
    for _ in 0..times {
        if until_ns <= period.since_ns() {
            return Ok(false);
        }
        let search = Search { filter: Filter { until_ns: Some(until_ns), ..slow.clone() }, limit: 1, after: None };
        let found = sources.traces.search(&search).await?.noting(&scope.unread);
        let Some(newest) = found.traces.first() else { return Ok(false) };
        until_ns = newest.start_ns - gap_ns;
    }
    Ok(true)
}
