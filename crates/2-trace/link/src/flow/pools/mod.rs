//! Calls that waited for a connection of a full pool.
//!
//! Such a call leaves just after a reply has freed a connection, so that gap says nothing of whose it is. It belongs to the
//! input that has waited longest. Which inputs wait is uncertain, but their number is not, since each prompt output answers
//! just one. The count goes by timing alone: after one slip the labels would disagree, and their beliefs would add more.

mod head;

use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use rustc_hash::FxHashMap;

use super::graph::{Graph, Message, Node, NodeId};
use super::pace::WAIT_BIN_MIN;
use super::plans::{FAILED_RESPONSE, Trigger};
use super::ring::{Id, NONE, Ring};
use super::sources::Source;
use crate::share::Share;

/// A pool has a limit once it has been filled so often without a break, and for longer than a burst lasts.
const FILLS_MIN: u64 = 10;
const FILLING_NS_MIN: i64 = 25 * MILLISECOND_NS;
/// A limit that is not reached for this long may have changed.
const LIMIT_NS_MAX: i64 = 20 * SECOND_NS;
/// A connection does not lie idle while its process is paused, so a silence counts for this long at most.
const SILENCE_NS_MAX: i64 = MILLISECOND_NS;
/// Nothing waits once a connection has been idle for this long, and for this share of the head's wait.
const PROMPT_NS: i64 = 2 * MILLISECOND_NS;
const IDLE_SHARE_MIN: f32 = 0.5;
/// How many places on each side of the head get edges, and what each place leaves of their weight.
const PLACES_MAX: usize = 3;
const PLACE_FACTOR: f32 = 0.15;
/// The weight of any other input, and at how many inputs from the head that has halved.
const FAR: f32 = 0.007;
const FAR_INPUTS: f32 = 10.0;
/// How many inputs are looked along.
const REACH: usize = 128;
/// For each microsecond. A call that fits worse is not counted as another's sibling.
const SIBLING_DENSITY_MIN: f32 = 1e-3;
const POOLS_MAX: usize = 1024;

#[derive(Clone, Copy, Default)]
struct Input {
    /// The latest node of its request.
    node: NodeId,
    at_ns: i64,
    /// It has had no prompt answer.
    is_queued: bool,
    /// It has had one, or its turn in the queue.
    is_answered: bool,
}

#[derive(Default)]
struct Pool {
    /// Of connections in use.
    open: usize,
    limit: usize,
    fills: u64,
    first_fill_ns: i64,
    /// When it was last full, by the process's busy time and by the clock.
    full_busy_ns: i64,
    full_ns: i64,
    /// The first input that it has not served.
    head: Id,
    /// The latest node when the head was last known, the places by which it has been moved, and recent votes for more.
    set_at: NodeId,
    shift: i32,
    votes: Vec<(i32, f32)>,
}

/// Where a queue stood when a call left it.
#[derive(Clone, Copy)]
pub struct Turn {
    input: Id,
    shift: i32,
}

/// An input near the head.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub node: NodeId,
    input: u32,
    weight: f32,
}

/// The weight of an input's being the one that a call has waited since.
pub fn weight_in_queue(input: u32, turn: Turn, near: &[Candidate]) -> f32 {
    let far = || FAR / (1.0 + (input.wrapping_sub(turn.input) as i32 as f32).abs() / FAR_INPUTS);
    near.iter().find(|it| it.input == input).map_or_else(far, |it| it.weight)
}

#[derive(Default)]
pub struct Pools {
    by_peer: FxHashMap<u32, Pool>,
    /// Numbered as by the graph's clock.
    inputs: Ring<Input>,
    /// By the first of some parallel calls: the last, and how many are out.
    fans: FxHashMap<NodeId, (NodeId, usize)>,
    busy_ns: i64,
    sent_ns: i64,
    /// The peer for which a call last waited, and when.
    queued_for: u32,
    queued_ns: i64,
    /// Of the requests that have waited long: those that the queue led back to their own arrivals.
    confirmed: Share,
    /// For the output in hand: whether it has taken an input from a queue, and those around that.
    has_served: bool,
    pub near: Vec<Candidate>,
}

impl Pools {
    /// For an arrival or a reply.
    pub fn note_input(&mut self, id: NodeId, graph: &Graph) {
        let (node, at_ns) = (&graph.nodes[id], graph.now_ns);
        let (last, out) = self.fans.get_mut(&node.fan).map_or((id, 0), |fan| {
            fan.1 = fan.1.saturating_sub(1);
            *fan
        });
        self.inputs.push(Input { node: last, at_ns, is_queued: out == 0, is_answered: out > 0 });
        let is_shared = graph.attached().contains(&node.clues.reused_by);
        let is_freed = node.message == Message::Call && !is_shared && !node.is_read_guessed;
        if let Some(pool) = self.by_peer.get_mut(&node.clues.peer).filter(|_| is_freed) {
            if pool.open == pool.limit {
                let silence_ns = (at_ns - self.sent_ns).clamp(0, SILENCE_NS_MAX);
                (pool.full_busy_ns, pool.full_ns) = (self.busy_ns + silence_ns, at_ns);
            }
            pool.open = pool.open.saturating_sub(1);
        }
    }

    /// Returns its turn, if the output has waited in one. A process that is short of cores or workers keeps a steady number of calls out, which is no limit.
    pub fn note_output(&mut self, node: &Node, graph: &Graph, has_other_queue: bool) -> Option<Turn> {
        self.busy_ns += (node.at_ns - std::mem::replace(&mut self.sent_ns, node.at_ns)).clamp(0, SILENCE_NS_MAX);
        self.near.clear();
        self.has_served = false;
        if node.message != Message::Call {
            return None;
        }
        let had_queue = self.had_queue(node.at_ns) && self.queued_for != node.clues.peer;
        let (pool, inputs) = (self.by_peer.entry(node.clues.peer).or_default(), &mut self.inputs);
        let last = graph.nodes.get(node.clues.reuses);
        let freed = last.filter(|last| !last.is_read_guessed).map(|last| &graph.gates[last.gate]);
        if pool.open == pool.limit {
            (pool.full_ns, pool.full_busy_ns) = (node.at_ns, self.busy_ns);
        }
        let waited_ns = inputs.get(pool.head).map_or(0, |head| pool.full_ns - head.at_ns).max(0);
        let was_idle = self.busy_ns - pool.full_busy_ns > PROMPT_NS + (IDLE_SHARE_MIN * waited_ns as f32) as i64;
        pool.open += usize::from(last.is_none() || freed.is_some_and(|gate| gate.missing == 0));
        let has_grown = has_other_queue || pool.open > pool.limit || node.at_ns - pool.full_ns > LIMIT_NS_MAX;
        if has_grown {
            (pool.limit, pool.fills, pool.full_ns, pool.full_busy_ns) = (pool.open, 0, node.at_ns, self.busy_ns);
        }
        let is_rivalled = pool.fills < FILLS_MIN && had_queue;
        if was_idle || has_grown || is_rivalled || pool.limit < 2 {
            let recent =
                inputs.ids().rev().take(PLACES_MAX).take_while(|&id| node.at_ns - inputs[id].at_ns < PROMPT_NS);
            pool.head = pool.head.max(recent.last().unwrap_or(inputs.next_id()));
            pool.set_at = graph.attached().end;
            pool.fills = if pool.fills < FILLS_MIN { 0 } else { pool.fills };
            return None;
        }
        if last.is_some_and(|last| last.is_in_transaction) {
            return None;
        }
        pool.first_fill_ns = if pool.fills == 0 { node.at_ns } else { pool.first_fill_ns };
        let may_count = pool.fills + 1 < FILLS_MIN || node.at_ns - pool.first_fill_ns > FILLING_NS_MIN;
        pool.fills += u64::from(pool.open == pool.limit && may_count);
        let first = pool.head.max(inputs.ids().start);
        let waits = |id: &Id| inputs[*id].is_queued;
        pool.head = (first..inputs.next_id()).find(waits).unwrap_or(inputs.next_id());
        let head = pool.head;
        inputs.get(head).filter(|input| freed.is_none_or(|gate| input.at_ns < gate.at_ns))?;
        if pool.fills >= FILLS_MIN {
            let earlier = (inputs.ids().start..head).rev().take(REACH).filter(waits).zip(1..=PLACES_MAX);
            let later = (head..inputs.next_id()).take(REACH).filter(waits).zip(0..=PLACES_MAX);
            self.near.extend(earlier.chain(later).map(|(id, places)| Candidate {
                node: inputs[id].node,
                input: id,
                weight: PLACE_FACTOR.powi(places as i32),
            }));
            (self.queued_for, self.queued_ns) = (node.clues.peer, node.at_ns);
        }
        (pool.head, self.has_served) = (head + 1, true);
        inputs[head].is_answered = true;
        (pool.fills >= FILLS_MIN).then_some(Turn { input: head, shift: pool.shift })
    }

    /// Call it once an output's sources are known.
    pub fn note_sources(&mut self, id: NodeId, sources: &[Source], graph: &mut Graph) {
        if self.has_served {
            graph.nodes[id].origin = id;
        } else {
            graph.nodes[id].origin = self.answer(id, sources, graph).map_or(NONE, |from| graph.nodes[from].origin);
        }
        let node = &graph.nodes[id];
        if let Some(request) = graph.requests.get(node.clues.request).filter(|_| node.clues.is_sure()) {
            self.check_head(node.origin, request.arrival, graph);
            graph.nodes[id].origin = request.arrival;
        }
    }

    /// Strikes out the input that a prompt output answers. Returns the node that it follows.
    fn answer(&mut self, id: NodeId, sources: &[Source], graph: &mut Graph) -> Option<NodeId> {
        let node = &graph.nodes[id];
        let strongest = sources.iter().map(|it| it.timed).fold(SIBLING_DENSITY_MIN, f32::max);
        let is_free = |it: &&Source| match it.best.arc.trigger {
            Trigger::Joined => self.inputs.get(self.input_of(it)).is_some_and(|it| !it.is_answered),
            // A false fan would hide a reply, which stays wrong for much longer.
            _ => it.timed >= strongest,
        };
        let prompt = sources.iter().filter(|it| it.best.arc.bin < WAIT_BIN_MIN).filter(is_free);
        let best = prompt.max_by(|a, b| a.timed.total_cmp(&b.timed));
        if node.class == FAILED_RESPONSE
            && best.is_none_or(|it| !it.best.arc.follows_failure)
            && self.give_up(node, graph)
        {
            return None;
        }
        let input = match best {
            Some(source) if source.best.arc.trigger == Trigger::Joined => self.input_of(source),
            Some(source) if node.message == Message::Call && self.join_fan(id, source.node, graph) => NONE,
            _ => self.inputs.ids().rev().take(REACH).find(|&id| !self.inputs[id].is_answered).unwrap_or(NONE),
        };
        if self.inputs.has(input) {
            self.inputs[input] = Input { is_queued: false, is_answered: true, ..self.inputs[input] };
        }
        best.map(|source| source.node)
    }

    fn input_of(&self, source: &Source) -> Id {
        self.id_of(source.best.input())
    }

    fn id_of(&self, input: u32) -> Id {
        let next = self.inputs.next_id();
        next.saturating_sub(next.wrapping_sub(input))
    }

    /// Returns whether the sibling's fan still has a call out.
    fn join_fan(&mut self, call: NodeId, sibling: NodeId, graph: &mut Graph) -> bool {
        let Node { fan, gate, .. } = graph.nodes[sibling];
        let first = if fan == NONE { sibling } else { fan };
        let out = self.fans.get(&first).map_or(graph.gates[gate].missing.into(), |fan| fan.1);
        if out > 0 {
            self.fans.insert(first, (call, out + 1));
            (graph.nodes[sibling].fan, graph.nodes[call].fan) = (first, first);
        }
        out > 0
    }

    pub fn had_queue(&self, at_ns: i64) -> bool {
        at_ns - self.queued_ns < SECOND_NS
    }

    pub fn tidy(&mut self, graph: &Graph) {
        let first = self.inputs.ids().find(|&id| graph.nodes.has(self.inputs[id].node));
        self.inputs.drop_before(first.unwrap_or(self.inputs.next_id()));
        self.fans.retain(|_, &mut (last, out)| out > 0 && graph.nodes.has(last));
        if self.by_peer.len() > POOLS_MAX {
            self.by_peer.retain(|_, pool| pool.open > 0 && graph.now_ns - pool.full_ns < LIMIT_NS_MAX);
        }
    }
}
