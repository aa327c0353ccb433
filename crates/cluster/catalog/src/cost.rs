//! What it takes to link a host partition of hosts, and whether moving it would cost links too.

use serde::{Deserialize, Serialize};

/// The first release stored the number alone, and no number came near this bit.
const PINNED: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Cost {
    /// Of a core.
    pub millionths: u32,
    /// It stays with its owner for as long as that works.
    pub is_pinned: bool,
}

impl std::ops::AddAssign for Cost {
    fn add_assign(&mut self, other: Cost) {
        self.millionths = self.millionths.saturating_add(other.millionths);
        self.is_pinned = self.is_pinned || other.is_pinned;
    }
}

impl From<u32> for Cost {
    fn from(stored: u32) -> Self {
        Cost { millionths: stored & !PINNED, is_pinned: stored & PINNED != 0 }
    }
}

impl From<Cost> for u32 {
    fn from(cost: Cost) -> Self {
        cost.millionths.min(!PINNED) | if cost.is_pinned { PINNED } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cost_is_stored_as_the_number_that_the_first_release_stored() {
        let plain = Cost { millionths: 400_000, is_pinned: false };
        assert_eq!(postcard::to_stdvec(&plain), postcard::to_stdvec(&400_000_u32));
        for cost in [plain, Cost { is_pinned: true, ..plain }] {
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&cost).unwrap()), Ok(cost));
        }
    }
}
