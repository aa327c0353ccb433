//! Failures that are many only because they came together, or new only because an agent has died.
//!
//! The test of change takes each failed request for a chance of its own. But one dropped connection or one failed batch fails
//! many at once, and in a large fleet some service always has such a mishap. The overview may tell of it, and nobody is woken.
//!
//! Calls from a host whose agent is silent come to count as users' requests. So do the errors that it has always done without.

use reqpath_api::Problem;
use reqpath_api::reading::{Sources, Suspect, Unread};
use reqpath_api::v1::Overview;
use reqpath_blame::Evidence;
use reqpath_records::{MILLISECOND_NS, Trace};
use reqpath_store::{Filter, Search};

/// Failures of this share of all requests are an incident however they came.
const GRAVE_SHARE: f64 = 0.01;
/// Requests that end within this time have failed together.
const TOGETHER_NS: i64 = 50 * MILLISECOND_NS;
/// Smaller bursts come of the requests' own timing.
const BURST_MIN: f64 = 2.0;
const TRACES_MAX: usize = 500;
const SAMPLED_TRACES: usize = 20;

pub(super) async fn without_mishaps(
    sources: &Sources,
    overview: &Overview,
    evidence: &Evidence,
    suspects: Vec<Suspect>,
) -> Result<Vec<Suspect>, Problem> {
    let mut left = Vec::new();
    for suspect in suspects {
        if !is_mishap(sources, overview, evidence, &suspect).await? {
            left.push(suspect);
        }
    }
    Ok(left)
}

fn may_be_from_a_silent_host(trace: &Trace) -> bool {
    trace.reasons.iter().any(|it| it.code.as_str() == "peer_unproven" && it.subject.is_some())
}

async fn is_mishap(
    sources: &Sources,
    overview: &Overview,
    evidence: &Evidence,
    Suspect { finding, harm, .. }: &Suspect,
) -> Result<bool, Problem> {
    let service = finding.place.as_ref().map(|place| &place.service);
    let group = overview.failures.iter().find(|group| Some(&group.place.service) == service);
    let is_faint = harm.is_a_rise_of_failures() && harm.amount < GRAVE_SHARE * overview.totals.requests.calls as f64;
    let is_as_ever = evidence.are_failures_as_ever(harm);
    let Some(group) = group.filter(|_| is_faint || is_as_ever) else { return Ok(false) };
    let filter = Filter {
        from_ns: Some(overview.period.since_ns()),
        until_ns: Some(overview.period.until_ns()),
        failure_service: Some(group.named.service.clone()),
        failure_method: Some(group.named.method.clone()),
        ..Filter::default()
    };
    if is_as_ever {
        let traces = sources.traces.sample(filter.clone(), SAMPLED_TRACES, &Unread::default()).await?;
        let are_unproven = 2 * traces.iter().filter(|it| may_be_from_a_silent_host(it)).count() > traces.len();
        if are_unproven || !is_faint {
            return Ok(are_unproven);
        }
    }
    let found = sources.traces.search(&Search { filter, limit: TRACES_MAX, after: None }).await?;
    let traces = found.noting(&Unread::default()).traces;
    let mut ends_ns = Vec::from_iter(traces.iter().map(|it| it.start_ns.saturating_add(it.duration_ns.unwrap_or(0))));
    ends_ns.sort_unstable();
    ends_ns.dedup_by(|end_ns, first_ns| end_ns.saturating_sub(*first_ns) <= TOGETHER_NS);
    let burst = traces.len() as f64 / ends_ns.len().max(1) as f64;
    Ok(burst >= BURST_MIN && !harm.has_risen_in_bursts_of(burst))
}
