//! How much one call to a peer carries, and how long it may take.
//!
//! On a saturated network fixed limits make nodes take each other for cut off, and each new view sends everything
//! again. A late answer shows congestion, which a lost one does not, so only late answers stretch the limits.

use std::time::Duration;

use tokio::time::Instant;

const CALL_BYTES_MIN: usize = 128 << 10;
const CALL_BYTES_MAX: usize = 4 << 20;
/// Calls grow while they are quicker than this, and shrink otherwise.
const CALL_TIME_WANTED: Duration = Duration::from_millis(500);
const PATIENCE_MIN: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_secs(10);
const PATIENCE_PER_SLOWEST_ANSWER: u32 = 6;
const MEMORY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub(crate) struct Flow {
    pub call_bytes: usize,
    slowest: Duration,
    slowest_at: Instant,
}

impl Default for Flow {
    fn default() -> Self {
        Flow { call_bytes: CALL_BYTES_MAX, slowest: Duration::ZERO, slowest_at: Instant::now() }
    }
}

impl Flow {
    pub fn patience(&self) -> Duration {
        (self.slowest * PATIENCE_PER_SLOWEST_ANSWER).clamp(PATIENCE_MIN, PATIENCE_MAX)
    }

    pub fn answered(&mut self, bytes: usize, took: Duration, now: Instant) {
        if took > self.slowest || now - self.slowest_at > MEMORY {
            (self.slowest, self.slowest_at) = (took, now);
        }
        if took > CALL_TIME_WANTED {
            self.call_bytes = (bytes / 2).max(CALL_BYTES_MIN);
        } else {
            self.call_bytes = self.call_bytes.max(2 * bytes).min(CALL_BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answers_buy_patience_and_smaller_calls_until_the_congestion_ends() {
        let (mut flow, now) = (Flow::default(), Instant::now());
        flow.answered(1 << 20, Duration::from_millis(900), now);
        assert_eq!((flow.patience(), flow.call_bytes), (Duration::from_millis(5400), 1 << 19));
        flow.answered(flow.call_bytes, Duration::from_millis(5), now);
        assert_eq!((flow.patience(), flow.call_bytes), (Duration::from_millis(5400), 1 << 20));
        (0..3).for_each(|_| flow.answered(flow.call_bytes, Duration::from_millis(5), now + 2 * MEMORY));
        assert_eq!((flow.patience(), flow.call_bytes), (PATIENCE_MIN, CALL_BYTES_MAX));
    }
}
