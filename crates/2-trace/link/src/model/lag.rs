//! The delay that a process's inputs share.
//!
//! Inputs that arrive together are served together: in order by an event loop, in reversed runs by Go's scheduler, in a
//! heap after a collector's pause. So the time at which an input is served is predicted from its neighbours in order of
//! arrival, by a learned mixture of "close to when that neighbour was served" and "a gap like theirs".

use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::forecast::{Blend, Densities, Forecast, OFFSET_BINS, PARTS};
use super::gaps::{self, BINS, Gaps, Masses};

/// How many neighbours are consulted on each side.
pub const NEIGHBOURS: usize = 3;
/// Gaps are classed two octaves at a time, from 128 µs up.
pub(super) const LEVELS: usize = 6;
const FIRST_LEVEL_BINS: usize = 20;
/// A neighbour's class is its level if the two inputs could have waited together, and this if not.
const APART: usize = LEVELS;
const REGIMES: usize = (LEVELS + 1) * 2 * (NEIGHBOURS + 1);
/// Vague neighbours share one set of kernels, wherever they stand.
pub(super) const SIDE_KERNELS: usize = (NEIGHBOURS + 1) * LEVELS;

/// Most runtimes serve their inputs in order of arrival.
const IN_ORDER_PRIOR: f32 = 0.9;

pub fn level(gap_ns: f32) -> u8 {
    ((gaps::bin(gap_ns) + 8).saturating_sub(FIRST_LEVEL_BINS) / 8).min(LEVELS - 1) as u8
}

fn offset_width_ns(bin: usize) -> f32 {
    // The last bin of each sign has no end, and so no density.
    match bin % OFFSET_BINS {
        last if last == OFFSET_BINS - 1 => f32::INFINITY,
        bin => 2.0 * gaps::bin_width_ns(2 * bin),
    }
}

/// An input near another in order of arrival. Its times are counted from that other's arrival.
#[derive(Clone, Copy)]
pub struct Neighbour {
    pub arrived_ns: f32,
    pub gap_ns: f32,
    pub level: u8,
    /// It is of the same kind, and may share a queue with the other.
    pub is_kin: bool,
    /// Only the mean of several possible gaps is known.
    pub is_vague: bool,
}

impl Neighbour {
    fn class(&self) -> usize {
        if self.gap_ns > self.arrived_ns.abs() { usize::from(self.level) } else { APART }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Kernel {
    counts: Counts<{ 2 * OFFSET_BINS }>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Mixture {
    /// One for each neighbour, then one for none of them.
    counts: Counts<{ NEIGHBOURS + 1 }>,
    #[serde(skip)]
    shares: [f32; NEIGHBOURS + 1],
}

#[derive(Clone, Serialize, Deserialize)]
struct SideModel {
    mixtures: Vec<Mixture>,
    /// By neighbour and its level.
    kernels: [[Kernel; LEVELS]; NEIGHBOURS + 1],
    /// By the nearest neighbour's level.
    unaided: [Gaps; LEVELS],
}

impl Default for SideModel {
    fn default() -> Self {
        let (kernels, unaided) = Default::default();
        SideModel { mixtures: vec![Mixture::default(); REGIMES], kernels, unaided }
    }
}

impl SideModel {
    /// `later_share` is the prior probability of being served after a neighbour on this side.
    fn fit(&mut self, pooled: &Masses, later_share: f32, kept: f32, side: usize, densities: &mut Densities) {
        for mixture in &mut self.mixtures {
            let prior = |place: usize| if place == NEIGHBOURS { 3.0 } else { 3.0 / NEIGHBOURS as f32 };
            let total = mixture.counts.total() + 6.0;
            mixture.shares = std::array::from_fn(|place| (mixture.counts.0[place] + prior(place)) / total);
            mixture.counts.fade(kept);
        }
        for (row, kernel) in self.kernels.as_flattened_mut().iter_mut().enumerate() {
            densities.kernels[side * SIDE_KERNELS + row] = kernel.fit(row % LEVELS, later_share, kept);
        }
        for (level, unaided) in self.unaided.iter_mut().enumerate() {
            let alike = level_bins(level);
            let prior: Masses = std::array::from_fn(|bin| {
                0.7 * pooled[bin] + if alike.contains(&bin) { 0.3 / alike.len() as f32 } else { 0.0 }
            });
            unaided.fit(&prior, 20.0_f32.max(0.02 * unaided.counts.total()));
            unaided.counts.fade(kept);
            densities.unaided[side * LEVELS + level] = std::array::from_fn(|bin| unaided.density(bin));
        }
    }
}

/// The gap bins of a level and of the octave on either side.
fn level_bins(level: usize) -> std::ops::Range<usize> {
    let end = FIRST_LEVEL_BINS + 8 * level + 4;
    end - 16..if level == LEVELS - 1 { BINS - 24 } else { end }
}

impl Kernel {
    fn fit(&mut self, level: usize, later_share: f32, kept: f32) -> [f32; 2 * OFFSET_BINS] {
        // Before any evidence, an offset is anything from a few microseconds to the neighbour's own gap.
        let plausible = 3..(level_bins(level).end / 2 - 2).min(OFFSET_BINS - 1);
        let prior_weight = 20.0_f32.max(0.02 * self.counts.total());
        let total = self.counts.total() + prior_weight;
        let per_ns = std::array::from_fn(|bin| {
            let sign_share = if bin < OFFSET_BINS { later_share } else { 1.0 - later_share };
            let prior =
                if plausible.contains(&(bin % OFFSET_BINS)) { sign_share / plausible.len() as f32 } else { 0.0 };
            (self.counts.0[bin] + prior_weight * prior) / (total * offset_width_ns(bin))
        });
        self.counts.fade(kept);
        per_ns
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lag {
    sides: [SideModel; 2],
    #[serde(skip)]
    densities: Box<Densities>,
}

impl Lag {
    /// Mixes in the neighbours on one side of an input, nearest first.
    #[inline(always)]
    pub fn blend(&self, side: usize, neighbours: impl Iterator<Item = Neighbour>, blend: &mut Blend) {
        let (mut classes, mut kin) = ([APART; NEIGHBOURS], 0);
        for (place, neighbour) in (0..NEIGHBOURS).zip(neighbours) {
            let set = if neighbour.is_vague { NEIGHBOURS } else { place };
            let row = side * SIDE_KERNELS + set * LEVELS + usize::from(neighbour.level);
            classes[place] = neighbour.class();
            let served_ns = neighbour.arrived_ns + neighbour.gap_ns;
            blend.set_neighbour(side * PARTS + place, row, served_ns, classes[place] != APART);
            kin = if kin == 0 && neighbour.is_kin { place + 1 } else { kin };
            if place == 0 {
                blend.rows[side * PARTS + NEIGHBOURS] = (side * LEVELS) as u8 + neighbour.level;
            }
        }
        if !blend.knows(side) {
            return;
        }
        let regime = (classes[0] * 2 + usize::from(classes[1] == APART)) * (NEIGHBOURS + 1) + kin;
        let mut shares = self.sides[side].mixtures[regime].shares;
        for place in 0..NEIGHBOURS {
            let unused = shares[place] * f32::from(classes[place] == APART);
            (shares[place], shares[NEIGHBOURS]) = (shares[place] - unused, shares[NEIGHBOURS] + unused);
        }
        (blend.shares[side], blend.regimes[side]) = (shares, regime as u8);
    }

    /// `own_ns` is when the input itself is now believed to have been served.
    pub fn forecast(&self, blend: Blend, own_ns: f32) -> Forecast<'_> {
        Forecast { densities: &self.densities, blend, own_ns, is_doubted: false }
    }

    pub fn observe(&mut self, blend: Blend, own_ns: f32, gap_ns: f32, belief: f32) {
        let parts = self.forecast(blend, own_ns).parts(gap_ns);
        for (side, (model, parts)) in
            self.sides.iter_mut().zip(parts).enumerate().filter(|(side, _)| blend.knows(*side))
        {
            let scale = belief / parts.iter().map(|(density, _)| density).sum::<f32>();
            for (place, (density, bin)) in parts.into_iter().enumerate().filter(|(_, (density, _))| *density > 0.0) {
                let row = usize::from(blend.rows[side * PARTS + place]);
                model.mixtures[usize::from(blend.regimes[side])].counts.0[place] += density * scale;
                if place < NEIGHBOURS {
                    model.kernels.as_flattened_mut()[row % SIDE_KERNELS].counts.0[bin] += density * scale;
                } else {
                    model.unaided[row % LEVELS].counts.0[bin] += density * scale;
                }
            }
        }
    }

    pub fn fit(&mut self, pooled: &Masses, kept: f32) {
        let [earlier, later] = &mut self.sides;
        earlier.fit(pooled, IN_ORDER_PRIOR, kept, 0, &mut self.densities);
        later.fit(pooled, 1.0 - IN_ORDER_PRIOR, kept, 1, &mut self.densities);
        self.densities.set_pooled(pooled);
    }
}
