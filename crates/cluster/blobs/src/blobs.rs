//! A node's handle on the cluster's blobs.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqpath_platform::hedge::Health;
use reqpath_platform::{Class, NodeId, Platform, Service};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::local_store::Claim;
use crate::node::Node;
use crate::protocol::Server;
use crate::put::Until;
use crate::{BlobCommand, BlobId, NewBlob, Part, Registry, S3Config, Series, upkeep};

pub const BLOB_BYTES_MAX: u64 = 1 << 30;
/// Outlasts the pause before a stage tries a put again.
const FULL_FOR: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BlobsConfig {
    /// Blobs leave this much of the disk free for the catalog's log, or a tenth of the disk if that is less,
    /// but never under 256 MiB.
    pub reserve_bytes: u64,
    pub repair_bytes_per_second: NonZeroU64,
    pub scrub_bytes_per_second: NonZeroU64,
    /// If given, new blobs go there instead of to the nodes' disks.
    pub s3: Option<S3Config>,
}

impl Default for BlobsConfig {
    fn default() -> Self {
        let rate = |bytes| NonZeroU64::new(bytes).expect("not zero");
        BlobsConfig {
            reserve_bytes: 2 << 30,
            repair_bytes_per_second: rate(64 << 20),
            scrub_bytes_per_second: rate(8 << 20),
            s3: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlobError {
    #[error("blob {0} is gone: it was released, or never admitted")]
    Gone(BlobId),
    #[error("bytes {range:?} are not within blob {id}, which has {bytes}")]
    OutOfRange { id: BlobId, range: Range<u64>, bytes: u64 },
    #[error("a blob of {0} bytes is over the limit of {BLOB_BYTES_MAX}")]
    TooLarge(u64),
    /// So many disks are full that the blob has no place, whatever the other nodes do.
    #[error("{0}")]
    Full(String),
    /// Trying again later may work.
    #[error("{0}")]
    Unavailable(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// What new blobs may still take: the free space less the reserve.
    pub available_bytes: u64,
    /// How much of the reserve is in use.
    pub overdrawn_bytes: u64,
    /// This node's copies, those that wait for removal included.
    pub blob_bytes: u64,
}

impl DiskSpace {
    /// What the disk offers to blobs. At least a tenth of it, so that another program that fills it for a while
    /// cannot wipe the store.
    pub fn capacity_bytes(&self) -> u64 {
        // Blobs that have taken some of the reserve must not raise the default budget, which never falls again.
        let offered_bytes = self.available_bytes.saturating_add(self.blob_bytes.saturating_sub(self.overdrawn_bytes));
        offered_bytes.max(self.total_bytes / 10)
    }

    /// Small blobs fill the last gap, so a disk is seldom full to the byte.
    pub fn is_full(&self) -> bool {
        self.available_bytes < 1 << 20
    }
}

/// Repair, scrubbing and cleaning run until the last clone is dropped.
#[derive(Clone)]
pub struct Blobs {
    node: Arc<Node>,
    class: Class,
    claim: Claim,
    _upkeep: Arc<JoinSet<()>>,
}

impl Blobs {
    /// Needs only the disk. The first `put` waits for the catalog.
    pub async fn start(platform: Platform, registry: Arc<dyn Registry>, config: BlobsConfig) -> io::Result<Blobs> {
        let node = Arc::new(Node::open(platform, registry, config).await?);
        node.platform.network.serve(Service::Blobs, Arc::new(Server(Arc::downgrade(&node))));
        Ok(Blobs { _upkeep: Arc::new(upkeep::start(&node)), node, class: Class::Live, claim: Claim::Usual })
    }

    /// A handle whose reads and writes travel in this class. At first they are `Live`.
    pub fn with_class(&self, class: Class) -> Blobs {
        Blobs { class, ..self.clone() }
    }

    /// A handle whose [`put`](Self::put) and [`put_in`](Self::put_in) may take this much of a disk.
    pub fn with_claim(&self, claim: Claim) -> Blobs {
        Blobs { claim, ..self.clone() }
    }

    /// For all on this node who choose among its peers.
    pub fn health(&self) -> &Health<NodeId> {
        &self.node.health
    }

    /// Writes the parts as one blob to three nodes, and returns once two have synced it (one, in a cluster of one),
    /// in different zones unless the catalog has all others out. The catalog must then admit it within two minutes.
    pub async fn put(&self, parts: Vec<Bytes>) -> Result<NewBlob, BlobError> {
        self.node.put(self.class, self.claim, Until::Quorum, parts).await
    }

    /// Like `put`. A part that names its host may travel as changes from that host's last, which needs feature level 5.
    pub async fn put_in(&self, series: Series, parts: Vec<Part>) -> Result<NewBlob, BlobError> {
        self.node.put_in(self.class, self.claim, series, parts).await
    }

    /// Like `put`, for a blob that replaces others. It waits for its last copy too, or a node would give up old
    /// data before it has the new.
    pub async fn put_replacement(&self, parts: Vec<Bytes>) -> Result<NewBlob, BlobError> {
        self.node.put(self.class, Claim::Usual, Until::AllTried, parts).await
    }

    /// Like `put_replacement`, for a blob that replaces larger ones. It may take half of each disk's reserve.
    pub async fn put_to_free_room(&self, parts: Vec<Bytes>) -> Result<NewBlob, BlobError> {
        self.node.put(self.class, Claim::Freeing, Until::AllTried, parts).await
    }

    /// Makes the copies of a blob that the table lists with none, and records them.
    pub async fn restore(&self, id: BlobId, data: Bytes) -> Result<(), BlobError> {
        let (bytes, range) =
            (self.node.table(|table| table.size(id)).ok_or(BlobError::Gone(id))?, 0..data.len() as u64);
        if range.end != bytes {
            return Err(BlobError::OutOfRange { id, range, bytes });
        }
        if !self.node.table(|table| table.is_lost(id)) {
            return Ok(());
        }
        let blob = self.node.put_as(id, self.class, Claim::Usual, Until::AllTried, vec![data], None).await?;
        self.node.registry.propose(BlobCommand::Restored(blob)).await.map_err(BlobError::Unavailable)
    }

    /// Whether a put has just failed with [`BlobError::Full`].
    pub fn is_full(&self) -> bool {
        self.node.found_full.lock().is_some_and(|found| found.elapsed() < FULL_FOR)
    }

    /// Whether this node's own disk has just been too full for a copy, or has failed to store one.
    pub fn refuses_copies(&self) -> bool {
        self.node.local_store.refused_at.lock().is_some_and(|refused| refused.elapsed() < FULL_FOR)
    }

    /// Why some of this node's puts, or its reads from the S3-compatible store, have failed for some seconds, or find no room.
    pub fn store_fault(&self) -> Option<String> {
        let of_reads = || self.node.store_reads.cause().map(|cause| format!("the S3 store fails reads: {cause}"));
        let of_room = || self.is_full().then(|| "the nodes' disks are full".into());
        self.put_fault().or_else(|| self.node.store_writes_by_size.cause()).or_else(of_reads).or_else(of_room)
    }

    /// Why the store takes none of its writes. It is tried again until it takes one, so this ends soon after the fault.
    pub fn store_write_fault(&self) -> Option<String> {
        self.node.store_writes.cause()
    }

    /// Why no put has succeeded for some seconds, on the nodes or in a store.
    pub fn put_fault(&self) -> Option<String> {
        self.store_write_fault().map(|fault| format!("the S3 store fails it: {fault}")).or(self.node.puts.cause())
    }

    /// Never returns bytes that fail their checksum. Works from the moment that `put` returns, on any node.
    pub async fn read(&self, id: BlobId, range: Range<u64>) -> Result<Bytes, BlobError> {
        self.node.read(self.class, id, range).await
    }

    /// The nodes with a sound copy, by this node's table, whether or not they are up.
    pub fn holders(&self, id: BlobId) -> Vec<NodeId> {
        self.node.table(|table| table.holders(id))
    }

    /// What new blobs could take of this node's disk at its last write. `None` if they go to an S3-compatible store.
    pub fn room_bytes(&self) -> Option<u64> {
        let uses_bucket = self.node.bucket.is_some() && self.node.registry.is_store_shared();
        self.node.local_store.room_bytes.lock().filter(|_| !uses_bucket)
    }

    pub async fn space(&self) -> io::Result<DiskSpace> {
        self.node.local_store.disk_space().await
    }

    /// Running counts since this node started, such as `damaged_copies` and `repaired_bytes`.
    pub fn counters(&self) -> BTreeMap<&'static str, u64> {
        let mut counters = self.node.counters.lock().clone();
        let budgets = self.node.put_budgets.iter().chain(&self.node.read_budgets).chain([&self.node.last_copy_budget]);
        for counts in budgets.map(|budget| budget.counts()) {
            *counters.entry("slow_requests").or_default() += counts.made;
            *counters.entry("hedges_withheld").or_default() += counts.withheld;
        }
        counters
    }
}

#[test]
fn blobs_in_the_reserve_add_nothing_to_a_disks_capacity() {
    let within = DiskSpace { total_bytes: 340, available_bytes: 24, overdrawn_bytes: 0, blob_bytes: 60 };
    let beyond = DiskSpace { available_bytes: 0, overdrawn_bytes: 34, blob_bytes: 118, ..within };
    assert_eq!([within, beyond].map(|space| space.capacity_bytes()), [84; 2]);
}
