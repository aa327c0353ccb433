//! Which trees a live pipeline commits, and what it tells the backlog pipeline of them.

use std::ops::Range;

use reqpath_assemble::Origin;
use reqpath_records::{SECOND_NS, Span, Trace};
use reqpath_segments::{SpanRow, SpanTable};

use crate::linking::LOOKAHEAD_NS;
use crate::pipeline::{Input, Pipeline};

/// The backlog pipeline must find a sealed span's end within its lookahead, or it would take the span for open.
const SPAN_NS_MAX: i64 = LOOKAHEAD_NS - 5 * SECOND_NS;

/// Takes out the trees that the backlog pipeline may yet make whole, and returns their traces.
pub(crate) fn defer_unfinished(
    traces: &mut Vec<Trace>,
    origins: &mut Vec<Origin>,
    skips_ns: &[Range<i64>],
) -> Vec<Trace> {
    let is_seen =
        |it: &Trace| skips_ns.iter().all(|skip| it.root().last_ns() < skip.start || skip.end <= it.root().start_ns);
    let mut rest = &traces[..];
    let judge = |tree: &[Origin]| {
        let parts = rest.split_off(..tree.len()).expect("each origin has a trace");
        std::iter::repeat_n(parts.iter().all(|it| is_seen(it) && is_final(it)), tree.len())
    };
    let are_final = Vec::from_iter(origins.chunk_by(|one, next| one == next).flat_map(judge));
    let (mut of_origins, mut of_traces) = (are_final.iter(), are_final.iter());
    origins.retain(|_| of_origins.next() == Some(&true));
    traces.extract_if(.., |_| of_traces.next() == Some(&false)).collect()
}

/// Tells the backlog pipeline of the spans whose other sides may yet come to it, which it must not take for lost. The
/// traces must be committed: it links again those that a live window's end fences off, and would take each side's
/// partner for sealed.
pub(crate) fn tell_loose_ends<'a>(main: &Pipeline, tables: impl Iterator<Item = &'a SpanTable>) {
    let sealed_calls = Vec::from_iter(tables.flat_map(loose_ends));
    if !sealed_calls.is_empty() {
        main.tell_assembler(Input::Again { since_view: 0, unfinished: Vec::new(), sealed_calls });
    }
}

/// A trace is complete without the callee of a call that was given up.
fn loose_ends(table: &SpanTable) -> impl Iterator<Item = Span> {
    (0..table.trace_count()).flat_map(move |trace| {
        let is_complete = table.head(trace).is_complete();
        let may_be_loose =
            move |row: &&SpanRow| !is_complete || table.classes()[row.class as usize].error == Some(true);
        let spans = table.rows_of(trace).iter().filter(may_be_loose).map(|row| table.span(row).span);
        spans.filter(move |span| !is_complete || span.was_left())
    })
}

/// A failure at a host that has fallen silent is most likely the incident itself, so it does not wait for that host.
fn is_final(trace: &Trace) -> bool {
    let is_short = trace.spans.iter().all(|it| it.span.last_ns().saturating_sub(it.span.start_ns) < SPAN_NS_MAX);
    is_short
        && trace.reasons.iter().all(|reason| match reason.code.as_str() {
            "agent_dropped" | "end_not_seen" => true,
            "agent_silent" => trace.first_failure.is_some(),
            _ => false,
        })
}

#[cfg(test)]
mod tests {
    use reqpath_records::{PlacedSpan, TraceId};

    use super::*;
    use crate::link_stage::tests::call;

    #[test]
    fn the_backlog_pipeline_is_told_of_a_given_up_call_in_a_complete_trace() {
        let place = |span @ Span { start_ns, end_ns, .. }| PlacedSpan {
            span,
            parent: None,
            start_ns,
            end_ns,
            inference: None,
            unobserved_beyond: false,
            callee: None,
        };
        let spans = [Span { status: 200, error: Some(false), ..call(0) }, call(1)].map(place).into();
        let (sealed_ns, confidence, reasons, notes, caused_by, first_failure) = Default::default();
        let trace = Trace {
            id: TraceId(1),
            sealed_ns,
            confidence,
            doubt: None,
            reasons,
            notes,
            caused_by,
            first_failure,
            spans,
        };
        assert_eq!(Vec::from_iter(loose_ends(&SpanTable::from_iter([trace]))), [call(1)]);
    }
}
