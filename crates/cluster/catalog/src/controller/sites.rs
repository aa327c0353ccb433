//! Decides which of two sites loses its leases when the link between them fails: the one that does not lead. However many
//! workers it has, they cannot go on, since the log does not reach them or their blobs do not reach a second site.

use reqpath_platform::NodeId;
use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};

use crate::State;

/// A link that comes back each time before anyone is barred still makes every level of a tree wait. Two failures also
/// come by chance.
const FAILURES_MIN: usize = 3;
/// Long enough for as many failures of the length after which a site is barred in any case.
const KEPT_NS: i64 = 16 * SECOND_NS;
/// Three heartbeats.
const QUIET_AFTER_NS: i64 = 600 * MILLISECOND_NS;

#[derive(Default)]
pub(super) struct SiteLink {
    /// The site beyond it, once it has failed.
    far_site: Option<Name>,
    /// Until a node of that site is in touch with the leader again.
    is_down: bool,
    /// The uptimes at which it has lately failed.
    failures_ns: Vec<i64>,
}

impl SiteLink {
    pub fn note(&mut self, state: &State, leader: NodeId) {
        let (nodes, now) = (state.roster.nodes(), state.now);
        let live = nodes.keys().copied().filter(|&id| state.roster.is_alive(id, now) && !state.settings.is_witness(id));
        let is_broken = |&id: &NodeId| misses(state, id, leader) || misses(state, leader, id);
        // Nobody complains of a node without a lease, and its own complaint may not get through.
        let is_quiet = |id: &NodeId| now.uptime_ns - nodes[id].last_heartbeat_ns > QUIET_AFTER_NS;
        let (parted, near): (Vec<_>, Vec<_>) = live.partition(|id| is_broken(id) || is_quiet(id));
        let zone = |id: &NodeId| state.settings.zone(*id);
        let are_all_in = |ids: &[NodeId], site: Option<_>| site.is_some() && ids.iter().all(|id| zone(id) == site);
        let (home, away) = (zone(&leader), parted.iter().find(|id| is_broken(id)).and_then(zone));
        if !self.is_down && home != away && are_all_in(&near, home) && are_all_in(&parted, away) {
            (self.far_site, self.is_down) = (away, true);
            self.failures_ns.push(now.uptime_ns);
        }
        self.is_down &= near.iter().all(|id| zone(id) != self.far_site);
        self.failures_ns.retain(|&failed_ns| now.uptime_ns - failed_ns < KEPT_NS);
    }

    pub fn parts_from_leader(&self, node: NodeId, state: &State) -> bool {
        self.is_down && state.settings.zone(node) == self.far_site
    }

    /// A worker beyond a link that keeps failing.
    pub fn beyond_flapping(&self, state: &State) -> Option<NodeId> {
        let far_site = self.far_site.filter(|_| self.failures_ns.len() >= FAILURES_MIN)?;
        state.roster.workers().map(|(_, worker)| worker.node).find(|&node| state.settings.zone(node) == Some(far_site))
    }
}

/// Whether a worker can call none outside its zone, though they can call it. It can store nothing then, and barring them
/// would not help: with no complaint of their own they still count as taking copies.
pub(super) fn is_confined(id: NodeId, state: &State) -> bool {
    let Some(zone) = state.settings.zone(id) else { return false };
    let live = state.roster.workers().map(|(_, it)| it.node).filter(|&node| state.roster.is_alive(node, state.now));
    let mut outside = live.filter(|&node| state.settings.zone(node) != Some(zone)).peekable();
    outside.peek().is_some() && outside.all(|node| misses(state, id, node) && !misses(state, node, id))
}

fn misses(state: &State, caller: NodeId, callee: NodeId) -> bool {
    state.roster.nodes().get(&caller).is_some_and(|node| node.cannot_reach.contains(&callee))
}
