//! What an SDK's parents say of the links that the matcher inferred.
//!
//! A call's header names the SDK's client span, which descends from the span of the request that made the call.

use reqpath_records::{Span, SpanId, TraceId};
use rustc_hash::FxHashMap;

use crate::sdk::{Placement, SdkSpan};

/// Captured requests are known by their indexes, as in a [`Placement`].
#[derive(Default)]
pub struct Parentage<'a> {
    /// For each span below one that serves a request: that one, and its captured request if it has one.
    origins: FxHashMap<(TraceId, SpanId), (&'a SdkSpan, Option<usize>)>,
    served: Vec<(&'a SdkSpan, usize)>,
}

impl<'a> Parentage<'a> {
    /// The spans of one trace, and where [`place`](crate::sdk::place) put them.
    pub fn add(&mut self, trace: TraceId, spans: &'a [SdkSpan], placements: &[Placement]) {
        for tree in placements.chunk_by(|_, next| next.depth > 0) {
            let (top, request) = (&spans[tree[0].span], tree[0].request);
            if top.serves() {
                self.served.extend(request.map(|request| (top, request)));
                self.origins.extend(tree[1..].iter().map(|it| ((trace, spans[it.span].id()), (top, request))));
            }
        }
    }

    /// Whether this request made the call. `None` if the SDKs' spans do not tell.
    pub fn made(&self, request: usize, call: &Span) -> Option<bool> {
        let context = call.facts.trace_context;
        let &(origin, its_request) = self.origins.get(&context.trace().zip(context.span())?)?;
        // A proxy passes on the header of a span that another process made.
        let is_same_process = self.served.iter().any(|&(own, at)| at == request && own.resource == origin.resource);
        is_same_process.then_some(its_request == Some(request))
    }
}
