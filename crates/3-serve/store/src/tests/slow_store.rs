//! An export from a store that is too slow for a task to read a whole segment in its time.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use reqpath_blobs::BlobId;

use super::*;
use crate::memory::MemoryStore;

const READS_IN_TIME: i32 = 8;

struct Slow {
    store: Arc<RwLock<MemoryStore>>,
    reads_left: AtomicI32,
}

#[async_trait]
impl Source for Slow {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        match self.reads_left.fetch_sub(1, Relaxed) {
            1.. => Source::read(&*self.store, blob, range).await,
            _ => Err("out of time".into()),
        }
    }
}

#[async_trait]
impl Backend for (Arc<Slow>, Reader) {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&RwLock::read(&self.0.store).table))
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.0.reads_left.store(READS_IN_TIME, Relaxed);
        task.run_all(&self.1, &segments).await
    }
}

#[test]
fn each_page_keeps_what_was_read_before_the_time_ran_out() {
    let mut rig = Rig::new(51);
    (0..20).for_each(|_| rig.advance(SECOND_NS, 1_000));
    rig.merge_all();
    let slow = Arc::new(Slow { store: rig.store.backend().store.clone(), reads_left: AtomicI32::default() });
    let engine = Engine::over((slow.clone(), Reader::new(slow, 64 << 20)));
    let filter = Filter { failed: Some(true), ..Filter::default() };
    let mut query = ExportQuery { filter, after: ExportCursor::default(), spans: EXPORT_SPANS_MAX };
    let mut pages = Vec::new();
    while pages.last().is_none_or(|page: &ExportPage| !page.caught_up) {
        let page = block_on(engine.export(&query)).unwrap();
        query.after = page.next;
        pages.push(page);
    }
    assert!(pages.len() > 1, "the segment was read in time");
    assert!(Vec::from_iter(pages.into_iter().flat_map(|page| page.traces)) == rig.export(&query.filter));
}
