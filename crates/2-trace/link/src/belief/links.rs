//! Makes links, each with the matcher's belief in it. That becomes a confidence when the request leaves.

use reqpath_records::{Inference, RunnerUp};

use super::Belief;
use super::board::Name;
use super::lattice::Claim;
use crate::window::{Slot, Window};

/// A call that is linked with less belief stays on offer, or one wrong link would break its true request's path.
const DOUBTED_BELIEF_MAX: f32 = 0.9;
const LONG_REQUEST_NS: i64 = 1_000_000_000;
const RUNNER_UP_MIN: f32 = 0.02;

impl Belief {
    /// Links a call that no path gives to the request.
    pub(super) fn commit(&mut self, call: Slot, request: Slot, inference: Inference, window: &mut Window) {
        self.rater.note_unsupported(call);
        self.give(call, request, inference, window);
    }

    fn give(&mut self, call: Slot, request: Slot, inference: Inference, window: &mut Window) {
        self.board.note_given(call, request);
        let event = &mut self.board[call];
        (event.decided, event.parent, event.confidence) = (true, Some(request), inference.confidence);
        self.model.callee_mut(event.class).observe(false);
        window.link(call, request, inference);
    }

    /// The belief that a request holds the root of a chain.
    pub(super) fn belief_in_root(&self, root: Slot, request: Slot) -> f32 {
        match self.leaders[root as usize][0] {
            _ if root == request => 1.0,
            (leader, belief) if leader == request && !self.board[root].class.is_response() => belief,
            _ => 0.0,
        }
    }

    /// Links a call that a search claims. Returns whether it was still free.
    pub(super) fn link(&mut self, request: Slot, claim: Claim, window: &mut Window) -> bool {
        let (event, leaders, ambiguity) =
            (&self.board[claim.call], self.leaders[claim.call as usize], self.board.ambiguity);
        if event.decided {
            return false;
        }
        let rivals = leaders.into_iter().filter(|&(rival, _)| rival != request);
        let mut belief = claim.confidence(&self.board);
        // A named call's reserve stands for its own request too.
        if let Some(Name { root, error: Some(error), .. }) = event.name.filter(|_| event.is_witnessed()) {
            let against = rivals.clone().map(|(_, belief)| belief).sum::<f32>() + error * (1.0 - claim.belief);
            belief = belief.max(self.belief_in_root(root, request) * (1.0 - against));
        }
        self.rater.note_rivals(claim.call, rivals.clone().map(|(_, belief)| belief).sum());
        let discounted = |belief: f32| self.queue.discount(belief);
        let confidence = if event.is_witnessed_for(request) { belief } else { discounted(belief) };
        let rivals = rivals.map(|(rival, rival_belief)| (rival, rival_belief.min(1.0 - belief)));
        let runner_up = |(rival, belief)| RunnerUp {
            parent: window.span(rival).id,
            confidence: discounted(belief).min(1.0 - confidence),
        };
        let likely = rivals.filter(|&(rival, belief)| rival != claim.call && belief >= RUNNER_UP_MIN);
        let runners_up = if 1.0 - belief < RUNNER_UP_MIN { Box::default() } else { likely.map(runner_up).collect() };
        // The rivals of a short request have ended by now, and shown what they need.
        let is_long = self.board[request].end_ns - self.board[request].start_ns > LONG_REQUEST_NS;
        self.board[claim.call].is_doubted = belief < DOUBTED_BELIEF_MAX && (ambiguity.is_thick || is_long);
        self.give(claim.call, request, Inference { confidence, runners_up }, window);
        true
    }

    /// Links the calls of a chain that no other request has better reason to take. Returns whether any failed.
    pub(super) fn link_chain(&mut self, root: Slot, request: Slot, confidence: f32, window: &mut Window) -> bool {
        let mut has_failed_call = false;
        for place in 0..self.board.chain(root).len() {
            let call = self.board.chain(root)[place];
            let (leader, belief) = self.leaders[call as usize][0];
            let rival_belief = if leader == request { 0.0 } else { belief };
            if !self.board[call].decided && (rival_belief < 0.5 || self.board[leader].decided) {
                self.link_by_name(call, request, confidence * (1.0 - rival_belief), window);
                has_failed_call |= self.board[call].failed;
                // Evidence has given its followers the same root, but a name by timing does not.
                if !self.board[call].is_witnessed() {
                    has_failed_call |= self.link_chain(call, request, self.board[call].confidence, window);
                }
            }
        }
        has_failed_call
    }

    pub(super) fn link_by_name(&mut self, call: Slot, request: Slot, confidence: f32, window: &mut Window) {
        let confidence = confidence * (1.0 - self.board[call].name.and_then(|name| name.error).unwrap_or(0.0));
        self.commit(call, request, Inference { confidence, runners_up: Box::default() }, window);
    }
}
