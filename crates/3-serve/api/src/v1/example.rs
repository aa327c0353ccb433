//! Finds a request that shows a slowdown.

use std::cmp::Reverse;

use reqpath_blame::{Culprit, Doubt, Expense, Party, Slowdown, Verdict};
use reqpath_failure::may_lack_calls_from;
use reqpath_records::{Kind, Span, Trace, TraceId};
use reqpath_store::{Filter, Search, critical_path_ns};

use super::inquest::{Inquest, Scope};
use super::related::Related;
use crate::Period;
use crate::problem::Problem;
use crate::sources::Sources;

const CANDIDATES: usize = 24;
const STEPS_TRIED: usize = 3;
/// So many traces may speak against a sure verdict, since some links are wrong.
const CONTRARY_SHARE_MAX: f64 = 0.3;

pub(super) struct Example {
    pub id: TraceId,
    /// What such requests' traces have against the verdict, which rests on sums.
    pub doubt: Option<Doubt>,
}

/// Of the slowest requests of the slow steps, the one that spent most time in the place where most was added.
pub(super) async fn slow_example(
    sources: &Sources,
    scope: &Scope,
    period: Period,
    inquest: &Inquest,
    verdict: &Verdict,
    culprit: Party,
) -> Result<Option<Example>, Problem> {
    let slowed = verdict.expenses.iter().filter_map(|expense| Some((expense, expense.slowdown.as_ref()?)));
    let largest =
        slowed.filter(|(_, it)| it.culprit.party == culprit).max_by(|a, b| a.0.added_ns.total_cmp(&b.0.added_ns));
    let Some((expense, slowdown @ &Slowdown { usual_ns, rise_ns, .. })) = largest else { return Ok(None) };
    for step in inquest.each_of(slowdown.hot()).rev().filter_map(|step| step.overlap(period)).take(STEPS_TRIED) {
        let filter = Filter {
            from_ns: Some(step.since_ns()),
            until_ns: Some(step.until_ns()),
            service: Some(expense.service.to_string()),
            method: Some(expense.method.to_string()),
            entry_service: scope.entry_service.clone(),
            entry_method: scope.entry_method.clone(),
            duration_ns_min: Some((usual_ns + 0.9 * rise_ns) as i64),
            ..Filter::default()
        };
        let found = sources
            .slowest(Search { filter, limit: CANDIDATES, after: None }, &Related::default(), &scope.unread)
            .await?;
        let ids: Vec<_> = found.traces.iter().filter(|trace| !trace.caused).map(|trace| trace.id).collect();
        // Traces too large to fetch together are no reason to fail the overview.
        let traces = sources.traces.traces(&ids).await.unwrap_or_default();
        let best = traces.iter().map(|trace| (spent_ns(trace, expense), Reverse(trace.id))).max();
        if let Some((longest_ns, Reverse(id))) =
            best.filter(|&(spent_ns, _)| spent_ns as f64 >= usual_ns + 0.5 * rise_ns)
        {
            let slow = Vec::from_iter(traces.iter().filter(|trace| 2 * spent_ns(trace, expense) >= longest_ns));
            return Ok(Some(Example { id, doubt: doubt(&slow, expense, &slowdown.culprit) }));
        }
    }
    Ok(None)
}

/// A service's own time may be that of calls that went unrecorded. It is no pause before a retry where no call failed.
fn doubt(slow: &[&Trace], expense: &Expense, culprit: &Culprit) -> Option<Doubt> {
    let share = |holds: fn(&Trace, &Span) -> bool| {
        let has = |trace: &Trace| {
            trace.spans.iter().any(|it| it.span.instance.service() == expense.service && holds(trace, &it.span))
        };
        slow.iter().filter(|trace| has(trace)).count() as f64 / slow.len() as f64
    };
    let (doubt, share) = match expense.kind {
        Kind::Server if culprit.party == expense.callee => {
            (Doubt::UnseenUpstream, share(|trace, span| may_lack_calls_from(span.instance.host(), &trace.reasons)))
        }
        Kind::Server if culprit.is_by_retries => {
            (Doubt::OtherEnd(expense.callee), 1.0 - share(|_, span| span.kind == Kind::Client && span.failed()))
        }
        _ => return None,
    };
    (share > CONTRARY_SHARE_MAX).then_some(doubt)
}

/// The longest of its spans in that place that the request waited for.
fn spent_ns(trace: &Trace, expense: &Expense) -> i64 {
    let awaited = trace.spans.iter().zip(critical_path_ns(trace)).filter(|&(_, own_ns)| own_ns > 0);
    let there = awaited.map(|(placed, _)| &placed.span).filter(|span| {
        (span.instance.service(), span.method, span.kind) == (expense.service, expense.method, expense.kind)
    });
    there.map(|span| span.last_ns().saturating_sub(span.start_ns)).max().unwrap_or(0)
}
