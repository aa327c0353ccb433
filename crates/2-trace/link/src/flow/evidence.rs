//! Shared values, threads and connections. Each is a weight, as strong as it has proved to be in this process.

use std::hash::BuildHasher;

use reqpath_records::Span;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::classes::{MEMORY_OUTPUTS, Traits};
use super::graph::{Clues, Graph, Message, Node, NodeId, PAST, RequestId};
use super::names::Names;
use super::plans::{Class, Method};
use super::ring::NONE;
use crate::share::Share;

/// The weight of any request but the one that a rare value names.
const FALSE_NAME: f32 = 1e-4;
/// The least weight of a predecessor that shares no label with a call's kin.
const STRANGER_MIN: f32 = 1e-3;
/// That of a request on another thread, where requests keep to theirs.
const OTHER_THREAD: f32 = 0.01;
const HANDOVER_MIN: f32 = 1e-6;
/// The counts of what threads have written are halved at this many.
const WRITTEN_MAX: u32 = 2000;
const PAIRS_MAX: usize = 1 << 14;

#[derive(Default)]
pub struct Evidence {
    /// The last output of each thread, and the last call on each connection, by its hash.
    by_thread: FxHashMap<u32, NodeId>,
    by_connection: FxHashMap<u64, NodeId>,
    /// Of each sort of edge: those whose ends have the same thread.
    same_thread: [Share; 4],
    /// For calls and for responses: how many each thread has written lately, and all.
    written: [(FxHashMap<u32, u32>, u32); 2],
    /// Of the calls that named a request while another than their own was the newest: those that named that one.
    hot_values: FxHashMap<(Method, Class), Share>,
}

impl Clues {
    pub fn is_sure(&self) -> bool {
        self.request != NONE && self.doubt <= FALSE_NAME
    }
}

impl Evidence {
    /// For the call that is to be the next node.
    pub fn read(&mut self, call: &Span, names: &Names, graph: &mut Graph) -> Clues {
        let (id, peer) = (graph.nodes.next_id(), FxBuildHasher.hash_one(call.peer));
        let mut clues = Clues { thread: call.thread, peer: peer as u32, family: id, youngest: id, ..Clues::default() };
        let connection = FxBuildHasher.hash_one((peer, call.local));
        clues.connection = connection as u32;
        let last = self.by_connection.insert(connection, id);
        clues.has_dialled = last.is_none();
        if let Some(last) = last.filter(|&last| graph.nodes.has(last)) {
            (clues.reuses, graph.nodes[last].clues.reused_by) = (last, id);
        }
        let shared = call.shares.and_then(|span| names.get(span)).map_or(NONE, |named| named.node);
        match graph.nodes.get(shared) {
            Some(arrival) if arrival.message == Message::Arrival => {
                Clues { naming: 1, request: arrival.clues.request, ..clues }
            }
            Some(earlier) => {
                let family = Some(earlier.clues.family).filter(|&first| graph.nodes.has(first)).unwrap_or(shared);
                Clues {
                    naming: 2,
                    family,
                    kin: std::mem::replace(&mut graph.nodes[family].clues.youngest, id),
                    ..clues
                }
            }
            None => clues,
        }
    }

    /// Sets the weights of an output's clues as it is sent.
    pub fn weigh_clues(&self, graph: &Graph, traits: &Traits, node: &mut Node) {
        // A worker that has connections of its own keeps to them.
        let handover = (8.0 * traits.handovers.leaning_on(1.0, 1.0)).powi(4).clamp(HANDOVER_MIN, 1.0);
        node.clues.handover = if last_user(graph, node).is_some() { handover } else { 1.0 };
        if let Some(request) = graph.requests.get(node.clues.request).filter(|_| !node.is_anchor) {
            // A value that several requests hold names the newest.
            let hot = || {
                self.hot_values.get(&(request.method, node.class)).copied().unwrap_or_default().leaning_on(0.05, 2.0)
            };
            node.clues.doubt += if node.clues.request == node.newest { hot() } else { FALSE_NAME };
        }
    }

    /// Sets how often an output's thread would match by chance. Some threads write only calls, or far more than others.
    pub fn note_thread(&mut self, node: &mut Node) {
        if node.clues.thread == 0 {
            return;
        }
        let (counts, all) = &mut self.written[usize::from(node.message == Message::Call)];
        if *all >= WRITTEN_MAX {
            counts.values_mut().for_each(|count| *count /= 2);
            counts.retain(|_, count| *count > 0);
            *all = counts.values().sum();
        }
        let count = counts.entry(node.clues.thread).or_default();
        (*count, *all) = (*count + 1, *all + 1);
        node.clues.thread_share = (*count as f32 / *all as f32).clamp(0.002, 0.5);
    }

    pub fn note_handover(&self, graph: &Graph, node: &Node, traits: &mut Traits) {
        if let Some(request) = last_user(graph, node) {
            traits.handovers.add_fading(
                1.0,
                f32::from(node.chain != request),
                100.0 + 0.7 * traits.lessons.min(10_000) as f32,
            );
        }
    }

    /// Returns the call that the same thread sent last, unless it has responded since.
    pub fn follow_thread(&mut self, id: NodeId, node: &Node) -> NodeId {
        if node.clues.thread == 0 { NONE } else { self.by_thread.insert(node.clues.thread, id).unwrap_or(NONE) }
    }

    /// What they say of an edge.
    #[inline]
    pub fn factor(&self, graph: &Graph, from: NodeId, to: &Node) -> f32 {
        let (source, Clues { thread, handover, reuses, kin, .. }, mut factor) = (&graph.nodes[from], to.clues, 1.0);
        if thread != 0 && source.clues.thread != 0 {
            let by_chance = to.clues.thread_share;
            let kept = self.same_thread[sort_of(source, to)].leaning_on(0.5, 1.0);
            factor = if thread == source.clues.thread { kept / by_chance } else { (1.0 - kept) / (1.0 - by_chance) };
        }
        if handover < 1.0 && graph.nodes.get(reuses).is_some_and(|last| last.chain != source.chain) {
            factor *= handover;
        }
        if kin != from && graph.nodes.has(kin) {
            let shared =
                graph.labels[from][PAST].iter().map(|it| it.weight.min(graph.labels[kin][PAST].of(it.request)));
            factor *= if from < kin { FALSE_NAME } else { shared.sum::<f32>().clamp(STRANGER_MIN, 1.0) };
        }
        factor
    }

    /// The weight of a request that came on another thread than this one, which sent a call.
    #[inline]
    pub fn other_threads_fit(&self, thread: u32) -> f32 {
        if thread != 0 && self.same_thread[0].leaning_on(1.0, 1.0) > 0.91 { OTHER_THREAD } else { 1.0 }
    }

    pub fn learn_threads(&mut self, from: &Node, to: &Node, belief: f32) {
        // A thread may belong to the connection, whose reuse is weighed already.
        let is_connections = from.clues.connection == to.clues.connection
            && from.clues.thread == to.clues.thread
            && to.message == Message::Call;
        if from.clues.thread != 0 && to.clues.thread != 0 && !is_connections {
            let same = belief * f32::from(from.clues.thread == to.clues.thread);
            self.same_thread[sort_of(from, to)].add_fading(belief, same, MEMORY_OUTPUTS);
        }
    }

    /// For a call whose owner is believed.
    pub fn audit_value(&mut self, graph: &Graph, call: &Node) {
        if let Some(named) = graph.requests.get(call.clues.request).filter(|_| call.owner().0 != call.newest) {
            if self.hot_values.len() > PAIRS_MAX {
                self.hot_values.clear();
            }
            let share = self.hot_values.entry((named.method, call.class)).or_default();
            share.add_fading(1.0, f32::from(call.clues.request == call.newest), MEMORY_OUTPUTS);
        }
    }

    pub fn without_nodes(self) -> Self {
        Evidence { same_thread: self.same_thread, hot_values: self.hot_values, ..Evidence::default() }
    }

    pub fn tidy(&mut self, graph: &Graph) {
        if self.by_connection.len() + self.by_thread.len() > 2 * graph.nodes.ids().len() + 1024 {
            self.by_connection.retain(|_, node| graph.nodes.has(*node));
            self.by_thread.retain(|_, node| graph.nodes.has(*node));
        }
    }
}

/// From an arrival or a call, to a call or a response. Calls may share a connection's thread, and their response have another.
fn sort_of(from: &Node, to: &Node) -> usize {
    usize::from(from.message == Message::Call) + 2 * usize::from(to.message == Message::Response)
}

/// The request that used an output's connection last, if it is still open beside others.
fn last_user(graph: &Graph, node: &Node) -> Option<RequestId> {
    let request = graph.nodes.get(node.clues.reuses).filter(|_| node.guess < 1.0 && node.turn.is_none())?.chain;
    graph.requests.get(request).is_some_and(|it| !it.is_over).then_some(request)
}
