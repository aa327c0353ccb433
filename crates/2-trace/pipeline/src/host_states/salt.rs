//! Copies of a machine go on with the same span ids until their first answers. So the owner salts those of a branch,
//! and of a stream that overtakes a backlog which another copy has gone on from.
//!
//! A span's salt follows from its start. Every reader of a batch then gives it the same id, and a span that was in the
//! snapshot is still known for a copy by its [`unsalted`] id.

use std::sync::Arc;

use reqpath_catalog::BatchArrival;
use reqpath_records::{Batch, BatchId, SECOND_NS, Span, SpanId, StreamId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// An agent has drawn new ids this long after its branch was first heard.
const ANSWERED_WITHIN_NS: i64 = 2 * SECOND_NS;
/// For a branch that does not name the batch before its first.
const BETWEEN_CUTS_NS: i64 = SECOND_NS;
const BRANCHES_MAX: usize = 8;

/// The starts of the spans that are salted, on their host's clock. It lacks the first time, and holds the last.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Window(i64, i64);

/// Those of one stream.
#[derive(Clone)]
pub(crate) struct Windows(Arc<[Window]>);

/// Any stream that is known to be one of several from a snapshot, or that follows such a stream.
#[derive(Serialize, Deserialize)]
struct Branch {
    stream: StreamId,
    heard_ns: i64,
    window: Window,
    /// Those of the streams that its agent ended for it, whose open requests end in this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    inherited: Vec<Window>,
}

/// The end of a stream whose successor has yet to inherit from it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Parted {
    stream: StreamId,
    parting: BatchId,
    gathered_ns: i64,
}

/// Of a host's latest branches.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Salted {
    branches: Vec<Branch>,
    parted: Option<Parted>,
}

impl Branch {
    fn is_unanswered(&self, cut_ns: i64) -> bool {
        cut_ns < self.heard_ns.saturating_add(ANSWERED_WITHIN_NS)
    }

    fn windows(&self) -> impl Iterator<Item = Window> {
        let kept = &self.inherited[self.inherited.len().saturating_sub(BRANCHES_MAX)..];
        kept.iter().copied().chain([self.window]).filter(|it| it.0 < it.1)
    }
}

impl Salted {
    pub fn is_empty(&self) -> bool {
        self.branches.is_empty()
    }

    pub(super) fn has(&self, stream: StreamId) -> bool {
        self.branch(stream).is_some()
    }

    fn branch(&self, stream: StreamId) -> Option<&Branch> {
        self.branches.iter().find(|it| it.stream == stream)
    }

    fn add(&mut self, branch: Branch) {
        self.branches.push(branch);
        self.branches.drain(..self.branches.len().saturating_sub(BRANCHES_MAX));
    }

    /// For the batch that shows a stream to be a copy's. What began before the cut that it follows has been listed under
    /// its own id.
    pub(super) fn begin(&mut self, stream: StreamId, first: &BatchArrival, before: Option<BatchId>, heard_ns: i64) {
        let from_ns = host_cut_ns(first).saturating_sub(gathered_ns(first, before));
        if !self.has(stream) {
            self.add(Branch { stream, heard_ns, window: Window(from_ns, from_ns), inherited: Vec::new() });
        }
    }

    /// For each batch in its turn. A window grows only past the earlier batches' spans, which so keep their ids.
    pub(super) fn follow(&mut self, stream: StreamId, batch: &BatchArrival) {
        let branch = self.branches.iter_mut().find(|it| it.stream == stream);
        if let Some(branch) = branch.filter(|it| it.is_unanswered(batch.cluster_cut_ns())) {
            branch.window.1 = branch.window.1.max(host_cut_ns(batch));
        }
    }

    pub(super) fn note_parting(&mut self, stream: StreamId, parting: &BatchArrival, before: Option<BatchId>) {
        let parted = Parted { stream, parting: parting.id(), gathered_ns: gathered_ns(parting, before) };
        self.parted = (!self.is_empty()).then_some(parted);
    }

    /// Once a parting and the next stream's first batch have both come, in either order. Their common cut is `host_ns` on
    /// the host's clock. If that stream went ahead, a live pipeline may have sealed its spans of after that cut, so only
    /// earlier ones change their ids.
    pub(super) fn hand_on(&mut self, parting: BatchId, next: StreamId, host_ns: i64, went_ahead: bool) {
        let Some(Parted { stream, gathered_ns, .. }) = self.parted.take_if(|it| it.parting == parting) else { return };
        let (ended, from_ns) = (self.branch(stream), host_ns.saturating_sub(gathered_ns));
        let inherited = Vec::from_iter(ended.into_iter().flat_map(Branch::windows));
        let heard_ns = ended.filter(|it| it.is_unanswered(parting.cut_ns)).map(|it| it.heard_ns);
        if let Some(known) = self.branches.iter_mut().find(|it| it.stream == next) {
            (known.window.0, known.inherited) = (from_ns, inherited);
        } else if heard_ns.is_some() || !inherited.is_empty() {
            let window = Window(from_ns, if heard_ns.is_some() { host_ns } else { from_ns });
            let heard_ns = heard_ns.filter(|_| !went_ahead).unwrap_or(i64::MIN);
            self.add(Branch { stream: next, heard_ns, window, inherited });
        }
    }

    pub(super) fn windows(&self, stream: StreamId) -> Option<Windows> {
        self.branch(stream).map(|it| Windows(it.windows().collect()))
    }
}

impl Windows {
    /// Also in the calls that name such a span. A batch holds all that were open while it was gathered.
    pub fn salt(&self, batch: &mut Batch) {
        let is_within = |span: &&Span| self.0.iter().any(|it| it.0 < span.start_ns && span.start_ns <= it.1);
        let spans = batch.spans.iter().chain(&batch.open).filter(is_within);
        let new_ids = FxHashMap::from_iter(spans.map(|span| (span.id, salted(span))));
        for span in batch.spans.iter_mut().chain(&mut batch.open) {
            let ids = [Some(&mut span.id), span.shares.as_mut(), span.facts.observed.as_mut()];
            ids.into_iter().flatten().for_each(|id| *id = new_ids.get(id).copied().unwrap_or(*id));
        }
    }
}

fn gathered_ns(batch: &BatchArrival, before: Option<BatchId>) -> i64 {
    before.map_or(BETWEEN_CUTS_NS, |before| batch.cluster_cut_ns().saturating_sub(before.cut_ns).max(0))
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
        Windows([Window(10, 20)].into()).salt(&mut batch);
        let ([first, second], [kept, renamed]) = ([batch.spans[0], batch.spans[1]], [batch.open[0], batch.open[1]]);
        assert!(kept.id == old.id && renamed.id != request.id && first.id != calls[0].id && second.id == calls[1].id);
        assert_eq!(
            [first.facts.observed, second.facts.observed, second.shares],
            [kept, renamed, first].map(|it| Some(it.id))
        );
        assert_eq!(unsalted(&renamed), unsalted(&request));
    }
}
