//! How far a round's input is known, and how much time there is for it.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

/// How long after its response a request may still send a call that it does not wait for.
pub const TRAILING_NS: i64 = 2 * MILLISECOND_NS;
/// How long after a request's end its rivals get to show how they end.
const DECISION_DELAY_NS: i64 = 450 * MILLISECOND_NS;
/// A time this far past the watermark comes from a clock step, and is not waited for.
const FUTURE_NS: i64 = 2 * SECOND_NS;
/// Down to this effort only the allowance shrinks, which saves the most time for each link lost.
const UNHURRIED_EFFORT_MIN: f32 = 0.6;

#[derive(Clone, Copy)]
pub struct Horizon {
    pub watermark_ns: i64,
    /// No more input is to be waited for.
    pub is_final: bool,
    /// The share of the usual work that the caller has time for.
    pub effort: f32,
}

impl Horizon {
    /// Whether to leave out the searches and sweeps that buy least, even where the allowance would cover them.
    pub fn is_hurried(self) -> bool {
        self.effort < UNHURRIED_EFFORT_MIN
    }

    /// Whether something that happened at this time must be decided now.
    pub fn is_due(self, time_ns: i64) -> bool {
        self.is_final || !(-FUTURE_NS..DECISION_DELAY_NS).contains(&(self.watermark_ns - time_ns))
    }
}
