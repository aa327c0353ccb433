//! How far a consumer's order of delivery can be trusted.
//!
//! One that sorts, skips or deals out the messages that wait leaves the same times as one that takes them in turn. Only a
//! shared value can tell. Values can refute the order, but not prove it: a call that is always given to the message before
//! its own agrees with them as well.

use super::{EXCEPTION_CASES, Habit};

/// The most that order and time give among several messages. It counts as so many cases.
pub(super) const UNPROVEN_CHANCE: f32 = 0.7;
const UNTESTED_CASES: f32 = 16.0;

#[derive(Default)]
pub(super) struct Audit(Habit);

impl Audit {
    /// For a message that a value has named while others waited: whether the order gave the same one.
    pub fn note(&mut self, was_right: bool) {
        self.0.add_among(was_right, EXCEPTION_CASES);
    }

    pub fn is_refuted(&self) -> bool {
        self.chance() < UNPROVEN_CHANCE
    }

    pub fn chance(&self) -> f32 {
        let Habit { cases, share } = self.0;
        UNPROVEN_CHANCE.min((cases * share + UNTESTED_CASES * UNPROVEN_CHANCE) / (cases + UNTESTED_CASES))
    }
}
