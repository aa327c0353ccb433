//! Distributions of the time from a trigger to the message that it sets off.

use serde::{Deserialize, Serialize};

use super::counts::Counts;

/// Four bins an octave, from about a microsecond to about a minute.
pub const BINS: usize = 96;
const BINS_PER_OCTAVE: usize = 4;
/// Added to each gap, so that the bins become linear near zero.
const OFFSET_NS: f32 = 4096.0;
const PEAK_BINS: usize = 3;
const PEAK_MASS_MIN: f32 = 0.5;
/// The bits of a float are a piecewise linear logarithm; this keeps the exponent and two more.
const BIN_SHIFT: u32 = 21;

pub fn bin(gap_ns: f32) -> usize {
    (unbounded_bin(gap_ns) as usize).min(BINS - 1)
}

pub fn unbounded_bin(gap_ns: f32) -> u32 {
    ((gap_ns.abs() + OFFSET_NS).to_bits() - OFFSET_NS.to_bits()) >> BIN_SHIFT
}

pub fn bin_start_ns(bin: usize) -> f32 {
    f32::from_bits(OFFSET_NS.to_bits() + ((bin as u32) << BIN_SHIFT)) - OFFSET_NS
}

pub fn bin_width_ns(bin: usize) -> f32 {
    bin_start_ns(bin + 1) - bin_start_ns(bin)
}

/// The probability of each bin.
pub type Masses = [f32; BINS];

/// A mixture of log-uniform parts, each given as (share, from, to).
pub fn log_uniform(parts: &[(f32, f32, f32)]) -> Masses {
    let mut masses = [0.0; BINS];
    for &(share, from_ns, to_ns) in parts {
        let bins = &mut masses[bin(from_ns)..=bin(to_ns)];
        let each = share / bins.len() as f32;
        bins.iter_mut().for_each(|mass| *mass += each);
    }
    masses
}

/// Observed gaps, and the density last fitted to them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gaps {
    pub counts: Counts<BINS>,
    zoom: Option<Box<Zoom>>,
    #[serde(skip)]
    fitted: Fitted,
}

#[derive(Clone)]
struct Fitted {
    per_ns: [f32; BINS],
    /// The probability of a gap in this octave or a later one.
    tail: [f32; BINS / BINS_PER_OCTAVE],
    /// The highest density in this octave or a later one.
    ceiling: [f32; BINS / BINS_PER_OCTAVE],
}

impl Default for Fitted {
    fn default() -> Self {
        Fitted { per_ns: [0.0; BINS], tail: Default::default(), ceiling: Default::default() }
    }
}

impl Gaps {
    pub fn observe(&mut self, gap_ns: f32, weight: f32) {
        self.counts.0[bin(gap_ns)] += weight;
        if let Some(zoom) = &mut self.zoom
            && let Some(place) = zoom.place(gap_ns)
        {
            zoom.counts.0[place] += weight;
        }
    }

    /// Fits the density, with the prior counted as `prior_weight` observations.
    pub fn fit(&mut self, prior: &Masses, prior_weight: f32) -> Masses {
        let total = self.counts.total();
        let mut masses = self.counts.0;
        let blurs = 1 + [10.0, 40.0, 160.0].iter().filter(|&&few| total < few).count();
        let spill = if total < 1000.0 { 0.25 } else { 0.1 };
        (0..blurs).for_each(|_| blur(&mut masses, spill));
        let scale = 1.0 / (total + prior_weight);
        for bin in 0..BINS {
            masses[bin] = (masses[bin] + prior_weight * prior[bin]) * scale;
            self.fitted.per_ns[bin] = masses[bin] / bin_width_ns(bin);
        }
        let (mut beyond, mut highest) = (0.0, 0.0_f32);
        for bin in (0..BINS).rev() {
            (beyond, highest) = (beyond + masses[bin], highest.max(self.fitted.per_ns[bin]));
            (self.fitted.tail[bin / BINS_PER_OCTAVE], self.fitted.ceiling[bin / BINS_PER_OCTAVE]) = (beyond, highest);
        }
        masses
    }

    /// Looks closely at the peak, if most gaps lie in one, as a timer's do. Call it after `fit`.
    pub fn fit_peak(&mut self) {
        let per_ns = &self.fitted.per_ns;
        let mass = |first: usize| (first..first + PEAK_BINS).map(|bin| per_ns[bin] * bin_width_ns(bin)).sum::<f32>();
        if self.zoom.as_ref().is_none_or(|zoom| mass(zoom.first_bin) < PEAK_MASS_MIN) {
            let fullest = (1..BINS - 1).max_by(|&a, &b| self.counts.0[a].total_cmp(&self.counts.0[b])).unwrap_or(1);
            self.zoom = (mass(fullest - 1) >= PEAK_MASS_MIN)
                .then(|| Box::new(Zoom { first_bin: fullest - 1, ..Zoom::default() }));
        }
        let peak_mass = self.zoom.as_ref().map_or(0.0, |zoom| mass(zoom.first_bin));
        if let Some(zoom) = &mut self.zoom {
            zoom.fit(peak_mass);
        }
    }

    /// The share of the observed gaps that are shorter than about this.
    pub fn seen_under(&self, gap_ns: f32) -> f32 {
        self.counts.0[..bin(gap_ns)].iter().sum::<f32>() / self.counts.total()
    }

    pub fn has_peak(&self) -> bool {
        self.zoom.is_some()
    }

    pub fn forget_peak(&mut self) {
        self.zoom = None;
    }

    #[inline]
    pub fn density_at(&self, gap_ns: f32) -> f32 {
        let zoomed = self.zoom.as_ref().and_then(|zoom| Some(zoom.per_ns.0[zoom.place(gap_ns)?]));
        zoomed.unwrap_or_else(|| self.density_between_bins(gap_ns))
    }

    /// Goes straight from each bin's middle to the next. Steps would tie two gaps of one bin, and leave it to chance
    /// which of two close requests gets which call.
    #[inline]
    fn density_between_bins(&self, gap_ns: f32) -> f32 {
        let from_middle =
            ((gap_ns.abs() + OFFSET_NS).to_bits() - OFFSET_NS.to_bits()).saturating_sub(1 << (BIN_SHIFT - 1));
        let below = ((from_middle >> BIN_SHIFT) as usize).min(BINS - 2);
        let share = (from_middle & ((1 << BIN_SHIFT) - 1)) as f32 / (1 << BIN_SHIFT) as f32;
        self.density(below) + share * (self.density(below + 1) - self.density(below))
    }

    pub fn fade(&mut self, kept: f32) {
        self.counts.fade(kept);
        self.zoom.iter_mut().for_each(|zoom| zoom.counts.fade(kept));
    }

    /// Keeps the shape, with at most this much evidence behind it.
    pub fn loosen(&mut self, count_max: f32) {
        self.fade((count_max / self.counts.total()).min(1.0));
    }

    pub fn density(&self, bin: usize) -> f32 {
        self.fitted.per_ns[bin]
    }

    /// No gap this long or longer has a higher density.
    pub fn density_max_from(&self, gap_ns: f32) -> f32 {
        self.fitted.ceiling[bin(gap_ns) / BINS_PER_OCTAVE]
            * if self.zoom.is_some() { (BINS / PEAK_BINS) as f32 } else { 1.0 }
    }

    /// Roughly the probability of a gap longer than this.
    pub fn survival(&self, gap_ns: f32) -> f32 {
        self.fitted.tail[bin(gap_ns.max(0.0)) / BINS_PER_OCTAVE]
    }

    pub fn quantile_ns(&self, share: f32) -> f32 {
        let mut left = share;
        for bin in 0..BINS {
            let mass = self.density(bin) * bin_width_ns(bin);
            if mass >= left {
                return bin_start_ns(bin) + bin_width_ns(bin) * left / mass;
            }
            left -= mass;
        }
        bin_start_ns(BINS)
    }
}

/// A fine, linear histogram over a few bins.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Zoom {
    first_bin: usize,
    counts: Counts<BINS>,
    #[serde(skip)]
    per_ns: Counts<BINS>,
}

impl Zoom {
    fn width_ns(&self) -> f32 {
        (bin_start_ns(self.first_bin + PEAK_BINS) - bin_start_ns(self.first_bin)) / BINS as f32
    }

    #[inline]
    fn place(&self, gap_ns: f32) -> Option<usize> {
        // Most gaps miss the peak, and are spared the division.
        if bin(gap_ns).wrapping_sub(self.first_bin) >= PEAK_BINS {
            return None;
        }
        let place = (gap_ns - bin_start_ns(self.first_bin)) / self.width_ns();
        (0.0..BINS as f32).contains(&place).then_some(place as usize)
    }

    fn fit(&mut self, peak_mass: f32) {
        let mut counts = self.counts.0;
        blur(&mut counts, 0.2);
        // A flat part as heavy as a few counts a bin keeps a jittered timer from being fitted to noise.
        let (total, flat) = (self.counts.total(), 0.3 + 0.001 * self.counts.total());
        let scale = peak_mass / (total + flat * BINS as f32) / self.width_ns();
        self.per_ns.0 = counts.map(|count| (count + flat) * scale);
    }
}

/// Moves a share of each bin to each of its neighbours.
fn blur(masses: &mut Masses, spill: f32) {
    let before = *masses;
    for bin in 1..BINS {
        masses[bin] += spill * (before[bin - 1] - before[bin]);
    }
    for bin in 0..BINS - 1 {
        masses[bin] += spill * (before[bin + 1] - before[bin]);
    }
}
