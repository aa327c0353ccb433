//! What the catalog knows of a segment's contents: a few dozen bytes, however much it holds.

use reqpath_records::TraceId;
use serde::{Deserialize, Serialize};

/// The least and the greatest of some times, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub min: i64,
    pub max: i64,
}

impl Default for Bounds {
    /// Holds nothing.
    fn default() -> Self {
        Bounds { min: i64::MAX, max: i64::MIN }
    }
}

impl Bounds {
    pub fn at(time_ns: i64) -> Self {
        Bounds { min: time_ns, max: time_ns }
    }

    pub fn between(from_ns: Option<i64>, until_ns: Option<i64>) -> Self {
        Bounds { min: from_ns.unwrap_or(i64::MIN), max: until_ns.map_or(i64::MAX, |until| until.saturating_sub(1)) }
    }

    pub fn union(self, other: Bounds) -> Self {
        Bounds { min: self.min.min(other.min), max: self.max.max(other.max) }
    }

    pub fn overlaps(self, other: Bounds) -> bool {
        self.min.max(other.min) <= self.max.min(other.max)
    }

    /// How much of this lies in bounds that overlap it.
    pub fn share_in(self, other: Bounds) -> f64 {
        let length = |min: i64, max: i64| max.abs_diff(min) as f64 + 1.0;
        length(self.min.max(other.min), self.max.min(other.max)) / length(self.min, self.max)
    }

    pub fn holds(self, time_ns: i64) -> bool {
        self.overlaps(Bounds::at(time_ns))
    }
}

/// Enough to pass over a segment, or a page of one, that cannot hold what a query wants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Of the roots. One with no end counts as both its start and the latest that it may have ended.
    pub start_ns: Bounds,
    pub end_ns: Bounds,
    /// Of the trace ids: their times, and a bit for each assembler modulo 64.
    pub assembled_ns: Bounds,
    pub assemblers: u64,
}

impl Coverage {
    pub fn of(id: TraceId, start_ns: i64, end_ns: Bounds) -> Self {
        Coverage {
            start_ns: Bounds::at(start_ns),
            end_ns,
            assembled_ns: Bounds::at(id.assembled_ns()),
            assemblers: assembler_bit(id),
        }
    }

    pub fn union(self, other: Coverage) -> Self {
        Coverage {
            start_ns: self.start_ns.union(other.start_ns),
            end_ns: self.end_ns.union(other.end_ns),
            assembled_ns: self.assembled_ns.union(other.assembled_ns),
            assemblers: self.assemblers | other.assemblers,
        }
    }

    pub fn may_hold(&self, id: TraceId) -> bool {
        self.assemblers & assembler_bit(id) != 0 && self.assembled_ns.holds(id.assembled_ns())
    }

    /// From the first root's start to the last root's end.
    pub fn active_ns(&self) -> Bounds {
        self.start_ns.union(self.end_ns)
    }
}

fn assembler_bit(id: TraceId) -> u64 {
    1 << (id.assembler() % 64)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSummary {
    pub bytes: u64,
    /// The size of the head, which ends the segment.
    pub head_bytes: u32,
    pub traces: u64,
    pub spans: u64,
    /// Still covers traces that have expired, since their roll-ups are kept.
    pub coverage: Coverage,
}

impl SegmentSummary {
    pub fn head(&self) -> std::ops::Range<u64> {
        self.bytes.saturating_sub(self.head_bytes.into())..self.bytes
    }
}
