//! Reads roll-ups, where it can from a digest: the roll-ups of a run of neighbouring segments, added up once.
//!
//! At full load a segment repeats nearly every cell of its neighbours. A digest is named after what its segments hold,
//! so it is never stale and outlasts their merging. Losing it costs only time.

use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::lock::Mutex as AsyncMutex;
use parking_lot::Mutex;
use reqpath_blobs::BlobId;
use reqpath_records::SECOND_NS;
use reqpath_segments::RUN_SEQUENCES;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::{Xxh3DefaultBuilder, xxh3_64_with_seed};

use super::cache::Key;
use super::reader::{ReadError, Reader};
use crate::format::draft::sorted;
use crate::format::rows::Selection;
use crate::format::{Corrupt, read_page, write_page};
use crate::rollup::{Cells, Detail, Scope, Window};
use crate::{Bounds, OPERATION_GRAIN_NS, Operation, Segment, SegmentTable};

/// The newest runs have digests of this many commits each.
const SHORT_RUN_SEQUENCES: u64 = 16;
/// A run's digest is asked for only this long after its end, by when it has been made in the background.
const WARMING_NS: i64 = 10 * SECOND_NS;
/// A run's segments lie on many nodes, so this many are read at once.
const READS_AT_ONCE: usize = 16;

/// Seeds the checksum of saved digests. Raise it when their form or meaning changes, and older ones are made again.
const SAVED_VERSION: u64 = 4;
/// Fewer are quick to add up again, and small ones are about to be merged.
const SAVED_SEGMENTS_MIN: usize = 32;

/// The digests that every long run gets ahead of any query.
const WARMED: [(Detail, Grain); 10] = [
    (Detail::Requests, Grain::Whole),
    (Detail::Requests, Grain::Total),
    (Detail::Requests, Grain::AnyEntry),
    (Detail::Operations, Grain::Whole),
    (Detail::Operations, Grain::Total),
    (Detail::Operations, Grain::AnyEntry),
    (Detail::Members, Grain::Whole),
    (Detail::Members, Grain::Total),
    (Detail::Versions, Grain::Whole),
    (Detail::Versions, Grain::Total),
];

pub(super) type Digest = Vec<(Detail, Bounds, Bytes)>;

/// The runs before the one of this number have had time to get their digests.
pub(super) fn first_fresh_run(table: &SegmentTable) -> u64 {
    let since_ns = table.clock().cluster_ns().unwrap_or(0).saturating_sub(WARMING_NS);
    table.runs().rfind(|run| run.sealed_ns.max <= since_ns).map_or(0, |run| run.number + 1)
}

/// Cuts neighbours into those that share a digest, and single ones.
pub(super) fn digestible_batches(segments: &[Segment], first_fresh_run: u64) -> Vec<&[Segment]> {
    let mut batches = Vec::new();
    for run in runs_of(segments, RUN_SEQUENCES) {
        if is_closed(run, RUN_SEQUENCES) && run[0].run() < first_fresh_run {
            batches.push(run);
            continue;
        }
        for short in runs_of(run, SHORT_RUN_SEQUENCES) {
            batches.extend(short.chunks(if is_closed(short, SHORT_RUN_SEQUENCES) { short.len() } else { 1 }));
        }
    }
    batches
}

/// Counts up from one run to the next, and from one short run to the next.
pub fn digest_number(run: &[Segment]) -> u64 {
    run[0].first_sequence / if is_closed(run, RUN_SEQUENCES) { RUN_SEQUENCES } else { SHORT_RUN_SEQUENCES }
}

fn runs_of(segments: &[Segment], sequences: u64) -> impl Iterator<Item = &[Segment]> {
    segments.chunk_by(move |segment, next| segment.first_sequence / sequences == next.first_sequence / sequences)
}

/// Whether no more segments will join it.
fn is_closed(run: &[Segment], sequences: u64) -> bool {
    run.iter().any(|segment| (segment.last_sequence + 1) / sequences > segment.first_sequence / sequences)
}

pub(super) fn is_closed_run(run: &[Segment]) -> bool {
    is_closed(run, RUN_SEQUENCES)
}

/// When nearly all of a run's traces began. Only long requests began earlier.
fn usual_start_ns(run: &[Segment]) -> Bounds {
    let newest = run.iter().map(|segment| Bounds::at(segment.summary.coverage.start_ns.max));
    let Bounds { min, max } = newest.fold(Bounds::default(), Bounds::union);
    Bounds { min: (min / OPERATION_GRAIN_NS - 1).saturating_mul(OPERATION_GRAIN_NS), max }
}

/// How much of a run's roll-ups a digest keeps apart. A long run's coarser ones are made from its whole one.
#[derive(Clone, Copy, Hash)]
enum Grain {
    Whole,
    /// For the steps of all requests.
    AnyEntry,
    /// For a run that lies within one step.
    Total,
}

impl Grain {
    /// The coarsest that serves.
    fn for_query(window: &Window, run: &[Segment], detail: Detail) -> Self {
        match (detail, window.needs_entries(), window.is_one_step(usual_start_ns(run))) {
            (Detail::Requests, _, true) | (_, false, true) => Grain::Total,
            (Detail::Requests | Detail::Operations, false, false) if window.query.without_entries => Grain::AnyEntry,
            _ => Grain::Whole,
        }
    }
}

#[derive(Clone, Copy, Hash)]
enum Kind {
    Rollups(Detail, Grain),
    /// One page, with the list of operations.
    Operations,
}

fn key_of(run: &[Segment], kind: Kind) -> Key {
    let are_adjacent = |newer: &Segment, older: &Segment| older.last_sequence + 1 == newer.first_sequence;
    let commits = run.chunk_by(are_adjacent).map(|it| (it[it.len() - 1].first_sequence, it[0].last_sequence));
    let spans: u64 = run.iter().map(|segment| segment.summary.spans).sum();
    // A cluster that is restored from a backup uses sequence numbers again.
    let Bounds { min, max } = run.iter().map(|segment| segment.sealed_ns).fold(Bounds::default(), Bounds::union);
    let thinned = Vec::from_iter(run.iter().filter(|it| it.thinned_at.is_some()).map(|segment| segment.blob));
    let since_ns = matches!(kind, Kind::Rollups(_, Grain::Total)).then(|| usual_start_ns(run).min);
    let contents = (kind, Vec::from_iter(commits), spans, [min, max], thinned, since_ns);
    (BlobId::default(), Xxh3DefaultBuilder.hash_one(contents))
}

/// Lets one task at a time make each digest. That takes seconds at full load, in which many more may ask for it.
#[derive(Default)]
pub(super) struct DigestLocks(Mutex<FxHashMap<Key, Weak<AsyncMutex<()>>>>);

impl DigestLocks {
    fn of(&self, key: Key) -> Arc<AsyncMutex<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}

pub enum Warmed {
    /// The run is still growing, or is one segment.
    Needless,
    /// The source has them, and they are sound.
    Saved,
    /// With the bytes to save, if they are worth it.
    Made(Option<Vec<u8>>),
}

fn is_worth_saving(run: &[Segment]) -> bool {
    run.len() >= SAVED_SEGMENTS_MIN && is_closed(run, RUN_SEQUENCES)
}

fn checksum_of(bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, SAVED_VERSION).to_le_bytes()
}

/// Of one segment.
#[derive(Default)]
struct Rollups {
    pages: Vec<Bytes>,
    /// The traces that its stamp made late.
    late: Cells,
}

impl Rollups {
    fn add_to(&self, cells: &mut Cells, scope: &Scope) -> Result<(), Corrupt> {
        cells.add_cells(&self.late, scope);
        self.pages.iter().try_for_each(|page| cells.add_page(page, scope))
    }
}

pub(super) fn add_digest(digest: &Digest, scope: &Scope, cells: &mut Cells) -> Result<(), ReadError> {
    let mut pages = digest.iter().filter(|&&(detail, start_ns, _)| scope.concerns(start_ns) && scope.has(detail));
    Ok(pages.try_for_each(|(.., page)| cells.add_page(page, scope))?)
}

impl Reader {
    pub(super) async fn roll_up(&self, batch: &[Segment], window: &Window, cells: &mut Cells) -> Result<(), ReadError> {
        let scope = Scope::Window(window);
        for &detail in window.details() {
            let grain = Grain::for_query(window, batch, detail);
            // A merged segment stands for many commits, so its coarser sums are worth keeping as theirs would be.
            if let [segment] = batch
                && (segment.level == 0 || matches!(grain, Grain::Whole))
            {
                self.rollups_of(segment, detail, &scope).await?.add_to(cells, &scope)?;
            } else {
                let digest = self.digest(batch, Kind::Rollups(detail, grain)).await?;
                add_digest(&digest, &scope, cells)?;
            }
        }
        Ok(())
    }

    pub(super) async fn operations(&self, batch: &[Segment]) -> Result<Vec<Operation>, ReadError> {
        let [segment] = batch else {
            let digest = self.digest(batch, Kind::Operations).await?;
            return Ok(read_page(&digest.first().ok_or(Corrupt::BAD_REFERENCE)?.2)?.0);
        };
        let open = self.open(segment).await?;
        Ok(read_page(&open.read(&open.head.operations).await?)?.0)
    }

    /// Makes a run's digests, so that the first view is as quick as the next. Its segments are newest first.
    pub async fn warm(&self, run: &[Segment]) -> Result<Warmed, ReadError> {
        if run.len() == 1 || !is_closed(run, RUN_SEQUENCES) {
            return Ok(Warmed::Needless);
        }
        // A merge can change where a total begins, and nothing else.
        if self.saved_digest(run, key_of(run, Kind::Rollups(Detail::Versions, Grain::Total))).await.is_some() {
            return Ok(Warmed::Saved);
        }
        let mut digests = Vec::new();
        for kind in WARMED.map(|(detail, grain)| Kind::Rollups(detail, grain)).into_iter().chain([Kind::Operations]) {
            digests.push((key_of(run, kind), self.digest(run, kind).await?));
        }
        Ok(Warmed::Made(is_worth_saving(run).then(|| {
            let encode =
                |(key, digest): &(Key, Arc<Digest>)| (*key, postcard::to_stdvec(digest).expect("digests serialize"));
            let saved = Vec::from_iter(digests.iter().map(encode).map(|(key, bytes)| (key, Bytes::from(bytes))));
            let mut bytes = postcard::to_stdvec(&saved).expect("digests serialize");
            bytes.extend(checksum_of(&bytes));
            bytes
        })))
    }

    /// `None` if it is missing, damaged, of another version or of other segments.
    async fn saved_digest(&self, run: &[Segment], key: Key) -> Option<Digest> {
        is_worth_saving(run).then_some(())?;
        let saved = self.source.read_digests(run[0].run()).await?;
        let (body, checksum) = saved.split_last_chunk()?;
        let body = Some(body).filter(|body| checksum_of(body) == *checksum)?;
        let (_, digest) = postcard::from_bytes::<Vec<(Key, &[u8])>>(body).ok()?.into_iter().find(|it| it.0 == key)?;
        postcard::from_bytes(digest).ok()
    }

    pub(super) fn keep_digest(&self, key: Key, digest: Digest) -> Arc<Digest> {
        let bytes = digest.iter().map(|(.., page)| page.len()).sum();
        self.digests.put(key, digest, bytes)
    }

    fn digest<'a>(&'a self, run: &'a [Segment], kind: Kind) -> BoxFuture<'a, Result<Arc<Digest>, ReadError>> {
        Box::pin(async move {
            let key = key_of(run, kind);
            let _making = self.digest_locks.of(key).lock_owned().await;
            if let Some(digest) = self.digests.get(key) {
                return Ok(digest);
            }
            let digest = match (self.saved_digest(run, key).await, kind) {
                (Some(digest), _) => digest,
                (None, Kind::Rollups(detail, grain)) => self.add_rollups(run, detail, grain).await?,
                (None, Kind::Operations) => self.list_operations(run).await?,
            };
            Ok(self.keep_digest(key, digest))
        })
    }

    async fn add_rollups(&self, run: &[Segment], detail: Detail, grain: Grain) -> Result<Digest, ReadError> {
        let scope = match grain {
            Grain::Whole => Scope::Everything,
            Grain::AnyEntry => Scope::AnyEntry,
            Grain::Total => Scope::Total { since_second: usual_start_ns(run).min / SECOND_NS },
        };
        let mut cells = Cells::default();
        if matches!(grain, Grain::Whole) || !is_worth_saving(run) {
            for segments in run.chunks(READS_AT_ONCE) {
                let reads = Vec::from_iter(segments.iter().map(|segment| self.rollups_of(segment, detail, &scope)));
                try_join_all(reads).await?.iter().try_for_each(|rollups| rollups.add_to(&mut cells, &scope))?;
            }
        } else {
            let finer = if matches!((detail, grain), (Detail::Operations, Grain::Total)) {
                Grain::AnyEntry
            } else {
                Grain::Whole
            };
            add_digest(&*self.digest(run, Kind::Rollups(detail, finer)).await?, &scope, &mut cells)?;
        }
        cells.bound_addresses();
        Ok(cells
            .encode()
            .into_iter()
            .map(|(detail, start_ns, page)| (detail, start_ns, Bytes::copy_from_slice(&page)))
            .collect())
    }

    async fn list_operations(&self, run: &[Segment]) -> Result<Digest, ReadError> {
        let mut operations = FxHashSet::default();
        for segments in run.chunks(READS_AT_ONCE) {
            let reads = Vec::from_iter(segments.chunks(1).map(|segment| self.operations(segment)));
            operations.extend(try_join_all(reads).await?.into_iter().flatten());
        }
        Ok(vec![(Detail::Operations, Bounds::default(), write_page(&sorted(operations), &[]).into())])
    }

    async fn rollups_of(&self, segment: &Segment, detail: Detail, scope: &Scope<'_>) -> Result<Rollups, ReadError> {
        let (open, mut rollups) = (self.open(segment).await?, Rollups::default());
        for page in &open.head.rollups {
            if page.detail == detail && scope.concerns(page.start_ns) {
                rollups.pages.push(open.read(&page.extent).await?);
            }
        }
        if detail == Detail::Requests && segment.hides_lateness() {
            for page in 0..open.head.rows.len() {
                for mut row in open.unstamped_rows(page, Selection::default()).await? {
                    if row.stamp(segment) {
                        rollups.late.add_incomplete(&row.summary);
                    }
                }
            }
        }
        Ok(rollups)
    }
}
