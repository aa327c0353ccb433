//! The belief-propagation matcher: each request weighs the paths that it may have taken, and bids for their calls.
//!
//! A round admits spans to the `board`, gives requests a `lattice` of paths by `search`, lets them bid against each
//! other as `schedule` directs, and then `decide`s those that are due, learning from them as it goes.

mod affinity;
mod audit;
mod board;
#[cfg(test)]
mod bounded;
mod calibration;
mod clock;
mod cursor;
mod decide;
mod drift;
mod effort;
mod ending;
mod event;
mod fan_outs;
mod guess;
mod haze;
mod hedges;
mod inputs;
mod lane;
mod lattice;
mod leftovers;
mod mock;
mod pairs;
mod queue;
mod relearn;
mod review;
mod rhythm;
mod schedule;
mod search;
mod teach;
mod timer;
mod track;
mod trellis;
mod trial;

use std::cell::Cell;

use reqpath_records::{Kind, MILLISECOND_NS};

use crate::instance::Horizon;
use crate::model::Model;
use crate::window::{Changes, Window};
use board::Board;
use calibration::Calibration;
use decide::Leaders;
use effort::{Effort, Load};
use event::NEVER_NS;
use hedges::Hedges;
use lattice::Sums;
use mock::SelfCheck;
use queue::Queue;
use relearn::Relearning;
use schedule::{Payoffs, looks_far};
use search::Graph;
use teach::Teacher;
use track::Track;

/// An open request is searched once it is this old. Most close before then, and are searched only once.
const YOUNG_NS: i64 = 120 * MILLISECOND_NS;
/// After the first search of a round, how often badly explained requests are searched again.
const PASSES: usize = 3;
/// After a round's first searches, and after later ones.
const SWEEPS: (usize, usize) = (3, 3);
const FAR_SWEEPS: (usize, usize) = (2, 2);
const HURRIED_SWEEPS: (usize, usize) = (2, 1);
/// In a haze a sweep is dear, and requests stay for several rounds.
const HAZY_SWEEPS: usize = 1;

thread_local! {
    /// Lent to each instance for its round, so that a search works in memory that is already in the cache.
    static GRAPH: Cell<Graph> = Cell::default();
}

#[derive(Default)]
pub struct Belief {
    pub model: Model,
    board: Board,
    tracks: Vec<Track>,
    queue: Queue,
    effort: Effort,
    teacher: Teacher,
    calibration: Calibration,
    self_check: SelfCheck,
    relearning: Relearning,
    hedges: Hedges,
    /// By method.
    payoffs: Vec<Payoffs>,
    searches: usize,
    // The rest are buffers.
    graph: Graph,
    sums: Sums,
    trellis: trellis::Buffers,
    /// By slot.
    leaders: Vec<Leaders>,
}

impl Belief {
    pub fn with_model(model: Model) -> Self {
        let mut belief = Belief { model, ..Belief::default() };
        if std::mem::take(&mut belief.model.is_resumed) {
            belief.board.delay_watch.resume(&belief.model);
        }
        belief
    }

    pub fn is_cut_short(&self) -> bool {
        self.effort.is_cut_short()
    }

    pub fn is_hazy(&self) -> bool {
        self.board.haze.is_thick
    }

    pub fn is_queued(&self) -> bool {
        self.queue.is_standing()
    }

    pub fn advance(&mut self, window: &mut Window, changes: &Changes, horizon: Horizon) {
        let elapsed_ns = (horizon.watermark_ns - self.board.watermark_ns) as f32;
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
        self.decide(window, horizon);
        GRAPH.set(std::mem::take(&mut self.graph));
        // If spare work counted, it would narrow the first searches to make room for itself.
        let spare_work = std::mem::take(&mut self.board.spare_work);
        self.effort.charge_ceiling(spare_work);
        self.effort.end_round(std::mem::take(&mut self.board.work) - spare_work);
        self.model.fit();
        self.board.tidy(self.earliest_undecided_ns(), window);
    }

    fn admit(&mut self, window: &Window, changes: &Changes, horizon: Horizon) {
        self.board.admit(window, changes, &self.queue.waiting, &mut self.model, horizon.watermark_ns);
        for &slot in changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Server) {
            self.tracks.push(Track::new(slot, self.model.method_of(window.span(slot)), &mut self.board));
        }
        self.board.open_requests = self.tracks.iter().filter(|track| self.board[track.request].is_open()).count();
        if self.board.haze.is_thick {
            self.prepare_hazy_round(window, changes);
        }
        self.teacher.set_doubt(1.0 - window.tally.confidence, self.board.tracks_inputs);
    }

    fn infer(&mut self, horizon: Horizon, doubt: Option<f32>) {
        let young_ns = if horizon.is_final { NEVER_NS } else { horizon.watermark_ns - YOUNG_NS };
        let requests = self.tracks.iter().map(|track| &self.board[track.request]);
        let young = requests.filter(|request| request.is_open() && request.start_ns > young_ns);
        let unbid_ns = young.map(|request| request.start_ns).min().unwrap_or(NEVER_NS);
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
        self.sweep(if self.board.haze.is_thick { HAZY_SWEEPS } else { first_sweeps });
        self.teacher.watch_for_shift(&self.tracks, &mut self.model, &self.board);
        for pass in 0..PASSES {
            if self.effort.is_exhausted(self.board.work) {
                break;
            }
            self.teacher.teach_early(&self.tracks, &mut self.model, &mut self.board, pass > 0);
            // A cold model's gaps show only now.
            self.model.set_strictness(self.board.calls_per_ns(), doubt);
            if self.model.is_strict() {
                self.count_pairs();
            }
            if !self.search_again(pass == 0 && !self.effort.is_hurried) {
                break;
            }
            // In a haze nearly every request would bid again, for the sake of a few. They stay for several rounds anyway.
            if !self.board.haze.is_thick {
                self.sweep(later_sweeps);
            }
        }
        self.watch_for_haze();
        if self.board.haze.is_thick {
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
