//! What a node's readers, writers and upkeep share.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use parking_lot::Mutex;
use reqpath_platform::hedge::{Budget, Health};
use reqpath_platform::{NodeId, Platform};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::bucket::{Bucket, Folder};
use crate::cache::Cache;
use crate::local_store::LocalStore;
use crate::outage::{Outage, OutagesBySize};
use crate::series::LastParts;
use crate::{BlobId, BlobTable, BlobsConfig, Registry};

/// Each holds a whole blob in memory.
const PULLS_AT_ONCE: usize = 2;
/// Bounds the requests to the store and the catalog's entry. The rest are doubted again later.
const DOUBTS_MAX: usize = 4096;

pub(crate) struct Node {
    pub id: NodeId,
    pub platform: Platform,
    pub registry: Arc<dyn Registry>,
    pub config: BlobsConfig,
    pub local_store: LocalStore,
    pub bucket: Option<Bucket>,
    pub store_writes: Outage,
    pub store_writes_by_size: OutagesBySize,
    pub store_reads: Outage,
    /// Full disks are left out.
    pub puts: Outage,
    /// Objects about which the store and the table seem to disagree.
    /// With whether only reading it can settle the doubt.
    pub doubted_objects: Mutex<BTreeMap<BlobId, bool>>,
    /// When a put was last refused as full.
    pub found_full: Mutex<Option<Instant>>,
    pub cache: Mutex<Cache>,
    pub health: Health<NodeId>,
    pub last_copy_budget: Budget,
    /// By class.
    pub put_budgets: [Budget; 4],
    pub read_budgets: [Budget; 4],
    pub pulls: Semaphore,
    /// The name of the next blob, once the catalog has granted a generation.
    pub next_id: watch::Sender<Option<BlobId>>,
    /// Counts its puts, which take turns among its sets of nodes.
    pub turn: AtomicU32,
    /// By series.
    pub last_parts: [LastParts; 2],
    pub counters: Mutex<BTreeMap<&'static str, u64>>,
}

impl Node {
    pub async fn open(platform: Platform, registry: Arc<dyn Registry>, config: BlobsConfig) -> io::Result<Self> {
        let bucket = config.s3.as_ref().map(Bucket::open).transpose();
        let bucket = bucket.map_err(|cause| io::Error::other(format!("[blobs.s3]: {cause}")))?;
        let local_store = LocalStore::open(platform.disk.clone(), config.reserve_bytes).await?;
        let cache = Cache::new(platform.machine.memory()).into();
        let (health, last_copy_budget, put_budgets, read_budgets, next_id, turn, last_parts, counters) =
            Default::default();
        let (id, pulls) = (registry.node_id(), Semaphore::new(PULLS_AT_ONCE));
        Ok(Node {
            id,
            platform,
            registry,
            config,
            local_store,
            bucket,
            store_writes: Outage::default(),
            store_writes_by_size: OutagesBySize::default(),
            store_reads: Outage::default(),
            puts: Outage::default(),
            found_full: Mutex::default(),
            doubted_objects: Mutex::default(),
            cache,
            health,
            last_copy_budget,
            put_budgets,
            read_budgets,
            pulls,
            next_id,
            turn,
            last_parts,
            counters,
        })
    }

    pub fn table<T>(&self, read: impl FnOnce(&BlobTable) -> T) -> T {
        let (mut read, mut result) = (Some(read), None);
        self.registry.with_table(&mut |table| result = read.take().map(|read| read(table)));
        result.expect("the registry reads the table once")
    }

    pub fn bucket_folder(&self) -> io::Result<Folder<'_>> {
        let bucket = self.bucket.as_ref().ok_or_else(|| io::Error::other("this node has no [blobs.s3] settings"))?;
        let name =
            self.table(|table| table.cluster_name).ok_or_else(|| io::Error::other("the catalog is not ready"))?;
        Ok(bucket.folder(name))
    }

    pub fn doubt_objects(&self, ids: impl IntoIterator<Item = BlobId>, is_misread: bool) {
        let mut doubted = self.doubted_objects.lock();
        let room = DOUBTS_MAX.saturating_sub(doubted.len());
        ids.into_iter().take(room).for_each(|id| *doubted.entry(id).or_default() |= is_misread);
    }

    pub fn count(&self, counter: &'static str, amount: u64) {
        *self.counters.lock().entry(counter).or_default() += amount;
    }
}
