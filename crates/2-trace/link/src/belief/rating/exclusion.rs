//! How sure a link is because no other request could have made the call.
//!
//! The formula was fitted to crowds, where a short path of a young method proves little. In a quiet process two things prove
//! more, and neither rests on a plan: the request was the only one open (`presence`), or one of its events was the only one
//! near (`prompts`). A link gets the higher of the two ratings.

use crate::belief::Belief;
use crate::window::{Slot, Window};

/// A longer request is left to the formula, which it gives enough to go by.
const LINKS_MAX: usize = 16;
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

    /// For each of a request's links, in their order. It is empty if none is rated so.
    pub(super) fn rate_by_exclusion(&self, request: Slot, window: &Window) -> Vec<f32> {
        let links = window.links_of(request);
        let is_rated = |call: Slot| {
            window.head_of(call) == call && (self.board[call].was_alone || self.board[call].sole_cause_ns.is_some())
        };
        if links.len() > LINKS_MAX || self.is_queued() || !links.iter().any(|&(call, _)| is_rated(call)) {
            return Vec::new();
        }
        let mut places: Vec<usize> = (0..links.len()).filter(|&place| is_rated(links[place].0)).collect();
        places.sort_by_key(|&place| window.span(links[place].0).start_ns);
        let mut confidences = vec![0.0; links.len()];
        for place in places {
            let call = links[place].0;
            let (event, lane) = (&self.board[call], self.board.lane(call));
            let of_cause = event.sole_cause_ns.map_or(0.0, |cause_ns| {
                let source = links.iter().position(|&(other, _)| window.span(other).end_ns == Some(cause_ns));
                source.map_or(f32::from(window.span(request).start_ns == cause_ns), |source| confidences[source])
            });
            let prompted = of_cause * (1.0 - lane.prompts.risk()) * (1.0 - self.rater.supports[call as usize].rivals);
            let is_alone = event.was_alone && event.start_ns <= self.board[request].end_ns;
            confidences[place] = prompted.max(if is_alone { 1.0 - lane.presence.background_risk() } else { 0.0 });
        }
        confidences
    }
}
