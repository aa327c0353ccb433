//! What a node's readers, writers and upkeep share.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use reqpath_platform::{NodeId, Platform};
use tokio::sync::{Semaphore, watch};

use crate::cache::Cache;
use crate::hedge::Laggards;
use crate::shelf::Shelf;
use crate::{BlobId, BlobTable, BlobsConfig, Registry};

/// Each holds a whole blob in memory.
const PULLS_AT_ONCE: usize = 2;

pub(crate) struct Node {
    pub id: NodeId,
    pub platform: Platform,
    pub registry: Arc<dyn Registry>,
    pub config: BlobsConfig,
    pub shelf: Shelf,
    pub cache: Mutex<Cache>,
    pub laggards: Laggards,
    pub pulls: Semaphore,
    /// The name of the next blob, once the catalog has granted a generation.
    pub next_id: watch::Sender<Option<BlobId>>,
    pub counters: Mutex<BTreeMap<&'static str, u64>>,
}

impl Node {
    pub async fn open(platform: Platform, registry: Arc<dyn Registry>, config: BlobsConfig) -> io::Result<Self> {
        let shelf = Shelf::open(platform.disk.clone(), config.reserve_bytes).await?;
        let (cache, laggards, next_id, counters) = Default::default();
        let (id, pulls) = (registry.node_id(), Semaphore::new(PULLS_AT_ONCE));
        Ok(Node { id, platform, registry, config, shelf, cache, laggards, pulls, next_id, counters })
    }

    pub fn table<T>(&self, read: impl FnOnce(&BlobTable) -> T) -> T {
        let (mut read, mut result) = (Some(read), None);
        self.registry.with_table(&mut |table| result = read.take().map(|read| read(table)));
        result.expect("the registry reads the table once")
    }

    pub fn count(&self, counter: &'static str, amount: u64) {
        *self.counters.lock().entry(counter).or_default() += amount;
    }
}
