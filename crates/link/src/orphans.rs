//! Counts the calls that get no parent against an instance's accuracy, unless they pass for background work.
//!
//! They do not if they are most of its calls, and a crowd of requests could have made them. A search that finds no path
//! at all concludes that the calls are background work, and then has no link to doubt. Timing cannot tell that from a
//! process whose calls really are, so neither is reported as accurate.

use crate::window::Tally;

const MEMORY_SPANS: f32 = 8000.0;
/// Among fewer open requests, a search finds the paths that there are.
const CROWD_MIN: usize = 20;
/// Fewer lone calls are those of timers, beside requests that make none.
const LONE_CALLS_MIN: f32 = 100.0;
const LONE_CALLS_PER_REQUEST_MIN: f32 = 0.25;

/// Fading counts of the calls decided and the requests finished.
#[derive(Default)]
pub struct Orphans {
    linked_calls: f32,
    lone_calls: f32,
    lost_calls: f32,
    requests: f32,
    crowded_requests: f32,
    /// The tally's linked, lone and lost calls after the last round.
    counted: [u64; 3],
}

impl Orphans {
    /// Call it after each round.
    pub fn observe(&mut self, tally: &Tally, finished_requests: usize, open_requests: usize) {
        let totals = [tally.linked_calls, tally.lone_calls, tally.lost_calls];
        let [linked, lone, lost] = std::array::from_fn(|kind| (totals[kind] - self.counted[kind]) as f32);
        self.counted = totals;
        let requests = finished_requests as f32;
        let crowded = if open_requests >= CROWD_MIN { requests } else { 0.0 };
        let kept = MEMORY_SPANS / (MEMORY_SPANS + linked + lone + requests);
        self.linked_calls = kept * (self.linked_calls + linked);
        self.lone_calls = kept * (self.lone_calls + lone);
        self.lost_calls = kept * (self.lost_calls + lost);
        self.requests = kept * (self.requests + requests);
        self.crowded_requests = kept * (self.crowded_requests + crowded);
    }

    /// The share of recent calls that were linked, among those that cannot be taken for background work.
    /// Returns nothing if too few went unlinked to matter.
    pub fn doubtful_linked_share(&self) -> Option<f32> {
        let lone_calls_min = self.linked_calls.max(LONE_CALLS_MIN).max(LONE_CALLS_PER_REQUEST_MIN * self.requests);
        let are_all_lost = self.lone_calls > lone_calls_min && self.crowded_requests > 0.5 * self.requests;
        let lost_calls = if are_all_lost { self.lone_calls } else { self.lost_calls };
        (lost_calls > LONE_CALLS_MIN).then(|| self.linked_calls / (self.linked_calls + lost_calls))
    }
}
