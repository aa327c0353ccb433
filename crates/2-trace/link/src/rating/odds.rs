//! The formula that turns signs into a probability.
//!
//! There are a few ways of being wrong, and their odds add up. The log of each way's odds is a sum of signs, with weights
//! that are never negative. So no sign can make a link surer, on whatever input.

use crate::approximate::exp;

pub const WAYS: usize = 8;

/// For each way.
#[derive(Clone, Copy)]
pub struct LogOdds(pub [f32; WAYS]);

impl LogOdds {
    pub fn plus<const SIGNS: usize>(mut self, signs: [f32; SIGNS], weights: &[[f32; WAYS]; SIGNS]) -> Self {
        for (sign, weights) in signs.into_iter().zip(weights) {
            self.0.iter_mut().zip(weights).for_each(|(sum, weight)| *sum += sign * weight);
        }
        self
    }

    /// That none of the ways occurs. A sign that is not a number gives none.
    pub fn probability(self) -> f32 {
        let mut odds = self.0;
        odds.iter_mut().for_each(|it| *it = exp(*it));
        (1.0 / (1.0 + odds.into_iter().sum::<f32>())).max(0.0)
    }
}
