//! The operations that a node has seen in segments, so that listing services reads each segment once.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Outcome;
use crate::format::draft::sorted;
use crate::{Bounds, Operation, Segment, SegmentTable};

/// A node that has just started may have hours of the peak to read.
pub(super) const SEGMENTS_AT_ONCE: usize = 2_048;

#[derive(Default)]
pub(super) struct Directory {
    operations: FxHashMap<Operation, Bounds>,
    /// Runs of sequence numbers that have been read, as first and last. No two touch.
    read: BTreeMap<u64, u64>,
}

impl Directory {
    /// The newest segments of this range that are still to be read.
    pub fn unknown(&self, table: &SegmentTable, range_ns: Bounds) -> Vec<Segment> {
        let gap_starts = self.read.values().rev().map(|last| last + 1).chain([0]);
        let gap_ends = [u64::MAX].into_iter().chain(self.read.keys().rev().copied());
        let mut unknown: Vec<Segment> =
            (gap_starts.zip(gap_ends).flat_map(|(start, end)| table.touching(start..end).rev()))
                .filter(|segment| segment.summary.coverage.start_ns.overlaps(range_ns))
                .take(SEGMENTS_AT_ONCE)
                .copied()
                .collect();
        unknown.dedup();
        unknown
    }

    pub fn learn(&mut self, segments: &[Segment], mut outcome: Outcome, stored_ns: Bounds) {
        let unread = sorted(outcome.unread.iter().map(|segment| segment.first_sequence));
        for segment in segments.iter().filter(|segment| unread.binary_search(&segment.first_sequence).is_err()) {
            let (mut first, mut last) = (segment.first_sequence, segment.last_sequence);
            while let Some((&start, &end)) =
                self.read.range(..=last + 1).next_back().filter(|(_, end)| **end + 1 >= first)
            {
                self.read.remove(&start);
                (first, last) = (first.min(start), last.max(end));
            }
            self.read.insert(first, last);
        }
        outcome.merge(Outcome { operations: std::mem::take(&mut self.operations), ..Outcome::default() });
        self.operations = outcome.operations;
        self.operations.retain(|_, seen_ns| seen_ns.max >= stored_ns.min);
    }

    pub fn operations(&self, range_ns: Bounds) -> Vec<Operation> {
        sorted(
            self.operations.iter().filter(|(_, seen_ns)| seen_ns.overlaps(range_ns)).map(|(&operation, _)| operation),
        )
    }
}
