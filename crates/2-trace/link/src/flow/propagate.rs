//! Belief propagation: requests flow along the edges as labels, forward from arrivals and back from responses.
//!
//! A node has one predecessor and one successor, so its edges compete on each side. An edge is worth its weight, times how
//! well the labels from the past at its source agree with those from the future at its target.

use super::Flow;
use super::gaps::bin;
use super::graph::{Arc, Edge, FUTURE, Graph, Message, Node, NodeId, PAST, RequestId, Stance, Verdict};
use super::labels::{Label, Labels, STANCES_MAX, Sum, Summand, TINY};
use super::lag::answered_input;
use super::plans::{BACKGROUND, Plans, Trigger};
use super::ring::NONE;

/// The weight of a request's chain breaking off before its response.
pub const STOP: f32 = 9.1e-6;
/// No message is surer than this.
const HUMILITY: f32 = 8.1e-5;
/// Messages go round short loops and count twice, so an edge's rivals are heard only to this power.
const RIVALRY: f32 = 0.72;
const FAINT_MAX: f32 = 0.03;
/// A smaller change of belief is not passed on. A change of labels counts for this much of one.
const TOLERANCE: f32 = 0.067;
const LABEL_CHANGE_WORTH: f32 = 0.23;
/// The least label that makes a node one of a request's holders.
pub const HOLDER_MIN: f32 = 0.03;
const PIPELINED_HOLDER_MIN: f32 = 0.003;
/// That a request goes on from a node, though a later call has named it.
const OUTDATED: f32 = 0.003;
/// With at most this many open requests, an unknown one is simply each of them.
const FEW_REQUESTS: f32 = 4.0;
/// A node that turns to another input has so many on each side weighed again, if they are in that much doubt.
const STIRRED_NODES: usize = 3;
const STIRRED_AMBIGUITY_MIN: f32 = 0.1;

/// By stance.
type Weights = [f32; STANCES_MAX];

/// What reaches a node from one side without a label.
#[derive(Default)]
struct Unlabelled {
    /// From the past, unknown requests. From the future, chains that break off.
    vague: Weights,
    /// From the future, chains that are still under way.
    open: Weights,
}

/// One over the rivals' share, as far as it is heard. Most edges are faint, and for those three terms of the series are exact.
#[inline(always)]
fn heard(rivals: f32) -> f32 {
    let own = 1.0 - rivals;
    if own < FAINT_MAX { 1.0 + RIVALRY * own * (1.0 + 0.5 * (1.0 + RIVALRY) * own) } else { rivals.powf(-RIVALRY) }
}

impl Graph {
    /// How far a request at this node can still be under way.
    #[inline]
    fn vigour(&self, request: RequestId, node: NodeId) -> f32 {
        match self.requests.get(request).filter(|request| !request.is_over) {
            Some(request) if request.last_named > node => OUTDATED,
            Some(_) => 1.0,
            None => 0.0,
        }
    }

    #[inline]
    fn weigh_stances(&mut self, id: NodeId) {
        let stances = self.nodes[id].stance_ids();
        for stance in stances.clone() {
            let stance = &mut self.stances[stance];
            (stance.mass, stance.live) = (stance.unknown, stance.unknown);
        }
        for Label { request, stance, weight } in self.labels[id][PAST].iter() {
            let live = weight * self.vigour(request, id);
            let stance = &mut self.stances[stances.start + stance];
            (stance.mass, stance.live) = (stance.mass + weight, stance.live + live);
        }
    }

    /// Fixes a node's request.
    pub fn anchor(&mut self, id: NodeId, request: RequestId) {
        let node = &mut self.nodes[id];
        (node.is_anchor, node.chain, node.verdict) = (true, request, Verdict::default());
        node.verdict.owners[0] = (request, 1.0);
        let masses = node.stance_ids().map(|stance| self.stances[stance].mass);
        let total: f32 = masses.clone().sum();
        let past = Labels::only(request, masses.map(|mass| (mass / total).max(TINY)));
        self.labels[id] = [past, Labels::only(request, node.stance_ids().map(|_| 1.0))];
        for stance in node.stance_ids() {
            self.stances[stance] = Stance { unknown: 0.0, lost: 0.0, open: 0.0, ..self.stances[stance] };
        }
        if node.message == Message::Call {
            self.add_holder(request, id);
            self.weigh_stances(id);
        }
    }

    /// A request has ended, or has been named: the nodes that might have been its own since then are that much less alive.
    pub fn revise_holders(&mut self, request: RequestId, since: NodeId) {
        let mut list = self.requests[request].holders;
        for _ in 0..32 {
            let Some(&(id, rest)) = self.cells.get(list).filter(|cell| cell.0 != since) else { break };
            if self.nodes.get(id).is_some_and(|node| !node.standing.is_spent) {
                self.weigh_stances(id);
                self.stale[id][FUTURE] = true;
            }
            list = rest;
        }
    }

    /// The weights of a stance's chain ending here, and of its having no successor yet.
    #[inline]
    fn tail(&self, plans: &Plans, node: &Node, stance: &Stance) -> (f32, f32) {
        let stop = STOP + plans[stance.state].stop_chance() + node.standing.leak;
        (stop, self.patience(plans, node, stance))
    }

    /// The chance that a stance has yet to send its next output.
    #[inline]
    fn patience(&self, plans: &Plans, node: &Node, stance: &Stance) -> f32 {
        let Some(gate) = self.gates.get(stance.gate).filter(|_| !node.standing.is_spent) else { return 0.0 };
        if gate.missing == 0 {
            let state = if gate.failed { plans.known_after_failure(stance.state) } else { stance.state };
            return plans.waits(state, Trigger::Joined, bin(self.now_ns - gate.at_ns));
        }
        let waits = |trigger, bin| plans.waits(stance.state, trigger, bin);
        let early = if self.gates[node.gate].missing > 0 { waits(Trigger::Returned, 0) } else { 0.0 };
        early + waits(Trigger::Joined, 0) + waits(Trigger::Sent, bin(self.now_ns - node.at_ns))
    }

    /// An arc's weight, times how well the labels at its ends agree.
    #[inline(always)]
    pub fn flow(&self, edge: &Edge, arc: Arc) -> f32 {
        self.flow_between(edge, arc, [PAST, FUTURE].map(|side| &self.labels[edge.ends[side]][side]))
    }

    /// Of all its arcs.
    #[inline(always)]
    fn total_flow(&self, edge: &Edge) -> f32 {
        let (labels, mut total) = ([&self.labels[edge.ends[PAST]][PAST], &self.labels[edge.ends[FUTURE]][FUTURE]], 0.0);
        for arc in edge.arc_ids() {
            total += self.flow_between(edge, self.arcs[arc], labels);
        }
        total
    }

    #[inline(always)]
    fn flow_between(&self, edge: &Edge, arc: Arc, [past, future]: [&Labels; 2]) -> f32 {
        let (from, to) = (&self.stances[edge.stance(arc, PAST)], &self.stances[edge.stance(arc, FUTURE)]);
        let mut agreement = from.mass * to.lost + from.live * to.open;
        for Label { request, weight, .. } in future.in_stance(arc.stances[FUTURE]) {
            agreement += weight * (past.get(request, arc.stances[PAST].into()) + from.unknown * edge.guess);
        }
        arc.weight * agreement
    }

    /// Sends a node's messages along its edges on one side, after such a `change` of its labels on the other.
    /// Returns the weight of all that may lie on that side.
    #[inline]
    fn push<const SIDE: usize>(&mut self, plans: &Plans, id: NodeId, change: Option<f32>) -> f32 {
        let (node, mut rest, mut total) = (&self.nodes[id], 1e-30, 0.0);
        for stance in node.stance_ids().map(|stance| &self.stances[stance]) {
            rest += if SIDE == PAST {
                stance.inflow * (stance.lost + stance.open)
            } else {
                let (stop, waits) = self.tail(plans, node, stance);
                stance.mass * stop + stance.live * waits
            };
        }
        if SIDE == PAST {
            let inflow = |it: Label| it.weight * node.guess * self.stance(node, it.stance).inflow;
            rest += self.labels[id][FUTURE].iter().map(inflow).sum::<f32>();
        }
        self.change_edges(id, SIDE, |graph, edge| {
            let old = &graph.edges[edge];
            let flow = if change.is_some() { graph.total_flow(old) } else { old.flow };
            graph.edges[edge].flow = flow;
            total += flow * graph.edges[edge].messages[SIDE];
        });
        if SIDE == FUTURE {
            let standing = &mut self.nodes[id].standing;
            (standing.used, standing.total) = (total + standing.leak, total + rest);
        }
        let per_total = (total + rest).recip();
        self.change_edges(id, SIDE, |graph, edge| {
            let edge = &mut graph.edges[edge];
            let bid = edge.flow * edge.messages[SIDE];
            edge.messages[1 - SIDE] = (per_total * heard(((total - bid + rest) * per_total).max(HUMILITY))).min(1e18);
            let earlier = std::mem::replace(&mut edge.belief, bid * per_total);
            if (edge.belief - earlier).abs() + change.unwrap_or(0.0) * edge.belief > TOLERANCE {
                graph.stale[edge.ends[SIDE]][1 - SIDE] = true;
            }
        });
        total + rest
    }

    #[inline(always)]
    pub fn change_edges(&mut self, node: NodeId, side: usize, mut change: impl FnMut(&mut Graph, usize)) {
        let mut edge = self.nodes[node].edges[side];
        while edge != NONE {
            if side == FUTURE || self.nodes.has(self.edges[edge].ends[PAST]) {
                change(self, edge);
            }
            edge = self.edges[edge].next[side];
        }
    }
}

impl Flow {
    /// Sweeps back and forth. Only nodes beside a change are visited, so the work follows the doubt.
    pub(super) fn propagate(&mut self, sum: &mut Sum) {
        for sweep in 0..self.breadth.sweeps {
            for id in self.graph.attached().filter(|_| sweep > 0) {
                if std::mem::take(&mut self.graph.stale[id][PAST]) {
                    self.update::<PAST>(id, sum);
                }
            }
            for id in self.graph.attached().rev() {
                if std::mem::take(&mut self.graph.stale[id][FUTURE]) {
                    self.update::<FUTURE>(id, sum);
                }
            }
        }
    }

    fn update<const SIDE: usize>(&mut self, id: NodeId, sum: &mut Sum) {
        let Node { message, is_anchor, .. } = self.graph.nodes[id];
        if self.graph.nodes[id].is_pipelined {
            self.graph.follow_packet(id, SIDE);
        }
        let change =
            if is_anchor || message != Message::Call { 0.0 } else { LABEL_CHANGE_WORTH * self.pull::<SIDE>(id, sum) };
        if message != Message::Response {
            self.graph.push::<FUTURE>(&self.model.plans, id, (SIDE == PAST).then_some(change));
        }
        if message == Message::Arrival {
            return;
        }
        if SIDE == FUTURE {
            self.follow_lag(id);
        }
        let total = self.graph.push::<PAST>(&self.model.plans, id, (SIDE == FUTURE).then_some(change));
        if self.bridge(id, total) {
            self.follow_lag(id);
            self.graph.push::<PAST>(&self.model.plans, id, Some(0.0));
            self.graph.stale[id][PAST] = true;
        }
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        let input = answered_input(graph.edges_of(node, PAST).map(|(_, edge)| (edge.input, edge.belief)));
        if input != std::mem::replace(&mut self.graph.nodes[id].input, input) {
            let held = self.graph.attached();
            for near in id.saturating_sub(STIRRED_NODES).max(held.start)..held.end.min(id + 1 + STIRRED_NODES) {
                self.graph.stale[near][FUTURE] |=
                    near != id && self.graph.nodes[near].ambiguity > STIRRED_AMBIGUITY_MIN;
            }
        }
    }

    /// Weighs a node's edges again by the inputs that its neighbours answer.
    fn follow_lag(&mut self, id: NodeId) {
        let node = &self.graph.nodes[id];
        if node.turn.is_some() || self.graph.edges_of(node, PAST).nth(1).is_none() {
            return;
        }
        let around = self.model.lag.around(&self.graph, id, node.class, node.sent.inputs);
        self.graph.change_edges(id, PAST, |graph, edge| {
            let edge = &mut graph.edges[edge];
            let lag = self.model.lag.factor(self.model.lag.evidence(&around, edge.input));
            if lag != edge.lag {
                edge.arc_ids().for_each(|arc| graph.arcs[arc].weight *= lag / edge.lag);
                edge.lag = lag;
            }
        });
    }

    /// Sums a call's labels from one side, and gives its verdict. Returns how much they changed.
    pub(super) fn pull<const SIDE: usize>(&mut self, id: NodeId, sum: &mut Sum) -> f32 {
        let mut unlabelled = self.gather::<SIDE>(id, sum);
        self.name_the_unlabelled::<SIDE>(id, &mut unlabelled, sum);
        let (totals, background) = self.weigh_labels::<SIDE>(id, &unlabelled, sum);
        let (graph, Unlabelled { mut vague, open }) = (&mut self.graph, unlabelled);
        let node = &mut graph.nodes[id];
        node.verdict = Verdict { owners: likeliest_owners(&sum.summands, node.stances, totals[1]), background };
        let share = if SIDE == PAST { 1.0 } else { node.guess };
        let labels = sum.best(node.newest, self.breadth.labels, totals, |it| vague[it.stance] += it.weight * share);
        for (place, stance) in node.stance_ids().enumerate() {
            let (stance, [vague, open]) =
                (&mut graph.stances[stance], [vague, open].map(|it| (it[place] / totals[0]).max(TINY)));
            match SIDE {
                PAST => stance.unknown = vague,
                _ => (stance.lost, stance.open) = (vague, open),
            }
        }
        let (earlier, mut change) = (std::mem::replace(&mut graph.labels[id][SIDE], labels), 0.0);
        let least = if graph.nodes[id].is_pipelined { PIPELINED_HOLDER_MIN } else { HOLDER_MIN };
        for Label { request, stance, weight } in labels.iter() {
            let was = earlier.get(request, stance);
            change += (weight - was).abs();
            if SIDE == PAST && was <= least && weight > least && graph.requests.has(request) {
                graph.add_holder(request, id);
            }
        }
        graph.weigh_stances(id);
        change
    }

    /// Adds up what the edges bring.
    #[inline]
    fn gather<const SIDE: usize>(&self, id: NodeId, sum: &mut Sum) -> Unlabelled {
        let (graph, node, mut it) = (&self.graph, &self.graph.nodes[id], Unlabelled::default());
        for (place, stance) in node.stance_ids().map(|stance| &graph.stances[stance]).enumerate() {
            (it.vague[place], it.open[place]) =
                if SIDE == PAST { (stance.inflow, 0.0) } else { graph.tail(&self.model.plans, node, stance) };
        }
        sum.summands.clear();
        for (_, edge) in graph.edges_of(node, SIDE) {
            let labels = &graph.labels[edge.ends[SIDE]][SIDE];
            for arc in edge.arc_ids().map(|arc| graph.arcs[arc]) {
                let (own, weight) =
                    (usize::from(arc.stances[1 - SIDE]) % STANCES_MAX, arc.weight * edge.messages[SIDE]);
                let theirs = &graph.stances[edge.stance(arc, SIDE)];
                it.vague[own] += weight * if SIDE == PAST { theirs.unknown } else { theirs.lost };
                it.open[own] += if SIDE == PAST { 0.0 } else { weight * theirs.open };
                for label in labels.in_stance(arc.stances[SIDE]).filter(|it| it.request <= node.newest) {
                    sum.add(Label { stance: own, weight: weight * label.weight, ..label });
                }
            }
        }
        it
    }

    /// Gives some of the weight without a label to the few requests that are open, or to the one that the call names.
    #[inline]
    fn name_the_unlabelled<const SIDE: usize>(
        &self,
        id: NodeId,
        Unlabelled { vague, open }: &mut Unlabelled,
        sum: &mut Sum,
    ) {
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        let labelled = || sum.summands.iter().map(|it| it.label.weight).sum::<f32>();
        if SIDE == PAST && node.guess * FEW_REQUESTS >= 1.0 && vague.iter().sum::<f32>() > 0.01 * labelled() {
            for (stance, vague) in vague.iter_mut().enumerate().take(node.stances.into()) {
                let method = self.model.plans[graph.stance(node, stance).state].place.method;
                let fits = |id: &RequestId| {
                    graph.requests.get(*id).is_some_and(|it| it.end_ns > node.at_ns && it.method == method)
                };
                let requests = (node.newest.saturating_sub(16)..=node.newest).filter(fits);
                requests.for_each(|request| sum.add(Label { request, stance, weight: *vague * node.guess }));
                *vague *= if method == BACKGROUND { 1.0 } else { 0.05 };
            }
        }
        let (request, doubt) = (node.clues.request, node.clues.doubt);
        for stance in (0..node.stances.into()).filter(|_| request != NONE) {
            let weight = if SIDE == PAST {
                vague[stance] * node.guess
            } else {
                vague[stance] + open[stance] * graph.vigour(request, id)
            };
            sum.add(Label { request, stance, weight: weight * (1.0 - doubt) });
            (vague[stance], open[stance]) = (vague[stance] * doubt, open[stance] * doubt);
        }
    }

    /// Weighs each label by how its request fits the call, and gives it its belief.
    /// Returns all the weight and all the belief, and the probability of background work.
    #[inline]
    fn weigh_labels<const SIDE: usize>(
        &self,
        id: NodeId,
        Unlabelled { vague, open }: &Unlabelled,
        sum: &mut Sum,
    ) -> ([f32; 2], f32) {
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        let (others, returned_ns) = (&graph.labels[id][1 - SIDE], graph.gates[node.gate].at_ns);
        let outliving = self.model.classes[node.class].outliving.leaning_on(0.1, 1.0) + 0.003;
        // Until it has been visited from the future, that side does not know of its name.
        let is_new = id + 1 == graph.attached().end && node.owner().0 == NONE;
        if SIDE == FUTURE {
            others.iter().for_each(|label| sum.add(Label { weight: 0.0, ..label }));
        }
        let (mut weights, mut beliefs, mut background) = (1e-30, 1e-30, 0.0);
        for Summand { label: Label { request, stance: place, weight }, belief } in &mut sum.summands {
            let (stance, other, vigour) =
                (graph.stance(node, *place), others.get(*request, *place), graph.vigour(*request, id));
            let by_name = if [NONE, *request].contains(&node.clues.request) { 1.0 } else { node.clues.doubt };
            let fit = graph.requests.get(*request).map_or(1.0, |request| {
                self.evidence.fit(request, node) * if request.end_ns < returned_ns { outliving } else { 1.0 }
            });
            *belief = match SIDE {
                PAST => {
                    *weight * (other + fit * if is_new { by_name } else { 1.0 } * (stance.lost + stance.open * vigour))
                }
                _ => {
                    *weight * (other + stance.unknown * node.guess)
                        + other * (vague[*place] + open[*place] * vigour) / by_name
                }
            };
            *weight *= fit * by_name;
            (weights, beliefs) = (weights + *weight, beliefs + *belief);
        }
        for label in others.iter().filter(|label| SIDE == PAST && vague[label.stance] > 0.01 * weights) {
            let belief = label.weight * vague[label.stance] * node.guess;
            sum.summands.push(Summand { label: Label { weight: 0.0, ..label }, belief });
            beliefs += belief;
        }
        for (place, stance) in node.stance_ids().map(|stance| &graph.stances[stance]).enumerate() {
            let belief =
                (vague[place] + open[place]) * if SIDE == PAST { stance.lost + stance.open } else { stance.unknown };
            (weights, beliefs) = (weights + vague[place] + open[place], beliefs + belief);
            background += if self.model.plans[stance.state].place.method == BACKGROUND { belief } else { 0.0 };
        }
        ([weights, beliefs], background / beliefs)
    }
}

#[inline]
fn likeliest_owners(summands: &[Summand], stances: u8, all: f32) -> [(RequestId, f32); 3] {
    let (mut owners, faint) = ([(NONE, 0.0); 3], 0.05 * summands.iter().map(|it| it.belief).fold(0.0, f32::max));
    for &Summand { label: Label { request, .. }, belief } in summands {
        if belief > faint.max(0.5 * owners[2].1) && owners.iter().all(|owner| owner.0 != request) {
            let own = summands.iter().filter(|it| it.label.request == request);
            let belief = if stances == 1 { belief } else { own.map(|it| it.belief).sum() };
            if let Some(place) = owners.iter().position(|owner| owner.1 < belief) {
                owners[place..].rotate_right(1);
                owners[place] = (request, belief);
            }
        }
    }
    owners.map(|(request, belief)| (request, belief / all))
}
