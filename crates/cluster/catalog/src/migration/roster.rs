//! Which nodes work, decided from their heartbeats alone, so that a change of leader needs no hand-over.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use serde::{Deserialize, Serialize};

use super::command::Heartbeat;
use crate::{Join, Moment, Rejection};

/// Long enough to ride out a busy scheduler, short enough to leave a trace most of its 10 s.
const SILENT_AFTER_NS: i64 = 1500 * MILLISECOND_NS;
/// How long complaints must last, so that both ends of each broken path have been heard.
const COMPLAINTS_SETTLE_NS: i64 = 600 * MILLISECOND_NS;
/// A node trails when it is this far behind the median node. Nodes stop reading 4 s ahead of the slowest.
const TRAILING_NS: i64 = 2 * SECOND_NS;
const TRAILING_FOR_NS_MAX: i64 = 3 * SECOND_NS;
/// Taking over hosts makes a node trail for a while, through no fault of its own.
const SETTLING_IN_NS: i64 = 6 * SECOND_NS;
const ROOMY_PERCENT_MAX: u8 = 50;
const BAR_NS_MIN: i64 = 2 * SECOND_NS;
const BAR_NS_MAX: i64 = 120 * SECOND_NS;

/// The nodes that link and assemble together. Each view starts assembly afresh.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub number: u64,
    pub workers: Vec<Worker>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Worker {
    pub node: NodeId,
    pub incarnation: u64,
    pub address: String,
}

impl View {
    pub fn index_of(&self, node: NodeId) -> Option<usize> {
        self.workers.iter().position(|worker| worker.node == node)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    nodes: BTreeMap<NodeId, Node>,
    view: View,
    view_since_ns: i64,
    /// The most that all workers had linked.
    linked_ns: i64,
    trailing: Option<Trailing>,
}

/// The worker that the others wait for, since this uptime, and how far it had linked then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Trailing {
    node: NodeId,
    since_ns: i64,
    linked_ns: i64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Node {
    pub address: String,
    pub url: String,
    pub draining: bool,
    pub cores: u32,
    pub linked_ns: i64,
    pub next_seal: u64,
    incarnation: u64,
    busy_percent: u8,
    cannot_reach: Vec<NodeId>,
    // The times below are uptime.
    #[serde(rename = "pulsed_ns")]
    last_heartbeat_ns: i64,
    complaining_since_ns: Option<i64>,
    barred_until_ns: i64,
    bar_ns: i64,
}

impl Node {
    fn is_alive(&self, now: Moment) -> bool {
        now.uptime_ns - self.last_heartbeat_ns < SILENT_AFTER_NS
    }

    /// Keeps the node out for twice as long as last time, unless that is long past.
    fn bar(&mut self, now: Moment) {
        let repeated = now.uptime_ns - self.barred_until_ns < BAR_NS_MAX;
        self.bar_ns = if repeated { self.bar_ns * 2 } else { 0 }.clamp(BAR_NS_MIN, BAR_NS_MAX);
        self.barred_until_ns = now.uptime_ns + self.bar_ns;
    }
}

impl Roster {
    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn nodes(&self) -> &BTreeMap<NodeId, Node> {
        &self.nodes
    }

    pub fn linked_ns(&self) -> i64 {
        self.linked_ns
    }

    pub fn view_age_ns(&self, now: Moment) -> i64 {
        now.uptime_ns - self.view_since_ns
    }

    pub fn is_alive(&self, node: NodeId, now: Moment) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_alive(now))
    }

    /// The node, if `view` is the present one and has it working.
    pub fn fence(&mut self, node: NodeId, view: u64) -> Result<&mut Node, Rejection> {
        let works = view == self.view.number && self.view.index_of(node).is_some();
        self.nodes.get_mut(&node).filter(|_| works).ok_or(Rejection::NoLease)
    }

    pub fn join(&mut self, join: Join, now: Moment) {
        if self.linked_ns == 0 {
            self.linked_ns = now.time_ns;
        }
        let node = self.nodes.entry(join.node).or_default();
        if node.incarnation != join.incarnation {
            (node.barred_until_ns, node.cannot_reach, node.complaining_since_ns) = Default::default();
        }
        (node.incarnation, node.address, node.url) = (join.incarnation, join.address, join.url);
        (node.cores, node.last_heartbeat_ns) = (join.cores.max(1), now.uptime_ns);
    }

    pub fn heartbeat(&mut self, heartbeat: Heartbeat, now: Moment) -> Result<(), Rejection> {
        let node = self.nodes.get_mut(&heartbeat.node).filter(|node| node.incarnation == heartbeat.incarnation);
        let node = node.ok_or(Rejection::UnknownNode)?;
        // A node that cannot follow the catalog, as with a full disk, is as good as dead.
        if now.time_ns.saturating_sub(heartbeat.applied_ns) < SILENT_AFTER_NS {
            node.last_heartbeat_ns = now.uptime_ns;
        }
        if heartbeat.view == self.view.number {
            node.linked_ns = heartbeat.linked_ns;
        }
        node.complaining_since_ns =
            node.complaining_since_ns.or(Some(now.uptime_ns)).filter(|_| !heartbeat.cannot_reach.is_empty());
        (node.busy_percent, node.cannot_reach) = (heartbeat.busy_percent, heartbeat.cannot_reach);
        let least_linked_ns = self.workers().map(|(_, node)| node.linked_ns).min();
        self.linked_ns = self.linked_ns.max(least_linked_ns.unwrap_or(0));
        Ok(())
    }

    pub fn drain(&mut self, id: NodeId, draining: bool) -> Result<(), Rejection> {
        if draining && !self.workers().any(|(worker, _)| worker != id) {
            return Err(Rejection::LastNode);
        }
        self.nodes.get_mut(&id).ok_or(Rejection::UnknownNode)?.draining = draining;
        Ok(())
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// The workers that should be in the view now.
    pub fn review(&mut self, now: Moment) -> Vec<Worker> {
        let troublemaker = self.most_cut_off(now).or_else(|| self.too_slow(now));
        if let Some(node) = troublemaker.and_then(|id| self.nodes.get_mut(&id)) {
            node.bar(now);
        }
        let stays = |id: NodeId| self.view.index_of(id).is_some() && self.is_alive(id, now);
        let mut able: Vec<_> = self.nodes.iter().filter(|(_, node)| node.is_alive(now)).collect();
        let welcome = |id: NodeId, node: &Node| {
            let connected = stays(id) || !node.cannot_reach.iter().any(|&peer| stays(peer));
            connected && !node.draining && now.uptime_ns >= node.barred_until_ns
        };
        if able.iter().any(|&(&id, node)| welcome(id, node)) {
            able.retain(|&(&id, node)| welcome(id, node));
        } else {
            // Any one live node is better than none.
            able.truncate(1);
        }
        let worker = |(&id, node): (&NodeId, &Node)| Worker {
            node: id,
            incarnation: node.incarnation,
            address: node.address.clone(),
        };
        able.into_iter().map(worker).collect()
    }

    pub fn open_view(&mut self, workers: Vec<Worker>, now: Moment) {
        self.view = View { number: self.view.number + 1, workers };
        (self.view_since_ns, self.trailing) = (now.uptime_ns, None);
        for node in self.nodes.values_mut() {
            (node.next_seal, node.complaining_since_ns) = (0, None);
            node.linked_ns = self.linked_ns;
        }
    }

    fn workers(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.view.workers.iter().filter_map(|worker| Some((worker.node, self.nodes.get(&worker.node)?)))
    }

    /// The live worker at the end of the most broken paths between workers. One that has stopped sending heartbeats
    /// comes first, since a node that just died may so far have been missed by only one other.
    fn most_cut_off(&self, now: Moment) -> Option<NodeId> {
        let mut broken_paths = BTreeMap::<NodeId, u32>::new();
        let mut settled = false;
        for (id, node) in self.workers().filter(|(_, node)| node.is_alive(now)) {
            let working = |peer: &&NodeId| self.view.index_of(**peer).is_some() && self.is_alive(**peer, now);
            for &peer in node.cannot_reach.iter().filter(working) {
                settled |= node.complaining_since_ns.is_some_and(|since| now.uptime_ns - since > COMPLAINTS_SETTLE_NS);
                [id, peer].into_iter().for_each(|end| *broken_paths.entry(end).or_default() += 1);
            }
        }
        let is_quiet = |id| now.uptime_ns - self.nodes[&id].last_heartbeat_ns > COMPLAINTS_SETTLE_NS;
        broken_paths.into_iter().max_by_key(|&(id, paths)| (is_quiet(id), paths)).map(|(id, _)| id).filter(|_| settled)
    }

    /// A worker that is behind and not catching up, while the others have time on their hands. Under plain overload
    /// one node trails too, but the rest are nearly as busy, and would be worse off without it.
    fn too_slow(&mut self, now: Moment) -> Option<NodeId> {
        let mut linked: Vec<_> = self.workers().map(|(id, node)| (node.linked_ns, id)).collect();
        linked.sort_unstable();
        let &(least_ns, slowest) = linked.first()?;
        if linked.len() < 3 || linked[linked.len() / 2].0.saturating_sub(least_ns) < TRAILING_NS {
            self.trailing = None;
            return None;
        }
        let others_busy = self.workers().any(|(id, node)| id != slowest && node.busy_percent > ROOMY_PERCENT_MAX);
        let fresh = Trailing { node: slowest, since_ns: now.uptime_ns, linked_ns: least_ns };
        let trailing = self.trailing.filter(|trailing| trailing.node == slowest && !others_busy).unwrap_or(fresh);
        let waited_ns = now.uptime_ns - trailing.since_ns;
        let judged = waited_ns > TRAILING_FOR_NS_MAX && self.view_age_ns(now) > SETTLING_IN_NS;
        self.trailing = Some(if judged { fresh } else { trailing });
        Some(slowest).filter(|_| judged && least_ns.saturating_sub(trailing.linked_ns) < waited_ns)
    }
}
