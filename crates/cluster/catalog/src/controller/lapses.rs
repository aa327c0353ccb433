//! Finds a worker that keeps falling silent, each time too briefly to lose its lease.
//!
//! Every level of a tree then waits for its links to come back. Its peers' traces wait with its own, so it never trails them.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;

use crate::State;

/// Five heartbeats. Links that are down for less at a time keep traces within their 10 s.
const LAPSE_NS_MIN: i64 = SECOND_NS;
/// Two also come by chance on a lossy network.
const LAPSES_MIN: usize = 3;
/// Enough for as many, with equal times between them.
const KEPT_NS: i64 = 8 * SECOND_NS;

/// Of each worker, the uptimes of the heartbeats after which it has lately been silent.
#[derive(Default)]
pub(super) struct Lapses(BTreeMap<NodeId, Vec<i64>>);

impl Lapses {
    pub fn note(&mut self, state: &State) {
        let now_ns = state.now.uptime_ns;
        let mut earlier = std::mem::take(&mut self.0);
        for (_, worker) in state.roster.workers() {
            let Some(node) = state.roster.nodes().get(&worker.node) else { continue };
            let mut lapses = earlier.remove(&worker.node).unwrap_or_default();
            lapses.extend((now_ns - node.last_heartbeat_ns > LAPSE_NS_MIN).then_some(node.last_heartbeat_ns));
            lapses.dedup();
            lapses.retain(|&last_heartbeat_ns| now_ns - last_heartbeat_ns < KEPT_NS);
            self.0.insert(worker.node, lapses);
        }
    }

    /// Only if at least two others have had none. Otherwise the fault may be the network's or the leader's.
    pub fn lone_repeater(&self) -> Option<NodeId> {
        let mut lapsed = self.0.iter().filter(|(_, lapses)| !lapses.is_empty());
        let (&node, lapses) = lapsed.next()?;
        (lapses.len() >= LAPSES_MIN && lapsed.next().is_none() && self.0.len() >= 3).then_some(node)
    }
}
