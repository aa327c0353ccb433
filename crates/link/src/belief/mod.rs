//! The belief-propagation matcher: each request weighs the paths that it may have taken, and bids for their calls.

mod affinity;
mod board;
mod cursor;
mod decide;
mod effort;
mod inputs;
mod lattice;
mod schedule;
mod search;
mod track;

use reqpath_records::{Kind, MILLISECOND_NS};

use crate::instance::Horizon;
use crate::model::{Method, Model};
use crate::window::{Changes, Window};
use board::{Board, NEVER_NS};
use decide::Leaders;
use effort::Effort;
use lattice::{Lattice, Sums};
use schedule::Payoff;
use search::Graph;
use track::Track;

#[derive(Default)]
pub struct Belief {
    pub model: Model,
    board: Board,
    tracks: Vec<Track>,
    effort: Effort,
    /// By method, for open requests and for each of the wider scopes.
    payoffs: Vec<[Payoff; 4]>,
    searches: usize,
    /// The usual share of requests that one narrow search explains badly.
    surprised_share: f32,
    /// Rounds left in which gaps are learned before requests are decided.
    shifted_rounds: u8,
    routine_requests: usize,
    learned_requests: usize,
    // The rest are buffers.
    graph: Graph,
    sums: Sums,
    contenders: Vec<usize>,
    /// By slot.
    leaders: Vec<Leaders>,
    spare_lattices: Vec<Lattice>,
}

impl Belief {
    pub fn with_model(model: Model) -> Self {
        Belief { model, ..Belief::default() }
    }

    pub fn is_cut_short(&self) -> bool {
        self.effort.is_cut_short()
    }

    pub fn advance(&mut self, window: &mut Window, changes: &Changes, horizon: Horizon) {
        let elapsed_ns = (horizon.watermark_ns - self.board.watermark_ns) as f32;
        self.admit(window, changes, horizon);
        self.board.open_requests =
            self.tracks.iter().filter(|track| self.board[track.request].end_ns == NEVER_NS).count();
        self.effort.begin_round(changes.admitted.len(), elapsed_ns, self.board.open_requests);
        self.infer(horizon);
        self.decide(window, horizon);
        self.effort.end_round(std::mem::take(&mut self.board.work));
        self.model.fit();
        self.spare_lattices.truncate(changes.admitted.len());
        self.spare_lattices.retain(|lattice| lattice.arcs.capacity() <= 32);
        let needed_ns = self.tracks.iter().map(|track| self.board[track.root.last].start_ns).min();
        self.board.tidy(needed_ns, window);
    }

    fn admit(&mut self, window: &Window, changes: &Changes, horizon: Horizon) {
        self.board.admit(window, changes, &mut self.model, horizon.watermark_ns);
        self.board.wants_hints = window.tally.confidence < knob!("HINTS", 0.9995) || self.board.tracks_inputs;
        for &slot in changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Server) {
            let method = Method(self.model.methods.place(window.span(slot).method));
            let lattice = self.spare_lattices.pop().unwrap_or_default();
            self.tracks.push(Track { lattice, ..Track::new(slot, method, &mut self.board) });
        }
    }

    fn infer(&mut self, horizon: Horizon) {
        // Most open requests close before their calls must be decided, so only old ones are searched.
        let young_ns = if horizon.is_final {
            NEVER_NS
        } else {
            horizon.watermark_ns - knob!("YOUNG", 120.0) as i64 * MILLISECOND_NS
        };
        let requests = self.tracks.iter().map(|track| &self.board[track.request]);
        let young = requests.filter(|request| request.end_ns == NEVER_NS && request.start_ns > young_ns);
        let unbid_ns = young.map(|request| request.start_ns).min().unwrap_or(NEVER_NS);
        self.board.set_reserves(unbid_ns, self.model.is_cold());
        self.search_first(young_ns);
        self.sweep(knob!("SWEEPS1", 3.0) as usize);
        self.shifted_rounds = self.shifted_rounds.saturating_sub(1);
        if self.have_gaps_shifted() {
            stat!("shift", 100000);
            self.model.expect_new_gaps();
            self.shifted_rounds = 3;
        }
        for pass in 0..knob!("PASSES", 3.0) as usize {
            self.learn_new_methods(pass);
            if !self.search_again(pass) {
                break;
            }
            self.sweep(knob!("SWEEPS", 4.0) as usize);
        }
    }

    /// A method with no plan yet cannot wait for its requests to be decided, so it learns from the beliefs so far.
    fn learn_new_methods(&mut self, pass: usize) {
        let mut has_learned = false;
        for track in &self.tracks {
            if track.closed_searches > 0 && (self.model.is_new(track.method) || self.shifted_rounds > 0 && pass > 0) {
                track.teach(&mut self.model, &mut self.board, NEVER_NS, 1.0);
                self.model.count_request(track.method, false);
                has_learned = true;
            }
        }
        if has_learned {
            self.model.fit();
            if self.shifted_rounds > 0 {
                self.model.prepare();
            }
        }
    }
}
