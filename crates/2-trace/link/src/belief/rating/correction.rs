//! By how much each level of confidence has been off, where the `mock` has measured that.

const STEPS: usize = 8;
const MEMORY_COUNT: f32 = 1000.0;
const PRIOR_COUNT: f32 = 30.0;

/// For confidences at each of a few even steps: fading sums of those seen, and of by how much they beat them.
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
            let ((count, excess), kept) = (&mut self.0[step], 1.0 - share / MEMORY_COUNT);
            (*count, *excess) = (kept * *count + share, kept * *excess + share * (f32::from(was_right) - confidence));
        }
    }

    pub fn is_measured(&self) -> bool {
        self.0.iter().any(|&(count, _)| count > PRIOR_COUNT)
    }

    pub fn apply(&self, confidence: f32) -> f32 {
        let change = |(step, share): (usize, f32)| share * self.0[step].1 / (self.0[step].0 + PRIOR_COUNT);
        let changed = confidence + Self::around(confidence).map(change).iter().sum::<f32>();
        changed.clamp(0.1 * confidence, 0.9 + 0.1 * confidence)
    }
}
