//! Turns beliefs into links, once waiting would tell no more.

use reqpath_records::{Inference, Parentless, REQUEST_NS_MAX, RunnerUp, SECOND_NS};

use super::Flow;
use super::graph::{Message, NEVER_NS, Node, NodeId, PAST, Request, RequestId};
use super::rating::Ratings;
use super::ring::NONE;
use crate::horizon::Horizon;
use crate::unwanted::{CLAIMED_MAX, Unwanted};
use crate::window::Window;

/// An open request's calls are decided once it is this old, or this many nodes have come since.
const HELD_NS_MAX: i64 = 20 * SECOND_NS;
const HELD_NODES_MAX: NodeId = 1 << 17;
/// A call that nobody wants waits this long for an open request that turns out to need it.
const PATIENCE_NS: i64 = 6 * SECOND_NS;
/// A request that believes less in a call does not get it.
const BELIEF_MIN: f32 = 0.05;
const RUNNER_UP_MIN: f32 = 0.02;

/// A call, and the request that is to have it.
pub struct Link {
    owner: RequestId,
    pub call: NodeId,
    pub belief: f32,
}

impl Flow {
    pub(super) fn decide(&mut self, window: &mut Window, horizon: Horizon) {
        let nodes = self.graph.attached();
        let old = nodes.clone().take_while(|&id| self.graph.nodes[id].at_ns < self.graph.now_ns - HELD_NS_MAX).count();
        let first_young = (nodes.start + old as NodeId).max(nodes.end.saturating_sub(HELD_NODES_MAX));
        let due = Vec::from_iter(self.staying.iter().copied().filter(|&id| self.is_due(id, first_young, horizon)));
        let mut links = Vec::from_iter(self.undecided_calls.iter().filter_map(|&call| {
            let (owner, belief) = self.taker(&self.graph.nodes[call]).filter(|it| due.binary_search(&it.0).is_ok())?;
            Some(Link { owner, call, belief })
        }));
        for &owner in &due {
            let is_own = |node: &Node| node.is_anchor && node.message == Message::Call && node.clues.request == owner;
            let holders = self.graph.list(self.graph.requests[owner].holders);
            let anchors = holders.filter(|&call| self.graph.nodes.get(call).is_some_and(is_own));
            links.extend(anchors.map(|call| Link { owner, call, belief: 1.0 }));
        }
        links.sort_unstable_by_key(|link| (link.owner, link.call));
        links.dedup_by_key(|link| link.call);
        let mut rest = &links[..];
        let own_links = Vec::from_iter(due.iter().map(|&id| {
            let own;
            (own, rest) = rest.split_at(rest.iter().take_while(|link| link.owner == id).count());
            own
        }));
        let first_fragment = window.fragments.len();
        // They are all measured first, so that the first to show a change is rated by it.
        let signs = Vec::from_iter(due.iter().zip(&own_links).map(|(&id, links)| self.measure(id, links)));
        for ((&id, links), signs) in due.iter().zip(own_links).zip(signs) {
            let ratings = self.rate(id, links, signs, window);
            let calls = links.iter().map(|link| self.graph.nodes[link.call].ticket.id);
            self.plain.shapes.check(self.graph.requests[id].ticket.id, calls, &ratings.links, ratings.whole);
            if self.graph.requests[id].ticket.is_undecided(window) {
                self.send_off(id, links, ratings, window, horizon);
            }
            self.note_coverage(id, links);
            self.families.note_leaving(id, &self.graph);
            self.end_request(id);
            self.graph.requests[id].has_left = true;
        }
        self.staying.retain(|&id| !self.graph.requests[id].has_left);
        self.doubt_beside_unwanted(window, first_fragment);
        self.release_lone_calls(window, first_young, horizon);
        if first_young > nodes.start {
            self.renew_requests(first_young, window);
        }
    }

    fn is_due(&self, id: RequestId, first_young: NodeId, horizon: Horizon) -> bool {
        let (graph, request) = (&self.graph, &self.graph.requests[id]);
        let is_plain = |node: &Node| node.is_settled || node.observed.cause.is_some() && node.is_anchor;
        let is_obvious = || {
            let mut holders = graph.list(request.holders).filter_map(|node| graph.nodes.get(node));
            (self.is_observed() || graph.nodes.get(request.response).is_some_and(is_plain)) && holders.all(is_plain)
        };
        let has_waited = || request.end_ns != NEVER_NS && horizon.is_due(request.end_ns);
        horizon.is_final || request.arrival < first_young || request.is_over && is_obvious() || has_waited()
    }

    /// The likeliest of the requests that can still take a call, with its belief.
    fn taker(&self, call: &Node) -> Option<(RequestId, f32)> {
        let stays = |owner: &(RequestId, f32)| self.graph.requests.get(owner.0).is_some_and(|it| !it.has_left);
        let is_prompt =
            || self.graph.edges_of(call, PAST).any(|(_, edge)| edge.belief > 0.9 && self.weakness(edge) < -1.0);
        // Probes miss some responses. A shared value then stands in for the claim.
        let lacks_claim = |id| call.clues.request == id && !self.graph.requests[id].has_claimed;
        // No response claims a chain that ends in a queue.
        let is_kept = !call.is_anchor
            && !self.pools.had_queue(call.at_ns)
            && self.model.classes[call.class].audit.keeps(is_prompt);
        let is_taken = |owner: &(RequestId, f32)| {
            (!is_kept || lacks_claim(owner.0)) && owner.1 > BELIEF_MIN.max(call.verdict.background)
        };
        self.families.taker(call, call.verdict.owners.into_iter().find(stays).filter(is_taken), &self.graph)
    }

    fn send_off(&self, id: RequestId, links: &[Link], ratings: Ratings, window: &mut Window, horizon: Horizon) {
        let Request { ticket, end_ns, .. } = self.graph.requests[id];
        for (&Link { call, belief, .. }, confidence) in links.iter().zip(ratings.links) {
            let call = &self.graph.nodes[call];
            let rivals = call.verdict.owners.iter().filter(|rival| rival.0 != id && rival.1 >= RUNNER_UP_MIN);
            let scale = (confidence / belief).min((1.0 - confidence) / (1.0 - belief).max(RUNNER_UP_MIN)).min(1.0);
            let runner_up = |&(rival, belief): &(RequestId, f32)| {
                Some(RunnerUp {
                    parent: self.graph.requests.get(rival)?.ticket.id,
                    confidence: confidence.min(scale * belief),
                })
            };
            if call.ticket.is_undecided(window) {
                window.link(
                    call.ticket.slot,
                    ticket.slot,
                    Inference { confidence, runners_up: rivals.filter_map(runner_up).collect() },
                );
                window.forget(call.ticket.slot);
            }
        }
        if end_ns != NEVER_NS {
            window.release(ticket.slot, ratings.whole.min(window.least_confidence(ticket.slot)));
            window.forget(ticket.slot);
        } else if horizon.watermark_ns.saturating_sub(window.span(ticket.slot).start_ns) > REQUEST_NS_MAX {
            window.abandon_calls(ticket.slot);
        }
    }

    fn doubt_beside_unwanted(&self, window: &mut Window, first_fragment: usize) {
        let calls = self.undecided_calls.iter().rev().map(|&id| &self.graph.nodes[id]);
        let is_placed =
            |call: &Node| call.observed.cause.is_some() || self.model.classes[call.class].audit.awaits_claims();
        let claimed = |call: &Node| call.verdict.claimed();
        for call in calls.clone() {
            if call.ticket.is_undecided(window) {
                window.note_wanted(call.ticket.slot, if is_placed(call) { 1.0 } else { claimed(call) });
                let awaits_claim = is_placed(call) && call.observed.cause.is_none();
                window.note_awaited_claim(call.ticket.slot, awaits_claim.then(|| claimed(call)));
            }
        }
        let is_loose = |call: &&Node| {
            !is_placed(call)
                && call.ticket.is_undecided(window)
                && call.owner().1 < CLAIMED_MAX
                && !(self.is_background_work(call) && (self.proves_background_work(call.class) || self.goes_on(call)))
        };
        let unwanted =
            Unwanted::among(calls.filter(is_loose).map(|it| (it.ticket.slot, it.class, claimed(it))), window);
        unwanted.doubt_requests(
            window,
            first_fragment,
            NEVER_NS,
            |_| 0.0,
            |method, class| {
                self.model.classes.methods.get(&method).map_or(0.0, |&it| self.model.plans.calls_per_request(it, class))
            },
        );
    }

    fn release_lone_calls(&mut self, window: &mut Window, first_young: NodeId, horizon: Horizon) {
        let first_wanted = self.oldest_arrival().max(first_young);
        let mut calls = std::mem::take(&mut self.undecided_calls);
        calls.retain(|&id| {
            // From here on it is found among its request's holders.
            if self.graph.nodes[id].is_anchor && self.taker(&self.graph.nodes[id]).is_some() {
                return false;
            }
            let stays = self.hold_or_release(id, id >= first_wanted, window, horizon);
            let call = &self.graph.nodes[id];
            if !stays && call.observed.cause.is_none() && call.verdict.background < 0.5 {
                self.model.classes[call.class].audit.note_unnamed(false);
            }
            stays
        });
        self.undecided_calls = calls;
    }

    /// Returns whether the call stays. It `may_be_wanted` if a request that is older has yet to leave.
    fn hold_or_release(&mut self, id: NodeId, may_be_wanted: bool, window: &mut Window, horizon: Horizon) -> bool {
        let call = &self.graph.nodes[id];
        let (ticket, audit) = (call.ticket, &self.model.classes[call.class].audit);
        if !ticket.is_undecided(window) {
            return false;
        }
        let is_background = window.tally.has_turned_over() && self.is_background_work(call);
        let cause = call.observed.cause.filter(|_| call.clues.request == NONE);
        let idle_ns = horizon.watermark_ns.saturating_sub(self.graph.gates[call.gate].at_ns);
        let is_unwanted = idle_ns > PATIENCE_NS && !audit.awaits_claims() && self.taker(call).is_none();
        let (class, at_ns) = (call.class, call.at_ns);
        match cause {
            Some(cause) => {
                let inference = Inference { confidence: 1.0 - audit.error(), runners_up: Box::default() };
                let arrival = self.names.get(cause).and_then(|named| self.graph.nodes.get(named.node));
                match arrival.map(|it| it.ticket).filter(|it| it.id == cause && it.is_undecided(window)) {
                    Some(request) => window.link(ticket.slot, request.slot, inference),
                    None => window.detach(ticket.slot, cause, inference),
                }
            }
            None if may_be_wanted && !is_unwanted => return true,
            None if is_background => {
                window.leave_unlinked(ticket.slot, Parentless::Background);
                self.model.classes[call.class].jobs += 1;
                self.graph.nodes[id].is_job = true;
            }
            None => {
                window.leave_unlinked(ticket.slot, Parentless::NotFound);
                self.rater.note_lost_call(call.class);
                self.note_covered_call(id, 0.0);
            }
        }
        if cause.is_none() {
            self.model.classes[class].lone_ns = Some(at_ns);
        }
        window.forget(ticket.slot);
        false
    }

    fn goes_on(&self, call: &Node) -> bool {
        self.graph.edges_of(call, PAST).any(|(_, it)| it.belief > 0.5 && self.graph.nodes[it.ends[PAST]].is_job)
    }

    fn is_background_work(&self, call: &Node) -> bool {
        let classes = &self.model.classes;
        let is_shown = || self.shows_background_work(call.class) || self.goes_on(call);
        let is_missed = call.is_unprobed && classes[call.class].origins.leaning_on(0.0, 1.0) < 0.5;
        call.verdict.background > 0.5
            && !is_missed
            && is_shown()
            && (self.rater.is_understood() || classes.is_rare(call.class))
    }

    pub(super) fn oldest_arrival(&self) -> NodeId {
        self.staying.first().map_or(NodeId::MAX, |&request| self.graph.requests[request].arrival)
    }
}
