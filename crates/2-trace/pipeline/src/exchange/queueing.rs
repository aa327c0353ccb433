//! Tells a link that is filling up from one that is merely long, by how much longer deliveries take than they can.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Far more than a sound network's jitter, and far less than the second at which agents are pushed back.
const QUEUEING_MAX: Duration = Duration::from_millis(40);
/// The share that each delivery has in the mean.
const GAIN: f64 = 0.1;
/// How fast the quickest delivery is forgotten: 2 ms in each second.
const FORGETTING: f64 = 0.002;
/// A queue swells and shrinks. If most of this many calls are within a tenth of the quickest, the route has grown longer.
const STEADY_CALLS: usize = 16;

#[derive(Default)]
pub(super) struct Queueing {
    /// With when it was last brought up to date.
    quickest: Option<(Duration, Instant)>,
    mean: Duration,
    calls: VecDeque<Duration>,
}

impl Queueing {
    /// Takes a delivery's time since its posting, and that of its call. Returns whether the link has a standing queue.
    pub fn note(&mut self, took: Duration, call: Duration, now: Instant) -> bool {
        let quickest = self.quickest.map_or(took, |(quickest, at)| took.min(quickest + (now - at).mul_f64(FORGETTING)));
        self.calls.truncate(STEADY_CALLS - 1);
        self.calls.push_front(call);
        let least = self.calls.iter().copied().fold(call, Duration::min);
        let is_steady = self.calls.iter().filter(|&&it| it <= least + least / 10).count() > STEADY_CALLS / 2;
        let quickest = if is_steady { quickest.max(least) } else { quickest };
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
            let note = |turn: u32| {
                now += Duration::from_millis(100);
                link.note(Duration::from_millis(took_ms), Duration::from_millis(took_ms) * (4 + turn % 5) / 8, now)
            };
            (0..count).map(note).fold(false, |_, last| last)
        };
        let rounds = [(50, 80), (50, 155), (10, 300), (20, 80), (600, 300)];
        assert_eq!(rounds.map(|(count, took_ms)| deliver(count, took_ms)), [false, false, true, false, false]);
    }

    #[test]
    fn a_route_that_grows_longer_stops_counting_within_two_seconds() {
        let (mut link, start, ms) = (Queueing::default(), Instant::now(), Duration::from_millis);
        let mut note = |turn, call_ms| link.note(ms(2 * call_ms), ms(call_ms), start + ms(60 * turn));
        let last = (0..200).filter(|&turn| note(turn, if turn < 100 { 1 } else { 60 + turn % 4 })).max();
        assert!(last < Some(125), "{last:?}");
    }
}
