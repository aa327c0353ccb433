//! Finds a timer among the calls of a class that neither requests nor known timers account for.

use std::collections::VecDeque;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::beat::{JITTER_NS_MIN, Pacing, Tick, cauchy};

const STRAYS_MAX: usize = 128;
/// A call is remembered if it is this likely to have no owner. A rhythm is tried only through two that are likelier.
pub const WEIGHT_MIN: f32 = 0.03;
const ANCHOR_WEIGHT_MIN: f32 = 0.3;
/// Each round, this many new calls are tried as a tick, each with this many as the one before.
const ANCHORS_MAX: usize = 8;
const PARTNERS_MAX: usize = 32;
/// Where links are in doubt, strays never stop coming. So a class may try only this many pairs in vain, and earns more
/// with time. A timer's earlier ticks are still here when its turn comes.
const VAIN_PAIRS_MAX: f32 = 600.0;
const VAIN_PAIRS_PER_NS: f32 = 1e-8;
/// How many periods back a rhythm is checked.
const PERIODS: i64 = 16;
const PERIOD_NS_MIN: i64 = 50 * MILLISECOND_NS;
/// How two calls may be related: the pacing, and how many periods apart they are, since requests take some ticks.
const WAYS: [(Pacing, i64); 4] =
    [(Pacing::FromStart, 1), (Pacing::FromEnd, 1), (Pacing::FromStart, 2), (Pacing::FromStart, 3)];
/// As shares of the period.
const JITTER_SHARES: [f32; 3] = [3e-4, 5e-3, 6e-2];
/// That two unwanted calls, however far apart, are successive ticks.
const PRIOR_ODDS: f32 = 1e-3;
/// The share of ticks whose call is not among these.
const MISSED_SHARE: f32 = 0.3;

#[derive(Clone, Copy)]
struct Stray {
    call: Tick,
    weight: f32,
}

#[derive(Default)]
pub struct Rhythms {
    /// In order of start.
    strays: VecDeque<Stray>,
    /// The starts of the last call observed, and of the last that was tried as a tick.
    observed_ns: i64,
    tried_ns: i64,
    vain_pairs: f32,
}

/// People choose round periods, so a time near one is far likelier to be a period than its neighbours.
fn roundness(wait_ns: i64, jitter_ns: f32) -> f32 {
    let unit_ns = [5 * SECOND_NS, SECOND_NS / 2].into_iter().find(|&ns| wait_ns > 3 * ns / 2).unwrap_or(PERIOD_NS_MIN);
    let offset_ns = (wait_ns + unit_ns / 2) % unit_ns - unit_ns / 2;
    0.3 + 0.7 * unit_ns as f32 * cauchy(offset_ns as f32, jitter_ns)
}

impl Rhythms {
    /// Takes calls in order, each with its chance of having no owner. One no later than the last is ignored, so a call may be given again.
    pub fn observe(&mut self, calls: impl IntoIterator<Item = (Tick, f32)>) {
        let observed_ns = self.observed_ns;
        for (call, weight) in calls.into_iter().filter(|(call, _)| call.start_ns > observed_ns) {
            self.observed_ns = call.start_ns;
            self.strays.extend((weight > WEIGHT_MIN).then_some(Stray { call, weight }));
        }
        let elapsed_ns = self.observed_ns.saturating_sub(observed_ns) as f32;
        self.vain_pairs = (self.vain_pairs - VAIN_PAIRS_PER_NS * elapsed_ns).max(0.0);
        self.strays.drain(..self.strays.len().saturating_sub(STRAYS_MAX));
    }

    /// Takes out the ticks of the likeliest new rhythm, and gives them in order with the log odds that it is real.
    pub fn take_rhythm(&mut self, ticks_min: usize) -> Option<(Vec<Tick>, f32)> {
        if self.tried_ns == self.observed_ns || self.vain_pairs > VAIN_PAIRS_MAX {
            return None;
        }
        let strays = &*self.strays.make_contiguous();
        let likely = |until: usize| (0..until).rev().filter(|&place| strays[place].weight > ANCHOR_WEIGHT_MIN);
        let anchors = likely(strays.len()).take_while(|&last| strays[last].call.start_ns > self.tried_ns);
        let mut best: Option<(Vec<Tick>, f32)> = None;
        let (mut ticks, mut pairs) = (Vec::new(), 0.0);
        let total: f32 = strays.iter().map(|stray| stray.weight).sum();
        for last in anchors.take(ANCHORS_MAX) {
            let rate_per_ns = total / (self.observed_ns - strays[0].call.start_ns).max(1) as f32;
            let is_apart = |&first: &usize| strays[last].call.start_ns - strays[first].call.start_ns >= PERIOD_NS_MIN;
            for first in likely(last).filter(is_apart).take(PARTNERS_MAX) {
                pairs += 1.0;
                for (way, share) in WAYS.into_iter().flat_map(|way| JITTER_SHARES.map(|share| (way, share))) {
                    let odds = follow(strays, [first, last], way, share, rate_per_ns, &mut ticks);
                    if odds > best.as_ref().map_or(0.0, |best| best.1) && ticks.len() >= ticks_min {
                        best = Some((ticks.iter().rev().copied().collect(), odds));
                    }
                }
            }
        }
        match &best {
            Some((ticks, _)) => self.strays.retain(|it| ticks.iter().all(|tick| tick.start_ns != it.call.start_ns)),
            None => (self.tried_ns, self.vain_pairs) = (self.observed_ns, self.vain_pairs + pairs),
        }
        best
    }
}

/// Walks back from two calls in steps like theirs, noting the `ticks` that it meets. Gives the log odds of a timer.
fn follow(
    strays: &[Stray],
    pair: [usize; 2],
    (pacing, turns): (Pacing, i64),
    jitter_share: f32,
    rate_per_ns: f32,
    ticks: &mut Vec<Tick>,
) -> f32 {
    let [first, last] = pair.map(|place| strays[place]);
    let origin_ns = |stray: &Stray| stray.call.origin_ns(pacing).unwrap_or(stray.call.start_ns);
    let (period_ns, wait_ns) =
        ((last.call.start_ns - first.call.start_ns) / turns, (last.call.start_ns - origin_ns(&first)) / turns);
    if wait_ns < PERIOD_NS_MIN {
        return f32::NEG_INFINITY;
    }
    let jitter_ns = 3.0 * JITTER_NS_MIN + jitter_share * period_ns as f32;
    let chance_partners = (rate_per_ns * period_ns as f32).max(1.0);
    let mut log_odds = (PRIOR_ODDS * first.weight * last.weight * roundness(wait_ns, jitter_ns) / chance_partners).ln();
    log_odds += (turns - 1) as f32 * MISSED_SHARE.ln();
    ticks.clear();
    ticks.extend([last.call, Tick { turn: -turns, ..first.call }]);
    let (mut later_ns, mut misses) = (first.call.start_ns, 0);
    for back in turns + 1..=PERIODS {
        let expected_ns = later_ns - period_ns;
        if expected_ns < strays[0].call.start_ns - period_ns / 2 || misses > 3 + ticks.len() {
            break;
        }
        let place = strays.partition_point(|stray| stray.call.start_ns < expected_ns);
        let around =
            strays[place.saturating_sub(2)..].iter().take(4).filter(|it| it.call.start_ns < later_ns - period_ns / 2);
        // Strays come in spells, and within one any period finds some.
        let [from, until] =
            [-1, 1].map(|side| strays.partition_point(|it| it.call.start_ns < expected_ns + side * period_ns));
        let nearby: f32 = strays[from..until].iter().map(|stray| stray.weight).sum();
        let rate_per_ns = rate_per_ns.max(0.5 * nearby / period_ns as f32);
        let ratio =
            |it: &Stray| it.weight * cauchy((later_ns - wait_ns - origin_ns(it)) as f32, jitter_ns) / rate_per_ns;
        let (ratio, call) =
            around.map(|it| (ratio(it), it.call)).max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((0.0, last.call));
        log_odds += (MISSED_SHARE + (1.0 - MISSED_SHARE) * ratio).ln();
        if ratio > 1.0 {
            ticks.push(Tick { turn: -back, ..call });
        }
        (later_ns, misses) = if ratio > 1.0 { (call.start_ns, misses) } else { (expected_ns, misses + 1) };
    }
    log_odds
}
