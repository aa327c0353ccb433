//! Keeps the catalog in step with Raft's members, and lets nodes leave without losing a copy.

use std::time::Duration;

use reqpath_blobs::{COPIES, Peer, Registry, lacks_takers};
use reqpath_catalog::{Catalog, Command, ProposeError, State};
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
    let mut departed = catalog.read(State::known_nodes);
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
    let mut peers = catalog.peers();
    if catalog.read(|state| state.blobs.is_drained(node, &peers)) {
        return None;
    }
    let ids = |peers: &[Peer], is_meant: &dyn Fn(&Peer) -> bool| {
        Vec::from_iter(peers.iter().filter(|peer| !peer.draining && is_meant(peer)).map(|it| it.id.to_string()))
            .join(", ")
    };
    if lacks_takers(&peers) {
        return Some(match ids(&peers, &|peer| !peer.up) {
            none if none.is_empty() => "No node is left to take its copies. Add or resume one.".into(),
            down => {
                format!("Too few nodes can take its copies. Add one, or start or remove those that are down: {down}.")
            }
        });
    }
    if catalog.copies_that_fit() < COPIES {
        return Some("The other nodes' disks cannot hold all copies. Add a node, or lower the disk budget.".into());
    }
    let is_full = |peer: &Peer| catalog.read(|state| state.settings.profile(peer.id).is_some_and(|it| it.is_full));
    let full = ids(&peers, &is_full);
    peers.iter_mut().for_each(|peer| peer.up &= !is_full(peer));
    lacks_takers(&peers).then(|| {
        format!("Too few nodes have room for its copies. Add one, or give room to those that are full: {full}.")
    })
}
