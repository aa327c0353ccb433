//! Removes from the S3-compatible store the blobs that are gone from the table, and notices those that it lacks.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tokio::time::{sleep, timeout};

use super::REMOVAL_GRACE;
use crate::format::file_bytes;
use crate::node::Node;
use crate::table::Fate;
use crate::{BUCKET, BlobId};

/// After a restore, the operator is waiting to hear what is lost.
const FIRST_PAUSE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_secs(10);
/// Hours of the peak are millions of objects, so a sweep lists the recent ones, which change most, and so many others.
const SLICE_OBJECTS: usize = 20_000;
const SWEEP_LIMIT: Duration = Duration::from_secs(300);
/// In case the store fails the first node, the others take turns at every sixth sweep.
const STAND_IN_ROUNDS: usize = 6;

/// The first node that is up does most of it, to save requests. It would be safe for all to.
pub(super) async fn run(node: Arc<Node>) {
    let mut slice_after = None;
    for (round, pause) in std::iter::once(FIRST_PAUSE).chain(std::iter::repeat(PAUSE)).enumerate() {
        sleep(pause).await;
        let up = Vec::from_iter(node.registry.peers().into_iter().filter(|peer| peer.up));
        if up.iter().position(|peer| peer.id == node.id).is_some_and(|rank| has_turn(rank, up.len(), round)) {
            let swept = timeout(SWEEP_LIMIT, sweep(&node, &mut slice_after)).await;
            if let Err(cause) = swept.unwrap_or_else(|late| Err(late.into())) {
                tracing::warn!(%cause, "cannot clean the S3-compatible store");
                node.count("failed_removals", 1);
            }
        }
    }
}

fn has_turn(rank: usize, nodes: usize, round: usize) -> bool {
    rank == 0 || round % (STAND_IN_ROUNDS * (nodes - 1)) == STAND_IN_ROUNDS * (rank - 1)
}

async fn sweep(node: &Node, slice_after: &mut Option<BlobId>) -> std::io::Result<()> {
    let folder = node.bucket_folder()?;
    let mut objects: Vec<_> = folder.list(*slice_after).take(SLICE_OBJECTS).try_collect().await?;
    let is_all = slice_after.is_none() && objects.len() < SLICE_OBJECTS;
    *slice_after = objects.get(SLICE_OBJECTS - 1).map(|&(id, _)| id);
    let mut covered = Vec::from_iter(is_all.then(|| BlobId::default()..BlobId::END));
    if !is_all {
        for (writer, recent) in node.table(|table| Vec::from_iter(table.recent_ids())) {
            let before = BlobId { generation: recent.start.generation.saturating_sub(1), ..recent.start };
            let listed = folder.list(Some(before)).try_take_while(move |(id, _)| ready(Ok(id.writer == writer)));
            objects.extend(listed.try_collect::<Vec<_>>().await?);
            covered.push(recent);
        }
    }
    let mut ids = Vec::from_iter(objects.iter().map(|&(id, _)| id));
    ids.sort_unstable();
    ids.dedup();
    node.table(|table| {
        let expected = covered.into_iter().flat_map(|ids| table.entries(ids, |copies| copies.holders == [BUCKET]));
        node.doubt_objects(ids.iter().copied().filter(|&id| table.is_lost(id)), true);
        let is_cut = |&&(id, size): &&(BlobId, u64)| table.size(id).is_some_and(|bytes| file_bytes(bytes) != size);
        node.doubt_objects(objects.iter().filter(is_cut).map(|&(id, _)| id), false);
        node.doubt_objects(expected.map(|(id, _)| id).filter(|id| ids.binary_search(id).is_err()), false);
    });
    node.table(|table| ids.retain(|&id| matches!(table.fate(id), Fate::Gone)));
    sleep(REMOVAL_GRACE).await;
    folder.remove(&ids).await?;
    node.count("removed_copies", ids.len() as u64);
    Ok(())
}

#[test]
fn some_node_beside_the_first_sweeps_in_every_sixth_round() {
    for nodes in [2, 3, 60] {
        for round in 0..1000 {
            let stand_ins = (1..nodes).filter(|&rank| has_turn(rank, nodes, round)).count();
            assert_eq!(stand_ins, usize::from(round % 6 == 0));
        }
    }
}
