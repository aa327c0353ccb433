//! Adds the edges that the first pass did not keep.
//!
//! Where the future names a request that the past does not, the edge between them was one of hundreds in a pause, or a
//! long wait. The request's own list of nodes finds it without a search.

use super::Flow;
use super::graph::{Arc, Edge, FUTURE, Message, NodeId, PAST, RequestId, STALE};
use super::labels::Label;
use super::order::context;
use super::propagate::HOLDER_MIN;
use super::reaction::Reaction;

/// A bridge is tried for a label from the future of at least the first, if that from the past is under the second.
const WANTED_MIN: f32 = 0.0091;
const MET_MIN: f32 = 0.05;
/// It is kept if it bids this share of what the other edges do.
const BID_SHARE_MIN: f32 = 0.039;
const HOLDERS_TRIED: usize = 20;
/// The factor for landing in another stance than the step leads to.
const MISFIT: f32 = 0.1;
/// Order and evidence seldom raise a bid by more.
const FACTOR_MAX: f32 = 30.0;

impl Flow {
    /// `total` is the weight of the node's past. Returns whether it has a new edge.
    pub(super) fn bridge(&mut self, id: NodeId, total: f32) -> bool {
        let edges = self.graph.edges.next_id();
        while let Some(request) = self.unmet_request(id) {
            self.graph.nodes[id].bridged |= 1 << (request % 32);
            if let Some((from, reaction)) = self.best_bridge(id, request, BID_SHARE_MIN * total) {
                let (first_arc, offer) =
                    (self.graph.arcs.push(reaction.arc), self.graph.nodes[from].standing.total.recip());
                let (ends, input) = ([from, id], reaction.served_input());
                self.graph.add_edge(Edge {
                    ends,
                    messages: [offer, 0.0],
                    first_arc,
                    input,
                    lag: 1.0,
                    in_packet: [1.0; 2],
                    ..Edge::default()
                });
                self.graph.stale[from][FUTURE] = STALE;
            }
        }
        self.graph.edges.next_id() > edges
    }

    #[inline]
    fn unmet_request(&self, id: NodeId) -> Option<RequestId> {
        let ([past, future], tried) = (&self.graph.labels[id], self.graph.nodes[id].bridged);
        let is_met = |it: &Label| !self.graph.nodes[id].is_anchor && past.get(it.request, it.stance) > MET_MIN;
        let mut wanted = future.iter().filter(|it| it.weight > WANTED_MIN && tried >> (it.request % 32) & 1 == 0);
        Some(wanted.find(|label| self.graph.requests.has(label.request) && !is_met(label))?.request)
    }

    fn best_bridge(&mut self, id: NodeId, request: RequestId, mut best_bid: f32) -> Option<(NodeId, Reaction)> {
        let (graph, model, mut best) = (&self.graph, &mut self.model, None);
        let to = &graph.nodes[id];
        let output = model.classes.output(to.class, to.clues.naming);
        let mut around = None;
        let is_new = |&from: &NodeId| {
            from < id
                && graph.nodes.has(from)
                && graph.labels[from][PAST].of(request) > HOLDER_MIN
                && graph.edges_of(to, PAST).all(|it| it.1.ends[PAST] != from)
        };
        for from in graph.list(graph.requests[request].holders).take(HOLDERS_TRIED).filter(is_new) {
            let around = around.get_or_insert_with(|| model.lag.around(graph, id, to.class, to.sent.inputs));
            let source = &graph.nodes[from];
            for label in graph.labels[from][PAST].iter().filter(|it| it.request == request && it.weight > HOLDER_MIN) {
                let (stance, worth) = (graph.stance(source, label.stance), label.weight / source.standing.total);
                let reaction = Reaction::of(graph, &mut model.plans, from, stance, to.at_ns, &output);
                let reaction = reaction.in_queue(to, &[], &model.plans);
                let worth = worth * model.lag.factor(model.lag.evidence(around, reaction.served_input()));
                if worth * reaction.arc.weight * FACTOR_MAX <= best_bid {
                    continue;
                }
                let next = (to.message == Message::Call)
                    .then(|| model.plans.next(stance.state, &output, reaction.arc.trigger));
                let fit = |it: &Label| {
                    if next.is_none_or(|next| graph.stance(to, it.stance).state == next) { 1.0 } else { MISFIT }
                };
                let ends = graph.labels[id][FUTURE].iter().filter(|it| it.request == request);
                let end = ends.max_by(|a, b| (a.weight * fit(a)).total_cmp(&(b.weight * fit(b))))?;
                let by_order = model.order.of(context(graph, source, &reaction, id, to));
                let weight = reaction.arc.weight * by_order * self.evidence.factor(graph, from, to) * fit(&end);
                if worth * weight * end.weight > best_bid {
                    let arc = Arc { stances: [label.stance as u8, end.stance as u8], weight, ..reaction.arc };
                    (best_bid, best) = (worth * weight * end.weight, Some((from, Reaction { arc, ..reaction })));
                }
            }
        }
        best
    }
}
