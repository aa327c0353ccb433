//! One process's recent messages, and the edges along which each may follow another.

use std::iter::successors;
use std::ops::Range;

use reqpath_records::SpanId;

use super::labels::Labels;
use super::observed::Observation;
use super::plans::{Class, ClassSet, Method, StateId, Trigger};
use super::pools::Turn;
use super::ring::{ID_MAX, Id, NONE, Ring};
use crate::share::Share;
use crate::window::Slot;

/// Nodes and requests are numbered in order of time.
pub type NodeId = Id;
pub type RequestId = Id;
pub type EdgeId = Id;
pub type GateId = Id;
/// The head of a linked list in `Graph::cells`.
pub type ListId = Id;

/// The two sides of a node.
pub const PAST: usize = 0;
pub const FUTURE: usize = 1;
/// A change that always gets a node its update.
pub const STALE: f32 = 1.0;
/// The end of what is still open.
pub const NEVER_NS: i64 = i64::MAX;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Message {
    #[default]
    Arrival,
    Call,
    Response,
}

/// Time as the process feels it. The counts wrap.
#[derive(Clone, Copy, Default)]
pub struct Clock {
    pub inputs: u32,
    pub outputs: u32,
    pub responses: u32,
}

/// A span in the window. Its slot may have been used again if another engine decides.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub slot: Slot,
    pub id: SpanId,
}

impl Default for Ticket {
    fn default() -> Self {
        Ticket { slot: 0, id: SpanId(0) }
    }
}

/// What a message says of its request, apart from its time.
#[derive(Clone, Copy, Default)]
pub struct Clues {
    /// Its own request, or the one that it names; and the weight of any other.
    pub request: RequestId,
    pub doubt: f32,
    /// The latest earlier call that evidence ties it to; the first of that family; and, in the first, the latest.
    pub kin: NodeId,
    pub family: NodeId,
    pub youngest: NodeId,
    /// See `Output::naming`.
    pub naming: u8,
    pub thread: u32,
    /// The share of like outputs that its thread writes.
    pub thread_share: f32,
    /// Hashes.
    pub peer: u32,
    pub connection: u32,
    /// The calls before and after it on its connection.
    pub reuses: NodeId,
    pub reused_by: NodeId,
    /// It is the first on its connection, and may have waited for the handshake.
    pub has_dialled: bool,
    /// The weight of taking that connection over from another open request.
    pub handover: f32,
}

/// A node's place among those that may send the next output.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// The one of its entries in the frontier that counts, or zero.
    pub turn: u64,
    pub classes: ClassSet,
    /// How often a younger input has been served first.
    pub overtaken: u8,
    /// It surely has its successor.
    pub is_spent: bool,
    /// The weight of its having a successor already; of one that is not among its edges; and of all that may follow.
    pub used: f32,
    pub leak: f32,
    pub total: f32,
}

/// Whose a node is believed to be.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    /// The likeliest requests, best first, with their probabilities.
    pub owners: [(RequestId, f32); 3],
    pub background: f32,
}

impl Verdict {
    /// The belief that one of the likeliest requests has it.
    pub fn claimed(&self) -> f32 {
        self.owners.iter().map(|it| it.1).sum::<f32>().min(1.0)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Node {
    pub ticket: Ticket,
    pub at_ns: i64,
    pub message: Message,
    pub class: Class,
    pub clues: Clues,
    pub observed: Observation,
    /// Probes watch its process, but did not see it.
    pub is_unprobed: bool,
    /// It was shipped before its reply was read.
    pub is_read_guessed: bool,
    /// Its request is known, so that no belief passes through it: an arrival, a response, or a call that was observed.
    pub is_anchor: bool,
    /// Opens when it returns, or at once for an arrival.
    pub gate: GateId,
    pub first_stance: Id,
    pub stances: u8,
    /// By side: the head of its list of edges.
    pub edges: [EdgeId; 2],
    pub standing: Standing,
    pub verdict: Verdict,
    /// What the past alone said.
    pub first_owner: (RequestId, f32),
    /// The past left no doubt of its owner, so propagation passes it by unless something contradicts that.
    pub is_settled: bool,
    /// It has left as background work.
    pub is_job: bool,
    /// It came long after any input, while requests were waiting with no call out.
    pub is_unprompted: bool,
    /// The request that its likeliest predecessors lead back to.
    pub chain: RequestId,
    /// The input that it likely answers, or zero.
    pub input: u32,
    /// The digest of the surroundings by which its edges were last weighed, or zero.
    pub surroundings: u32,
    /// A bit for each request, modulo 32, to which a bridge has been tried.
    pub bridged: u32,
    /// Whether it is learned from, and how much it says about plans: little in a crowd.
    pub teaches: bool,
    pub clarity: f32,
    /// The chance that two draws by the past alone would give it different predecessors.
    pub ambiguity: f32,
    /// The share that other requests' nodes have in it by plans and gaps alone. An order may be learned that is not there.
    pub contested: f32,
    // The rest are as of when it was sent.
    pub sent: Clock,
    pub newest: RequestId,
    /// One over the number of open requests.
    pub guess: f32,
    /// The input that most likely set it off, or the call that it is a sibling of.
    pub prompt: u32,
    /// It shares its packet with other calls.
    pub is_pipelined: bool,
    /// Its request keeps the connection afterwards.
    pub is_in_transaction: bool,
    /// If it left a full pool's queue.
    pub turn: Option<Turn>,
    /// The arrival or the queued call that timing alone leads back to.
    pub origin: NodeId,
    /// The first of the calls that it seems to run beside.
    pub fan: NodeId,
}

impl Node {
    #[inline]
    pub fn stance_ids(&self) -> Range<Id> {
        self.first_stance..self.first_stance + Id::from(self.stances)
    }

    #[inline]
    pub fn owner(&self) -> (RequestId, f32) {
        self.verdict.owners[0]
    }
}

/// Where in its plan a request would be at a node, and what it would wait for.
#[derive(Clone, Copy, Default)]
pub struct Stance {
    pub state: StateId,
    pub gate: GateId,
    /// From the past: the weight of requests that have no label here, of all, and of those that can still go on.
    pub unknown: f32,
    pub mass: f32,
    pub live: f32,
    /// From the future, for any request: the weight of chains that break off, and of those that are still under way.
    pub lost: f32,
    pub open: f32,
    /// The weight of having no predecessor among the edges.
    pub inflow: f32,
    /// Its node's.
    pub guess: f32,
}

/// That an output is the next of the same request after another node. It is one cache line, and propagation needs nothing of its nodes.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Edge {
    /// By side: its node there, and that one's first stance.
    pub ends: [NodeId; 2],
    pub first_stances: [Id; 2],
    /// By the side of a node that it is on: that node's next edge, and one over the weight of the alternatives at the far end.
    pub next: [EdgeId; 2],
    pub messages: [f32; 2],
    pub first_arc: Id,
    pub arcs: u8,
    pub belief: f32,
    /// Its weight, times the agreement of the labels at its ends.
    pub flow: f32,
    /// The input that triggers it, or zero; and the factor for how that fits its neighbours' inputs.
    pub input: u32,
    pub lag: f32,
    /// By side: the factor from the next call in its packet.
    pub in_packet: [f32; 2],
}

impl Edge {
    #[inline]
    pub fn arc_ids(&self) -> Range<Id> {
        self.first_arc..self.first_arc + Id::from(self.arcs)
    }

    /// What its arcs' weights are to be multiplied by.
    #[inline]
    pub fn factor(&self) -> f32 {
        self.lag * self.in_packet[PAST] * self.in_packet[FUTURE]
    }

    /// Of an arc's end.
    #[inline]
    pub fn stance_id(&self, arc: Arc, side: usize) -> Id {
        self.first_stances[side] + Id::from(arc.stances[side])
    }
}

/// An edge, for one stance at each end.
#[derive(Clone, Copy, Default)]
pub struct Arc {
    /// By side.
    pub stances: [u8; 2],
    pub trigger: Trigger,
    pub follows_failure: bool,
    /// Its gap was spent waiting for a connection.
    pub has_queued: bool,
    pub bin: u8,
    pub weight: f32,
}

/// An arrival, the return of a call, or the later of two gates whose times were not yet known.
#[derive(Clone, Copy, Default)]
pub struct Gate {
    pub at_ns: i64,
    /// The arrival or call that opens it.
    pub node: NodeId,
    /// Other nodes, and other gates.
    pub waiting_nodes: ListId,
    pub waiting_gates: ListId,
    pub opened: Clock,
    /// How many events it still waits for.
    pub missing: u8,
    pub failed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Request {
    pub ticket: Ticket,
    pub end_ns: i64,
    pub method: Method,
    pub thread: u32,
    pub arrival: NodeId,
    pub response: NodeId,
    /// The nodes that may be its own, latest first.
    pub holders: ListId,
    /// Its latest call that was named beyond doubt.
    pub last_named: NodeId,
    /// Its response has named a call.
    pub has_claimed: bool,
    /// It can send no more.
    pub is_over: bool,
    pub has_left: bool,
    /// It is the rest of a long request, whose earlier calls have been decided.
    pub is_renewed: bool,
}

#[derive(Default)]
pub struct Graph {
    pub nodes: Ring<Node>,
    /// For each node that has its edges, by side: its labels, and how much has changed since they were summed.
    pub labels: Ring<[Labels; 2]>,
    pub stale: Ring<[f32; 2]>,
    pub stances: Ring<Stance>,
    pub edges: Ring<Edge>,
    pub arcs: Ring<Arc>,
    pub gates: Ring<Gate>,
    pub requests: Ring<Request>,
    /// Each is an item, and the rest of its list.
    pub cells: Ring<(Id, ListId)>,
    /// Of the last event that has been followed.
    pub now_ns: i64,
    pub clock: Clock,
    /// Of the neighbours in a packet that both name a request: those that differ.
    pub strangers: Share,
    /// Where the rings stood after each round. Nothing from a mark's node on needs anything from before it.
    marks: std::collections::VecDeque<[Id; 6]>,
}

impl Graph {
    /// An empty one, whose nodes follow these.
    pub fn successor(&self) -> Self {
        let first = self.nodes.next_id();
        Graph { nodes: Ring::from(first), labels: Ring::from(first), stale: Ring::from(first), ..Graph::default() }
    }

    pub fn is_out_of_ids(&self) -> bool {
        [self.nodes.next_id(), self.stances.next_id(), self.arcs.next_id(), self.gates.next_id(), self.cells.next_id()]
            .iter()
            .any(|&id| id > ID_MAX)
    }

    /// The nodes that have been given their edges.
    #[inline]
    pub fn attached(&self) -> Range<NodeId> {
        self.labels.ids()
    }

    #[inline]
    pub fn stance(&self, node: &Node, place: impl Into<usize>) -> &Stance {
        &self.stances[node.first_stance + place.into() as Id]
    }

    #[inline(always)]
    pub fn edges_of(&self, node: &Node, side: usize) -> impl Iterator<Item = (EdgeId, &Edge)> + Clone + use<'_> {
        let (mut next, first) = (node.edges[side], self.nodes.ids().start);
        std::iter::from_fn(move || {
            while next != NONE {
                let (id, edge) = (next, &self.edges[next]);
                next = edge.next[side];
                if side == FUTURE || edge.ends[PAST] >= first {
                    return Some((id, edge));
                }
            }
            None
        })
    }

    /// Its arcs are those from its first on.
    #[inline(always)]
    pub fn add_edge(&mut self, edge: Edge) {
        let (id, arcs) = (self.edges.next_id(), (self.arcs.next_id() - edge.first_arc) as u8);
        let mut enter = |side: usize| {
            let node = &mut self.nodes[edge.ends[side]];
            (node.first_stance, std::mem::replace(&mut node.edges[1 - side], id))
        };
        let (source, target) = (enter(PAST), enter(FUTURE));
        let (first_stances, next) = ([source.0, target.0], [target.1, source.1]);
        self.edges.push(Edge { next, arcs, first_stances, ..edge });
    }

    pub fn list(&self, head: ListId) -> impl Iterator<Item = Id> {
        successors(self.cells.get(head), |cell| self.cells.get(cell.1)).map(|cell| cell.0)
    }

    pub fn add_holder(&mut self, request: RequestId, node: NodeId) {
        let holders = self.requests[request].holders;
        if self.list(holders).next() != Some(node) {
            self.requests[request].holders = self.cells.push((node, holders));
        }
    }

    /// Drops the whole rounds that lie before this node.
    pub fn trim(&mut self, needed: NodeId) {
        let next = self.attached().end;
        let gate = self.nodes.get(next).map_or(self.gates.next_id(), |node| node.gate);
        self.marks.pop_back_if(|mark| mark[0] == next);
        self.marks.push_back([
            next,
            self.stances.next_id(),
            self.edges.next_id(),
            self.arcs.next_id(),
            self.cells.next_id(),
            gate,
        ]);
        while let Some([node, stance, edge, arc, cell, gate]) = self.marks.pop_front_if(|mark| mark[0] <= needed) {
            self.nodes.drop_before(node);
            self.labels.drop_before(node);
            self.stale.drop_before(node);
            self.stances.drop_before(stance);
            self.edges.drop_before(edge);
            self.arcs.drop_before(arc);
            self.cells.drop_before(cell);
            self.gates.drop_before(gate);
        }
        let first = self.requests.ids().find(|&id| self.nodes.has(self.requests[id].arrival));
        self.requests.drop_before(first.unwrap_or(self.requests.next_id()));
    }
}
