//! Names the strays that follow a wait, and so follow no event promptly.
//!
//! A search tries only the next few calls for a step never seen, so it never finds such a step, and the class passes for
//! background work. But the call's return may set off a response that nothing else explains. Or the call may be of a class
//! that keeps to the times when a request is open, and only one was.

use rustc_hash::FxHashMap;

use super::Belief;
use super::effort::Scope;
use super::lane::place_from;
use super::lattice::Arc;
use super::strays::CLAIMED_MAX;
use super::track::Track;
use crate::model::Method;
use crate::model::plans::{Observation, StateKey, Step, Trigger};
use crate::model::state::LAG_SHARE_PRIOR;
use crate::window::Slot;

/// A response is prompt within this multiple of the process's ninth decile of gaps, or of its median if that is less.
const PROMPT_FACTORS: (f32, f32) = (2.0, 20.0);
const RESPONSE_NS_MAX: i64 = 2_000_000;
/// A call that must be the last returns within this many times that of the response.
const LAST_CALL_PROMPTS: i64 = 2;
/// How many returns on each side of a response are looked at.
const RETURNS_MAX: usize = 8;
const MEMORY_RETURNS: f32 = 300.0;
/// An excess counts only beyond this many standard deviations.
const DEVIATIONS: f32 = 3.0;
// Pairs are for a class in general, and for one that follows no input promptly, and so has no likelier cause.
/// A class's strays are named once this share of those near a method's responses are shown to set them off.
const SHOWN_SHARE_MIN: [f32; 2] = [0.4, 0.25];
/// One clear case confirms a guess.
const SEEN_RETURNS_MIN: f32 = 0.7;
const CONFIDENCE_MIN: f32 = 0.5;
const BOUND_SHARE_MIN: f32 = 0.7;
/// With more calls in a typical gap, some stray returns just before any response.
const CROWDING_MAX: [f32; 2] = [0.5, 1.5];

/// For one class, by method: the strays that returned just before a late response, and just after. Background work has
/// as many on both sides.
#[derive(Default)]
pub struct Landings(FxHashMap<Method, [f32; 2]>);

impl Landings {
    fn observe(&mut self, method: Method, is_after: bool, weight: f32) {
        let sides = self.0.entry(method).or_default();
        *sides = sides.map(|count| count * (1.0 - weight / MEMORY_RETURNS));
        sides[usize::from(is_after)] += weight;
    }

    pub fn forget(&mut self, method: Method) {
        self.0.remove(&method);
    }

    /// The methods whose responses have followed such a return, and clearly more often than they have preceded one.
    pub fn methods(&self) -> impl Iterator<Item = Method> {
        let seen = self.0.iter().filter(|(_, [before, after])| *before > SEEN_RETURNS_MIN + DEVIATIONS * after);
        seen.map(|(&method, _)| method)
    }

    /// The least share of those before that set the response off.
    fn share(&self, method: Method) -> f32 {
        let [before, after] = self.0.get(&method).copied().unwrap_or_default();
        (before - after - DEVIATIONS * (before + after).sqrt()).max(0.0) / (before + 1.0)
    }
}

impl Belief {
    /// Names such strays, and searches their requests again. Call it once claims are ranked.
    pub(super) fn explain_waits(&mut self) {
        self.lift_last_calls();
        // There, long gaps are the process's and not the request's.
        if self.board.ambiguity.is_thick || self.model.is_strict() || self.is_queued() {
            return;
        }
        let shapes = &self.model.shapes;
        let crowding = self.board.calls_per_ns() * shapes.typical_ns;
        if crowding > CROWDING_MAX[usize::from(self.board.lanes.iter().any(|lane| lane.affinity.is_unprompted()))] {
            return;
        }
        let is_sparse = crowding <= CROWDING_MAX[0];
        let prompt_ns = (PROMPT_FACTORS.0 * shapes.reaction.quantile_ns(0.9)).min(PROMPT_FACTORS.1 * shapes.typical_ns);
        let mut returns = None;
        for place in 0..self.tracks.len() {
            let track = &mut self.tracks[place];
            let have_rivals_bid = self.board[track.request].end_ns <= self.board.unbid_ns;
            if track.closed_searches == 0
                || !have_rivals_bid
                || std::mem::replace(&mut track.was_checked_for_waits, true)
            {
                continue;
            }
            let has_landed = responds_late(track, prompt_ns) && {
                let returns = returns.get_or_insert_with(|| self.stray_returns(is_sparse));
                self.name_last_call(place, returns, prompt_ns as i64)
            };
            if (has_landed | self.name_bound_calls(place, is_sparse)) && self.effort.can_afford(self.board.work) {
                self.search(place, Scope::Exploring);
            }
        }
    }

    /// Background work seldom returns just before a response, so such a call is not between two waits.
    pub(super) fn may_set_off_response(&self, call: Slot, request: Slot) -> bool {
        (0..RESPONSE_NS_MAX).contains(&self.board[request].end_ns.saturating_sub(self.board[call].end_ns))
            && !self.board[call].is_open()
    }

    fn is_nobodys(&self, call: Slot) -> bool {
        // A plan that lacks the true step grows one that takes such calls up, and an open request has yet to show that it is wrong.
        let is_heard =
            |request: Slot| !(self.board.lane(call).affinity.is_unprompted() && self.board[request].is_open());
        let leaders = self.leaders[call as usize].iter().filter(|(request, _)| is_heard(*request));
        let (event, claimed) = (&self.board[call], leaders.map(|it| it.1).sum::<f32>());
        // The polls of a long request pass for a timer's ticks until it has ended.
        let is_tick = event.is_tick() && self.board.lane(call).unconfirmed_guesses == 0;
        let is_spoken_for = event.decided || is_tick || event.follows_background() || event.follows_arrival();
        claimed < CLAIMED_MAX && !is_spoken_for && !event.is_named()
    }

    /// By their ends.
    fn stray_returns(&mut self, is_sparse: bool) -> Vec<(i64, Slot)> {
        self.board.work += self.board.offers.len() as u64;
        let is_sought =
            |call: Slot| !self.board[call].is_open() && (is_sparse || self.board.lane(call).affinity.is_unprompted());
        let strays = self.board.offers.iter().filter(|&&(_, call)| is_sought(call) && self.is_nobodys(call));
        let mut returns: Vec<_> = strays.map(|&(_, call)| (self.board[call].end_ns, call)).collect();
        returns.sort_unstable();
        returns
    }

    /// Works back from a request's response. Returns whether it named a call.
    fn name_last_call(&mut self, place: usize, returns: &[(i64, Slot)], prompt_ns: i64) -> bool {
        let (Track { request, method, .. }, board) = (&self.tracks[place], &mut self.board);
        let (start_ns, end_ns) = (board[*request].start_ns, board[*request].end_ns);
        // Both sides must be seen equally far.
        let seen_ns = prompt_ns.min(board.watermark_ns - end_ns);
        let (before, after) = returns.split_at(place_from(returns, end_ns + 1));
        let near = before.iter().rev().take(RETURNS_MAX).chain(after.iter().take(RETURNS_MAX));
        let (mut best, mut all_odds) = (None::<(f32, Slot)>, 1.0);
        for &(at_ns, call) in near.filter(|(at_ns, _)| (at_ns - end_ns).abs() < prompt_ns) {
            let event = board[call];
            let lane = &mut board.lanes[usize::from(event.class.0)];
            let ratio = self.model.shapes.reaction.density_at((at_ns - end_ns) as f32) / lane.rate_per_ns;
            if event.start_ns < start_ns || event.root().is_some() {
                continue;
            }
            if (at_ns - end_ns).abs() < seen_ns {
                lane.landings.observe(*method, at_ns > end_ns, ratio / (1.0 + ratio));
            }
            let share = lane.landings.share(*method);
            if at_ns <= end_ns && share > SHOWN_SHARE_MIN[usize::from(lane.affinity.is_unprompted())] {
                let odds = ratio * share / (1.0 - share);
                all_odds += odds;
                best = best.filter(|best| best.0 >= odds).or(Some((odds, call)));
            }
        }
        let best = best.filter(|(odds, _)| *odds > CONFIDENCE_MIN * all_odds);
        let Some((odds, call)) = best else { return false };
        board.name_by_timing(call, *request, odds / all_odds);
        let (method, class) = (*method, board[call].class);
        self.teach_wait(place, call, odds / all_odds);
        self.teach_landing(place, call, odds / all_odds);
        self.impose_last_call(method, class, LAST_CALL_PROMPTS * prompt_ns);
        true
    }

    /// Gives a request the strays that began while it had the process to itself, if their class is shown to be no
    /// background work. For a class that its method holds, only that method's requests count. Returns whether there were any.
    fn name_bound_calls(&mut self, place: usize, is_sparse: bool) -> bool {
        let Track { request, method, .. } = self.tracks[place];
        let is_holder = self.board.lanes.iter().any(|lane| lane.presence.holder == Some(method));
        if !(self.board[request].was_alone && is_sparse || is_holder) {
            return false;
        }
        let rivals = self.tracks.iter().filter(|it| it.method == method && it.request != request);
        let rivals = Vec::from_iter(rivals.map(|it| &self.board[it.request]).map(|it| it.start_ns..it.end_ns));
        self.board.work += self.tracks.len() as u64 * u64::from(is_holder);
        let [first, end] = [self.board[request].start_ns, self.board[request].end_ns]
            .map(|at_ns| place_from(&self.board.offers, at_ns));
        let mut has_named = false;
        for offer in first..end {
            let call = self.board.offers[offer].1;
            let presence = &self.board.lane(call).presence;
            let share = presence.bound_share().max(1.0 - presence.background_risk());
            let is_sole = || !rivals.iter().any(|times_ns| times_ns.contains(&self.board[call].start_ns));
            // That a class's prompt calls keep to requests says nothing of its strays.
            let is_loose =
                self.board.lane(call).affinity.reactive_share > 0.5 && !self.may_set_off_response(call, request);
            let was_alone =
                self.board[call].was_alone && is_sparse && !is_loose || presence.holder == Some(method) && is_sole();
            if was_alone && share > BOUND_SHARE_MIN && self.is_nobodys(call) {
                self.board.name_by_timing(call, request, share);
                self.teach_wait(place, call, share);
                has_named = true;
            }
        }
        has_named
    }

    /// Teaches that the request responded once this call was back.
    fn teach_landing(&mut self, place: usize, call: Slot, weight: f32) {
        let (request, call) = (&self.board[self.tracks[place].request], &self.board[call]);
        let general_key = StateKey::general(self.tracks[place].method, call.class);
        let step = Step { trigger: Trigger::Join, class: request.class, is_aside: false };
        let (state, gap_ns) = (self.model.plans.find(general_key), (request.end_ns - call.end_ns) as f32);
        let lagged_share = LAG_SHARE_PRIOR;
        self.model.plans.observe(&Observation {
            state,
            general_key,
            step,
            gap_ns,
            outlived: false,
            lagged_share,
            weight,
        });
    }

    /// A path with two waits never seen is too faint to teach either, so the first is taught directly.
    fn teach_wait(&mut self, place: usize, call: Slot, weight: f32) {
        let (track, board, plans) = (&self.tracks[place], &self.board, &mut self.model.plans);
        let is_earlier = |arc: &&Arc| arc.claim > 0 && board[arc.taken.message].start_ns < board[call].start_ns;
        let earlier = track.lattice.likely_path().take_while(is_earlier);
        let cursor = earlier.fold(track.root, |cursor, arc| cursor.advanced(&arc.taken, board));
        let gap_ns = board[call].start_ns.saturating_sub(cursor.join_ns(board)) as f32;
        if gap_ns >= 0.0 {
            let general_key = StateKey::general(track.method, cursor.after);
            let state = if cursor.is_at_start() { plans.start(track.method) } else { cursor.state };
            let step = Step { trigger: Trigger::Join, class: board[call].class, is_aside: false };
            plans.observe(&Observation {
                state,
                general_key,
                step,
                gap_ns,
                outlived: false,
                lagged_share: 0.0,
                weight,
            });
        }
    }
}

/// Whether nothing that the request believes in came just before its response.
fn responds_late(track: &Track, prompt_ns: f32) -> bool {
    let prompt = track.lattice.arcs.iter().filter(|arc| arc.claim == 0 && arc.taken.gap_ns < prompt_ns);
    prompt.map(|arc| arc.belief).sum::<f32>() < 0.5
}
