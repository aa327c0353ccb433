//! What the size of a call says of its request.
//!
//! Two steps that call one method often send different amounts. And a call that passes on an id grows with the request that
//! brought it. Sizes count only by their last bits, since it is their being equal that matters.

use super::graph::Request;
use crate::share::Share;

const SIZES: usize = 16;
const CELLS: usize = 64;
/// How many calls' worth of "no difference" a cell starts with, and how many it remembers.
const CELL_PRIOR: f32 = 12.0;
const CELL_MEMORY_CALLS: f32 = 500.0;
const MEMORY_CALLS: f32 = 2000.0;
/// Echoes that have turned false are forgotten at once.
const GAIN_MIN: f32 = -0.3;
const GAIN_MEMORY_CALLS: f32 = 20.0;
/// A size never rules a request out, since a deploy may change it.
const RATIO_MIN: f32 = 0.05;

/// Fading counts of calls by their sizes.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    counts: [f32; SIZES],
    all: f32,
}

impl Sizes {
    pub fn add(&mut self, size: u32, weight: f32) {
        self.counts[size as usize % SIZES] += weight;
        self.all += weight;
        if self.all > MEMORY_CALLS {
            self.fade(0.5);
        }
    }

    pub fn fade(&mut self, kept: f32) {
        self.counts.iter_mut().chain([&mut self.all]).for_each(|it| *it = if *it > 1e-6 { *it * kept } else { 0.0 });
    }

    /// One over the share of a size.
    pub fn rarity(&self, size: u32) -> f32 {
        (self.all + 1.0) / (self.counts[size as usize % SIZES] + 1.0)
    }

    /// How much commoner a size is here than in its class, where it has this `rarity`.
    pub fn ratio(&self, size: u32, rarity: f32) -> f32 {
        ((self.counts[size as usize % SIZES] + 1.0) * rarity / (self.all + rarity)).max(RATIO_MIN)
    }
}

/// For one class, by a request's method and by how much a call exceeds it: the calls that were that request's, and those that
/// were another's of the same method.
#[derive(Clone, Default)]
pub struct Echoes {
    cells: Vec<[f32; 2]>,
    /// For each of the latest calls, in nats: what the cells said for its owner.
    gain: Share,
}

fn cell(request: &Request, size: u32) -> usize {
    size.wrapping_sub(request.size).wrapping_add(11 * u32::from(request.method)) as usize % CELLS
}

impl Echoes {
    pub fn learn(&mut self, size: u32, [owner, other]: [&Request; 2]) {
        self.gain.add_fading(1.0, self.fit(owner, size).ln(), GAIN_MEMORY_CALLS);
        if self.gain.leaning_on(0.0, 1.0) < GAIN_MIN {
            *self = Echoes::default();
        }
        self.cells.resize(CELLS, [0.0; 2]);
        for (side, request) in [owner, other].into_iter().enumerate() {
            let counts = &mut self.cells[cell(request, size)];
            *counts = counts.map(|count| (count * (1.0 - 1.0 / CELL_MEMORY_CALLS)).max(1e-6));
            counts[side] += 1.0;
        }
    }

    /// What its size says of a call's being this request's.
    #[inline]
    pub fn fit(&self, request: &Request, size: u32) -> f32 {
        let ratio = |[own, other]: &[f32; 2]| ((own + CELL_PRIOR) / (other + CELL_PRIOR)).max(RATIO_MIN);
        self.cells.get(cell(request, size)).filter(|_| size != 0).map_or(1.0, ratio)
    }
}
