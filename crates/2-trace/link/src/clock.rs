//! Gaps on a clock that counts whole milliseconds.
//!
//! Such gaps are exact multiples, which a histogram takes for sharp peaks, and so for strong evidence. Spreading each
//! over the middle of its millisecond leaves only what the clock really says.

use std::hash::BuildHasher;

use reqpath_records::{Kind, MILLISECOND_NS, Span};
use rustc_hash::FxBuildHasher;

use crate::window::Slot;

/// The clock is coarse once this many starts and ends are whole milliseconds apart.
const WHOLE_STEPS_MIN: u32 = 16;
/// A few finer times among them change nothing: in one round taken as fine, whole milliseconds pass for a fixed delay.
const WHOLE_STEPS_MAX: u32 = 64;
const FINE_STEP_COST: u32 = 4;

#[derive(Default)]
pub struct Clock {
    last_ns: i64,
    whole_steps: u32,
}

impl Clock {
    pub fn observe(&mut self, times_ns: impl Iterator<Item = i64>) {
        for time_ns in times_ns.take(2 * WHOLE_STEPS_MIN as usize) {
            match time_ns - std::mem::replace(&mut self.last_ns, time_ns) {
                0 => {}
                step_ns if step_ns % MILLISECOND_NS == 0 => {
                    self.whole_steps = WHOLE_STEPS_MAX.min(self.whole_steps + 1)
                }
                _ => self.whole_steps = self.whole_steps.saturating_sub(FINE_STEP_COST),
            }
        }
    }

    pub fn is_coarse(&self) -> bool {
        self.whole_steps >= WHOLE_STEPS_MIN
    }

    /// What to add to the time of a span's output, so that it follows the inputs of its millisecond. Responses follow the calls too.
    #[inline]
    pub fn output_lag_ns(&self, span: &Span) -> i64 {
        const PART_NS: i64 = MILLISECOND_NS / 4;
        let least_ns = if span.kind == Kind::Client { PART_NS } else { 2 * PART_NS };
        if self.is_coarse() { least_ns + (FxBuildHasher.hash_one(span.id) % PART_NS as u64) as i64 } else { 0 }
    }

    /// The same two spans always give the same gap.
    #[inline]
    pub fn gap_ns(&self, from_ns: i64, until_ns: i64, spans: [Slot; 2]) -> f32 {
        if self.is_coarse() { spread_ns(until_ns - from_ns, spans) } else { (until_ns - from_ns) as f32 }
    }
}

#[cold]
fn spread_ns(gap_ns: i64, spans: [Slot; 2]) -> f32 {
    let whole_ns = (gap_ns + MILLISECOND_NS / 2) / MILLISECOND_NS * MILLISECOND_NS;
    (whole_ns + MILLISECOND_NS / 4) as f32 + (FxBuildHasher.hash_one(spans) % (MILLISECOND_NS as u64 / 2)) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_stays_coarse_through_one_finely_timed_span_but_not_through_many() {
        let whole = |from: i64| (from..from + 32).map(|count| count * MILLISECOND_NS);
        let mut clock = Clock::default();
        clock.observe(whole(1));
        clock.observe(whole(33).take(29).chain([70_000_123, 80_000_456, 90 * MILLISECOND_NS]));
        assert!(clock.is_coarse());
        clock.observe(whole(100).map(|time_ns| time_ns + time_ns / 1000));
        assert!(!clock.is_coarse());
    }
}
