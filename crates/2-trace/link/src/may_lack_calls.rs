//! Open requests that a linker had to let go of, so that their calls may have left without them.

use std::collections::BTreeMap;

use reqpath_records::{Batch, DoubtCause, Fragment, Instance, Kind, Parentless, REQUEST_NS_MAX, Span, SpanId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Beyond this the oldest are forgotten. Most never come, since their agent has died or dropped them.
const REQUESTS_MAX: usize = 1 << 16;

/// Each with its start. One that has come stays, since after a hand-over it may be linked again.
///
/// Where the requests were not known, the key is made from their process, and the time is one at which all were open.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MayLackCalls(BTreeMap<SpanId, i64>);

fn key_of(instance: Instance) -> SpanId {
    SpanId(instance.stable_hash())
}

impl MayLackCalls {
    pub(crate) fn note(&mut self, request: &Span) {
        self.0.insert(request.id, request.start_ns);
    }

    /// For the batches of one round, of which the matchers see only the last one's open spans. A request that an earlier
    /// one lists, and that has neither ended nor stayed open, is out of their sight when its calls come.
    pub(crate) fn note_unlisted(&mut self, batches: &[Batch]) {
        let Some((newest, earlier @ [_, ..])) = batches.split_last() else { return };
        let is_request = |span: &&Span| span.kind == Kind::Server;
        let listed = earlier.iter().flat_map(|batch| &batch.open).filter(is_request);
        let mut unlisted: FxHashMap<SpanId, &Span> = listed.map(|request| (request.id, request)).collect();
        let seen = batches[1..].iter().flat_map(|batch| &batch.spans).chain(&newest.open);
        let newest_ns = unlisted.values().map(|request| request.start_ns).max();
        let may_be_listed = |span: &&Span| is_request(span) && Some(span.start_ns) <= newest_ns;
        seen.filter(may_be_listed).for_each(|request| _ = unlisted.remove(&request.id));
        unlisted.into_values().for_each(|request| self.note(request));
    }

    /// For the fragments of a linker that was given calls, and no list of the requests that were open.
    pub fn note_unknown(&mut self, fragments: &mut [Fragment]) {
        for fragment in fragments {
            let Fragment::Lone { call, why } = fragment else { continue };
            *why = Parentless::NotRecorded;
            let open_ns = self.0.entry(key_of(call.instance)).or_insert(call.start_ns);
            *open_ns = call.start_ns.max(*open_ns);
        }
    }

    fn has(&self, request: &Span) -> bool {
        let was_open = |open_ns: &i64| (request.start_ns..=request.last_ns()).contains(open_ns);
        self.0.get(&request.id) == Some(&request.start_ns)
            || self.0.get(&key_of(request.instance)).is_some_and(was_open)
    }

    pub(crate) fn append(&mut self, more: &mut MayLackCalls) {
        self.0.extend(std::mem::take(&mut more.0));
    }

    /// Takes the confidence of those that have come at last, and returns them in order.
    pub(crate) fn find(&mut self, fragments: &mut [Fragment], oldest_open_ns: i64) -> Vec<SpanId> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let mut found = Vec::from_iter(fragments.iter_mut().filter_map(|fragment| match fragment {
            Fragment::Request { request, confidence, .. } if self.has(request) => {
                confidence.cap(DoubtCause::MissingRecords, 0.0);
                Some(request.id)
            }
            _ => None,
        }));
        found.sort_unstable();
        let mut oldest_ns = oldest_open_ns.saturating_sub(2 * REQUEST_NS_MAX);
        if let Some(excess) = self.0.len().checked_sub(REQUESTS_MAX) {
            oldest_ns = oldest_ns.max(*Vec::from_iter(self.0.values().copied()).select_nth_unstable(excess).1);
        }
        self.0.retain(|_, start_ns| *start_ns >= oldest_ns);
        found
    }

    /// For a request that is in a trace, and so will never be linked again.
    pub fn forget(&mut self, request: SpanId) {
        self.0.remove(&request);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
