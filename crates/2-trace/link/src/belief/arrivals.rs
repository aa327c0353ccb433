//! Lets an open request with no plan bid for the calls that promptly follow its arrival, and those that promptly follow them.
//!
//! It cannot be searched until it responds. If it did not bid at all, an older request that ends first would take those
//! calls for nothing. Where requests come at a fixed rate that teaches a wait of one period, which every later one confirms.

use super::Belief;
use super::board::Board;
use super::lane::place_from;
use crate::model::gaps::Gaps;
use crate::window::Slot;

/// How many calls after an arrival are bid for.
const CALLS_MAX: usize = 4;
/// A call is bid for if it is this much likelier to come so promptly than by chance. In a crowd, none is.
const ODDS_MIN: f32 = 5.0;
const LATER_CALLS_MAX: usize = 32;

/// Bids for the calls that follow a request's first in turn, as long as each return is the sole cause of the next call.
fn bid_for_later_calls(mut last: Slot, board: &mut Board, reaction: &Gaps) {
    for _ in 0..LATER_CALLS_MAX {
        let from_ns = board[last].end_ns;
        let Some(&(start_ns, call)) = board.offers.get(place_from(&board.offers, from_ns)) else { return };
        if board[call].sole_cause_ns != Some(from_ns) {
            return;
        }
        board[call].arrival_bid += board.lane(call).share * reaction.density_at((start_ns - from_ns) as f32);
        last = call;
    }
}

impl Belief {
    /// Call it before the reserves are set.
    pub(super) fn bid_for_arrivals(&mut self) {
        let (board, reaction) = (&mut self.board, &self.model.shapes.reaction);
        board.offers.iter().for_each(|&(_, call)| board.events[call as usize].arrival_bid = 0.0);
        for track in self.tracks.iter().filter(|it| self.model.is_new(it.method) && it.root.is_at_start()) {
            let request = board[track.request];
            if !request.is_open() {
                continue;
            }
            let next = board.offers[place_from(&board.offers, request.start_ns)..].iter().take(CALLS_MAX);
            let weigh = |&(start_ns, call): &(i64, _)| {
                let lane = board.lane(call);
                let weight = lane.share * reaction.density_at((start_ns - request.start_ns) as f32);
                (call, weight, weight / lane.rate_per_ns)
            };
            let calls: Vec<_> = next.map(weigh).collect();
            // Each call is worth less to it the better the others would do.
            let all_odds: f32 = calls.iter().map(|&(.., odds)| odds).sum();
            if let Some(&(first, ..)) = calls.first().filter(|&&(.., odds)| odds > ODDS_MIN) {
                bid_for_later_calls(first, board, reaction);
            }
            for (call, weight, odds) in calls.into_iter().filter(|&(.., odds)| odds > ODDS_MIN) {
                board[call].arrival_bid += weight / (1.0 + (all_odds - odds).max(0.0));
            }
        }
    }
}
