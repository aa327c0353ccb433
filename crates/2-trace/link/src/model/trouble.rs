//! What a request does after one of its calls fails.
//!
//! Failures are too rare in calm traffic to learn per plan, so they are learned per callee, from a prior. Whether to
//! retry is often decided where the call is made, so each method's own reactions take over as they are seen.

use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::gaps::{Gaps, Masses, log_uniform};
use super::hints::Hints;
use super::spells::Pace;
use super::{Method, sharpen};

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

impl Reaction {
    pub const ALL: [Reaction; 4] = [Reaction::Retry, Reaction::Abort, Reaction::AbortAfterJoin, Reaction::CarryOn];
}

const PRIOR_COUNTS: [f32; 4] = [0.7, 0.7, 0.3, 0.3];
const COUNT_MAX: f32 = 2000.0;
/// Further methods go by the reactions of all.
const HABITS_MAX: usize = 16;
/// How many reactions of its own a method needs to count as much as those of all.
const SHARED_REACTIONS_WEIGHT: f32 = 5.0;
const RARE_KNEE: f32 = 0.02;
const PROBABILITY_MIN: f32 = 1e-3;
const REACH_QUANTILE: f32 = 0.9;
/// A stall is expected to lengthen a back-off by up to this many bins, which counts as so many retries.
const STALL_BINS: usize = 6;
const STALL_PRIOR_WEIGHT: f32 = 30.0;

/// The reactions of one method's requests.
#[derive(Clone)]
struct Habit {
    method: Method,
    counts: Counts<4>,
    probabilities: [f32; 4],
}

/// The reactions to one attempt at one class of call.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trouble {
    counts: Counts<4>,
    pub backoff: Gaps,
    pub hints: Hints,
    #[serde(skip)]
    probabilities: [f32; 4],
    /// Not saved, since a few failures bring them back.
    #[serde(skip)]
    habits: Vec<Habit>,
    #[serde(skip)]
    reach_ns: f32,
    #[serde(skip)]
    pub typical_backoff_ns: f32,
    /// Hardly any retry comes sooner.
    #[serde(skip)]
    pub backoff_min_ns: f32,
    /// Back-offs that met a stall, kept apart so that they do not blur the others.
    #[serde(skip)]
    stalled: Option<Box<Pace>>,
}

impl Trouble {
    pub fn probability(&self, method: Method, reaction: Reaction) -> f32 {
        let habit = self.habits.iter().find(|habit| habit.method == method);
        habit.map_or(&self.probabilities, |habit| &habit.probabilities)[reaction as usize]
    }

    /// The gaps from a failure to its retry, and the longest usual one.
    pub fn retry_gaps(&self, is_stalled: bool) -> (&Gaps, f32) {
        let stalled = self.stalled.as_ref().filter(|pace| is_stalled && pace.reach_ns > 0.0);
        stalled.map_or((&self.backoff, self.reach_ns), |pace| (&pace.gaps, pace.reach_ns))
    }

    pub fn observe_backoff(&mut self, gap_ns: f32, is_stalled: bool, belief: f32) {
        let gaps = if is_stalled { &mut self.stalled.get_or_insert_default().gaps } else { &mut self.backoff };
        gaps.observe(gap_ns, belief);
    }

    pub fn observe(&mut self, method: Method, reaction: Reaction, belief: f32) {
        self.counts.0[reaction as usize] += belief;
        if self.habits.len() < HABITS_MAX && self.habits.iter().all(|habit| habit.method != method) {
            self.habits.push(Habit { method, counts: Counts::default(), probabilities: self.probabilities });
        }
        if let Some(habit) = self.habits.iter_mut().find(|habit| habit.method == method) {
            habit.counts.0[reaction as usize] += belief;
        }
    }

    pub fn fit(&mut self, reaction_masses: &Masses) {
        let total = self.counts.total() + PRIOR_COUNTS.iter().sum::<f32>();
        self.probabilities = std::array::from_fn(|place| (self.counts.0[place] + PRIOR_COUNTS[place]) / total);
        let kept = (COUNT_MAX / total).min(1.0);
        self.fit_backoffs(reaction_masses, kept);
        for Habit { counts, probabilities, .. } in &mut self.habits {
            let total = counts.total() + SHARED_REACTIONS_WEIGHT;
            let share = |place: usize| (counts.0[place] + SHARED_REACTIONS_WEIGHT * self.probabilities[place]) / total;
            *probabilities = std::array::from_fn(|place| sharpen(share(place), RARE_KNEE).max(PROBABILITY_MIN));
            counts.fade(kept);
        }
        self.hints.fit();
        self.hints.fade(kept);
        self.counts.fade(kept);
    }

    fn fit_backoffs(&mut self, reaction_masses: &Masses, kept: f32) {
        let mut prior = log_uniform(&[(0.6, 1e6, 1e9), (0.05, 1e9, 3e10)]);
        prior.iter_mut().zip(reaction_masses).for_each(|(mass, at_once)| *mass += 0.35 * at_once);
        let masses = self.backoff.fit(&prior, 3.0);
        self.backoff.fit_peak();
        self.typical_backoff_ns = self.backoff.quantile_ns(0.5);
        self.backoff_min_ns = 0.8 * self.backoff.quantile_ns(0.03);
        self.reach_ns = self.backoff.quantile_ns(REACH_QUANTILE);
        self.backoff.fade(kept);
        if let Some(stalled) = &mut self.stalled {
            let delayed = |bin: usize| masses[bin.saturating_sub(STALL_BINS)..=bin].iter().sum::<f32>();
            stalled.gaps.fit(&std::array::from_fn(|bin| delayed(bin) / (STALL_BINS + 1) as f32), STALL_PRIOR_WEIGHT);
            stalled.reach_ns = stalled.gaps.quantile_ns(REACH_QUANTILE);
            stalled.gaps.fade(kept);
        }
    }
}
