//! The belief-propagation matcher: each request weighs the paths that it may have taken, and bids for their calls.

mod board;
mod cursor;
mod decide;
mod inputs;
mod lattice;
mod search;
mod track;

use reqpath_records::{Kind, MILLISECOND_NS};

use crate::instance::Horizon;
use crate::model::{Method, Model};
use crate::window::{Changes, Window};
use board::{Board, NEVER_NS};
use lattice::Sums;
use search::{Breadth, Search, Workspace};
use track::Track;

#[derive(Default)]
pub struct Belief {
    pub model: Model,
    board: Board,
    /// In order of admission.
    tracks: Vec<Track>,
    space: Workspace,
    sums: Sums,
    watermark_ns: Option<i64>,
}

impl Belief {
    pub fn with_model(model: Model) -> Self {
        Belief { model, ..Belief::default() }
    }

    pub fn advance(&mut self, window: &mut Window, changes: &Changes, horizon: Horizon) {
        self.admit(window, changes, horizon);
        let is_cold = self.model.evidence.seen < knob!("COLD", 1000.0);
        let passes = if is_cold { knob!("COLDPASSES", 4.0) } else { knob!("PASSES", 3.0) } as usize;
        for pass in 0..passes {
            self.pass(horizon, is_cold, pass);
            if is_cold {
                for track in self.tracks.iter().filter(|track| track.closed_searches > 0) {
                    track.teach(&mut self.model, &mut self.board, NEVER_NS, false);
                }
                self.model.fit();
            }
        }
        self.decide(window, horizon);
        self.model.fit();
        self.board.sweep_decided();
        self.board.unpinned.drain(..).for_each(|slot| window.forget(slot));
        let needed_ns = self.tracks.iter().map(|track| self.board[track.root.last].start_ns).min();
        self.board.inputs.trim(needed_ns.unwrap_or(horizon.watermark_ns), horizon.watermark_ns);
    }

    fn admit(&mut self, window: &Window, changes: &Changes, horizon: Horizon) {
        if self.model.lag.is_none() && knob!("LAG", 1.0) > 0.0 {
            self.model.start_lag();
        }
        self.board.admit(window, changes, &mut self.model);
        for &slot in changes.admitted.iter().filter(|&&slot| window.span(slot).kind == Kind::Server) {
            let method = Method(self.model.methods.place(window.span(slot).method));
            self.tracks.push(Track::new(slot, method, &mut self.board));
        }
        let first_ns = self.board.offers.first().map_or(horizon.watermark_ns, |&(start_ns, _)| start_ns);
        let elapsed_ns = horizon.watermark_ns
            - self.watermark_ns.unwrap_or(first_ns.min(horizon.watermark_ns - 100 * MILLISECOND_NS));
        self.board.measure_rates((elapsed_ns as f32).clamp(1e6, 1e10), &self.model);
        self.watermark_ns = Some(horizon.watermark_ns);
    }

    fn pass(&mut self, horizon: Horizon, is_cold: bool, pass: usize) {
        let Belief { model, board, tracks, space, sums, .. } = self;
        let young_ns = if horizon.is_final {
            NEVER_NS
        } else {
            horizon.watermark_ns - knob!("YOUNG", 400.0) as i64 * MILLISECOND_NS
        };
        let is_young = |track: &Track, board: &Board| {
            board[track.request].end_ns == NEVER_NS && board[track.request].start_ns > young_ns
        };
        let unbid_ns = tracks
            .iter()
            .filter(|track| is_young(track, board))
            .map(|track| board[track.request].start_ns)
            .min()
            .unwrap_or(NEVER_NS);

        board.cool(1.0, unbid_ns, is_cold);
        board.gather_strays(unbid_ns);
        let wide = Breadth {
            beam: knob!("BEAM", 32.0) as usize,
            cutoff: f64::from(knob!("CUT", 1e-4)),
            offers_max: knob!("OFFERS", 128.0) as usize,
            near_max: knob!("NEAR", 128.0) as usize,
            strays_max: knob!("STRAYS", 12.0) as usize,
            novel_max: 0, stretch: knob!("STR", 8.0) };
        let narrow = Breadth {
            beam: knob!("BEAM1", 16.0) as usize,
            near_max: knob!("NEAR1", 8.0) as usize,
            strays_max: 0, stretch: knob!("STR1", 3.0), ..wide
        };
        let exploring = Breadth { novel_max: knob!("NOVELN", 8.0) as usize, ..wide };
        let typical_ns = model.shapes.typical_ns;
        for (place, track) in tracks.iter_mut().enumerate() {
            if place % 64 == 0 {
                board.inputs.refresh();
            }
            if is_young(track, board) {
                continue;
            }
            let request = board[track.request];
            let is_closed = request.end_ns != NEVER_NS;
            let is_new = model.methods.entries[usize::from(track.method.0)].1.seen < knob!("NEWM", 50.0);
            let surprise = || track.lattice.surprise(knob!("SURP", 1e-3) / typical_ns);
            let near_stray = || {
                let held = track
                    .lattice
                    .call_claims()
                    .iter()
                    .filter(|claim| claim.belief > 0.5)
                    .map(|claim| &board[claim.call]);
                held.flat_map(|call| [call.start_ns, call.end_ns])
                    .chain([request.start_ns])
                    .any(|at_ns| board.has_stray_within(at_ns, (knob!("NEARS", 3.0) * typical_ns) as i64))
            };
            let breadth = if !is_closed {
                let recent_ns = track.searched_ns - 100 * MILLISECOND_NS;
                let claims = track.lattice.call_claims();
                let has_moved = claims.is_empty()
                    || claims
                        .iter()
                        .any(|claim| claim.belief > 0.01 && (recent_ns..NEVER_NS).contains(&board[claim.call].end_ns));
                if is_new {
                    continue;
                } else if pass == 0 && has_moved {
                    narrow
                } else if pass as f32 == knob!("OPEN2", 1.0)
                    && track.searched_ns == horizon.watermark_ns
                    && surprise() + track.lattice.stranded(sums) > 0.3
                {
                    wide
                } else {
                    continue;
                }
            } else if is_new {
                exploring
            } else if track.closed_searches == 0 {
                narrow
            } else if pass == 0 || request.end_ns > unbid_ns || track.closed_searches >= knob!("MAXS", 4.0) as u8 {
                continue;
            } else if surprise() > 0.3 {
                if track.closed_searches >= 2 { exploring } else { wide }
            } else if track.lattice.doubt() > knob!("DOUBT", 0.1) || track.closed_searches == 1 && near_stray() {
                wide
            } else {
                continue;
            };
            Search::run(track, model, board, space, breadth, horizon.watermark_ns);
            stat!(
                if breadth.novel_max > 0 {
                    "expl"
                } else if breadth.strays_max > 0 {
                    "wide"
                } else {
                    "narrow"
                },
                4
            );
            stat!("arcs", track.lattice.arcs.len());
            track.closed_searches = track.closed_searches.saturating_add(u8::from(is_closed));
            track.searched_ns = horizon.watermark_ns;
            track.lattice.post(board);
        }
        stat!("work", std::mem::take(&mut space.work));
        for sweep in 0..knob!("SWEEPS", 4.0) as usize {
            board.cool(knob!("COOL", 0.5), unbid_ns, is_cold);
            if sweep % 2 == 1 {
                board.inputs.refresh();
            }
            for track in tracks.iter_mut() {
                if sweep % 2 == 1 {
                    track.lattice.follow_lag(board, model);
                }
                if track.lattice.update(board, sums) {
                    stat!("swept", track.lattice.arcs.len());
                    track.lattice.post(board);
                }
            }
        }
    }
}
