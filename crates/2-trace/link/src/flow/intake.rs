//! Turns spans into nodes and events, in order of when the process read or wrote them.

use std::collections::VecDeque;

use reqpath_records::{Exchange, Kind, SECOND_NS, Span};

use super::graph::{Clues, Gate, Message, NEVER_NS, Node, NodeId, Request, RequestId, Ticket};
use super::plans::{FAILED_RESPONSE, RESPONSE};
use super::ring::NONE;
use super::{Flow, NAMED_MEMORY_CALLS};
use crate::abandoned::is_abandoned;
use crate::bracket::Bracket;
use crate::horizon::Horizon;
use crate::window::{Phase, Slot, Window, clamp_time};

/// A time this far past the watermark comes from a clock step, and is not waited for.
const FUTURE_NS: i64 = 2 * SECOND_NS;

#[derive(Clone, Copy)]
pub enum Event {
    /// A node's message is sent, or arrives.
    Message(NodeId),
    /// The process takes up an arrival, or the reply to a call.
    Input(NodeId),
}

/// A span whose start or end has yet to be taken in.
#[derive(Clone, Copy)]
struct Awaited {
    ticket: Ticket,
    node: NodeId,
    /// The last that has been taken in.
    stage: Option<Stage>,
    is_call: bool,
}

impl Awaited {
    fn new(slot: Slot, window: &Window) -> Self {
        let span = window.span(slot);
        Awaited { ticket: Ticket { slot, id: span.id }, node: NONE, stage: None, is_call: span.kind == Kind::Client }
    }

    /// In a crowd most are, round after round, and their spans are not looked at.
    fn awaits_only_its_end(&self, window: &Window) -> bool {
        self.stage == Some(if self.is_call { Stage::Start } else { Stage::Read })
            && window.id(self.ticket.slot) == self.ticket.id
            && window.phase(self.ticket.slot) == Phase::Open
    }
}

#[derive(Default)]
pub struct Intake {
    awaited: Vec<Awaited>,
    pub events: VecDeque<(i64, Event)>,
    pub last_ns: i64,
    /// The agent says when requests are read, so an open one without that time still waits in its socket.
    pub knows_reads: bool,
    /// It also says when calls are written. The start of the latest call for which it did not, as before its probes are attached.
    knows_writes: bool,
    unprobed_ns: i64,
}

impl Intake {
    pub fn without_nodes(self) -> Self {
        Intake { awaited: Vec::new(), events: VecDeque::new(), last_ns: 0, ..self }
    }

    /// The probes' silence says nothing of such a call. Nor do they see a connection's first exchanges.
    pub fn is_unprobed(&self, call: &Span) -> bool {
        self.knows_writes && call.facts.start_lag_us.is_none() && call.exchange() == Exchange::Call && !call.failed()
    }

    /// A call is shipped once its reply has come, which may be before the process reads that.
    fn is_read_unseen(&self, span: &Span) -> bool {
        let has_reply = span.kind == Kind::Client && span.end_ns.is_some() && !span.lacks_answer();
        self.knows_reads && has_reply && span.facts.end_lag_us.is_none()
    }

    fn would_know_read(&self, request: &Span) -> bool {
        self.knows_reads && request.start_ns > self.unprobed_ns
    }
}

fn lagged(time_ns: i64, lag_us: Option<i32>) -> i64 {
    clamp_time(clamp_time(time_ns) + 1000 * i64::from(lag_us.unwrap_or(0)))
}

/// Inputs are mostly read in order. `reads` has when others came, and how long they waited.
fn lag_among(reads: &[(i64, i32)], came_ns: i64) -> i32 {
    let place = reads.partition_point(|read| read.0 < came_ns);
    let around = &reads[place.saturating_sub(1)..reads.len().min(place + 1)];
    let read_ns = around.iter().map(|&(ns, lag_us)| lagged(ns, Some(lag_us))).min();
    read_ns.map_or(0, |ns| ((ns - clamp_time(came_ns)) / 1000 + 1).clamp(0, i32::MAX.into()) as i32)
}

impl Ticket {
    pub fn span(self, window: &Window) -> Option<&Span> {
        (window.id(self.slot) == self.id).then(|| window.span(self.slot))
    }

    pub fn is_undecided(self, window: &Window) -> bool {
        self.span(window).is_some() && window.is_undecided(self.slot)
    }
}

impl Flow {
    pub(super) fn take_in(&mut self, window: &Window, admitted: &[Slot], horizon: Horizon) {
        let changed = self.intake.awaited.extract_if(.., |it| !it.awaits_only_its_end(window));
        let mut awaited = Vec::from_iter(changed.chain(admitted.iter().map(|&slot| Awaited::new(slot, window))));
        for (at_ns, stage, _, place) in self.due_stages(&mut awaited, window, horizon) {
            let at_ns = at_ns.max(self.intake.last_ns);
            let it = &mut awaited[place];
            let span = window.span(it.ticket.slot);
            self.intake.last_ns = at_ns;
            match (stage, span.kind) {
                (Stage::Start, Kind::Server) => it.node = self.add_arrival(it.ticket, span, at_ns),
                (Stage::Start, Kind::Client) => it.node = self.add_call(it.ticket, span, at_ns),
                (Stage::Read, _) => self.add_input(it.node, at_ns, false),
                (Stage::End, Kind::Client) => self.add_reply(it.node, span, at_ns),
                (Stage::End, Kind::Server) => self.add_response(it.node, span, at_ns),
            }
            it.stage = Some(stage);
        }
        self.intake.awaited.extend(awaited.into_iter().filter(|it| it.stage != Some(Stage::End)));
    }

    /// In order of time, and in one packet of their bytes. Each ends with its place among the awaited.
    fn due_stages(
        &mut self,
        awaited: &mut [Awaited],
        window: &Window,
        horizon: Horizon,
    ) -> Vec<(i64, Stage, u32, usize)> {
        let (mut stages, watermark_ns) = (Vec::with_capacity(3 * awaited.len()), horizon.watermark_ns);
        let requests = awaited.iter().filter_map(|it| it.ticket.span(window)).filter(|it| it.kind == Kind::Server);
        let mut read = requests.filter(|it| it.end_ns.is_some() || it.facts.start_lag_us.is_some()).peekable();
        if read.peek().is_some() {
            self.intake.knows_reads = read.any(|request| request.facts.start_lag_us.is_some());
        }
        let new = awaited.iter().filter(|it| it.node == NONE).filter_map(|it| it.ticket.span(window));
        for call in new.filter(|span| span.kind == Kind::Client) {
            self.intake.knows_writes |= call.facts.start_lag_us.is_some();
            if self.intake.is_unprobed(call) {
                self.intake.unprobed_ns = call.start_ns.min(watermark_ns);
            }
        }
        let spans = || awaited.iter().filter_map(|it| it.ticket.span(window));
        let mut reads = Vec::new();
        if spans().any(|span| self.intake.is_read_unseen(span)) {
            reads.extend(spans().filter_map(|span| match span.kind {
                Kind::Server => Some(span.start_ns).zip(span.facts.start_lag_us),
                Kind::Client => span.end_ns.zip(span.facts.end_lag_us),
            }));
            reads.sort_unstable();
        }
        for (place, it) in awaited.iter_mut().enumerate() {
            let Some(span) = it.ticket.span(window) else {
                it.stage = Some(Stage::End);
                self.cut_request(it.node, watermark_ns);
                continue;
            };
            let mut add = |stage, at_ns| {
                stages.extend((at_ns <= watermark_ns || horizon.is_final).then_some((at_ns, stage, span.seq, place)))
            };
            let (is_call, lag_us) = (span.kind == Kind::Client, span.facts.start_lag_us);
            let near = |at_ns: i64| if at_ns - watermark_ns < FUTURE_NS { at_ns } else { watermark_ns };
            let start_ns = near(lagged(span.start_ns, lag_us.filter(|_| is_call)));
            let (is_open, read_ns) = (window.phase(it.ticket.slot) == Phase::Open, lagged(span.start_ns, lag_us));
            // In a recording, an open request already says when it will be read.
            let read_ns = start_ns.max(if is_open && !horizon.is_final { read_ns } else { near(read_ns) });
            let taken_ns = self.queued.taken_ns(it.ticket);
            let read_ns = taken_ns.filter(|&ns| !is_call && (is_open || ns != NEVER_NS)).unwrap_or(read_ns);
            if it.node == NONE {
                add(Stage::Start, start_ns);
            }
            let is_unread =
                || self.graph.nodes.get(it.node).is_none_or(|node| self.graph.gates[node.gate].at_ns == NEVER_NS);
            if !is_call && is_unread() && (lag_us.is_some() || !is_open || !self.intake.would_know_read(span)) {
                add(Stage::Read, read_ns);
            }
            if !is_open {
                let guess = || span.end_ns.filter(|_| self.intake.is_read_unseen(span)).map(|ns| lag_among(&reads, ns));
                let lag_us = span.facts.end_lag_us.or_else(guess);
                let end_ns = near(span.end_ns.map_or(watermark_ns, |ns| lagged(ns, lag_us)));
                add(Stage::End, taken_ns.filter(|_| is_call).unwrap_or(end_ns).max(read_ns));
            }
        }
        stages.sort_unstable();
        stages
    }

    fn add_node(&mut self, node: Node) -> NodeId {
        let (id, graph) = (self.graph.nodes.next_id(), &mut self.graph);
        let gate = graph.gates.push(Gate { at_ns: NEVER_NS, node: id, missing: 1, ..Gate::default() });
        if node.message != Message::Arrival {
            self.model.classes.count(node.class, node.clues.naming);
        }
        self.intake.events.push_back((node.at_ns, Event::Message(id)));
        graph.nodes.push(Node { gate, ..node })
    }

    fn add_arrival(&mut self, ticket: Ticket, span: &Span, at_ns: i64) -> NodeId {
        let (method, arrival, thread) = (self.model.classes.method_of(span), self.graph.nodes.next_id(), span.thread);
        let request = self.graph.requests.push(Request {
            ticket,
            end_ns: NEVER_NS,
            method,
            thread,
            arrival,
            ..Request::default()
        });
        let clues = Clues { request, thread, ..Clues::default() };
        self.staying.push(request);
        self.families.note_arrival();
        self.names.note(span.id, arrival, Some(span.id));
        self.add_node(Node { ticket, at_ns, clues, is_anchor: true, ..Node::default() })
    }

    fn add_call(&mut self, ticket: Ticket, span: &Span, at_ns: i64) -> NodeId {
        let class = self.model.classes.class_of(span);
        let mut node = Node { ticket, at_ns, message: Message::Call, class, ..Node::default() };
        node.clues = self.evidence.read(span, &self.names, &mut self.graph);
        let goes_on = self.graph.nodes.get(node.clues.reuses).is_some_and(|last| last.is_in_transaction);
        node.is_in_transaction = Bracket::of(span.method).map_or(goes_on, |it| it == Bracket::Begin);
        node.is_unprobed = self.intake.is_unprobed(span);
        let id = self.add_node(node);
        self.observe_call(id, span);
        self.families.note_call(id, &self.graph);
        if self.graph.nodes[id].observed.cause.is_none() {
            self.names.note(span.id, id, None);
        }
        self.note_need(id);
        let is_named = node.clues.naming > 0 || self.graph.nodes[id].is_anchor;
        self.named.add_fading(1.0, is_named.into(), NAMED_MEMORY_CALLS);
        id
    }

    fn add_input(&mut self, node: NodeId, at_ns: i64, failed: bool) {
        if let Some(gate) = self.graph.nodes.get(node).map(|node| node.gate) {
            self.graph.gates[gate] = Gate { at_ns, failed, ..self.graph.gates[gate] };
            self.intake.events.push_back((at_ns, Event::Input(node)));
        }
    }

    fn add_reply(&mut self, call: NodeId, span: &Span, at_ns: i64) {
        if self.graph.nodes.has(call) {
            self.families.note_reply(&self.graph.nodes[call], at_ns);
            self.graph.nodes[call].is_read_guessed =
                self.intake.is_read_unseen(span) || self.queued.taken_ns(self.graph.nodes[call].ticket).is_some();
            self.graph.nodes[call].observed.replied_ns =
                span.end_ns.map_or(at_ns, |ns| lagged(ns, span.facts.end_lag_us));
        }
        self.add_input(call, at_ns, span.failed() || span.end_ns.is_none());
    }

    fn add_response(&mut self, arrival: NodeId, span: &Span, at_ns: i64) {
        let Some(request) = self.cut_request(arrival, at_ns) else { return };
        self.observe_response(request, span);
        // Its end is not the process's doing, and its handler may go on.
        if is_abandoned(span) {
            return self.names.note_ended(span, arrival);
        }
        self.families.note_response(request, &self.graph);
        let (class, ticket) =
            (if span.failed() { FAILED_RESPONSE } else { RESPONSE }, self.graph.requests[request].ticket);
        let clues = Clues { request, thread: span.end_thread, ..Clues::default() };
        let node = Node { ticket, at_ns, message: Message::Response, class, clues, is_anchor: true, ..Node::default() };
        self.graph.requests[request].response = self.add_node(node);
    }

    /// Gives the request of this node its end, if it is an arrival.
    fn cut_request(&mut self, node: NodeId, at_ns: i64) -> Option<RequestId> {
        let request = self.graph.nodes.get(node).filter(|node| node.message == Message::Arrival)?.clues.request;
        self.graph.requests[request].end_ns = at_ns;
        Some(request)
    }

    /// Lets the open requests that arrived before this node arrive again, so that they hold no old nodes.
    pub(super) fn renew_requests(&mut self, before: NodeId, window: &Window) {
        for place in 0..self.intake.awaited.len() {
            let Awaited { ticket, node, .. } = self.intake.awaited[place];
            if let Some(span) = ticket.span(window).filter(|it| it.kind == Kind::Server && (1..before).contains(&node))
            {
                let arrival = self.add_arrival(ticket, span, self.intake.last_ns);
                let Node { gate, clues, .. } = self.graph.nodes[arrival];
                self.graph.gates[gate] =
                    Gate { at_ns: clamp_time(span.start_ns), missing: 0, ..self.graph.gates[gate] };
                (self.intake.awaited[place].node, self.graph.requests[clues.request].is_renewed) = (arrival, true);
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Start,
    /// Of a request.
    Read,
    End,
}
