//! The operations that a node has seen in segments, so that listing services reads each segment once.

use std::collections::BTreeMap;

use reqpath_segments::RUN_SEQUENCES;
use rustc_hash::FxHashMap;

use super::Outcome;
use crate::format::draft::sorted;
use crate::{Bounds, Operation, Segment, SegmentTable};

/// A node that has just started may have hours of the peak to read.
const RUNS_AT_ONCE: usize = 2_048;
const SEGMENTS_AT_ONCE: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Directory {
    operations: FxHashMap<Operation, Bounds>,
    /// Runs of sequence numbers that have been read, as first and last. No two touch.
    read: BTreeMap<u64, u64>,
}

impl Directory {
    /// The newest segments of this range that are still to be read, and whether there are more.
    pub fn unknown(&self, table: &SegmentTable, range_ns: Bounds) -> (Vec<Segment>, bool) {
        let is_read =
            |first: u64, last: u64| self.read.range(..=first).next_back().is_some_and(|(_, &end)| end >= last);
        let (mut unknown, mut runs, mut end) = (Vec::new(), 0, table.next_sequence());
        for run in table.runs().rev() {
            let (first, is_wanted) = ((run.number * RUN_SEQUENCES).max(1), run.coverage.start_ns.overlaps(range_ns));
            // Its segments end before the next run's first begins, so this is quick to ask and nearly always enough.
            let last = std::mem::replace(&mut end, first) + RUN_SEQUENCES - 1;
            if is_wanted && !is_read(first, last) {
                let known_before = unknown.len();
                unknown.extend(run.segments().rev().filter(|segment| {
                    segment.summary.coverage.start_ns.overlaps(range_ns)
                        && !is_read(segment.first_sequence, segment.last_sequence)
                }));
                runs += usize::from(unknown.len() > known_before);
                if runs > RUNS_AT_ONCE || unknown.len() > SEGMENTS_AT_ONCE {
                    unknown.truncate(known_before);
                    return (unknown, true);
                }
            }
        }
        (unknown, false)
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
