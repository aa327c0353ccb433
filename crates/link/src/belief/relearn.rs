//! Notices that the plans no longer fit, as after a deploy, and has them learned afresh.
//!
//! A few changed steps are found by searching more widely. When most change in a crowded process, no true path is
//! found, and wrong ones keep the old plans alive. A slowdown also spreads doubt, but there the plans must be kept.

/// Links were sure if fewer than the first share was in doubt, and the plans have failed if more than the second is.
const CALM_DOUBT_MAX: f32 = 0.06;
const FAILED_DOUBT_MIN: f32 = 0.45;
const FAILED_ROUNDS: u8 = 4;
/// Gaps this many times the calm ones show a slowdown.
const SLOWED_FACTOR: f32 = 2.5;

#[derive(Default)]
pub struct Relearning {
    /// The typical gap when links were last sure. Plans are given up only once for each such time.
    calm_gap_ns: Option<f32>,
    failed_rounds: u8,
}

impl Relearning {
    /// Call it once a round.
    pub fn is_due(&mut self, doubt: f32, typical_gap_ns: f32) -> bool {
        if doubt < CALM_DOUBT_MAX {
            self.calm_gap_ns =
                Some(self.calm_gap_ns.map_or(typical_gap_ns, |calm_ns| calm_ns + 0.05 * (typical_gap_ns - calm_ns)));
        }
        let is_as_quick = self.calm_gap_ns.is_some_and(|calm_ns| typical_gap_ns < SLOWED_FACTOR * calm_ns);
        self.failed_rounds = if is_as_quick && doubt > FAILED_DOUBT_MIN { self.failed_rounds + 1 } else { 0 };
        let is_due = self.failed_rounds == FAILED_ROUNDS;
        if is_due {
            *self = Relearning::default();
        }
        is_due
    }
}
