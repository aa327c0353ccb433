//! Notices that an exact hint has turned false, before any request is decided by it.
//!
//! Such a hint outweighs timing, and would go on confirming itself until its evidence had faded.

use super::Belief;
use super::board::Board;
use super::track::Track;
use crate::model::Model;
use crate::model::hints::Audit;

/// The newest requests of each round are looked at, up to this many.
const REQUESTS_MAX: usize = 128;
const BELIEF_MIN: f32 = 0.05;

impl Belief {
    /// Call it after a round's first searches. Returns whether any hint was forgotten.
    pub(super) fn drop_false_hints(&mut self) -> bool {
        if !self.model.plans.has_exact_hints {
            return false;
        }
        let mut audits = vec![Audit::default(); self.model.methods.entries.len()];
        let fresh = self.tracks.iter().rev().filter(|track| track.was_just_searched(&self.board));
        for track in fresh.take(REQUESTS_MAX) {
            check(track, &self.model, &self.board, &mut audits[usize::from(track.method.0)]);
        }
        let mut kinds: Vec<usize> = audits.iter().flat_map(Audit::false_kinds).collect();
        kinds.sort_unstable();
        kinds.dedup();
        for &kind in &kinds {
            self.model.forget_hint(kind);
            // Wider searches will pay again.
            self.payoffs.clear();
            self.teacher.hints_from_ns = self.board.watermark_ns;
        }
        !kinds.is_empty()
    }
}

fn check(track: &Track, model: &Model, board: &Board, audit: &mut Audit) {
    for arc in track.lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN && arc.claim > 0) {
        let taken = &arc.taken;
        if let Some(hints) = model.exact_hints(taken.state, taken.step)
            && let Some(decoy) = board.decoy_for(taken.message)
        {
            hints.audit(board.trio(track.request, taken.source, taken.message), decoy, arc.belief, audit);
        }
    }
}
