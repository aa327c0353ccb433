//! The nodes, what each last said of itself, and which of them have workers. It only records: the controller decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::NodeId;
use reqpath_records::{MILLISECOND_NS, View, WorkerId, WorkerIds};
use serde::{Deserialize, Serialize};

use crate::command::{Decision, Heartbeat, Join, Rejection, Standing};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// Long enough to ride out a busy scheduler, short enough to leave a trace most of its 10 s.
const SILENT_AFTER_NS: i64 = 1500 * MILLISECOND_NS;
/// A worker that has died loses its lease before then.
const PARTED_AFTER_NS: i64 = SILENT_AFTER_NS + 500 * MILLISECOND_NS;

/// Cluster time, and uptime: a clock that stands still while the catalog is down, so that an outage of the catalog
/// makes nobody look silent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Moment {
    pub time_ns: i64,
    pub uptime_ns: i64,
}

impl Moment {
    const STEP_NS_MAX: i64 = 300 * MILLISECOND_NS;

    pub(crate) fn advance_to(&mut self, time_ns: i64) {
        self.uptime_ns += time_ns.saturating_sub(self.time_ns).clamp(0, Self::STEP_NS_MAX);
        self.time_ns = time_ns;
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Worker {
    pub node: NodeId,
    pub incarnation: u64,
    pub address: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Roster {
    nodes: BTreeMap<NodeId, Node>,
    #[serde(rename = "seated")]
    working: BTreeMap<WorkerId, ActiveWorker>,
    view: Arc<View>,
    /// The end of the ingest log when the view began.
    view_position: u64,
    pub(crate) decisions: u64,
    /// The one that was given last.
    #[serde(rename = "newest_seat")]
    pub(crate) newest_worker: WorkerId,
    /// The most that all workers had linked.
    pub(crate) linked_ns: i64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ActiveWorker {
    pub worker: Worker,
    pub standing: Standing,
    pub(crate) next_seal: u64,
    pub(crate) last_checkpoint: u64,
    /// It has read the ingest log's receipts up to here.
    pub(crate) position: u64,
}

/// Its times are uptime.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Node {
    pub address: String,
    pub url: String,
    pub draining: bool,
    pub(crate) cores: u32,
    pub(crate) incarnation: u64,
    #[serde(rename = "pulsed_ns")]
    pub(crate) last_heartbeat_ns: i64,
    pub(crate) cannot_reach: Vec<NodeId>,
    pub(crate) complaining_since_ns: Option<i64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) refuses_copies: bool,
    pub(crate) bar: Bar,
    /// As it joined. The earlier release's snapshots would lose it, so none holds it, and no command may depend on it.
    #[serde(skip)]
    pub(crate) level: Option<u32>,
}

/// A time in which a node that made trouble gets no lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bar {
    pub until_ns: i64,
    pub length_ns: i64,
}

impl Node {
    pub(crate) fn is_alive(&self, now: Moment) -> bool {
        now.uptime_ns - self.last_heartbeat_ns < SILENT_AFTER_NS
    }
}

impl Default for Roster {
    fn default() -> Self {
        let view = Arc::new(View { workers: WorkerIds::default(), ..View::alone(WorkerId::default()) });
        let (nodes, working, newest_worker) = Default::default();
        Roster { nodes, working, view, view_position: 0, decisions: 0, newest_worker, linked_ns: 0 }
    }
}

impl Roster {
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn view_position(&self) -> u64 {
        self.view_position
    }

    pub fn nodes(&self) -> &BTreeMap<NodeId, Node> {
        &self.nodes
    }

    pub fn working(&self) -> impl Iterator<Item = (WorkerId, &ActiveWorker)> + Clone {
        self.working.iter().map(|(&worker_id, working)| (worker_id, working))
    }

    pub fn workers(&self) -> impl Iterator<Item = (WorkerId, &Worker)> {
        self.working().map(|(worker_id, working)| (worker_id, &working.worker))
    }

    pub fn worker(&self, worker_id: WorkerId) -> Option<&Worker> {
        Some(&self.working.get(&worker_id)?.worker)
    }

    pub fn standing(&self, worker_id: WorkerId) -> Option<&Standing> {
        Some(&self.working.get(&worker_id)?.standing)
    }

    pub fn worker_of(&self, node: NodeId, incarnation: u64) -> Option<WorkerId> {
        self.workers().find(|(_, it)| (it.node, it.incarnation) == (node, incarnation)).map(|(worker_id, _)| worker_id)
    }

    pub fn linked_ns(&self) -> i64 {
        self.linked_ns
    }

    pub fn knows(&self, node: NodeId, incarnation: u64) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.incarnation == incarnation)
    }

    /// The workers that a node has long been unable to reach, and for which it is kept from work.
    pub fn parted_from(&self, id: NodeId, now: Moment) -> Vec<NodeId> {
        let works = |node: &NodeId| self.workers().any(|(_, worker)| worker.node == *node);
        let has_lasted =
            |node: &&Node| node.complaining_since_ns.is_some_and(|ns| now.uptime_ns - ns > PARTED_AFTER_NS);
        let node = self.nodes.get(&id).filter(has_lasted).filter(|_| !works(&id));
        node.iter().flat_map(|node| &node.cannot_reach).copied().filter(works).collect()
    }

    pub(crate) fn is_alive(&self, node: NodeId, now: Moment) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.is_alive(now))
    }

    pub(crate) fn fence(&mut self, worker_id: WorkerId) -> Result<&mut ActiveWorker, Rejection> {
        self.working.get_mut(&worker_id).ok_or(Rejection::NoLease)
    }

    pub(crate) fn add(&mut self, node: NodeId) -> &mut Node {
        self.nodes.entry(node).or_default()
    }

    pub(crate) fn join(&mut self, join: Join, now: Moment) {
        if self.linked_ns == 0 {
            self.linked_ns = now.time_ns;
        }
        let node = self.add(join.node);
        if node.incarnation != join.incarnation {
            (node.bar.until_ns, node.cannot_reach, node.complaining_since_ns) = Default::default();
        }
        (node.incarnation, node.address, node.url) = (join.incarnation, join.address, join.url);
        (node.cores, node.last_heartbeat_ns, node.level) = (join.cores.max(1), now.uptime_ns, Some(join.level));
    }

    pub(crate) fn heartbeat(&mut self, heartbeat: Heartbeat, now: Moment) -> Result<(), Rejection> {
        let node = self.nodes.get_mut(&heartbeat.node).filter(|node| node.incarnation == heartbeat.incarnation);
        let node = node.ok_or(Rejection::UnknownNode)?;
        // A node that cannot follow the catalog, as with a full disk, is as good as dead.
        if now.time_ns.saturating_sub(heartbeat.applied_ns) < SILENT_AFTER_NS {
            node.last_heartbeat_ns = now.uptime_ns;
        }
        node.complaining_since_ns =
            node.complaining_since_ns.or(Some(now.uptime_ns)).filter(|_| !heartbeat.cannot_reach.is_empty());
        (node.cannot_reach, node.refuses_copies) = (heartbeat.cannot_reach, heartbeat.refuses_copies);
        let Some((working, standing)) = heartbeat.work.and_then(|it| Some((self.working.get_mut(&it.worker_id)?, it)))
        else {
            return Ok(());
        };
        let linked_ns = if standing.view == self.view.number { standing.linked_ns } else { i64::MIN };
        working.standing = Standing { linked_ns: linked_ns.max(working.standing.linked_ns), ..standing };
        let least_ns = self.working.values().map(|working| working.standing.linked_ns).min();
        self.linked_ns = self.linked_ns.max(least_ns.unwrap_or(0));
        Ok(())
    }

    pub(crate) fn drain(&mut self, id: NodeId, draining: bool) -> Result<(), Rejection> {
        let stays = |node| node != id && self.nodes.get(&node).is_some_and(|node| !node.draining);
        if draining && !self.workers().any(|(_, worker)| stays(worker.node)) {
            return Err(Rejection::LastNode);
        }
        self.nodes.get_mut(&id).ok_or(Rejection::UnknownNode)?.draining = draining;
        Ok(())
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    pub(crate) fn decide(&mut self, decision: &Decision, position: u64) {
        self.decisions += 1;
        if let Some((node, bar)) = decision.barred {
            self.nodes.entry(node).and_modify(|node| node.bar = bar);
        }
        if decision.dismissed.is_empty() && decision.working.is_empty() && decision.join_partitions.is_empty() {
            return;
        }
        self.working.retain(|worker_id, _| !decision.dismissed.contains(worker_id));
        for (worker_id, worker) in decision.working.iter().cloned() {
            let standing = Standing { worker_id, linked_ns: self.linked_ns, ..Standing::default() };
            self.working
                .insert(worker_id, ActiveWorker { worker, standing, next_seal: 0, last_checkpoint: 0, position });
            self.newest_worker = worker_id;
        }
        // The others have yet to link what the lost workers had not.
        if !decision.dismissed.is_empty() {
            self.working.values_mut().for_each(|working| working.standing.linked_ns = self.linked_ns);
            self.nodes.values_mut().for_each(|node| node.complaining_since_ns = None);
        }
        let moves =
            decision.join_partitions.iter().map(|&(join_partition, worker_id)| (join_partition.into(), worker_id));
        (self.view, self.view_position) =
            (self.view.next(self.working.keys().copied().collect(), moves).into(), position);
    }
}
