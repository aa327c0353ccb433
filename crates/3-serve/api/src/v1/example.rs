//! Finds a request that shows a slowdown.

use std::cmp::Reverse;

use reqpath_blame::{Expense, Party, Slowdown, Verdict};
use reqpath_failure::may_lack_calls_from;
use reqpath_records::{Kind, Trace, TraceId};
use reqpath_store::{Filter, Search, critical_path_ns};

use super::inquest::{Inquest, Scope};
use super::related::Related;
use crate::Period;
use crate::problem::Problem;
use crate::sources::Sources;

const CANDIDATES: usize = 24;
const STEPS_TRIED: usize = 3;

pub(super) struct Example {
    pub id: TraceId,
    /// Whether most such requests may lack calls of that place, whose time would then pass for its own.
    pub may_lack_calls: bool,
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
        if let Some((_, Reverse(id))) = best.filter(|&(spent_ns, _)| spent_ns as f64 >= usual_ns + 0.5 * rise_ns) {
            let lacking = traces.iter().filter(|trace| may_lack_calls(trace, expense)).count();
            return Ok(Some(Example { id, may_lack_calls: expense.callee == culprit && 2 * lacking > traces.len() }));
        }
    }
    Ok(None)
}

fn may_lack_calls(Trace { spans, reasons, .. }: &Trace, expense: &Expense) -> bool {
    let mut there = spans.iter().map(|it| it.span.instance).filter(|it| it.service() == expense.service);
    expense.kind == Kind::Server && there.any(|it| may_lack_calls_from(it.host(), reasons))
}

/// The longest of its spans in that place that the request waited for.
fn spent_ns(trace: &Trace, expense: &Expense) -> i64 {
    let awaited = trace.spans.iter().zip(critical_path_ns(trace)).filter(|&(_, own_ns)| own_ns > 0);
    let there = awaited.map(|(placed, _)| &placed.span).filter(|span| {
        (span.instance.service(), span.method, span.kind) == (expense.service, expense.method, expense.kind)
    });
    there.map(|span| span.last_ns().saturating_sub(span.start_ns)).max().unwrap_or(0)
}
