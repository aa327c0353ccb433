//! When one input is likely to have been served, given its neighbours.
//!
//! This is the innermost loop of the search, so a forecast is a few row numbers into flat tables, and has no branch.

use super::gaps::{self, BINS, Masses};
use super::lag::{LEVELS, NEIGHBOURS, SIDE_KERNELS};

/// Offsets from a neighbour's time have two bins an octave, up to a quarter of a second, for each sign.
pub const OFFSET_BINS: usize = 32;
/// Of each side's mixture: one for each neighbour, then one for none of them.
pub const PARTS: usize = NEIGHBOURS + 1;
/// The unaided row of a side on which nothing is known.
const POOLED_ROW: usize = 2 * LEVELS;
/// A doubted forecast has too small a share of a weight to raise it by much.
const DOUBTED_RATIO_MAX: f32 = 1.5;

/// The fitted lag model, per nanosecond. The numbers of rows are powers of two, so that a mask checks an index.
#[derive(Clone)]
pub struct Densities {
    pub kernels: [[f32; 2 * OFFSET_BINS]; (2 * SIDE_KERNELS).next_power_of_two()],
    pub unaided: [[f32; BINS]; (POOLED_ROW + 1).next_power_of_two()],
}

impl Default for Densities {
    fn default() -> Self {
        Densities { kernels: [[0.0; _]; _], unaided: [[0.0; _]; _] }
    }
}

impl Densities {
    pub fn set_pooled(&mut self, pooled: &Masses) {
        self.unaided[POOLED_ROW] = std::array::from_fn(|bin| pooled[bin] / gaps::bin_width_ns(bin));
    }
}

/// The mixture for one input: the parts of its earlier side, then those of its later one.
#[derive(Clone, Copy)]
pub struct Blend {
    pub shares: [[f32; PARTS]; 2],
    /// Counted from the input's own arrival.
    served_ns: [f32; 2 * PARTS],
    pub rows: [u8; 2 * PARTS],
    pub regimes: [u8; 2],
    earliest_ns: f32,
    latest_ns: f32,
}

impl Blend {
    /// Of an input with no known neighbour.
    pub const UNAIDED: Blend = {
        let (mut shares, mut rows) = ([0.0; PARTS], [0; 2 * PARTS]);
        (shares[NEIGHBOURS], rows[NEIGHBOURS], rows[PARTS + NEIGHBOURS]) = (1.0, POOLED_ROW as u8, POOLED_ROW as u8);
        Blend { shares: [shares; 2], served_ns: [0.0; _], rows, regimes: [0; 2], earliest_ns: f32::MAX, latest_ns: 0.0 }
    };

    #[inline(always)]
    pub fn set_neighbour(&mut self, part: usize, row: usize, served_ns: f32, has_waited_with: bool) {
        (self.rows[part], self.served_ns[part]) = (row as u8, served_ns);
        self.earliest_ns = if served_ns < self.earliest_ns { served_ns } else { self.earliest_ns };
        let shared_ns = served_ns * f32::from(has_waited_with);
        self.latest_ns = if shared_ns > self.latest_ns { shared_ns } else { self.latest_ns };
    }

    pub fn knows(&self, side: usize) -> bool {
        usize::from(self.rows[side * PARTS + NEIGHBOURS]) != POOLED_ROW
    }
}

pub struct Forecast<'a> {
    pub(super) densities: &'a Densities,
    pub(super) blend: Blend,
    pub(super) own_ns: f32,
    /// Forecasts for its time have told nothing, so it must not rule any gap out.
    pub is_doubted: bool,
}

impl Forecast<'_> {
    /// No earlier input near it is believed to have been answered.
    pub fn is_unaided(&self) -> bool {
        !self.blend.knows(0)
    }

    /// The earliest that a neighbour was served.
    pub fn earliest_ns(&self) -> f32 {
        if self.is_doubted { 0.0 } else { self.blend.earliest_ns.min(self.blend.latest_ns) }
    }

    /// The latest that a neighbour was served, of those that could have waited with the input.
    pub fn latest_ns(&self) -> f32 {
        self.blend.latest_ns
    }

    /// By side: the density that each part of the mixture gives to this gap, and the bin that it used.
    #[inline(always)]
    pub(super) fn parts(&self, gap_ns: f32) -> [[(f32, usize); PARTS]; 2] {
        let (Densities { kernels, unaided }, blend) = (self.densities, &self.blend);
        let offset_bins = self.offset_bins(gap_ns);
        let mut parts = [[(0.0, 0); PARTS]; 2];
        for (part, share) in blend.shares.as_flattened().iter().enumerate() {
            let row = usize::from(blend.rows[part]);
            parts[part / PARTS][part % PARTS] = if part % PARTS == NEIGHBOURS {
                (share * unaided[row % unaided.len()][gaps::bin(gap_ns)], gaps::bin(gap_ns))
            } else {
                let bin = offset_bins[part] as usize % (2 * OFFSET_BINS);
                (share * kernels[row % kernels.len()][bin], bin)
            };
        }
        parts
    }

    #[inline(always)]
    fn offset_bins(&self, gap_ns: f32) -> [u32; 2 * PARTS] {
        let last_bin_ns = gaps::bin_start_ns(2 * OFFSET_BINS - 1);
        let mut bins = [0; 2 * PARTS];
        for (bin, served_ns) in bins.iter_mut().zip(self.blend.served_ns) {
            // A neighbour that loses its message to this input would take this input's in exchange.
            let is_same_message = (gap_ns - served_ns).abs() <= 1e-6 * gap_ns;
            let offset_ns = gap_ns - if is_same_message { self.own_ns } else { served_ns };
            let length_ns = if offset_ns.abs() < last_bin_ns { offset_ns.abs() } else { last_bin_ns };
            *bin = gaps::unbounded_bin(length_ns) / 2 + (offset_ns.to_bits() >> 31) * OFFSET_BINS as u32;
        }
        bins
    }

    /// How much likelier the neighbours make this gap than it is in general.
    pub fn ratio(&self, gap_ns: f32) -> f32 {
        let [earlier, later] = self.parts(gap_ns);
        let density = |[a, b, c, d]: [(f32, usize); PARTS]| (a.0 + b.0) + (c.0 + d.0);
        // Each pair of neighbours is scored from both its ends, hence the root.
        (density(earlier) * density(later)).sqrt() / self.densities.unaided[POOLED_ROW][gaps::bin(gap_ns)]
    }

    /// A cheap bound that `ratio` seldom exceeds.
    pub fn ratio_max(&self, gap_ns: f32) -> f32 {
        if self.is_doubted {
            DOUBTED_RATIO_MAX
        } else if gap_ns > 2.0 * self.blend.latest_ns {
            0.7
        } else {
            30.0
        }
    }
}
