//! Whether a call keeps a rhythm with earlier ones of its class, which may have several timers and calls at random too.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

/// A call this soon after the start or end of the last is part of its burst.
const BURST_GAP_NS: i64 = MILLISECOND_NS;
const PERIOD_NS_MAX: i64 = 8 * 86_400 * SECOND_NS;
const BURSTS_MAX: usize = 64;
/// So many of the latest are tried as the tick before a call.
const CANDIDATES: usize = 8;
/// By how much an interval may differ from the last, as shares of it.
const TOLERANCES: [f32; 5] = [0.001, 0.005, 0.025, 0.1, 0.3];
/// A call is no tick of a timer whose ticks mostly keep a tolerance this many times narrower.
const EXACTER_FACTOR: f32 = 10.0;
const INTERVALS_MAX: usize = 24;
/// Of a timer's ticks, this share is late or was adopted.
const MISSED_SHARE: f32 = 0.1;
const MISSES_MAX: usize = 2;
/// The log of how much likelier a timer must make the intervals. It allows for the 80 rhythms that are tried for a call.
const EVIDENCE_MIN: f32 = 12.0;

#[derive(Clone, Copy)]
struct Burst {
    /// Of its first call: the start and the end. Then the last end of any.
    times_ns: [i64; 3],
    /// Its calls that still count as unproven.
    counted: f32,
    /// The least within which it has kept a rhythm.
    tolerance: Option<f32>,
}

pub struct Tick {
    pub period_ns: i64,
    /// The chance that another call of its class came in its place. It is zero if the class has had no other.
    pub risk: f32,
    /// Those that were counted as unproven, and now prove to be the same timer's.
    pub earlier_calls: f32,
}

#[derive(Default)]
pub struct Rhythm {
    /// In order of start.
    bursts: VecDeque<Burst>,
    latest: usize,
}

impl Rhythm {
    pub fn note(&mut self, start_ns: i64, end_ns: i64) -> Option<Tick> {
        self.bursts.drain(..self.bursts.len().saturating_sub(BURSTS_MAX));
        let place = self.bursts.partition_point(|it| it.times_ns[0] <= start_ns);
        if let Some(last) = place.checked_sub(1).map(|last| &mut self.bursts[last])
            && start_ns < BURST_GAP_NS + last.times_ns[if start_ns < last.times_ns[1] { 0 } else { 2 }]
        {
            (last.times_ns[2], self.latest) = (last.times_ns[2].max(end_ns), place - 1);
            return None;
        }
        self.bursts.insert(place, Burst { times_ns: [start_ns, end_ns, end_ns], counted: 0.0, tolerance: None });
        self.latest = place;
        // A timer has a fixed rate, or sleeps once its work has ended.
        let tries = (place.saturating_sub(CANDIDATES)..place).rev().flat_map(|last| [(last, 0), (last, 2)]);
        let mut tries = tries.flat_map(|it| TOLERANCES.map(|tolerance| (it, tolerance)));
        let (ticks, tolerance) = tries.find_map(|((last, from), it)| Some((self.ticks(last, from, it)?, it)))?;
        let mut earlier_calls = 0.0;
        // Any call fits an exact timer's ticks if the tolerance is wide enough.
        let is_exact = |&&tick: &&usize| self.bursts[tick].tolerance.is_some_and(|it| EXACTER_FACTOR * it < tolerance);
        let is_stray = 2 * ticks.iter().filter(is_exact).count() > ticks.len();
        for &tick in ticks.iter().filter(|_| !is_stray) {
            let burst = &mut self.bursts[tick];
            burst.tolerance = Some(burst.tolerance.map_or(tolerance, |it| it.min(tolerance)));
            earlier_calls += std::mem::take(&mut burst.counted);
        }
        let others = self.bursts.range(ticks[ticks.len() - 1]..place).filter(|it| it.tolerance.is_none()).count();
        let period_ns = start_ns - self.bursts[ticks[1]].times_ns[0];
        Some(Tick { period_ns, risk: 2.0 * tolerance * others as f32 / ticks.len() as f32, earlier_calls })
    }

    /// Says that the call which was just noted counts as unproven.
    pub fn count_latest(&mut self) {
        self.bursts[self.latest].counted += 1.0;
    }

    /// The places of the latest burst, of `last`, and of those that repeat their interval, if chance would hardly give them.
    /// The interval begins at that one of a burst's times.
    fn ticks(&self, last: usize, from: usize, tolerance: f32) -> Option<Vec<usize>> {
        let start_of = |place: usize| self.bursts[place].times_ns[0];
        let interval_ns = start_of(self.latest) - self.bursts[last].times_ns[from];
        let (period_ns, slack_ns) = (start_of(self.latest) - start_of(last), tolerance * interval_ns as f32);
        let (mut ticks, mut later_ns, mut misses) = (vec![self.latest, last], start_of(last), 0);
        let mut most = (0.0, 0);
        while (1..PERIOD_NS_MAX).contains(&interval_ns)
            && period_ns < PERIOD_NS_MAX
            && misses <= MISSES_MAX
            && ticks.len() < INTERVALS_MAX
        {
            let miss_ns = |place: &usize| (later_ns - self.bursts[*place].times_ns[from] - interval_ns).abs();
            let after = self.bursts.partition_point(|it| it.times_ns[0] < later_ns - period_ns);
            let near = after.saturating_sub(1)..(after + 1).min(ticks[ticks.len() - 1]);
            let Some(tick) = near.min_by_key(miss_ns).filter(|place| miss_ns(place) as f32 <= slack_ns) else {
                (later_ns, misses) = (later_ns - period_ns, misses + 1);
                continue;
            };
            ticks.push(tick);
            later_ns = start_of(tick);
            // The rate is that of the stretch itself, so that a train of calls is no rhythm by its density alone.
            let per_ns = (self.latest - tick) as f32 / (start_of(self.latest) - later_ns) as f32;
            let chance = 1.0 - (-2.0 * slack_ns * per_ns).exp();
            let evidence =
                (ticks.len() - 2) as f32 * ((1.0 - MISSED_SHARE) / chance).ln() + misses as f32 * MISSED_SHARE.ln();
            if evidence > most.0 {
                most = (evidence, ticks.len());
            }
        }
        ticks.truncate(most.1);
        (most.0 >= EVIDENCE_MIN).then_some(ticks)
    }
}
