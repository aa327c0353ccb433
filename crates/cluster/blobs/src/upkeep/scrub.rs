//! Reads every copy on this node in turn, so that damage is found while other copies are still sound.

use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::Class;
use tokio::time::{Instant, sleep};

use super::errands::Errands;
use super::throttle;
use crate::BlobId;
use crate::ask::time_limit;
use crate::local_store::Claim;
use crate::node::Node;
use crate::read::pieces;

/// A pass takes only the copies that outlive this, which leaves out the many that are released within seconds.
const SETTLE: Duration = Duration::from_secs(45);
/// A node with little data rests between passes, up to this long.
const REST_MAX: Duration = Duration::from_secs(600);
/// After each read while linking is behind, which needs the disk and the processor more.
const BEHIND_PAUSE: Duration = Duration::from_millis(200);

pub(super) async fn run(node: Arc<Node>) {
    let errands = Errands::new(&node);
    loop {
        let mut ids: Vec<_> = node.local_store.copies.lock().keys().copied().collect();
        // A node that often restarts would otherwise never reach the end.
        let first = node.platform.machine.random() as usize % ids.len().max(1);
        ids.rotate_left(first);
        sleep(SETTLE).await;

        let pass_began = Instant::now();
        for id in ids {
            for piece in pieces(0..node.local_store.blob_bytes(id).unwrap_or(0)) {
                let (began, bytes) = (Instant::now(), piece.end - piece.start);
                let is_sound =
                    errands.run(time_limit(bytes), async move |node| node.read_disk(id, piece).await).await.is_ok();
                node.count("scrubbed_bytes", bytes);
                throttle(began, bytes, node.config.scrub_bytes_per_second).await;
                if node.registry.is_behind() {
                    sleep(BEHIND_PAUSE).await;
                }
                if !is_sound {
                    replace_unreadable(&node, &errands, id).await;
                    break;
                }
            }
        }
        sleep((10 * pass_began.elapsed()).min(REST_MAX)).await;
    }
}

/// A copy on a bad join partition is never proved damaged, so repair would leave it.
async fn replace_unreadable(node: &Node, errands: &Errands, id: BlobId) {
    if let Some(bytes) = node.table(|table| table.size(id)).filter(|_| !node.local_store.is_damaged(id)) {
        let copy = async move |node: Arc<Node>| node.copy_here(Class::Bulk, Claim::Usual, id, bytes).await;
        match errands.run(2 * time_limit(bytes), copy).await {
            Ok(()) => node.count("repaired_bytes", bytes),
            Err(_) => node.count("failed_repairs", 1),
        }
    }
}
