//! Turns beliefs into links, once waiting would tell no more.

use reqpath_records::{Inference, REQUEST_NS_MAX, SECOND_NS};

use super::Belief;
use super::board::NEVER_NS;
use super::lattice::Arc;
use super::search::{Breadth, DEPTH_MAX, Search};
use crate::instance::Horizon;
use crate::window::{Phase, Window};

/// An open request's calls are decided when they are about this old.
const UNDECIDED_NS_MAX: i64 = 4 * SECOND_NS;

impl Belief {
    pub(super) fn decide(&mut self, window: &mut Window, horizon: Horizon) {
        let mut due: Vec<(f32, usize)> = Vec::new();
        let mut path = Vec::new();
        for place in 0..self.tracks.len() {
            self.shorten(place, window, horizon, &mut path);
            let track = &self.tracks[place];
            let request = &self.board[track.request];
            let last_ns = if request.end_ns == NEVER_NS { request.start_ns } else { request.end_ns };
            if horizon.is_final || window.phase(track.request) != Phase::Open && horizon.is_due(last_ns) {
                due.push((track.lattice.doubt(), place));
            } else if horizon.watermark_ns - request.start_ns > REQUEST_NS_MAX {
                window.abandon_calls(track.request);
            }
        }
        for &(_, slot) in &self.board.offers {
            self.board.events[slot as usize].leaders = Default::default();
        }
        for track in &self.tracks {
            for claim in track.lattice.call_claims() {
                let leaders = &mut self.board[claim.call].leaders;
                if let Some(place) = leaders.iter().position(|leader| leader.1 < claim.belief) {
                    leaders.copy_within(place..2, place + 1);
                    leaders[place] = (track.request, claim.belief);
                }
            }
        }
        due.sort_by(|a, b| a.0.total_cmp(&b.0));
        for &(_, place) in &due {
            self.tracks[place].teach(&mut self.model, &mut self.board, NEVER_NS, true);
        }
        for &(_, place) in &due {
            if knob!("REDO", 0.0) > 0.0 {
                self.tracks[place].lattice.update(&mut self.board, &mut self.sums);
            }
            self.tracks[place].lattice.best_path(&self.board, &mut self.sums, &mut path);
            let mode = knob!("MARG", 2.0);
if mode < 2.0 { self.link_path(place, &path, window); }
if mode > 0.0 {
 let track = &self.tracks[place];
 let extra: Vec<Arc> = track.lattice.arcs.iter().filter(|arc| arc.claim > 0 && { let call = &self.board[arc.taken.message]; call.leaders[0].0 == track.request && call.leaders[0].1 > knob!("LONEK", 0.1) * call.unclaimed() }).copied().collect();
 self.link_path(place, &extra, window);
}
let track = &mut self.tracks[place];
if knob!("FREEZE", 1.0) > 0.0 { track.lattice.claims.iter_mut().for_each(|claim| claim.bid = 0.0); }
window.release(track.request);
            track.lattice.withdraw(&mut self.board, false);
            track.root.slots().chain([track.request]).for_each(|slot| self.board.unpin(slot));
            track.has_left = true;
        }
        self.tracks.retain(|track| !track.has_left);
        self.release_lone_calls(window, horizon);
    }

    fn link_path(&mut self, place: usize, path: &[Arc], window: &mut Window) {
        let track = &self.tracks[place];
        for arc in path.iter().filter(|arc| arc.claim > 0) {
            let claim = track.lattice.claims[usize::from(arc.claim)];
            let call = &mut self.board[claim.call];
            if !call.decided {
                call.decided = true;
                self.model.callee_mut(call.class).observe(0.0);
                let confidence = claim.belief.clamp(0.0, 1.0);
                window.link(claim.call, track.request, Inference { confidence, runners_up: Box::default() });
            }
        }
    }

    /// Decides the early calls of a request that is too old or too long to keep in one lattice.
    fn shorten(&mut self, place: usize, window: &mut Window, horizon: Horizon, path: &mut Vec<Arc>) {
        loop {
            let track = &mut self.tracks[place];
            let old_ns = horizon.watermark_ns - UNDECIDED_NS_MAX;
            let is_open = self.board[track.request].end_ns == NEVER_NS;
            let is_old = is_open
                && track
                    .lattice
                    .call_claims()
                    .iter()
                    .any(|claim| claim.belief > 0.3 && self.board[claim.call].start_ns < old_ns - SECOND_NS);
            if !is_old && !track.is_truncated {
                return;
            }
            track.lattice.best_path(&self.board, &mut self.sums, path);
            let old_calls =
                path.iter().take_while(|arc| arc.claim > 0 && self.board[arc.taken.message].start_ns < old_ns).count();
            let count = old_calls.max(if path.len() >= DEPTH_MAX { DEPTH_MAX * 3 / 4 } else { 0 });
            let Some(last) = path[..count].last() else { return };
            track.teach(&mut self.model, &mut self.board, 0, false);
            let _ = last;
            let root = path[..count].iter().fold(track.root, |cursor, arc| cursor.advanced(&arc.taken, &self.board));
            root.slots().for_each(|slot| self.board.pin(slot));
            std::mem::replace(&mut track.root, root).slots().for_each(|slot| self.board.unpin(slot));
            self.link_path(place, &path[..count], window);
            let breadth = Breadth { beam: 8, cutoff: 1e-3, offers_max: 64, strays_max: 8, novel_max: 2, near_max: 16, stretch: 2.0 };
            Search::run(
                &mut self.tracks[place],
                &self.model,
                &mut self.board,
                &mut self.space,
                breadth,
                horizon.watermark_ns,
            );
        }
    }

    fn release_lone_calls(&mut self, window: &mut Window, horizon: Horizon) {
        let earliest_ns =
            self.tracks.iter().map(|track| self.board[track.root.last].start_ns).min().unwrap_or(NEVER_NS);
        for place in 0..self.board.offers.len() {
            let (start_ns, slot) = self.board.offers[place];
            let call = &mut self.board[slot];
            if call.decided || !horizon.is_due(start_ns) {
                continue;
            }
            let callee = self.model.callee_mut(call.class);
            let is_background = callee.lone_share() > 0.3;
            let age_ns = horizon.watermark_ns - start_ns;
            let is_unwanted = call.unclaimed() > 0.8 && (is_background || age_ns > UNDECIDED_NS_MAX);
            if start_ns < earliest_ns || is_unwanted || !(0..2 * UNDECIDED_NS_MAX).contains(&age_ns) {
                call.decided = true;
                callee.observe(1.0);
                window.leave_unlinked(slot, !is_background);
            }
        }
    }
}
