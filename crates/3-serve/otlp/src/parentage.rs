//! What an SDK's parents say of the links that the matcher inferred.
//!
//! A call's header names the SDK's client span, which descends from the span of the request that made the call.

use reqpath_records::{Span, SpanId, TraceId};
use rustc_hash::FxHashMap;

use crate::fit::{Captured, Certainty, Served};
use crate::placement::Placement;
use crate::sdk::SdkSpan;

/// Captured requests are known by their indexes, as in a [`Placement`].
pub struct Parentage<'a> {
    spans: &'a [SdkSpan],
    captured: &'a [Captured<'a>],
    /// For each span of a request: the placement of the one that serves it.
    origins: FxHashMap<(TraceId, SpanId), Placement>,
    /// For each request: the span that is surely its own.
    own: FxHashMap<usize, &'a SdkSpan>,
}

impl<'a> Parentage<'a> {
    pub fn new(spans: &'a [SdkSpan], captured: &'a [Captured<'a>], placements: &[Placement]) -> Self {
        let (mut origins, mut own) = (FxHashMap::default(), FxHashMap::default());
        let id = |it: &Placement| (spans[it.span].trace(), spans[it.span].id());
        for tree in placements.chunk_by(|_, next| next.depth > 0).filter(|tree| spans[tree[0].span].serves()) {
            if let Some((request, Certainty::Sure)) = tree[0].request {
                own.insert(request, &spans[tree[0].span]);
            }
            // A call with no span of its own names its request's. An id that both sides of a call have stands for the caller's.
            origins.entry(id(&tree[0])).or_insert(tree[0]);
            origins.extend(tree[1..].iter().map(|it| (id(it), tree[0])));
        }
        Parentage { spans, captured, origins, own }
    }

    /// Whether this request made the call. `None` if the SDKs' spans do not tell for sure.
    pub fn made(&self, request: usize, call: &Span) -> Option<bool> {
        let (context, own) = (call.facts.trace_context, self.own.get(&request)?);
        let origin = self.origins.get(&context.trace().zip(context.span())?)?;
        let span = &self.spans[origin.span];
        // A proxy passes on the header of a span that another process made.
        if own.resource != span.resource || self.captured[request].span.facts.trace_context == context {
            return None;
        }
        match origin.request {
            Some((its, _)) if self.captured[its].span.instance != call.instance => None,
            Some((its, Certainty::Sure)) => Some(its == request),
            _ => Served::of(span).fit(self.captured[request]).is_none().then_some(false),
        }
    }
}
