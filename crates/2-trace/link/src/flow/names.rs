//! Finds the spans that evidence names.

use reqpath_records::{Kin, Span, SpanId};
use rustc_hash::FxHashMap;

use super::graph::NodeId;
use crate::abandoned::is_abandoned;

/// At least this many spans can be named after they have left the graph.
const LEFT_MIN: usize = 2048;

#[derive(Clone, Copy)]
pub struct Named {
    /// It may have left the graph.
    pub node: NodeId,
    /// The span itself if it is a request, or else the request that it was observed to be made for.
    pub request: Option<SpanId>,
    is_abandoned: bool,
}

/// The newer generation, and the older.
#[derive(Default)]
pub struct Names([FxHashMap<SpanId, Named>; 2]);

impl Names {
    pub fn note(&mut self, span: SpanId, node: NodeId, request: Option<SpanId>) {
        self.0[0].insert(span, Named { node, request, is_abandoned: false });
    }

    pub fn note_ended(&mut self, request: &Span, node: NodeId) {
        self.0[0].insert(request.id, Named { node, request: Some(request.id), is_abandoned: is_abandoned(request) });
    }

    pub fn is_abandoned(&self, request: SpanId) -> bool {
        self.get(request).is_some_and(|named| named.is_abandoned)
    }

    /// The request that a call names. One that was answered may be long forgotten, or have had another matcher.
    pub fn request_of(&self, call: &Span) -> Option<SpanId> {
        let other = call.facts.observed?;
        if call.facts.observed_as == Some(Kin::Answered) { Some(other) } else { self.get(other)?.request }
    }

    pub fn get(&self, span: SpanId) -> Option<Named> {
        self.0.iter().find_map(|names| names.get(&span)).copied()
    }

    /// For a graph of so many nodes.
    pub fn forget_old(&mut self, nodes: usize) {
        if self.0[0].len() > nodes + LEFT_MIN {
            self.0.swap(0, 1);
            self.0[0].clear();
        }
    }
}
