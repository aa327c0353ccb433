//! Tells the table which objects the S3-compatible store lacks, and which it has again.
//!
//! A read or a listing only raises a doubt, and a request for the object itself settles it. An absent or damaged
//! object is recorded as a damaged copy: it shows as lost, and is still asked for.

use std::sync::Arc;

use futures::StreamExt;
use tokio::time::{sleep, timeout};

use super::{TICK, propose};
use crate::ask::time_limit;
use crate::bucket::LISTING_LIMIT;
use crate::node::Node;
use crate::{BUCKET, BlobCommand, BlobId};

const REQUESTS_AT_ONCE: usize = 8;

pub(super) async fn run(node: Arc<Node>) {
    loop {
        sleep(TICK).await;
        let doubted = std::mem::take(&mut *node.doubted_objects.lock());
        let answers = futures::stream::iter(doubted).map(|doubt| ask(&node, doubt)).buffer_unordered(REQUESTS_AT_ONCE);
        let (mut added, mut damaged) = (Vec::new(), Vec::new());
        for (id, is_there) in answers.collect::<Vec<_>>().await.into_iter().flatten() {
            match node.table(|table| (table.is_lost(id), table.is_held_by(id, BUCKET))) {
                (true, _) if is_there => added.push(id),
                (_, true) if !is_there => damaged.push(id),
                _ => {}
            }
        }
        if let Some(first) = damaged.first() {
            tracing::warn!(blobs = damaged.len(), %first, "the S3-compatible store lacks blobs, or has damaged them");
            node.count("lost_copies_reported", damaged.len() as u64);
        }
        if added.len() + damaged.len() > 0 {
            propose(&node, BlobCommand::Copies { node: BUCKET, added, damaged, lost: Vec::new() }).await;
        }
    }
}

/// Whether the object is there, if that is certain or changes nothing.
async fn ask(node: &Node, (id, is_misread): (BlobId, bool)) -> Option<(BlobId, bool)> {
    let (bytes, is_lost) = node.table(|table| Some((table.size(id)?, table.is_lost(id))))?;
    let folder = node.bucket_folder().ok()?;
    let is_there = timeout(time_limit(bytes), folder.has(id, bytes, is_misread || is_lost)).await.ok()?.ok()?;
    let is_proved = async || timeout(LISTING_LIMIT + time_limit(bytes), folder.proves_lack(id, bytes)).await.ok()?.ok();
    (is_there || is_lost || is_proved().await?).then_some((id, is_there))
}
