//! Takes the signs of each request from its paths, as it is decided.

use reqpath_records::MILLISECOND_NS;

use super::signs::{RequestSigns, WholeSigns};
use super::swaps::Reaction;
use super::{BELIEF_MIN, Leaving, Rater, Support};
use crate::belief::Belief;
use crate::belief::cursor::Move;
use crate::belief::lane::place_from;
use crate::belief::lattice::{Claim, Lattice};
use crate::health::kept_over;
use crate::model::{Class, Method};
use crate::rating::{log_count, log_odds_against, log_share};
use crate::window::{Slot, Window};

/// A move is taken to be on the path from this belief on.
const TAKEN_BELIEF_MIN: f32 = 0.3;
const PATH_BELIEF_MIN: f32 = 0.005;
const WEAKNESS_RANGE: (f32, f32) = (-8.0, 9.0);
/// A call is unwanted if at this age it most likely belongs to none of its bidders.
const UNWANTED_AFTER_NS: i64 = 450 * MILLISECOND_NS;

impl Rater {
    pub fn note_rivals(&mut self, call: Slot, belief: f32) {
        self.supports[call as usize].rivals = belief;
    }

    /// For a call that is given no parent, though it probably has one. `method` is that parent's, if it is known.
    pub fn note_leftover(&mut self, class: Class, method: Option<Method>) {
        self.history.note_decided(class, true);
        self.history.leftovers.add(0.0, 1.0);
        method.into_iter().for_each(|method| self.history.method(method).leftovers.add(0.0, 1.0));
    }

    /// For a call that is lost, and began while a request of this method alone was open.
    pub fn note_own_leftover(&mut self, method: Method) {
        self.history.method(method).own_leftovers.add(0.0, 1.0);
    }

    /// For a link that no path makes.
    pub fn note_unsupported(&mut self, call: Slot) {
        self.supports[call as usize] = Support::default();
    }
}

impl Belief {
    /// Call it once a round, when the claims have been ranked.
    pub(in crate::belief) fn begin_rating(&mut self, elapsed_ns: f32, window: &Window) {
        self.health.pass(elapsed_ns);
        self.rater.history.pass(kept_over(elapsed_ns), window.open_surplus());
        self.rater.supports.resize(self.board.events.len(), Support::default());
        let until_ns = self.board.watermark_ns - UNWANTED_AFTER_NS;
        let from_ns = std::mem::replace(&mut self.rater.counted_ns, until_ns).min(until_ns);
        for place in place_from(&self.board.offers, from_ns)..place_from(&self.board.offers, until_ns) {
            let call = self.board.offers[place].1;
            let event = &self.board[call];
            if !event.decided {
                let is_wanted = event.is_named() || event.follows_arrival() || event.unclaimed() < 0.5;
                self.rater.history.note_call(event.class, !is_wanted && !self.is_background_work(call));
            }
        }
    }

    /// Notes what a request's paths say for each call that is still free. Call it before linking any.
    pub(in crate::belief) fn weigh_support(&mut self, place: usize, lattice: &Lattice) -> RequestSigns {
        let (track, board, Rater { history, supports, .. }) = (&self.tracks[place], &self.board, &mut self.rater);
        let free = lattice.call_claims().iter().filter(|claim| !board[claim.call].decided);
        free.for_each(|claim| supports[claim.call as usize] = Support::default());
        let request = &board[track.request];
        let length_ns = (request.end_ns.min(board.watermark_ns) - request.start_ns).max(0) as f32 + 1e5;
        let mut signs = RequestSigns { worst_weakness: WEAKNESS_RANGE.0, ..RequestSigns::default() };
        for arc in lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN) {
            let (call, source, belief) = (arc.taken.message, arc.taken.source, arc.belief);
            let chance_per_ns = if arc.claim == 0 { 1.0 / length_ns } else { board.lane(call).rate_per_ns };
            let weakness = (chance_per_ns / (arc.weight * arc.order)).ln().max(WEAKNESS_RANGE.0).min(WEAKNESS_RANGE.1);
            if belief > TAKEN_BELIEF_MIN {
                signs.worst_weakness = signs.worst_weakness.max(weakness);
            }
            if !board[call].is_witnessed() {
                history.method(track.method).weakness.add(belief, belief * weakness);
            }
            if arc.claim == 0 {
                signs.response_weakness += belief * weakness;
            } else if !board[call].decided {
                let support = &mut supports[call as usize];
                support.reached += belief;
                support.weakness += belief * weakness;
                support.unusual += belief * f32::from(arc.is_unusual);
            }
            if arc.taken.step.trigger.is_input() && source != track.request && !board[source].decided {
                let support = &mut supports[source as usize];
                support.left += belief;
                support.next_weakness += belief * weakness;
            }
        }
        signs
    }

    /// Notes the rest of a request's own signs, once it has its calls.
    pub(in crate::belief) fn note_leaving(
        &mut self,
        place: usize,
        lattice: &Lattice,
        signs: RequestSigns,
        window: &Window,
    ) {
        let (track, board, history) = (&self.tracks[place], &self.board, &mut self.rater.history);
        let (request, method, links) = (track.request, track.method, window.links_of(track.request));
        let is_own = |claim: &Claim| board[claim.call].parent == Some(request);
        let mut missed_calls = 0.0;
        for claim in lattice.call_claims().iter().filter(|claim| claim.belief > BELIEF_MIN) {
            missed_calls += if is_own(claim) { 0.0 } else { claim.belief };
            if !board[claim.call].is_witnessed() {
                let contested = claim.belief - claim.confidence(board);
                history.class(board[claim.call].class).contested.add(claim.belief, contested);
            }
        }
        for arc in lattice.arcs.iter().filter(|arc| arc.belief > 0.5 && arc.taken.step.trigger.is_input()) {
            let (Move { source, message, gap_ns, .. }, owner) = (arc.taken, self.rater.leaving.len() as u32);
            let at_ns = if arc.claim == 0 { board[message].end_ns } else { board[message].start_ns };
            let classes = [board[source].class, board[message].class];
            self.rater.reactions.push(Reaction { at_ns, gap_ns, owner, classes, is_slow: arc.is_slow });
        }
        let (mut least_belief, mut rivals) = (1.0_f32, 0.0);
        for (call, link) in links {
            let head = window.head_of(*call);
            least_belief = least_belief.min(link.confidence);
            history.method(method).doubt.add(1.0, 1.0 - link.confidence);
            history.class(board[head].class).doubt.add(1.0, 1.0 - link.confidence);
            if head == *call {
                history.note_decided(board[head].class, false);
                rivals += self.rater.supports[head as usize].rivals;
                if board[head].start_ns >= self.rater.counted_ns {
                    history.note_call(board[head].class, false);
                }
            }
        }
        let (span, is_unsearched) = (window.span(request), track.closed_searches == 0 && !board.offers.is_empty());
        let classes = links.iter().map(|(call, _)| board[window.head_of(*call)].class);
        let shortfall = history.risk_of_shortfall(method, classes.clone());
        let misfits = if span.failed() { 0.0 } else { history.count_misfits(method, classes) };
        history.leftovers.add(1.0, 0.0);
        history.method(method).leftovers.add(1.0, 0.0);
        history.method(method).own_leftovers.add(1.0, 0.0);
        history.method(method).lost_paths.add(1.0, lattice.lost.min(1.0));
        let is_unexplained = is_unsearched || lattice.surprise > 0.5;
        let length = log_count(links.len() as f32);
        let signs = RequestSigns {
            length,
            shortness: -length,
            empty: f32::from(links.is_empty()),
            worst_doubt: log_odds_against(least_belief),
            missed_calls: log_share(missed_calls),
            misfits: misfits.min(2.0),
            surprise: log_count(lattice.surprise),
            lost_path: lattice.lost.clamp(0.0, 1.0).sqrt(),
            unsearched: f32::from(is_unsearched),
            exposure: span.last_ns().saturating_sub(span.start_ns) as f32,
            ..signs
        };
        let is_sole_path = !lattice.has_alternatives && lattice.call_claims().iter().all(is_own);
        let of_path = if is_sole_path { 1.0 } else { lattice.belief_in(&mut self.sums, is_own) };
        let whole = WholeSigns {
            path: log_odds_against(if of_path < PATH_BELIEF_MIN { least_belief } else { of_path }),
            pathless: f32::from(of_path < PATH_BELIEF_MIN),
            rivals: log_share(rivals),
            ..WholeSigns::default()
        };
        let others = signs.exposure * board.calls_per_ns() / (links.len() as f32).max(1.0);
        let trades = self.rater.bursts.trades(request, lattice, board, &self.model, others);
        self.health.note_request(is_unexplained && board.chain(request).is_empty(), links.len(), trades.twins);
        self.rater.leaving.push(Leaving { request, method, signs, whole, shortfall, trades });
    }
}
