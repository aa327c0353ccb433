//! What a request does after one of its calls fails.
//!
//! Failures are too rare in calm traffic to learn per plan, so they are learned per callee, from a prior.

use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::gaps::{Gaps, Masses, log_uniform};
use super::hints::Hints;

/// Later attempts share the last one's reactions.
pub const ATTEMPTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reaction {
    Retry,
    /// The request fails at once.
    Abort,
    /// The request fails when its other calls have returned.
    AbortAfterJoin,
    CarryOn,
}

const PRIOR_COUNTS: [f32; 4] = [0.7, 0.7, 0.3, 0.3];
const COUNT_MAX: f32 = 2000.0;

/// The reactions to one attempt at one class of call.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trouble {
    counts: Counts<4>,
    pub backoff: Gaps,
    pub hints: Hints,
    #[serde(skip)]
    probabilities: [f32; 4],
    #[serde(skip)]
    pub reach_ns: f32,
}

impl Trouble {
    pub fn probability(&self, reaction: Reaction) -> f32 {
        self.probabilities[reaction as usize]
    }

    pub fn observe(&mut self, reaction: Reaction, gap_ns: f32, belief: f32) {
        self.counts.0[reaction as usize] += belief;
        if reaction == Reaction::Retry {
            self.backoff.observe(gap_ns, belief);
        }
    }

    pub fn fit(&mut self, reaction_masses: &Masses) {
        let total = self.counts.total() + PRIOR_COUNTS.iter().sum::<f32>();
        self.probabilities = std::array::from_fn(|place| (self.counts.0[place] + PRIOR_COUNTS[place]) / total);
        let mut prior = log_uniform(&[(0.6, 1e6, 1e9), (0.05, 1e9, 3e10)]);
        prior.iter_mut().zip(reaction_masses).for_each(|(mass, at_once)| *mass += 0.35 * at_once);
        self.backoff.fit(&prior, 3.0);
        self.backoff.fit_peak();
        self.reach_ns = self.backoff.quantile_ns(0.9);
        let kept = (COUNT_MAX / total).min(1.0);
        self.hints.fit();
        self.hints.fade(kept);
        self.counts.fade(kept);
        self.backoff.fade(kept);
    }
}
