//! The paths found so far by one search, in buffers that outlive it.

use std::cmp::Reverse;

use super::lattice::{Arc, Claim, Lattice, Move};
use super::ring::NONE;
use super::timeline::CallId;
use crate::model::Class;
use crate::model::plans::StateId;

/// Where every path that has sent the request's response leads.
const RESPONDED: u32 = 1;

/// How far a request has got along one path. Paths that agree on `state`, `last` and `join` are merged.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub state: StateId,
    /// The last call that moved the plan on.
    pub after: Class,
    /// The call sent last, and the awaited one that ends last.
    pub last: CallId,
    pub join: CallId,
    /// A failed call that it has yet to act on, and how often that had been tried before.
    pub failed: CallId,
    pub attempt: u8,
    /// It does not wait for its last call.
    pub is_after_aside: bool,
}

#[derive(Clone, Copy)]
pub struct Node {
    pub cursor: Cursor,
    /// The weight of all paths to here, and from here.
    pub forward: f64,
    backward: f64,
    stop: f32,
    /// Another node of this depth with the same last call.
    twin: u32,
    kept_as: u32,
}

struct Found {
    from: u32,
    to: u32,
    call: CallId,
    weight: f32,
    worth: f32,
    taken: Move,
}

#[derive(Default)]
pub struct Graph {
    pub nodes: Vec<Node>,
    /// The nodes to expand next, heaviest first.
    pub beam: Vec<u32>,
    calls: Vec<Found>,
    responses: Vec<Found>,
    /// For each call from `first_call` on: its newest node, or its claim. Only believed if that node or claim agrees.
    marks: Vec<u32>,
    first_call: CallId,
    depth_start: u32,
    cutoff: f64,
    /// Lighter paths are dropped: a share of the best at this depth, or of the best finished one.
    pub weight_min: f64,
    finished_weight_min: f64,
}

impl Node {
    fn new(cursor: Cursor, forward: f64, twin: u32) -> Self {
        Node { cursor, forward, backward: 0.0, stop: 0.0, twin, kept_as: NONE }
    }
}

impl Graph {
    /// Call it once a round.
    pub fn cover(&mut self, first_call: CallId, calls: usize) {
        self.first_call = first_call;
        self.marks.resize(self.marks.len().max(calls), NONE);
    }

    pub fn begin(&mut self, root: Cursor, cutoff: f64) {
        self.nodes.clear();
        self.nodes.extend([Node::new(root, 1.0, NONE), Node { stop: 1.0, ..Node::new(root, 0.0, NONE) }]);
        self.calls.clear();
        self.responses.clear();
        (self.depth_start, self.cutoff, self.weight_min, self.finished_weight_min) = (2, cutoff, 0.0, 0.0);
    }

    /// Makes the newest nodes the beam.
    #[inline]
    pub fn deepen(&mut self) {
        let (nodes, newest) = (&self.nodes, self.depth_start..self.nodes.len() as u32);
        self.beam.clear();
        self.beam.extend(newest.filter(|&id| nodes[id as usize].forward > self.weight_min));
        if self.beam.len() > 1 {
            self.beam.sort_unstable_by_key(|&id| (Reverse(nodes[id as usize].forward.to_bits()), id));
        }
        (self.depth_start, self.weight_min) = (nodes.len() as u32, self.finished_weight_min);
    }

    #[inline]
    fn note_finished(&mut self, weight: f64) {
        self.finished_weight_min = larger(self.finished_weight_min, weight * self.cutoff);
        self.weight_min = larger(self.weight_min, self.finished_weight_min);
    }

    /// Lets a path end at this node with no response.
    #[inline]
    pub fn add_stop(&mut self, id: u32, stop: f32) {
        self.nodes[id as usize].stop += stop;
        self.note_finished(self.nodes[id as usize].forward * f64::from(stop));
    }

    /// `typical_ns` puts a path that has paid for its response on the scale of those that have yet to.
    #[inline(always)]
    pub fn add_response(&mut self, from: u32, taken: Move, weight: f32, typical_ns: f32) {
        let (forward, responded) = (self.nodes[from as usize].forward, &mut self.nodes[RESPONDED as usize].forward);
        if forward * f64::from(weight) > *responded * self.cutoff {
            *responded += forward * f64::from(weight);
            self.note_finished(forward * f64::from((weight * typical_ns).min(1.0)));
            self.responses.push(Found { from, to: RESPONDED, call: NONE, weight, worth: 1.0, taken });
        }
    }

    #[inline(always)]
    pub fn add_call(&mut self, from: u32, next: Cursor, taken: Move, weight: f32, worth: f32) {
        let (nodes, mark) = (&mut self.nodes, &mut self.marks[(next.last - self.first_call) as usize]);
        let is_current = |node: &Node| *mark >= self.depth_start && node.cursor.last == next.last;
        let newest = if nodes.get(*mark as usize).is_some_and(is_current) { *mark } else { NONE };
        let (mut to, reaching) = (newest, nodes[from as usize].forward * f64::from(weight * worth));
        while let Some(node) = nodes.get(to as usize)
            && (node.cursor.state, node.cursor.join) != (next.state, next.join)
        {
            to = node.twin;
        }
        if to == NONE {
            (to, *mark) = (nodes.len() as u32, nodes.len() as u32);
            nodes.push(Node::new(next, 0.0, newest));
        }
        nodes[to as usize].forward += reaching;
        self.weight_min = larger(self.weight_min, nodes[to as usize].forward * self.cutoff);
        self.calls.push(Found { from, to, call: next.last, weight, worth, taken });
    }

    /// Copies the arcs that carry some belief into an empty lattice. Returns the weight of all paths, if there are any.
    pub fn keep_likely(&mut self, lattice: &mut Lattice, belief_min: f64) -> Option<f64> {
        let Graph { nodes, calls, responses, marks, first_call, .. } = self;
        nodes.iter_mut().for_each(|node| node.backward = f64::from(node.stop));
        let flow = |it: &Found, nodes: &[Node]| f64::from(it.weight * it.worth) * nodes[it.to as usize].backward;
        for found in [&*responses, &*calls] {
            found.iter().rev().for_each(|found| nodes[found.from as usize].backward += flow(found, nodes));
        }
        let total = Some(nodes[0].backward).filter(|total| total.is_normal())?;
        (nodes[0].kept_as, lattice.surprise) = (0, 0.0);
        lattice.stops.push(nodes[0].stop);
        lattice.claims.push(Claim { call: NONE, worth: 1.0, ..Claim::default() });
        let (scale, mut ends) = (1.0 / total, usize::from(nodes[0].stop > 0.0));
        for found in [&*calls, &*responses].into_iter().flatten() {
            let (from, Node { forward, kept_as, .. }) = (found.from, nodes[found.from as usize]);
            let belief = forward * flow(found, nodes) * scale;
            if belief <= belief_min || kept_as == NONE || lattice.arcs.len() + 1 == usize::from(u16::MAX) {
                continue;
            }
            let (target, belief) = (&mut nodes[found.to as usize], belief as f32);
            if target.kept_as == NONE {
                (target.kept_as, ends) = (lattice.stops.len() as u32, ends + usize::from(target.stop > 0.0));
                lattice.stops.push(target.stop);
            }
            let claim = marks.get_mut(found.call.wrapping_sub(*first_call) as usize).map_or(0, |mark| {
                if lattice.claims.get(*mark as usize).is_none_or(|claim| claim.call != found.call) {
                    *mark = lattice.claims.len() as u32;
                    lattice.claims.push(Claim { call: found.call, worth: found.worth, ..Claim::default() });
                }
                *mark as u16
            });
            lattice.claims[usize::from(claim)].belief += belief;
            lattice.surprise += belief * f32::from(found.taken.is_surprising);
            let (from, to) = (nodes[from as usize].kept_as as u16, nodes[found.to as usize].kept_as as u16);
            lattice.arcs.push(Arc { from, to, claim, weight: found.weight, belief, posted: 0.0, taken: found.taken });
        }
        lattice.has_alternatives = lattice.arcs.len() >= lattice.stops.len() || ends > 1;
        Some(total)
    }
}

/// Unlike `f64::max` it spends nothing on NaN.
#[inline(always)]
fn larger(one: f64, other: f64) -> f64 {
    if one > other { one } else { other }
}
