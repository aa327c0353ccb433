//! Copies to this node the blobs that are short of copies, and replaces its own damaged ones.
//!
//! All nodes rank the candidates for a blob alike. The first acts when the repair is due, and each later one only
//! after a further wait, in case those before it are full or cut off.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Ages, TICK, throttle};
use crate::node::Node;
use crate::shelf::CopyState;
use crate::table::{Entry, copies_wanted};
use crate::{BlobId, Peer};

/// Outlasts a restart, and the lives of most blobs.
const PATIENT_WAIT: Duration = Duration::from_secs(60);
/// For a last copy, or a draining holder. Outlasts the report of a third copy.
const URGENT_WAIT: Duration = Duration::from_secs(3);
const WAIT_PER_RANK: Duration = Duration::from_secs(30);
const RETRY_WAIT: Duration = Duration::from_secs(10);

/// Sorts the most pressing first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Job {
    reachable_copies: usize,
    wait: Duration,
    id: BlobId,
    bytes: u64,
}

pub(super) async fn run(node: Arc<Node>) {
    let (mut short_for, mut failed_ago) = (Ages::default(), Ages::default());
    loop {
        let planned = Instant::now();
        let mut jobs = plan(&node);
        short_for.update(jobs.iter().map(|job| job.id));
        failed_ago.0.retain(|_, failed| failed.elapsed() < RETRY_WAIT);
        jobs.retain(|job| short_for.of(job.id) >= job.wait && !failed_ago.0.contains_key(&job.id));
        jobs.sort_unstable();

        for job in jobs.into_iter().take_while(|_| planned.elapsed() < TICK) {
            let began = Instant::now();
            match node.copy_here(job.id, job.bytes).await {
                Ok(()) => {
                    node.count("repaired_bytes", job.bytes);
                    throttle(began, job.bytes, node.config.repair_bytes_per_second).await;
                }
                Err(cause) => {
                    tracing::debug!(blob = %job.id, cause, "a repair failed");
                    node.count("failed_repairs", 1);
                    failed_ago.0.insert(job.id, Instant::now());
                }
            }
        }
        sleep(TICK.saturating_sub(planned.elapsed())).await;
    }
}

fn plan(node: &Node) -> Vec<Job> {
    let peers = node.registry.peers();
    let wanted = copies_wanted(&peers);
    let is_candidate = peers.iter().any(|peer| peer.id == node.id && peer.takes_copies());
    node.table(|table| {
        let copies = node.shelf.copies.lock();
        let job = |(id, entry): (BlobId, &Entry)| {
            let staying = entry.count_holders(&peers, Peer::takes_copies);
            let state =
                (staying < wanted || !entry.damaged.is_empty()).then(|| copies.get(&id).map(|copy| copy.state))?;
            peers.iter().find(|peer| peer.up && entry.has_copy_on(peer.id))?;
            let reachable_copies = entry.count_holders(&peers, |peer| peer.up);
            let wait = match state {
                Some(CopyState::Damaged) => Duration::ZERO,
                None if is_candidate && staying < wanted => {
                    let is_urgent = reachable_copies <= 1 || staying < reachable_copies;
                    let turn = candidates_ahead(node, id, entry, &peers).saturating_sub(wanted - staying - 1);
                    WAIT_PER_RANK * turn as u32 + if is_urgent { URGENT_WAIT } else { PATIENT_WAIT }
                }
                _ => return None,
            };
            Some(Job { reachable_copies, wait, id, bytes: entry.bytes })
        };
        table.entries().filter_map(job).collect()
    })
}

fn candidates_ahead(node: &Node, id: BlobId, entry: &Entry, peers: &[Peer]) -> usize {
    let candidates = peers.iter().filter(|peer| peer.takes_copies() && !entry.has_copy_on(peer.id));
    candidates.filter(|peer| id.rank(peer.id) < id.rank(node.id)).count()
}
