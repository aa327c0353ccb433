//! Makes links, and says how sure each is, and how sure a request is to have exactly its calls.

use reqpath_records::{Inference, RunnerUp};

use super::Belief;
use super::board::Name;
use super::lattice::{Claim, Lattice};
use crate::window::{Slot, Window};

const RUNNER_UP_MIN: f32 = 0.02;

impl Belief {
    /// Every link is made here.
    pub(super) fn commit(&mut self, call: Slot, request: Slot, mut inference: Inference, window: &mut Window) {
        if !self.board[call].is_witnessed_for(request) {
            let process_max = self.health.confidence_max(self.calibration.doubt());
            inference.confidence = inference.confidence.min(process_max).min(self.board[request].confidence);
        }
        let event = &mut self.board[call];
        (event.decided, event.parent, event.confidence) = (true, Some(request), inference.confidence);
        self.model.callee_mut(event.class).observe(false);
        self.health.note_link(inference.confidence);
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
        let (event, leaders, haze) = (&self.board[claim.call], self.leaders[claim.call as usize], self.board.haze);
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
        self.calibration.observe(belief);
        let calibrated = |belief: f32| self.queue.discount(self.calibration.confidence(belief, haze), request, window);
        let confidence = if event.is_witnessed_for(request) { belief } else { calibrated(belief) };
        let rivals = rivals.map(|(rival, rival_belief)| (rival, rival_belief.min(1.0 - belief)));
        let runner_up = |(rival, belief)| RunnerUp {
            parent: window.span(rival).id,
            confidence: calibrated(belief).min(1.0 - confidence),
        };
        let likely = rivals.filter(|&(rival, belief)| rival != claim.call && belief >= RUNNER_UP_MIN);
        let runners_up = if 1.0 - belief < RUNNER_UP_MIN { Box::default() } else { likely.map(runner_up).collect() };
        self.board[claim.call].is_doubted = haze.doubts(belief);
        self.commit(claim.call, request, Inference { confidence, runners_up }, window);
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
                    self.health.note_stray();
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

    /// The probability that a request has been given exactly its calls. Errors come in runs, so it is the belief in one
    /// whole path, and not a product of links.
    pub(super) fn confidence_in_calls(&mut self, place: usize, lattice: &Lattice, window: &Window) -> f32 {
        let (track, board) = (&self.tracks[place], &self.board);
        let (request, has_chain) = (track.request, !board.chain(track.request).is_empty());
        let is_own = |claim: &Claim| board[claim.call].parent == Some(request);
        let own = || lattice.call_claims().iter().filter(|claim| is_own(claim));
        let is_sole_path = !lattice.has_alternatives && lattice.call_claims().iter().all(is_own);
        let of_path = if is_sole_path { 1.0 } else { lattice.belief_in(&mut self.sums, is_own) };
        let is_past_search = own().any(|claim| claim.belief < 0.5 && board[claim.call].is_witnessed())
            || has_chain && of_path == 0.0 && lattice.doubt < 0.5;
        // Its own beliefs may be firmer than its rivals, or the process's health, allow.
        let (least, believed) = (window.least_confidence(request), own().map(|it| it.belief).fold(1.0, f32::min));
        let of_links = if is_past_search { least } else { of_path * (least / believed.max(1e-6)).min(1.0) };
        let is_unexplained = lattice.surprise > 0.5 || track.closed_searches == 0;
        let is_surprised = is_unexplained && !has_chain && !board.offers.is_empty();
        (of_links * self.health.note_request(is_surprised)).clamp(0.0, 1.0)
    }
}
