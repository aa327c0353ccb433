//! When a host had requests open for long. A trace is dated by its start, so a gap in what the host reports also takes
//! traces from before the gap: those that were open as it began.

use reqpath_records::{CaptureGap, FINAL_WITHIN_NS, SECOND_NS};
use serde::{Deserialize, Serialize};

/// Requests that began within this time share a period.
const TOGETHER_NS: i64 = 5 * SECOND_NS;
const PERIODS_MAX: usize = 64;

/// In cluster time. Each is from the start of the oldest open request to the last watermark at which it was open.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LongRequests(pub Vec<CaptureGap>);

impl LongRequests {
    /// Returns whether it is time to forget some.
    pub(super) fn note(&mut self, from_ns: i64, until_ns: i64) -> bool {
        let is_full = self.0.len() >= PERIODS_MAX;
        match self.0.iter_mut().rfind(|it| is_full || it.from_ns.abs_diff(from_ns) <= TOGETHER_NS as u64) {
            Some(known) => {
                *known = CaptureGap { from_ns: known.from_ns.min(from_ns), until_ns: known.until_ns.max(until_ns) };
                is_full
            }
            None => {
                self.0.push(CaptureGap { from_ns, until_ns });
                true
            }
        }
    }

    /// Keeps those that may not be in traces yet, and those that a loss has cut off.
    pub(super) fn forget_before(&mut self, sealed_until_ns: i64, losses: &[CaptureGap]) {
        self.0.retain(|open| {
            let until_ns = open.until_ns.saturating_add(FINAL_WITHIN_NS);
            until_ns >= sealed_until_ns || losses.iter().any(|loss| (open.from_ns..until_ns).contains(&loss.from_ns))
        });
    }
}
