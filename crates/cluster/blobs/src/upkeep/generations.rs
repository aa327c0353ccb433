//! Moves this node to a new generation of names every minute. That closes an old one, whose blobs can then never be
//! admitted, and only so is it safe to remove those that were not.

use std::sync::Arc;
use std::time::Duration;

use reqpath_records::SECOND_NS;
use tokio::time::sleep;

use super::{catch_up, propose};
use crate::node::Node;
use crate::{BlobCommand, BlobId};

const LIFETIME: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(100);

pub(super) async fn run(node: Arc<Node>) {
    loop {
        if let Some(generation) = open_next(&node).await {
            node.next_id.send_replace(Some(BlobId { writer: node.id, generation, number: 0 }));
            sleep(LIFETIME).await;
        }
        sleep(RETRY).await;
    }
}

/// A generation is used only after its commit, so one above all that a barrier shows is unused, whatever the disk says.
async fn open_next(node: &Node) -> Option<u64> {
    let latest = || node.table(|table| table.latest_generation(node.id));
    catch_up(node).await.then_some(())?;
    if node.table(|table| table.cluster_name.is_none()) {
        propose(node, BlobCommand::NameCluster { name: node.platform.machine.random() }).await.then_some(())?;
    }
    // Clusters that began from one backup give their nodes the same ids, and may put their blobs in one archive.
    let name = node.table(|table| table.cluster_name);
    let first = if node.registry.is_restored() { name? >> 33 << 32 } else { 0 };
    // The clock keeps names apart even when the catalog itself goes back to a copy of the disks.
    let generation = (latest() + 1).max(first + (node.platform.machine.wall_ns() / SECOND_NS).max(0) as u64);
    // Retries repeat the number, or proposals that only seemed to fail could close the generation in use.
    while !(propose(node, BlobCommand::OpenGeneration { writer: node.id, generation }).await && catch_up(node).await) {
        sleep(RETRY).await;
    }
    (latest() == generation).then_some(generation)
}
