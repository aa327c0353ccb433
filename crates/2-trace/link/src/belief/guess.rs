//! Gives calls to long requests that have no plan to go by.
//!
//! A plan is learned from requests that have ended, and an unwanted call is kept for only a few seconds. Without a
//! guess, the first requests of a slow method would lose their calls, and teach that the method makes none.
//!
//! But an open stream beside background work looks much the same. So a request is guessed to wait again and again only for
//! calls of a class that it has made promptly, or that other requests have shown to be theirs.

use reqpath_records::{Inference, RunnerUp, SECOND_NS};

use super::Belief;
use super::cursor::Move;
use super::effort::Scope;
use super::event::NEVER_NS;
use super::lane::place_from;
use super::track::Track;
use crate::model::plans::{Observation, StateKey, Step, Trigger};
use crate::window::{Slot, Window};

/// Of a link that no path supports, and only the want of a rival speaks for.
pub const GUESS_CONFIDENCE: f32 = 0.7;
/// A call is guessed at when it has gone unwanted for this long, just before it would be let go.
const GUESS_AFTER_NS: i64 = 5 * SECOND_NS;
/// In a process that has served no more requests than this, any call may be a long request's.
const UNLEARNED_REQUESTS_MAX: f32 = 30.0;
/// Beyond each request's first, a class gets this many guesses that nothing confirms. They last until a polling request has
/// ended, and shown that the calls were its own.
const UNCONFIRMED_MAX: u32 = 8;
/// Gaps up to this multiple of the process's ninth decile are prompt.
const PROMPT_FACTOR: f32 = 8.0;

/// The classes of the calls that one request has been given, as sets of `Class::bit`.
#[derive(Clone, Copy, Default)]
pub struct Guessed {
    /// Before any wait that nothing confirms, and from the first such wait on.
    anchored: u64,
    unconfirmed: u64,
}

/// A way in which a request may have made a call.
#[derive(Clone, Copy)]
struct Guess {
    place: usize,
    trigger: Trigger,
    gap_ns: f32,
    weight: f32,
    is_confirmed: bool,
}

impl Belief {
    pub(super) fn guess_for_long_requests(&mut self, window: &mut Window) {
        let old_ns = self.board.watermark_ns - GUESS_AFTER_NS;
        let old_calls = place_from(&self.board.offers, old_ns);
        let is_lost = |track: &Track| self.is_planless(track) && self.board[track.request].start_ns < old_ns;
        let tracks = if old_calls > 0 { &self.tracks[..] } else { &[] };
        let places: Vec<usize> = (0..tracks.len()).filter(|&place| is_lost(&tracks[place])).collect();
        for offer in 0..if places.is_empty() { 0 } else { old_calls } {
            let call = self.board.offers[offer].1;
            let is_unwanted =
                !self.board[call].decided && self.board[call].unclaimed() > 0.5 && !self.board[call].is_named();
            if is_unwanted
                && (!self.is_background(call) || self.board.lane(call).is_confirmed(None))
                && self.effort.can_afford(self.board.work)
            {
                self.board.work += places.len() as u64;
                self.guess_parent(call, &places, window);
            }
        }
    }

    /// Calls from here on may yet go to a planless request, whose steady loop would pass for a timer.
    pub(super) fn unguessed_from_ns(&self) -> i64 {
        let planless = self.tracks.iter().filter(|track| self.is_planless(track) || self.model.is_new(track.method));
        let earliest_ns = planless.map(|track| self.board[track.request].start_ns).min().unwrap_or(NEVER_NS);
        earliest_ns.max(self.board.watermark_ns - GUESS_AFTER_NS)
    }

    fn is_planless(&self, track: &Track) -> bool {
        track.closed_searches == 0 && (self.model.is_new(track.method) || !track.root.is_at_start())
    }

    fn is_background(&self, call: Slot) -> bool {
        let event = &self.board[call];
        self.model.callee(event.class).is_background() || event.is_tick()
    }

    fn guess_parent(&mut self, call: Slot, places: &[usize], window: &mut Window) {
        let mut guesses: Vec<Guess> = places.iter().filter_map(|&place| self.guess(place, call)).collect();
        // Requests of a kind wait alike, so of equals the one that has waited longest goes first.
        guesses.sort_by(|a, b| b.weight.total_cmp(&a.weight).then(b.gap_ns.total_cmp(&a.gap_ns)));
        let Some(&best) = guesses.first() else { return };
        let scale = GUESS_CONFIDENCE / guesses.iter().map(|guess| guess.weight).sum::<f32>();
        let rivals = guesses[1..].iter().take(2).filter(|guess| guess.weight > 0.1 * best.weight);
        let runner_up = |guess: &Guess| RunnerUp {
            parent: window.span(self.tracks[guess.place].request).id,
            confidence: scale * guess.weight,
        };
        let inference = Inference { confidence: scale * best.weight, runners_up: rivals.map(runner_up).collect() };
        self.commit(call, self.tracks[best.place].request, inference, window);
        self.move_on(best, call);
    }

    fn guess(&self, place: usize, call: Slot) -> Option<Guess> {
        let (Track { root, lattice, guessed, method, .. }, event) = (&self.tracks[place], &self.board[call]);
        if event.start_ns < self.board[root.last].start_ns || lattice.call_claims().iter().any(|it| it.belief > 0.5) {
            return None;
        }
        let (trigger, from_ns, gaps) = match root.join_ns(&self.board) {
            join_ns if join_ns <= event.start_ns => (Trigger::Join, join_ns, &self.model.shapes.reaction),
            _ => (Trigger::Sibling, self.board[root.last].start_ns, &self.model.shapes.sibling),
        };
        let (gap_ns, prompt_ns) = ((event.start_ns - from_ns) as f32, PROMPT_FACTOR * gaps.quantile_ns(0.9));
        // A request that has made no call may be a tunnel, and never make one.
        let makes_calls = !root.is_at_start() || self.model.evidence.seen <= UNLEARNED_REQUESTS_MAX;
        let (bit, is_shown) = (event.class.bit(), self.board.lane(call).is_confirmed(Some(*method)));
        if !is_shown && self.is_background(call) {
            return None;
        }
        let is_anchored = guessed.anchored & bit != 0 || guessed.unconfirmed == 0 && root.after == event.class;
        let is_likely = !self.model.callee(event.class).was_ever_lone()
            && (is_anchored
                || guessed.unconfirmed & bit == 0
                || self.board.lane(call).unconfirmed_guesses < UNCONFIRMED_MAX);
        let may_have_waited = trigger == Trigger::Join && makes_calls && (is_likely || is_shown);
        let is_confirmed = is_shown || is_anchored || gap_ns < prompt_ns && guessed.unconfirmed == 0;
        let weight = if gap_ns < prompt_ns { gaps.density_at(gap_ns) } else { 0.1 * gaps.density_at(prompt_ns) };
        (gap_ns < prompt_ns || may_have_waited).then_some(Guess { place, trigger, gap_ns, weight, is_confirmed })
    }

    /// Teaches the step if something confirms it, and makes the request's path begin after it.
    fn move_on(&mut self, Guess { place, trigger, gap_ns, is_confirmed, .. }: Guess, call: Slot) {
        let (track, plans) = (&mut self.tracks[place], &mut self.model.plans);
        let (root, step) = (track.root, Step { trigger, class: self.board[call].class, is_aside: false });
        let general_key = StateKey::general(track.method, root.after);
        let (state, next) = (plans.find(general_key), plans.find(StateKey::general(track.method, step.class)));
        if is_confirmed {
            track.guessed.anchored |= step.class.bit();
            plans.observe(&Observation {
                state,
                general_key,
                step,
                gap_ns,
                outlived: false,
                lagged_share: 0.0,
                weight: 1.0,
            });
        } else {
            track.guessed.unconfirmed |= step.class.bit();
            self.board.lanes[usize::from(step.class.0)].unconfirmed_guesses += 1;
        }
        let taken = Move {
            state,
            after: root.after,
            next,
            step,
            source: root.join,
            message: call,
            trouble: None,
            gap_ns,
            cause: None,
        };
        track.move_root(root.advanced(&taken, &self.board), &mut self.board);
        if track.searched_ns.is_some() {
            self.search(place, Scope::Narrow);
        }
    }

    /// With next to nothing learned, a long request that had the process to itself is the best guess for any call
    /// that its path has passed over.
    pub(super) fn adopt_if_alone(&mut self, window: &mut Window, is_leaving: bool) {
        let [Track { request, root, .. }] = self.tracks[..] else { return };
        let board = &mut self.board;
        let (start_ns, end_ns) = (board[request].start_ns, board[request].end_ns.min(board.watermark_ns));
        if self.model.evidence.seen > UNLEARNED_REQUESTS_MAX || end_ns - start_ns < SECOND_NS {
            return;
        }
        let during_ns = start_ns..if is_leaving { end_ns } else { board[root.last].start_ns };
        for &(_, slot) in board.offers.iter().filter(|(call_ns, _)| during_ns.contains(call_ns)) {
            let call = &mut board.events[slot as usize];
            if !call.decided && call.unclaimed() > 0.3 && !self.model.callee(call.class).was_ever_lone() {
                call.decided = true;
                self.rater.note_unsupported(slot);
                window.link(slot, request, Inference { confidence: GUESS_CONFIDENCE, runners_up: Box::default() });
            }
        }
    }
}
