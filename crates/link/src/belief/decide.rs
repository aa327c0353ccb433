//! Turns beliefs into links, once waiting would tell no more.

use reqpath_records::{Inference, REQUEST_NS_MAX, RunnerUp, SECOND_NS};

use super::Belief;
use super::board::NEVER_NS;
use super::effort::Scope;
use super::lattice::Claim;
use super::search::DEPTH_MAX;
use super::track::Track;
use crate::instance::Horizon;
use crate::window::{Phase, Slot, Window};

/// An open request's calls are decided when they are this old, and a call that nobody takes at twice this.
const UNDECIDED_NS_MAX: i64 = 10 * SECOND_NS;
/// A call that nobody wants is kept this long, in case a request that is still open turns out to need it.
const UNWANTED_NS_MAX: i64 = 4 * SECOND_NS;
/// Of a well-known method's obvious requests, one in this many is learned from, with this weight.
const OBVIOUS_SAMPLE: usize = 4;
const ALONE_REQUESTS_MAX: f32 = 30.0;
/// A guess: nothing but the want of a rival speaks for such a link.
const ALONE_CONFIDENCE: f32 = 0.7;
const RUNNER_UP_MIN: f32 = 0.02;

/// The requests that believe most in a call, best first.
pub type Leaders = [(Slot, f32); 3];

impl Belief {
    pub(super) fn decide(&mut self, window: &mut Window, horizon: Horizon) {
        self.rank_claims();
        let mut leaving = Vec::new();
        for place in 0..self.tracks.len() {
            self.shorten(place, window);
            let track = &self.tracks[place];
            let request = &self.board[track.request];
            let last_ns = if request.end_ns == NEVER_NS { request.start_ns } else { request.end_ns };
            let is_obvious = track.is_content && track.lattice.unease(&self.board) < knob!("SETTLED", 0.002);
            if horizon.is_final || is_obvious || horizon.is_due(last_ns) && window.phase(track.request) != Phase::Open {
                self.learn_from(place, is_obvious);
                leaving.push(place);
            } else if horizon.watermark_ns - request.start_ns > REQUEST_NS_MAX {
                window.abandon_calls(track.request);
            }
        }
        self.adopt_if_alone(window, !leaving.is_empty());
        leaving.into_iter().for_each(|place| self.release(place, window));
        self.tracks.retain(|track| !track.has_left);
        self.release_lone_calls(window, horizon);
    }

    /// With next to nothing learned, a long request that has the process to itself is the best guess for any call.
    fn adopt_if_alone(&mut self, window: &mut Window, is_leaving: bool) {
        let [Track { request, .. }] = self.tracks[..] else { return };
        let (start_ns, end_ns) =
            (self.board[request].start_ns, self.board[request].end_ns.min(self.board.watermark_ns));
        if self.model.evidence.seen > ALONE_REQUESTS_MAX || end_ns - start_ns < SECOND_NS {
            return;
        }
        let until_ns = if is_leaving { end_ns } else { end_ns - SECOND_NS };
        for place in 0..self.board.list(false).len() {
            let (call_ns, slot) = self.board.list(false)[place];
            let call = &mut self.board[slot];
            let is_free = !call.decided && call.unclaimed() > 0.3 && !self.model.callee(call.class).was_ever_lone();
            if is_free && (start_ns..until_ns).contains(&call_ns) {
                call.decided = true;
                window.link(slot, request, Inference { confidence: ALONE_CONFIDENCE, runners_up: Box::default() });
            }
        }
    }

    fn rank_claims(&mut self) {
        self.leaders.resize(self.board.events.len(), Leaders::default());
        self.board.list(false).iter().for_each(|&(_, call)| self.leaders[call as usize] = Leaders::default());
        for track in &self.tracks {
            for claim in track.lattice.call_claims() {
                let (leaders, belief) = (&mut self.leaders[claim.call as usize], claim.confidence(&self.board));
                if let Some(place) = leaders.iter().position(|leader| leader.1 < belief) {
                    leaders[place..].rotate_right(1);
                    leaders[place] = (track.request, belief);
                }
            }
        }
    }

    fn learn_from(&mut self, place: usize, is_obvious: bool) {
        let track = &self.tracks[place];
        if track.closed_searches == 0 {
            return;
        }
        let is_routine = is_obvious && self.model.is_well_known(track.method) && !self.board[track.request].failed;
        self.routine_requests += usize::from(is_routine);
        if !is_routine || self.routine_requests.is_multiple_of(OBVIOUS_SAMPLE) {
            track.teach(
                &mut self.model,
                &mut self.board,
                NEVER_NS,
                if is_routine { OBVIOUS_SAMPLE as f32 } else { 1.0 },
            );
        }
        if self.learned_requests.is_multiple_of(4) && knob!("REORD", 0.2) > 0.0 {
            track.teach_other_orders(&mut self.model, self.learned_requests / 4);
        }
        self.learned_requests += 1;
        self.model.count_request(track.method, true);
    }

    fn release(&mut self, place: usize, window: &mut Window) {
        let request = self.tracks[place].request;
        for claim in 0..self.tracks[place].lattice.call_claims().len() {
            let claim = self.tracks[place].lattice.call_claims()[claim];
            let call = &self.board[claim.call];
            // Soft bids overstate the belief in no parent, which is rare unless the step or the class is odd.
            let lone_weight = if call.unusual {
                1.0
            } else {
                (knob!("LONEK", 0.1) + 5.0 * self.board.lane(claim.call).lone_share).min(1.0)
            };
            if self.leaders[claim.call as usize][0].0 == request && claim.belief > lone_weight * call.unclaimed() {
                self.link(request, claim, window);
            }
        }
        let track = &mut self.tracks[place];
        window.release(request);
        track.lattice.leave(&mut self.board);
        track.root.slots().chain([request]).for_each(|slot| self.board.unpin(slot));
        track.has_left = true;
        self.spare_lattices.push(std::mem::take(&mut track.lattice));
    }

    fn link(&mut self, request: Slot, claim: Claim, window: &mut Window) {
        let confidence = claim.confidence(&self.board);
        let call = &mut self.board[claim.call];
        if call.decided {
            return;
        }
        call.decided = true;
        self.model.callee_mut(call.class).observe(false);
        let rivals = self.leaders[claim.call as usize]
            .iter()
            .filter(|&&(rival, belief)| rival != request && belief >= RUNNER_UP_MIN);

        let runner_up = |&(rival, belief): &(Slot, f32)| RunnerUp {
            parent: window.span(rival).id,
            confidence: belief.min(1.0 - confidence),
        };
        let runners_up = rivals.map(runner_up).filter(|rival| rival.confidence >= RUNNER_UP_MIN).collect();
        window.link(claim.call, request, Inference { confidence, runners_up });
    }

    /// Decides the early calls of a request that is too old or too long to keep in one lattice.
    fn shorten(&mut self, place: usize, window: &mut Window) {
        loop {
            let (track, board) = (&self.tracks[place], &self.board);
            let old_ns = board.watermark_ns - UNDECIDED_NS_MAX;
            let is_old = board[track.root.last].start_ns < old_ns && track.searched_ns == Some(board.watermark_ns);
            if !track.is_truncated && !(is_old && track.closed_searches == 0) {
                return;
            }
            let mut path: Vec<_> = track.lattice.likely_path().filter(|arc| arc.claim > 0).copied().collect();
            let old_calls = path.iter().take_while(|arc| board[arc.taken.message].start_ns < old_ns).count();
            path.truncate(old_calls.max(if path.len() == DEPTH_MAX { DEPTH_MAX * 3 / 4 } else { 0 }));
            if path.is_empty() {
                return;
            }
            let root = path.iter().fold(track.root, |cursor, arc| cursor.advanced(&arc.taken, board));
            let (request, until_ns) = (track.request, board[root.last].start_ns);
            track.teach(&mut self.model, &mut self.board, until_ns, 1.0);
            root.slots().for_each(|slot| self.board.pin(slot));
            std::mem::replace(&mut self.tracks[place].root, root).slots().for_each(|slot| self.board.unpin(slot));
            for arc in path {
                self.link(request, self.tracks[place].lattice.claims[usize::from(arc.claim)], window);
            }
            let is_new = self.model.is_new(self.tracks[place].method);
            self.search(place, if is_new { Scope::Exploring } else { Scope::Wide });
        }
    }

    fn release_lone_calls(&mut self, window: &mut Window, horizon: Horizon) {
        let earliest_ns = self.tracks.iter().map(|track| self.board[track.root.last].start_ns).min();
        for place in 0..self.board.list(false).len() {
            let (start_ns, slot) = self.board.list(false)[place];
            let call = &mut self.board[slot];
            if call.decided || !horizon.is_due(start_ns) {
                continue;
            }
            let callee = self.model.callee_mut(call.class);
            let is_background = callee.has_background();
            let age_ns = horizon.watermark_ns - start_ns;
            let patience_ns = if callee.is_background() { 0 } else { knob!("UNW", 6.0) as i64 * SECOND_NS };
            let has_waited = horizon.watermark_ns.saturating_sub(call.end_ns) > patience_ns + SECOND_NS / 2;
            let is_unwanted = has_waited && self.leaders[slot as usize][0].1 < 0.1;
            if earliest_ns.is_none_or(|earliest_ns| start_ns < earliest_ns)
                || is_unwanted
                || !(0..2 * UNDECIDED_NS_MAX).contains(&age_ns)
            {
                call.decided = true;
                let had_no_claim = call.unclaimed() > 0.5;
                callee.observe(had_no_claim);
                window.leave_unlinked(slot, !is_background || !had_no_claim);
            }
        }
    }
}
