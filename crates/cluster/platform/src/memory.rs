//! How near a process is to its limit of memory. As it gets nearer, it gives up speed first, then promptness, and
//! at last whole traces.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Growth stops here. The rest is for what is under way, here and on the other nodes.
const SHORT_PERCENT: u64 = 55;
const CRITICAL_PERCENT: u64 = 75;
const EXHAUSTED_PERCENT: u64 = 82;
/// A span that waits takes about 400 bytes, so one for each of these takes a twentieth of the limit.
const LIMIT_BYTES_PER_WAITING_SPAN: u64 = 8 << 10;
/// Growth is a rise by one in so many parts of the limit within this time.
const GROWTH: (u64, Duration) = (200, Duration::from_secs(1));

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Memory {
    /// Resident, so with what the allocator keeps for later.
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

impl Memory {
    pub const UNLIMITED: Memory = Memory { used_bytes: 0, limit_bytes: u64::MAX };

    /// Freed memory should be given back at once.
    pub fn is_tight(self) -> bool {
        self.is_over_percent(50)
    }

    pub fn is_over_percent(self, percent: u64) -> bool {
        self.used_bytes > self.limit_bytes / 100 * percent
    }

    /// So few that letting go of them would hardly help.
    pub fn is_few(self, spans: u64) -> bool {
        spans <= self.limit_bytes / LIMIT_BYTES_PER_WAITING_SPAN
    }

    pub fn free_bytes(self) -> u64 {
        self.limit_bytes.saturating_sub(self.used_bytes)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pressure {
    #[default]
    None,
    /// Work should leave before more is taken on.
    Growing,
    /// Whatever can be done again later should be dropped too.
    Critical,
    /// The spans that wait for others must leave without them.
    Exhausted,
}

/// Memory that was freed often stays resident, and is used again. So a large heap holds work back only while it grows.
#[derive(Default)]
pub struct PressureGauge(VecDeque<(Instant, u64)>);

impl PressureGauge {
    pub fn note(&mut self, memory: Memory, held_spans: u64) -> Pressure {
        while self.0.pop_front_if(|(at, _)| at.elapsed() > GROWTH.1).is_some() {}
        self.0.push_back((Instant::now(), memory.used_bytes));
        let has_grown = self.0.iter().any(|(_, bytes)| bytes + memory.limit_bytes / GROWTH.0 < memory.used_bytes);
        match () {
            () if memory.is_over_percent(EXHAUSTED_PERCENT) && !memory.is_few(held_spans) => Pressure::Exhausted,
            () if memory.is_over_percent(CRITICAL_PERCENT) => Pressure::Critical,
            () if memory.is_over_percent(SHORT_PERCENT) && has_grown => Pressure::Growing,
            () => Pressure::None,
        }
    }
}
