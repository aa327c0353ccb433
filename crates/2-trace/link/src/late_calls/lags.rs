//! Whether the calls of one class follow one kind of response, and by how long.
//!
//! Background work comes before a response as often as after it, so the responses that follow each call stand for chance.

use std::ops::Range;

use reqpath_records::MILLISECOND_NS;

use crate::belief::TRAILING_NS;

const BINS_PER_OCTAVE: f32 = 8.0;
const BINS: usize = 80;
/// The longest lag in the bins. The shortest is where the search for a request's own calls ends.
pub const REACH_NS: i64 = 2048 * MILLISECOND_NS;
/// In bins: a timer's lag, and two that vary.
const STRETCH_WIDTHS: [usize; 3] = [2, 8, 16];
/// An excess counts beyond this many standard deviations. It takes at least their square in rounds.
const DEVIATIONS: f32 = 4.0;

/// For each bin: the responses before some calls, less those after them.
pub type Excess = [f32; BINS];
pub const NO_EXCESS: Excess = [0.0; BINS];

pub fn bin_of(lag_ns: i64) -> Option<usize> {
    let octaves = || (lag_ns as f32 / TRAILING_NS as f32).log2();
    (TRAILING_NS..REACH_NS).contains(&lag_ns).then(|| ((BINS_PER_OCTAVE * octaves()) as usize).min(BINS - 1))
}

/// In proportion only.
fn width(bin: usize) -> f32 {
    (bin as f32 / BINS_PER_OCTAVE).exp2()
}

fn stretches() -> impl Iterator<Item = Range<usize>> {
    STRETCH_WIDTHS
        .into_iter()
        .flat_map(|width| (0..=BINS - width).step_by(width / 2).map(move |from| from..from + width))
}

/// Counts fade.
pub struct Lags {
    /// By bin: the responses before the calls, and after them.
    counts: [[f32; 2]; BINS],
    /// By stretch: the sum of each round's excess, and of its square. Calls come in bursts, so only rounds are independent.
    sums: Vec<[f32; 2]>,
    is_shown: [bool; BINS],
    /// The responses that chance puts in a bin of unit width.
    chance: f32,
    /// The calls that such responses are shown to have set off.
    pub calls: f32,
    /// The matcher has linked calls that came just after such responses.
    pub is_trailed: bool,
}

impl Default for Lags {
    fn default() -> Self {
        let sums = vec![[0.0; 2]; stretches().count()];
        Lags { counts: [[0.0; 2]; BINS], sums, is_shown: [false; BINS], chance: 0.0, calls: 0.0, is_trailed: false }
    }
}

impl Lags {
    pub fn is_followed(&self) -> bool {
        self.calls > 0.0 || self.is_trailed
    }

    pub fn count(&mut self, bin: usize, is_after: bool) {
        self.counts[bin][usize::from(is_after)] += 1.0;
    }

    pub fn end_round(&mut self, excess: &Excess, kept: f32) {
        self.counts.as_flattened_mut().iter_mut().for_each(|count| *count *= kept);
        self.is_shown = [false; BINS];
        for (bins, [sum, squares]) in stretches().zip(&mut self.sums) {
            let excess: f32 = excess[bins.clone()].iter().sum();
            (*sum, *squares) = (kept * *sum + excess, kept * kept * *squares + excess * excess);
            if *sum > DEVIATIONS * squares.sqrt().max(1.0) {
                self.is_shown[bins].fill(true);
            }
        }
        let total = |of: &dyn Fn(usize) -> f32| (0..BINS).filter(|&bin| self.is_shown[bin]).map(of).sum::<f32>();
        let (before, after) = (total(&|bin| self.counts[bin][0]), total(&|bin| self.counts[bin][1]));
        // A job that calls only while the process is idle has no response soon after it, so the near bins alone understate chance.
        let overall = self.counts.iter().map(|it| it[1]).sum::<f32>() / (0..BINS).map(width).sum::<f32>();
        self.chance = ((after + 1.0) / total(&width).max(1.0)).max(overall);
        self.calls = (before - after.max(overall * total(&width))).max(0.0);
    }

    /// How much likelier than chance it is that a response set off a call this long after it.
    pub fn odds(&self, lag_ns: i64) -> f32 {
        let bin = bin_of(lag_ns).filter(|&bin| self.is_shown[bin]);
        bin.map_or(0.0, |bin| (self.counts[bin][0] / (self.chance * width(bin)) - 1.0).max(0.0))
    }
}
