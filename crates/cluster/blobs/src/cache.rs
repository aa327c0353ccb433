//! Blobs that were just written, since most are read within a second and never again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use reqpath_platform::{Buffer, Memory};

use crate::BlobId;

/// A node that is behind reads log objects a minute late, and a small read from the disk costs a whole block.
const BLOBS_MAX: usize = 8192;

pub(crate) struct Cache {
    bytes_max: usize,
    blobs: BTreeMap<BlobId, Bytes>,
    /// The blobs that may be evicted, oldest first, with their sizes.
    queue: VecDeque<(BlobId, usize)>,
    queued_bytes: usize,
}

impl Cache {
    pub fn new(memory: Memory) -> Self {
        Cache {
            bytes_max: memory.allot(Buffer::BlobCache),
            blobs: BTreeMap::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub fn add(&mut self, id: BlobId, data: Bytes) {
        self.queued_bytes += data.len();
        self.queue.push_back((id, data.len()));
        self.pin(id, data);
        while (self.queued_bytes > self.bytes_max || self.queue.len() > BLOBS_MAX)
            && let Some((oldest, bytes)) = self.queue.pop_front()
        {
            self.queued_bytes -= bytes;
            self.remove(oldest);
        }
    }

    /// Keeps the blob, outside the limits, until it is removed.
    pub fn pin(&mut self, id: BlobId, data: Bytes) {
        self.blobs.insert(id, data);
    }

    pub fn remove(&mut self, id: BlobId) {
        self.blobs.remove(&id);
    }

    pub fn read(&self, id: BlobId, range: &Range<u64>) -> Option<Bytes> {
        let data = self.blobs.get(&id)?;
        data.get(range.start as usize..range.end as usize).map(|part| data.slice_ref(part))
    }
}
