//! Lets a search pass over a segment without reading it.
//!
//! Fifteen minutes of the peak are 13,000 segments, and a rare condition is met in few of them. A sieve lists a
//! segment's terms, each with what the traces that have it amount to: whether any failed, whether any is incomplete,
//! and how long the slowest took. It lives only in memory, and never rules out a segment that holds a match.

use std::collections::BTreeMap;

use reqpath_blobs::BlobId;

use super::reader::{OpenSegment, ReadError, Reader};
use crate::format::body::Dictionary;
use crate::format::index::{Field, Term, Terms, for_each_list};
use crate::format::rows::{Row, Selection};
use crate::{Filter, Segment, TraceSummary};

/// Set in the keys of terms that few traces share, which would not add up across segments.
const FLEETING: u32 = 1 << 31;

/// The greatest duration, in 256 steps to a doubling, above two flags.
#[derive(Clone, Copy, Default)]
struct Marks(u16);

impl Marks {
    const FLAGS: u16 = 0b11;

    fn new(duration_ns: Option<i64>, failed: bool, incomplete: bool) -> Self {
        let duration = ((duration_ns.unwrap_or(0).max(1) as f32).to_bits() - 1_f32.to_bits()) >> 15;
        Marks((duration as u16) << 2 | u16::from(failed) << 1 | u16::from(incomplete))
    }

    fn of(trace: &TraceSummary) -> Self {
        Marks::new(trace.duration_ns, trace.failure.is_some(), !trace.complete)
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

/// What a segment must have: these marks, under one key of each list.
pub(super) struct Probe {
    conditions: Vec<Vec<u32>>,
    marks: Marks,
}

impl Probe {
    pub fn new(conditions: &[Vec<Terms>], filter: &Filter) -> Self {
        // A range of methods begins with its unqualified term, which has a key of its own.
        let keys = |ranges: &Vec<Terms>| ranges.iter().map(|terms| key_of(*terms.start())).collect();
        let marks = Marks::new(filter.duration_ns_min, filter.failed == Some(true), filter.complete == Some(false));
        let labels = Vec::from_iter(filter.label_conditions());
        Probe { conditions: conditions.iter().chain(&labels).filter_map(keys).collect(), marks }
    }
}

struct Sieve {
    /// Sorted.
    keys: Box<[u32]>,
    marks: Box<[Marks]>,
    all: Marks,
    /// It stands for several segments, and has no fleeting keys.
    is_folded: bool,
}

impl Sieve {
    fn new(mut entries: Vec<(u32, Marks)>, all: Marks, is_folded: bool) -> Self {
        entries.sort_unstable_by_key(|&(key, _)| key);
        let union = |same: &[(u32, Marks)]| (same[0].0, same.iter().fold(same[0].1, |all, more| all.union(more.1)));
        let (keys, marks): (Vec<_>, Vec<_>) = entries.chunk_by(|entry, next| entry.0 == next.0).map(union).unzip();
        Sieve { keys: keys.into(), marks: marks.into(), all, is_folded }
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
        for part in &open.head.parts {
            let dictionary = Dictionary::decode(&open.read(&part.dictionary).await?)?;
            let keys = dictionary.labels().filter_map(|(key, value)| key_of(Term::label(key, value)));
            entries.extend(keys.map(|key| (key, all)));
        }
        Ok(Sieve::new(entries, all, false))
    }

    fn folded<'a>(sieves: impl Iterator<Item = &'a Sieve> + Clone) -> Self {
        let entries = sieves.clone().flat_map(|sieve| sieve.keys.iter().copied().zip(sieve.marks.iter().copied()));
        let all = sieves.fold(Marks::default(), |all, sieve| all.union(sieve.all));
        Sieve::new(entries.filter(|(key, _)| key & FLEETING == 0).collect(), all, true)
    }

    fn passes(&self, probe: &Probe) -> bool {
        let has = |key: &u32| {
            (self.is_folded && key & FLEETING != 0)
                || self.keys.binary_search(key).is_ok_and(|at| self.marks[at].reach(probe.marks))
        };
        self.all.reach(probe.marks) && probe.conditions.iter().all(|keys| keys.iter().any(has))
    }

    fn bytes(&self) -> usize {
        size_of_val(&*self.keys) + size_of_val(&*self.marks)
    }
}

/// Over its limit, the oldest run's sieves are folded into one, which is as small and lets more through. Those may take
/// a quarter of the limit, and then the oldest go.
pub(super) struct Sieves {
    bytes_max: usize,
    /// By run. Each has its blobs' sieves.
    fine: BTreeMap<u64, BTreeMap<BlobId, Sieve>>,
    fine_bytes: usize,
    /// Each with the sorted blobs that it stands for.
    folded: BTreeMap<u64, (Vec<BlobId>, Sieve)>,
    folded_bytes: usize,
}

impl Sieves {
    pub fn new(bytes_max: usize) -> Self {
        Sieves { bytes_max, fine: BTreeMap::new(), fine_bytes: 0, folded: BTreeMap::new(), folded_bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.fine_bytes + self.folded_bytes
    }

    fn get(&self, segment: &Segment) -> Option<&Sieve> {
        let folded = || self.folded.get(&segment.run()).filter(|(blobs, _)| blobs.binary_search(&segment.blob).is_ok());
        self.fine.get(&segment.run()).and_then(|run| run.get(&segment.blob)).or_else(|| Some(&folded()?.1))
    }

    fn add(&mut self, segment: &Segment, sieve: Sieve) {
        self.fine_bytes += sieve.bytes();
        let replaced = self.fine.entry(segment.run()).or_default().insert(segment.blob, sieve);
        self.fine_bytes -= replaced.map_or(0, |sieve| sieve.bytes());
        while self.fine_bytes > self.bytes_max / 4 * 3
            && let Some((run, sieves)) = self.fine.pop_first()
        {
            self.fine_bytes -= sieves.values().map(|sieve| sieve.bytes()).sum::<usize>();
            self.fold(run, sieves);
        }
        while self.folded_bytes > self.bytes_max / 4
            && let Some((_, (_, sieve))) = self.folded.pop_first()
        {
            self.folded_bytes -= sieve.bytes();
        }
    }

    fn fold(&mut self, run: u64, sieves: BTreeMap<BlobId, Sieve>) {
        let (earlier_blobs, earlier) = self.folded.remove(&run).unzip();
        let folded = Sieve::folded(sieves.values().chain(&earlier));
        self.folded_bytes = self.folded_bytes + folded.bytes() - earlier.map_or(0, |sieve| sieve.bytes());
        let blobs = crate::format::draft::sorted(earlier_blobs.into_iter().flatten().chain(sieves.into_keys()));
        self.folded.insert(run, (blobs, folded));
    }

    /// Whether a new sieve would only be dropped again.
    fn is_too_old(&self, segment: &Segment) -> bool {
        let is_oldest = self.folded.first_key_value().is_some_and(|(&oldest, _)| segment.run() < oldest);
        is_oldest && self.folded_bytes > self.bytes_max / 5
    }
}

impl Reader {
    pub fn lacks_sieve(&self, segment: &Segment) -> bool {
        let sieves = self.sieves.lock();
        sieves.get(segment).is_none() && !sieves.is_too_old(segment)
    }

    pub async fn make_sieve(&self, segment: &Segment) -> Result<(), ReadError> {
        let sieve = Sieve::of(&self.open(segment).await?).await?;
        self.sieves.lock().add(segment, sieve);
        Ok(())
    }

    /// Those of the segments that no sieve rules out.
    pub(super) fn sift(&self, segments: &[Segment], probe: &Probe) -> Vec<Segment> {
        let sieves = self.sieves.lock();
        segments.iter().filter(|segment| sieves.get(segment).is_none_or(|sieve| sieve.passes(probe))).copied().collect()
    }
}
