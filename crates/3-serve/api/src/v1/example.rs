//! Finds requests that show a slowdown.

use std::cmp::Reverse;

use reqpath_blame::{Doubt, Expense, Harm, Slowdown, Symptom};
use reqpath_records::{Trace, TraceId};
use reqpath_store::{Filter, Search, critical_path_ns};

use super::corroboration::Samples;
use super::evidence_loader::{EvidenceLoader, Scope};
use super::related::Related;
use crate::Period;
use crate::problem::Problem;
use crate::sources::Sources;

const CANDIDATES: usize = 24;
const STEPS_TRIED: usize = 3;

/// Of the slowest requests of the slow steps, the one that spent most time in the place where most was added. The culprit is
/// doubted unless their traces bear it out.
pub(super) async fn corroborate(
    sources: &Sources,
    scope: &Scope,
    period: Period,
    evidence_loader: &EvidenceLoader,
    expenses: &[Expense],
    Harm { symptom, culprit, .. }: &mut Harm,
) -> Result<Option<TraceId>, Problem> {
    let slowed = expenses
        .iter()
        .filter(|_| *symptom == Symptom::Slowness)
        .filter_map(|expense| Some((expense, expense.slowdown.as_ref()?)));
    let largest =
        slowed.filter(|(_, it)| it.culprit.party == culprit.party).max_by(|a, b| a.0.added_ns.total_cmp(&b.0.added_ns));
    let Some((expense, slowdown @ &Slowdown { usual_ns, rise_ns, .. })) = largest else { return Ok(None) };
    for step in evidence_loader.each_of(slowdown.hot()).rev().filter_map(|step| step.overlap(period)).take(STEPS_TRIED)
    {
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
            .slowest(
                Search { filter: filter.clone(), limit: CANDIDATES, after: None },
                &Related::default(),
                &scope.unread,
            )
            .await?;
        let ids: Vec<_> = found.traces.iter().filter(|trace| !trace.caused).map(|trace| trace.id).collect();
        // Traces too large to fetch together are no reason to fail the overview.
        let traces = sources.traces.traces(&ids).await.unwrap_or_default();
        let best = traces.iter().map(|trace| (spent_ns(trace, expense), Reverse(trace.id))).max();
        if let Some((longest_ns, Reverse(id))) =
            best.filter(|&(spent_ns, _)| spent_ns as f64 >= usual_ns + 0.5 * rise_ns)
        {
            let slow = Vec::from_iter(traces.iter().filter(|trace| 2 * spent_ns(trace, expense) >= longest_ns));
            let mut quick = Vec::new();
            if slowdown.culprit.is_by_retries {
                let filter = Filter { duration_ns_min: None, ..filter };
                quick = sources.traces.sample(filter, 2 * CANDIDATES, &scope.unread).await.unwrap_or_default();
                quick.retain(|trace| (spent_ns(trace, expense) as f64) < slowdown.span_ns + 0.5 * rise_ns);
            }
            let doubt = Samples { expense, slow, quick }.doubt(&slowdown.culprit, rise_ns, &evidence_loader.fleet);
            doubt.into_iter().for_each(|doubt| culprit.doubt(doubt));
            return Ok(Some(id));
        }
    }
    if slowdown.culprit.is_by_retries {
        culprit.doubt(Doubt::OtherEnd(expense.callee));
    }
    Ok(None)
}

/// The longest of its spans in that place that the request waited for.
fn spent_ns(trace: &Trace, expense: &Expense) -> i64 {
    let awaited = trace.spans.iter().zip(critical_path_ns(trace)).filter(|&(_, own_ns)| own_ns > 0);
    let there = awaited.map(|(placed, _)| &placed.span).filter(|span| expense.is_of(span));
    there.map(|span| span.last_ns().saturating_sub(span.start_ns)).max().unwrap_or(0)
}
