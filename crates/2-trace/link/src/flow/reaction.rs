//! How well one stance of an earlier node explains an output, by the plans and the gaps.

use super::gaps::bin;
use super::graph::{Arc, Clock, Gate, Graph, Message, Node, NodeId, Stance};
use super::plans::{Output, Plans, StateId, Trigger};
use super::pools::{Candidate, weight_in_queue};

/// A call's sibling may leave this long after it, even if its reply has come by then.
const SIBLING_NS_MAX: i64 = 500_000;
/// A state shares its chances among its triggers, though a call may both have a sibling and lead on when it returns.
/// So a return counts for more, by this much times the share of such steps.
const BRANCH_FACTOR: f32 = 4.0;
/// What follows a call in its packet, or after its wait in a queue, may be anyone's.
const HELD_FACTOR: f32 = 0.002;
/// For each microsecond: the density of the time that it takes to hand over a connection.
const HANDOVER_DENSITY: f32 = 3e-3;
/// The factor for a call's passing a pool's queue, since its request has kept the connection.
const JUMPING: f32 = 0.003;

#[derive(Clone, Copy, Default)]
pub struct Reaction {
    /// Its weight is that of all triggers, and the rest here is of the likeliest.
    pub arc: Arc,
    pub state: StateId,
    pub chance: f32,
    /// It may have waited for a back-off or a connection, and so is not served in turn with other inputs.
    pub is_out_of_turn: bool,
    /// When it was triggered, and by which arrival or call.
    pub since: Clock,
    pub cause: NodeId,
    /// The chances that it has yet to react to a past trigger, and to a future one.
    pub soon: f32,
    pub later: f32,
}

impl Reaction {
    #[inline(always)]
    pub fn of(graph: &Graph, plans: &mut Plans, from: NodeId, stance: &Stance, at_ns: i64, output: &Output) -> Self {
        let (node, state) = (&graph.nodes[from], stance.state);
        let mut it = Reaction { state, since: node.sent, cause: from, ..Reaction::default() };
        let (own, Some(gate)) = (&graph.gates[node.gate], graph.gates.get(stance.gate)) else { return it };
        let is_open = |gate: &Gate| gate.missing == 0 && gate.at_ns <= at_ns;
        if node.message == Message::Call && (!is_open(gate) || at_ns - node.at_ns < SIBLING_NS_MAX) {
            let was_held = at_ns == node.at_ns || node.turn.is_some();
            let (bin, factor) = (bin(at_ns - node.at_ns), if was_held { HELD_FACTOR } else { 1.0 });
            (it.arc.weight, it.arc.bin) =
                (factor * plans.weigh(state, output, Trigger::Sent, at_ns - node.at_ns).1, bin);
            it.soon = plans.waits(state, Trigger::Sent, bin);
        }
        if !is_open(gate) {
            it.later = plans.waits(state, Trigger::Joined, 0);
        }
        let (trigger, cause) = if is_open(gate) { (Trigger::Joined, gate) } else { (Trigger::Returned, own) };
        if is_open(cause) {
            let (state, bin) =
                (if cause.failed { plans.after_failure(state) } else { state }, bin(at_ns - cause.at_ns));
            let (chance, weight) = plans.weigh(state, output, trigger, at_ns - cause.at_ns);
            if weight > it.arc.weight {
                it.arc = Arc { trigger, follows_failure: cause.failed, bin, ..it.arc };
                it.is_out_of_turn = cause.failed && output.class == node.class;
                (it.state, it.chance, it.since, it.cause) = (state, chance, cause.opened, cause.node);
            }
            it.arc.weight += weight;
            it.soon += plans.waits(state, trigger, bin);
        } else if stance.gate != node.gate {
            it.later += plans.waits(state, Trigger::Returned, 0);
        }
        if !is_open(gate) {
            it.add_branch(graph, plans, node, stance, at_ns, output);
        }
        it
    }

    /// Adds the earlier call that came back last as a trigger.
    fn add_branch(
        &mut self,
        graph: &Graph,
        plans: &mut Plans,
        node: &Node,
        stance: &Stance,
        at_ns: i64,
        output: &Output,
    ) {
        let branches =
            (0..).zip(&stance.branches).map_while(|(place, it)| Some((place, it.state, graph.gates.get(it.gate)?)));
        let back = branches.filter(|(.., gate)| gate.missing == 0 && gate.at_ns <= at_ns);
        let Some((place, state, cause)) = back.max_by_key(|(.., gate)| gate.at_ns) else { return };
        let (state, bin) = (if cause.failed { plans.after_failure(state) } else { state }, bin(at_ns - cause.at_ns));
        let (chance, weight) = plans.weigh(state, output, Trigger::Returned, at_ns - cause.at_ns);
        // A hedged request goes on when either call returns.
        let weight = weight
            + if node.is_hedged { plans.weigh(state, output, Trigger::Joined, at_ns - cause.at_ns).1 } else { 0.0 };
        let weight = weight * (1.0 + BRANCH_FACTOR * plans.branching_share());
        if weight > self.arc.weight {
            self.arc =
                Arc { trigger: Trigger::Returned, branch: Some(place), follows_failure: cause.failed, bin, ..self.arc };
            (self.state, self.chance, self.since, self.cause) = (state, chance, cause.opened, cause.node);
        }
        self.arc.weight += weight;
        self.soon += plans.waits(state, Trigger::Returned, bin);
    }

    /// The same by its place in the queue, if the output has left one.
    #[inline(always)]
    pub fn in_queue(mut self, to: &Node, near: &[Candidate], plans: &Plans) -> Self {
        let Some(turn) = to.turn else { return self };
        let share = self.chance * weight_in_queue(self.input(), turn, near);
        let (queued, prompt) = (HANDOVER_DENSITY * share, JUMPING * self.arc.weight);
        (self.arc.weight, self.arc.has_queued) = (queued + prompt, queued > prompt);
        (self.soon, self.is_out_of_turn) = (plans.waits(self.state, self.arc.trigger, 0), true);
        self
    }

    /// The input that triggers it, or zero.
    pub fn input(&self) -> u32 {
        if self.arc.trigger == Trigger::Sent { 0 } else { self.since.inputs }
    }

    /// The same, if that is served in turn.
    pub fn served_input(&self) -> u32 {
        if self.is_out_of_turn { 0 } else { self.input() }
    }
}
