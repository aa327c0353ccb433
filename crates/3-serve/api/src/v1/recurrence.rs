//! Whether stalls are more than one pause of a process. One step can hold many pauses, so their traces are looked up.

use futures::future::try_join_all;
use reqpath_blame::{Stalls, Unusual};

use reqpath_store::{Filter, Search};

use super::evidence_loader::{EvidenceLoader, Scope};
use crate::Period;
use crate::problem::Problem;
use crate::sources::Sources;

const TRACES_MAX: usize = 500;
/// One pause may hit every route, and the busiest show best whether it came again.
const CANDIDATES_MAX: usize = 12;

/// The first of these that recur, and that the period has its part of.
pub(super) async fn recurring(
    sources: &Sources,
    scope: &Scope,
    evidence_loader: &EvidenceLoader,
    period: Period,
    all: &[Stalls],
) -> Result<Option<Unusual>, Problem> {
    let mut candidates = Vec::from_iter(all);
    candidates.sort_by(|a, b| b.requests.total_cmp(&a.requests).then(b.from_ns.total_cmp(&a.from_ns)));
    candidates.truncate(CANDIDATES_MAX);
    let found =
        try_join_all(candidates.iter().map(|stalls| recur(sources, scope, evidence_loader, period, stalls))).await?;
    Ok(found.into_iter().flatten().next())
}

async fn recur(
    sources: &Sources,
    scope: &Scope,
    evidence_loader: &EvidenceLoader,
    asked: Period,
    stalls: &Stalls,
) -> Result<Option<Unusual>, Problem> {
    let (Some(first), Some(last)) =
        (evidence_loader.each_of(stalls.steps).next(), evidence_loader.last_of(stalls.steps))
    else {
        return Ok(None);
    };
    let period = Period { since_ms: first.since_ms, until_ms: last.until_ms.min(asked.until_ms) };
    let (service, method) = (Some(stalls.service.to_string()), Some(stalls.method.to_string()));
    let (entry_service, entry_method) = (scope.entry_service.clone(), scope.entry_method.clone());
    // A search goes by the root's duration, and a slow job may call the same route.
    let place = match stalls.is_behind || !scope.fronts.is_empty() {
        true => Filter { service, method, entry_service, entry_method, ..Filter::default() },
        false => Filter { entry_service: service, entry_method: method, ..Filter::default() },
    };
    let (from_ns, until_ns) = (Some(period.since_ns()), Some(period.until_ns()));
    let filter = Filter { from_ns, until_ns, duration_ns_min: Some(stalls.from_ns as i64), ..place };
    let found = sources.traces.search(&Search { filter, limit: TRACES_MAX, after: None }).await?.noting(&scope.unread);
    let times_ns =
        found.traces.iter().filter_map(|it| Some([it.start_ns, it.start_ns.saturating_add(it.duration_ns?)]));
    let within = found.traces.iter().filter(|it| it.start_ns >= asked.since_ns()).count();
    let requests = if within == TRACES_MAX { stalls.requests } else { within as f64 };
    let recur = found.next.is_some() || stalls.recur(times_ns.collect());
    Ok((recur && within > 1).then(|| stalls.unusual(requests)))
}
