//! Belief propagation: requests flow along the edges as labels, forward from arrivals and back from responses.
//!
//! A node has one predecessor and one successor, so its edges compete on each side. An edge is worth its weight, times how
//! well the labels from the past at its source agree with those from the future at its target.

use super::Flow;
use super::gaps::bin;
use super::graph::{
    Arc, Clues, Edge, EdgeId, FUTURE, Graph, Message, Node, NodeId, PAST, Request, RequestId, STALE, Stance, Verdict,
};
use super::labels::{Key, Label, Labels, STANCES_MAX, Sum, Summand, TINY};
use super::lag::answered_input;
use super::plans::{BACKGROUND, Plans, Trigger};
use super::ring::NONE;

/// The weight of a request's chain breaking off before its response.
pub const STOP: f32 = 9.1e-6;
/// No message is surer than this.
const HUMILITY: f32 = 8.1e-5;
/// A node is updated once the beliefs in its edges on one side have changed by this much in all, leaving out the least changes.
/// The second holds if this share of the calls name a span, which keeps their chains from drifting.
const TOLERANCES: [f32; 2] = [0.1, 0.15];
const ANCHORED_SHARE_MIN: f32 = 0.05;
const CHANGE_MIN: f32 = 0.005;
/// A change of labels counts for this much of one.
const LABEL_CHANGE_WORTH: f32 = 0.23;
/// The least label that makes a node one of a request's holders.
pub const HOLDER_MIN: f32 = 0.03;
const PIPELINED_HOLDER_MIN: f32 = 0.003;
/// That a request goes on from a node, though a later call has named it.
const OUTDATED: f32 = 0.003;
/// With at most this many open requests, an unknown one is simply each of them.
const FEW_REQUESTS: f32 = 4.0;

/// Messages go round short loops and count twice, so an edge's rivals are heard only to the power of three quarters.
#[inline(always)]
fn rivalry(share: f32) -> f32 {
    let root = if share > HUMILITY { share } else { HUMILITY }.sqrt();
    root * root.sqrt()
}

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

impl Request {
    /// How far it can still be under way at this node.
    #[inline(always)]
    fn vigour(&self, node: NodeId) -> f32 {
        [1.0, OUTDATED, 0.0, 0.0][2 * usize::from(self.is_over) + usize::from(self.last_named > node)]
    }
}

impl Graph {
    #[inline(always)]
    fn vigour(&self, request: RequestId, node: NodeId) -> f32 {
        self.requests.get(request).map_or(0.0, |request| request.vigour(node))
    }

    #[inline]
    fn weigh_stances(&mut self, id: NodeId) {
        let (mut masses, mut lives) = (Weights::default(), Weights::default());
        for Label { request, stance, weight } in self.labels[id][PAST].iter() {
            masses[stance] += weight;
            lives[stance] += weight * self.vigour(request, id);
        }
        for (stance, (mass, live)) in self.nodes[id].stance_ids().zip(masses.into_iter().zip(lives)) {
            let stance = &mut self.stances[stance];
            (stance.mass, stance.live) = (stance.unknown + mass, stance.unknown + live);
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
                self.stale[id][FUTURE] += self.labels[id][PAST].of(request);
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

    /// An arc's weight, times how well the labels at its ends agree. The edge's factor is left out.
    #[inline(always)]
    pub fn flow(&self, edge: &Edge, arc: Arc) -> f32 {
        let (from, to) = (&self.stances[edge.stance_id(arc, PAST)], &self.stances[edge.stance_id(arc, FUTURE)]);
        let (past, mut agreement) = (&self.labels[edge.ends[PAST]][PAST], from.mass * to.lost + from.live * to.open);
        for Label { request, weight, .. } in self.labels[edge.ends[FUTURE]][FUTURE].in_stance(arc.stances[FUTURE]) {
            agreement += weight * (past.get(request, arc.stances[PAST].into()) + from.unknown * from.guess);
        }
        arc.weight * agreement
    }

    /// Sends a node's messages along its edges on one side, after such a `change` of its labels on the other.
    /// Returns the weight of all that may lie on that side.
    #[inline(always)]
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
        self.change_edges(id, SIDE, |graph, id| {
            let edge = &graph.edges[id];
            let mut flow = edge.flow;
            if change.is_some() {
                flow = 0.0;
                for arc in edge.arc_ids() {
                    flow += graph.flow(edge, graph.arcs[arc]);
                }
                flow *= edge.factor();
            }
            total += flow * edge.messages[SIDE];
            graph.edges[id].flow = flow;
        });
        if SIDE == FUTURE {
            let standing = &mut self.nodes[id].standing;
            (standing.used, standing.total) = (total + standing.leak, total + rest);
        }
        let per_total = (total + rest).recip();
        self.change_edges(id, SIDE, |graph, edge| {
            let edge = &mut graph.edges[edge];
            let bid = edge.flow * edge.messages[SIDE];
            let message = per_total / rivalry((total - bid + rest) * per_total);
            edge.messages[1 - SIDE] = if message < 1e18 { message } else { 1e18 };
            let earlier = std::mem::replace(&mut edge.belief, bid * per_total);
            let moved = (edge.belief - earlier).abs() + change.unwrap_or(0.0) * edge.belief;
            graph.stale[edge.ends[SIDE]][1 - SIDE] += if moved > CHANGE_MIN { moved } else { 0.0 };
        });
        total + rest
    }

    #[inline(always)]
    pub fn change_edges(&mut self, node: NodeId, side: usize, mut change: impl FnMut(&mut Graph, EdgeId)) {
        let mut edge = self.nodes[node].edges[side];
        while edge != NONE {
            let Edge { ends, next, .. } = self.edges[edge];
            if side == FUTURE || ends[PAST] >= self.nodes.ids().start {
                change(self, edge);
            }
            edge = next[side];
        }
    }
}

impl Flow {
    /// Sweeps back and forth. Only nodes beside a change are visited, so the work follows the doubt.
    pub(super) fn propagate(&mut self, sum: &mut Sum) {
        let tolerance = TOLERANCES[usize::from(self.named.leaning_on(0.0, 1.0) > ANCHORED_SHARE_MIN)];
        for sweep in 0..self.breadth.sweeps {
            for id in self.graph.attached().filter(|_| sweep > 0) {
                if self.graph.stale[id][PAST] > tolerance {
                    self.update::<PAST>(id, sum);
                }
            }
            for id in self.graph.attached().rev() {
                if self.graph.stale[id][FUTURE] > tolerance {
                    self.update::<FUTURE>(id, sum);
                }
            }
        }
    }

    fn update<const SIDE: usize>(&mut self, id: NodeId, sum: &mut Sum) {
        let Node { message, is_anchor, .. } = self.graph.nodes[id];
        self.graph.stale[id][SIDE] = 0.0;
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
            self.graph.nodes[id].surroundings = 0;
            self.follow_lag(id);
            self.graph.push::<PAST>(&self.model.plans, id, Some(0.0));
            self.graph.stale[id][PAST] = STALE;
        }
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        let input = answered_input(graph.edges_of(node, PAST).map(|(_, edge)| (edge.input, edge.belief)));
        self.graph.nodes[id].input = input;
    }

    /// Weighs a node's edges again by the inputs that its neighbours answer.
    fn follow_lag(&mut self, id: NodeId) {
        let node = &self.graph.nodes[id];
        if !self.model.lag.is_trusted() || node.turn.is_some() || self.graph.edges_of(node, PAST).nth(1).is_none() {
            return;
        }
        let around = self.model.lag.around(&self.graph, id, node.class, node.sent.inputs);
        if std::mem::replace(&mut self.graph.nodes[id].surroundings, around.digest()) == around.digest() {
            return;
        }
        self.graph.change_edges(id, PAST, |graph, edge| {
            let edge = &mut graph.edges[edge];
            edge.lag = self.model.lag.factor(self.model.lag.evidence(&around, edge.input));
        });
    }

    /// Sums a call's labels from one side, and gives its verdict. Returns how much they changed.
    pub(super) fn pull<const SIDE: usize>(&mut self, id: NodeId, sum: &mut Sum) -> f32 {
        let mut unlabelled = self.gather::<SIDE>(id, sum);
        self.name_the_unlabelled::<SIDE>(id, &mut unlabelled, sum);
        let (totals, verdict) = self.weigh_labels::<SIDE>(id, &unlabelled, sum);
        let (graph, Unlabelled { mut vague, open }) = (&mut self.graph, unlabelled);
        let node = &mut graph.nodes[id];
        node.verdict = verdict;
        let (labels, rest) = sum.best(self.breadth.labels, totals);
        vague
            .iter_mut()
            .zip(rest)
            .for_each(|(vague, rest)| *vague += rest * if SIDE == PAST { 1.0 } else { node.guess });
        for (place, stance) in node.stance_ids().enumerate() {
            let share = |weights: &Weights| (weights[place % STANCES_MAX] / totals[0]).max(TINY);
            let (stance, vague, open) = (&mut graph.stances[stance], share(&vague), share(&open));
            match SIDE {
                PAST => stance.unknown = vague,
                _ => (stance.lost, stance.open) = (vague, open),
            }
        }
        let mut change = 0.0;
        let least = if graph.nodes[id].is_pipelined { PIPELINED_HOLDER_MIN } else { HOLDER_MIN };
        for Label { request, stance, weight } in labels.iter() {
            let was = graph.labels[id][SIDE].get(request, stance);
            change += (weight - was).abs();
            if SIDE == PAST && was <= least && weight > least && graph.requests.has(request) {
                graph.add_holder(request, id);
            }
        }
        graph.labels[id][SIDE] = labels;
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
        sum.clear();
        for (_, edge) in graph.edges_of(node, SIDE) {
            let (labels, factor) = (&graph.labels[edge.ends[SIDE]][SIDE], edge.messages[SIDE] * edge.factor());
            for arc in edge.arc_ids() {
                let arc = graph.arcs[arc];
                let (own, weight) = (usize::from(arc.stances[1 - SIDE]) % STANCES_MAX, arc.weight * factor);
                let theirs = &graph.stances[edge.stance_id(arc, SIDE)];
                it.vague[own] += weight * if SIDE == PAST { theirs.unknown } else { theirs.lost };
                if SIDE == FUTURE {
                    it.open[own] += weight * theirs.open;
                }
                for label in labels.in_stance(arc.stances[SIDE]) {
                    if SIDE == PAST || label.request <= node.newest {
                        sum.add(Key::of(label.request, own), weight * label.weight);
                    }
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
        let mut labelled = || sum.summands().iter().map(|it| it.weight).sum::<f32>();
        if SIDE == PAST && node.guess * FEW_REQUESTS >= 1.0 && vague.iter().sum::<f32>() > 0.01 * labelled() {
            for (stance, vague) in vague.iter_mut().enumerate().take(node.stances.into()) {
                let method = self.model.plans[graph.stance(node, stance).state].place.method;
                let fits = |id: &RequestId| {
                    graph.requests.get(*id).is_some_and(|it| it.end_ns > node.at_ns && it.method == method)
                };
                let requests = (node.newest.saturating_sub(16)..=node.newest).filter(fits);
                requests.for_each(|request| _ = sum.add(Key::of(request, stance), *vague * node.guess));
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
            sum.add(Key::of(request, stance), weight * (1.0 - doubt));
            (vague[stance], open[stance]) = (vague[stance] * doubt, open[stance] * doubt);
        }
    }

    /// Weighs each label by how its request fits the call, and gives it its belief.
    /// Returns all the weight and all the belief, and the verdict.
    #[inline(always)]
    fn weigh_labels<const SIDE: usize>(
        &self,
        id: NodeId,
        Unlabelled { vague, open }: &Unlabelled,
        sum: &mut Sum,
    ) -> ([f32; 2], Verdict) {
        let (graph, node) = (&self.graph, &self.graph.nodes[id]);
        let (returned_ns, Clues { request: named, doubt, thread, .. }) = (graph.gates[node.gate].at_ns, node.clues);
        let by_outliving = [1.0, self.model.classes[node.class].outliving.leaning_on(0.1, 1.0) + 0.003];
        let by_thread = [1.0, self.evidence.other_threads_fit(thread)];
        let by_name = [1.0, if named == NONE { 1.0 } else { doubt }];
        // Until it has been visited from the future, that side does not know of its name.
        let is_new = id + 1 == graph.attached().end && node.owner().0 == NONE;
        // By stance: what the other side has without a label, for any request and for one that is under way.
        let (mut any, mut under_way) = (Weights::default(), Weights::default());
        let (mut weights, mut beliefs, mut background, mut greatest) = (1e-30, 1e-30, 0.0, 0.0);
        for (place, stance) in (0..STANCES_MAX).zip(node.stance_ids().map(|stance| &graph.stances[stance])) {
            (any[place], under_way[place]) =
                if SIDE == PAST { (stance.lost, stance.open) } else { (stance.unknown * node.guess, 0.0) };
            let belief =
                (vague[place] + open[place]) * if SIDE == PAST { stance.lost + stance.open } else { stance.unknown };
            (weights, beliefs) = (weights + vague[place] + open[place], beliefs + belief);
            background += if self.model.plans[stance.state].place.method == BACKGROUND { belief } else { 0.0 };
        }
        for Label { request, stance, weight } in graph.labels[id][1 - SIDE].iter() {
            sum.add(Key::of(request, stance), 0.0).other = weight;
        }
        let by_name_of_other = [1.0, by_name[1].recip()];
        for Summand { key, weight, other, belief } in sum.summands() {
            let (place, is_unnamed) = (key.stance(), usize::from(key.request() != named));
            let (fit, vigour) = graph.requests.get(key.request()).map_or((1.0, 0.0), |request| {
                let is_on_other_thread = usize::from((request.thread != thread) & (request.thread != 0));
                (
                    by_thread[is_on_other_thread] * by_outliving[usize::from(request.end_ns < returned_ns)],
                    request.vigour(id),
                )
            });
            *belief = match SIDE {
                PAST => {
                    let unlabelled =
                        by_name[is_unnamed & usize::from(is_new)] * (any[place] + under_way[place] * vigour);
                    *weight * (*other + fit * unlabelled) + *other * vague[place] * node.guess
                }
                _ => {
                    *weight * (*other + any[place])
                        + *other * (vague[place] + open[place] * vigour) * by_name_of_other[is_unnamed]
                }
            };
            *weight *= fit * by_name[is_unnamed];
            (weights, beliefs) = (weights + *weight, beliefs + *belief);
            greatest = if *belief > greatest { *belief } else { greatest };
        }
        let owners = sum.likeliest_owners(node.stances.into(), greatest, beliefs);
        ([weights, beliefs], Verdict { owners, background: background / beliefs })
    }
}
