//! Segments in this process's memory, for viewing a file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use reqpath_blobs::BlobId;
use reqpath_records::Trace;

use crate::{Backend, Bounds, Engine, Outcome, QueryError, Reader, Segment, SegmentTable, Source, Task, encode};

const CACHE_BYTES: usize = 256 << 20;

pub type MemoryTraces = Engine<MemoryBackend>;

pub struct MemoryBackend {
    pub(crate) store: Arc<RwLock<MemoryStore>>,
    pub(crate) reader: Reader,
}

#[derive(Default)]
pub(crate) struct MemoryStore {
    pub table: SegmentTable,
    pub blobs: BTreeMap<BlobId, Bytes>,
    pub last_number: u32,
}

impl MemoryTraces {
    /// Panics as [`encode`] does.
    pub fn new(traces: impl AsRef<[Trace]>) -> Self {
        let store = Arc::new(RwLock::new(MemoryStore::default()));
        let all = Engine::over(MemoryBackend { reader: Reader::new(store.clone(), CACHE_BYTES), store });
        all.add(traces.as_ref());
        all
    }

    /// Adds traces as they are, stamps included. They take about a tenth of their memory here.
    pub fn add(&self, traces: &[Trace]) {
        let mut store = self.backend().store.write();
        store.commit(traces);
        store.table.reveal(0, Bounds::default());
    }
}

impl MemoryStore {
    pub fn commit(&mut self, traces: &[Trace]) {
        for segment in encode(traces) {
            let blob = self.put(segment.bytes);
            self.table.add(blob, segment.summary, 0);
        }
    }

    pub fn put(&mut self, bytes: Bytes) -> BlobId {
        self.last_number += 1;
        let id = BlobId { number: self.last_number, ..BlobId::default() };
        self.blobs.insert(id, bytes);
        id
    }
}

#[async_trait]
impl Source for RwLock<MemoryStore> {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        let bytes = self.read().blobs.get(&blob).cloned().ok_or("no such blob")?;
        Ok(bytes.slice_ref(bytes.get(range.start as usize..range.end as usize).ok_or("the blob is too short")?))
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&RwLock::read(&self.store).table))
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        task.run_all(&self.reader, &segments).await
    }
}
