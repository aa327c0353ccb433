//! The visible segments, in runs. Six hours of 60 busy nodes are millions, so a run is packed once the next has begun,
//! and says enough of itself that most questions never unpack it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::listed::PackedSegments;
use crate::{Bounds, Coverage, Segment};

/// Nine seconds of six nodes' commits.
pub const RUN_SEQUENCES: u64 = 256;
/// Among large commits, merging fewer small ones than this would hardly shorten the list.
pub const SMALL_COMMITS_MERGED_MIN: usize = 8;
/// Fewer are smaller as they are.
const PACKED_SEGMENTS_MIN: usize = 4;

/// The segments that begin within one stretch of sequence numbers. Clones share them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub number: u64,
    pub segment_count: u32,
    pub bytes: u64,
    pub coverage: Coverage,
    pub sealed_ns: Bounds,
    /// The greatest of its segments'.
    pub thinned_at: Option<u64>,
    /// Enough neighbours are small and of one level.
    pub may_merge: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_sparse: bool,
    listed: Arc<Listed>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Listed {
    Plain(Vec<Segment>),
    Packed(PackedSegments),
}

impl Segment {
    pub fn run(&self) -> u64 {
        self.first_sequence / RUN_SEQUENCES
    }
}

impl Run {
    fn empty(number: u64) -> Self {
        let (segment_count, bytes, coverage, sealed_ns, thinned_at, may_merge, has_sparse) = Default::default();
        let listed = Arc::new(Listed::Plain(Vec::new()));
        Run { number, segment_count, bytes, coverage, sealed_ns, thinned_at, may_merge, has_sparse, listed }
    }

    fn push(&mut self, segment: Segment) {
        if let Listed::Packed(_) = *self.listed {
            self.listed = Arc::new(Listed::Plain(self.segments().collect()));
        }
        let Listed::Plain(segments) = Arc::make_mut(&mut self.listed) else { unreachable!("it was just unpacked") };
        let is_like = |other: &&Segment| other.level == segment.level && !other.is_large() && !segment.is_large();
        let others_needed = if segment.level == 0 { SMALL_COMMITS_MERGED_MIN - 1 } else { 1 };
        self.may_merge |= segments.iter().rev().take_while(is_like).nth(others_needed - 1).is_some();
        self.has_sparse |= segment.is_sparse();
        segments.push(segment);
        (self.segment_count, self.bytes) = (self.segment_count + 1, self.bytes + segment.summary.bytes);
        self.coverage = self.coverage.union(segment.summary.coverage);
        self.sealed_ns = self.sealed_ns.union(segment.sealed_ns);
        self.thinned_at = self.thinned_at.max(segment.thinned_at);
    }

    fn pack(&mut self) {
        if let Listed::Plain(segments) = &*self.listed {
            let is_worth_it = segments.len() >= PACKED_SEGMENTS_MIN;
            let listed = if is_worth_it {
                Listed::Packed(PackedSegments::of(segments))
            } else {
                Listed::Plain(segments.clone())
            };
            self.listed = Arc::new(listed);
        }
    }

    fn segment(&self, place: u32) -> Segment {
        match &*self.listed {
            Listed::Plain(segments) => segments[place as usize],
            Listed::Packed(packed) => packed.get(place),
        }
    }

    pub fn get(&self, place: u32) -> Option<Segment> {
        (place < self.segment_count).then(|| self.segment(place))
    }

    /// Oldest first.
    pub fn segments(&self) -> impl DoubleEndedIterator<Item = Segment> {
        (0..self.segment_count).map(|place| self.segment(place))
    }

    /// How many commits its segments hold.
    pub fn commits(&self) -> u64 {
        // A full run has a segment at each number, so only its last can hold more than one.
        let single = if u64::from(self.segment_count) == RUN_SEQUENCES { self.segment_count - 1 } else { 0 };
        let rest = (single..self.segment_count).map(|place| self.segment(place));
        rest.fold(single.into(), |commits, segment| commits + segment.last_sequence + 1 - segment.first_sequence)
    }

    /// How many of its segments begin before this number.
    fn place_of(&self, sequence: u64) -> u32 {
        // No two begin at one number, which in a run that was never merged leaves no choice.
        let numbers_before = sequence.saturating_sub(self.number * RUN_SEQUENCES).min(RUN_SEQUENCES) as u32;
        let mut places = numbers_before.saturating_sub(RUN_SEQUENCES as u32 - self.segment_count)
            ..numbers_before.min(self.segment_count);
        while !places.is_empty() {
            let middle = places.start.midpoint(places.end);
            let is_before = self.segment(middle).first_sequence < sequence;
            places = if is_before { middle + 1..places.end } else { places.start..middle };
        }
        places.start
    }
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "AnyForm")]
pub(crate) struct Runs {
    by_number: BTreeMap<u64, Run>,
    /// Those with a thinned segment.
    thinned: BTreeSet<u64>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum AnyForm {
    Runs(Vec<Run>),
    /// As release 0.1.0 had it.
    OneByOne(BTreeMap<u64, Segment>),
}

impl Serialize for Runs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.by_number.values())
    }
}

impl From<AnyForm> for Runs {
    fn from(form: AnyForm) -> Self {
        let mut runs = Runs::default();
        match form {
            AnyForm::OneByOne(segments) => segments.into_values().for_each(|segment| runs.push(segment)),
            AnyForm::Runs(all) => all.into_iter().for_each(|run| runs.keep(run)),
        }
        runs
    }
}

impl Runs {
    /// It must come after all others.
    pub fn push(&mut self, segment: Segment) {
        if let Some(last) = self.by_number.values_mut().next_back().filter(|last| last.number < segment.run()) {
            last.pack();
        }
        self.thinned.extend(segment.thinned_at.and(Some(segment.run())));
        self.by_number.entry(segment.run()).or_insert_with(|| Run::empty(segment.run())).push(segment);
    }

    /// The output begins where the first of the neighbours did.
    pub fn replace(&mut self, neighbours: &[Segment], mut output: Option<Segment>) {
        for gone in neighbours.chunk_by(|segment, next| segment.run() == next.run()) {
            self.splice(&gone[0], gone.len(), output.take());
        }
    }

    /// Its numbers must be no other segment's.
    pub fn insert(&mut self, segment: Segment) {
        self.splice(&segment, 0, Some(segment));
    }

    /// Replaces so many segments of one run, from where `first` begins.
    fn splice(&mut self, first: &Segment, count: usize, output: Option<Segment>) {
        let mut new = Run::empty(first.run());
        let old = self.by_number.remove(&new.number).unwrap_or_else(|| Run::empty(new.number));
        self.thinned.remove(&old.number);
        let (place, mut segments) = (old.place_of(first.first_sequence) as usize, Vec::from_iter(old.segments()));
        segments.splice(place..place + count, output);
        segments.into_iter().for_each(|segment| new.push(segment));
        new.pack();
        self.keep(new);
    }

    fn keep(&mut self, run: Run) {
        if run.segment_count > 0 {
            self.thinned.extend(run.thinned_at.and(Some(run.number)));
            self.by_number.insert(run.number, run);
        }
    }

    /// From the one with this number on.
    pub fn since(&self, number: u64) -> impl DoubleEndedIterator<Item = &Run> {
        self.by_number.range(number..).map(|(_, run)| run)
    }

    /// By their first sequence numbers, oldest first.
    pub fn within(&self, Range { start, end }: Range<u64>) -> impl DoubleEndedIterator<Item = Segment> {
        let runs = self.by_number.range(start / RUN_SEQUENCES..=end.saturating_sub(1).max(start) / RUN_SEQUENCES);
        runs.flat_map(move |(_, run)| (run.place_of(start)..run.place_of(end)).map(|place| run.segment(place)))
    }

    /// Newest first.
    pub fn thinned(&self) -> impl Iterator<Item = &Run> {
        self.thinned.iter().rev().map(|number| &self.by_number[number])
    }
}
