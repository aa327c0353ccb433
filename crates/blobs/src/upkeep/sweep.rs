//! Removes from the S3-compatible store the blobs that are gone from the table.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::REMOVAL_GRACE;
use super::walk::Ages;
use crate::BlobId;
use crate::node::Node;
use crate::table::Fate;

const PAUSE: Duration = Duration::from_secs(15);
const SWEEP_LIMIT: Duration = Duration::from_secs(300);

/// One node does it, to save requests. It would be safe for all to.
pub(super) async fn run(node: Arc<Node>) {
    let mut gone_for = Ages::default();
    loop {
        sleep(PAUSE).await;
        if node.registry.peers().iter().find(|peer| peer.up).is_some_and(|first| first.id == node.id) {
            let swept = timeout(SWEEP_LIMIT, sweep(&node, &mut gone_for)).await;
            if let Err(cause) = swept.unwrap_or_else(|late| Err(late.into())) {
                tracing::warn!(%cause, "cannot clean the S3-compatible store");
                node.count("failed_removals", 1);
            }
        }
    }
}

async fn sweep(node: &Node, gone_for: &mut Ages) -> std::io::Result<()> {
    let folder = node.bucket_folder()?;
    let mut ids = folder.list().await?;
    node.table(|table| ids.retain(|&id| matches!(table.fate(id), Fate::Gone)));
    gone_for.update(Some(BlobId::default()..BlobId::END), ids.iter().copied());
    ids.retain(|&id| gone_for.of(id) >= REMOVAL_GRACE);
    folder.remove(&ids).await?;
    node.count("removed_copies", ids.len() as u64);
    Ok(())
}
