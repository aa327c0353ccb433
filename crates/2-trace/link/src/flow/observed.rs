//! Parents that an agent observed, and their audit.
//!
//! An observation says "the same request as that span". If it leads to a request, the call becomes an anchor, which needs no
//! search. If not, the calls form a group, whose request timing must find unless a response names the group too.
//!
//! A wrong rule is confidently wrong, and timing may be no better, so the audit uses a hard constraint. A call that was
//! given to the wrong request often outlives it. So does one that was not awaited, but then nothing reacts to its reply.
//! This only lowers confidences. A rule is given up when timing has better answers, which the crate's `audit` finds out.

use reqpath_records::{Kin, Kind, Rule, Span, SpanId};

use super::Flow;
use super::classes::Traits;
use super::decide::Link;
use super::graph::{Message, Node, NodeId, PAST, RequestId, STALE};
use super::ring::NONE;
use crate::share::Share;

/// The share of wrong observations that is assumed at first, and how many chances to be caught that counts as.
const ERROR_PRIOR: (f32, f32) = (0.002, 10.0);
const ERROR_MIN: f32 = 2e-4;
const MEMORY_REQUESTS: f32 = 100.0;
const MEMORY_CALLS: f32 = 300.0;
const WEAKNESS_MAX: f32 = -1.5;
const TESTED_CALLS_MIN: f32 = 70.0;
/// A rule that errs takes the rest of a chain with it, so a long request is not much likelier to be wrong than a short one.
const INDEPENDENT_LINKS_MAX: usize = 8;
const MEMORY_CLAIMS: f32 = 50.0;
const ALWAYS_CLAIMED_MIN: f32 = 0.85;
const CLAIMED_SHARE_MIN: f32 = 0.6;
const MEMORY_CHANCES: f32 = 300.0;
/// Chance puts an output with no trigger right after fewer of the replies.
const REACTED_SHARE_MIN: f32 = 0.35;
/// An output has a trigger of its own if that is among the last so many inputs.
const RECENT_INPUTS: u32 = 4;

/// What was observed of one call.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    /// Its request, which may have left.
    pub cause: Option<SpanId>,
    request: RequestId,
    /// Its agent has followed its task beyond the response, so that it outlives its request proves nothing.
    is_left_over: bool,
    /// When its reply came. The time at which that was read may be a guess, which proves nothing against a rule.
    pub replied_ns: i64,
    /// While that is not known: the first call of its group, the one before it, and in the first the last.
    first: NodeId,
    previous: NodeId,
    last: NodeId,
}

impl Observation {
    pub fn is_grouped(&self) -> bool {
        self.previous != NONE
    }
}

/// For one class of calls.
#[derive(Clone, Default)]
pub struct Audit {
    /// How many would have outlived a request chosen at random, and how many outlived theirs.
    caught: Share,
    /// For each call: the chance of the first.
    exposure: Share,
    /// Of those that outlived theirs: those that were reacted to.
    reacted: Share,
    /// Of those that named no request: those that a response has claimed.
    claimed: Share,
}

impl Audit {
    /// The share of observations that are wrong.
    pub fn error(&self) -> f32 {
        let is_chance = self.reacted.leaning_on(0.0, 2.0) < REACTED_SHARE_MIN;
        let caught = Share { part: if is_chance { 0.0 } else { self.caught.part }, ..self.caught };
        caught.leaning_on(ERROR_PRIOR.0, ERROR_PRIOR.1).clamp(ERROR_MIN, 1.0)
    }

    /// For one that the graph does not see.
    pub fn note_usual_call(&mut self) {
        self.caught.add_fading(self.exposure.leaning_on(0.0, 1.0), 0.0, MEMORY_CHANCES);
    }

    pub fn note_unnamed(&mut self, was_claimed: bool) {
        self.claimed.add_fading(1.0, was_claimed.into(), MEMORY_CLAIMS);
    }

    /// Whether a call that names no request is kept for the response that will claim it.
    pub fn awaits_claims(&self) -> bool {
        self.claimed.leaning_on(0.0, 1.0) > CLAIMED_SHARE_MIN
    }

    /// The same, unless timing plainly places the call and claims are sometimes missing.
    pub fn keeps(&self, is_placed: impl FnOnce() -> bool) -> bool {
        self.awaits_claims() && (self.claimed.leaning_on(0.0, 1.0) > ALWAYS_CLAIMED_MIN || !is_placed())
    }
}

/// How much of a process is observed. A rule must prove itself first, so only the requests since its first link count.
#[derive(Default)]
pub struct Coverage {
    since_ns: Option<i64>,
    /// Of the requests' calls: those that were observed.
    calls: Share,
    /// For each request: the other calls that are expected to have gone astray.
    strays: Share,
    /// For a sample of the observed calls: how badly timing explains them.
    weakness: Share,
}

impl Coverage {
    pub fn covers(&self, at_ns: i64) -> bool {
        self.since_ns.is_some_and(|since_ns| since_ns <= at_ns)
    }

    pub fn share(&self) -> f32 {
        self.calls.leaning_on(self.since_ns.is_some().into(), 1.0)
    }

    pub fn note_weakness(&mut self, weakness: f32) {
        self.weakness.add_fading(1.0, weakness, MEMORY_CALLS);
    }

    /// Whether the observed chains fit the times clearly better than chance would.
    pub fn is_borne_out(&self) -> bool {
        self.weakness.leaning_on(4.0 * WEAKNESS_MAX, 10.0) < WEAKNESS_MAX
    }

    /// Whether enough chains have been seen to tell that.
    pub fn is_tested(&self) -> bool {
        self.weakness.all > TESTED_CALLS_MIN
    }

    pub fn note_call(&mut self, traits: &mut Traits, is_observed: bool) {
        for calls in [&mut self.calls, &mut traits.observed] {
            calls.add_fading(1.0, is_observed.into(), MEMORY_CALLS);
        }
    }

    pub fn note_request(&mut self) {
        self.strays.add_fading(1.0, 0.0, MEMORY_REQUESTS);
    }

    /// The chance that a request has just its own calls, if all its links were observed and none is rated under `least`.
    pub fn rate_request(&self, least: f32, links: usize, missed_calls: f32) -> f32 {
        least.powi(links.min(INDEPENDENT_LINKS_MAX) as i32) * (-missed_calls - self.strays.leaning_on(0.0, 1.0)).exp()
    }
}

impl Flow {
    /// For a request that leaves with these links.
    pub(super) fn note_coverage(&mut self, request: RequestId, links: &[Link]) {
        if self.coverage.covers(self.graph.nodes[self.graph.requests[request].arrival].at_ns) {
            self.coverage.note_request();
            links.iter().for_each(|link| self.note_covered_call(link.call, link.belief));
        }
    }

    /// For a call that is no background work, with the belief in its link.
    pub(super) fn note_covered_call(&mut self, call: NodeId, belief: f32) {
        let Node { at_ns, class, is_anchor, .. } = self.graph.nodes[call];
        self.model.classes[class].jobs = 0;
        if self.coverage.covers(at_ns) {
            self.coverage.strays.add(0.0, 1.0 - belief);
            self.coverage.note_call(&mut self.model.classes[class], is_anchor);
        }
    }

    pub(super) fn observe_call(&mut self, id: NodeId, call: &Span) {
        let Some(other) = call.facts.observed.filter(|&other| other != call.id && !self.is_blind) else { return };
        if let Some(cause) = self.names.request_of(call) {
            self.graph.nodes[id].observed.is_left_over =
                call.facts.observed_as == Some(Kin::Answered) && call.facts.observed_by != Some(Rule::LastRead);
            return self.give_cause(id, cause);
        }
        let nodes = &mut self.graph.nodes;
        match self.names.get(other).map(|named| named.node).filter(|&node| nodes.has(node)) {
            Some(node) => {
                let first = Some(nodes[node].observed.first).filter(|&first| nodes.has(first)).unwrap_or(node);
                let previous = std::mem::replace(&mut nodes[first].observed.last, id).max(first);
                nodes[id].observed = Observation { first, previous, ..Observation::default() };
                // A task's calls are claimed in the end, which may be too late to learn that.
                for member in [first, id].into_iter().filter(|_| call.facts.observed_by == Some(Rule::Context)) {
                    self.model.classes[nodes[member].class].audit.note_unnamed(true);
                }
                nodes[id].clues.kin = previous;
            }
            // This call stands in for the one that was lost, or has left.
            None => self.names.note(other, id, None),
        }
    }

    /// A request may leave the window at once while no call is out, and still be named by a later one.
    pub(super) fn note_bypassed(&mut self, finished: &[&Span]) {
        if finished.iter().all(|span| span.kind == Kind::Server) {
            for request in finished {
                if self.names.get(request.id).is_none() {
                    self.names.note_ended(request, self.graph.nodes.next_id());
                }
            }
        }
    }

    pub(super) fn observe_response(&mut self, request: RequestId, span: &Span) {
        let claimed = span.facts.observed.filter(|_| !self.is_blind);
        self.graph.requests[request].has_claimed = claimed.is_some();
        let named = claimed.and_then(|call| self.names.get(call)).filter(|named| named.request.is_none());
        let nodes = &self.graph.nodes;
        let Some(node) = named.map(|named| named.node).filter(|&node| nodes.has(node)) else { return };
        let first = Some(nodes[node].observed.first).filter(|&first| nodes.has(first)).unwrap_or(node);
        let mut member = nodes[first].observed.last.max(first);
        while member > self.graph.requests[request].arrival {
            self.give_cause(member, span.id);
            self.model.classes[self.graph.nodes[member].class].audit.note_unnamed(true);
            member = self.graph.nodes[member].observed.previous;
        }
    }

    fn give_cause(&mut self, id: NodeId, cause: SpanId) {
        let graph = &mut self.graph;
        let arrival = self.names.get(cause).and_then(|named| graph.nodes.get(named.node));
        let request = arrival
            .filter(|it| it.message == Message::Arrival && it.ticket.id == cause)
            .map_or(NONE, |it| it.clues.request);
        let node = &mut graph.nodes[id];
        // The clock may have been set back.
        let now_ns = self.intake.last_ns;
        self.coverage.since_ns = Some(self.coverage.since_ns.map_or(now_ns, |since_ns| since_ns.min(now_ns)));
        (node.observed.cause, node.observed.request) = (Some(cause), request);
        self.names.note(node.ticket.id, id, Some(cause));
        if request != NONE {
            (node.clues.request, node.clues.doubt, node.is_anchor) = (request, 0.0, true);
            if graph.labels.has(id) {
                graph.anchor(id, request);
                graph.stale[id] = [STALE; 2];
            }
        }
    }

    /// Call it as an input is taken up.
    pub(super) fn audit_input(&mut self, id: NodeId) {
        self.close_audit(false);
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        if let Some(cause) = node.observed.cause.filter(|_| !node.observed.is_left_over) {
            let responses = graph.clock.responses.wrapping_sub(node.sent.responses) as f32 * node.guess;
            let (audit, exposure) = (&mut self.model.classes[node.class].audit, responses / (1.0 + responses));
            audit.caught.add_fading(exposure, 0.0, MEMORY_CHANCES);
            audit.exposure.add_fading(1.0, exposure, MEMORY_CALLS);
            let has_outlived = graph
                .requests
                .get(node.observed.request)
                .is_none_or(|request| request.is_over && request.end_ns < node.observed.replied_ns);
            // The handler of a request that was given up goes on as before.
            self.suspect = (has_outlived && !self.names.is_abandoned(cause)).then_some((id, node.class));
        }
    }

    /// Call it once an output has its edges.
    pub(super) fn audit_output(&mut self, id: NodeId) {
        let Some((suspect, _)) = self.suspect else { return };
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        let is_recent = |input: u32| input == 0 || graph.clock.inputs.wrapping_sub(input) < RECENT_INPUTS;
        let others = graph.edges_of(node, PAST).filter(|(_, edge)| edge.ends[PAST] != suspect && is_recent(edge.input));
        let has_trigger = others.map(|(_, edge)| edge.belief).sum::<f32>() > 0.5;
        // Work that goes on after its response reacts to its own replies.
        let goes_on = graph.nodes.get(suspect).is_some_and(|it| it.observed.cause == node.observed.cause);
        // Such work begins with no trigger.
        let is_late = node.observed.cause.is_some() && !node.is_anchor;
        self.close_audit(!has_trigger && !goes_on && !is_late);
    }

    fn close_audit(&mut self, was_reacted_to: bool) {
        let Some((_, class)) = self.suspect.take() else { return };
        let audit = &mut self.model.classes[class].audit;
        audit.reacted.add_fading(1.0, was_reacted_to.into(), MEMORY_CHANCES);
        audit.caught.add(0.0, 1.0);
    }
}
