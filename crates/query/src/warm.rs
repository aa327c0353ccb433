//! Keeps digests of the recent roll-ups ready, so that the first view of an incident does not wait for them.

use std::sync::Arc;
use std::time::Duration;

use reqpath_blobs::Peer;
use reqpath_records::SECOND_NS;
use reqpath_store::Segment;
use tokio::time::sleep;

use crate::Node;

const INTERVAL: Duration = Duration::from_secs(5);
/// An hour, and the hour before to compare it with.
const RECENT_NS: i64 = 2 * 3_600 * SECOND_NS;

/// Runs go round the nodes, so that any range loads them evenly. Their pages are small, and are read from anywhere.
pub(crate) fn digester_of(run: &[Segment], peers: &[Peer]) -> Option<usize> {
    run[0].run().checked_rem(peers.len() as u64).map(|place| place as usize)
}

pub(crate) async fn run(node: Arc<Node>) {
    loop {
        sleep(INTERVAL).await;
        let (peers, since_ns) = (node.peers_up(), node.catalog.now_ns() - node.catalog.ahead_ns() - RECENT_NS);
        let is_recent = |segment: &&Segment| segment.sealed_ns.max > since_ns;
        let recent: Vec<Segment> =
            node.catalog.read(|state| state.segments.visible().rev().take_while(is_recent).copied().collect());
        let runs: Vec<_> = recent.chunk_by(|segment, next| segment.run() == next.run()).collect();
        // The oldest run may be cut short, and a digest of a part of it would serve no query.
        for run in runs.split_last().map_or(&[][..], |(_, whole)| whole) {
            if digester_of(run, &peers).is_some_and(|place| peers[place].id == node.catalog.id()) {
                let _slot = node.sum_slots.acquire().await;
                node.count("digests_failed", node.reader.warm(run).await.is_err().into());
            }
        }
    }
}
