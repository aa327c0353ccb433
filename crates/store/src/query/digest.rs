//! Reads roll-ups, where it can from a digest: the roll-ups of a run of neighbouring segments, added up once.
//!
//! At full load a segment repeats nearly every cell of its neighbours. A digest is named
//! after its blobs, so it is never stale, and losing it costs only time.

use std::hash::BuildHasher;
use std::sync::Arc;

use futures::future::BoxFuture;
use reqpath_records::SECOND_NS;
use xxhash_rust::xxh3::{Xxh3DefaultBuilder, xxh3_64_with_seed};

use super::cache::Key;
use super::reader::{ReadError, Reader};
use crate::format::rows::Selection;
use crate::rollup::{Cells, Detail, Scope, Window};
use crate::runs::RUN_SEQUENCES;
use crate::{Bounds, OPERATION_GRAIN_NS, Segment};

/// The newest runs have digests of this many commits each.
const SHORT_RUN_SEQUENCES: u64 = 16;
/// A run's digest is asked for only this many commits after its end, by when it has been made in the background.
const WARMING_SEQUENCES: u64 = 128;

/// Seeds the checksum of saved digests. Raise it when their form or meaning changes, and older ones are made again.
const SAVED_VERSION: u64 = 2;

/// The digests that every long run gets ahead of any query.
const WARMED: [(Detail, Grain); 6] = [
    (Detail::Requests, Grain::Whole),
    (Detail::Requests, Grain::Total),
    (Detail::Requests, Grain::AnyEntry),
    (Detail::Operations, Grain::Whole),
    (Detail::Operations, Grain::Total),
    (Detail::Operations, Grain::AnyEntry),
];

type Digest = Vec<(Detail, Bounds, Vec<u8>)>;

/// Cuts neighbours into those that share a digest, and single ones.
pub(super) fn digestible_batches(segments: &[Segment], next_sequence: u64) -> Vec<&[Segment]> {
    let mut batches = Vec::new();
    for run in runs_of(segments, RUN_SEQUENCES) {
        if is_closed(run, RUN_SEQUENCES) && (run[0].run() + 1) * RUN_SEQUENCES + WARMING_SEQUENCES <= next_sequence {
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

/// When nearly all of a run's traces began. Only long requests began earlier.
fn usual_start_ns(run: &[Segment]) -> Bounds {
    let newest = run.iter().map(|segment| Bounds::at(segment.summary.coverage.start_ns.max));
    let Bounds { min, max } = newest.fold(Bounds::default(), Bounds::union);
    Bounds { min: (min / OPERATION_GRAIN_NS - 1).saturating_mul(OPERATION_GRAIN_NS), max }
}

/// How much of a run's roll-ups a digest keeps apart. The coarser ones are made from the whole one.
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
        match (detail, window.is_narrowed(), window.is_one_step(usual_start_ns(run))) {
            (Detail::Requests, _, true) | (Detail::Operations, false, true) => Grain::Total,
            (_, false, false) if window.query.without_entries => Grain::AnyEntry,
            _ => Grain::Whole,
        }
    }
}

fn key_of(run: &[Segment], detail: Detail, grain: Grain) -> Key {
    let blobs: Vec<_> = run.iter().map(|segment| segment.blob).collect();
    (blobs[0], Xxh3DefaultBuilder.hash_one((&blobs, detail, grain)))
}

/// All of one run's digests.
pub struct RunDigests(Vec<(Key, Arc<Digest>)>);

impl RunDigests {
    /// Differs for each set of segments, and sorts older runs first.
    pub fn name(run: &[Segment]) -> String {
        format!("{:016x}-{:016x}", run[0].run(), key_of(run, Detail::Requests, Grain::Whole).1)
    }

    pub fn encode(&self) -> Vec<u8> {
        let digests: Vec<(Key, &Digest)> = self.0.iter().map(|(key, digest)| (*key, &**digest)).collect();
        let mut bytes = postcard::to_stdvec(&digests).expect("digests serialize");
        bytes.extend(checksum_of(&bytes));
        bytes
    }
}

fn checksum_of(bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, SAVED_VERSION).to_le_bytes()
}

fn add_digest(digest: &Digest, scope: &Scope, cells: &mut Cells) -> Result<(), ReadError> {
    let mut pages = digest.iter().filter(|&&(_, start_ns, _)| scope.concerns(start_ns));
    Ok(pages.try_for_each(|(.., page)| cells.add_page(page, scope))?)
}

impl Reader {
    pub(super) async fn roll_up(&self, batch: &[Segment], window: &Window, cells: &mut Cells) -> Result<(), ReadError> {
        let scope = Scope::Window(window);
        for &detail in window.details() {
            if let [segment] = batch {
                self.add_segment(segment, detail, &scope, cells).await?;
            } else {
                let digest = self.digest(batch, detail, Grain::for_query(window, batch, detail)).await?;
                add_digest(&digest, &scope, cells)?;
            }
        }
        Ok(())
    }

    /// Makes a run's digests, so that the first view is as quick as the next.
    pub async fn warm(&self, run: &[Segment]) -> Result<Option<RunDigests>, ReadError> {
        if run.len() == 1 || !is_closed(run, RUN_SEQUENCES) {
            return Ok(None);
        }
        let mut digests = Vec::new();
        for (detail, grain) in WARMED {
            digests.push((key_of(run, detail, grain), self.digest(run, detail, grain).await?));
        }
        Ok(Some(RunDigests(digests)))
    }

    /// Takes back what [`RunDigests::encode`] gave. `None` if that is damaged or of another version.
    pub fn restore_digests(&self, saved: &[u8]) -> Option<()> {
        let (body, checksum) = saved.split_last_chunk()?;
        let body = Some(body).filter(|body| checksum_of(body) == *checksum)?;
        for (key, digest) in postcard::from_bytes::<Vec<(Key, Digest)>>(body).ok()? {
            self.keep_digest(key, digest);
        }
        Some(())
    }

    fn keep_digest(&self, key: Key, digest: Digest) -> Arc<Digest> {
        let bytes = digest.iter().map(|(.., page)| page.capacity()).sum();
        self.digests.put(key, digest, bytes)
    }

    async fn digest(&self, run: &[Segment], detail: Detail, grain: Grain) -> Result<Arc<Digest>, ReadError> {
        let key = key_of(run, detail, grain);
        if let Some(digest) = self.digests.get(key) {
            return Ok(digest);
        }
        let scope = match grain {
            Grain::Whole => Scope::Everything,
            Grain::AnyEntry => Scope::AnyEntry,
            Grain::Total => Scope::Total { since_second: usual_start_ns(run).min / SECOND_NS },
        };
        let mut cells = Cells::default();
        if let Grain::Whole = grain {
            for segment in run {
                self.add_segment(segment, detail, &scope, &mut cells).await?;
            }
        } else {
            add_digest(&*self.whole_digest(run, detail).await?, &scope, &mut cells)?;
        }
        Ok(self.keep_digest(key, cells.encode()))
    }

    fn whole_digest<'a>(&'a self, run: &'a [Segment], detail: Detail) -> BoxFuture<'a, Result<Arc<Digest>, ReadError>> {
        Box::pin(self.digest(run, detail, Grain::Whole))
    }

    async fn add_segment(
        &self,
        segment: &Segment,
        detail: Detail,
        scope: &Scope<'_>,
        cells: &mut Cells,
    ) -> Result<(), ReadError> {
        let open = self.open(segment).await?;
        for page in &open.head.rollups {
            if page.detail == detail && scope.concerns(page.start_ns) {
                cells.add_page(&open.read(&page.extent).await?, scope)?;
            }
        }
        if detail == Detail::Requests && segment.hides_lateness() {
            let mut late = Cells::default();
            for page in 0..open.head.rows.len() {
                for mut row in open.unstamped_rows(page, Selection::default()).await? {
                    if row.stamp(segment) {
                        late.add_incomplete(&row.summary);
                    }
                }
            }
            cells.add_cells(&late, scope);
        }
        Ok(())
    }
}
