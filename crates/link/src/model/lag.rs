//! The delay that a process's inputs share.
//!
//! Inputs that arrive together are served together: in order by an event loop, in reversed runs by Go's scheduler, in a
//! heap after a collector's pause. So the time at which an input is served is predicted from its neighbours in order of
//! arrival, by a learned mixture of "close to when that neighbour was served" and "a gap like theirs".

use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::gaps::{self, BINS, Gaps, Masses};

/// How many neighbours are consulted on each side.
pub const NEIGHBOURS: usize = 3;
/// Gaps are classed two octaves at a time, from 128 µs up.
const LEVELS: usize = 6;
const FIRST_LEVEL_BINS: usize = 20;
/// A neighbour's class is its level if the two inputs could have waited together, and this if not.
const APART: usize = LEVELS;
/// Offsets from a neighbour's time have two bins an octave, up to a quarter of a second, for each sign.
const OFFSET_BINS: usize = 32;
const REGIMES: usize = (LEVELS + 1) * 2 * (NEIGHBOURS + 1);

/// Most runtimes serve their inputs in order of arrival.
const IN_ORDER_PRIOR: f32 = 0.9;

fn level(gap_ns: f32) -> usize {
    ((gaps::bin(gap_ns) + 8).saturating_sub(FIRST_LEVEL_BINS) / 8).min(LEVELS - 1)
}

fn offset_bin(offset_ns: f32) -> usize {
    (gaps::bin(offset_ns) / 2).min(OFFSET_BINS - 1) + if offset_ns < 0.0 { OFFSET_BINS } else { 0 }
}

fn offset_width_ns(bin: usize) -> f32 {
    // The last bin of each sign has no end, and so no density.
    match bin % OFFSET_BINS {
        last if last == OFFSET_BINS - 1 => f32::INFINITY,
        bin => 2.0 * gaps::bin_width_ns(2 * bin),
    }
}

/// How the inputs on one side of an input were served.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Side {
    known: u8,
    /// Which is the nearest of the input's own kind, from one; zero for none.
    kin: u8,
    nearest_level: u8,
    classes: [u8; NEIGHBOURS],
    /// Only the mean of several possible times is known.
    vague: [bool; NEIGHBOURS],
    /// Counted from the input's own arrival.
    served_ns: [f32; NEIGHBOURS],
}

impl Side {
    /// Adds the next neighbour out, and says whether there is room for another.
    pub fn push(&mut self, arrived_ns: f32, served_ns: f32, is_kin: bool, is_vague: bool) -> bool {
        let (place, gap_ns) = (usize::from(self.known), served_ns - arrived_ns);
        if place == 0 {
            self.nearest_level = level(gap_ns) as u8;
            self.classes = [APART as u8; NEIGHBOURS];
        }
        if gap_ns > arrived_ns.abs() {
            self.classes[place] = level(gap_ns) as u8;
        }
        self.served_ns[place] = served_ns;
        self.known += 1;
        self.vague[place] = is_vague;
        if is_kin && self.kin == 0 {
            self.kin = self.known;
        }
        place + 1 < NEIGHBOURS
    }

    /// The last place is kept for an input of the same kind, which may share a queue of its own.
    pub fn wants_kin(&self) -> bool {
        self.kin == 0 && usize::from(self.known) == NEIGHBOURS - 1
    }

    /// Vague neighbours share one set of kernels, wherever they stand.
    fn kernels(&self, place: usize) -> usize {
        if self.vague[place] { NEIGHBOURS } else { place }
    }

    fn regime(&self) -> usize {
        (usize::from(self.classes[0]) * 2 + usize::from(usize::from(self.classes[1]) == APART)) * (NEIGHBOURS + 1)
            + usize::from(self.kin)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Neighbourhood {
    pub sides: [Side; 2],
    /// When the input itself is now believed to have been served.
    pub own_ns: f32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Kernel {
    counts: Counts<{ 2 * OFFSET_BINS }>,
    #[serde(skip)]
    per_ns: Counts<{ 2 * OFFSET_BINS }>,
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
    fn forecast(&self, side: &Side) -> SideForecast<'_> {
        let shares = &self.mixtures[side.regime()].shares;
        let unaided = &self.unaided[usize::from(side.nearest_level)];
        let mut forecast = SideForecast { unaided, unaided_share: shares[NEIGHBOURS], near: [None; NEIGHBOURS] };
        for (place, near) in forecast.near.iter_mut().enumerate() {
            match self.kernels[side.kernels(place)].get(usize::from(side.classes[place])) {
                Some(kernel) => *near = Some((kernel, shares[place], side.served_ns[place])),
                None => forecast.unaided_share += shares[place],
            }
        }
        forecast
    }

    fn observe(&mut self, side: &Side, own_ns: f32, gap_ns: f32, belief: f32) {
        let parts = self.forecast(side).parts(own_ns, gap_ns, gaps::bin(gap_ns));
        let scale = belief / parts.iter().map(|(density, _)| density).sum::<f32>();
        for (place, (density, bin)) in parts.into_iter().enumerate().filter(|(_, (density, _))| *density > 0.0) {
            self.mixtures[side.regime()].counts.0[place] += density * scale;
            match (place < NEIGHBOURS).then(|| &mut self.kernels[side.kernels(place)]) {
                Some(kernels) => kernels[usize::from(side.classes[place])].counts.0[bin] += density * scale,
                None => self.unaided[usize::from(side.nearest_level)].counts.0[bin] += density * scale,
            }
        }
    }

    /// `later_share` is the prior probability of being served after a neighbour on this side.
    fn fit(&mut self, pooled: &Masses, later_share: f32, kept: f32) {
        for mixture in &mut self.mixtures {
            let prior = |place: usize| if place == NEIGHBOURS { 3.0 } else { 3.0 / NEIGHBOURS as f32 };
            let total = mixture.counts.total() + 6.0;
            mixture.shares = std::array::from_fn(|place| (mixture.counts.0[place] + prior(place)) / total);
            mixture.counts.fade(kept);
        }
        for kernels in &mut self.kernels {
            kernels.iter_mut().enumerate().for_each(|(level, kernel)| kernel.fit(level, later_share, kept));
        }
        for (level, unaided) in self.unaided.iter_mut().enumerate() {
            let alike = level_bins(level);
            let prior: Masses = std::array::from_fn(|bin| {
                0.7 * pooled[bin] + if alike.contains(&bin) { 0.3 / alike.len() as f32 } else { 0.0 }
            });
            unaided.fit(&prior, 20.0_f32.max(0.02 * unaided.counts.total()));
            unaided.counts.fade(kept);
        }
    }
}

/// The gap bins of a level and of the octave on either side.
fn level_bins(level: usize) -> std::ops::Range<usize> {
    let end = FIRST_LEVEL_BINS + 8 * level + 4;
    end - 16..if level == LEVELS - 1 { BINS - 24 } else { end }
}

impl Kernel {
    fn fit(&mut self, level: usize, later_share: f32, kept: f32) {
        // Before any evidence, an offset is anything from a few microseconds to the neighbour's own gap.
        let plausible = 3..(level_bins(level).end / 2 - 2).min(OFFSET_BINS - 1);
        let prior_weight = 20.0_f32.max(0.02 * self.counts.total());
        let total = self.counts.total() + prior_weight;
        for bin in 0..2 * OFFSET_BINS {
            let sign_share = if bin < OFFSET_BINS { later_share } else { 1.0 - later_share };
            let prior =
                if plausible.contains(&(bin % OFFSET_BINS)) { sign_share / plausible.len() as f32 } else { 0.0 };
            self.per_ns.0[bin] = (self.counts.0[bin] + prior_weight * prior) / total / offset_width_ns(bin);
        }
        self.counts.fade(kept);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lag {
    sides: [SideModel; 2],
}

impl Lag {
    pub fn forecast<'a>(&'a self, around: &Neighbourhood, pooled: &'a Gaps) -> Forecast<'a> {
        let side =
            |place: usize| (around.sides[place].known > 0).then(|| self.sides[place].forecast(&around.sides[place]));
        let latest_ns = around.sides.iter().flat_map(|side| side.served_ns).fold(0.0, f32::max);
        let known = around.sides.iter().flat_map(|side| &side.served_ns[..usize::from(side.known)]);
        let earliest_ns = known.copied().fold(latest_ns, f32::min);
        Forecast { earliest_ns, sides: [side(0), side(1)], own_ns: around.own_ns, pooled, latest_ns }
    }

    pub fn observe(&mut self, around: &Neighbourhood, gap_ns: f32, belief: f32) {
        for (model, side) in self.sides.iter_mut().zip(&around.sides).filter(|(_, side)| side.known > 0) {
            model.observe(side, around.own_ns, gap_ns, belief);
        }
    }

    pub fn fit(&mut self, pooled: &Masses, kept: f32) {
        let [earlier, later] = &mut self.sides;
        earlier.fit(pooled, IN_ORDER_PRIOR, kept);
        later.fit(pooled, 1.0 - IN_ORDER_PRIOR, kept);
    }
}

struct SideForecast<'a> {
    unaided: &'a Gaps,
    unaided_share: f32,
    /// For each neighbour that could have waited with the input: its kernel, its share and when it was served.
    near: [Option<(&'a Kernel, f32, f32)>; NEIGHBOURS],
}

impl SideForecast<'_> {
    /// The density that each part of the mixture gives to this gap, and the bins that it used.
    #[inline]
    fn parts(&self, own_ns: f32, gap_ns: f32, bin: usize) -> [(f32, usize); NEIGHBOURS + 1] {
        let mut parts = [(0.0, 0); NEIGHBOURS + 1];
        for (part, near) in parts.iter_mut().zip(&self.near) {
            let Some((kernel, share, served_ns)) = *near else { continue };
            // A neighbour that loses its message to this input would take this input's in exchange.
            let is_same_message = (gap_ns - served_ns).abs() <= 1e-6 * gap_ns;
            let offset = offset_bin(gap_ns - if is_same_message { own_ns } else { served_ns });
            *part = (share * kernel.per_ns.0[offset], offset);
        }
        parts[NEIGHBOURS] = (self.unaided_share * self.unaided.density(bin), bin);
        parts
    }
}

/// When one input is likely to have been served.
pub struct Forecast<'a> {
    sides: [Option<SideForecast<'a>>; 2],
    own_ns: f32,
    pooled: &'a Gaps,
    /// The earliest and the latest that a neighbour was served.
    pub earliest_ns: f32,
    pub latest_ns: f32,
}

impl Forecast<'_> {
    /// How much likelier the neighbours make this gap than it is in general.
    #[inline]
    pub fn ratio(&self, gap_ns: f32) -> f32 {
        let bin = gaps::bin(gap_ns);
        let pooled = self.pooled.density(bin);
        let mut product = 1.0;
        for side in &self.sides {
            product *= match side {
                Some(side) => side.parts(self.own_ns, gap_ns, bin).iter().map(|(density, _)| density).sum(),
                None => pooled,
            };
        }
        // Each pair of neighbours is scored from both its ends, hence the root.
        product.sqrt() / pooled
    }

    /// A cheap bound that `ratio` seldom exceeds.
    pub fn ratio_max(&self, gap_ns: f32) -> f32 {
        if gap_ns > 2.0 * self.latest_ns { 2.0 } else { 30.0 }
    }
}
