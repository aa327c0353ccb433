//! Says how sure each link is, and how sure a request is to have exactly its calls.
//!
//! Beliefs weigh the rivals that the search saw. They say nothing of those that it could not: a wrong plan, a path that fell
//! out of the beam, or a whole run of links shifted by one. But each of those leaves `signs`, in the request and in the
//! `history` of its method and its calls. One formula (`odds`) turns them into a probability, with `weights` that
//! `scripts/fit_ratings.py` fits to recordings whose truth is known. In a quiet process a link may be
//! surer by `exclusion`. No rating changes a link.

mod bursts;
mod exclusion;
mod history;
mod measure;
pub mod signs;
mod swaps;
mod weights;

use reqpath_records::Inference;

use super::Belief;
use crate::model::Method;
use crate::rating::stake::Stake;
use crate::rating::{log_count, log_odds_against, log_share};
use crate::window::{Slot, Window};
use bursts::{Bursts, Trades};
use history::{History, mean};
use signs::{LinkSigns, ProcessSigns, RequestSigns, WholeSigns};
use swaps::{Reaction, crossings_of, find_crossings, odds_of_swap};

/// Fainter moves and claims are passed over.
const BELIEF_MIN: f32 = 0.02;
/// In requests: a method, and a process, gets no surer with more.
const EXPERIENCE_MAX: (f32, f32) = (1000.0, 5000.0);
/// The least risk that a request lacks a call, for each unit of doubt in the links of its method, and of its own shortfall.
/// Most wrong links are trades, of which both requests know. `journal/matcher-claims.md` has the fit of the first.
const LACKING_PER_DOUBT: f32 = 0.25;
const LACKING_PER_SHORTFALL: f32 = 0.5;

/// What a request's paths say for one call. Sums are weighted by belief.
#[derive(Clone, Copy, Default)]
struct Support {
    reached: f32,
    weakness: f32,
    unusual: f32,
    left: f32,
    next_weakness: f32,
    rivals: f32,
    swap: f32,
}

/// A request that has its calls, and leaves at the end of the round.
struct Leaving {
    request: Slot,
    method: Method,
    signs: RequestSigns,
    whole: WholeSigns,
    /// The chance that it lacks a call which passes for optional.
    shortfall: f32,
    trades: Trades,
}

#[derive(Default)]
pub struct Rater {
    history: History,
    /// By slot.
    supports: Vec<Support>,
    leaving: Vec<Leaving>,
    /// Those of the leaving requests, whose places are their owners.
    reactions: Vec<Reaction>,
    /// Calls that began before this have been counted as wanted or not.
    counted_ns: i64,
    bursts: Bursts,
    /// Its links are thrown away, as in a trial.
    pub is_unheard: bool,
}

impl Belief {
    /// Rates the round's requests and sends them off. They go together, so that the first to show a change is rated by it.
    pub(super) fn send_off(&mut self, window: &mut Window) {
        let (history, calls_per_ns) = (&self.rater.history, self.board.calls_per_ns());
        let of_process = ProcessSigns {
            youth: -log_count(self.model.evidence.seen.min(EXPERIENCE_MAX.1)),
            backlog: log_count(history.backlog),
            unwanted_calls: log_share(mean(history.unwanted)),
            leftovers: log_share(mean(history.leftovers)),
            ambiguity: f32::from(self.board.ambiguity.is_thick),
            full_pool: f32::from(self.board.handovers.is_common()),
            exhaustion: f32::from(self.effort.is_exhausted(self.board.work)),
            sharpness: -log_share(calls_per_ns * self.model.shapes.typical_ns),
        };
        let mut leaving = std::mem::take(&mut self.rater.leaving);
        let crossings = find_crossings(&mut self.rater.reactions, &self.model.shapes);
        self.rater.reactions.clear();
        for (Leaving { request, method, signs, whole, shortfall, trades }, owner) in leaving.drain(..).zip(0..) {
            let (crossings, mut worst_swap) = (crossings_of(&crossings, owner), 0.0_f32);
            for &(call, _) in window.links_of(request).iter().filter(|(call, _)| window.head_of(*call) == *call) {
                let odds = odds_of_swap(crossings, self.board[call].start_ns);
                (self.rater.supports[call as usize].swap, worst_swap) = (odds, worst_swap.max(odds));
            }
            let history = self.rater.history.method(method);
            let signs = RequestSigns {
                exposure: log_count(signs.exposure * calls_per_ns),
                method_youth: -log_count(self.model.requests_of(method).min(EXPERIENCE_MAX.0)),
                method_doubt: log_share(mean(history.doubt)),
                method_weakness: mean(history.weakness),
                method_lost_paths: log_share(mean(history.lost_paths)),
                method_leftovers: log_share(mean(history.leftovers)),
                method_misfits: log_share(mean(history.misfits)),
                worst_swap: log_share(worst_swap.min(1.0)),
                ..signs
            };
            let links = window.links_of(request).len();
            let stake = Stake::of(links, self.model.is_new(method), self.health.expected_accuracy());
            let confidence = self.rate(request, (of_process, signs, whole), stake, &trades, window);
            // Calls that were lost while a request of its method had the process to itself were such requests' own.
            let confidence = confidence.min((-mean(self.rater.history.method(method).own_leftovers)).exp());
            let confidence = confidence.min(1.0 - LACKING_PER_SHORTFALL * shortfall);
            let limited = Stake::of_whole(links, self.health.expected_accuracy()).limit(confidence);
            window.release(request, if self.rater.is_unheard { confidence } else { limited });
        }
        self.rater.leaving = leaving;
    }

    /// Turns the beliefs in a request's links into confidences. Returns the probability that it has exactly its calls.
    fn rate(
        &mut self,
        request: Slot,
        signs: (ProcessSigns, RequestSigns, WholeSigns),
        stake: Stake,
        trades: &Trades,
        window: &mut Window,
    ) -> f32 {
        let (of_process, signs, whole) = signs;
        let shared = weights::LINK_BASE
            .plus(of_process.values(), &weights::LINK_BY_PROCESS)
            .plus(signs.values(), &weights::LINK_BY_REQUEST);
        let (mut least, of_order) = (1.0_f32, self.queue.confidence_max(request, window));
        let by_exclusion = self.rate_by_exclusion(request, window);
        for place in 0..window.links_of(request).len() {
            let (call, Inference { confidence: belief, .. }) = window.links_of(request)[place];
            let head = window.head_of(call);
            let link_signs = self.signs_of_link(head, request, belief, head != call);
            let confidence = shared.plus(link_signs.values(), &weights::LINK_BY_LINK).probability();

            let confidence = if self.board[head].is_witnessed_for(request) {
                confidence
            } else {
                trades.discount(of_order * confidence).min(trades.limit(self.board[head].start_ns))
            };
            let confidence =
                confidence.min(self.limit_by_presence(head, request)).min(self.board.limit_by_thread(head));
            let confidence = confidence.max(by_exclusion.get(place).copied().unwrap_or(0.0));
            #[cfg(feature = "signs")]
            crate::rating::trail::note(!self.rater.is_unheard, window.span(call).id, &link_signs.values());
            least = least.min(confidence);
            // Background work that is adopted is not among the calls that have a parent to be found.
            self.health.note_link(1.0 - (1.0 - confidence) * (1.0 - self.board.lane(head).lone_share));
            let confidence = if self.rater.is_unheard { confidence } else { stake.limit(confidence) };
            let link = window.link_mut(request, place);
            link.confidence = confidence;
            let room = 1.0 - confidence;
            let scale = (confidence / belief).min(room / link.runners_up.iter().map(|it| it.confidence).sum::<f32>());
            link.runners_up.iter_mut().for_each(|runner_up| runner_up.confidence *= scale.min(1.0));
        }
        let whole = WholeSigns { least_link: log_odds_against(least), ..whole };
        #[cfg(feature = "signs")]
        crate::rating::trail::note(
            !self.rater.is_unheard,
            window.span(request).id,
            &[&of_process.values()[..], &signs.values(), &whole.values()].concat(),
        );
        let odds = weights::WHOLE_BASE
            .plus(of_process.values(), &weights::WHOLE_BY_PROCESS)
            .plus(signs.values(), &weights::WHOLE_BY_REQUEST);
        let confidence = odds.plus(whole.values(), &weights::WHOLE_BY_WHOLE).probability();
        // A request is no surer than any of its links, nor than its own path.
        let of_path = (1.0 + whole.path.exp()).recip().max(whole.pathless);
        // If every call has found a request, and each of this one's can be no other's, it has just its own.
        let is_whole = !by_exclusion.is_empty() && signs.misfits == 0.0;
        let of_rest =
            (1.0 - signs.missed_calls.exp()) * (1.0 - self.rater.history.unclaimed.leaning_on(0.5, 1.0)).powi(3);
        let excluded = if is_whole { of_rest.max(0.0) * by_exclusion.iter().product::<f32>() } else { 0.0 };
        // Each wrong link is a call that another request lacks, however sure that one is of its own.
        let of_others = 1.0 - LACKING_PER_DOUBT * signs.method_doubt.exp();
        confidence.min(of_path).min(of_others).max(excluded).min(least)
    }

    fn signs_of_link(&mut self, head: Slot, request: Slot, belief: f32, is_folded: bool) -> LinkSigns {
        let (event, support) = (&self.board[head], self.rater.supports[head as usize]);
        let (history, reached) = (self.rater.history.class(event.class), support.reached.max(BELIEF_MIN));
        LinkSigns {
            doubt: log_odds_against(belief),
            rivalry: log_odds_against(1.0 - support.rivals),
            swap: log_share(support.swap.min(1.0)),
            off_path: f32::from(support.reached == 0.0),
            unusual_step: support.unusual / reached,
            weakness: support.weakness / reached,
            dead_end: 1.0 - support.left.min(1.0),
            next_weakness: support.next_weakness / support.left.max(BELIEF_MIN),
            unwitnessed: f32::from(!event.is_witnessed_for(request)),
            unfolded: f32::from(!is_folded),
            class_doubt: log_share(mean(history.doubt)),
            class_contested: log_share(mean(history.contested)),
            class_unwanted: log_share(mean(history.unwanted)),
        }
    }
}
