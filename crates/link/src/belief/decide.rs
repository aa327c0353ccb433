//! Turns beliefs into links, once waiting would tell no more.

use reqpath_records::{Inference, REQUEST_NS_MAX, RunnerUp, SECOND_NS};

use super::Belief;
use super::effort::Scope;
use super::lattice::Claim;
use super::search::DEPTH_MAX;
use crate::instance::Horizon;
use crate::window::{Phase, Slot, Window};

/// An open request's calls are decided when they are this old.
pub const UNDECIDED_NS_MAX: i64 = 10 * SECOND_NS;
const RUNNER_UP_MIN: f32 = 0.02;

/// The requests that believe most in a call, best first. The call's own slot stands for the crowds of open requests.
pub type Leaders = [(Slot, f32); 3];

impl Belief {
    pub(super) fn decide(&mut self, window: &mut Window, horizon: Horizon) {
        if self.board.tracks_inputs {
            self.board.learn_reuse(&self.tracks);
        }
        self.rank_claims();
        let searches = self.searches;
        (0..self.tracks.len()).for_each(|place| self.shorten(place, window));
        self.guess_for_long_requests(window);
        if self.searches != searches {
            self.rank_claims();
        }
        let leaving: Vec<usize> =
            (0..self.tracks.len()).filter(|&place| self.is_leaving(place, window, horizon)).collect();
        for track in leaving.iter().map(|&place| &self.tracks[place]).filter(|track| track.closed_searches > 0) {
            self.teacher.teach_decided(track, &mut self.model, &mut self.board);
            self.board.learn_sequels(track);
        }
        if leaving.iter().any(|&place| self.board[self.tracks[place].request].failed) {
            self.board.gather_failures();
        }
        self.adopt_if_alone(window, !leaving.is_empty());
        leaving.into_iter().for_each(|place| self.release(place, window));
        self.tracks.retain(|track| !track.has_left);
        for track in self
            .tracks
            .iter()
            .filter(|track| horizon.watermark_ns - self.board[track.request].start_ns > REQUEST_NS_MAX)
        {
            window.abandon_calls(track.request);
        }
        self.release_lone_calls(window, horizon);
    }

    fn is_leaving(&self, place: usize, window: &Window, horizon: Horizon) -> bool {
        let track = &self.tracks[place];
        let request = &self.board[track.request];
        if horizon.is_final || track.is_content && track.is_obvious(&self.board) {
            return true;
        }
        let last_ns = if request.is_open() { request.start_ns } else { request.end_ns };
        let waited = Horizon { watermark_ns: horizon.watermark_ns - self.board.haze.patience_ns(), ..horizon };
        (self.board.offers.is_empty() || waited.is_due(last_ns)) && window.phase(track.request) != Phase::Open
    }

    fn rank_claims(&mut self) {
        self.leaders.resize(self.board.events.len(), Leaders::default());
        for &(_, call) in &self.board.offers {
            self.leaders[call as usize] = Leaders::default();
            let event = &self.board[call];
            if event.crowd_bid > 0.0 {
                self.leaders[call as usize][0] = (call, event.share_of(event.crowd_bid));
            }
        }
        for track in &self.tracks {
            for claim in track.lattice.call_claims() {
                let (leaders, confidence) = (&mut self.leaders[claim.call as usize], claim.confidence(&self.board));
                if let Some(place) = leaders.iter().position(|&(_, best)| best < confidence) {
                    leaders[place..].rotate_right(1);
                    leaders[place] = (track.request, confidence);
                }
            }
        }
    }

    /// Gives a request each call that it believes in more than any other does, and sends it off.
    fn release(&mut self, place: usize, window: &mut Window) {
        let request = self.tracks[place].request;
        let is_unexplained = self.board[request].failed && self.tracks[place].lattice.surprise > 0.5;
        let mut lattice = std::mem::take(&mut self.tracks[place].lattice);
        self.yield_spare_failures(request, lattice.call_claims());
        let mut has_failed_call = false;
        for &claim in lattice.call_claims() {
            if self.leaders[claim.call as usize][0].0 == request && self.outweighs_no_parent(claim) {
                has_failed_call |= self.link(request, claim, window) && self.board[claim.call].failed;
            }
        }
        if self.board[request].failed
            && !has_failed_call
            && !self.link_likely_failure(request, lattice.call_claims(), window)
            && is_unexplained
        {
            self.adopt_last_failure(request, window);
        }
        self.board[request].decided = true;
        window.release(request);
        lattice.leave(&mut self.board);
        self.tracks[place].root.slots().chain([request]).for_each(|slot| self.board.unpin(slot));
        self.tracks[place].has_left = true;
    }

    /// Requests that fail together tie for each other's failed calls. One that leads for more than it expects to have
    /// passes the rest on, or the others would be left with none, and be blamed themselves.
    fn yield_spare_failures(&mut self, request: Slot, claims: &[Claim]) {
        let mut failed: Vec<&Claim> = claims.iter().filter(|claim| self.board[claim.call].failed).collect();
        let expected = failed.iter().map(|claim| claim.belief).sum::<f32>().round().max(1.0) as usize;
        failed.retain(|claim| self.leaders[claim.call as usize][0].0 == request && !self.board[claim.call].decided);
        failed.sort_by(|a, b| b.belief.total_cmp(&a.belief));
        for claim in failed.into_iter().skip(expected) {
            let leaders = &mut self.leaders[claim.call as usize];
            let is_heir = |&(rival, belief): &(Slot, f32)| {
                belief >= 0.1 && ![request, claim.call].contains(&rival) && !self.board[rival].decided
            };
            if let Some(heir) = leaders.iter().position(is_heir) {
                leaders.swap(0, heir);
            }
        }
    }

    /// Whether some request is fairly sure of this call.
    pub(super) fn is_spoken_for(&self, call: Slot) -> bool {
        self.leaders[call as usize][0].1 >= 0.7
    }

    /// Soft bids overstate the belief in no parent, which is rare unless the step or the class is odd.
    fn outweighs_no_parent(&self, claim: Claim) -> bool {
        let call = &self.board[claim.call];
        let weight = if call.unusual || call.is_tick() {
            1.0
        } else {
            (0.1 + 5.0 * self.board.lane(claim.call).lone_share).min(1.0)
        };
        claim.belief > weight * call.unclaimed()
    }

    /// A request that surely failed through some call, but leads for none, would be blamed for the failure itself.
    fn link_likely_failure(&mut self, request: Slot, claims: &[Claim], window: &mut Window) -> bool {
        let failed = || claims.iter().filter(|claim| self.board[claim.call].failed);
        let is_free = |claim: &&Claim| !self.board[claim.call].decided && !self.is_spoken_for(claim.call);
        let likeliest = failed().filter(is_free).max_by(|a, b| a.belief.total_cmp(&b.belief));
        let likeliest = likeliest.filter(|_| failed().map(|claim| claim.belief).sum::<f32>() > 0.5).copied();
        likeliest.is_some_and(|claim| self.link(request, claim, window))
    }

    /// Returns whether the call was still free.
    fn link(&mut self, request: Slot, claim: Claim, window: &mut Window) -> bool {
        let confidence = claim.confidence(&self.board);
        let haze = self.board.haze;
        let call = &mut self.board[claim.call];
        if std::mem::replace(&mut call.decided, true) {
            return false;
        }
        call.is_doubted = haze.doubts(confidence);
        self.model.callee_mut(call.class).observe(false);
        let rivals =
            self.leaders[claim.call as usize].iter().map(|&(rival, belief)| (rival, belief.min(1.0 - confidence)));
        let likely =
            rivals.filter(|&(rival, belief)| ![request, claim.call].contains(&rival) && belief >= RUNNER_UP_MIN);
        self.calibration.observe(confidence);
        let calibrated = |belief: f32| self.queue.discount(self.calibration.confidence(belief, haze), request, window);
        let runner_up = |(rival, belief)| RunnerUp {
            parent: window.span(rival).id,
            confidence: calibrated(belief).min(1.0 - calibrated(confidence)),
        };
        let runners_up =
            if 1.0 - confidence < RUNNER_UP_MIN { Box::default() } else { likely.map(runner_up).collect() };
        window.link(claim.call, request, Inference { confidence: calibrated(confidence), runners_up });
        true
    }

    /// Decides the early calls of a request that is too old or too long to keep in one lattice.
    fn shorten(&mut self, place: usize, window: &mut Window) {
        loop {
            let (track, board) = (&mut self.tracks[place], &mut self.board);
            let old_ns = board.watermark_ns - UNDECIDED_NS_MAX;
            let is_old = track.closed_searches == 0 && board[track.root.last].start_ns < old_ns;
            if !(is_old || track.is_truncated && track.was_just_searched(board)) || self.effort.is_exhausted(board.work)
            {
                return;
            }
            let mut path: Vec<_> = track.lattice.likely_path().filter(|arc| arc.claim > 0).copied().collect();
            let old_calls = path.iter().take_while(|arc| board[arc.taken.message].start_ns < old_ns).count();
            path.truncate(old_calls.max(if path.len() == DEPTH_MAX { DEPTH_MAX * 3 / 4 } else { 0 }));
            if path.is_empty() {
                return;
            }
            let root = path.iter().fold(track.root, |cursor, arc| cursor.advanced(&arc.taken, board));
            self.teacher.teach(track, &mut self.model, board, board[root.last].start_ns, 1.0);
            track.move_root(root, board);
            let (request, is_new) = (track.request, self.model.is_new(track.method));
            for arc in path {
                self.link(request, self.tracks[place].lattice.claims[usize::from(arc.claim)], window);
            }
            self.search(place, if is_new { Scope::Exploring } else { Scope::Wide });
        }
    }
}
