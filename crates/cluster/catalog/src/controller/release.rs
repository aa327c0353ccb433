//! Keeps the seats on nodes of one release while an upgrade is under way, since two releases' seats cannot work together.
//!
//! The release with the most cores has them, so they are handed over once, half way, and back again in a rollback.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;

use crate::{Bar, State};

/// If no node of this release is left to renew the bars, the others wait this long for their seats.
const BAR_NS: i64 = 6 * SECOND_NS;

impl State {
    /// The live nodes that get no seat for their release.
    pub(crate) fn of_idle_release(&self) -> Vec<NodeId> {
        let live = || self.roster.nodes().iter().filter(|(_, node)| node.is_alive(self.now));
        let level = |id: NodeId| self.settings.profile(id).map_or(self.settings.level(), |profile| profile.level);
        let mut weights = BTreeMap::<u32, (u32, u32)>::new();
        for (&id, node) in live() {
            let (cores, seats) = weights.entry(level(id)).or_default();
            *cores += if node.draining { 0 } else { node.cores };
            *seats += u32::from(self.roster.seat_of(id, node.incarnation).is_some());
        }
        let working = weights.into_iter().max_by_key(|&(_, weight)| weight).map(|(level, _)| level);
        live().map(|(&id, _)| id).filter(|&id| Some(level(id)) != working).collect()
    }
}

/// A leader of the earlier release would seat any node that is not barred. These bars have no length, which tells them
/// from those for trouble.
pub(super) fn next_bar(state: &State, idle: &[NodeId]) -> Option<(NodeId, Bar)> {
    let now_ns = state.now.uptime_ns;
    let id = idle.iter().find(|id| state.roster.nodes()[id].bar.until_ns < now_ns + BAR_NS / 2)?;
    Some((*id, Bar { until_ns: now_ns + BAR_NS, length_ns: 0 }))
}
