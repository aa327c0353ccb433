//! A node's background work. No node directs another: each reads the table and does its own part.

mod absence;
mod errands;
mod generations;
mod reconcile;
mod repair;
mod scrub;
mod sweep;
mod walk;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::{Class, owned};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::BlobCommand;
use crate::local_store::Claim;
use crate::node::Node;
use crate::put::Until;

/// Repair leaves one part in so many of a disk's room to new blobs.
pub const SPARED_PARTS: u64 = 20;

const TICK: Duration = Duration::from_secs(1);
/// For readers that chose a blob just before its release.
const REMOVAL_GRACE: Duration = Duration::from_secs(5);
const CATALOG_LIMIT: Duration = Duration::from_secs(5);

pub(crate) fn start(node: &Arc<Node>) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(owned(generations::run(node.clone())));
    tasks.spawn(owned(reconcile::run(node.clone())));
    tasks.spawn(owned(repair::run(node.clone())));
    tasks.spawn(owned(scrub::run(node.clone())));
    if node.bucket.is_some() {
        tasks.spawn(owned(absence::run(node.clone())));
        tasks.spawn(owned(sweep::run(node.clone())));
        tasks.spawn(owned(keep_trying_failed_store(node.clone())));
    }
    tasks
}

/// A node that its store fails gets no work, and so would never find out that it is fixed. The blobs are never
/// admitted.
async fn keep_trying_failed_store(node: Arc<Node>) {
    loop {
        sleep(TICK).await;
        if node.store_writes.cause().or(node.puts.cause()).is_some() {
            let _ = node.put(Class::Bulk, Claim::Freeing, Until::Quorum, Vec::new()).await;
        }
    }
}

/// Whether this node's table has caught up. Upkeep that fails is simply done again later.
async fn catch_up(node: &Node) -> bool {
    matches!(timeout(CATALOG_LIMIT, node.registry.barrier()).await, Ok(Ok(())))
}

async fn propose(node: &Node, command: BlobCommand) -> bool {
    matches!(timeout(CATALOG_LIMIT, node.registry.propose(command)).await, Ok(Ok(())))
}

/// Waits out the time that `bytes` may take at this rate. A small file costs a disk nearly as much as a larger one.
async fn throttle(began: Instant, bytes: u64, bytes_per_second: NonZeroU64) {
    let seconds = bytes.max(64 << 10) as f64 / bytes_per_second.get() as f64;
    tokio::time::sleep_until(began + Duration::from_secs_f64(seconds)).await;
}
