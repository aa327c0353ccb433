//! Tells a link that is filling up from one that is merely long, by how much longer deliveries take than they can.

use std::time::Duration;

use tokio::time::Instant;

/// Far more than a sound network's jitter, and far less than the second at which agents are pushed back.
const QUEUEING_MAX: Duration = Duration::from_millis(40);
/// The share that each delivery has in the mean.
const GAIN: f64 = 0.1;
/// How fast the quickest delivery is forgotten, so that a longer route stops counting: 2 ms in each second.
const FORGETTING: f64 = 0.002;

#[derive(Default)]
pub(super) struct Queueing {
    /// With when it was last brought up to date.
    quickest: Option<(Duration, Instant)>,
    mean: Duration,
}

impl Queueing {
    /// Returns whether the link has a standing queue.
    pub fn note(&mut self, took: Duration, now: Instant) -> bool {
        let quickest = self.quickest.map_or(took, |(quickest, at)| took.min(quickest + (now - at).mul_f64(FORGETTING)));
        self.quickest = Some((quickest, now));
        // On any link a message may first wait for the call before its own.
        self.mean = self.mean.mul_f64(1.0 - GAIN) + took.saturating_sub(2 * quickest).mul_f64(GAIN);
        self.mean > QUEUEING_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_shows_and_a_long_way_does_not() {
        let (mut link, mut now) = (Queueing::default(), Instant::now());
        let mut deliver = |count, took_ms| {
            let note = |_| {
                now += Duration::from_millis(100);
                link.note(Duration::from_millis(took_ms), now)
            };
            (0..count).map(note).fold(false, |_, last| last)
        };
        let rounds = [(50, 80), (50, 155), (10, 300), (20, 80), (600, 300)];
        assert_eq!(rounds.map(|(count, took_ms)| deliver(count, took_ms)), [false, false, true, false, false]);
    }
}
