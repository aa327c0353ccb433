//! The delay that a process's inputs share.
//!
//! Inputs that come together are served together: in turn by an event loop, in reversed runs by Go's scheduler, in a heap
//! after a collector's pause. So an output most likely answers an input next to one that a neighbouring output answers.
//! Each core works through a run of its own, so that is a mixture over several neighbours. Its other parts are "as far
//! behind as usual beside such a neighbour" and "as usual for the class". Where order says nothing, the last takes all.
//!
//! Distances are counted in inputs, so the model holds when the process changes speed. But inputs that are far apart in time
//! are answered in turn by any process, and the gaps say that already. So the mixture counts only as far as it has proved to
//! foresee more than they do.

use serde::{Deserialize, Serialize};

use super::coarse;
use super::graph::{FUTURE, Graph, NodeId, PAST};
use super::plans::Class;
use crate::approximate::{exp, ln};

/// On each side, and among how many nodes they are sought.
const NEIGHBOURS: usize = 3;
const LAG_REACH: NodeId = 12;
/// The last counts from the newest input.
const PARTS: usize = NEIGHBOURS + 1;
/// Of how far behind a neighbour is.
const LEVELS: usize = 5;
const DISTANCES: usize = 32;
/// Most runtimes serve the oldest input first.
const IN_TURN_PRIOR: f32 = 0.7;
const PRIOR_OUTPUTS: f32 = 10.0;
const LAG_MEMORY: f32 = 1000.0;
const ANSWERED_MIN: f32 = 0.25;
const RATIO_MAX: f32 = 1000.0;
const TRUST_RATE: f32 = 0.05;
const TRUST_MEMORY: f32 = 3000.0;
const UNAIDED_MIN: f32 = 0.01;

/// The input that an output likely answers, or zero, from the beliefs in its edges' inputs.
#[inline]
pub fn answered_input(edges: impl Iterator<Item = (u32, f32)>) -> u32 {
    let mut best = (0, 0.0);
    for (input, belief) in edges.filter(|edge| edge.0 != 0) {
        let belief = belief + if input == best.0 { best.1 } else { 0.0 };
        best = if belief > best.1 { (input, belief) } else { best };
    }
    if best.1 > ANSWERED_MIN { best.0 } else { 0 }
}

/// Two bins an octave for each sign.
#[inline(always)]
fn bin(offset: i32) -> u32 {
    const FAR: f32 = f32::from_bits(1f32.to_bits() + ((DISTANCES as u32 - 1) << 22));
    let distance = (offset as f32).abs() + 1.0;
    let bits = if distance < FAR { distance } else { FAR }.to_bits();
    ((bits - 1f32.to_bits()) >> 22) + (offset as u32 >> 31) * DISTANCES as u32
}

fn width(bin: usize) -> f32 {
    (1 << (bin % DISTANCES / 2).saturating_sub(1)) as f32
}

/// A distribution of whole numbers.
#[derive(Clone, Serialize, Deserialize)]
struct Kernel {
    /// Each over its bin's width.
    #[serde(with = "coarse")]
    counts: [f32; 2 * DISTANCES],
    per_total: f32,
    /// The prior's share of positive numbers.
    forward: f32,
}

impl Kernel {
    fn new(forward: f32) -> Self {
        let mut kernel = Kernel { counts: [0.0; _], per_total: 1.0, forward };
        kernel.fade(0.0);
        kernel
    }

    /// Towards its prior.
    fn fade(&mut self, kept: f32) {
        let prior = (1.0 - kept) * PRIOR_OUTPUTS;
        for (bin, count) in self.counts.iter_mut().enumerate() {
            let sign = if bin < DISTANCES { self.forward } else { 1.0 - self.forward };
            *count = kept * *count + prior * sign * 0.2 * 0.8f32.powi((bin % DISTANCES) as i32) / width(bin);
        }
        self.per_total = (kept / self.per_total + prior).recip();
    }

    #[inline]
    fn chance(&self, bin: usize) -> f32 {
        self.counts[bin % (2 * DISTANCES)] * self.per_total
    }

    fn add(&mut self, bin: usize, weight: f32) {
        self.counts[bin] += weight / width(bin);
        self.per_total /= 1.0 + weight * self.per_total;
        if self.per_total * LAG_MEMORY < 1.0 {
            self.fade(0.7);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Habit {
    /// How many inputs have come since the one that is answered.
    behind: Kernel,
    /// By side and the nearest neighbour's level: counts of each part of the mixture, and last of none.
    parts: [[[f32; PARTS + 1]; LEVELS]; 2],
}

#[derive(Clone, Copy, Default)]
struct Side {
    /// The input that each part counts from, and its kernel.
    inputs: [u32; PARTS],
    kernels: [u8; PARTS],
    /// The input that it counts from if the output takes that one.
    exchanged: [u32; PARTS],
    /// Each over its kernel's total.
    shares: [f32; PARTS],
    unaided: f32,
    level: Option<usize>,
}

/// What its neighbours say of the input that one output answers.
#[derive(Clone, Copy, Default)]
pub struct Surroundings {
    sides: [Side; 2],
    class: usize,
    newest: u32,
    /// The power of the product of the sides' ratios.
    power: f32,
}

impl Surroundings {
    /// Differs if a neighbour has turned to another input. It is never zero.
    #[inline]
    pub fn digest(&self) -> u32 {
        let inputs = self.sides.iter().flat_map(|side| side.inputs).chain([self.sides[PAST].exchanged[0]]);
        inputs.fold(0, |hash: u32, input| (hash.rotate_left(5) ^ input).wrapping_mul(0x9e37_79b1)) | 1
    }

    #[inline]
    fn bin_behind(&self, input: u32) -> usize {
        bin(self.newest.wrapping_sub(input) as i32 & i32::MAX) as usize
    }

    /// A neighbour that lost its input to this output would take this one's in exchange.
    #[inline(always)]
    fn bins(&self, side: &Side, input: u32) -> [u32; PARTS] {
        let mut bins = [0; PARTS];
        for ((bin_of_part, from), exchanged) in bins.iter_mut().zip(side.inputs).zip(side.exchanged) {
            *bin_of_part = bin(input.wrapping_sub(if from == input { exchanged } else { from }) as i32);
        }
        bins
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Lag {
    kernels: Vec<Kernel>,
    /// By class.
    habits: Vec<Habit>,
    /// The power to which its ratios are raised, and the recent squares of what has moved that.
    trust: f32,
    variance: f32,
}

impl Default for Lag {
    fn default() -> Self {
        let priors = [0.5, IN_TURN_PRIOR, 1.0 - IN_TURN_PRIOR].map(Kernel::new);
        let kernel = |id: usize| {
            let is_last_part = id / LEVELS % PARTS == PARTS - 1;
            priors[if is_last_part { 0 } else { 1 + id / (PARTS * LEVELS) }].clone()
        };
        Lag { kernels: (0..2 * PARTS * LEVELS).map(kernel).collect(), habits: Vec::new(), trust: 0.0, variance: 0.0 }
    }
}

impl Lag {
    /// For an output that was sent after the `newest` input.
    pub fn around(&mut self, graph: &Graph, id: NodeId, class: Class, newest: u32) -> Surroundings {
        let (class, held) = (usize::from(class), graph.attached());
        if self.habits.len() <= class {
            self.habits.resize(class + 1, Habit { behind: Kernel::new(1.0), parts: [[[2.0; _]; _]; _] });
        }
        let before = (id.saturating_sub(LAG_REACH).max(held.start)..id).rev();
        let after = id + 1..held.end.min(id + 1 + LAG_REACH);
        let mut sides = [self.side(graph, before, PAST, class, newest), self.side(graph, after, FUTURE, class, newest)];
        for (side, own) in sides.iter_mut().zip([graph.nodes[id].input; 2]) {
            side.exchanged = if own == 0 { side.inputs } else { [own, own, own, newest] };
        }
        // The two sides say much the same, unless the order is strict.
        let power = if sides.iter().all(|side| side.level.is_some()) { self.trust.midpoint(1.0) } else { 1.0 };
        Surroundings { sides, class, newest, power }
    }

    #[inline]
    fn side(&self, graph: &Graph, ids: impl Iterator<Item = NodeId>, way: usize, class: usize, newest: u32) -> Side {
        let (mut side, mut count) = (Side { unaided: 1.0, ..Side::default() }, 0);
        let kernel = |part: usize, level: usize| ((way * PARTS + part) * LEVELS + level) as u8;
        for node in ids.map(|id| &graph.nodes[id]).filter(|node| node.input != 0).take(NEIGHBOURS) {
            let behind = node.sent.inputs.wrapping_sub(node.input);
            let level = [1, 4, 16, 64].into_iter().filter(|&least| behind > least).count();
            (side.inputs[count], side.kernels[count]) = (node.input, kernel(count, level));
            (side.level, count) = (side.level.or(Some(level)), count + 1);
        }
        let Some(level) = side.level else { return side };
        (side.inputs[NEIGHBOURS], side.kernels[NEIGHBOURS]) = (newest, kernel(PARTS - 1, level));
        let mut counts = self.habits[class].parts[way][level];
        counts[count..NEIGHBOURS].fill(0.0);
        let per_count = counts.iter().sum::<f32>().recip();
        side.shares = std::array::from_fn(|part| {
            counts[part] * per_count * self.kernels[usize::from(side.kernels[part])].per_total
        });
        side.unaided = (counts[PARTS] * per_count).max(UNAIDED_MIN);
        side
    }

    #[inline(always)]
    fn parts(&self, around: &Surroundings, side: &Side, input: u32) -> [f32; PARTS] {
        let bins = around.bins(side, input);
        std::array::from_fn(|part| {
            side.shares[part]
                * self.kernels[usize::from(side.kernels[part])].counts[bins[part] as usize % (2 * DISTANCES)]
        })
    }

    /// The logarithm of how much likelier the neighbours make it that the output answers this input.
    #[inline(always)]
    pub fn evidence(&self, around: &Surroundings, input: u32) -> f32 {
        if input == 0 {
            return 0.0;
        }
        let per_usual = self.habits[around.class].behind.chance(around.bin_behind(input)).recip();
        let mut product = 1.0;
        for side in around.sides.iter().filter(|side| side.level.is_some()) {
            let [a, b, c, d] = self.parts(around, side, input);
            let ratio = side.unaided + per_usual * ((a + b) + (c + d));
            product *= if ratio < RATIO_MAX { ratio } else { RATIO_MAX };
        }
        around.power * ln(product)
    }

    pub fn is_trusted(&self) -> bool {
        self.trust > 0.0
    }

    #[inline(always)]
    pub fn factor(&self, evidence: f32) -> f32 {
        exp(self.trust * evidence)
    }

    /// From how much more evidence there was for an output's believed input than for its foreseen one.
    pub fn learn_trust(&mut self, surprise: f32) {
        self.variance += surprise * surprise - self.variance / TRUST_MEMORY;
        self.trust = (self.trust + TRUST_RATE * surprise / (self.variance + 10.0).sqrt()).clamp(0.0, 1.0);
    }

    pub fn learn(&mut self, around: &Surroundings, input: u32, belief: f32) {
        let behind = around.bin_behind(input);
        let usual = self.habits[around.class].behind.chance(behind);
        self.habits[around.class].behind.add(behind, belief);
        for (way, side) in around.sides.iter().enumerate() {
            let Some(level) = side.level else { continue };
            let (parts, bins) = (self.parts(around, side, input), around.bins(side, input));
            let scale = belief / (parts.iter().sum::<f32>() + side.unaided * usual);
            let counts = &mut self.habits[around.class].parts[way][level];
            counts.iter_mut().for_each(|count| *count += (2.0 - *count) * belief / LAG_MEMORY);
            counts[PARTS] += scale * side.unaided * usual;
            for part in (0..PARTS).filter(|&part| parts[part] > 0.0) {
                counts[part] += scale * parts[part];
                self.kernels[usize::from(side.kernels[part])].add(bins[part] as usize, scale * parts[part]);
            }
        }
    }
}
