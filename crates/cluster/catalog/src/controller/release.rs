//! Keeps the workers on nodes of one release while an upgrade is under way, since two releases' workers cannot work
//! together.
//!
//! The release with the most cores has them, so they are handed over once, half way, and back again in a rollback.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;

use crate::{Bar, Decision, LEVEL, State};

/// If no node of this release is left to renew the bars, the others wait this long for their workers.
const BAR_NS: i64 = 6 * SECOND_NS;

impl State {
    pub(crate) fn level_of(&self, id: NodeId) -> u32 {
        let as_joined = self.roster.nodes().get(&id).and_then(|node| node.level);
        as_joined.or(self.settings.profile(id).map(|profile| profile.level)).unwrap_or(0).max(self.settings.level())
    }

    /// For a node of this release that joins while the earlier one has the leases.
    pub(crate) fn bar_for_newcomer(&self, id: NodeId) -> Option<Decision> {
        self.roster.workers().find(|(_, worker)| worker.node != id && self.level_of(worker.node) < LEVEL)?;
        Some(Decision { number: self.roster.decisions, barred: Some((id, self.fresh_bar())), ..Decision::default() })
    }

    fn fresh_bar(&self) -> Bar {
        Bar { until_ns: self.now.uptime_ns + BAR_NS, length_ns: 0 }
    }

    /// The live nodes that get no lease for their release.
    pub(crate) fn of_idle_release(&self) -> Vec<NodeId> {
        let live = || self.roster.nodes().iter().filter(|(_, node)| node.is_alive(self.now));
        let mut weights = BTreeMap::<u32, (u32, u32)>::new();
        for (&id, node) in live() {
            let (cores, workers) = weights.entry(self.level_of(id)).or_default();
            *cores += if node.draining || self.settings.is_witness(id) { 0 } else { node.cores };
            *workers += u32::from(self.roster.worker_of(id, node.incarnation).is_some());
        }
        let working = weights.into_iter().max_by_key(|&(_, weight)| weight).map(|(level, _)| level);
        live().map(|(&id, _)| id).filter(|&id| Some(self.level_of(id)) != working).collect()
    }
}

/// A leader of the earlier release would worker any node that is not barred. These bars have no length, which tells
/// them from those for trouble.
pub(super) fn next_bar(state: &State, idle: &[NodeId]) -> Option<(NodeId, Bar)> {
    let now_ns = state.now.uptime_ns;
    let id = idle.iter().find(|id| state.roster.nodes()[id].bar.until_ns < now_ns + BAR_NS / 2)?;
    Some((*id, state.fresh_bar()))
}
