//! A method that is called equally often for each message, so that their number tells which call opens one.

use super::{EXCEPTION_CASES, HABIT_CASES, Habit};

/// Work that has called it more often counts as having done so this often.
const CALLS_MAX: usize = 8;
/// Each exception shifts the rest of its batch, so a loop of varying length must not pass for such a method.
const EXCEPTION_SHARE_MAX: f32 = 0.005;

/// By the number of like calls before it, from one: a call opens a message.
#[derive(Clone, Copy, Default)]
pub(super) struct Rounds([Habit; CALLS_MAX]);

impl Rounds {
    pub fn note(&mut self, like_calls: usize, opens: bool) {
        if like_calls > 0 {
            self.0[like_calls.min(CALLS_MAX) - 1].add_among(opens, EXCEPTION_CASES);
        }
    }

    /// Whether a call after so many like ones opens a message, if each message has had the same number, and several.
    pub fn opens(&self, like_calls: usize) -> Option<Habit> {
        let last = self.0.iter().position(|it| it.share > EXCEPTION_SHARE_MAX)?;
        let is_regular = last > 0
            && self.0[last].share >= 1.0 - EXCEPTION_SHARE_MAX
            && self.0[..=last].iter().all(|it| it.cases >= HABIT_CASES);
        self.0[..=last].get(like_calls.checked_sub(1)?).copied().filter(|_| is_regular)
    }
}
