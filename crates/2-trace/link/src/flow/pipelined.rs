//! Calls that leave in one packet.
//!
//! A client that pipelines gathers a whole turn's calls in one buffer. Their time then says little, but their bytes keep the order
//! of the inputs that set them off. So a packet is a hidden Markov chain over those inputs, whose messages weigh its calls' edges.

use super::graph::{Edge, Graph, Node, NodeId, PAST, STALE};
use super::pace::PIPELINED_MEMORY_OUTPUTS;
use super::ring::NONE;

/// The factors for a call's input being the very next after that of the call before it, a far later one, and no later one.
const NEXT: f32 = 30.0;
const FAR: f32 = 0.2;
const EARLIER: f32 = 0.15;
/// The power by which the first falls with the inputs between, which have set off no such call.
const FALL: f32 = 1.7;
/// Being the sibling of the call before counts as much as the first, until shared values show that packets mix requests.
const SIBLING_MIN: f32 = 1.0;
/// In typical gaps: two buffers that are sent closer together may just share the end of a turn.
const FLUSH_GAPS: f32 = 3.0;
const FLUSH_FACTOR_MIN: f32 = 0.002;
const INPUTS_MAX: usize = 2048;
const INPUTS_AHEAD: usize = 6;

/// The factor for a call's being the sibling of an earlier one.
pub fn between_packets(from: &Node, to: &Node, typical_ns: i64) -> f32 {
    if !(from.is_pipelined && to.is_pipelined && from.at_ns < to.at_ns) {
        return 1.0;
    }
    ((to.at_ns - from.at_ns) as f32 / (FLUSH_GAPS * typical_ns as f32)).clamp(FLUSH_FACTOR_MIN, 1.0)
}

/// By the number of each recent input: its node, and the last call that it most likely set off.
#[derive(Default)]
pub struct Inputs(Vec<[NodeId; 2]>);

impl Inputs {
    pub fn note_input(&mut self, input: u32, node: NodeId) {
        if let Some(nodes) = self.0.get_mut(input as usize % INPUTS_MAX) {
            *nodes = [node, NONE];
        }
    }

    pub fn note_call(&mut self, id: NodeId, call: &Node) {
        if call.is_pipelined {
            self.0.resize(INPUTS_MAX, [NONE; 2]);
        }
        if let Some(nodes) = self.0.get_mut(call.prompt as usize % INPUTS_MAX) {
            nodes[1] = id;
        }
    }

    /// The nodes whose turn came next. A plan that lacks their step has let them fall asleep.
    pub fn after(&self, input: u32) -> [[NodeId; 2]; INPUTS_AHEAD] {
        std::array::from_fn(|ahead| self.0.get((input as usize + 1 + ahead) % INPUTS_MAX).copied().unwrap_or_default())
    }
}

/// What the next call on one side in its packet says of a call's input.
pub struct Neighbour {
    call: NodeId,
    side: usize,
    /// The inputs that may have set the neighbour off, with their probabilities; and that of any other.
    inputs: Vec<(u32, f32)>,
    unknown: f32,
}

impl Neighbour {
    /// For an edge from this node, with this input.
    pub fn factor(&self, graph: &Graph, from: NodeId, input: u32) -> f32 {
        if self.side == PAST && from + 1 == self.call {
            return (NEXT * (1.0 - graph.strangers.leaning_on(0.0, 1.0))).max(SIBLING_MIN);
        }
        let input = graph.input_behind(from, input);
        let fit = |other: u32| {
            let apart = if self.side == PAST { input.wrapping_sub(other) } else { other.wrapping_sub(input) } as i32;
            if apart > 0 { NEXT / (apart as f32).powf(FALL) + FAR } else { EARLIER }
        };
        self.unknown + self.inputs.iter().map(|&(other, chance)| chance * fit(other)).sum::<f32>()
    }
}

impl Graph {
    /// The input behind an edge. A call that follows another's sending is its sibling, and answers the same.
    pub fn input_behind(&self, from: NodeId, input: u32) -> u32 {
        if input == 0 { self.nodes[from].prompt } else { input }
    }

    pub fn shares_packet_with_last(&self, id: NodeId) -> bool {
        let (Some(last), Some(node)) = (self.nodes.get(id - 1), self.nodes.get(id)) else { return false };
        node.clues.reuses == id - 1 && node.at_ns == last.at_ns
    }

    pub fn note_packet(&mut self, id: NodeId) {
        let named = self.shares_packet_with_last(id).then(|| [id - 1, id].map(|id| self.nodes[id].clues.request));
        if let Some([last, own]) = named.filter(|requests| !requests.contains(&NONE)) {
            self.strangers.add_fading(1.0, f32::from(last != own).max(1e-9), PIPELINED_MEMORY_OUTPUTS);
        }
    }

    pub fn neighbour_in_packet(&self, call: NodeId, side: usize) -> Option<Neighbour> {
        let other = if side == PAST { call - 1 } else { call + 1 };
        if !self.shares_packet_with_last(call.max(other)) || !self.attached().contains(&other) {
            return None;
        }
        let edges = self.edges_of(&self.nodes[other], PAST).map(|it| it.1).filter(|edge| edge.ends[PAST] != call);
        // What it has heard from this call is taken out.
        let own =
            |edge: &Edge| (self.input_behind(edge.ends[PAST], edge.input), edge.belief / edge.in_packet[1 - side]);
        let mut inputs = Vec::from_iter(edges.clone().map(own));
        let unknown = (1.0 - edges.map(|edge| edge.belief).sum::<f32>()).max(1e-6);
        let all = unknown + inputs.iter().map(|it| it.1).sum::<f32>();
        inputs.iter_mut().for_each(|it| it.1 /= all);
        Some(Neighbour { call, side, inputs, unknown: unknown / all })
    }

    /// Weighs a call's edges again by its neighbour on one side, and has the other one do so in turn.
    pub fn follow_packet(&mut self, id: NodeId, side: usize) {
        if let Some(neighbour) = self.neighbour_in_packet(id, side) {
            self.change_edges(id, PAST, |graph, edge| {
                let Edge { ends: [from, _], input, .. } = graph.edges[edge];
                let (factor, edge) = (neighbour.factor(graph, from, input), &mut graph.edges[edge]);
                let change = factor / std::mem::replace(&mut edge.in_packet[side], factor);
                edge.flow *= change;
            });
        }
        let next = if side == PAST { id + 1 } else { id - 1 };
        if self.shares_packet_with_last(id.max(next)) && self.attached().contains(&next) {
            self.stale[next][side] = STALE;
        }
    }
}
