//! Turns beliefs into the share of such links that are right.
//!
//! The two agree until doubt is widespread. Then searches miss rivals and the plans themselves may be wrong, which
//! spoils sure links as well as unsure ones. The rates below were fitted to simulated processes with little signal.
//! What they leave is measured by the `mock`, where it can be.

use super::haze::Haze;

const DOUBT_HARMLESS: f32 = 0.1;
// For each unit of doubt beyond that.
const POWER_RATE: f32 = 0.6;
const DISCOUNT_RATE: f32 = 0.5;
/// In a haze, searches allow for the paths that they miss. Beliefs hold until the doubt is such that plans are
/// seldom right, and are halved at this much.
const HAZY_HALVING_DOUBT: f32 = 0.65;

const DOUBT_LINKS_MIN: f32 = 100.0;
const DOUBT_MEMORY_LINKS: f32 = 1000.0;

const STEPS: usize = 8;
const CORRECTION_MEMORY_LINKS: f32 = 1000.0;
const CORRECTION_PRIOR_LINKS: f32 = 30.0;

#[derive(Default)]
pub struct Calibration {
    /// A moving average over the last thousand links or so.
    doubt: f32,
    links: f32,
    pub correction: Correction,
}

/// For confidences at each of a few even steps: fading sums of the links seen, and of by how much they beat them.
#[derive(Default)]
pub struct Correction([(f32, f32); STEPS + 1]);

impl Correction {
    /// The two steps around a confidence, each with its share.
    fn around(confidence: f32) -> [(usize, f32); 2] {
        let place = confidence.clamp(0.0, 1.0) * STEPS as f32;
        let below = (place as usize).min(STEPS - 1);
        [(below, below as f32 + 1.0 - place), (below + 1, place - below as f32)]
    }

    pub fn observe(&mut self, confidence: f32, was_right: bool) {
        for (step, share) in Self::around(confidence) {
            let ((links, excess), kept) = (&mut self.0[step], 1.0 - share / CORRECTION_MEMORY_LINKS);
            (*links, *excess) = (kept * *links + share, kept * *excess + share * (f32::from(was_right) - confidence));
        }
    }

    fn apply(&self, confidence: f32) -> f32 {
        let change = |(step, share): (usize, f32)| share * self.0[step].1 / (self.0[step].0 + CORRECTION_PRIOR_LINKS);
        let changed = confidence + Self::around(confidence).map(change).iter().sum::<f32>();
        changed.clamp(0.1 * confidence, 0.9 + 0.1 * confidence)
    }
}

impl Calibration {
    pub fn observe(&mut self, belief: f32) {
        self.links = DOUBT_MEMORY_LINKS.min(self.links + 1.0);
        self.doubt += (1.0 - belief - self.doubt) / self.links.max(DOUBT_LINKS_MIN);
    }

    pub fn doubt(&self) -> f32 {
        self.doubt
    }

    pub fn confidence(&self, belief: f32, haze: Haze) -> f32 {
        self.correction.apply(self.discounted(belief, haze))
    }

    fn discounted(&self, belief: f32, haze: Haze) -> f32 {
        if haze.is_thick {
            return belief / (1.0 + (self.doubt / HAZY_HALVING_DOUBT).powi(4));
        }
        let excess = self.doubt - DOUBT_HARMLESS;
        if excess <= 0.0 {
            return belief;
        }
        belief.powf(1.0 + POWER_RATE * excess) * (1.0 - DISCOUNT_RATE * excess)
    }
}
