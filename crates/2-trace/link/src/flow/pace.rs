//! How long a process takes to react, and so what counts as a wait in it. A starved event loop takes a fifth of a second a turn.

use reqpath_records::MILLISECOND_NS;
use serde::{Deserialize, Serialize};

use super::gaps::{Curve, bin};
use crate::share::Share;

/// A gap is slow from the first of these on. That grows so many times as fast as the median gap, once that is no longer brisk.
const SLOW_NS_MIN: i64 = 11 * MILLISECOND_NS;
const SLOW_NS_MAX: i64 = 400 * MILLISECOND_NS;
const SLOW_PER_MEDIAN: i64 = 100;
const BRISK_NS: i64 = 500_000;
pub const WAIT_BIN_MIN: u8 = wait_bin(SLOW_NS_MIN);
/// The first few gaps may all be waits.
const FIRST_GAPS_NS_MAX: i64 = 20 * MILLISECOND_NS;
/// With this share of pipelined outputs, a process works in turns. The long gaps of any other may well be waits.
const TURNS_SHARE_MIN: f32 = 0.02;
const DEFERRAL_PER_PIPELINED: f32 = 24.0;
pub const PIPELINED_MEMORY_OUTPUTS: f32 = 1000.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct Pace {
    pub typical_ns: i64,
    /// A slow step explains nearly anything, and teaches the plan little.
    pub slow_bin: u8,
    /// A wait is a step's own, and says nothing of how fast the process is.
    pub wait_bin: u8,
    /// Of the outputs: those that shared a packet.
    pipelined: Share,
}

impl Default for Pace {
    fn default() -> Self {
        let [slow_bin, wait_bin] = limits(BRISK_NS);
        Pace { typical_ns: BRISK_NS, slow_bin, wait_bin, pipelined: Share::default() }
    }
}

fn limits(median_ns: i64) -> [u8; 2] {
    let slow_ns = (SLOW_NS_MIN + SLOW_PER_MEDIAN * (median_ns - BRISK_NS)).clamp(SLOW_NS_MIN, SLOW_NS_MAX);
    [bin(slow_ns), wait_bin(slow_ns)]
}

const fn wait_bin(slow_ns: i64) -> u8 {
    bin(slow_ns * 27 / 11)
}

impl Pace {
    /// From the gaps after an arrival and after a return. The shorter count, since either may be of waits.
    pub fn follow(&mut self, reactions: [&Curve; 2], is_young: bool) {
        let median_ns = reactions[0].quantile_ns(0.5).min(reactions[1].quantile_ns(0.5));
        let own_ns = reactions[0].own_median_ns().min(reactions[1].own_median_ns()).unwrap_or(0).min(FIRST_GAPS_NS_MAX);
        // A young plan must not take background work in, so it counts nothing as prompt. But that would lose a slow process's
        // own calls for good.
        self.typical_ns = if is_young { own_ns * i64::from(own_ns > BRISK_NS) } else { own_ns.max(median_ns) };
        [self.slow_bin, self.wait_bin] =
            limits(if self.pipelined_share() > TURNS_SHARE_MIN { median_ns } else { BRISK_NS });
    }

    pub fn note_output(&mut self, is_pipelined: bool) {
        self.pipelined.add_fading(1.0, f32::from(is_pipelined).max(1e-9), PIPELINED_MEMORY_OUTPUTS);
    }

    pub fn pipelined_share(&self) -> f32 {
        self.pipelined.leaning_on(0.0, 1.0)
    }

    /// Whether enough calls share packets for that to change any weight.
    #[inline]
    pub fn defers(&self) -> bool {
        self.pipelined.part > 1e-3
    }

    /// The odds that a call's sibling waits in a buffer until the turn ends.
    #[inline]
    pub fn deferral(&self) -> f32 {
        DEFERRAL_PER_PIPELINED * self.pipelined_share()
    }
}
