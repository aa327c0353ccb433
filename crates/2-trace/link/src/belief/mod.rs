//! The full matcher: finds each call's request in one process, by the cheapest sure evidence first.
//!
//! 1. **Restore prompt timing.** Very long loops and wide fan-outs become one call each (`runs`). Where the process
//!    waited, for a pooled connection (`handover`) or behind a backlog (`waiting`), times are moved to where it would not have.
//! 2. **Read exact evidence.** Spans go on the `board`, where shared values, workers and transactions name requests.
//! 3. **Search.** Each request gets a `lattice` of the paths that its plan, its gaps and its named calls allow (`search`).
//! 4. **Bid.** Requests, timers and `jobs` bid for calls by belief propagation, as `schedule` directs. The neighbouring
//!    `inputs`, and the `order` of like outputs, break the ties that gaps leave.
//! 5. **Explain what is left.** One ordered pass names a request for each of the `strays`.
//! 6. **Decide.** Requests that are due leave with their calls (`decide`, `links`), get their confidences (`rating`), and
//!    `teach` the model.

mod affinity;
mod ambiguity;
mod arrivals;
mod audit;
mod board;
#[cfg(test)]
mod bounded;
mod cursor;
mod decide;
mod drift;
mod effort;
mod ending;
mod event;
mod false_start;
mod fan_outs;
mod guess;
mod handover;
mod hedges;
mod inputs;
mod jobs;
mod lane;
mod last_calls;
mod lattice;
mod leftovers;
mod links;
mod order;
mod pairs;
mod presence;
mod prompts;
mod rating;
mod relearn;
mod review;
mod rhythm;
mod rivals;
mod runs;
mod schedule;
mod search;
mod strays;
mod teach;
mod timer;
mod track;
mod trellis;
mod trial;
mod volleys;
mod waiting;
mod waits;

use std::cell::Cell;

use reqpath_records::Kind;

use crate::backlog::Backlog;

use crate::health::Health;
use crate::horizon::Horizon;
use crate::model::Model;
use crate::window::{Changes, Window};
use crate::workers::Workers;
pub use affinity::InputKind;
use board::Board;
pub use board::{TIE_SPREAD_NS_MAX, TIE_STEP_NS};
use decide::Leaders;
use effort::{Effort, Load};
pub use event::NEVER_NS;
use false_start::FalseStart;
use hedges::Hedges;
pub use inputs::Inputs;
use lattice::Sums;
use rating::Rater;
#[cfg(feature = "signs")]
pub use rating::signs::SIGN_NAMES;
use relearn::Relearning;
pub use rhythm::Rhythms;
use runs::Runs;
use schedule::{Payoffs, YOUNG_NS, looks_far};
use search::Graph;
use teach::Teacher;
use track::Track;
use waiting::Waiting;

/// After the first search of a round, how often badly explained requests are searched again.
const PASSES: usize = 3;
/// After a round's first searches, and after later ones.
const SWEEPS: (usize, usize) = (3, 3);
const FAR_SWEEPS: (usize, usize) = (2, 2);
const HURRIED_SWEEPS: (usize, usize) = (2, 1);
/// In high ambiguity a sweep is dear, and requests stay for several rounds.
const AMBIGUOUS_SWEEPS: usize = 1;
/// After those, where background work bids too.
const JOB_SWEEPS: usize = 2;
// Pairs are for a host in general, and for one that is short of time.
/// A plain process has no older request, and less of its links in doubt.
const PLAIN_NS_MAX: [i64; 2] = [4_500_000_000, 15_000_000_000];
const PLAIN_DOUBT_MAX: f32 = 0.15;
/// The cheap matcher rates links by their beliefs alone, so those may understate the doubt by no more than this.
const HIDDEN_DOUBT_MAX: [f32; 2] = [0.025, 0.1];
/// It has served this many.
const PLAIN_REQUESTS_MIN: [f32; 2] = [600.0, 200.0];

thread_local! {
    /// Lent to each instance for its round, so that a search works in memory that is already in the cache.
    static GRAPH: Cell<Graph> = Cell::default();
}

#[derive(Default)]
pub struct Belief {
    pub model: Model,

    board: Board,
    tracks: Vec<Track>,
    runs: Runs,
    queue: Backlog,
    waiting: Waiting,
    effort: Effort,
    teacher: Teacher,
    rater: Rater,
    health: Health,
    relearning: Relearning,
    false_start: FalseStart,
    hedges: Hedges,
    /// By method.
    payoffs: Vec<Payoffs>,
    searches: usize,
    /// A moving average of the share of time in which no request is open.
    idle_share: f32,
    /// The last two arrivals, returns or responses of the rounds so far, each with whether it is an input.
    last_events: [(i64, bool); 2],
    /// Until then the handler of an abandoned request may be making calls.
    going_on_until_ns: i64,
    /// By method: how many requests have arrived.
    arrivals: Vec<u64>,
    // The rest are buffers.
    graph: Graph,
    sums: Sums,
    trellis: trellis::Buffers,
    /// By slot.
    leaders: Vec<Leaders>,
}

impl Belief {
    pub fn has_full_pool(&self) -> bool {
        self.board.handovers.is_common()
    }

    /// Call it before a round.
    pub fn hear_of_turns(&mut self, workers: &Workers, window: &Window, changes: &Changes) {
        let turns = changes.admitted.iter().filter_map(|&slot| Some((slot, workers.asked_ns(window.span(slot).id)?)));
        self.board.handovers.turns = turns.collect();
    }

    pub fn with_model(model: Model) -> Self {
        let mut belief = Belief { model, ..Belief::default() };
        if std::mem::take(&mut belief.model.is_resumed) {
            belief.board.delay_watch.resume(&belief.model);
        }
        belief
    }

    pub fn forget_spans(&mut self) {
        let (model, health) = (std::mem::take(&mut self.model), std::mem::take(&mut self.health));
        *self = Belief { health, ..Belief::with_model(model) };
    }

    /// Another matcher takes its spans. It keeps the plans as they were, to see by them whether they drift meanwhile.
    pub fn rest(&mut self) {
        let teacher = std::mem::take(&mut self.teacher);
        self.forget_spans();
        self.teacher = teacher;
    }

    /// Whether it is linking well, with none of the means that the cheap matcher lacks.
    pub fn is_plain(&self, window: &Window, is_hurried: bool) -> bool {
        let is_short = |track: &Track| {
            track.root.is_at_start()
                && self.board.watermark_ns - self.board[track.request].start_ns < PLAIN_NS_MAX[usize::from(is_hurried)]
        };
        let is_waiting = self.is_queued() || self.board.handovers.is_common();
        let is_retimed =
            self.model.delays.reaction_ns + self.model.delays.sibling_ns > 0 || self.board.clock.is_coarse();
        let is_honest = |doubt: f32| {
            doubt < PLAIN_DOUBT_MAX
                && 1.0 - self.expected_accuracy() < doubt + HIDDEN_DOUBT_MAX[usize::from(is_hurried)]
        };
        let is_settled = window.tally.doubt().is_some_and(is_honest)
            && self.teacher.fits.is_none()
            && self.model.evidence.seen > PLAIN_REQUESTS_MIN[usize::from(is_hurried)];
        is_settled
            && (self.model.is_plain() || is_hurried)
            && !(self.is_ambiguous() || is_waiting || is_retimed || window.has_attached_calls())
            && self.tracks.iter().all(is_short)
    }

    /// In calls tried and arcs weighed.
    pub fn work_per_span(&self) -> f32 {
        self.effort.cost.leaning_on(0.0, 100.0)
    }

    pub fn is_cut_short(&self) -> bool {
        self.effort.is_cut_short()
    }

    /// The share of recent calls that are expected to have their true parent.
    pub fn expected_accuracy(&self) -> f32 {
        self.health.expected_accuracy()
    }

    pub fn is_ambiguous(&self) -> bool {
        self.board.ambiguity.is_thick
    }

    pub fn is_queued(&self) -> bool {
        self.queue.is_standing()
    }

    pub fn advance(&mut self, window: &mut Window, changes: &Changes, horizon: Horizon) {
        let elapsed_ns = (horizon.watermark_ns - self.board.watermark_ns) as f32;
        let round_ns = self.board.round_ns(horizon.watermark_ns);
        let folded = self.runs.fold(window, changes, &mut self.model, round_ns, horizon.watermark_ns);
        let changes = folded.as_ref().unwrap_or(changes);
        self.board.handovers.follow(window, changes, self.model.shapes.typical_ns, horizon.watermark_ns);
        let retimed = self.follow_queue(window, changes, horizon);
        let changes = retimed.as_ref().unwrap_or(changes);
        self.admit(window, changes, horizon);
        let (new_spans, open_requests) = (changes.admitted.len(), self.board.open_requests);
        let load = Load { new_spans, held_spans: window.len(), open_requests, elapsed_ns, is_queued: self.is_queued() };
        self.effort.begin_round(load, horizon);
        self.graph = GRAPH.take();
        if !self.board.offers.is_empty() {
            self.infer(horizon, window.tally.doubt());
            self.hedges.watch(changes, &self.board, &mut self.model);
        }
        self.decide(window, horizon, round_ns);
        self.watch_for_false_start(window, changes, round_ns);
        GRAPH.set(std::mem::take(&mut self.graph));
        // If spare work counted, it would narrow the first searches to make room for itself.
        let spare_work = std::mem::take(&mut self.board.spare_work);
        self.effort.charge_ceiling(spare_work);
        self.effort.end_round(std::mem::take(&mut self.board.work) - spare_work);
        self.model.fit();
        self.board.tidy(self.earliest_undecided_ns(), window);
    }

    fn admit(&mut self, window: &Window, changes: &Changes, horizon: Horizon) {
        let from_ns = self.board.watermark_ns;
        self.board.admit(window, changes, &self.waiting, &mut self.model, horizon.watermark_ns);
        self.runs.extend_heads(window, &mut self.board);
        for &slot in changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Server) {
            let method = self.model.method_of(window.span(slot));
            self.arrivals.resize(self.model.methods.entries.len(), 0);
            let turn = &mut self.arrivals[usize::from(method.0)];
            *turn += 1;
            self.tracks.push(Track::new(slot, method, *turn, &mut self.board));
        }
        self.note_presence(window, changes, from_ns);
        self.note_prompts(window, changes);
        self.board.open_requests = self.tracks.iter().filter(|track| self.board[track.request].is_open()).count();
        if self.board.ambiguity.is_thick {
            self.prepare_ambiguous_round(window, changes);
        }
        self.teacher.is_blurred = self.model.is_blurred(self.board.calls_per_ns());
        self.teacher.set_doubt(1.0 - window.tally.confidence, self.board.tracks_inputs);
    }

    fn infer(&mut self, horizon: Horizon, doubt: Option<f32>) {
        let young_ns = if horizon.is_final { NEVER_NS } else { horizon.watermark_ns - YOUNG_NS };
        let requests = self.tracks.iter().map(|track| &self.board[track.request]);
        let young = requests.filter(|request| request.is_open() && request.start_ns > young_ns);
        let unbid_ns = young.map(|request| request.start_ns).min().unwrap_or(NEVER_NS);
        self.bid_for_arrivals();
        self.board.set_reserves(unbid_ns, self.model.is_cold());
        self.board.inputs.refresh();
        self.board.gather_returns();
        self.search_chains();
        self.search_first(young_ns);
        if self.drop_false_hints() {
            self.void_searches();
            self.search_first(young_ns);
        }
        let (first_sweeps, later_sweeps) = match (self.effort.is_hurried, looks_far(&self.model, &self.board)) {
            (true, _) => HURRIED_SWEEPS,
            (false, true) => FAR_SWEEPS,
            (false, false) => SWEEPS,
        };
        self.sweep(if self.board.ambiguity.is_thick { AMBIGUOUS_SWEEPS } else { first_sweeps });
        for _ in 0..JOB_SWEEPS {
            if self.bid_for_jobs() {
                self.sweep(1);
            }
        }
        self.teacher.watch_for_shift(&self.tracks, &mut self.model, &self.board);
        for pass in 0..PASSES {
            if self.effort.is_exhausted(self.board.work) {
                break;
            }
            self.bid_for_jobs();
            self.teacher.teach_early(&self.tracks, &mut self.model, &mut self.board, pass > 0);
            // A cold model's gaps show only now.
            self.model.set_strictness(self.board.calls_per_ns(), doubt);
            if self.model.is_strict() {
                self.count_pairs();
            }
            if !self.search_again(pass == 0 && !self.effort.is_hurried) {
                break;
            }
            // In high ambiguity nearly every request would bid again, for the sake of a few. They stay for several
            // rounds anyway.
            if !self.board.ambiguity.is_thick {
                self.sweep(later_sweeps);
            }
        }
        self.watch_for_ambiguity();
        if self.board.ambiguity.is_thick {
            self.review();
        }
    }

    /// Takes back every path and bid, since they were weighed by a model that is gone.
    fn void_searches(&mut self) {
        for track in &mut self.tracks {
            track.lattice.withdraw(&mut self.board);
            (track.closed_searches, track.searched_ns, track.is_content) = (0, None, false);
        }
    }

    /// No request can take a call that started before this.
    fn earliest_undecided_ns(&self) -> Option<i64> {
        self.tracks.iter().map(|track| self.board[track.root.last].start_ns).min()
    }
}
