//! Finds the timer on which a class of calls is hedged.
//!
//! A hedge lies among hundreds of calls like it, and one that loses leaves no mark on its request, so a search for novel
//! steps seldom meets one. But a call that stays open past the timer is followed by a stray at just that delay.

use std::cmp::Reverse;
use std::ops::Range;

use reqpath_records::MILLISECOND_NS;
use rustc_hash::FxHashMap;

use super::board::Board;
use crate::model::{Class, Model};
use crate::window::Changes;

/// Delays from 3 ms to 3 s, in steps of about 2%.
const DELAY_NS_MIN: f32 = 3e6;
const BINS_PER_OCTAVE: f32 = 32.0;
const BINS: usize = 320;
/// A peak is compared with the fullest stretch as wide on either side, between these distances.
const PEAK_BINS: usize = 2;
const FLANK_BINS: Range<usize> = 4..12;
const DEVIATIONS: f32 = 3.0;
/// The least share of the calls that stay open so long to be followed at the peak.
const HEDGED_SHARE_MIN: f32 = 0.15;
/// The calls that one pause lets go are sent within this time.
const BURST_NS: i64 = 20 * MILLISECOND_NS;
const SAMPLES_PER_ROUND_MAX: usize = 64;
const STRAYS_PER_SAMPLE_MAX: usize = 256;
/// A count is looked at this often, and begun again when it shows a peak or has the most samples.
const LOOK_SAMPLES: usize = 16;
const SAMPLES_MAX: usize = 1024;
/// In one round.
const CLASSES_MAX: usize = 8;
/// A class's count is dropped when it has had no stray for this long.
const IDLE_NS_MAX: i64 = 10_000 * MILLISECOND_NS;

fn bin(delay_ns: i64) -> Option<usize> {
    let octaves = (delay_ns as f32 / DELAY_NS_MIN).log2();
    (octaves >= 0.0).then(|| ((octaves * BINS_PER_OCTAVE) as usize).min(BINS - 1))
}

fn bin_start_ns(bin: usize) -> f32 {
    DELAY_NS_MIN * (bin as f32 / BINS_PER_OCTAVE).exp2()
}

/// The delays from calls of one class to the strays that start while they are open.
struct Delays {
    /// By bin.
    strays: [f32; BINS],
    ends: [f32; BINS],
    samples: usize,
    /// Two bursts make a peak too, so it must show in two counts in a row, of calls sent at other times.
    last_peak: Option<usize>,
    from_ns: i64,
    latest_ns: i64,
}

impl Delays {
    fn new(last_peak: Option<usize>, from_ns: i64) -> Self {
        Delays { strays: [0.0; BINS], ends: [0.0; BINS], samples: 0, last_peak, from_ns, latest_ns: from_ns }
    }

    /// Returns the first bin of a peak that is now certain.
    fn observe(&mut self, open_ns: Range<i64>, strays_ns: &[i64]) -> Option<usize> {
        let later = &strays_ns[strays_ns.partition_point(|&at_ns| at_ns < open_ns.start)..];
        let seen_ns = later.get(STRAYS_PER_SAMPLE_MAX).map_or(open_ns.end, |&at_ns| at_ns.min(open_ns.end));
        self.ends[bin(seen_ns - open_ns.start).filter(|_| open_ns.start >= self.from_ns)?] += 1.0;
        let delays_ns = later.iter().take_while(|&&at_ns| at_ns < seen_ns).map(|at_ns| at_ns - open_ns.start);
        // One hedge is all that a call can have, however many strays a burst brings.
        let mut last = None;
        for bin in delays_ns.filter_map(bin).filter(|&bin| last.replace(bin) != Some(bin)) {
            self.strays[bin] += 1.0;
        }
        (self.samples, self.latest_ns) = (self.samples + 1, self.latest_ns.max(open_ns.start));
        let peak = self.samples.is_multiple_of(LOOK_SAMPLES).then(|| self.peak())?;
        let is_repeated = peak.zip(self.last_peak).is_some_and(|(peak, last)| peak.abs_diff(last) < PEAK_BINS);
        if peak.is_some() || self.samples >= SAMPLES_MAX {
            *self = Delays::new(peak, self.latest_ns + BURST_NS);
        }
        peak.filter(|_| is_repeated)
    }

    fn peak(&self) -> Option<usize> {
        let mut open = self.ends;
        (1..BINS).rev().for_each(|bin| open[bin - 1] += open[bin]);
        let count = |first: usize| self.strays[first..first + PEAK_BINS].iter().sum::<f32>();
        // A bin counts one stray for each call, so where strays are many its count is not in proportion to its width.
        let room = |first: usize| PEAK_BINS as f32 * (open[first] + 1.0);
        let rate = |first: usize| -(1.0 - count(first) / room(first)).ln() / bin_start_ns(first);
        let rates: Vec<f32> = (0..BINS - PEAK_BINS).map(rate).collect();
        let strength = |first: usize| {
            let flanks = FLANK_BINS.flat_map(|distance| [first - distance, first + distance]);
            let rate = flanks.map(|flank| rates[flank]).fold(0.0, f32::max);
            let expected = room(first) * (1.0 - (-rate * bin_start_ns(first)).exp());
            (count(first) - expected) / (DEVIATIONS * (expected + 2.0).sqrt()).max(HEDGED_SHARE_MIN * open[first])
        };
        let is_full = |&first: &usize| count(first) > DEVIATIONS.max(HEDGED_SHARE_MIN * open[first]);
        let peaks = (FLANK_BINS.end..BINS - FLANK_BINS.end - PEAK_BINS).filter(is_full).map(|it| (it, strength(it)));
        peaks.filter(|peak| peak.1 > 1.0).max_by(|a, b| a.1.total_cmp(&b.1)).map(|peak| peak.0)
    }
}

#[derive(Default)]
pub struct Hedges(FxHashMap<Class, Box<Delays>>);

impl Hedges {
    /// Call it once the round's requests have bid.
    pub fn watch(&mut self, changes: &Changes, board: &Board, model: &mut Model) {
        self.0.retain(|_, delays| board.watermark_ns - delays.latest_ns < IDLE_NS_MAX);
        let mut strays: Vec<(Class, i64)> =
            board.strays.iter().map(|&(at_ns, call)| (board[call].class, at_ns)).collect();
        strays.sort_unstable();
        let mut by_class: Vec<_> = strays.chunk_by(|a, b| a.0 == b.0).filter(|strays| strays.len() > 1).collect();
        by_class.sort_by_key(|strays| Reverse(strays.len()));
        for strays in by_class.into_iter().take(CLASSES_MAX) {
            let (class, strays_ns): (Class, Vec<i64>) = (strays[0].0, strays.iter().map(|stray| stray.1).collect());
            let calls = changes.closed.iter().chain(&changes.admitted).map(|&slot| &board[slot]);
            let calls = calls.filter(|call| call.class == class && !call.is_open());
            let mut samples: Vec<_> = calls.map(|call| call.start_ns..call.end_ns.min(board.unbid_ns)).collect();
            // The longest calls tell of the most delays.
            samples.sort_unstable_by_key(|open_ns| (Reverse(open_ns.end - open_ns.start), open_ns.start));
            for open_ns in samples.into_iter().take(SAMPLES_PER_ROUND_MAX) {
                let delays = self.0.entry(class).or_insert_with(|| Box::new(Delays::new(None, 0)));
                if let Some(peak) = delays.observe(open_ns, &strays_ns) {
                    model.plans.suggest_hedge(class, bin_start_ns(peak)..bin_start_ns(peak + PEAK_BINS), &model.shapes);
                }
            }
        }
    }
}
