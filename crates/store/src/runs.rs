//! The visible segments, with the coverage of each run of them, so that a query does not pass them one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize, Serializer};

use crate::{Coverage, Segment};

/// Twenty seconds of five nodes' commits.
pub(crate) const RUN_SEQUENCES: u64 = 256;

/// It is stored as its segments alone.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "BTreeMap<u64, Segment>")]
pub(crate) struct Runs {
    /// By first sequence number.
    segments: BTreeMap<u64, Segment>,
    coverages: BTreeMap<u64, Coverage>,
    thinned: BTreeSet<u64>,
}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.segments.serialize(serializer)
    }
}

impl Segment {
    pub fn run(&self) -> u64 {
        self.first_sequence / RUN_SEQUENCES
    }
}

impl From<BTreeMap<u64, Segment>> for Runs {
    fn from(segments: BTreeMap<u64, Segment>) -> Self {
        let mut coverages = BTreeMap::new();
        segments.values().for_each(|segment| cover(&mut coverages, segment));
        let thinned = segments.iter().filter_map(|(&first, segment)| segment.thinned_at.and(Some(first))).collect();
        Runs { segments, coverages, thinned }
    }
}

fn cover(coverages: &mut BTreeMap<u64, Coverage>, segment: &Segment) {
    let coverage = coverages.entry(segment.run()).or_default();
    *coverage = coverage.union(segment.summary.coverage);
}

fn sequences_of(run: u64) -> std::ops::Range<u64> {
    run * RUN_SEQUENCES..(run + 1) * RUN_SEQUENCES
}

impl Runs {
    pub fn insert(&mut self, segment: Segment) {
        cover(&mut self.coverages, &segment);
        self.thinned.extend(segment.thinned_at.and(Some(segment.first_sequence)));
        self.segments.insert(segment.first_sequence, segment);
    }

    pub fn remove(&mut self, neighbours: &[Segment]) {
        for gone in neighbours.chunk_by(|segment, next| segment.run() == next.run()) {
            for segment in gone {
                self.segments.remove(&segment.first_sequence);
                self.thinned.remove(&segment.first_sequence);
            }
            self.coverages.remove(&gone[0].run());
            self.segments.range(sequences_of(gone[0].run())).for_each(|(_, left)| cover(&mut self.coverages, left));
        }
    }

    /// By their first sequence numbers, oldest first.
    pub fn within(&self, sequences: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.range(sequences).map(|(_, segment)| segment)
    }

    /// Newest first.
    pub fn thinned(&self) -> impl Iterator<Item = &Segment> {
        self.thinned.iter().rev().map(|first| &self.segments[first])
    }

    /// The segments of whole runs from this one on, oldest first.
    pub fn covering_from(&self, run: u64, is_wanted: impl Fn(&Coverage) -> bool) -> impl Iterator<Item = &Segment> {
        let runs = self.coverages.range(run..).filter(move |(_, coverage)| is_wanted(coverage));
        runs.flat_map(|(&run, _)| self.within(sequences_of(run)))
    }

    /// Whole runs, newest first.
    pub fn covering(&self, is_wanted: impl Fn(&Coverage) -> bool) -> impl Iterator<Item = &Segment> {
        let runs = self.coverages.iter().rev().filter(move |(_, coverage)| is_wanted(coverage));
        runs.flat_map(|(&run, _)| self.within(sequences_of(run)).rev())
    }

    pub fn coverage(&self) -> Coverage {
        self.coverages.values().fold(Coverage::default(), |all, &run| all.union(run))
    }
}
