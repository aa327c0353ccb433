//! The formulas that turn signs into probabilities.
//!
//! There are a few ways of being wrong, and their odds add up. The log of each way's odds is a sum of signs, with weights
//! that are never negative. So no sign can add to a link's trust or to a request's confidence, on whatever input.
//!
//! That is too stiff for a link's confidence: it was too modest in every crowd that went well, and too bold in those that did
//! not. So a network with one hidden layer shifts the log odds of the trust. Its units saturate, which bounds the shift.

pub const WAYS: usize = 8;
pub const UNITS: usize = 16;

/// Weighted sums of signs.
#[derive(Clone, Copy)]
pub struct Sums<const COUNT: usize>(pub [f32; COUNT]);

pub type LogOdds = Sums<WAYS>;
pub type Units = Sums<UNITS>;

impl<const COUNT: usize> Sums<COUNT> {
    pub fn plus<const SIGNS: usize>(mut self, signs: [f32; SIGNS], weights: &[[f32; COUNT]; SIGNS]) -> Self {
        for (sign, weights) in signs.into_iter().zip(weights) {
            self.0.iter_mut().zip(weights).for_each(|(sum, weight)| *sum += sign * weight);
        }
        self
    }
}

impl LogOdds {
    /// That none of the ways occurs. A sign that is not a number gives none.
    pub fn probability(self) -> f32 {
        (1.0 / (1.0 + self.0.into_iter().map(f32::exp).sum::<f32>())).max(0.0)
    }
}

impl Units {
    /// Each unit moves the log odds against a link by up to its own of the `shifts`, either way.
    pub fn calibrate(self, trust: f32, shifts: &[f32; UNITS]) -> f32 {
        let shift: f32 = self.0.iter().zip(shifts).map(|(sum, shift)| shift * sum / (1.0 + sum * sum).sqrt()).sum();
        (trust / (trust + (1.0 - trust) * shift.exp())).max(0.0)
    }
}
