//! Which nodes should hold a blob: its writer, and one in each of two other zones.
//!
//! A writer takes turns among a few fixed sets of nodes. If it drew them at random, any three nodes of a large cluster
//! would share some blob, and losing any three would lose data. A [series](crate::Series) keeps to one set.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use reqpath_platform::NodeId;
use reqpath_records::Name;

use crate::{BlobId, Peer};

/// With fewer, a lost node's work would fall on only a few others.
const SETS_PER_WRITER: u32 = 4;
/// The same for every writer, so that each node gets as many of their copies. Any of the sets would do.
pub(crate) const SET_OF_SERIES: u32 = 3;

/// A node that names no zone is taken to fail alone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Zone {
    Named(Name),
    Alone(NodeId),
}

impl Peer {
    pub(crate) fn failure_zone(&self) -> Zone {
        self.zone.map_or(Zone::Alone(self.id), Zone::Named)
    }
}

pub(crate) fn count_zones<'a>(peers: impl Iterator<Item = &'a Peer>) -> usize {
    BTreeSet::from_iter(peers.map(Peer::failure_zone)).len()
}

/// Each round begins one set further on, so that blobs of two kinds that alternate both meet all sets.
pub(crate) fn set_in_turn(turn: u32) -> u32 {
    turn.wrapping_add(turn / SETS_PER_WRITER)
}

impl BlobId {
    fn set(self) -> u32 {
        (self.generation as u32).wrapping_add(self.number) % SETS_PER_WRITER
    }

    /// The first name from this one on whose blob goes to that set, counted round and round.
    pub(crate) fn next_in_set(self, set: u32) -> BlobId {
        BlobId { number: self.number + set.wrapping_sub(self.set()) % SETS_PER_WRITER, ..self }
    }
}

type Order<'a> = Rc<[&'a Peer]>;

/// All nodes that see the same members come to the same orders.
pub(crate) struct Placement<'a> {
    zones: Vec<Vec<&'a Peer>>,
    orders: RefCell<BTreeMap<(NodeId, u32), Order<'a>>>,
}

impl<'a> Placement<'a> {
    pub fn new(peers: &'a [Peer]) -> Self {
        let mut zones = BTreeMap::<Zone, Vec<&Peer>>::new();
        peers.iter().for_each(|peer| zones.entry(peer.failure_zone()).or_default().push(peer));
        Placement { zones: zones.into_values().collect(), orders: RefCell::default() }
    }

    /// The nodes that have a grade, the lowest grade first. Within a grade, each zone's first node comes before any
    /// zone's second.
    pub fn ranked<Grade: Copy + Ord>(&self, id: BlobId, grade: impl Fn(&Peer) -> Option<Grade>) -> Vec<&'a Peer> {
        let mut graded: Vec<_> = self.order(id).iter().filter_map(|&peer| Some((grade(peer)?, 0, peer))).collect();
        graded.sort_by_key(|&(grade, ..)| grade);
        let mut seen = BTreeMap::<Zone, usize>::new();
        for (_, round, peer) in &mut graded {
            *round = *seen.entry(peer.failure_zone()).and_modify(|count| *count += 1).or_default();
        }
        graded.sort_by_key(|&(grade, round, _)| (grade, round));
        graded.into_iter().map(|(.., peer)| peer).collect()
    }

    fn order(&self, id: BlobId) -> Order<'a> {
        let set = id.set();
        let mut orders = self.orders.borrow_mut();
        orders.entry((id.writer, set)).or_insert_with(|| self.work_out_order(id.writer, set as usize)).clone()
    }

    /// Each partner is a fixed number of zones and of places on from the writer, so all nodes are picked equally often.
    fn work_out_order(&self, writer: NodeId, set: usize) -> Order<'a> {
        let place_in = |zone: &[&Peer]| zone.iter().position(|peer| peer.id == writer);
        let home = self.zones.iter().enumerate().find_map(|(number, zone)| Some((number, place_in(zone)?)));
        let (home, place) = home.unwrap_or((writer.0 as usize, writer.0 as usize));
        let (count, mut order) = (self.zones.len(), Vec::new());
        for turn in 0..count {
            let distance = if turn == 0 { 0 } else { 1 + (turn - 1 + 2 * set) % (count - 1) };
            let zone = &self.zones[(home % count + distance) % count];
            let first = place % zone.len() + set * turn;
            // The writer's own zone is the last to get a second copy.
            let key = |round| (round, round > 0 && turn == 0, turn);
            order.extend((0..zone.len()).map(|round| (key(round), zone[(first + round) % zone.len()])));
        }
        order.sort_by_key(|&(key, _)| key);
        order.into_iter().map(|(_, peer)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_in_three_zones_on_few_sets_and_evenly_spread() {
        for (nodes, zones) in [(3, 3), (6, 3), (9, 3), (60, 3), (60, 5), (7, 0), (60, 0)] {
            let zone = |id: u64| id.checked_rem(zones).map(|zone| Name::new(&zone.to_string()));
            let peer = |id| Peer { id: NodeId(id), address: String::new(), zone: zone(id), up: true, draining: false };
            let peers = Vec::from_iter((1..=nodes).map(peer));
            let (placement, mut sets, mut copies) = (Placement::new(&peers), BTreeSet::new(), BTreeMap::new());
            for (writer, number) in peers.iter().flat_map(|peer| (0..100).map(|number| (peer.id, number))) {
                let set = &placement.ranked(BlobId { writer, generation: 1, number }, |_| Some(()))[..3];
                assert_eq!(set[0].id, writer);
                assert_eq!(BTreeSet::from_iter(set.iter().map(|peer| peer.failure_zone())).len(), 3);
                set.iter().for_each(|peer| *copies.entry(peer.id).or_insert(0) += 1);
                sets.insert(BTreeSet::from_iter(set.iter().map(|peer| peer.id)));
            }
            assert!(sets.len() <= 4 * peers.len() && copies.values().all(|&count| count == 300), "{copies:?}");
        }
    }
}
