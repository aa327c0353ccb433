//! The intervals between like events, and whether they keep a rhythm.

use crate::share::Share;

/// No timer is more exact than this.
const JITTER_NS_MIN: f32 = 1e5;
/// The nearest of four intervals is missed by much less than the events vary.
const JITTER_PER_MISS: f32 = 3.5;
/// Chance repeats about one interval in ten.
const TIMED_SHARE_MIN: f32 = 0.3;
const MEMORY_REPEATS: f32 = 16.0;
const MEMORY_INTERVALS: f32 = 500.0;
/// Of independent events, about one in twenty follows so soon.
const BURST_SHARE: f32 = 0.03;
/// An interval that is this near to a recent one may be a timer's.
const REPEATED_SHARE: f32 = 0.03;
/// The mean square of the intervals over their squared mean is one for a timer, and two for independent events.
const RANDOM_SPREAD_MIN: f32 = 1.3;

/// How an event fits the recent intervals of its like.
#[derive(Clone, Copy)]
pub struct Beat {
    /// Two timers keep step without one setting off the other, so only events at irregular times prove anything.
    pub is_irregular: bool,
    /// How exactly they keep a rhythm, if this one may.
    pub jitter_ns: Option<f32>,
    /// It came far sooner than most time passes between two, so the last one foretold it.
    pub is_in_burst: bool,
    /// Infinite if there are none, not even its own.
    pub mean_ns: f32,
}

#[derive(Default)]
pub struct Spacing {
    pub last_ns: i64,
    /// The latest first, and zero until known.
    intervals_ns: [f32; 4],
    /// Of the intervals that repeat one of those: by how much they miss it.
    miss_ns: Share,
    repeats: Share,
    /// The intervals, each weighted by its length.
    idle_period_ns: Share,
    /// Their number, fading alike.
    intervals: f32,
}

impl Spacing {
    pub fn is_random(&self) -> bool {
        self.idle_period_ns.part * self.intervals > RANDOM_SPREAD_MIN * self.idle_period_ns.all.powi(2)
            && self.repeats.leaning_on(0.0, 1.0) < 0.5
    }

    /// The mean interval, if they come far more evenly than at random.
    pub fn period_ns(&self) -> Option<f32> {
        (self.intervals > 1.5 && !self.is_random()).then(|| self.idle_period_ns.all / self.intervals)
    }

    pub fn note(&mut self, at_ns: i64) -> Beat {
        let last_ns = std::mem::replace(&mut self.last_ns, at_ns);
        if last_ns == 0 {
            return Beat {
                is_irregular: true,
                jitter_ns: Some(JITTER_NS_MIN),
                is_in_burst: false,
                mean_ns: f32::INFINITY,
            };
        }
        let interval_ns = (at_ns - last_ns) as f32;
        let known = self.intervals_ns.into_iter().filter(|&known| known != 0.0);
        let miss_ns = known.clone().map(|known| (known - interval_ns).abs()).reduce(f32::min);
        let mean_ns = (known.clone().sum::<f32>() + interval_ns).max(0.0) / (known.count() + 1) as f32;
        self.intervals_ns.rotate_right(1);
        self.intervals_ns[0] = interval_ns;
        let repeated_ns = miss_ns.filter(|&miss_ns| miss_ns < REPEATED_SHARE * interval_ns);
        repeated_ns.into_iter().for_each(|miss_ns| self.miss_ns.add_fading(1.0, miss_ns, MEMORY_REPEATS));
        let jitter_ns = JITTER_NS_MIN + JITTER_PER_MISS * self.miss_ns.leaning_on(0.0, 1.0);
        self.repeats.add_fading(miss_ns.is_some().into(), repeated_ns.is_some().into(), MEMORY_REPEATS);
        let may_be_timed =
            miss_ns.is_none() || repeated_ns.is_some() && self.repeats.leaning_on(1.0, 1.0) > TIMED_SHARE_MIN;
        let is_in_burst = interval_ns < BURST_SHARE * self.idle_period_ns.leaning_on(0.0, 1.0);
        self.idle_period_ns.fade(1.0 - 1.0 / MEMORY_INTERVALS);
        self.intervals += 1.0 - self.intervals / MEMORY_INTERVALS;
        self.idle_period_ns.add(interval_ns.max(0.0), interval_ns * interval_ns);
        Beat { is_irregular: repeated_ns.is_none(), is_in_burst, jitter_ns: may_be_timed.then_some(jitter_ns), mean_ns }
    }
}
