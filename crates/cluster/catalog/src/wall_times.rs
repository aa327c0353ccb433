//! Periods are kept in cluster time, and traces are dated by the nodes' clocks as they were then. So a period from before
//! those were set back must not move with them.

use reqpath_records::CaptureGap;
use serde::{Deserialize, Serialize};

const CHANGES_MAX: usize = 64;

/// Oldest first: a cluster time, and how far cluster time was ahead of the clocks until then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WallTimes(Vec<(i64, i64)>);

impl WallTimes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note_change(&mut self, time_ns: i64, was_ahead_ns: i64) {
        self.0.drain(..self.0.len().saturating_sub(CHANGES_MAX - 1));
        self.0.push((time_ns, was_ahead_ns));
    }

    /// `ahead_ns` is of the present clocks.
    pub fn at(&self, time_ns: i64, ahead_ns: i64) -> i64 {
        time_ns.saturating_sub(self.0.iter().find(|change| change.0 > time_ns).map_or(ahead_ns, |change| change.1))
    }

    /// One across a change has a part by each of the clocks. `ahead_ns` is of the present ones.
    pub fn of(&self, periods: &[CaptureGap], ahead_ns: i64) -> Vec<CaptureGap> {
        let mut parts = Vec::new();
        for &CaptureGap { mut from_ns, until_ns } in periods {
            let later = &self.0[self.0.partition_point(|change| change.0 <= from_ns)..];
            for &(changed_ns, ahead_ns) in later.iter().chain([&(i64::MAX, ahead_ns)]) {
                let part_ns = [from_ns, until_ns.min(changed_ns)].map(|ns| ns.saturating_sub(ahead_ns));
                parts.push(CaptureGap { from_ns: part_ns[0], until_ns: part_ns[1] });
                if until_ns <= changed_ns {
                    break;
                }
                from_ns = changed_ns;
            }
        }
        parts
    }
}
