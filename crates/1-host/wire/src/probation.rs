//! Keeps a connection's first calls out of reports while they may still turn out to be no calls.

use crate::{Call, UNDECIDED_NS_MAX};

/// Longer than a round trip across the world, and short enough for the watermark to wait.
const PROBATION_NS: i64 = UNDECIDED_NS_MAX / 2;

pub(crate) struct Probation {
    pub since_ns: i64,
    pub finished: Vec<Call>,
}

impl Probation {
    pub fn begin(since_ns: i64) -> Box<Self> {
        Box::new(Probation { since_ns, finished: Vec::new() })
    }

    pub fn is_over(&self, now_ns: i64) -> bool {
        now_ns - self.since_ns >= PROBATION_NS
    }
}
