//! Stored traces on a running cluster: any node answers any query, and all nodes share compaction and retention.

mod blocks;
mod budget;
mod dispatch;
mod lane;
mod listing;
mod locate;
mod saved;
mod upkeep;
mod warm;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use reqpath_blobs::{Blobs, Peer, Registry};
use reqpath_catalog::Catalog;
use reqpath_platform::hedge::Budget;
use reqpath_platform::{Buffer, Consumer, MemoryBudget, Platform, Priority, Reservation, Service, owned, question};
use reqpath_store::{BlockStamp, Engine, Reader};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub use dispatch::Cluster;
pub use reqpath_catalog::Retention;

/// A node refuses more tasks than this at once. Look-ups and short sums are counted apart from the others.
const TASKS_MAX: usize = 256;
/// What a member's cell costs the node that is asked, and the part of its memory that one sum may take.
const MEMBER_BYTES: usize = 1 << 10;
const MEMBERS_SHARE: u64 = 16;

pub type ClusterTraces = Engine<Cluster>;

/// Serves the other nodes' queries too. Compaction and retention run in `tasks`, and never end.
pub fn start(platform: Platform, blobs: Blobs, catalog: Catalog, tasks: &mut JoinSet<()>) -> Arc<ClusterTraces> {
    let cache_bytes = platform.machine.memory().allot(Buffer::QueryCache);
    let node = Arc::new(Node {
        reader: Reader::new(Arc::new(worker::BlobSource(blobs.clone(), platform.disk.clone())), cache_bytes),
        memory: platform.machine.memory_budget(),
        task_slots: Semaphore::new(TASKS_MAX),
        short_task_slots: Semaphore::new(TASKS_MAX),
        sum_slots: Semaphore::new(platform.machine.cores().div_ceil(2)),
        short_sum_slots: Semaphore::new((platform.machine.cores() / 2).max(1)),
        look_up_budget: Budget::default(),
        scan_budget: Budget::default(),
        // A counter that appears only with its first event hides that event from `increase`.
        counters: Mutex::new(["digests_failed", "digests_restored"].map(|name| (name, 0)).into()),
        lacking_blocks: Mutex::default(),
        cluster_id: catalog.cluster_id(),
        platform,
        blobs,
        catalog,
    });
    node.platform.network.serve(Service::Query, Arc::new(worker::Server(Arc::downgrade(&node))));
    let [usual, low] = [Priority::Usual, Priority::Low].map(|it| node.platform.machine.query_runtime(it));
    let traces = Arc::new(Engine::over(Cluster(node.clone())));
    tasks.spawn(owned(upkeep::run(traces.clone())));
    tasks.spawn_on(owned(warm::run(node)), &usual);
    tasks.spawn_on(owned(warm::follow_names(traces.clone())), &low);
    tasks.spawn_on(owned(blocks::keep_digests(traces.clone())), &low);
    traces
}

struct Node {
    platform: Platform,
    blobs: Blobs,
    catalog: Catalog,
    cluster_id: u64,
    reader: Reader,
    memory: MemoryBudget,
    task_slots: Semaphore,
    short_task_slots: Semaphore,
    /// Each keeps its sums to half of the cores.
    sum_slots: Semaphore,
    short_sum_slots: Semaphore,
    look_up_budget: Budget,
    scan_budget: Budget,
    /// By number, those that it was asked for in vain. Their files may be damaged.
    lacking_blocks: Mutex<BTreeMap<u64, BlockStamp>>,
    counters: Mutex<BTreeMap<&'static str, u64>>,
}

impl Node {
    fn peers_up(&self) -> Vec<Peer> {
        self.catalog.peers().into_iter().filter(|peer| peer.up).collect()
    }

    fn members_max(&self) -> usize {
        (self.platform.machine.memory().limit_bytes / MEMBERS_SHARE) as usize / MEMBER_BYTES
    }

    /// Of the question that the caller answers, or else of a request of its own.
    fn reservation(&self) -> Reservation {
        question::reservation().unwrap_or_else(|| self.memory.open(Consumer::Readers))
    }

    fn count(&self, counter: &'static str, more: u64) {
        *self.counters.lock().entry(counter).or_default() += more;
    }
}

impl Cluster {
    /// Running counts since this node started, such as `query_tasks_refused` and `segments_merged`.
    pub fn counters(&self) -> BTreeMap<&'static str, u64> {
        self.0.counters.lock().clone()
    }

    pub fn cached_bytes(&self) -> usize {
        self.0.reader.cached_bytes()
    }
}

/// Picks one of `count` things, the same on every node, and the next one at each turn.
fn pick(sequence: u64, turn: u64, count: usize) -> Option<usize> {
    let hash = xxhash_rust::xxh3::xxh3_64(&sequence.to_le_bytes()) >> 1;
    (hash + turn).checked_rem(count as u64).map(|place| place as usize)
}
