//! Turns beliefs into links, once waiting would tell no more.

use reqpath_records::{REQUEST_NS_MAX, SECOND_NS};

use super::Belief;
use super::effort::Scope;
use super::event::Event;
use super::lattice::Claim;
use super::search::DEPTH_MAX;
use crate::horizon::Horizon;
use crate::model::{Class, Method};
use crate::unwanted::{CLAIMED_MAX, Unwanted};
use crate::window::{Phase, Slot, Window};

/// An open request's calls are decided when they are this old.
pub const UNDECIDED_NS_MAX: i64 = 10 * SECOND_NS;
/// So many calls of new classes stand for all, and each is weighed as if its class had this share of background work.
const NEW_CALLS_MAX: usize = 4;
const NEW_LONE_SHARE: f32 = 0.01;

/// The requests that believe most in a call, best first. The call's own slot stands for the crowds of open requests.
pub type Leaders = [(Slot, f32); 3];

impl Belief {
    pub(super) fn decide(&mut self, window: &mut Window, horizon: Horizon, round_ns: f32) {
        if self.board.tracks_inputs {
            self.board.learn_reuse(&self.tracks);
        }
        self.rank_claims();
        self.begin_rating(round_ns, window);
        let searches = self.searches;
        self.explain_strays();
        self.explain_waits();
        (0..self.tracks.len()).for_each(|place| self.shorten(place, window));
        self.guess_for_long_requests(window);
        if self.searches != searches {
            self.rank_claims();
        }
        let unwanted = self.unwanted(window);
        let leaving: Vec<usize> =
            (0..self.tracks.len()).filter(|&place| self.is_leaving(place, &unwanted, window, horizon)).collect();
        for track in leaving.iter().map(|&place| &self.tracks[place]).filter(|track| track.closed_searches > 0) {
            self.teacher.teach_decided(track, &mut self.model, &mut self.board);
            self.board.learn_sequels(track);
        }
        if leaving.iter().any(|&place| self.board[self.tracks[place].request].failed) {
            self.board.gather_failures();
        }
        self.adopt_if_alone(window, !leaving.is_empty());
        leaving.into_iter().for_each(|place| self.release(place, window));
        let first = window.fragments.len();
        self.send_off(window);
        let usual_calls = |method, class| self.model.calls_per_request(method, class);
        self.unwanted(window).doubt_requests(
            window,
            first,
            self.board.unbid_ns,
            |class| self.model.callee(class).lone_share(),
            usual_calls,
        );
        self.doubt_beside_new_classes(window, first);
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

    fn unwanted(&self, window: &mut Window) -> Unwanted<Class> {
        let calls = self.board.offers.iter().rev().map(|&(_, call)| call).filter(|&call| !self.board[call].decided);
        let claimed = |call: Slot| {
            let staying = self.leaders[call as usize].into_iter().filter(|it| !self.board[it.0].decided);
            staying.map(|it| it.1).sum::<f32>() + f32::from(self.board[call].is_kept)
        };
        calls.clone().for_each(|call| window.note_wanted(call, claimed(call)));
        let calls = calls.map(|call| (call, self.board[call].class, window.wanted(call)));
        Unwanted::among(calls.filter(|it| it.2 < CLAIMED_MAX && !self.is_background_work(it.0)), window)
    }

    /// A class that has never been decided only passes for background work. It is as likely that of a method which is new too.
    fn doubt_beside_new_classes(&self, window: &mut Window, first: usize) {
        let calls = self.board.offers.iter().rev().map(|&(_, call)| (call, &self.board[call]));
        let new = calls.filter(|(call, it)| {
            !it.decided && !it.is_tick() && self.model.callee(it.class).is_unseen() && self.is_unclaimed(*call)
        });
        let unwanted = Unwanted::among(new.take(NEW_CALLS_MAX).map(|(call, it)| (call, it.class, 0.0)), window);
        let is_new = |method| self.model.methods.find(method).is_some_and(|it| self.model.is_new(Method(it)));
        unwanted.doubt_requests(window, first, self.board.unbid_ns, |_| NEW_LONE_SHARE, |it, _| is_new(it).into());
    }

    fn is_leaving(&self, place: usize, unwanted: &Unwanted<Class>, window: &Window, horizon: Horizon) -> bool {
        let track = &self.tracks[place];
        let request = &self.board[track.request];
        let idle_ns = || track.lattice.arcs.iter().map(|arc| arc.belief * arc.taken.gap_ns).fold(0.0, f32::max);
        let span = window.span(track.request);
        let counts = |class| {
            let own = track.lattice.call_claims().iter().filter(|claim| self.board[claim.call].class == class);
            [self.model.calls_per_request(span.method, class), own.map(|claim| claim.belief).sum()]
        };
        let is_detained = || unwanted.detains(span, window, idle_ns, counts);
        if horizon.is_final || track.is_content && track.is_obvious(&self.board) && !is_detained() {
            return true;
        }
        let last_ns = if request.is_open() { request.start_ns } else { request.end_ns };
        let waited = Horizon { watermark_ns: horizon.watermark_ns - self.board.ambiguity.patience_ns(), ..horizon };
        (self.board.offers.is_empty() || waited.is_due(last_ns)) && window.phase(track.request) != Phase::Open
    }

    fn rank_claims(&mut self) {
        self.leaders.resize(self.board.events.len(), Leaders::default());
        for track in &self.tracks {
            self.leaders[track.request as usize] = [(track.request, 0.0); 3];
        }
        for &(_, call) in &self.board.offers {
            self.leaders[call as usize] = [(call, 0.0); 3];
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

    /// Gives a request each call that it believes in more than any other does.
    fn release(&mut self, place: usize, window: &mut Window) {
        let request = self.tracks[place].request;
        let is_unexplained = self.board[request].failed && self.tracks[place].lattice.surprise > 0.5;
        let mut lattice = std::mem::take(&mut self.tracks[place].lattice);
        let signs = self.weigh_support(place, &lattice);
        self.yield_spare_failures(request, lattice.call_claims());
        let mut has_failed_call = false;
        for &claim in lattice.call_claims() {
            let Event { decided, failed, name, .. } = self.board[claim.call];
            if !decided && self.leaders[claim.call as usize][0].0 == request && self.outweighs_no_parent(claim, request)
            {
                if let Some(name) = name {
                    let is_overruled = name.root != request && self.leaders[name.root as usize][0].0 != request;
                    self.board.audit_name(claim.call, is_overruled, claim.confidence(&self.board));
                }
                has_failed_call |= self.link(request, claim, window) && failed;
            }
        }
        for claim in lattice.call_claims() {
            let Event { parent, confidence, .. } = self.board[claim.call];
            has_failed_call |= parent == Some(request) && self.link_chain(claim.call, request, confidence, window);
        }
        has_failed_call |= self.link_chain(request, request, 1.0, window);
        if self.board[request].failed
            && !has_failed_call
            && !self.link_likely_failure(request, lattice.call_claims(), window)
            && is_unexplained
        {
            self.adopt_last_failure(request, window);
        }
        self.board[request].decided = true;
        self.note_leaving(place, &lattice, signs, window);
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

    pub(super) fn is_unclaimed(&self, call: Slot) -> bool {
        !self.board[call].is_kept && self.leaders[call as usize][0].1 < 0.1
    }

    /// Whether some request is fairly sure of this call.
    pub(super) fn is_spoken_for(&self, call: Slot) -> bool {
        self.leaders[call as usize][0].1 >= 0.7
    }

    /// Soft bids overstate the belief in no parent, which is rare unless the step or the class is odd.
    fn outweighs_no_parent(&self, claim: Claim, request: Slot) -> bool {
        let call = &self.board[claim.call];
        let is_anothers = call.root().is_some_and(|root| self.belief_in_root(root, request) == 0.0);
        if call.is_witnessed() && is_anothers || call.is_kept {
            return claim.confidence(&self.board) > 0.5;
        }
        let weight = if call.unusual || call.is_tick() || call.follows_background() {
            1.0
        } else {
            (0.1 + 5.0 * self.board.lane(claim.call).lone_share).min(1.0)
        };
        claim.belief > weight * call.unclaimed() && !self.is_loose(claim.call, request)
    }

    /// A request that surely failed through some call, but leads for none, would be blamed for the failure itself.
    fn link_likely_failure(&mut self, request: Slot, claims: &[Claim], window: &mut Window) -> bool {
        let failed = || claims.iter().filter(|claim| self.board[claim.call].failed);
        let is_free = |claim: &&Claim| !self.board[claim.call].decided && !self.is_spoken_for(claim.call);
        let likeliest = failed().filter(is_free).max_by(|a, b| a.belief.total_cmp(&b.belief));
        let likeliest = likeliest.filter(|_| failed().map(|claim| claim.belief).sum::<f32>() > 0.5).copied();
        likeliest.is_some_and(|claim| self.link(request, claim, window))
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
            let is_due = |call: &Event| call.start_ns < old_ns && !call.is_kept;
            let old_calls = path.iter().take_while(|arc| is_due(&board[arc.taken.message])).count();
            path.truncate(old_calls.max(if path.len() == DEPTH_MAX { DEPTH_MAX * 3 / 4 } else { 0 }));
            if path.is_empty() {
                return;
            }
            let root = path.iter().fold(track.root, |cursor, arc| cursor.advanced(&arc.taken, board));
            self.teacher.teach(track, &mut self.model, board, board[root.last].start_ns, 1.0);
            track.move_root(root, board);
            let (request, is_new) = (track.request, self.model.is_new(track.method));
            let lattice = std::mem::take(&mut self.tracks[place].lattice);
            self.weigh_support(place, &lattice);
            for arc in path {
                self.link(request, lattice.claims[usize::from(arc.claim)], window);
            }
            self.tracks[place].lattice = lattice;
            self.search(place, if is_new { Scope::Exploring } else { Scope::Wide });
        }
    }
}
