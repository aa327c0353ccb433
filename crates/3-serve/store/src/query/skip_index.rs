//! Lets a search pass over a segment without reading it.
//!
//! Fifteen minutes of the peak are 13,000 segments, and a rare condition is met in few of them. A skip index lists a
//! segment's terms, each with what the traces that have it amount to: whether any failed, is incomplete or has an error,
//! and how long the slowest took. It lives only in memory, and never rules out a segment that holds a match.
//!
//! Labels are no terms. All skip indexes share one list of the instances that they have met, by which labels become
//! those.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use reqpath_blobs::BlobId;
use reqpath_traceql::{self as traceql, Value};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use super::plan::{Clause, Plan};
use super::reader::{OpenSegment, ReadError, Reader};
use crate::format::body::{Dictionary, StoredMember, WantedMember};
use crate::format::draft::sorted;
use crate::format::index::{Field, Term, Terms, for_each_list};
use crate::format::rows::{Row, Selection};
use crate::{Segment, TraceSummary};

/// Set in the keys of terms that few traces share, which would not add up across segments.
const FLEETING: u32 = 1 << 31;
/// With its text, roughly.
const MEMBER_BYTES: usize = 300;

/// The greatest duration, in 128 steps to a doubling, above three flags.
#[derive(Clone, Copy, Default)]
struct Marks(u16);

impl Marks {
    const FLAGS: u16 = 0b111;

    fn new(duration_ns: i64, flags: [bool; 3]) -> Self {
        let duration = ((duration_ns.max(1) as f32).to_bits() - 1_f32.to_bits()) >> 16;
        Marks(flags.into_iter().fold(duration as u16, |marks, flag| marks << 1 | u16::from(flag)))
    }

    /// A root with no end may hold a span of any length.
    fn of(trace: &TraceSummary) -> Self {
        Marks::new(
            trace.duration_ns.unwrap_or(i64::MAX),
            [trace.failure.is_some(), !trace.complete, trace.error_spans > 0],
        )
    }

    fn needed_by(plan: &Plan) -> Self {
        let is_incomplete = plan.row.rules_out(&traceql::Field::Complete, &Value::Bool(true));
        Marks::new(plan.row.least_duration_ns(), [plan.wants_only_failed(), is_incomplete, plan.row.requires_error()])
    }

    fn union(self, other: Marks) -> Self {
        Marks(self.0.max(other.0) | (self.0 | other.0) & Self::FLAGS)
    }

    fn reach(self, needed: Marks) -> bool {
        self.union(needed).0 == self.0
    }
}

/// `None` for the terms that marks stand for.
fn key_of(term: Term) -> Option<u32> {
    let is_any = |fields: &[Field]| fields.iter().any(|&field| term.is_of(field));
    let fleeting = if is_any(&[Field::Client, Field::Cause]) { FLEETING } else { 0 };
    (!is_any(&[Field::Failed, Field::Complete, Field::Duration])).then(|| term.fingerprint() & !FLEETING | fleeting)
}

/// What a segment must have: these marks, under a key or a member of each condition.
pub(super) struct Probe<'a> {
    conditions: Vec<(Vec<u32>, &'a [WantedMember])>,
    marks: Marks,
}

impl<'a> Probe<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let condition = |clause: &'a Clause| {
            // The terms of a range differ only in their qualifiers, and the unqualified term has a key of its own.
            let key = |terms: &Terms| {
                key_of(if terms.start() == terms.end() { *terms.start() } else { terms.start().unqualified() })
            };
            let keys = clause.terms.iter().map(key).collect::<Option<_>>()?;
            (clause.keys.is_empty() && clause.traces.is_empty() && clause.slow_spans.is_empty())
                .then_some((keys, &clause.members[..]))
        };
        Probe { conditions: plan.clauses.iter().filter_map(condition).collect(), marks: Marks::needed_by(plan) }
    }
}

struct SkipIndex {
    /// Sorted.
    keys: Box<[u32]>,
    marks: Box<[Marks]>,
    all: Marks,
    /// It stands for several segments, and has no fleeting keys.
    is_folded: bool,
}

impl SkipIndex {
    fn new(mut entries: Vec<(u32, Marks)>, all: Marks, is_folded: bool) -> Self {
        entries.sort_unstable_by_key(|&(key, _)| key);
        let union = |same: &[(u32, Marks)]| (same[0].0, same.iter().fold(same[0].1, |all, more| all.union(more.1)));
        let (keys, marks): (Vec<_>, Vec<_>) = entries.chunk_by(|entry, next| entry.0 == next.0).map(union).unzip();
        SkipIndex { keys: keys.into(), marks: marks.into(), all, is_folded }
    }

    async fn of(open: &OpenSegment<'_>) -> Result<Self, ReadError> {
        let (mut rows, mut entries) = (Vec::new(), Vec::new());
        for page in 0..open.head.rows.len() {
            for Row { summary, .. } in open.rows(page, Selection::default()).await? {
                let marks = Marks::of(&summary);
                rows.push(marks);
                entries.extend(summary.client.map_or(key_of(Term::unknown_client()), |_| None).map(|key| (key, marks)));
            }
        }
        for page in open.index_pages().await? {
            for_each_list(&page, |term, list| {
                let Some(key) = key_of(term) else { return };
                let mut marks = Marks::default();
                list.for_each_row(|row| marks = marks.union(rows.get(row as usize).copied().unwrap_or_default()));
                entries.push((key, marks));
                entries.extend(key_of(term.unqualified()).filter(|&wider| wider != key).map(|wider| (wider, marks)));
            })?;
        }
        let all = rows.into_iter().fold(Marks::default(), Marks::union);
        entries.extend(key_of(Term::unindexed_outcome()).filter(|_| !open.head.indexes_outcomes).map(|key| (key, all)));
        Ok(SkipIndex::new(entries, all, false))
    }

    fn folded<'a>(skip_indexes: impl Iterator<Item = &'a SkipIndex> + Clone) -> Self {
        let entries = skip_indexes
            .clone()
            .flat_map(|skip_index| skip_index.keys.iter().copied().zip(skip_index.marks.iter().copied()));
        let all = skip_indexes.fold(Marks::default(), |all, skip_index| all.union(skip_index.all));
        SkipIndex::new(entries.filter(|(key, _)| key & FLEETING == 0).collect(), all, true)
    }

    /// With the sorted keys of each condition's members.
    fn passes(&self, probe: &Probe, members: &[Vec<u32>]) -> bool {
        let has = |key: &u32| {
            (self.is_folded && key & FLEETING != 0)
                || self.keys.binary_search(key).is_ok_and(|at| self.marks[at].reach(probe.marks))
        };
        let meets = |((keys, _), members): (&(Vec<u32>, _), &Vec<u32>)| {
            keys.iter().any(has) || self.has_any(members, probe.marks)
        };
        self.all.reach(probe.marks) && probe.conditions.iter().zip(members).all(meets)
    }

    /// The keys are sorted, and may be thousands.
    fn has_any(&self, keys: &[u32], marks: Marks) -> bool {
        let mut at = 0;
        keys.iter().any(|&key| {
            let rest = &self.keys[at..];
            let reach = (0..).map(|power| 1 << power).find(|&reach| rest.get(reach).is_none_or(|&it| it >= key));
            at += rest[..rest.len().min(reach.unwrap_or(usize::MAX))].partition_point(|&it| it < key);
            self.keys.get(at) == Some(&key) && self.marks[at].reach(marks)
        })
    }

    fn bytes(&self) -> usize {
        size_of_val(&*self.keys) + size_of_val(&*self.marks)
    }
}

/// Over its limit, the oldest run's skip indexes are folded into one, which is as small and lets more through. Those
/// may take a quarter of the limit, and then the oldest go.
pub(super) struct SkipIndexes {
    bytes_max: usize,
    /// By run. Each has its blobs' skip indexes.
    fine: BTreeMap<u64, BTreeMap<BlobId, SkipIndex>>,
    fine_bytes: usize,
    /// Each with the sorted blobs that it stands for.
    folded: BTreeMap<u64, (Vec<BlobId>, SkipIndex)>,
    folded_bytes: usize,
    /// By their hashes, each with the first and the last run that has it.
    members: FxHashMap<u64, (StoredMember<'static>, RangeInclusive<u64>)>,
}

impl SkipIndexes {
    pub fn new(bytes_max: usize) -> Self {
        SkipIndexes {
            bytes_max,
            fine: BTreeMap::new(),
            fine_bytes: 0,
            folded: BTreeMap::new(),
            folded_bytes: 0,
            members: FxHashMap::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.fine_bytes + self.folded_bytes + self.members.len() * MEMBER_BYTES
    }

    fn get(&self, segment: &Segment) -> Option<&SkipIndex> {
        let folded = || self.folded.get(&segment.run()).filter(|(blobs, _)| blobs.binary_search(&segment.blob).is_ok());
        self.fine.get(&segment.run()).and_then(|run| run.get(&segment.blob)).or_else(|| Some(&folded()?.1))
    }

    fn meet(&mut self, member: StoredMember, run: u64) {
        let entry = self.members.entry(Xxh3DefaultBuilder.hash_one(&member));
        let (_, runs) = entry.or_insert_with(|| (member.into_owned(), run..=run));
        *runs = run.min(*runs.start())..=run.max(*runs.end());
    }

    fn add(&mut self, segment: &Segment, skip_index: SkipIndex) {
        if !self.fine.contains_key(&segment.run()) {
            let oldest =
                self.folded.keys().take(1).chain(self.fine.keys().take(1)).fold(segment.run(), |a, &b| a.min(b));
            self.members.retain(|_, (_, runs)| *runs.end() >= oldest);
        }
        self.fine_bytes += skip_index.bytes();
        let replaced = self.fine.entry(segment.run()).or_default().insert(segment.blob, skip_index);
        self.fine_bytes -= replaced.map_or(0, |skip_index| skip_index.bytes());
        while self.fine_bytes > self.bytes_max / 4 * 3
            && let Some((run, skip_indexes)) = self.fine.pop_first()
        {
            self.fine_bytes -= skip_indexes.values().map(|skip_index| skip_index.bytes()).sum::<usize>();
            self.fold(run, skip_indexes);
        }
        while self.folded_bytes > self.bytes_max / 4
            && let Some((_, (_, skip_index))) = self.folded.pop_first()
        {
            self.folded_bytes -= skip_index.bytes();
        }
    }

    fn fold(&mut self, run: u64, skip_indexes: BTreeMap<BlobId, SkipIndex>) {
        let (earlier_blobs, earlier) = self.folded.remove(&run).unzip();
        let folded = SkipIndex::folded(skip_indexes.values().chain(&earlier));
        self.folded_bytes = self.folded_bytes + folded.bytes() - earlier.map_or(0, |skip_index| skip_index.bytes());
        let blobs = sorted(earlier_blobs.into_iter().flatten().chain(skip_indexes.into_keys()));
        self.folded.insert(run, (blobs, folded));
    }

    /// Whether a new skip index would only be dropped again.
    fn is_too_old(&self, segment: &Segment) -> bool {
        let is_oldest = self.folded.first_key_value().is_some_and(|(&oldest, _)| segment.run() < oldest);
        is_oldest && self.folded_bytes > self.bytes_max / 5
    }
}

impl Reader {
    pub fn lacks_skip_index(&self, segment: &Segment) -> bool {
        let skip_indexes = self.skip_indexes.lock();
        skip_indexes.get(segment).is_none() && !skip_indexes.is_too_old(segment)
    }

    pub async fn make_skip_index(&self, segment: &Segment) -> Result<(), ReadError> {
        let (open, mut dictionaries) = (self.open(segment).await?, Vec::new());
        for part in &open.head.parts {
            dictionaries.push(Dictionary::decode(&open.read(&part.dictionary).await?)?);
        }
        let skip_index = SkipIndex::of(&open).await?;
        let mut skip_indexes = self.skip_indexes.lock();
        dictionaries.iter().try_for_each(|it| it.for_each_member(|member| skip_indexes.meet(member, segment.run())))?;
        skip_indexes.add(segment, skip_index);
        Ok(())
    }

    /// Those of the segments that no skip index rules out.
    pub(super) fn sift(&self, segments: &[Segment], probe: &Probe) -> Vec<Segment> {
        let (skip_indexes, mut passed) = (self.skip_indexes.lock(), Vec::new());
        // Each key with the first and the last run that has it.
        let members = Vec::from_iter(probe.conditions.iter().map(|(_, wanted)| {
            let known = skip_indexes.members.values().take_while(|_| !wanted.is_empty());
            sorted(known.filter(|it| wanted.iter().any(|wanted| it.0.meets(wanted))).flat_map(|(member, runs)| {
                Term::through(&member.name).into_iter().filter_map(|it| Some((key_of(it)?, *runs.start(), *runs.end())))
            }))
        }));
        for run in segments.chunk_by(|segment, next| segment.run() == next.run()) {
            let members = Vec::from_iter(members.iter().map(|keys| {
                let keys = keys.iter().filter(|(_, first, last)| (first..=last).contains(&&run[0].run()));
                Vec::from_iter(keys.map(|&(key, ..)| key))
            }));
            let passes = |skip_index: &SkipIndex| skip_index.passes(probe, &members);
            passed.extend(run.iter().filter(|segment| skip_indexes.get(segment).is_none_or(passes)));
        }
        passed
    }
}
