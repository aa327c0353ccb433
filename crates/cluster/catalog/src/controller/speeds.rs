//! How much of its cores each worker really gets. Most traces pass through every worker, so all go at the slowest
//! one's pace.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::WorkerId;

use super::Takers;
use super::spread::Item;
use crate::{ActiveWorker, State};

/// In percent. A worker keeps some capacity however much is stolen, since costs are divided by it.
const SPEED_MIN: u64 = 5;
/// A worker is starved below this percentage of the median speed.
const STARVED_PERCENT: u64 = 75;
/// Below this one, what every node must do takes most of its time.
const DISPENSABLE_PERCENT: u64 = 50;
/// A starved worker is relieved once its load is this percentage of the mean.
const OVERLOADED_PERCENT: u64 = 130;

/// In percent of the nominal speed.
#[derive(Default)]
pub(super) struct Speeds {
    /// It outlasts a lease, so that a node which was set aside comes back to a small share.
    by_node: BTreeMap<NodeId, u64>,
    /// Of the workers.
    median: u64,
}

/// What the workers that take work can do.
pub(super) struct Capacities {
    /// In hundredths of a core.
    pub all: Takers,
    pub starved: Vec<WorkerId>,
}

impl Speeds {
    pub fn note(&mut self, state: &State) {
        self.by_node.retain(|node, _| state.roster.nodes().contains_key(node));
        // A new worker has no standing of its own until it has entered a view.
        for (_, ActiveWorker { worker, standing, .. }) in state.roster.working().filter(|(_, it)| it.standing.view > 0)
        {
            self.by_node.insert(worker.node, 100_u64.saturating_sub(standing.stolen_percent.into()).max(SPEED_MIN));
        }
        let mut speeds = Vec::from_iter(state.roster.workers().map(|(_, worker)| self.of(worker.node)));
        speeds.sort_unstable();
        self.median = speeds.get(speeds.len() / 2).copied().unwrap_or(0);
    }

    fn of(&self, node: NodeId) -> u64 {
        self.by_node.get(&node).copied().unwrap_or(100)
    }

    /// The others would hardly miss it, however busy they are.
    pub fn is_dispensable(&self, node: NodeId) -> bool {
        self.of(node) * 100 < self.median * DISPENSABLE_PERCENT
    }

    /// Each taker is given with its node and its cores.
    pub fn capacities(&self, takers: impl Iterator<Item = (WorkerId, NodeId, u64)> + Clone) -> Capacities {
        let starved = takers.clone().filter(|&(_, node, _)| self.of(node) * 100 < self.median * STARVED_PERCENT);
        Capacities {
            all: takers.map(|(worker_id, node, cores)| (worker_id, cores * self.of(node))).collect(),
            starved: starved.map(|(worker_id, ..)| worker_id).collect(),
        }
    }
}

impl Capacities {
    /// The starved workers that have much more than their share of these costs.
    pub fn overloaded<Name>(&self, items: &[Item<Name>]) -> Vec<WorkerId> {
        let all_cost: u64 = items.iter().map(|item| item.cost).sum();
        let all_capacity: u64 = self.all.iter().map(|&(_, capacity)| capacity).sum();
        let is_overloaded = |&&(worker_id, capacity): &&(WorkerId, u64)| {
            let cost = || items.iter().filter(|item| item.worker_id == worker_id).map(|item| item.cost).sum::<u64>();
            self.starved.contains(&worker_id) && cost() * 100 > all_cost * capacity / all_capacity * OVERLOADED_PERCENT
        };
        self.all.iter().filter(is_overloaded).map(|&(worker_id, _)| worker_id).collect()
    }
}
