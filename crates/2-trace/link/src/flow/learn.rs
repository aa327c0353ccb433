//! Teaches the model what hindsight believes, which is expectation-maximisation on a stream.

use super::Flow;
use super::classes::{MEMORY_OUTPUTS, RARE_INTERVAL_US};
use super::graph::{Arc, Edge, FUTURE, Graph, Message, Node, NodeId, PAST};
use super::order::Context;
use super::plans::{BACKGROUND, Class, Lesson, Output, Plans, StateId, Trigger};
use super::ring::NONE;
use super::sources::Source;
use crate::share::Share;

const BELIEF_MIN: f32 = 0.03;
/// A wait explains anything. So a slow step teaches the plan only so much.
const SLOW_WEIGHT: f32 = 0.066;
/// Two parallel calls teach their other order this much.
const SWAPPED_WEIGHT: f32 = 0.2;
/// A wait after a call is believed if that call so likely followed an input promptly, and was so likely the request's own.
const PROMPT_MIN: f32 = 0.5;
const OWNED_MIN: f32 = 0.3;
/// Plans fade each time that the nodes have grown by half, and at least this often.
const FADING_NODES_MAX: usize = 20_000;
/// The pace is taken anew after each of so many, and then once a round.
const FIRST_NODES: usize = 256;
/// The share of background work that any class starts with, and the share of strays at which half of them are believed.
const BACKGROUND_PRIOR: f32 = 2.9e-5;
const BACKGROUND_HALF: f32 = 0.3;
/// The share that a rare class starts with, or one whose calls are observed when requests make them.
const RARE_BACKGROUND: f32 = 0.003;
/// A rule is taken to miss at least the first share of calls. Up to the second, its silence says something.
const MISSED_MIN: f32 = 0.02;
const MISSED_MAX: f32 = 0.1;
/// A request waits if it takes this many of its process's typical gaps.
const IDLE_GAPS_MIN: i64 = 10;
const IDLE_WEAKNESS_MIN: f32 = -1.0;
/// A class with this share of loose calls has background work. A run of calls is followed this far for a tie to a request.
const LOOSE_SHARE_MIN: f32 = 0.003;
const RUN_MAX: usize = 64;
const MEMORY_LOOSE_CALLS: f32 = 1000.0;
/// The share of lessons from runs with no owner reaches 0.1 in a cold crowd that finds its plan, and 0.4 in one that does not.
const UNOWNED_SHARE_MAX: f32 = 0.2;
const MEMORY_UNOWNED: f32 = 2000.0;

/// What timing alone foresaw of one edge.
#[derive(Clone, Copy)]
pub struct Forecast {
    ends: [NodeId; 2],
    lag: f32,
    state: StateId,
    trigger: Trigger,
    bin: u8,
    context: Context,
    /// Without the factor for its context, which will have changed.
    weight: f32,
}

impl Forecast {
    pub fn new(node: NodeId, source: &Source) -> Self {
        let (Arc { trigger, bin, .. }, state, lag) = (source.best.arc, source.best.state, source.lag);
        Forecast { ends: [source.node, node], lag, state, trigger, bin, context: source.context, weight: source.timed }
    }
}

/// From zero to one, by a hash.
fn rng(node: NodeId) -> f32 {
    (node.wrapping_mul(0x9e37_79b1) >> 8) as f32 / (1 << 24) as f32
}

fn draw<T>(mut items: impl Iterator<Item = (T, f32)> + Clone, rng: f32) -> Option<T> {
    let mut left = rng * items.clone().map(|item| item.1).sum::<f32>();
    let is_drawn = |item: &(T, f32)| {
        left -= item.1;
        left <= 0.0
    };
    Some(items.find(is_drawn)?.0)
}

/// One arc, drawn by its belief, stands for an edge.
fn draw_arc(graph: &Graph, edge: &Edge) -> Arc {
    let arcs = edge.arc_ids().map(|arc| graph.arcs[arc]).map(|arc| (arc, graph.flow(edge, arc)));
    (edge.arcs > 1).then(|| draw(arcs, rng(edge.ends[FUTURE]))).flatten().unwrap_or(graph.arcs[edge.first_arc])
}

/// The belief that no sibling follows a call, if it is in this stance.
fn rest_share(graph: &Graph, node: &Node, place: u8) -> f32 {
    let mut sums = [0.0; 2];
    for side in [FUTURE, PAST] {
        let sum = &mut sums[side];
        for (_, edge) in graph.edges_of(node, side).filter(|it| it.1.belief > 0.1 * BELIEF_MIN) {
            let counts = |arc: &Arc| arc.stances[1 - side] == place && (side == PAST || arc.trigger == Trigger::Sent);
            let arcs = edge.arc_ids().map(|arc| graph.arcs[arc]);
            if !arcs.clone().any(|arc| counts(&arc)) {
                continue;
            }
            let (mut own, mut total) = (0.0, 1e-30);
            for arc in arcs {
                let flow = if edge.arcs == 1 { 1.0 } else { graph.flow(edge, arc) };
                (own, total) = (own + flow * f32::from(counts(&arc)), total + flow);
            }
            *sum += edge.belief * own / total;
        }
        if sums[FUTURE] == 0.0 {
            return 1.0;
        }
    }
    1.0 - (sums[FUTURE] / sums[PAST].max(BELIEF_MIN)).min(1.0)
}

/// Parallel calls may come to leave in another order, as when a pool has stopped growing. A burst that is read in the old
/// one pairs each request's last call with the next one's first, and would teach the old order again.
fn learn_swapped(graph: &Graph, plans: &mut Plans, from: &Node, [first, second]: [&Output; 2], lesson: Lesson) {
    let Some((_, edge)) = graph.edges_of(from, PAST).max_by(|a, b| a.1.belief.total_cmp(&b.1.belief)) else { return };
    let Arc { stances, trigger, bin, .. } = draw_arc(graph, edge);
    let (state, belief) =
        (graph.stance(&graph.nodes[edge.ends[PAST]], stances[PAST]).state, SWAPPED_WEIGHT * lesson.belief);
    if plans.next(state, first, trigger) == lesson.state {
        let (state, _) = plans.learn(second, Lesson { state, trigger, bin, belief, weight: belief * from.clarity });
        plans.learn(first, Lesson { state, belief, weight: SWAPPED_WEIGHT * lesson.weight, ..lesson });
    }
}

impl Flow {
    /// Whether much of the traffic lies in runs that no request owns. Such a plan has no way into the run or out of it, so no
    /// lesson mends it, and a new flow that starts amid the crowd finds the same.
    pub fn is_lost_in_runs(&self) -> bool {
        self.unowned.leaning_on(0.0, MEMORY_UNOWNED / 10.0) > UNOWNED_SHARE_MAX
    }

    /// The share of a class's calls that begin background work. A few strays do not earn it.
    pub(super) fn background_share(&self, call: &Node) -> f32 {
        let traits = &self.model.classes[call.class];
        let share = traits.origins.leaning_on(0.0, 1.0);
        let earned = share.powi(3) / (share.powi(2) + BACKGROUND_HALF * BACKGROUND_HALF);
        let earned = earned.max(traits.free_share()).max(traits.loose.leaning_on(0.0, 1.0));
        let earned = if traits.is_held { traits.free_share() } else { earned };
        // Among many requests, some will fit any call of a rare class.
        let of_rarity = RARE_BACKGROUND * (1.0 - call.guess) * (traits.interval_us / RARE_INTERVAL_US).min(1.0).powi(2);
        // The more of the requests' calls are observed, the less likely is it one of theirs that was not.
        let missed =
            if call.observed.cause.is_some() || call.is_unprobed { 1.0 } else { self.unobserved_share(call.class) };
        (if missed < MISSED_MAX { RARE_BACKGROUND } else { BACKGROUND_PRIOR + of_rarity } + earned) / missed
    }

    /// Of the calls that requests make. Where timing cannot find the unobserved ones, that is not known.
    fn unobserved_share(&self, class: Class) -> f32 {
        let traits = &self.model.classes[class];
        let is_known = self.coverage.is_borne_out() && !traits.audit.awaits_claims();
        if is_known { (1.0 - traits.observed.leaning_on(0.0, 1.0)).max(MISSED_MIN) } else { 1.0 }
    }

    /// A step that has not been learned looks like background work too, so that must show by more than the lack of a taker.
    pub(super) fn shows_background_work(&self, class: Class) -> bool {
        self.proves_background_work(class) || self.model.classes[class].loose.leaning_on(0.0, 1.0) > LOOSE_SHARE_MIN
    }

    /// Loose calls alone do not, since a request may pause on both sides of a call.
    pub(super) fn proves_background_work(&self, class: Class) -> bool {
        self.unobserved_share(class) < MISSED_MAX
            || self.model.classes.is_rare(class)
            || self.model.classes[class].is_unattended()
            || self.model.classes[class].free_share() > 0.0
    }

    /// Whether an edge has a request wait, and fits no better than chance.
    fn is_idle(&self, edge: &Edge) -> bool {
        let [Some(from), Some(to)] = edge.ends.map(|id| self.graph.nodes.get(id)) else { return false };
        let gap_ns = to.at_ns.saturating_sub(self.graph.gates[from.gate].at_ns);
        gap_ns > IDLE_GAPS_MIN * self.model.plans.pace.typical_ns && self.weakness(edge) > IDLE_WEAKNESS_MIN
    }

    /// The belief that a call comes between two waits, with any that go on from it. A request that waits fits background work as well as
    /// its own calls, and would learn to make those. So they count as background work, unless they keep to the request's times.
    fn looseness(&self, call: &Node, origin: f32) -> f32 {
        let graph = &self.graph;
        if !call.is_unprompted
            || call.clues.request != NONE
            || self.model.classes[call.class].is_held
            || self.waits.are_fixed(call.class)
        {
            return 0.0;
        }
        let waits = graph.edges_of(call, PAST).filter(|it| self.is_idle(it.1));
        let belief = origin + waits.map(|it| it.1.belief).sum::<f32>();
        if belief < BELIEF_MIN {
            return 0.0;
        }
        let next = |node: &&Node| {
            let (_, edge) = graph.edges_of(node, FUTURE).find(|it| it.1.belief > 0.3 && !self.is_idle(it.1))?;
            graph.nodes.get(edge.ends[FUTURE])
        };
        let mut run = std::iter::successors(Some(call), next).take(RUN_MAX);
        if run.any(|node| node.clues.request != NONE) { 0.0 } else { belief.min(1.0) }
    }

    /// Learns from the nodes before both of these.
    pub(super) fn learn(&mut self, until: NodeId, until_ns: i64) {
        let mut forecasts = Vec::new();
        for id in self.learned + 1..until.min(self.graph.attached().end) {
            if self.graph.nodes[id].at_ns >= until_ns {
                break;
            }
            self.learned = id;
            self.model.nodes += 1;
            if self.model.nodes > self.model.fades_at {
                self.model.fades_at = self.model.nodes + (self.model.nodes / 2).clamp(100, FADING_NODES_MAX);
                self.model.plans.fade();
            }
            if self.model.nodes < FIRST_NODES {
                self.model.plans.follow_pace(self.is_fresh);
            }
            let node = &self.graph.nodes[id];
            if node.teaches {
                let node = self.graph.nodes[id];
                let output = self.model.classes.output(node.class, node.clues.naming);
                let looseness = self.looseness(&node, 0.0);
                let linked = self.learn_steps(&node, &output, looseness);
                self.learn_class(&node, linked);
                forecasts.clear();
                forecasts.extend(std::iter::from_fn(|| self.forecasts.pop_front_if(|it| it.ends[FUTURE] == id)));
                self.learn_order(id, &output, linked, &mut forecasts);
            }
        }
    }

    /// Returns the belief in all its edges.
    fn learn_steps(&mut self, node: &Node, output: &Output, looseness: f32) -> f32 {
        let (graph, plans, mut linked) = (&self.graph, &mut self.model.plans, 0.0);
        let (slow_bin, wait_bin) = (plans.pace.slow_bin, plans.pace.wait_bin);
        for (_, edge) in
            graph.edges_of(node, PAST).inspect(|it| linked += it.1.belief).filter(|it| it.1.belief > BELIEF_MIN)
        {
            let (from, belief) = (&graph.nodes[edge.ends[PAST]], edge.belief);
            let Arc { stances, trigger, follows_failure, has_queued, bin: gap, .. } = draw_arc(graph, edge);
            let (gap, gap_belief) = if has_queued { (0, 0.0) } else { (gap, belief) };
            self.evidence.learn_threads(from, node, belief);
            // Requests would learn that they merely wait, unless that is believed only of a node with no other use.
            let is_rivalled = || {
                graph
                    .edges_of(from, FUTURE)
                    .any(|(_, it)| it.ends != edge.ends && !graph.nodes[it.ends[FUTURE]].is_unprompted)
                    || from.standing.leak > 0.05
            };
            let was_prompt = || {
                let prompt = graph.edges_of(from, PAST).filter(|(_, it)| graph.arcs[it.first_arc].bin < slow_bin);
                prompt.map(|(_, it)| it.belief).sum::<f32>() > PROMPT_MIN
                    && graph.labels[edge.ends[PAST]][PAST].of(node.clues.request) > OWNED_MIN
            };
            if gap >= wait_bin && node.message == Message::Response && is_rivalled() && !was_prompt() {
                continue;
            }
            let state = graph.stance(from, stances[PAST]).state;
            let state = if follows_failure { plans.after_failure(state) } else { state };
            let is_retry = follows_failure && from.class == node.class;
            // Beside a last wait that counted for little, background work that fits by chance would seem a common step.
            let is_last_wait = node.message == Message::Response
                && gap >= wait_bin
                && self.model.classes[from.class].has_some_loose_calls()
                && was_prompt();
            let is_slow = gap >= slow_bin && !self.waits.are_fixed(node.class) && !is_retry && !is_last_wait;
            // A crowd's short loops can be pieced together into an endless one, which belongs to no request and would teach itself.
            let place = plans[state].place;
            let is_in_run = place.method != BACKGROUND && place.prolongs_run(node.class);
            let owned = if is_in_run { node.verdict.claimed() } else { 1.0 };
            self.unowned.add_fading(belief, belief * (1.0 - owned), MEMORY_UNOWNED);
            let weight = belief
                * if trigger == Trigger::Sent { 1.0 } else { owned }
                * node.clarity
                * f32::from(looseness == 0.0 || is_retry)
                * if is_slow { SLOW_WEIGHT } else { 1.0 };
            let (next, count) = plans.learn(output, Lesson { state, trigger, bin: gap, belief: gap_belief, weight });
            if node.message == Message::Call && weight > 0.0 {
                plans.learn_rest(next, weight * rest_share(graph, node, stances[FUTURE]));
            }
            if trigger == Trigger::Sent && node.message == Message::Call && from.class != node.class {
                let first = self.model.classes.output(from.class, from.clues.naming);
                learn_swapped(
                    graph,
                    plans,
                    from,
                    [&first, output],
                    Lesson { state, trigger, bin: gap, belief, weight },
                );
            }
            if plans[state].place.method != BACKGROUND {
                self.model.classes[node.class].note_state(next, count, weight);
            }
        }
        linked
    }

    fn learn_class(&mut self, node: &Node, linked: f32) {
        let background = node.verdict.background;
        let origin = if self.shows_background_work(node.class) { background.min(1.0 - linked).max(0.0) } else { 0.0 };
        let was_loose = self.model.classes[node.class].loose.leaning_on(0.0, 1.0) > LOOSE_SHARE_MIN;
        let looseness = self.looseness(node, origin * f32::from(was_loose));
        let (graph, plans, traits) = (&self.graph, &mut self.model.plans, &mut self.model.classes[node.class]);
        traits.lessons += 1;
        if node.message != Message::Call {
            return;
        }
        traits.origins.add_fading(1.0, origin, MEMORY_OUTPUTS);
        traits.loose.add_fading(1.0, looseness, MEMORY_LOOSE_CALLS);
        if background > BELIEF_MIN {
            let stances = node.stance_ids().map(|stance| &graph.stances[stance]);
            let stances =
                stances.filter(|it| plans[it.state].place.method == BACKGROUND).map(|it| (it.state, it.unknown));
            let continued: f32 = graph.edges_of(node, FUTURE).map(|(_, edge)| edge.belief).sum();
            if let Some(state) = draw(stances, 0.5) {
                plans.learn_stop(state, background.min(1.0 - continued).max(0.0));
            }
        }
        if let Some(owner) = graph.requests.get(node.owner().0).filter(|_| node.owner().1 > 0.5) {
            traits.outliving.add_fading(1.0, f32::from(owner.end_ns < graph.gates[node.gate].at_ns), MEMORY_OUTPUTS);
            self.evidence.audit_value(graph, node);
        }
    }

    fn learn_order(&mut self, id: NodeId, output: &Output, linked: f32, forecasts: &mut [Forecast]) {
        let (graph, order, node) = (&self.graph, &mut self.model.order, &self.graph.nodes[id]);
        forecasts.iter_mut().for_each(|it| it.weight *= order.of(it.context) * self.model.lag.factor(it.lag));
        let foreseen = 1e-30 + forecasts.iter().map(|it| it.weight).sum::<f32>();
        forecasts.iter_mut().for_each(|it| it.weight /= foreseen);
        let belief =
            |it: &Forecast| graph.edges_of(node, PAST).find(|(_, edge)| edge.ends == it.ends).map(|it| it.1.belief);
        let unkept = forecasts.iter().filter(|it| belief(it).is_none() && node.clues.request == NONE);
        let (kept, left): (f32, f32) =
            (forecasts.iter().filter_map(belief).sum(), unkept.clone().map(|it| it.weight).sum());
        // What the edges leave is shared among the sources that got none.
        let spare = ((1.0 - kept) / (left + 1e-3)).min(10.0);
        let believed = kept + spare * left;
        if believed > 0.5 {
            let (mut found, mut expected) = (Share::default(), 0.0);
            for it in forecasts.iter() {
                let belief = belief(it).unwrap_or(spare * it.weight) / believed;
                order.note(it.context, belief, it.weight);
                // What the lag has added to a belief since is no proof of the lag.
                let edge = graph.edges_of(node, PAST).find(|(_, edge)| edge.ends == it.ends);
                let belief = belief * edge.map_or(1.0, |(_, edge)| self.model.lag.factor(it.lag) / edge.lag);
                found.add(belief, belief * it.lag);
                expected += it.weight * it.lag;
            }
            self.model.lag.learn_trust(found.leaning_on(0.0, 1e-20) - expected);
            order.fit();
        }
        let around = self.model.lag.around(graph, id, node.class, node.sent.inputs);
        for (_, edge) in graph.edges_of(node, PAST).filter(|(_, it)| it.input != 0 && it.belief > BELIEF_MIN) {
            self.model.lag.learn(&around, edge.input, edge.belief);
        }
        // Without those, the gaps of a crowd would seem shorter than they are.
        let belief = left.min(1.0 - linked);
        if belief > 0.1
            && let Some(&Forecast { state, trigger, bin, .. }) = draw(unkept.map(|it| (it, it.weight)), rng(id))
        {
            self.model.plans.learn(output, Lesson { state, trigger, bin, belief, weight: 0.0 });
        }
    }
}
