//! Keeps the catalog in step with Raft's members, and lets nodes leave without losing a copy.

use std::collections::BTreeSet;
use std::time::Duration;

use reqpath_blobs::{Registry, lacks_takers};
use reqpath_catalog::{Catalog, Command, ProposeError};
use reqpath_platform::NodeId;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn keep_forgetting_departed_nodes(catalog: Catalog) {
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        if catalog.leader() == Some(catalog.id()) {
            // Tried again in the next review if it fails.
            let _ = forget_departed_nodes(&catalog).await;
        }
    }
}

/// A node that was removed, or replaced by an empty disk at its address, no longer holds its copies.
pub(crate) async fn forget_departed_nodes(catalog: &Catalog) -> Result<(), ProposeError> {
    // Read first: whoever is known by now was a member before the barrier, so is one after it unless removed.
    let mut departed: BTreeSet<NodeId> = catalog.read(|state| state.roster.nodes().keys().copied().collect());
    (**catalog).barrier().await?;
    catalog.members().iter().for_each(|member| _ = departed.remove(&member.id));
    for node in departed {
        catalog.propose(Command::ForgetNode(node)).await?;
    }
    Ok(())
}

/// Whether the node has no work, and all its blobs have their copies elsewhere.
pub(crate) fn is_drained(catalog: &Catalog, node: NodeId) -> bool {
    let peers = catalog.peers();
    catalog.read(|state| {
        state.roster.workers().all(|(_, worker)| worker.node != node) && state.blobs.is_drained(node, &peers)
    })
}

pub(crate) fn obstacle_to_draining(catalog: &Catalog, node: NodeId) -> Option<String> {
    let peers = catalog.peers();
    let down = Vec::from_iter(peers.iter().filter(|peer| !peer.up && !peer.draining).map(|peer| peer.id.to_string()));
    (lacks_takers(&peers) && !catalog.read(|state| state.blobs.is_drained(node, &peers))).then(|| {
        match down.join(", ") {
            none if none.is_empty() => "No node is left to take its copies. Add or resume one.".into(),
            down => {
                format!("Too few nodes can take its copies. Add one, or start or remove those that are down: {down}.")
            }
        }
    })
}
