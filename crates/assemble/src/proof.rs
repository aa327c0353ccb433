//! Whether an address that no host has can be trusted to have no agent behind it.
//!
//! It may be a virtual IP or a NAT in front of any host. A span that met nobody proves that only once every host has
//! reported past it. After enough such spans, those that follow need not wait.

use serde::{Deserialize, Serialize};

/// By then each host that gets a fair share of the address's calls has shown up.
const MISSES_TO_PROVE: u32 = 32;

/// The spans that have met nobody, since one last turned out to have been given up too soon. Times are cluster time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Proof {
    misses: u32,
    first_ns: i64,
    last_ns: i64,
    was_wrong: bool,
}

impl Proof {
    pub const REFUTED: Proof = Proof { misses: 0, first_ns: 0, last_ns: 0, was_wrong: true };

    /// Takes another seat's if that began sooner, since fewer hosts had fallen silent by then.
    pub fn merge(&mut self, told: Proof) {
        if !self.was_wrong && told.misses > 0 && (self.misses == 0 || told.first_ns < self.first_ns) {
            *self = told;
        }
    }

    pub fn is_gathering(&self) -> bool {
        self.misses < MISSES_TO_PROVE
    }

    pub fn note_miss(&mut self, time_ns: i64) {
        if self.is_gathering() {
            let (first_ns, last_ns) = if self.misses == 0 { (time_ns, time_ns) } else { (self.first_ns, self.last_ns) };
            (self.misses, self.first_ns, self.last_ns) = (self.misses + 1, first_ns.min(time_ns), last_ns.max(time_ns));
        }
    }

    /// How far a late host must have reported, for a span of this time to be let go.
    pub fn late_until_ns(&self, time_ns: i64) -> i64 {
        if self.is_gathering() { time_ns } else { time_ns.min(self.last_ns) }
    }

    /// The same for a silent host. It may never report again, so it is enough that it was there at the first miss.
    pub fn silent_until_ns(&self, time_ns: i64) -> i64 {
        if self.misses == 0 { time_ns } else { time_ns.min(self.first_ns) }
    }
}
