//! The paths that one request may have taken, and its bids for the calls on them.

use super::board::Board;
use super::cues::Cues;
use crate::window::Slot;
use crate::x;

pub type NodeId = u32;

/// A request that has just sent one call. The first is the request before it sends any.
#[derive(Clone, Copy)]
pub struct Node {
    /// The share of its weight that went to paths too faint to follow.
    pub leak: f32,
    /// The weight of the paths to it through calls that have been decided.
    pub entry: f32,
    /// The weight of a path that ends here.
    pub stop: f32,
    pub claim: u32,
}

/// Arcs are in order of the nodes that they reach.
#[derive(Clone, Copy)]
pub struct Arc {
    pub from: NodeId,
    pub to: NodeId,
    pub weight: f32,
    /// The span whose arrival, start or return set the message off.
    pub source: Slot,
    pub cues: Cues,
}

#[derive(Clone, Copy)]
pub struct Claim {
    pub call: Slot,
    pub belief: f32,
    pub bid: f32,
    /// What the call was worth when its arcs were made, and how many times that when the paths were last weighed.
    pub gain: f32,
}

pub struct Lattice {
    pub nodes: Vec<Node>,
    pub arcs: Vec<Arc>,
    /// In order of time. The first stands for no call.
    pub claims: Vec<Claim>,
    /// The expected number of its claims that are wrong, either way.
    pub doubt: f32,
    /// Its paths must be weighed again even if no price has moved.
    pub is_stale: bool,
}

/// Sums over the paths into and out of each node.
#[derive(Default)]
pub struct Sums {
    pub forward: Vec<f64>,
    pub backward: Vec<f64>,
    pub total: f64,
    places: Vec<u32>,
}

impl Default for Lattice {
    fn default() -> Self {
        let mut lattice =
            Lattice { nodes: Vec::new(), arcs: Vec::new(), claims: Vec::new(), doubt: 0.0, is_stale: true };
        lattice.reset();
        lattice
    }
}

impl Lattice {
    pub fn reset(&mut self) {
        self.nodes.clear();
        self.arcs.clear();
        self.claims.clear();
        self.nodes.push(Node { leak: x!("LEAK", 1e-5), entry: 1.0, stop: 0.0, claim: 0 });
        self.claims.push(Claim { call: 0, belief: 0.0, bid: 0.0, gain: 1.0 });
        (self.doubt, self.is_stale) = (0.0, true);
    }

    pub fn call_claims(&self) -> &[Claim] {
        &self.claims[1..]
    }

    /// Whether prices have moved enough to change its beliefs.
    pub fn is_outdated(&self, board: &Board) -> bool {
        let shift = |claim: &Claim| {
            let gain = board[claim.call].worth(claim.bid) / board[claim.call].first_worth;
            let change = (gain - claim.gain).abs() / gain.min(claim.gain).max(f32::MIN_POSITIVE);
            change * (claim.belief * (1.0 - claim.belief)).max(1e-4)
        };
        self.is_stale || self.call_claims().iter().map(shift).sum::<f32>() > x!("SHIFT", 0.05)
    }

    fn gain(&self, node: NodeId) -> f64 {
        f64::from(self.claims[self.nodes[node as usize].claim as usize].gain)
    }

    pub fn weigh(&self, sums: &mut Sums) {
        let Sums { forward, backward, total, .. } = sums;
        forward.clear();
        forward.extend(self.nodes.iter().map(|node| f64::from(node.entry)));
        for arc in &self.arcs {
            forward[arc.to as usize] += forward[arc.from as usize] * f64::from(arc.weight) * self.gain(arc.to);
        }
        backward.clear();
        backward.extend(self.nodes.iter().map(|node| f64::from(node.stop)));
        for arc in self.arcs.iter().rev() {
            backward[arc.from as usize] += backward[arc.to as usize] * f64::from(arc.weight) * self.gain(arc.to);
        }
        *total = self
            .nodes
            .iter()
            .zip(&*backward)
            .map(|(node, onward)| f64::from(node.entry) * onward)
            .sum::<f64>()
            .max(1e-300);
    }

    pub fn arc_belief(&self, arc: &Arc, sums: &Sums) -> f32 {
        let through = sums.forward[arc.from as usize] * f64::from(arc.weight) * self.gain(arc.to);
        (through * sums.backward[arc.to as usize] / sums.total) as f32
    }

    /// One step of belief propagation: weighs all paths at the present prices, and bids again.
    pub fn update(&mut self, board: &mut Board, sums: &mut Sums) {
        for claim in &mut self.claims[1..] {
            (claim.gain, claim.belief) =
                ((board[claim.call].worth(claim.bid) / board[claim.call].first_worth).clamp(1e-12, 1e6), 0.0);
        }
        self.weigh(sums);
        for (place, node) in self.nodes.iter().enumerate() {
            self.claims[node.claim as usize].belief += (sums.forward[place] * sums.backward[place] / sums.total) as f32;
        }
        (self.doubt, self.is_stale) = (0.0, false);
        for claim in &mut self.claims[1..] {
            claim.belief = if claim.belief.is_finite() { claim.belief.min(1.0) } else { 0.0 };
            self.doubt += claim.belief.min(1.0 - claim.belief);
            let call = &mut board[claim.call];
            let value = claim.belief / (1.0 - claim.belief).max(1e-6) / (claim.gain * call.first_worth);
            let fresh = call.bid_for(value, claim.bid).min(call.bid_max);
            // Damped, in ratio, by a quarter.
            let bid =
                if claim.bid > 0.0 && fresh > 0.0 { fresh * (claim.bid / fresh).min(1e4).sqrt().sqrt() } else { fresh };
            let bid = bid.min(call.bid_max);
            call.price += f64::from(bid) - f64::from(claim.bid);
            claim.bid = bid;
        }
        board.work += (self.arcs.len() + self.claims.len()) as u64;
    }

    /// Keeps some nodes, and their claims. `sums` are those of the last weighing, and `place` then gives new numbers.
    /// Paths through dropped nodes from `entry_before` back become entries.
    pub fn keep(
        &mut self,
        sums: &mut Sums,
        is_kept: impl Fn(usize, &Sums) -> bool,
        first_claim: u32,
        mut dropped: impl FnMut(&Claim),
    ) {
        let mut places = std::mem::take(&mut sums.places);
        places.clear();
        let mut count = 0;
        for (place, node) in self.nodes.iter().enumerate() {
            let is_kept = is_kept(place, sums);
            let _ = node;
            places.push(if is_kept { count } else { u32::MAX });
            count += u32::from(is_kept);
        }
        let is_past = |node: &Node| (1..first_claim).contains(&node.claim);
        if first_claim > 1 {
            for index in 0..self.arcs.len() {
                let arc = self.arcs[index];
                if places[arc.from as usize] == u32::MAX && self.nodes[arc.from as usize].claim < first_claim {
                    let flow = sums.forward[arc.from as usize] * f64::from(arc.weight) * self.gain(arc.to);
                    self.nodes[arc.to as usize].entry += flow as f32;
                }
            }
            for (node, forward) in self.nodes.iter_mut().zip(&sums.forward).filter(|(node, _)| is_past(node)) {
                (node.entry, node.claim) = (*forward as f32, u32::MAX);
            }
        }
        let nodes = &self.nodes;
        self.arcs.retain_mut(|arc| {
            let is_needed = nodes[arc.to as usize].claim != u32::MAX;
            (arc.from, arc.to) = (places[arc.from as usize], places[arc.to as usize]);
            is_needed && arc.from != u32::MAX && arc.to != u32::MAX
        });
        let (mut kept_nodes, mut kept_claims, mut next_claim) = (0, 1, 1);
        for place in 0..self.nodes.len() {
            if places[place] == u32::MAX {
                continue;
            }
            let mut node = self.nodes[place];
            if node.claim == u32::MAX || node.claim == 0 {
                node.claim = 0;
            } else {
                if node.claim as usize >= next_claim {
                    self.claims[next_claim..node.claim as usize].iter().for_each(&mut dropped);
                    self.claims[kept_claims] = self.claims[node.claim as usize];
                    (kept_claims, next_claim) = (kept_claims + 1, node.claim as usize + 1);
                }
                node.claim = kept_claims as u32 - 1;
            }
            self.nodes[kept_nodes] = node;
            kept_nodes += 1;
        }
        self.claims[next_claim..].iter().for_each(&mut dropped);
        self.nodes.truncate(kept_nodes);
        self.claims.truncate(kept_claims);
        sums.places = places;
    }

    /// Draws a path, and gives its calls in order. Returns its last node.
    pub fn draw(&self, sums: &Sums, mut random: impl FnMut() -> f64, calls: &mut Vec<Slot>) -> NodeId {
        calls.clear();
        let mut left = random() * sums.total;
        let ends = self.nodes.iter().zip(&sums.forward).map(|(node, forward)| f64::from(node.stop) * forward);
        let last = ends.clone().rposition(|weight| (left -= weight, left <= 0.0).1).unwrap_or(0) as NodeId;
        let mut node = last;
        let mut left = random() * sums.forward[node as usize];
        let take = |node: NodeId, calls: &mut Vec<Slot>| {
            let claim = self.nodes[node as usize].claim as usize;
            calls.extend((claim > 0).then(|| self.claims[claim].call));
        };
        take(node, calls);
        for arc in self.arcs.iter().rev() {
            if arc.to == node {
                left -= sums.forward[arc.from as usize] * f64::from(arc.weight) * self.gain(arc.to);
                if left <= 0.0 {
                    node = arc.from;
                    left = random() * sums.forward[node as usize];
                    take(node, calls);
                }
            }
        }
        calls.reverse();
        last
    }

    /// The belief in the paths that take exactly the calls for which `is_taken`.
    pub fn belief_in(&self, sums: &mut Sums, is_taken: impl Fn(&Claim) -> bool) -> f32 {
        // By claim: how many of the calls up to it are taken, if it is.
        sums.places.clear();
        let mut count = 0;
        sums.places.push(0);
        for claim in self.call_claims() {
            count += u32::from(is_taken(claim));
            sums.places.push(if is_taken(claim) { count } else { u32::MAX - 1 });
        }
        let rank = |node: NodeId| sums.places[self.nodes[node as usize].claim as usize];
        let is_response = |node: NodeId| self.nodes[node as usize].claim == 0 && self.nodes[node as usize].entry == 0.0;
        let forward = &mut sums.forward;
        for (place, (forward, node)) in forward.iter_mut().zip(&self.nodes).enumerate() {
            *forward = if rank(place as u32) <= 1 { f64::from(node.entry) } else { 0.0 };
        }
        for arc in &self.arcs {
            if if is_response(arc.to) { rank(arc.from) == count } else { rank(arc.from) + 1 == rank(arc.to) } {
                forward[arc.to as usize] += forward[arc.from as usize] * f64::from(arc.weight) * self.gain(arc.to);
            }
        }
        let ends = (0..self.nodes.len() as u32).filter(|&node| is_response(node));
        (ends.map(|node| forward[node as usize] * f64::from(self.nodes[node as usize].stop)).sum::<f64>() / sums.total)
            as f32
    }
}

impl Sums {
    pub fn new_place(&self, node: NodeId) -> Option<NodeId> {
        Some(self.places[node as usize]).filter(|&place| place != u32::MAX)
    }
}
