//! Reads roll-ups, where it can from a digest: the roll-ups of a run of neighbouring segments, added up once.
//!
//! At full load a segment spans about a second, and repeats nearly every cell of its neighbours. A digest is named
//! after its blobs, so it is never stale, and it lives only in memory.

use std::hash::BuildHasher;
use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3DefaultBuilder;

use super::reader::{ReadError, Reader};
use crate::format::rows::Selection;
use crate::rollup::{Cells, Detail, Scope, Window};
use crate::{Bounds, Segment};

/// Twenty seconds of five nodes' commits.
const RUN_SEQUENCES: u64 = 256;

type Digest = Vec<(Detail, Bounds, Vec<u8>)>;

impl Segment {
    pub fn run(&self) -> u64 {
        self.first_sequence / RUN_SEQUENCES
    }
}

/// Whether these segments of one run are worth a digest: they are several, and no more will join them.
pub(super) fn is_digestible(run: &[Segment]) -> bool {
    run.len() > 1 && run.iter().any(|segment| (segment.last_sequence + 1) / RUN_SEQUENCES > segment.run())
}

impl Reader {
    pub(super) async fn roll_up(&self, batch: &[Segment], window: &Window, cells: &mut Cells) -> Result<(), ReadError> {
        for &detail in window.details() {
            if let [segment] = batch {
                self.add_segment(segment, detail, &Scope::Window(window), cells).await?;
                continue;
            }
            let digest = self.digest(batch, detail, window.needs_entries(detail)).await?;
            for (.., page) in digest.iter().filter(|(_, start_ns, _)| start_ns.overlaps(window.start_ns())) {
                cells.add_page(page, &Scope::Window(window))?;
            }
        }
        Ok(())
    }

    /// Makes the digests that a view of all entries needs, so that the first such view is as quick as the next.
    pub async fn warm(&self, run: &[Segment]) -> Result<(), ReadError> {
        if is_digestible(run) {
            self.digest(run, Detail::Requests, true).await?;
            self.digest(run, Detail::Operations, false).await?;
        }
        Ok(())
    }

    async fn digest(&self, run: &[Segment], detail: Detail, by_entry: bool) -> Result<Arc<Digest>, ReadError> {
        let blobs: Vec<_> = run.iter().map(|segment| segment.blob).collect();
        let key = (blobs[0], Xxh3DefaultBuilder.hash_one((&blobs, detail, by_entry)));
        if let Some(digest) = self.digests.get(key) {
            return Ok(digest);
        }
        let (mut cells, scope) = (Cells::default(), if by_entry { Scope::Everything } else { Scope::AnyEntry });
        for segment in run {
            self.add_segment(segment, detail, &scope, &mut cells).await?;
        }
        let digest = cells.encode();
        let bytes = digest.iter().map(|(.., page)| page.capacity()).sum();
        Ok(self.digests.put(key, digest, bytes))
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
