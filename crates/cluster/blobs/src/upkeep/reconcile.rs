//! Compares this node's disk with the table, and corrects whichever is wrong.
//!
//! The one comparison records third copies and repairs, reports what an emptied or rolled-back disk lacks, and finds
//! what to remove. A report that is lost or comes late is put right by the next.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::errands::Errands;
use super::walk::{Ages, Step, Walk};
use super::{REMOVAL_GRACE, TICK, catch_up, propose};
use crate::ask::time_limit;
use crate::entries::Entry;
use crate::local_store::{Copy, CopyState};
use crate::node::Node;
use crate::placement::Placement;
use crate::table::{COPIES, Fate};
use crate::{BlobCommand, BlobId, BlobTable, Peer, format};

/// Most blobs are released sooner, and their spare copies go without a catalog entry.
const SURPLUS_GRACE: Duration = Duration::from_secs(60);
/// Keeps catalog entries small. The rest follow in later ones.
const IDS_PER_LIST_MAX: usize = 4096;

#[derive(Default)]
struct Differences {
    added: Vec<BlobId>,
    damaged: Vec<BlobId>,
    lost: Vec<BlobId>,
    gone: Vec<BlobId>,
    surplus: Vec<BlobId>,
}

pub(super) async fn run(node: Arc<Node>) {
    let (mut walk, errands) = (Walk::default(), Errands::new(&node));
    let (mut gone_for, mut surplus_for) = (Ages::default(), Ages::default());
    loop {
        let peers = node.registry.peers();
        let (Differences { mut added, mut damaged, mut lost, gone, mut surplus }, step) = node.table(|table| {
            let step = walk.step(table, |copies| copies.has_copy_on(node.id));
            (compare(&node, table, &step, &peers), step)
        });
        gone_for.update(step.ranges(), gone.into_iter());
        let is_due = |_: &BlobId, since: &mut Instant| since.elapsed() >= REMOVAL_GRACE;
        let gone: Vec<_> = gone_for.0.extract_if(.., is_due).map(|(id, _)| id).collect();
        surplus_for.update(step.ranges(), surplus.iter().copied());
        surplus.retain(|&id| surplus_for.of(id) >= SURPLUS_GRACE);
        for list in [&mut added, &mut damaged, &mut lost, &mut surplus] {
            list.truncate(IDS_PER_LIST_MAX);
        }

        if added.len() + damaged.len() + lost.len() > 0 {
            node.count("lost_copies_reported", lost.len() as u64);
            propose(&node, BlobCommand::Copies { node: node.id, added, damaged, lost }).await;
        }
        for id in gone.into_iter().chain(shed(&node, surplus).await) {
            node.cache.lock().remove(id);
            let remove =
                async move |node: Arc<Node>| node.local_store.remove(id).await.map_err(|cause| cause.to_string());
            let removed = errands.run(time_limit(0), remove).await;
            node.count(if removed.is_ok() { "removed_copies" } else { "failed_removals" }, 1);
        }
        sleep(TICK).await;
    }
}

fn compare(node: &Node, table: &BlobTable, step: &Step, peers: &[Peer]) -> Differences {
    let mut found = Differences::default();
    let (placement, mut copies) = (Placement::new(peers), node.local_store.copies.lock());
    for ids in step.ranges() {
        for (&id, copy) in copies.range_mut(ids.clone()) {
            match table.fate(id) {
                Fate::Live(entry) if is_damaged(node, copy, entry) => {
                    copy.state = CopyState::Damaged;
                    found.damaged.extend((!entry.damaged.contains(&node.id)).then_some(id));
                }
                Fate::Live(entry) if !entry.holders.contains(&node.id) => found.added.push(id),
                Fate::Live(entry) => found.surplus.extend(is_surplus(node, id, entry, &placement).then_some(id)),
                Fate::Pending => {}
                Fate::Gone => found.gone.push(id),
            }
        }
        let listed = table.entries(ids, |copies| copies.has_copy_on(node.id));
        found.lost.extend(listed.map(|(id, _)| id).filter(|id| !copies.contains_key(id)));
    }
    found
}

fn is_damaged(node: &Node, copy: &Copy, entry: Entry) -> bool {
    copy.state == CopyState::Damaged
        || copy.state == CopyState::Found && entry.damaged.contains(&node.id)
        || copy.file_bytes != format::file_bytes(entry.bytes)
}

fn is_surplus(node: &Node, id: BlobId, entry: Entry, placement: &Placement) -> bool {
    let counts =
        |peer: &Peer| (peer.id == node.id || peer.takes_copies() && entry.holders.contains(&peer.id)).then_some(());
    entry.holders.len() > COPIES && placement.ranked(id, counts).iter().skip(COPIES).any(|peer| peer.id == node.id)
}

/// Returns the copies that the catalog has agreed to do without.
async fn shed(node: &Node, mut blobs: Vec<BlobId>) -> Vec<BlobId> {
    let command = BlobCommand::Shed { node: node.id, blobs: blobs.clone() };
    if blobs.is_empty() || !(propose(node, command).await && catch_up(node).await) {
        return Vec::new();
    }
    node.table(|table| blobs.retain(|&id| matches!(table.fate(id), Fate::Live(entry) if !entry.has_copy_on(node.id))));
    blobs
}
