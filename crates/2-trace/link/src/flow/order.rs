//! In what order a process serves its inputs: factors on an edge's weight by its circumstances.
//!
//! Hindsight teaches them. Each factor moves by the difference between what was believed in the end and what had been
//! foreseen, which is gradient ascent on a log-linear model.

use super::graph::{Clock, Graph, Message, Node, NodeId};
use super::plans::Trigger;
use super::reaction::Reaction;
use super::ring::NONE;

const TABLES: usize = 5;
const CELLS: usize = 64;
/// A cell whose factor stays one.
const BLANK: u8 = CELLS as u8 - 1;
const LEARNING_RATE: f32 = 0.07;
/// Most runtimes serve the oldest input first. This is the factor for each level of older ones that wait.
const OVERTAKING_PRIOR: f32 = 0.9;
/// How many nodes on either side are asked for their trigger.
const NEIGHBOURS_REACH: usize = 4;

/// A cell of each table.
pub type Context = [u8; TABLES];

#[derive(Clone, Copy)]
struct Cell {
    factor: f32,
    surprise: f32,
    variance: f32,
}

#[derive(Clone)]
pub struct Factors {
    tables: Box<[[Cell; CELLS]; TABLES]>,
    /// The variance that has come since the last fit, and how much makes the next one due.
    fresh: f32,
    due: f32,
}

impl Default for Factors {
    fn default() -> Self {
        let tables = Box::new([[Cell { factor: 1.0, surprise: 0.0, variance: 0.0 }; CELLS]; TABLES]);
        Factors { tables, fresh: 0.0, due: 1.0 }
    }
}

impl Factors {
    #[inline]
    pub fn of(&self, context: Context) -> f32 {
        self.tables.iter().zip(context).map(|(table, cell)| table[usize::from(cell) % CELLS].factor).product()
    }

    #[inline]
    pub fn note(&mut self, context: Context, believed: f32, foreseen: f32) {
        let variance = (foreseen * (1.0 - foreseen)).max((believed - foreseen).powi(2));
        self.fresh += variance;
        for (table, cell) in self.tables.iter_mut().zip(context) {
            let cell = &mut table[usize::from(cell) % CELLS];
            (cell.surprise, cell.variance) = (cell.surprise + believed - foreseen, cell.variance + variance);
        }
    }

    pub fn fit(&mut self) {
        if self.fresh < self.due {
            return;
        }
        (self.fresh, self.due) = (0.0, (self.due + 0.5).min(31.0));
        for cell in self.tables.iter_mut().flat_map(|table| &mut table[..BLANK.into()]) {
            let step = LEARNING_RATE * std::mem::take(&mut cell.surprise) / (cell.variance + 2.0).sqrt();
            let half = (0.5 * step).clamp(-0.3, 0.3);
            cell.factor = (cell.factor * (1.0 + half) / (1.0 - half)).clamp(0.01, 100.0);
            cell.variance = (0.99 * cell.variance).max(1e-3);
        }
    }
}

#[derive(Clone)]
pub struct Order {
    /// By what was known when an output was sent.
    pub foresight: Factors,
    /// By the inputs that the outputs around it have turned out to answer.
    pub hindsight: Factors,
}

impl Default for Order {
    fn default() -> Self {
        let mut foresight = Factors::default();
        (0..56).for_each(|cell| foresight.tables[0][cell].factor = OVERTAKING_PRIOR.powi(cell as i32 / 8));
        Order { foresight, hindsight: Factors::default() }
    }
}

/// 0, 1, 2, 3-4, 5-8, 9-16, 17-32, more.
#[inline]
fn octave(count: u32) -> u8 {
    if count == 0 { 0 } else { (33 - (count - 1).leading_zeros()).min(7) as u8 }
}

#[inline]
fn level<T: PartialOrd, const EDGES: usize>(value: T, edges: [T; EDGES]) -> u8 {
    edges.iter().map(|edge| u8::from(value > *edge)).sum()
}

/// The first table's cell, by how many of the older and the younger nodes are about to send such an output.
/// A node that dozes has no younger ones.
#[inline]
pub fn place_in_queue(trigger: Trigger, older: f32, own: f32, younger: Option<f32>) -> u8 {
    let level = |count: f32| level(count, [0.05, 0.25, 0.6, 1.2, 2.2, 4.5]);
    match (trigger, younger) {
        (_, None) => 8 * level(older) + 7,
        (Trigger::Sent, Some(younger)) => 56 + level(older + own + younger),
        (_, Some(younger)) => 8 * level(older) + level(younger),
    }
}

/// The circumstances of an edge to the node `id`, but for its place in the queue.
#[inline]
pub fn context(graph: &Graph, from: &Node, reaction: &Reaction, id: NodeId, to: &Node) -> Context {
    if to.turn.is_some() {
        return [BLANK; TABLES];
    }
    let Clock { inputs: input, outputs, .. } = reaction.since;
    let outputs = octave(to.sent.outputs.wrapping_sub(outputs).wrapping_sub(1));
    if reaction.arc.trigger == Trigger::Sent {
        return [BLANK, 56 + outputs.min(6), BLANK, BLANK, BLANK];
    }
    let cause = graph.nodes.get(reaction.cause).unwrap_or(from);
    let by_gap = 8 * (reaction.arc.bin.saturating_sub(8) / 5).min(6) + outputs;

    let turn = input.wrapping_sub(to.last_trigger) as i32;
    let turn = if turn < 0 { 7 } else { 0 } + octave(turn.unsigned_abs());
    let by_turn = 32 * u8::from(to.follows_name) + 16 * u8::from(outputs > 3) + turn;

    let sort = if from.message == Message::Arrival { 0 } else { 1 + u8::from(to.message == Message::Response) };
    let has_same_peer = cause.message == Message::Call && to.clues.peer == cause.clues.peer;
    let connection = if to.clues.reuses == reaction.cause { 2 } else { u8::from(has_same_peer) };
    let by_connection = 12 * sort + 4 * connection + outputs.div_ceil(2).min(3);

    // A connection is freed when its reply is dealt with, so its next use may show when that was.
    let freed_ns = graph.gates[cause.gate].at_ns;
    let reuse = match graph.nodes.get(cause.clues.reused_by).filter(|next| next.at_ns >= freed_ns) {
        Some(next) => {
            let apart = level((next.at_ns - to.at_ns).abs() / 1000, [100, 250, 600, 1500, 4000, 12_000]);
            7 * u8::from(cause.clues.reused_by < id) + apart
        }
        None => 14 + u8::from(cause.message == Message::Call && cause.clues.reused_by == NONE),
    };
    let by_reuse = 16 * (3 - (reaction.arc.bin.saturating_sub(12) / 6).min(3)) + (15 - reuse);
    [BLANK, by_gap, by_turn, by_connection, by_reuse]
}

/// The confirmed inputs of the nearest outputs before and after a node, or zero.
pub fn neighbours(graph: &Graph, id: NodeId) -> [u32; 2] {
    let (input, held) = (|id: NodeId| Some(graph.nodes[id].input).filter(|&input| input != 0), graph.attached());
    let before = (id.saturating_sub(NEIGHBOURS_REACH).max(held.start)..id).rev().find_map(input);
    let after = (id + 1..held.end.min(id + 1 + NEIGHBOURS_REACH)).find_map(input);
    [before.unwrap_or(0), after.unwrap_or(0)]
}

/// Inputs that came together are served together.
pub fn lag_context(neighbours: [u32; 2], input: u32) -> Context {
    let side = |other: u32| level(input.wrapping_sub(other) as i32, [-9, -3, -1, 0, 2, 8]);
    let [before, after] = neighbours.map(|other| (other != 0 && input != 0 && other != input).then(|| side(other)));
    [8 * before.unwrap_or(7) + after.unwrap_or(7), before.unwrap_or(BLANK), after.unwrap_or(BLANK), BLANK, BLANK]
}
