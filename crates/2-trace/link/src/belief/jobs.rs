//! Lets background work bid for the calls that follow it.
//!
//! A job that a process takes from a queue makes the same calls as its requests, and one at a time they fit some request
//! well enough. But each promptly follows the return of the job's last, back to a call that plainly has no parent.

use super::Belief;
use super::lane::place_from;
use super::strays::CAUSES_MAX;

/// Bids are revised until their calls are this old.
const RECENT_NS: i64 = 1_000_000_000;
/// A request's bid is raised by its need to land on its response. A job has no such anchor, so its bid is raised too.
const BID_FACTOR: f32 = 2.0;
const BELIEF_MIN: f32 = 0.05;
const MEMORY_CALLS: f32 = 100.0;

/// The return of a call that may be background work.
#[derive(Clone, Copy)]
struct Return {
    at_ns: i64,
    class: usize,
    /// That it is, and that nothing has followed it yet.
    belief: f32,
}

impl Belief {
    /// Returns whether there is any background work to follow.
    pub(super) fn bid_for_jobs(&mut self) -> bool {
        let (board, model) = (&mut self.board, &self.model);
        // A class that has merely lost its requests would only lose more of them.
        let lanes = board.lanes.iter().zip(&model.callees.entries);
        let starts_jobs = lanes.map(|(lane, (_, callee))| lane.presence.is_free() && callee.is_background());
        if !starts_jobs.clone().zip(&board.lanes).any(|(starts_jobs, lane)| starts_jobs && !lane.offers.is_empty()) {
            return false;
        }
        let starts_jobs: Vec<bool> = starts_jobs.collect();
        let (first, reaction) = (place_from(&board.offers, board.watermark_ns - RECENT_NS), &model.shapes.reaction);
        let (reach_ns, mut returns) = (reaction.quantile_ns(0.99) as i64, Vec::<Return>::new());
        for (place, &(start_ns, call)) in board.offers.iter().enumerate() {
            let (event, lanes) = (&mut board.events[call as usize], &mut board.lanes);
            let class = usize::from(event.class.0);
            returns.drain(..returns.partition_point(|it| it.at_ns < start_ns - reach_ns));
            let causes = (0..returns.partition_point(|it| it.at_ns <= start_ns)).rev().take(CAUSES_MAX);
            let bid_of = |cause: usize| {
                let Return { at_ns, class, belief } = returns[cause];
                belief
                    * lanes[class].continued.leaning_on(0.05, 4.0).min(1.0)
                    * reaction.density_at((start_ns - at_ns) as f32)
            };
            if place >= first && !event.decided && !event.is_witnessed() {
                // A bid never falls, since its cause may have been decided and left the board.
                let bid = (BID_FACTOR * causes.clone().map(bid_of).sum::<f32>()).max(event.job_bid);
                (event.reserve, event.job_bid) = ((event.reserve - event.job_bid).max(1e-15) + bid, bid);
            }
            let (cause, of_job) =
                (causes.max_by(|&a, &b| bid_of(a).total_cmp(&bid_of(b))), event.job_bid / event.rivals(0.0));
            let teaches =
                start_ns < board.unbid_ns && !event.is_open() && !std::mem::replace(&mut event.has_taught_jobs, true);
            if let Some(cause) = cause.map(|cause| &mut returns[cause]) {
                cause.belief *= 1.0 - of_job;
                lanes[cause.class].continued.add(0.0, if teaches { of_job } else { 0.0 });
            }
            let belief = if starts_jobs[class] { event.unclaimed() } else { of_job };
            if belief > BELIEF_MIN && !event.is_open() {
                let own = Return { at_ns: event.end_ns, class, belief };
                returns.insert(returns.partition_point(|it| it.at_ns < own.at_ns), own);
                lanes[class].continued.add_fading(if teaches { belief } else { 0.0 }, 0.0, MEMORY_CALLS);
            }
        }
        board.work += board.offers.len() as u64;
        true
    }
}
