//! The paths found so far by one search, in buffers that outlive it.

use std::cmp::Reverse;

use super::outlook::Outlook;
use crate::belief::board::Board;
use crate::belief::cursor::{Cursor, Move};
use crate::belief::lattice::{Arc, Claim, Lattice, NodeId};
use crate::window::Slot;

const NONE: u32 = u32::MAX;
/// Where every path that has sent the request's response leads.
const RESPONDED: u32 = 1;
/// A request this likely to have lost its path keeps the weight of its faint arcs, which together outweigh a poor one.
const LOST_MIN: f32 = 0.05;
/// The faintest arc kept by a request that has surely lost its path.
const LOST_BELIEF_MIN: f64 = 0.003;
/// Looking at this many nodes with the same last call is part of trying it. Equal times can make thousands.
const FREE_TWINS: usize = 8;

#[derive(Clone, Copy)]
pub struct Node {
    pub cursor: Cursor,
    /// The weight of all paths to here, and the heaviest arc's part of it.
    pub forward: f64,
    heaviest: f64,
    backward: f64,
    stop: f32,
    /// Another node of this depth with the same last call.
    twin: u32,
    kept_as: u32,
}

impl Node {
    fn new(cursor: Cursor, forward: f64) -> Self {
        Node { cursor, forward, heaviest: forward, backward: 0.0, stop: 0.0, twin: NONE, kept_as: NONE }
    }
}

struct Found {
    from: u32,
    to: u32,
    worth: f32,
    arc: Arc,
}

#[derive(Default)]
pub struct Graph {
    pub nodes: Vec<Node>,

    /// The nodes to expand next, heaviest first.
    pub beam: Vec<u32>,
    calls: Vec<Found>,
    responses: Vec<Found>,
    /// By slot: the newest node, or the claim, for that call. Only believed if that node or claim agrees.
    marks: Vec<u32>,
    /// The calls that the previous lattice gave a fair chance.
    known_calls: Vec<Slot>,
    draft: Lattice,
    depth_start: u32,
    /// The weight of the paths that did not fit in the beam.
    lost: f64,
    /// Those paths take their share of belief. Otherwise they are only counted.
    pub allows_for_lost: bool,
    /// A buffer: the bits of a node's promise, the node, and the weight of going on from it.
    ranked: Vec<(u64, u32, f32)>,
    cutoff: f64,
    /// Lighter paths are dropped: a share of the best at this depth, or of the best finished one.
    pub weight_min: f64,
    finished_weight_min: f64,
}

impl Graph {
    pub fn begin(&mut self, root: Cursor, slots: usize, cutoff: f64, previous: &Lattice) {
        self.nodes.clear();
        self.nodes.extend([Node::new(root, 1.0), Node { stop: 1.0, ..Node::new(root, 0.0) }]);
        self.beam.clear();
        self.beam.push(0);
        self.lost = 0.0;
        self.calls.clear();
        self.responses.clear();
        self.marks.resize(slots, NONE);
        self.known_calls.clear();
        self.known_calls
            .extend(previous.call_claims().iter().filter(|claim| claim.belief > 0.02).map(|claim| claim.call));
        (self.depth_start, self.cutoff, self.weight_min, self.finished_weight_min) = (2, cutoff, 0.0, 0.0);
    }

    /// Makes the most promising of the newest nodes the beam, and returns the work done.
    pub fn deepen(&mut self, width: usize, outlook: impl Fn(&Cursor) -> Outlook) -> u64 {
        let nodes = &self.nodes;
        self.beam.clear();
        self.beam
            .extend((self.depth_start..nodes.len() as u32).filter(|&id| nodes[id as usize].forward > self.weight_min));
        (self.depth_start, self.weight_min) = (nodes.len() as u32, self.finished_weight_min);
        let work = if self.beam.len() > width { self.narrow(width, outlook) } else { 0 };
        self.beam.sort_unstable_by_key(|&id| Reverse(self.nodes[id as usize].forward.to_bits()));
        work
    }

    /// A path may end at a node that is left out, for the weight expected beyond it. Otherwise a search that lost the
    /// true path would be sure of whatever else it found.
    fn narrow(&mut self, width: usize, outlook: impl Fn(&Cursor) -> Outlook) -> u64 {
        self.ranked.clear();
        self.ranked.extend(self.beam.drain(..).map(|id| {
            let node = &self.nodes[id as usize];
            let Outlook { landing, onward } = outlook(&node.cursor);
            ((node.forward * f64::from(landing + onward)).to_bits(), id, onward)
        }));
        self.ranked.select_nth_unstable_by_key(width, |&(promise, id, _)| Reverse((promise, id)));
        self.beam.extend(self.ranked[..width].iter().map(|&(_, id, _)| id));
        for &(_, id, onward) in &self.ranked[width..] {
            self.nodes[id as usize].stop = if self.allows_for_lost { onward } else { 0.0 };
            self.lost += self.nodes[id as usize].forward * f64::from(onward);
        }
        self.ranked.len() as u64
    }

    fn note_finished(&mut self, weight: f64) {
        self.finished_weight_min = self.finished_weight_min.max(weight * self.cutoff);
        self.weight_min = self.weight_min.max(self.finished_weight_min);
    }

    /// Lets a path end at this node with no response.
    pub fn add_stop(&mut self, id: u32, stop: f32) {
        let node = &mut self.nodes[id as usize];
        node.stop += stop;
        let weight = node.forward * f64::from(node.stop);
        self.note_finished(weight);
    }

    /// The least weight that a response needs to matter.
    pub fn response_weight_min(&self) -> f64 {
        self.nodes[RESPONDED as usize].forward * self.cutoff
    }

    /// `typical_ns` puts a path that has paid for its response on the scale of those that have yet to.
    #[inline(always)]
    pub fn add_response(&mut self, from: u32, arc: Arc, typical_ns: f32) {
        let forward = self.nodes[from as usize].forward;
        self.note_finished(forward * f64::from((arc.weight * typical_ns).min(1.0)));
        self.nodes[RESPONDED as usize].forward += forward * f64::from(arc.weight);
        self.responses.push(Found { from, to: RESPONDED, worth: 1.0, arc });
    }

    #[inline(always)]
    pub fn add_call(&mut self, from: u32, cursor: &Cursor, arc: Arc, worth: f32, board: &mut Board) {
        let weight = self.nodes[from as usize].forward * f64::from(arc.weight) * f64::from(worth);
        if weight > self.weight_min {
            let to = self.reach(cursor, &arc.taken, weight, board);
            self.weight_min = self.weight_min.max(self.nodes[to as usize].forward * self.cutoff);
            self.calls.push(Found { from, to, worth, arc });
        }
    }

    /// Finds or adds the node that a move leads to.
    #[inline(always)]
    fn reach(&mut self, cursor: &Cursor, taken: &Move, weight: f64, board: &mut Board) -> u32 {
        let (nodes, mark) = (&mut self.nodes, &mut self.marks[taken.message as usize]);
        let is_current = |node: &Node| *mark >= self.depth_start && node.cursor.last == taken.message;
        let newest = if nodes.get(*mark as usize).is_some_and(is_current) { *mark } else { NONE };
        let mut id = newest;
        for twins in 0.. {
            let Some(node) = nodes.get_mut(id as usize) else { break };
            board.work += u64::from(twins >= FREE_TWINS);
            if node.cursor.state == taken.next && node.cursor.join == cursor.join_after(taken, board) {
                node.forward += weight;
                if weight > node.heaviest {
                    (node.cursor, node.heaviest) = (cursor.advanced(taken, board), weight);
                }
                return id;
            }
            id = node.twin;
        }
        *mark = nodes.len() as u32;
        nodes.push(Node { twin: newest, ..Node::new(cursor.advanced(taken, board), weight) });
        *mark
    }

    /// Copies the arcs that carry some belief into an empty lattice, and says whether a likely call is new to it.
    pub fn keep_likely(&mut self, kept: &mut Lattice, board: &mut Board, belief_min: f64) -> bool {
        let Graph { nodes, calls, responses, marks, known_calls, draft: lattice, lost, allows_for_lost, .. } = self;
        nodes.iter_mut().for_each(|node| node.backward = f64::from(node.stop));
        let flow = |found: &Found, nodes: &[Node]| {
            f64::from(found.arc.weight) * f64::from(found.worth) * nodes[found.to as usize].backward
        };
        for found in calls.iter().chain(&*responses).rev() {
            nodes[found.from as usize].backward += flow(found, nodes);
        }
        let scale = 1.0 / nodes[0].backward.max(f64::MIN_POSITIVE);
        kept.lost = (if *allows_for_lost { *lost * scale } else { *lost / (*lost + 1.0 / scale) }) as f32;
        let lost_share = if *allows_for_lost { kept.lost } else { 0.0 };
        let belief_min = belief_min.max(f64::from(lost_share) * LOST_BELIEF_MIN);
        nodes[0].kept_as = 0;
        lattice.stops.push(nodes[0].stop);
        lattice.claims.push(Claim { worth: 1.0, ..Claim::default() });
        for found in calls.iter().chain(&*responses) {
            let from = &nodes[found.from as usize];
            let belief = from.forward * flow(found, nodes) * scale;
            if belief <= belief_min || from.kept_as == NONE || lattice.arcs.len() + 1 == usize::from(NodeId::MAX) {
                if lost_share > LOST_MIN && from.kept_as != NONE {
                    lattice.stops[from.kept_as as usize] += flow(found, nodes) as f32;
                }
                continue;
            }
            let mut arc = Arc { from: from.kept_as as NodeId, belief: belief as f32, ..found.arc };
            let target = &mut nodes[found.to as usize];
            if target.kept_as == NONE {
                target.kept_as = lattice.stops.len() as u32;
                lattice.stops.push(target.stop);
            }
            arc.to = target.kept_as as NodeId;
            if found.to != RESPONDED {
                let call = arc.taken.message;
                arc.claim = lattice.claim_on(call, found.worth, &mut marks[call as usize], board);
                lattice.claims[usize::from(arc.claim)].belief += arc.belief;
            }
            lattice.arcs.push(arc);
        }
        // The draft's sizes are known, so each list is allocated once.
        kept.arcs.append(&mut lattice.arcs);
        kept.stops.append(&mut lattice.stops);
        kept.claims.append(&mut lattice.claims);
        kept.pin_causes(board);
        kept.call_claims().iter().any(|claim| claim.belief > 0.3 && !known_calls.contains(&claim.call))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::belief::cursor::Pending;
    use crate::model::Class;
    use crate::model::plans::{BLANK, Step, Trigger};
    use crate::model::trouble::Reaction;

    #[test]
    fn a_lattice_holds_a_failed_call_that_it_reacts_to_but_does_not_claim() {
        let (request, call) = (0, 1);
        let (mut graph, mut lattice, mut board) = (Graph::default(), Lattice::default(), Board::default());
        board.events.resize(2, Default::default());
        let taken = Move {
            state: BLANK,
            after: Class::START,
            next: BLANK,
            step: Step { trigger: Trigger::Join, class: Class::FAILURE, is_aside: false },
            source: request,
            message: request,
            trouble: Some((Pending { call, attempt: 0 }, Reaction::AbortAfterJoin)),
            gap_ns: 1e5,
            cause: None,
        };
        graph.begin(Cursor::start(request), 2, 1e-4, &lattice);
        graph.add_response(0, Arc::new(taken, 1e-5), 1e5);
        graph.keep_likely(&mut lattice, &mut board, 1e-4);
        assert_eq!((lattice.arcs.len(), board[call].pins), (1, 1));
        lattice.leave(&mut board);
        assert_eq!(board[call].pins, 0);
    }
}
