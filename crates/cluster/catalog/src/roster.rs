//! The nodes, what each last said of itself, and which of them have seats. It only records: the controller decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::NodeId;
use reqpath_records::{MILLISECOND_NS, Seat, Seats, View};
use serde::{Deserialize, Serialize};

use crate::command::{Decision, Join, Pulse, Rejection, Standing};

pub const PULSE_INTERVAL: Duration = Duration::from_millis(200);

/// Long enough to ride out a busy scheduler, short enough to leave a trace most of its 10 s.
const SILENT_AFTER_NS: i64 = 1500 * MILLISECOND_NS;
/// A worker that has died loses its seat before then.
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
    seated: BTreeMap<Seat, Seated>,
    view: Arc<View>,
    /// The end of the feed when the view began.
    view_position: u64,
    pub(crate) decisions: u64,
    /// The one that was given last.
    pub(crate) newest_seat: Seat,
    /// The most that all seats had linked.
    pub(crate) linked_ns: i64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Seated {
    pub worker: Worker,
    pub standing: Standing,
    pub(crate) next_seal: u64,
    pub(crate) last_checkpoint: u64,
    /// It has read the feed's receipts up to here.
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
    pub(crate) pulsed_ns: i64,
    pub(crate) cannot_reach: Vec<NodeId>,
    pub(crate) complaining_since_ns: Option<i64>,
    pub(crate) bar: Bar,
    /// As it joined. The earlier release's snapshots would lose it, so none holds it, and no command may depend on it.
    #[serde(skip)]
    pub(crate) level: Option<u32>,
}

/// A time in which a node that made trouble gets no seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bar {
    pub until_ns: i64,
    pub length_ns: i64,
}

impl Node {
    pub(crate) fn is_alive(&self, now: Moment) -> bool {
        now.uptime_ns - self.pulsed_ns < SILENT_AFTER_NS
    }
}

impl Default for Roster {
    fn default() -> Self {
        let view = Arc::new(View { seats: Seats::default(), ..View::alone(Seat::default()) });
        let (nodes, seated, newest_seat) = Default::default();
        Roster { nodes, seated, view, view_position: 0, decisions: 0, newest_seat, linked_ns: 0 }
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

    pub fn seated(&self) -> impl Iterator<Item = (Seat, &Seated)> + Clone {
        self.seated.iter().map(|(&seat, seated)| (seat, seated))
    }

    pub fn workers(&self) -> impl Iterator<Item = (Seat, &Worker)> {
        self.seated().map(|(seat, seated)| (seat, &seated.worker))
    }

    pub fn worker(&self, seat: Seat) -> Option<&Worker> {
        Some(&self.seated.get(&seat)?.worker)
    }

    pub fn standing(&self, seat: Seat) -> Option<&Standing> {
        Some(&self.seated.get(&seat)?.standing)
    }

    pub fn seat_of(&self, node: NodeId, incarnation: u64) -> Option<Seat> {
        self.workers().find(|(_, it)| (it.node, it.incarnation) == (node, incarnation)).map(|(seat, _)| seat)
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

    pub(crate) fn fence(&mut self, seat: Seat) -> Result<&mut Seated, Rejection> {
        self.seated.get_mut(&seat).ok_or(Rejection::NoSeat)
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
        (node.cores, node.pulsed_ns, node.level) = (join.cores.max(1), now.uptime_ns, Some(join.level));
    }

    pub(crate) fn pulse(&mut self, pulse: Pulse, now: Moment) -> Result<(), Rejection> {
        let node = self.nodes.get_mut(&pulse.node).filter(|node| node.incarnation == pulse.incarnation);
        let node = node.ok_or(Rejection::UnknownNode)?;
        // A node that cannot follow the catalog, as with a full disk, is as good as dead.
        if now.time_ns.saturating_sub(pulse.applied_ns) < SILENT_AFTER_NS {
            node.pulsed_ns = now.uptime_ns;
        }
        node.complaining_since_ns =
            node.complaining_since_ns.or(Some(now.uptime_ns)).filter(|_| !pulse.cannot_reach.is_empty());
        node.cannot_reach = pulse.cannot_reach;
        let Some((seated, standing)) = pulse.work.and_then(|it| Some((self.seated.get_mut(&it.seat)?, it))) else {
            return Ok(());
        };
        let linked_ns = if standing.view == self.view.number { standing.linked_ns } else { i64::MIN };
        seated.standing = Standing { linked_ns: linked_ns.max(seated.standing.linked_ns), ..standing };
        let least_ns = self.seated.values().map(|seated| seated.standing.linked_ns).min();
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
        if decision.unseated.is_empty() && decision.seated.is_empty() && decision.sectors.is_empty() {
            return;
        }
        self.seated.retain(|seat, _| !decision.unseated.contains(seat));
        for (seat, worker) in decision.seated.iter().cloned() {
            let standing = Standing { seat, linked_ns: self.linked_ns, ..Standing::default() };
            self.seated.insert(seat, Seated { worker, standing, next_seal: 0, last_checkpoint: 0, position });
            self.newest_seat = seat;
        }
        // The others have yet to link what the lost seats had not.
        if !decision.unseated.is_empty() {
            self.seated.values_mut().for_each(|seated| seated.standing.linked_ns = self.linked_ns);
            self.nodes.values_mut().for_each(|node| node.complaining_since_ns = None);
        }
        let moves = decision.sectors.iter().map(|&(sector, seat)| (sector.into(), seat));
        (self.view, self.view_position) =
            (self.view.next(self.seated.keys().copied().collect(), moves).into(), position);
    }
}
