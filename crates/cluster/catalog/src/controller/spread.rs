//! Spreads items of known cost over workers by their capacities, moving few.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::WorkerId;

/// So that small costs keep their precision when they are divided by a worker's capacity.
const SCALE: u64 = 1000;

#[derive(Clone, Copy)]
pub(super) struct Item<Name> {
    pub name: Name,
    pub worker_id: WorkerId,
    pub cost: u64,
    /// It stays where it is for as long as that worker takes work.
    pub is_pinned: bool,
}

pub(super) struct Spread<Name> {
    loads: Vec<Load<Name>>,
    homeless: Vec<(u64, Name)>,
}

struct Load<Name> {
    worker_id: WorkerId,
    capacity: u64,
    cost: u64,
    /// Those that may move.
    items: BTreeSet<(u64, Name)>,
}

impl<Name> Load<Name> {
    fn per_unit(&self, added: u64) -> u64 {
        (self.cost + added) * SCALE / self.capacity
    }
}

impl<Name: Copy + Ord> Spread<Name> {
    /// `takers` are the workers that take work, each with its capacity.
    pub fn of(takers: &[(WorkerId, u64)], items: impl Iterator<Item = Item<Name>>) -> Self {
        let load = |&(worker_id, capacity)| (worker_id, Load { worker_id, capacity, cost: 0, items: BTreeSet::new() });
        let (mut loads, mut homeless) = (BTreeMap::from_iter(takers.iter().map(load)), Vec::new());
        for Item { name, worker_id, cost, is_pinned } in items {
            match loads.get_mut(&worker_id) {
                Some(load) => {
                    load.cost += cost;
                    load.items.extend((!is_pinned).then_some((cost, name)));
                }
                None => homeless.push((cost, name)),
            }
        }
        homeless.sort_unstable();
        Spread { loads: loads.into_values().collect(), homeless }
    }

    /// Places the items that have no lease, dearest first, and then evens out the loads if asked. Returns what moved.
    pub fn settle(&mut self, evens_out: bool) -> Vec<(Name, WorkerId)> {
        let mut moves = BTreeMap::new();
        while let Some((cost, name)) = self.homeless.pop().or_else(|| evens_out.then(|| self.take_from_busiest())?) {
            let Some(lightest) = self.loads.iter_mut().min_by_key(|load| load.per_unit(cost)) else { break };
            lightest.cost += cost;
            moves.insert(name, lightest.worker_id);
        }
        moves.into_iter().collect()
    }

    /// The dearest item that would leave the lightest worker clearly less busy than its own is, from the busiest worker
    /// that has one.
    fn take_from_busiest(&mut self) -> Option<(u64, Name)> {
        let lightest = self.loads.iter().min_by_key(|load| load.per_unit(0))?;
        let (cost, capacity) = (lightest.cost, lightest.capacity);
        let spare = |load: &Load<Name>| {
            let limit = load.per_unit(0) * 97 / 100;
            let fits = |item: &&(u64, Name)| (cost + item.0) * SCALE / capacity < limit;
            load.items.first().filter(fits).and_then(|_| load.items.iter().rfind(fits).copied())
        };
        let givers = self.loads.iter_mut().filter_map(|load| Some((spare(load)?, load)));
        let (item, busiest) = givers.max_by_key(|(_, load)| load.per_unit(0))?;
        busiest.items.remove(&item);
        busiest.cost -= item.0;
        Some(item)
    }

    /// The cost on each unit of the busiest worker's capacity.
    pub fn peak(&self) -> u64 {
        self.loads.iter().map(|load| load.per_unit(0) / SCALE).max().unwrap_or(0)
    }
}
