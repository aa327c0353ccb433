//! Spreads hosts over workers by the measured cost of linking them, moving few: a moved host is linked again.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::Name;

use super::hosts::Hosts;
use super::roster::Roster;

/// Costs are in millionths of a core.
const CORE: u64 = 1_000_000;
/// A new view is worth its cost when it takes this share off the busiest worker, and that worker is busy.
const GAIN_PERCENT_MIN: u64 = 10;
const BUSY: u64 = CORE * 2 / 5;

pub struct Balance {
    loads: Vec<Load>,
    unowned: Vec<(u64, Name)>,
}

struct Load {
    node: NodeId,
    cores: u64,
    cost: u64,
    /// Those that may move, cheapest first.
    hosts: Vec<(u64, Name)>,
}

impl Load {
    fn per_core(&self, added: u64) -> u64 {
        (self.cost + added) / self.cores
    }

    fn add(&mut self, host: (u64, Name)) {
        self.cost += host.0;
        self.hosts.insert(self.hosts.partition_point(|other| *other < host), host);
    }
}

impl Balance {
    pub fn of(roster: &Roster, hosts: &Hosts) -> Self {
        let view = roster.view();
        let cores = |node| roster.nodes().get(&node).map_or(1, |node| node.cores.into());
        let load = |node| Load { node, cores: cores(node), cost: 0, hosts: Vec::new() };
        let mut balance =
            Balance { loads: view.workers.iter().map(|worker| load(worker.node)).collect(), unowned: vec![] };
        let awake = hosts.iter().filter(|(_, host)| host.resume.is_some());
        let mut by_cost: Vec<_> = awake
            .map(|(name, host)| ((u64::from(host.cost.millionths) + 1, name), host.owner, host.cost.is_pinned))
            .collect();
        by_cost.sort_unstable();
        for (host, owner, is_pinned) in by_cost {
            match owner.and_then(|owner| view.index_of(owner)) {
                Some(index) if is_pinned => balance.loads[index].cost += host.0,
                Some(index) => balance.loads[index].add(host),
                None => balance.unowned.push(host),
            }
        }
        balance
    }

    pub fn gains_enough(mut self) -> bool {
        let before = self.peak();
        self.settle();
        before > BUSY && self.peak() * 100 < before * (100 - GAIN_PERCENT_MIN)
    }

    /// Places the hosts that have no working owner, then evens out the loads. Returns the new owners.
    pub fn settle(&mut self) -> BTreeMap<Name, NodeId> {
        let mut moves = BTreeMap::new();
        while let Some(host) = self.unowned.pop().or_else(|| self.take_from_busiest()) {
            let Some(lightest) = self.loads.iter_mut().min_by_key(|load| load.per_core(host.0)) else { break };
            lightest.add(host);
            moves.insert(host.1, lightest.node);
        }
        moves
    }

    /// The dearest host that would leave the lightest worker clearly less busy than its owner is, from the busiest
    /// worker that has one.
    fn take_from_busiest(&mut self) -> Option<(u64, Name)> {
        let lightest = self.loads.iter().min_by_key(|load| load.per_core(0))?;
        let (cost, cores) = (lightest.cost, lightest.cores);
        let spare = |load: &Load| {
            let limit = load.per_core(0) * 97 / 100;
            load.hosts.partition_point(|host| (cost + host.0) / cores < limit).checked_sub(1)
        };
        let givers = self.loads.iter_mut().filter_map(|load| Some((spare(load)?, load)));
        let (index, busiest) = givers.max_by_key(|(_, load)| load.per_core(0))?;
        let host = busiest.hosts.remove(index);
        busiest.cost -= host.0;
        Some(host)
    }

    fn peak(&self) -> u64 {
        self.loads.iter().map(|load| load.per_core(0)).max().unwrap_or(0)
    }
}
