//! Follows the likely paths of a bridge out from its middle, and makes them a lattice.

use super::bridge::Bridge;
use super::chain::{Chain, Exit, responds};
use super::sheet::{BLOCK, lanes_above};
use super::strand::{Order, Way};
use super::web::Web;
use crate::belief::board::Board;
use crate::belief::cursor::{Move, Pending};
use crate::belief::lattice::{Arc, Claim, Lattice, NodeId};
use crate::model::gaps;
use crate::model::plans::{BLANK, Step, Trigger};
use crate::model::trouble::Reaction;
use crate::model::{Class, Model};
use crate::window::Slot;

const ARRIVED: NodeId = 0;
const RESPONDED: NodeId = 1;
/// Enough to measure whether the lag has begun to tell something, and too little for it to mislead.
const LAG_SHARE: f32 = 0.02;
/// A faint node keeps the arcs that have this share of its belief, or the paths through it would be cut.
const NODE_SHARE_MIN: f32 = 0.2;
const ARC_WORK: u64 = 3;

/// A call in one layer.
#[derive(Clone, Copy)]
struct Node {
    call: Slot,
    layer: usize,
    /// By way.
    places: [usize; 2],
    /// By way: the belief that has yet to be shared among the paths by which that way reached it.
    beliefs: [f32; 2],
}

struct Found {
    from: NodeId,
    to: NodeId,
    exit: Exit,
    density: f32,
}

impl Found {
    fn along(way: Way, near: NodeId, far: NodeId, exit: Exit, density: f32) -> Self {
        let (from, to) = if way == Way::Forward { (near, far) } else { (far, near) };
        Found { from, to, exit, density }
    }
}

#[derive(Default)]
pub struct Tracer {
    nodes: Vec<Node>,
    by_layer: Vec<Vec<NodeId>>,
    found: Vec<Found>,
    /// By slot: the node, or the claim, for that call. Only believed if that node or claim agrees.
    marks: Vec<u32>,
    /// By node: the weight of the paths found to it.
    forward: Vec<f64>,
    /// A buffer: the place of a call, the belief in its arc, and the density of its gap.
    hits: Vec<(usize, f32, f32)>,
}

/// What a tracer reads.
#[derive(Clone, Copy)]
pub struct Traced<'t> {
    pub request: Slot,
    pub has_failed: bool,
    pub chain: &'t Chain,
    pub bridge: &'t Bridge,
    pub belief_min: f32,
}

impl Tracer {
    /// Fills an empty lattice, and returns whether it has a path. Paths too faint to keep yield their belief to the rest.
    pub fn trace(&mut self, traced: Traced, web: &mut Web, lattice: &mut Lattice, board: &mut Board) -> bool {
        let total: f64 = traced.bridge.meetings.iter().map(|meeting| meeting.weight).sum();
        self.begin(traced, web, total, board.events.len());
        let layers = 0..traced.chain.layers.len();
        let to_arrival = layers.clone().rev().map(|layer| (layer, Way::Forward));
        for (layer, way) in to_arrival.chain(layers.map(|layer| (layer, Way::Backward))) {
            self.retrace(layer, way, traced, web);
            self.reach_end(layer, way, traced, web);
        }
        let nodes = &self.nodes;
        self.found.sort_by_key(|found| nodes[usize::from(found.to)].layer);
        let kept = self.fill(traced, web, lattice, board);
        board.work += ARC_WORK * self.found.len() as u64;
        lattice.lost = (1.0 - kept / total).max(0.0) as f32;
        lattice.arcs.extend(without_calls(traced, web.model, board));
        kept > 0.0 && kept.is_finite()
    }

    fn begin(&mut self, traced: Traced, web: &Web, total: f64, slots: usize) {
        let end = Node { call: traced.request, layer: usize::MAX, places: [0; 2], beliefs: [0.0; 2] };
        self.nodes.clear();
        self.nodes.extend([end, end]);
        self.found.clear();
        self.marks.resize(slots, 0);
        self.by_layer.iter_mut().for_each(Vec::clear);
        self.by_layer.resize(self.by_layer.len().max(traced.chain.layers.len()), Vec::new());
        // A meeting is split among several arcs on each side.
        let weight_min = total * f64::from(2.0 * traced.belief_min);
        for meeting in traced.bridge.meetings.iter().filter(|meeting| meeting.weight > weight_min) {
            let order = &web.strands[traced.chain.layers[meeting.layer].strand][Way::Forward];
            let (places, belief) =
                ([meeting.place, order.twins[meeting.place] as usize], (meeting.weight / total) as f32);
            self.add(Node { call: order.calls[meeting.place], layer: meeting.layer, places, beliefs: [belief; 2] });
        }
    }

    fn add(&mut self, node: Node) -> NodeId {
        let id = self.nodes.len() as NodeId;
        self.marks[node.call as usize] = id.into();
        self.by_layer[node.layer].push(id);
        self.nodes.push(node);
        id
    }

    /// Finds the calls of a layer from which this way reached the nodes so far.
    fn retrace(&mut self, layer: usize, way: Way, traced: Traced, web: &mut Web) {
        let Traced { chain, bridge, belief_min, .. } = traced;
        let (own, back) = (&chain.layers[layer], way.reversed());
        self.by_layer[layer].iter().for_each(|&id| self.marks[self.nodes[usize::from(id)].call as usize] = id.into());
        let share = |node: &Node| {
            node.beliefs[way as usize] / bridge.sheets[node.layer][way as usize].reached.get(node.places[way as usize])
        };
        let passed = &bridge.sheets[layer][way as usize].passed;
        let mut hits = std::mem::take(&mut self.hits);
        for link in &own.links[way as usize] {
            for place in 0..self.by_layer[link.far_end(way)].len() {
                let far = self.by_layer[link.far_end(way)][place];
                let node = self.nodes[usize::from(far)];
                if node.beliefs[way as usize] == 0.0 {
                    continue;
                }
                let scale = share(&node) * link.exit.probability;
                let run = web.neighbours(link.band, back, node.places[way as usize]);
                let weight_min = belief_min.min(NODE_SHARE_MIN * node.beliefs[way as usize]) / scale;
                for (number, block) in passed.times(run).enumerate() {
                    let hit =
                        |lane| ((run.first + number) * BLOCK + lane, block[lane] * scale, run.blocks[number][lane]);
                    hits.extend(lanes_above(&block, weight_min).map(hit));
                }
                for (place, belief, density) in hits.drain(..) {
                    let Some(near) = self.node_for(layer, back, place, &web.strands[own.strand][back]) else { break };
                    self.nodes[usize::from(near)].beliefs[way as usize] += belief;
                    self.found.push(Found::along(way, near, far, link.exit, density));
                }
            }
        }
        self.hits = hits;
    }

    /// For the call at this place in the order of this way, unless the lattice is full.
    fn node_for(&mut self, layer: usize, way: Way, place: usize, order: &Order) -> Option<NodeId> {
        let (call, mut places) = (order.calls[place], [order.twins[place] as usize; 2]);
        let known = self.marks[call as usize] as NodeId;
        if self.nodes.get(usize::from(known)).is_some_and(|node| (node.call, node.layer) == (call, layer)) {
            return Some(known);
        }
        places[way as usize] = place;
        (self.nodes.len() < usize::from(NodeId::MAX)).then(|| self.add(Node { call, layer, places, beliefs: [0.0; 2] }))
    }

    /// Joins the nodes of a layer to the end of the request at which this way began.
    fn reach_end(&mut self, layer: usize, way: Way, Traced { chain, bridge, has_failed, .. }: Traced, web: &Web) {
        let own = &chain.layers[layer];
        let Some(run) = bridge.ends[layer][way as usize].map(|row| web.rows.run(row)) else { return };
        let (end, exit) = match way {
            Way::Forward => (ARRIVED, Exit::planned(own.opens)),
            Way::Backward => (RESPONDED, own.responses[usize::from(has_failed)]),
        };
        for &id in &self.by_layer[layer] {
            let place = self.nodes[usize::from(id)].places[way as usize].wrapping_sub(run.first * BLOCK);
            let density = run.blocks.as_flattened().get(place).filter(|&&density| density > 0.0);
            self.found.extend(density.map(|&density| Found::along(way, end, id, exit, density)));
        }
    }

    /// Returns the weight of the paths kept.
    fn fill(&mut self, traced: Traced, web: &Web, lattice: &mut Lattice, board: &mut Board) -> f64 {
        let Traced { request, chain, .. } = traced;
        self.forward.clear();
        self.forward.resize(self.nodes.len(), 0.0);
        self.forward[0] = 1.0;
        lattice.stops.resize(self.nodes.len(), 0.0);
        lattice.stops[usize::from(RESPONDED)] = 1.0;
        lattice.claims.push(Claim { worth: 1.0, ..Claim::default() });
        lattice.arcs.reserve_exact(self.found.len() + 1);
        for &Found { from, to, exit, density } in &self.found {
            let (source, target) = (self.nodes[usize::from(from)], self.nodes[usize::from(to)]);
            if self.forward[usize::from(from)] == 0.0 {
                continue;
            }
            let (earlier, later) = (chain.layers.get(source.layer), chain.layers.get(target.layer));
            let worth = later.map_or(1.0, |layer| web.strands[layer.strand][Way::Forward].worth(target.places[0]));
            let weight = exit.probability * density;
            self.forward[usize::from(to)] += self.forward[usize::from(from)] * f64::from(weight) * f64::from(worth);
            let claim =
                later.map_or(0, |_| lattice.claim_on(target.call, worth, &mut self.marks[target.call as usize], board));
            let sent_ns = if later.is_some() { board[target.call].start_ns } else { board[request].end_ns };
            let taken = Move {
                cause: None,
                state: earlier.map_or(chain.start, |layer| layer.state),
                after: earlier.map_or(Class::START, |_| board[source.call].class),
                next: later.map_or(BLANK, |layer| layer.state),
                step: Step { trigger: exit.trigger, class: board[target.call].class, is_aside: false },
                source: source.call,
                message: target.call,
                trouble: exit
                    .reaction
                    .zip(earlier)
                    .map(|(reaction, layer)| (Pending { call: source.call, attempt: layer.attempt }, reaction)),
                gap_ns: (sent_ns - board[source.call].input_ns()) as f32,
            };
            let is_slow = exit.reaction == Some(Reaction::Retry);
            let lagged = if is_slow { 0.0 } else { LAG_SHARE * weight };
            lattice.arcs.push(Arc {
                from,
                to,
                claim,
                plain: weight - lagged,
                lagged,
                is_slow,
                ..Arc::new(taken, weight)
            });
        }
        self.forward[usize::from(RESPONDED)]
    }
}

/// The path of a request that makes no call, if its method has such.
fn without_calls(traced: Traced, model: &Model, board: &Board) -> Option<Arc> {
    let (request, state) = (&board[traced.request], traced.chain.start);
    let gap_ns = (request.end_ns - request.start_ns) as f32;
    let step = Step { trigger: Trigger::Join, class: request.class, is_aside: false };
    let start = model.plans.state(state);
    let row = start.choice(step).map(|choice| &start.rows[usize::from(choice.row)]);
    let density = row.map_or(Model::wide_density(gaps::bin(gap_ns)), |row| row.gaps.density_at(gap_ns));
    let weight = responds(state, request.failed, model) * density;
    let (source, message) = (traced.request, traced.request);
    let taken =
        Move { state, after: Class::START, next: BLANK, step, source, message, trouble: None, gap_ns, cause: None };
    (weight > 0.0).then(|| Arc { from: ARRIVED, to: RESPONDED, ..Arc::new(taken, weight) })
}
