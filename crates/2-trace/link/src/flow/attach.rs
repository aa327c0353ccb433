//! Gives each node, in order of time, its stances and its edges from the few likeliest predecessors.

use super::gaps::bin;
use super::graph::{Arc, Edge, FUTURE, Gate, GateId, Message, NEVER_NS, Node, NodeId, PAST, RequestId, STALE, Stance};
use super::labels::{Labels, STANCES_MAX, Sum};
use super::lag::answered_input;
use super::learn::Forecast;
use super::pace::PIPELINED_MEMORY_OUTPUTS;
use super::plans::{BACKGROUND, Place, START, StateId, Trigger};
use super::ring::NONE;
use super::sources::{AWAKE_MIN, Sources, Target};
use super::waits::WAIT_NS_MIN;
use super::{Flow, MINGLED_MEMORY_OUTPUTS};

/// The share of outputs whose predecessor was never seen.
const UNSEEN_SHARE: f32 = 2.9e-5;
/// The share of a stance's weight that may come from predecessors which were not looked at.
const LEAK_SHARE: f32 = 0.00066;
/// The least shares of all the weight that earn an edge, a stance, and a part in a stance.
const EDGE_SHARE_MIN: f32 = 0.004;
const STANCE_SHARE_MIN: f32 = 0.0068;
const MOVE_SHARE_MIN: f32 = 3e-4;
/// A node that the past makes this sure is settled.
const SETTLED_MIN: f32 = 0.98;
/// By how much each node that is awake lessens what a step teaches.
const BLUR: f32 = 0.046;
/// After so many lessons from a class, one output in four teaches: if it names its request, and if not.
const MATURE_NAMED: u64 = 300;
const MATURE: u64 = 9200;
/// For an output to be unprompted: the share of requests with no call out, and the typical gaps since the last input.
const WAITING_SHARE_MIN: f32 = 0.1;
const PROMPT_GAPS_MAX: i64 = 5;

/// A stance in the making.
#[derive(Clone, Copy)]
struct Draft {
    state: StateId,
    gate: GateId,
    mass: f32,
    inflow: f32,
    /// Among the stances that are kept.
    place: Option<u8>,
}

#[derive(Default)]
struct Drafts(Vec<Draft>);

impl Drafts {
    #[inline]
    fn add(&mut self, state: StateId, gate: GateId, mass: f32, inflow: f32) -> usize {
        let place = self.0.iter().position(|it| (it.state, it.gate) == (state, gate)).unwrap_or_else(|| {
            self.0.push(Draft { state, gate, mass: 0.0, inflow: 0.0, place: None });
            self.0.len() - 1
        });
        self.0[place].mass += mass;
        self.0[place].inflow += inflow;
        place
    }
}

#[derive(Default)]
pub struct Buffers {
    pub sum: Sum,
    sources: Sources,
    drafts: Drafts,
    ranks: Vec<f32>,
}

/// A value of at least `least`, which at most so many exceed.
fn cut(ranks: &mut Vec<f32>, values: impl Iterator<Item = f32>, most: usize, least: f32) -> f32 {
    ranks.clear();
    ranks.extend(values.filter(|&value| value > least));
    if ranks.len() > most { *ranks.select_nth_unstable_by_key(most, |it| !it.to_bits()).1 } else { least }
}

/// The weights of an output's having no predecessor.
#[derive(Clone, Copy)]
struct Births {
    unseen: f32,
    background: f32,
    /// What its name leaves of each.
    fits: [f32; 2],
}

impl Flow {
    pub(super) fn attach_arrival(&mut self, id: NodeId) {
        let graph = &mut self.graph;
        let (request, gate) = (graph.nodes[id].clues.request, graph.nodes[id].gate);
        let state = self.model.plans.state_at(Place::after(graph.requests[request].method, START));
        let stance = graph.stances.push(Stance { state, gate, mass: 1.0, live: 1.0, open: 1.0, ..Stance::default() });
        graph.labels.push([Labels::only(request, [1.0]), Labels::default()]);
        graph.stale.push([0.0; 2]);
        let node = &mut graph.nodes[id];
        (node.first_stance, node.stances, node.newest, node.standing.total) = (stance, 1, request, 1.0);
        (node.verdict.owners[0], node.chain, node.is_settled) = ((request, 1.0), request, true);
        node.origin = id;
        graph.add_holder(request, id);
        (self.open_requests, self.newest_request) = (self.open_requests + 1, request);
    }

    pub(super) fn attach_output(&mut self, id: NodeId, buffers: &mut Buffers) {
        let Buffers { sum, sources, drafts, ranks } = buffers;
        let mut target = self.target(id);
        self.find_sources(&target, self.scanned_for(&target.node), sources);
        let births = self.births(&target.node);
        let total = sources.bids + births.unseen * births.fits[0] + births.background * births.fits[1];
        let least = cut(ranks, sources.all.iter().map(|it| it.rank), self.breadth.edges, EDGE_SHARE_MIN * total);
        drafts.0.clear();
        self.draft_moves(&target, sources, [least, total], drafts);
        self.draft_births(&target.node, births, total, drafts);
        let faint = cut(ranks, drafts.0.iter().map(|it| it.mass), self.breadth.stances, STANCE_SHARE_MIN * total);
        self.keep_stances(&mut target, drafts, faint);
        self.graph.nodes[id] = target.node;
        self.graph.labels.push(Default::default());
        self.graph.stale.push([0.0; 2]);
        let is_clear = self.keep_edges(id, sources, drafts, [least, total]);
        self.note_likeliest(id, sources, total);
        self.pools.note_sources(id, &sources.all, &mut self.graph);
        let prompt = sources
            .all
            .iter()
            .filter(|it| it.best.arc.bin < bin(WAIT_NS_MIN) || it.best.arc.has_queued)
            .map(|it| it.bid);
        if !target.node.is_anchor && target.node.teaches && prompt.sum::<f32>() < 0.5 * total {
            self.waits.learn(&target.node, self.model.classes[target.node.class].interval_us);
        }
        if !self.label(id, is_clear, sum) {
            let kept = sources.all.iter().filter(|source| source.rank > least).map(|source| source.node);
            kept.chain([id]).for_each(|node| self.graph.stale[node][FUTURE] = STALE);
        }
    }

    /// Fills in how things stand as the node is sent.
    fn target(&mut self, id: NodeId) -> Target {
        let (graph, classes) = (&mut self.graph, &mut self.model.classes);
        let mut node = graph.nodes[id];
        if graph.requests.get(node.clues.request).is_none_or(|request| request.is_over) {
            (node.clues.request, node.is_anchor) = (NONE, false);
        }
        if node.is_anchor || !graph.nodes.has(node.clues.kin) {
            node.clues.kin = NONE;
        }
        graph.clock.outputs = graph.clock.outputs.wrapping_add(1);
        let is_named = node.clues.request != NONE || node.clues.kin != NONE;
        node.turn = self.pools.note_output(&node, graph, self.has_other_queue);
        (node.sent, node.newest) = (graph.clock, self.newest_request);
        node.is_pipelined = graph.shares_packet_with_last(id) || graph.shares_packet_with_last(id + 1);
        graph.note_packet(id);
        self.model.plans.pace.note_output(node.is_pipelined);
        self.rater.note_output(self.frontier.awake.len());
        classes[node.class].pipelined.add_fading(1.0, f32::from(node.is_pipelined).max(1e-9), PIPELINED_MEMORY_OUTPUTS);
        node.guess = (self.open_requests.max(1) as f32).recip();
        (node.standing.total, node.standing.is_spent) = (1.0, node.message == Message::Response);
        classes.note_sent(node.class, node.at_ns);
        if node.at_ns >= self.whole_from_ns {
            classes[node.class].note_attendance(self.open_requests == 0, self.idle.leaning_on(0.0, 1.0));
        }
        node.is_unprompted = !is_named
            && self.rater.backlog > WAITING_SHARE_MIN * self.open_requests as f32
            && self.waits.quiet_ns(node.at_ns) > PROMPT_GAPS_MAX * self.model.plans.pace.typical_ns;
        let is_drawn = id.wrapping_mul(0x85eb_ca6b) >> 30 == 0;
        node.teaches = is_drawn || classes[node.class].lessons < if is_named { MATURE_NAMED } else { MATURE };
        self.evidence.note_thread(&mut node);
        self.evidence.weigh_clues(graph, &classes[node.class], &mut node);
        Target { id, node, output: classes.output(node.class, node.clues.naming) }
    }

    /// The more is known of an output, the less is searched.
    fn scanned_for(&self, node: &Node) -> usize {
        if node.message == Message::Call && (node.is_anchor || node.observed.is_grouped() && node.clues.kin != NONE)
            || node.is_anchor && self.is_observed()
        {
            return 0;
        }
        let is_named = node.clues.request != NONE && node.clues.doubt < 0.2 || node.clues.kin != NONE;
        if is_named && !node.teaches { self.breadth.scanned / 7 } else { self.breadth.scanned }
    }

    fn births(&self, node: &Node) -> Births {
        let traits = &self.model.classes[node.class];
        let rate = node.clues.handover / traits.interval_us;
        let background = if node.message == Message::Call { rate * self.background_share(node) } else { 0.0 };
        let fits =
            if node.clues.request == NONE { [1.0; 2] } else { [node.guess + node.clues.doubt, node.clues.doubt] };
        Births { unseen: rate * UNSEEN_SHARE, background, fits }
    }

    /// Sources that rank no higher than `least` get no edge, and become an inflow.
    fn draft_moves(&mut self, target: &Target, sources: &mut Sources, [least, total]: [f32; 2], drafts: &mut Drafts) {
        let (graph, to) = (&self.graph, &target.node);
        for source in sources.all.iter().filter(|it| it.rank * it.count > 3.0 * MOVE_SHARE_MIN * total) {
            let unkept = if to.clues.request == NONE { source.count - f32::from(source.rank > least) } else { 0.0 };
            for step in &mut sources.moves[source.moves.clone()] {
                let mass = step.rank * source.factor * source.offer;
                step.arc.weight *= source.factor / (source.by_lag * source.in_packet);
                step.draft = (mass * source.count >= MOVE_SHARE_MIN * total).then(|| {
                    if to.message == Message::Response {
                        return drafts.add(0, to.gate, mass, 0.0);
                    }
                    let stance = graph.stance(&graph.nodes[source.node], step.arc.stances[PAST]);
                    // The earlier gate stands for the later of itself and this call's.
                    let is_last = graph.gates[stance.gate].at_ns < graph.gates[to.gate].at_ns;
                    let state = self.model.plans.next(stance.state, &target.output, step.arc.trigger);
                    drafts.add(state, if is_last { to.gate } else { stance.gate }, mass * source.count, mass * unkept)
                });
            }
        }
    }

    fn draft_births(&mut self, to: &Node, births: Births, total: f32, drafts: &mut Drafts) {
        if to.message == Message::Response {
            drafts.add(0, to.gate, total, births.unseen);
            return;
        }
        let plans = &mut self.model.plans;
        if births.background * births.fits[1] > STANCE_SHARE_MIN * total {
            let state = plans.state_at(Place::after(BACKGROUND, to.class));
            drafts.add(state, to.gate, births.background * births.fits[1], births.background);
        }
        if births.unseen * births.fits[0] > STANCE_SHARE_MIN * total {
            let method = self.graph.requests.get(to.clues.request).map(|request| request.method);
            let unknown = method.map(|method| (plans.state_at(Place::after(method, to.class)), 1e-3));
            let fits =
                |it: &(StateId, f32)| it.1 > 0.0 && method.is_none_or(|method| plans[it.0].place.method == method);
            let states = self.model.classes[to.class].states.into_iter().filter(fits).chain(unknown);
            let all: f32 = states.clone().map(|it| it.1).sum();
            for (state, count) in states {
                drafts.add(state, to.gate, births.unseen * births.fits[0] * count / all, births.unseen * count / all);
            }
        }
    }

    fn keep_stances(&mut self, Target { id, node, .. }: &mut Target, drafts: &mut Drafts, faint: f32) {
        let graph = &mut self.graph;
        let may_leak = node.clues.kin == NONE && self.open_requests > 1;
        let leak = if may_leak { LEAK_SHARE * node.clues.handover } else { 0.0 };
        let mut joints = [(NONE, NONE); STANCES_MAX];
        node.first_stance = graph.stances.next_id();
        for draft in drafts.0.iter_mut().filter(|draft| draft.mass > faint) {
            let mut gate = draft.gate;
            if let Some(known) = joints.iter().find(|joint| joint.0 == draft.gate) {
                gate = known.1;
            } else if draft.gate != node.gate {
                if graph.gates[draft.gate].at_ns == NEVER_NS {
                    gate = graph.gates.push(Gate { at_ns: NEVER_NS, missing: 2, ..Gate::default() });
                    for part in [draft.gate, node.gate] {
                        graph.gates[part].waiting_gates = graph.cells.push((gate, graph.gates[part].waiting_gates));
                    }
                }
                graph.gates[gate].waiting_nodes = graph.cells.push((*id, graph.gates[gate].waiting_nodes));
            }
            (joints[usize::from(node.stances)], draft.place) = ((draft.gate, gate), Some(node.stances));
            let Draft { state, mass, .. } = *draft;
            graph.stances.push(Stance {
                state,
                gate,
                mass,
                open: 1.0,
                inflow: draft.inflow + leak * mass,
                guess: node.guess,
                ..Stance::default()
            });
            node.stances += 1;
        }
    }

    /// The other sources stay as a leak at one end, and an inflow at the other. Returns whether one settled node has nearly all the weight.
    fn keep_edges(&mut self, id: NodeId, sources: &Sources, drafts: &Drafts, [least, total]: [f32; 2]) -> bool {
        let (graph, mut is_clear) = (&mut self.graph, false);
        let Node { clues, teaches, turn, .. } = graph.nodes[id];
        for source in &sources.all {
            let first_arc = graph.arcs.next_id();
            for step in if source.rank > least { &sources.moves[source.moves.clone()] } else { &[] } {
                if let Some(place) = step.draft.and_then(|draft| drafts.0[draft].place) {
                    graph.arcs.push(Arc { stances: [step.arc.stances[PAST], place], ..step.arc });
                }
            }
            let (is_kept, belief, flow) =
                (graph.arcs.next_id() > first_arc, source.bid / total, source.bid / source.offer);
            let (from, demand) = (&mut graph.nodes[source.node], (total - source.bid).max(1e-6 * total).recip());
            from.standing.used += flow * demand * source.count;
            if clues.request == NONE {
                from.standing.leak += flow * demand * (source.count - f32::from(is_kept));
            }
            if belief > SETTLED_MIN && from.is_settled && [NONE, from.owner().0].contains(&clues.request) {
                (is_clear, from.standing.total, from.standing.is_spent) = (true, from.standing.used, true);
            }
            if belief > 1.0 - AWAKE_MIN || from.standing.is_spent {
                from.standing.turn = 0;
            }
            if is_kept {
                let (ends, messages, input) = ([source.node, id], [source.offer, demand], source.best.served_input());
                graph.add_edge(Edge {
                    ends,
                    messages,
                    first_arc,
                    belief,
                    flow,
                    input,
                    lag: source.by_lag,
                    in_packet: [source.in_packet, 1.0],
                    ..Edge::default()
                });
            }
            let is_likely =
                || source.timed * source.by_lag * self.model.order.of(source.context) > 0.003 * sources.timed;
            if teaches && turn.is_none() && sources.all.len() > 1 && (is_kept || is_likely()) {
                self.forecasts.push_back(Forecast::new(id, source));
            }
        }
        is_clear
    }

    fn note_likeliest(&mut self, id: NodeId, sources: &Sources, total: f32) {
        let served = sources.all.iter().filter(|it| it.bid > 0.2 * total && it.best.arc.trigger != Trigger::Sent);
        if let Some(source) = served.max_by(|a, b| a.bid.total_cmp(&b.bid)) {
            self.frontier.served_turn = if source.turn == 0 { self.frontier.served_turn } else { source.turn };
        }
        let likeliest = sources.all.iter().max_by(|a, b| a.bid.total_cmp(&b.bid));
        let chain = likeliest.map_or(NONE, |source| self.graph.nodes[source.node].chain);
        let rivals = sources.all.iter().filter(|source| self.graph.nodes[source.node].chain != chain);
        let timed = 1e-30 + sources.all.iter().map(|source| source.timed).sum::<f32>();
        let contested = rivals.map(|source| source.timed).sum::<f32>() / timed;
        let prompt = likeliest.map_or(0, |it| self.graph.input_behind(it.node, it.best.served_input()));
        let node = &mut self.graph.nodes[id];
        node.prompt = prompt;
        node.chain = if node.clues.is_sure() { node.clues.request } else { chain };
        let inputs = sources.all.iter().map(|it| (it.best.served_input(), it.bid / total));
        node.input = answered_input(inputs);
        let sharpness: f32 = sources.all.iter().map(|source| (source.bid / total).powi(2)).sum();
        (node.ambiguity, node.contested) = (1.0 - sharpness, contested);
        // Were a pipelined call to teach less than the named call after it, the plan would learn to skip it.
        node.clarity =
            if node.is_pipelined { 1.0 } else { sharpness } / (1.0 + BLUR * self.frontier.awake.len() as f32);
        let node = &self.graph.nodes[id];
        if node.message == Message::Call {
            self.inputs.note_call(id, node);
        }
        let is_mingled = self.graph.shares_packet_with_last(id) && self.graph.nodes[id - 1].chain != node.chain;
        self.mingled.add_fading(1.0, f32::from(is_mingled).max(1e-9), MINGLED_MEMORY_OUTPUTS);
        self.evidence.note_handover(&self.graph, node, &mut self.model.classes[node.class]);
    }

    /// Gives it its first labels. Returns whether it is settled.
    fn label(&mut self, id: NodeId, is_clear: bool, sum: &mut Sum) -> bool {
        let Node { message, clues, is_anchor, .. } = self.graph.nodes[id];
        if is_anchor {
            self.graph.anchor(id, clues.request);
        } else if message == Message::Call {
            self.pull::<PAST>(id, sum);
        }
        let node = &mut self.graph.nodes[id];
        let (owner, belief) = node.owner();
        (node.first_owner, node.is_settled) = ((owner, belief), is_clear && belief > SETTLED_MIN);
        if node.is_settled && !is_anchor {
            for stance in node.stance_ids() {
                let lost = if clues.request == NONE { 1.0 } else { clues.doubt };
                self.graph.stances[stance] = Stance { open: 0.0, lost, ..self.graph.stances[stance] };
            }
            if clues.request != NONE {
                self.graph.labels[id][FUTURE] = Labels::only(clues.request, node.stance_ids().map(|_| 1.0));
            }
        }
        if message == Message::Response {
            self.end_request(clues.request);
        } else {
            if clues.request != NONE && owner == clues.request && belief > 0.99 {
                let earlier = std::mem::replace(&mut self.graph.requests[owner].last_named, id);
                self.graph.revise_holders(owner, earlier);
            }
            self.undecided_calls.push(id);
            self.frontier.wake(id, None, &mut self.graph, &self.model.plans);
        }
        self.graph.nodes[id].is_settled
    }

    pub(super) fn end_request(&mut self, request: RequestId) {
        if self.graph.requests.get(request).is_some_and(|it| !it.is_over && self.graph.labels.has(it.arrival)) {
            self.graph.requests[request].is_over = true;
            self.open_requests -= 1;
            self.graph.clock.responses = self.graph.clock.responses.wrapping_add(1);
            self.graph.revise_holders(request, self.graph.requests[request].last_named);
        }
    }
}
