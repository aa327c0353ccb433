//! Every acknowledged span is in exactly one trace, as it was sent, until retention takes it.

use reqpath_records::status::Status;
use reqpath_records::{Span, SpanId, TraceId};
use reqpath_store::Segment;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Promise::{Counted, Durable};
use super::{Breaches, Kept};
use crate::history::{Record, Seen, WrittenOff};

/// Returns the traces that an operator wrote off, each of which is a breach here.
pub(super) fn check(record: &Record, kept: Kept, breaches: &mut Breaches) -> FxHashSet<TraceId> {
    let mut written_off = FxHashSet::default();
    let placed = place_spans(record, breaches);
    let acknowledged = record.batches.values().filter(|batch| batch.acknowledged_ns.is_some());
    let unseen: Vec<&Span> =
        acknowledged.flat_map(|batch| &batch.spans).filter(|span| !placed.contains(&span.id)).collect();
    let lost = || format!("{} acknowledged spans were not seen, such as {:?}", unseen.len(), unseen.first());
    breaches.require(!record.audits.is_empty(), Durable, "no node gives all its traces", lost);
    for (status, export) in &record.audits {
        let pages = &record.exports[*export];
        let left: FxHashSet<TraceId> = pages.iter().flat_map(|page| page.answer.ids.iter().copied()).collect();
        let written_off_spans = written_off_spans(status);
        let (mut left_spans, mut gone_spans) = (0, 0);
        for trace in record.seen().map(|seen| &seen.trace) {
            let is_left = left.contains(&trace.id);
            *(if is_left { &mut left_spans } else { &mut gone_spans }) += trace.spans.len() as u64;
            let is_excused = is_left || kept.may_be_gone(record, trace, pages[pages.len() - 1].answered_ns);
            breaches.require(is_excused, Durable, "a trace is gone before its time", || trace.id.to_string());
            if !is_excused && written_off_spans > 0 {
                written_off.insert(trace.id);
            }
        }
        // A trace may expire before any reader gets to it, and then only the ledger can speak for its spans.
        let ledger = &status.ledger;
        let given_up = if record.accepted_loss.is_some() { lost_spans(status) } else { 0 };
        let are_expired = unseen.len() as u64 <= ledger.expired.saturating_sub(gone_spans) + given_up;
        breaches.require(are_expired, Durable, "acknowledged spans are in no trace", lost);
        let agrees = ledger.in_traces == left_spans && ledger.expired + written_off_spans >= gone_spans;
        let counts = || format!("{left_spans} spans exported and {gone_spans} gone, against {ledger:?}");
        breaches.require(agrees, Counted, "the ledger disagrees with the export", counts);
    }
    check_accepted_loss(record, breaches);
    written_off
}

/// No more is gone than the order gave up, and each span that is gone is counted once.
fn check_accepted_loss(record: &Record, breaches: &mut Breaches) {
    let Some(loss) = &record.accepted_loss else { return };
    for (id, seen) in &loss.unseen {
        let is_given_up = loss.written_off.as_ref().is_some_and(|written_off| may_have_held(written_off, seen));
        breaches.require(is_given_up, Durable, "a trace is gone that no order gave up", || id.to_string());
    }
    let held: u64 = loss.written_off.iter().flat_map(|it| &it.segments).map(|segment| segment.summary.traces).sum();
    let gone = loss.unseen.len() as u64;
    breaches.require(gone <= held, Durable, "more traces are gone than the lost blobs held", || {
        format!("{gone} against {held}")
    });
    let batches = record.batches.values().filter(|batch| batch.acknowledged_ns.is_some());
    let acknowledged: u64 = batches.map(|batch| batch.count).sum();
    for (status, _) in &record.audits {
        let ledger = &status.ledger;
        let is_exact = ledger.in_traces + ledger.expired + lost_spans(status) == acknowledged;
        let counts = || format!("{acknowledged} acknowledged, against {ledger:?}");
        breaches.require(is_exact, Counted, "an accepted loss is miscounted", counts);
    }
}

fn may_have_held(written_off: &WrittenOff, seen: &Seen) -> bool {
    let (id, sealed_ns) = (seen.trace.id, seen.trace.sealed_ns.unwrap_or(seen.first_ns));
    let holds = |segment: &Segment| segment.sealed_ns.holds(sealed_ns) && segment.summary.coverage.may_hold(id);
    sealed_ns < written_off.until_ns && written_off.segments.iter().any(holds)
}

fn lost_spans(status: &Status) -> u64 {
    written_off_spans(status) + dropped_spans(status, "missing_after_acknowledgement")
}

fn dropped_spans(status: &Status, reason: &str) -> u64 {
    status.ledger.dropped_by_reason.get(&reason.into()).copied().unwrap_or(0)
}

pub(super) fn written_off_spans(status: &Status) -> u64 {
    dropped_spans(status, "written_off")
}

fn place_spans(record: &Record, breaches: &mut Breaches) -> FxHashSet<SpanId> {
    let sent: FxHashMap<SpanId, &Span> =
        record.batches.values().flat_map(|batch| &batch.spans).map(|span| (span.id, span)).collect();
    let mut placed = FxHashSet::default();
    for trace in record.seen().map(|seen| &seen.trace) {
        for span in trace.spans.iter().map(|placed| Span { ordinal: 0, ..placed.span }) {
            let example = || format!("{span:?} in {}", trace.id);
            breaches.require(placed.insert(span.id), Durable, "a span is stored twice", example);
            breaches.require(sent.get(&span.id) == Some(&&span), Durable, "a stored span was never sent", example);
        }
    }
    placed
}
