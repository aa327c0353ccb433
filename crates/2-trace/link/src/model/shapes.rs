//! The gaps of a whole process, which steps with little evidence of their own lean on.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::gaps::{BINS, Gaps, Masses, log_uniform};
use super::plans::Trigger;

/// For times that could be anything, such as the duration of a request that makes no call.
pub static WIDE: LazyLock<Masses> = LazyLock::new(|| log_uniform(&[(0.98, 2e4, 1e9), (0.02, 0.0, 1e11)]));
/// The tails matter: a process first met with a short-tailed prior settles on a wrong plan.
pub static REACTION_PRIOR: LazyLock<Masses> =
    LazyLock::new(|| log_uniform(&[(0.8, 1e4, 2e6), (0.15, 2e6, 6e7), (0.05, 0.0, 1e11)]));
static SIBLING_PRIOR: LazyLock<Masses> =
    LazyLock::new(|| log_uniform(&[(0.85, 2e3, 4e5), (0.12, 4e5, 2e7), (0.03, 0.0, 1e11)]));

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shapes {
    /// From an input to the message that it sets off.
    pub reaction: Gaps,
    /// From one message to the next of the same burst.
    pub sibling: Gaps,
    #[serde(skip)]
    masses: [Counts<BINS>; 2],
    /// The median reaction, and a quick one, and an early one between them.
    #[serde(skip)]
    pub typical_ns: f32,
    #[serde(skip)]
    pub quick_ns: f32,
    #[serde(skip)]
    pub early_ns: f32,
}

impl Shapes {
    pub fn masses(&self, trigger: Trigger) -> &Masses {
        &self.masses[usize::from(!trigger.is_input())].0
    }

    pub fn fit(&mut self, kept: f32) {
        self.masses =
            [(&mut self.reaction, &REACTION_PRIOR), (&mut self.sibling, &SIBLING_PRIOR)].map(|(gaps, prior)| {
                // The prior never fades below a hundredth, so that a sudden long gap stays possible.
                let masses = gaps.fit(prior, (0.01 * gaps.counts.total()).max(10.0));
                gaps.fade(kept);
                Counts(masses)
            });
        [self.quick_ns, self.early_ns, self.typical_ns] = [0.2, 0.3, 0.5].map(|it| self.reaction.quantile_ns(it));
    }
}
