//! The rhythm of a class's background calls.
//!
//! A timer often calls a callee that requests call too. Its calls are then too few to count as background work, but
//! they come when they are due.

use std::collections::VecDeque;

use reqpath_records::MILLISECOND_NS;

/// How many calls without a parent are remembered, and how many of the newest are tried as ticks.
const LONE_CALLS_MAX: usize = 32;
const ANCHORS: usize = 3;
/// How many periods back a rhythm is checked, and how many on it is believed.
const PERIODS: i64 = 32;
/// The next ticks are foretold from this many, since some timers drift.
const FITTED_TICKS: usize = 9;
const PERIOD_NS_MIN: i64 = 50 * MILLISECOND_NS;
/// A rhythm must explain the calls this much better than chance does. It is the best of about a hundred.
const ODDS_MIN: f64 = 300.0;
/// The share of ticks whose call is not among the lone ones.
const MISSED_SHARE: f32 = 0.2;
/// A timer that is due nearly always calls, so it bids this multiple of its density.
const DUE_ODDS: f32 = 15.0;
const JITTER_NS_MIN: f32 = 1e5;

#[derive(Clone, Copy)]
struct Rhythm {
    tick_ns: i64,
    period_ns: i64,
    jitter_ns: f32,
}

impl Rhythm {
    /// How long after the nearest tick this is.
    fn offset_ns(self, at_ns: i64) -> i64 {
        (at_ns - self.tick_ns + self.period_ns / 2).rem_euclid(self.period_ns) - self.period_ns / 2
    }

    /// Cauchy, since a pause can hold up a tick for a hundred times its usual jitter.
    fn density(self, offset_ns: i64) -> f32 {
        1.0 / (std::f32::consts::PI * self.jitter_ns * (1.0 + (offset_ns as f32 / self.jitter_ns).powi(2)))
    }
}

#[derive(Default)]
pub struct Timer {
    /// In order.
    lone_starts_ns: VecDeque<i64>,
    has_news: bool,
    rhythm: Option<Rhythm>,
}

impl Timer {
    /// Notes a call that no request wants. One no later than the last is ignored, so a call may be noted again.
    pub fn observe(&mut self, start_ns: i64) {
        if self.lone_starts_ns.back().is_none_or(|&last_ns| start_ns > last_ns) {
            if self.lone_starts_ns.len() == LONE_CALLS_MAX {
                self.lone_starts_ns.pop_front();
            }
            self.lone_starts_ns.push_back(start_ns);
            self.has_news = true;
        }
    }

    /// Its bid for a call that starts at this moment, per nanosecond.
    pub fn bid_at(&self, at_ns: i64) -> f32 {
        DUE_ODDS * self.rate_at(at_ns)
    }

    fn rate_at(&self, at_ns: i64) -> f32 {
        let is_current = |rhythm: &Rhythm| (at_ns - rhythm.tick_ns).abs() / rhythm.period_ns < PERIODS;
        self.rhythm.filter(is_current).map_or(0.0, |rhythm| rhythm.density(rhythm.offset_ns(at_ns)))
    }

    pub fn is_tick(&self, at_ns: i64) -> bool {
        self.rhythm.is_some_and(|rhythm| self.rate_at(at_ns) * rhythm.period_ns as f32 > 0.1)
    }

    pub fn fit(&mut self) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let starts_ns = &*self.lone_starts_ns.make_contiguous();
        let pairs = (0..starts_ns.len()).rev().take(ANCHORS).flat_map(|last| (0..last).map(move |first| (first, last)));
        let guesses = pairs.map(|(first, last)| (starts_ns[last], starts_ns[last] - starts_ns[first]));
        let fits = guesses.filter(|&(_, period_ns)| period_ns >= PERIOD_NS_MIN).map(|guess| follow(starts_ns, guess));
        let best = fits.filter(|&(odds, _)| odds > ODDS_MIN).max_by(|a, b| a.0.total_cmp(&b.0));
        self.rhythm = best.map(|(_, rhythm)| rhythm).or(self.rhythm);
    }
}

/// Walks back from a tick in steps of a period. Gives the odds against chance, and the rhythm of the calls that it met.
fn follow(starts_ns: &[i64], (tick_ns, period_ns): (i64, i64)) -> (f64, Rhythm) {
    let guess = Rhythm { tick_ns, period_ns, jitter_ns: JITTER_NS_MIN + 1e-3 * period_ns as f32 };
    let rate_per_ns = starts_ns.len() as f32 / (starts_ns[starts_ns.len() - 1] - starts_ns[0]) as f32;
    let mut met = vec![(0, tick_ns), (1, tick_ns - period_ns)];
    let (mut odds, mut expected_ns) = (1.0, tick_ns - period_ns);
    for back in 2..=PERIODS {
        expected_ns -= period_ns;
        if expected_ns < starts_ns[0] - period_ns / 2 {
            break;
        }
        let place = starts_ns.partition_point(|&start_ns| start_ns < expected_ns);
        let around = starts_ns[place.saturating_sub(1)..].iter().take(2).copied();
        let nearest_ns = around.min_by_key(|start_ns| start_ns.abs_diff(expected_ns)).unwrap_or(tick_ns);
        let ratio = guess.density(nearest_ns - expected_ns) / rate_per_ns;
        odds *= f64::from(MISSED_SHARE + (1.0 - MISSED_SHARE) * ratio);
        if ratio > 1.0 {
            met.push((back, nearest_ns));
            expected_ns = nearest_ns;
        }
    }
    (odds, if odds > ODDS_MIN { rhythm_through(&met[..met.len().min(FITTED_TICKS)]) } else { guess })
}

/// Fits a line by medians to ticks, each with how many periods back it is. There must be two.
fn rhythm_through(ticks: &[(i64, i64)]) -> Rhythm {
    let period_ns = median(ticks.windows(2).map(|pair| (pair[0].1 - pair[1].1) / (pair[1].0 - pair[0].0))).max(1);
    let latest_ns = || ticks.iter().map(|&(back, at_ns)| at_ns + back * period_ns);
    let tick_ns = median(latest_ns());
    let spread_ns = median(latest_ns().map(|at_ns| (at_ns - tick_ns).abs()));
    Rhythm { tick_ns, period_ns, jitter_ns: JITTER_NS_MIN + 2.0 * spread_ns as f32 }
}

fn median(values: impl Iterator<Item = i64>) -> i64 {
    let mut values: Vec<i64> = values.collect();
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}
