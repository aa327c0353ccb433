//! Keeps the catalog in step with Raft's members, and lets nodes leave without losing a copy.

use std::collections::BTreeSet;
use std::time::Duration;

use reqpath_blobs::Registry;
use reqpath_catalog::{Catalog, Command};
use reqpath_platform::NodeId;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// A node that was removed, or replaced by an empty disk at its address, no longer holds its copies.
pub(crate) async fn forget_departed_nodes(catalog: Catalog) {
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        if catalog.leader() != Some(catalog.id()) {
            continue;
        }
        // Read first: whoever is known by now was a member before the barrier, so is one after it unless removed.
        let mut departed: BTreeSet<NodeId> = catalog.read(|state| state.roster.nodes().keys().copied().collect());
        if Registry::barrier(&catalog).await.is_ok() {
            catalog.members().iter().for_each(|member| _ = departed.remove(&member.id));
            for node in departed {
                // Tried again in the next review if it fails.
                let _ = catalog.propose(Command::ForgetNode(node)).await;
            }
        }
    }
}

/// Whether the node has no work, and all its blobs have their copies elsewhere.
pub(crate) fn is_drained(catalog: &Catalog, node: NodeId) -> bool {
    let peers = catalog.peers();
    catalog.read(|state| {
        state.roster.workers().all(|(_, worker)| worker.node != node) && state.blobs.is_drained(node, &peers)
    })
}
