//! A summary of the steps out of one state, for a matcher that has no time to read them all.

use super::plans::Trigger;
use super::state::Choice;

/// The ordered pass expects no rarer step.
const EXPECTED_PROBABILITY_MIN: f32 = 0.03;

/// Sets of classes are made of their bits.
#[derive(Clone, Copy, Default)]
pub struct Habits {
    /// The classes that usually follow a join promptly, and those that do so often.
    pub prompt: u64,
    pub expected: u64,
    /// Those that are usually sent while other calls are out.
    pub siblings: u64,
    /// The probability of a prompt step after a join, and of an awaited sibling.
    pub prompt_share: f32,
    pub sibling_share: f32,
    pub sibling_reach_ns: f32,
    pub has_own_gaps: bool,
}

impl Habits {
    pub fn of(choices: &[Choice]) -> Self {
        let mut habits = Habits::default();
        for choice in choices {
            let (step, probability) = (choice.step, choice.probability);
            let bit_if = |is_common: bool| if is_common || step.is_aside { step.class.bit() } else { 0 };
            habits.has_own_gaps |= choice.has_own_gaps;
            if step.trigger == Trigger::Join && !choice.has_own_gaps {
                habits.prompt |= bit_if(!choice.is_unusual());
                habits.expected |= bit_if(probability > EXPECTED_PROBABILITY_MIN);
                habits.prompt_share += probability;
            } else if step.trigger == Trigger::Sibling && !choice.is_unusual() {
                habits.siblings |= step.class.bit();
                habits.sibling_share += if step.is_aside { 0.0 } else { probability };
                habits.sibling_reach_ns = habits.sibling_reach_ns.max(choice.reach_ns);
            }
        }
        habits
    }
}
