//! Calls between two waits, which fit a request no better than they fit background work.

use crate::belief::Belief;
use crate::window::Slot;

const LOOSE_WEAKNESS_MIN: f32 = 2.0;
/// In calls for each typical gap.
const LOOSE_CROWDING_MAX: f32 = 0.2;

impl Belief {
    /// A request that has the process to itself fits any call between two waits, and has no rival. So such a link is only as
    /// sure as it is that the class is no background work.
    pub(super) fn limit_by_presence(&self, call: Slot, request: Slot) -> f32 {
        let (event, support) = (&self.board[call], self.rater.supports[call as usize]);
        if !event.was_alone || event.is_witnessed_for(request) || support.reached == 0.0 || support.left == 0.0 {
            return 1.0;
        }
        let weakness = (support.weakness / support.reached).min(support.next_weakness / support.left);
        1.0 - self.board.lane(call).presence.background_risk() / (1.0 + (-weakness).exp())
    }

    /// Whether chance explains both a call and what follows its return far better than a path does, where a prompt step would show.
    /// A young plan takes background work in that way, wherever its requests wait.
    pub(in crate::belief) fn is_loose(&self, call: Slot, request: Slot) -> bool {
        let support = self.rater.supports[call as usize];
        support.weakness > LOOSE_WEAKNESS_MIN * support.reached
            && support.next_weakness > LOOSE_WEAKNESS_MIN * support.left
            && self.board.calls_per_ns() * self.model.shapes.typical_ns < LOOSE_CROWDING_MAX
            && !(self.board[call].is_named() || self.board[call].was_alone || self.is_queued())
            && !self.may_set_off_response(call, request)
    }
}
