//! What has become too old. Segments and parcels age by the same rule, on the same clock.

use crate::{Bounds, Segment, SegmentTable};

/// A blob expires whole, so it may take only one part in so many of a retention or of the budget.
pub const RETENTION_PARTS: u64 = 12;

/// How much of a blob must go for its age.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Nothing,
    /// It was merged under a longer retention, and what is stamped up to this time cannot wait for the rest.
    Part {
        until_ns: i64,
    },
    All,
}

impl Due {
    /// The stamps are by the nodes' wall clocks, and `now_ns` is by [retention's](crate::RetentionClock).
    pub fn of(stamps_ns: Bounds, now_ns: i64, kept_ns: i64) -> Due {
        let until_ns = now_ns.saturating_sub(kept_ns);
        if stamps_ns.max < until_ns {
            Due::All
        } else if until_ns.saturating_sub(stamps_ns.min) > kept_ns / RETENTION_PARTS as i64 {
            Due::Part { until_ns }
        } else {
            Due::Nothing
        }
    }
}

impl Segment {
    pub fn due(&self, now_ns: i64, all_ns: i64, failed_ns: i64) -> Due {
        Due::of(self.sealed_ns, now_ns, if self.thinned_at.is_some() { failed_ns.max(all_ns) } else { all_ns })
    }
}

impl SegmentTable {
    /// Of the visible segments, less those that are about to go or shrink for their age. Nothing is deleted to make room for those.
    pub fn staying_bytes(&self, now_ns: i64, all_ns: i64, failed_ns: i64) -> u64 {
        let old = self.runs().filter(|run| run.sealed_ns.min < now_ns.saturating_sub(all_ns));
        let due = old.flat_map(|run| run.segments()).filter(|it| it.due(now_ns, all_ns, failed_ns) != Due::Nothing);
        self.runs().map(|run| run.bytes).sum::<u64>() - due.map(|segment| segment.summary.bytes).sum::<u64>()
    }
}
