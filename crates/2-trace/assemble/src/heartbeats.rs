//! When a worker's horizon and watermarks go to a peer. They move in nearly every step and ride on any message, but by
//! themselves they would cost a call to every peer in every step.

use std::collections::BTreeMap;

use reqpath_records::{MILLISECOND_NS, WorkerId};

/// With no more peers than this, the calls cost less than the wait.
const PROMPT_PEERS_MAX: i64 = 8;
const GAP_NS_PER_PEER: i64 = 5 * MILLISECOND_NS;
const GAP_NS_MAX: i64 = 200 * MILLISECOND_NS;

#[derive(Default)]
pub(crate) struct Heartbeats {
    untold: BTreeMap<WorkerId, Untold>,
    /// Encoded as news.
    watermarks: Vec<u8>,
    gap_ns: i64,
}

struct Untold {
    since_ns: i64,
    has_watermarks: bool,
}

impl Heartbeats {
    /// The watermarks are given if they have moved.
    pub fn note_progress(&mut self, peers: &[WorkerId], watermarks: Option<Vec<u8>>, now_ns: i64) {
        for &peer in peers {
            let untold = self.untold.entry(peer).or_insert(Untold { since_ns: now_ns, has_watermarks: false });
            untold.has_watermarks |= watermarks.is_some();
        }
        watermarks.into_iter().for_each(|watermarks| self.watermarks = watermarks);
        self.gap_ns = ((peers.len() as i64 - PROMPT_PEERS_MAX) * GAP_NS_PER_PEER).clamp(0, GAP_NS_MAX);
    }

    pub fn is_due(&self, peer: WorkerId, now_ns: i64) -> bool {
        self.untold.get(&peer).is_some_and(|it| now_ns.abs_diff(it.since_ns) >= self.gap_ns as u64)
    }

    /// For a message that goes to the peer now. Gives the watermarks, unless it has them.
    pub fn tell(&mut self, peer: WorkerId) -> &[u8] {
        if self.untold.remove(&peer).is_some_and(|it| it.has_watermarks) { &self.watermarks } else { &[] }
    }
}
