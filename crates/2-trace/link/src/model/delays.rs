//! The fixed times with which a process's gaps begin. Gaps are learned without them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Delays {
    /// From an input to the message that it sets off.
    pub reaction_ns: i64,
    /// From one call to the next of the same fan-out.
    pub sibling_ns: i64,
}
