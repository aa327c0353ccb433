//! Keeps digests, sieves and the list of names ready, so that the first question in an incident does not wait for them.

use std::sync::Arc;
use std::time::Duration;

use reqpath_blobs::{Peer, Registry};
use reqpath_records::SECOND_NS;
use reqpath_store::{Segment, Traces, digest_number};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::saved::SavedDigests;
use crate::{ClusterTraces, Node, pick};

const INTERVAL: Duration = Duration::from_secs(5);
const NAMES_INTERVAL: Duration = Duration::from_secs(30);
/// An hour, and the hour before to compare it with.
const RECENT_NS: i64 = 2 * 3_600 * SECOND_NS;
/// Usual searches go back 15 minutes. What is older is caught up with slowly, since a node that returns has much to do.
const URGENT_NS: i64 = 16 * 60 * SECOND_NS;
const OLDER_SIEVES_PER_TURN: usize = 100;

/// Runs go round the nodes, so that any range loads them evenly. Their pages are small, and are read from anywhere.
/// When a node goes down, only its own runs move.
pub(crate) fn digester_of(run: &[Segment], peers: &[Peer]) -> Option<usize> {
    let number = digest_number(run);
    let usual = number.checked_rem(peers.len() as u64).map(|place| place as usize).filter(|&place| peers[place].up);
    usual.or_else(|| {
        let up: Vec<usize> = (0..peers.len()).filter(|&place| peers[place].up).collect();
        Some(up[pick(number, 0, up.len())?])
    })
}

/// It keeps the run's digest too, which would take seconds to make just when a node is lost.
fn deputy_of(run: &[Segment], peers: &[Peer]) -> Option<usize> {
    let mut others = peers.to_vec();
    others[digester_of(run, peers)?].up = false;
    digester_of(run, &others)
}

pub(crate) async fn run(node: Arc<Node>) {
    let mut saved = SavedDigests::restore(&node).await;
    loop {
        sleep(INTERVAL).await;
        let (peers, now_ns) = (node.catalog.peers(), node.catalog.now_ns() - node.catalog.ahead_ns());
        let is_recent = |segment: &&Segment| segment.sealed_ns.max > now_ns - RECENT_NS;
        let recent: Vec<Segment> =
            node.catalog.read(|state| state.segments.visible().rev().take_while(is_recent).copied().collect());
        let is_mine = |place: Option<usize>| place.is_some_and(|place| peers[place].id == node.catalog.id());

        let mut unsieved: Vec<&Segment> = recent.iter().filter(|segment| segment.is_large()).collect();
        unsieved.retain(|segment| is_mine(node.reader_of(segment, &peers)) && node.reader.lacks_sieve(segment));
        let urgent = unsieved.iter().take_while(|segment| segment.sealed_ns.max > now_ns - URGENT_NS).count();
        for segment in unsieved.into_iter().take(urgent + OLDER_SIEVES_PER_TURN) {
            node.count(if node.reader.make_sieve(segment).await.is_ok() { "sieves_made" } else { "sieves_failed" }, 1);
            yield_now().await;
        }

        let runs: Vec<_> = recent.chunk_by(|segment, next| segment.run() == next.run()).collect();
        // The oldest run may be cut short, and a digest of a part of it would serve no query.
        let oldest = node.catalog.read(|state| state.segments.visible().next().copied());
        let is_cut = recent.last() != oldest.as_ref();
        for run in runs.iter().take(runs.len().saturating_sub(is_cut.into())) {
            if is_mine(digester_of(run, &peers)) || is_mine(deputy_of(run, &peers)) {
                let slot = node.sum_slots.acquire().await;
                let made = node.reader.warm(run).await;
                drop(slot);
                node.count("digests_failed", made.is_err().into());
                if let Ok(Some(digests)) = made {
                    saved.save(&node, run, &digests).await;
                }
            }
        }
        // A catalog that is still catching up may lack runs that it will list.
        if node.catalog.readiness().is_ok() {
            saved.keep_only(&node, &runs).await;
        }
    }
}

/// Whatever a turn cannot read is left for the next.
pub(crate) async fn follow_names(traces: Arc<ClusterTraces>) {
    loop {
        sleep(NAMES_INTERVAL).await;
        let _ = traces.services(i64::MIN, i64::MAX).await;
    }
}
