//! Checks the head of a queue against the requests that end, and puts it right.

use std::iter::successors;

use reqpath_records::MILLISECOND_NS;

use super::{Input, PLACES_MAX, Pools, REACH};
use crate::flow::graph::{Graph, Node, NodeId};
use crate::flow::ring::{Id, NONE, Ring};

/// The head moves by up to so many places, once that leads by so many fading votes.
const SHIFT_MAX: i32 = 24;
const VOTES_MIN: f32 = 3.0;
const VOTES_KEPT: f32 = 0.85;
/// A request is followed back through so many waits.
const TURNS_MAX: usize = 4;
/// A queue is proven once this share of the requests that waited so long have confirmed it, after so many that are taken not to have.
const CONFIRMED_MIN: f32 = 0.25;
const LONG_WAIT_NS: i64 = 50 * MILLISECOND_NS;
const PROOF_REQUESTS: f32 = 10.0;
const MEMORY_REQUESTS: f32 = 100.0;
/// Under this share, no link beside the queue is sure.
const SURE_CONFIRMED_MIN: f32 = 0.4;
const UNSURE: f32 = 0.89;

/// The input so many places behind this one in the queue.
fn step(inputs: &Ring<Input>, from: Id, places: i32) -> Option<Id> {
    let onward = successors(Some(from), |id| id.checked_add_signed(if places < 0 { -1 } else { 1 }));
    let held = onward.take_while(|&id| inputs.has(id)).take(2 * REACH);
    held.filter(|&id| id == from || inputs[id].is_queued).nth(places.unsigned_abs() as usize)
}

impl Pools {
    /// For a queued call whose request has become known. Tries which shifts of the head would have led it back to that.
    pub(super) fn check_head(&mut self, call: NodeId, arrival: NodeId, graph: &Graph) {
        let Some(peer) = graph.nodes.get(call).filter(|it| it.turn.is_some()).map(|it| it.clues.peer) else { return };
        let Some(pool) = self.by_peer.get_mut(&peer).filter(|pool| pool.set_at < arrival) else { return };
        let inputs = &self.inputs;
        let leads_back = |places: i32| {
            let earlier = |&call: &NodeId| {
                let turn = graph.nodes.get(call).filter(|_| call > arrival)?.turn?;
                let input = step(inputs, turn.input, places + pool.shift - turn.shift)?;
                Some(graph.nodes.get(inputs[input].node)?.origin)
            };
            successors(Some(call), earlier).take(TURNS_MAX).any(|node| node == arrival)
        };
        let is_right = leads_back(0);
        if inputs.get(pool.head).is_some_and(|head| graph.now_ns - head.at_ns > LONG_WAIT_NS) {
            self.confirmed.add_fading(1.0, is_right.into(), MEMORY_REQUESTS);
        }
        let shifts = (-SHIFT_MAX..=SHIFT_MAX).filter(|&places| if is_right { places == 0 } else { leads_back(places) });
        let shifts = Vec::from_iter(shifts);
        pool.votes.iter_mut().for_each(|vote| vote.1 *= VOTES_KEPT);
        pool.votes.retain(|vote| vote.1 > 0.1);
        for places in shifts {
            match pool.votes.iter_mut().find(|vote| vote.0 == places) {
                Some(vote) => vote.1 += 1.0,
                None => pool.votes.push((places, 1.0)),
            }
        }
        let staying = pool.votes.iter().find(|vote| vote.0 == 0).map_or(0.0, |vote| vote.1);
        if let Some(&(places, _)) = pool.votes.iter().find(|vote| vote.1 > staying + VOTES_MIN) {
            pool.head = step(inputs, pool.head.saturating_sub(1), places).map_or(pool.head, |last| last + 1);
            pool.shift += places;
            pool.votes.clear();
        }
    }

    /// A request that fails with no failed call has waited too long, and so was at the head. Returns whether there is a queue.
    pub(super) fn give_up(&mut self, response: &Node, graph: &Graph) -> bool {
        let arrival = graph.requests.get(response.clues.request).map(|request| &graph.nodes[request.arrival]);
        let arrival = arrival.map_or(NONE, |arrival| self.id_of(graph.gates[arrival.gate].opened.inputs));
        let Some(pool) = self.by_peer.get_mut(&self.queued_for) else { return false };
        let waits = |id: &Id| self.inputs.get(*id).is_some_and(|input| input.is_queued);
        let Some(head) = (pool.head..).take(REACH).find(waits) else { return false };
        // One that has only just come was refused.
        if self.inputs.get(arrival).is_some_and(|input| response.at_ns - input.at_ns < LONG_WAIT_NS) {
            return false;
        }
        let was_served = self.inputs.get(arrival).is_none_or(|input| input.is_answered);
        let has_called = was_served && arrival.abs_diff(head) > (self.inputs.next_id() - head) / 4;
        if !has_called {
            let is_near = (-1..=PLACES_MAX as i32).any(|places| step(&self.inputs, head, places) == Some(arrival));
            self.confirmed.add_fading(1.0, is_near.into(), MEMORY_REQUESTS);
        }
        let input = if has_called { head } else { arrival };
        if self.inputs.has(input) {
            (pool.head, pool.set_at, self.inputs[input].is_queued) = (input + 1, graph.attached().end, false);
        }
        true
    }

    /// For a link that may rest on the queue's order.
    pub fn confidence_max(&self) -> f32 {
        if self.confirmed.leaning_on(1.0, 1.0) > SURE_CONFIRMED_MIN { 1.0 } else { UNSURE }
    }

    pub fn is_proven(&self) -> bool {
        self.confirmed.leaning_on(0.0, PROOF_REQUESTS) > CONFIRMED_MIN
    }
}
