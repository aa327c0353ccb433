//! What a span states without proof, and how likely an agent's guess is.

use serde::{Deserialize, Serialize};

use crate::Claim;
use crate::flags::{Flag, Flags};

/// The claims of a span that are only the likelier reading. Sums count them as they stand, but nothing is sure by them.
pub type Unproven = Flags<Claim>;

impl Unproven {
    pub const END: Self = Self::of_bits(1 << Claim::End as u8);
    pub const OUTCOME: Self = Self::of_bits(1 << Claim::Outcome as u8);
    pub const OWNER: Self = Self::of_bits(1 << Claim::Owner as u8);
    pub const PAIRING: Self = Self::of_bits(1 << Claim::Pairing as u8);
}

impl Flag for Claim {
    fn code(self) -> u8 {
        self as u8
    }
}

/// A probability in whole percent, so that it has few values. It is rounded down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "f32", into = "f32")]
pub struct Chance(u8);

impl Chance {
    pub fn of(probability: f32) -> Self {
        // The margin keeps 0.29, which a float holds as a little less, from becoming 28%.
        Self::of_percent((probability * 100.0 + 1e-4) as u8)
    }

    pub const fn of_percent(percent: u8) -> Self {
        Chance(if percent < 100 { percent } else { 100 })
    }

    pub fn percent(self) -> u8 {
        self.0
    }

    pub fn probability(self) -> f32 {
        f32::from(self.0) / 100.0
    }
}

impl TryFrom<f32> for Chance {
    type Error = String;

    fn try_from(probability: f32) -> Result<Self, String> {
        let is_valid = (0.0..=1.0).contains(&probability);
        is_valid.then(|| Chance::of(probability)).ok_or_else(|| format!("the chance {probability} is not from 0 to 1"))
    }
}

impl From<Chance> for f32 {
    fn from(chance: Chance) -> f32 {
        chance.probability()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Facts;

    #[test]
    fn a_chance_is_rounded_down_and_reads_back_as_it_was_written() {
        assert_eq!([0.999, 0.709, 1.5, -1.0].map(|it| Chance::of(it).percent()), [99, 70, 100, 0]);
        for chance in (0..=100).map(Chance::of_percent) {
            assert_eq!(serde_json::from_str::<Chance>(&serde_json::to_string(&chance).unwrap()).unwrap(), chance);
        }
        assert!(serde_json::from_str::<Chance>("1.2").is_err());
    }

    #[test]
    fn unproven_claims_are_words_and_an_unknown_one_still_counts() {
        let facts = Facts { unproven: Unproven::END | Unproven::OWNER, ..Facts::default() };
        assert_eq!(serde_json::to_string(&facts).unwrap(), r#"{"unproven":["end","owner"]}"#);
        assert!(!serde_json::from_str::<Facts>(r#"{"unproven":["colour"]}"#).unwrap().unproven.is_empty());
    }
}
