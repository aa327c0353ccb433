//! Copies of a machine go on with the same span ids until their first answers. So the owner salts those of a branch.
//!
//! A span's salt follows from its start. Every reader of a batch then gives it the same id, and a span that was in the
//! snapshot is still known for a copy by its [`unsalted`] id.

use reqpath_catalog::{Arrival, BatchArrival};
use reqpath_records::{Batch, SECOND_NS, Span, SpanId, StreamId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// An agent has drawn new ids this long after its branch was first heard.
const ANSWERED_WITHIN_NS: i64 = 2 * SECOND_NS;
/// For a branch that does not name the batch before its first.
const BETWEEN_CUTS_NS: i64 = SECOND_NS;
const BRANCHES_MAX: usize = 8;

/// The starts of the spans that are salted, on their host's clock. It lacks the first time, and holds the last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Window(i64, i64);

#[derive(Serialize, Deserialize)]
struct Branch {
    stream: StreamId,
    heard_ns: i64,
    window: Window,
}

/// Of a host's latest branches.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Salted(Vec<Branch>);

impl Salted {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For the arrival with which a branch begins. What began before its last common cut has been listed under its own id.
    pub(super) fn begin(&mut self, arrival: &Arrival, heard_ns: i64) {
        let Some(first) = arrival.batches.first() else { return };
        let before_ns = arrival.position.and_then(|it| it.after).map(|it| it.cut_ns);
        let gathered_ns = before_ns.map_or(BETWEEN_CUTS_NS, |ns| first.cluster_cut_ns().saturating_sub(ns).max(0));
        let from_ns = host_cut_ns(first).saturating_sub(gathered_ns);
        self.0.push(Branch { stream: arrival.stream, heard_ns, window: Window(from_ns, from_ns) });
        self.0.drain(..self.0.len().saturating_sub(BRANCHES_MAX));
    }

    /// For each batch in its turn. A window grows only past the earlier batches' spans, which so keep their ids.
    pub(super) fn follow(&mut self, stream: StreamId, batch: &BatchArrival) {
        let is_unanswered = |it: &&mut Branch| batch.cluster_cut_ns() < it.heard_ns.saturating_add(ANSWERED_WITHIN_NS);
        if let Some(branch) = self.0.iter_mut().find(|it| it.stream == stream).filter(is_unanswered) {
            branch.window.1 = branch.window.1.max(host_cut_ns(batch));
        }
    }

    pub(super) fn window(&self, stream: StreamId) -> Option<Window> {
        self.0.iter().find(|it| it.stream == stream).map(|it| it.window)
    }
}

impl Window {
    /// Also in the calls that name such a span. A batch holds all that were open while it was gathered.
    pub fn salt(self, batch: &mut Batch) {
        let is_within = |span: &&Span| self.0 < span.start_ns && span.start_ns <= self.1;
        let spans = batch.spans.iter().chain(&batch.open).filter(is_within);
        let new_ids = FxHashMap::from_iter(spans.map(|span| (span.id, salted(span))));
        for span in batch.spans.iter_mut().chain(&mut batch.open) {
            let ids = [Some(&mut span.id), span.shares.as_mut(), span.facts.observed.as_mut()];
            ids.into_iter().flatten().for_each(|id| *id = new_ids.get(id).copied().unwrap_or(*id));
        }
    }
}

fn host_cut_ns(batch: &BatchArrival) -> i64 {
    batch.cluster_cut_ns().saturating_add(batch.anchor.map_or(0, |anchor| anchor.offset_ns))
}

/// Changes only an id's upper half, which is never left as it was. Stored ids depend on this formula.
fn salted(span: &Span) -> SpanId {
    let salt = (span.start_ns as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32 | 1;
    SpanId(span.id.0 ^ salt << 32)
}

/// The same whether the span was salted or not.
pub(super) fn unsalted(span: &Span) -> SpanId {
    span.id.min(salted(span))
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Instance, Kind};

    use super::*;

    #[test]
    fn calls_name_their_requests_by_the_new_ids() {
        let instance = Instance::new("h".into(), "web".into(), "1".into());
        let span = |id, kind, start_ns| Span::new(SpanId(id), instance, kind, "GET /".into(), start_ns);
        let [old, request] = [(1, 10), (3, 11)].map(|(id, start_ns)| span(id, Kind::Server, start_ns));
        let mut calls = [(4, 20), (6, 21)].map(|(id, start_ns)| span(id, Kind::Client, start_ns));
        (calls[0].facts.observed, calls[1].facts.observed, calls[1].shares) =
            (Some(old.id), Some(request.id), Some(calls[0].id));
        let mut batch = Batch { spans: calls.into(), open: vec![old, request], ..Batch::empty("h".into(), 30) };
        Window(10, 20).salt(&mut batch);
        let ([first, second], [kept, renamed]) = ([batch.spans[0], batch.spans[1]], [batch.open[0], batch.open[1]]);
        assert!(kept.id == old.id && renamed.id != request.id && first.id != calls[0].id && second.id == calls[1].id);
        assert_eq!(
            [first.facts.observed, second.facts.observed, second.shares],
            [kept, renamed, first].map(|it| Some(it.id))
        );
        assert_eq!(unsalted(&renamed), unsalted(&request));
    }
}
