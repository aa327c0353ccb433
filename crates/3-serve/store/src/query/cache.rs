//! Keeps what was used last, up to a number of bytes.

use std::any::Any;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;
use reqpath_blobs::BlobId;
use rustc_hash::FxBuildHasher;

/// A blob, and a number that tells apart the things made from it.
pub(super) type Key = (BlobId, u64);

struct Item {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

pub(super) struct Cache {
    bytes_max: usize,
    /// With the sum of their sizes.
    items: Mutex<(LruCache<Key, Item, FxBuildHasher>, usize)>,
}

impl Cache {
    pub fn new(bytes_max: usize) -> Self {
        Cache { bytes_max, items: Mutex::new((LruCache::unbounded_with_hasher(FxBuildHasher), 0)) }
    }

    pub fn bytes(&self) -> usize {
        self.items.lock().1
    }

    pub fn get<T: Send + Sync + 'static>(&self, key: Key) -> Option<Arc<T>> {
        self.items.lock().0.get(&key)?.value.clone().downcast().ok()
    }

    pub fn put<T: Send + Sync + 'static>(&self, key: Key, value: T, bytes: usize) -> Arc<T> {
        // Declared first, so that it is freed after the lock is let go.
        let mut evicted = Vec::new();
        let value = Arc::new(value);
        let (items, total_bytes) = &mut *self.items.lock();
        *total_bytes += bytes;
        *total_bytes -= items.put(key, Item { value: value.clone(), bytes }).map_or(0, |replaced| replaced.bytes);
        while *total_bytes > self.bytes_max
            && let Some((_, oldest)) = items.pop_lru()
        {
            *total_bytes -= oldest.bytes;
            evicted.push(oldest);
        }
        value
    }
}
