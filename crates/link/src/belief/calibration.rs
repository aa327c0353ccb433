//! Turns beliefs into the share of such links that are right.
//!
//! The two agree until doubt is widespread. Then searches miss rivals and the plans themselves may be wrong, which
//! spoils sure links as well as unsure ones. The rates below were fitted to simulated processes with little signal.

use super::haze::Haze;

const DOUBT_HARMLESS: f32 = 0.1;
/// In a haze, searches allow for the paths that they miss.
const HAZY_DOUBT_HARMLESS: f32 = 0.2;
// For each unit of doubt beyond that.
const POWER_RATE: f32 = 0.6;
const DISCOUNT_RATE: f32 = 0.5;
/// Firm bids make beliefs surer, whether or not the plan is right.
const HAZY_DISCOUNT_RATE: f32 = 1.2;

#[derive(Default)]
pub struct Calibration {
    /// A moving average over the last thousand links or so.
    doubt: f32,
}

impl Calibration {
    pub fn observe(&mut self, belief: f32) {
        self.doubt += 1e-3 * (1.0 - belief - self.doubt);
    }

    pub fn confidence(&self, belief: f32, haze: Haze) -> f32 {
        let excess = self.doubt - if haze.is_thick { HAZY_DOUBT_HARMLESS } else { DOUBT_HARMLESS };
        if excess <= 0.0 {
            return belief;
        }
        let discount_rate = if haze.is_thick { HAZY_DISCOUNT_RATE } else { DISCOUNT_RATE };
        belief.powf(1.0 + POWER_RATE * excess) * (1.0 - discount_rate * excess)
    }
}
