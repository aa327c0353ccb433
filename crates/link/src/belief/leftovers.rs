//! What becomes of the calls that no request takes.

use reqpath_records::{Inference, SECOND_NS};

use super::Belief;
use super::decide::UNDECIDED_NS_MAX;
use super::event::Event;
use super::guess::GUESS_CONFIDENCE;
use super::lane::place_from;
use crate::instance::Horizon;
use crate::window::{Slot, Window};

/// How long after its end a call that nobody wants is kept, in case an open request turns out to need it: if its class
/// is mostly background work, and if not.
const BACKGROUND_PATIENCE_NS: i64 = SECOND_NS / 2;
const PATIENCE_NS: i64 = 6 * SECOND_NS;
const FAILURES_TRIED_MAX: usize = 32;

impl Belief {
    /// Works back from the response of a failed request whose path was never found, to a call that failed just before.
    pub(super) fn adopt_last_failure(&mut self, request: Slot, window: &mut Window) {
        let (board, reaction) = (&self.board, &self.model.shapes.reaction);
        let Event { start_ns, end_ns, .. } = board[request];
        let earlier = board.failures[..place_from(&board.failures, end_ns)].iter().rev().take(FAILURES_TRIED_MAX);
        let reach_ns = reaction.quantile_ns(0.99);
        let near = earlier
            .map(|&(failed_ns, call)| ((end_ns - failed_ns) as f32, call))
            .filter(|&(gap_ns, _)| gap_ns < reach_ns);
        let total: f32 = near.clone().map(|(gap_ns, _)| reaction.density_at(gap_ns)).sum();
        let free = near
            .filter(|&(_, call)| !board[call].decided && !self.is_spoken_for(call) && board[call].start_ns >= start_ns);
        let likeliest =
            free.map(|(gap_ns, call)| (reaction.density_at(gap_ns), call)).max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((density, call)) = likeliest {
            self.board[call].decided = true;
            window.link(
                call,
                request,
                Inference { confidence: GUESS_CONFIDENCE * density / total, runners_up: Box::default() },
            );
        }
    }

    pub(super) fn release_lone_calls(&mut self, window: &mut Window, horizon: Horizon) {
        let (earliest_ns, unguessed_ns) = (self.earliest_undecided_ns(), self.unguessed_from_ns());
        for &(start_ns, slot) in &self.board.offers {
            let call = &mut self.board.events[slot as usize];
            if call.decided || !horizon.is_due(start_ns) {
                continue;
            }
            let callee = self.model.callee_mut(call.class);
            let (timer, had_no_claim) =
                (&mut self.board.lanes[usize::from(call.class.0)].timer, call.unclaimed() > 0.5);
            if had_no_claim && start_ns < unguessed_ns {
                timer.observe(start_ns);
            }
            let is_tick = timer.is_tick(start_ns);
            let patience_ns = if is_tick || callee.is_background() { BACKGROUND_PATIENCE_NS } else { PATIENCE_NS };
            let is_unwanted =
                self.leaders[slot as usize][0].1 < 0.1 && horizon.watermark_ns - call.end_ns > patience_ns;
            let is_overdue = !(0..2 * UNDECIDED_NS_MAX).contains(&(horizon.watermark_ns - start_ns));
            if is_unwanted || is_overdue || earliest_ns.is_none_or(|earliest_ns| start_ns < earliest_ns) {
                call.decided = true;
                window.leave_unlinked(slot, !(is_tick || had_no_claim && callee.may_be_background()));
                // In a haze, a call that nobody takes has more likely been lost by its request.
                if !self.board.haze.is_thick || callee.is_background() {
                    callee.observe(had_no_claim);
                }
            }
        }
        self.board.lanes.iter_mut().for_each(|lane| lane.timer.fit());
    }
}
