//! Tells one thread that works through a backlog, and so sends evenly, from sleepers and racing threads, which send at random.

/// An interval is uneven if it is this many times longer or shorter than the median. A third of random ones are.
const UNEVEN_FACTOR: i64 = 3;
const EVEN_SHARE_MIN: f32 = 0.925;
const RANDOM_SHARE_MAX: f32 = 0.8;
const INTERVALS_MIN: f32 = 40.0;
/// For each round.
const COUNTS_KEPT: f32 = 0.7;

/// Fading counts of the intervals between messages.
#[derive(Default)]
pub struct Pace {
    intervals: f32,
    even_intervals: f32,
}

impl Pace {
    /// Call it once a round.
    pub fn observe(&mut self, intervals_ns: &mut [i64]) {
        let median_ns = median(intervals_ns).unwrap_or(0);
        let even_ns = median_ns / UNEVEN_FACTOR + 1..median_ns.saturating_mul(UNEVEN_FACTOR);
        let even = intervals_ns.iter().filter(|interval_ns| even_ns.contains(interval_ns)).count();
        self.intervals = COUNTS_KEPT * self.intervals + intervals_ns.len() as f32;
        self.even_intervals = COUNTS_KEPT * self.even_intervals + even as f32;
    }

    pub fn is_even(&self) -> bool {
        self.intervals > INTERVALS_MIN && self.even_intervals > EVEN_SHARE_MIN * self.intervals
    }

    pub fn is_random(&self) -> bool {
        self.even_intervals < RANDOM_SHARE_MAX * self.intervals
    }
}

pub fn median(values: &mut [i64]) -> Option<i64> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}
