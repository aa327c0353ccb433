//! Finds the paths that a request's plan allows, one call deeper at a time.

use reqpath_records::MILLISECOND_NS;

use super::graph::{Cursor, Graph, Node};
use super::lattice::{Answer, Move};
use super::market::Market;
use super::pace::{Outlook, Pace};
use super::ring::{NONE, Ring};
use super::timeline::{Call, CallId, Input, InputId, Request, Turn};
use crate::belief::{Inputs, TIE_SPREAD_NS_MAX};
use crate::horizon::TRAILING_NS;
use crate::model::gaps::{self, Gaps};
use crate::model::plans::{StateId, StateKey, Step, Trigger};
use crate::model::state::{Choice, State};
use crate::model::trouble::Reaction;
use crate::model::{Class, Model};

const DEPTH_MAX: usize = 64;
/// One search is given up after this much work.
const WORK_MAX: usize = 100_000;
/// A step that waits looks at no more calls than this.
const WAITING_CALLS_MAX: usize = 4000;
/// A call that returns this near to the response stays in the beam, and after a wait no other may be a plan's last.
const LANDING_NS: i64 = 40 * MILLISECOND_NS;
/// A move is a surprise if its density is below this share of a typical one's: if it is prompt, and after a wait.
const SURPRISE_SHARES: [f32; 2] = [1e-3, 1e-5];
/// A request that fails often leaves calls behind, whatever its plan.
const OUTLIVES_FAILED_MIN: f32 = 0.2;
const OUTLIVES_MIN: f32 = 0.02;
/// A step never seen goes only to a call with a lower price.
const STRAY_PRICE_MAX: f32 = 0.1;
const SPARE_LONE_SHARE_MIN: f32 = 0.05;
const NOVEL_ASIDE_PROBABILITY: f32 = 0.03;
/// From this depth on a call costs what it brings, or a long run of others' calls would push the true path out.
const RUN_DEPTH_MIN: usize = 4;

/// How widely to search.
#[derive(Clone, Copy)]
pub struct Breadth {
    pub beam: usize,
    /// Paths lighter than this share of the best at their depth are dropped.
    pub cutoff: f64,
    /// Fainter arcs are left out of the lattice.
    pub belief_min: f64,
    /// It looks far from each turn, and through calls that have been decided.
    pub is_far: bool,
    /// It works back from the response first, and looks far only for the calls that lead there.
    pub is_led: bool,
    /// It tries steps never seen.
    pub explores: bool,
}

/// A moment at which a request may send its next message.
#[derive(Clone, Copy)]
struct Opening {
    node: u32,
    cursor: Cursor,
    forward: f64,
    from_ns: i64,
    trouble: Option<(Class, u8, Reaction)>,
    /// The probability of that reaction.
    factor: f32,
}

/// One kind of next message.
#[derive(Clone, Copy)]
struct Way {
    step: Step,
    next: StateId,
    probability: f32,
    outlives: f32,
    waits: bool,
}

impl Way {
    fn of(&Choice { step, next, weight, outlives, has_own_gaps, .. }: &Choice) -> Self {
        Way { step, next, probability: weight, outlives, waits: has_own_gaps }
    }
}

pub struct Search<'a> {
    pub model: &'a Model,
    pub pace: &'a Pace,
    pub market: &'a Market,
    pub calls: &'a Ring<Call>,
    pub inputs: &'a Ring<Input>,
    pub answers: &'a mut Inputs,
    pub graph: &'a mut Graph,
    pub request: Request,
    /// In order, if it is led.
    pub leads: &'a [CallId],
    pub watermark_ns: i64,
    pub breadth: Breadth,
    /// In calls looked at.
    pub work: usize,
    pub depth: usize,
}

impl<'a> Search<'a> {
    /// Leaves the paths in the graph, and returns the work done.
    pub fn run(mut self) -> usize {
        let (state, after) = (self.model.plans.start(self.request.method), Class::START);
        let root = Cursor { state, after, last: NONE, join: NONE, failed: NONE, attempt: 0, is_after_aside: false };
        self.graph.begin(root, self.breadth.cutoff);
        self.expand(0);
        for depth in 1..DEPTH_MAX {
            self.depth = depth;
            self.graph.deepen();
            if self.graph.beam.is_empty() || self.work > WORK_MAX {
                break;
            }
            for place in 0..self.graph.beam.len() {
                let node = self.graph.beam[place];
                let is_landing = |join: &Call| (0..LANDING_NS).contains(&(self.request.end_ns - join.end_ns));
                let join = || self.calls.get(self.graph.nodes[node as usize].cursor.join);
                let Cursor { last, join: join_id, .. } = self.graph.nodes[node as usize].cursor;
                let is_lead = || [last, join_id].iter().any(|call| self.leads.binary_search(call).is_ok());
                let may_stay = || if self.breadth.is_led { is_lead() } else { join().is_some_and(is_landing) };
                if place < self.breadth.beam || may_stay() {
                    self.expand(node);
                }
            }
        }
        self.work
    }

    fn expand(&mut self, node: u32) {
        self.work += 6;
        let Node { cursor, forward, .. } = self.graph.nodes[node as usize];
        let state = self.model.plans.state(cursor.state);
        let start = (self.request.arrival, self.request.start_ns);
        let (input, join_ns) = self.calls.get(cursor.join).map_or(start, |join| (join.input, join.end_ns));
        let mut opening = Opening { node, cursor, forward, from_ns: join_ns, trouble: None, factor: 1.0 };
        if cursor.last != NONE && (state.habits.siblings != 0 || self.breadth.explores) {
            self.follow_sibling(&Opening { from_ns: self.calls[cursor.last].start_ns, ..opening }, state, join_ns);
        }
        if cursor.failed != NONE {
            opening = self.follow_failure(opening, input);
        }
        if self.request.is_open() {
            self.keep_waiting(&opening, state, input);
        }
        if input != NONE && join_ns <= self.request.end_ns {
            self.follow_join(&opening, state, input);
        }
    }

    fn gaps(&self, state: &State, choice: &Choice) -> &'a Gaps {
        &self.model.plans.state(state.general).rows[usize::from(choice.row)].gaps
    }

    fn waits(state: &State) -> impl Iterator<Item = &Choice> {
        let choices = if state.habits.has_own_gaps { &state.choices[..] } else { &[] };
        choices.iter().filter(|choice| choice.has_own_gaps && choice.step.trigger == Trigger::Join)
    }

    /// An open request's path may end here, if its next message can still be to come.
    #[inline(always)]
    fn keep_waiting(&mut self, opening: &Opening, state: &State, input: InputId) {
        let stop = self.inputs.get(input).map_or(1.0 - state.habits.sibling_share, |input| {
            let waited_ns = (self.watermark_ns - input.at_ns) as f32;
            let of_waits = Self::waits(state).map(|it| it.weight * self.gaps(state, it).survival(waited_ns));
            state.habits.prompt_share * self.pace.of(input).gaps.survival(waited_ns) + of_waits.sum::<f32>()
        });
        self.graph.add_stop(opening.node, opening.factor * (stop + 1e-5));
    }

    fn until_ns(&self) -> i64 {
        self.request.end_ns.saturating_add(TIE_SPREAD_NS_MAX)
    }

    /// A call that is still out may belong to a request that is too, and has not bid for it.
    fn is_stray(&self, call: &Call) -> bool {
        let is_spare =
            call.end_ns <= self.request.end_ns || self.market.lane(call.class).lone_share > SPARE_LONE_SHARE_MIN;
        call.price < STRAY_PRICE_MAX && is_spare
    }

    #[inline(always)]
    fn is_wanted(&self, call: &Call, classes: u64) -> bool {
        let is_known = classes & call.class.bit() != 0;
        (is_known || self.breadth.explores && self.is_stray(call)) && (!call.is_decided || self.breadth.is_far)
    }

    #[cold]
    fn novel_way(&self, state: &State, trigger: Trigger, class: Class) -> Way {
        let next = self.model.plans.find(StateKey::general(self.request.method, class));
        let probability = 0.5 * state.novel * self.market.lane(class).share;
        Way { step: Step { trigger, class, is_aside: false }, next, probability, outlives: 0.01, waits: false }
    }

    fn follow_sibling(&mut self, opening: &Opening, state: &'a State, join_ns: i64) {
        let (calls, shapes) = (self.calls, &self.model.shapes);
        let (stretch, calls_max) = if self.breadth.is_far { (60.0, 100) } else { (3.0, 12) };
        let reach_ns = stretch * state.habits.sibling_reach_ns.max(shapes.typical_ns);
        let until_ns = opening.from_ns.saturating_add(reach_ns as i64).min(join_ns).min(self.until_ns());
        let near = calls.from(opening.cursor.last + 1).take(calls_max);
        for (id, call) in near.take_while(|(_, call)| call.start_ns < until_ns) {
            if !self.is_wanted(call, state.habits.siblings) {
                continue;
            }
            // Calls of many requests share a packet too, so sharing one is not the evidence that so short a gap would be.
            let density_max = if call.is_tied { 1.0 / shapes.typical_ns } else { f32::MAX };
            let density = |gaps: &Gaps| gaps.density_at((call.start_ns - opening.from_ns) as f32).min(density_max);
            let mut is_known = false;
            for choice in state.steps(Trigger::Sibling, call.class) {
                self.try_call(opening, Way::of(choice), id, density(self.gaps(state, choice)), Answer::NONE);
                is_known = true;
            }
            if !is_known && self.breadth.explores && self.is_stray(call) {
                let way = self.novel_way(state, Trigger::Sibling, call.class);
                self.try_call(opening, way, id, density(&shapes.sibling), Answer::NONE);
            }
        }
    }

    #[inline(always)]
    fn follow_join(&mut self, opening: &Opening, state: &'a State, id: InputId) {
        let (calls, input, cursor) = (self.calls, &self.inputs[id], opening.cursor);
        let first = input.next_call.max(cursor.last.wrapping_add(1));
        let due = if cursor.is_after_aside { input.due_turn.max(calls[cursor.last].turn + 1) } else { input.due_turn };
        let is_prompt = state.habits.prompt != 0 || self.breadth.is_far;
        let outlook = self.pace.outlook((id, input), self.answers, self.model, is_prompt, self.breadth.is_far);
        if !self.request.is_open() {
            self.respond(opening, state, &outlook, id, due);
        }
        for choice in Self::waits(state).filter(|choice| !choice.step.class.is_response()) {
            if self.breadth.is_far || !choice.is_unusual() {
                let reach_ns = choice.reach_ns * if self.breadth.is_far { 6.0 } else { 2.0 };
                self.follow_wait(opening, Way::of(choice), first, self.gaps(state, choice), reach_ns);
            }
        }
        let classes = state.habits.prompt & !Class::SUCCESS.bit();
        if classes == 0 && !self.breadth.explores {
            return;
        }
        let reach = outlook.level.reaches[usize::from(self.breadth.is_far)];
        let until_ns = (input.at_ns + reach.gap_ns).min(self.request.end_ns.saturating_add(TRAILING_NS));
        let is_near = |(_, call): &(_, &Call)| call.start_ns < until_ns && call.turn <= due + reach.later;
        let near_from = first.max(input.due_call.saturating_sub(reach.earlier));
        if !self.leads.is_empty() {
            let far_ns = input.at_ns + outlook.level.reaches[1].gap_ns;
            let leads =
                self.leads[self.leads.partition_point(|&lead| lead < first)..].iter().map(|&lead| (lead, &calls[lead]));
            for (lead, call) in
                leads.take_while(|(_, call)| call.start_ns < far_ns).filter(|it| it.0 < near_from || !is_near(it))
            {
                for choice in state.steps(Trigger::Join, call.class).filter(|choice| !choice.has_own_gaps) {
                    let density = outlook.density((call.start_ns - input.at_ns) as f32, call.turn, due);
                    self.try_call(opening, Way::of(choice), lead, density, Answer { input: id, due, density });
                }
            }
        }
        for (call_id, call) in calls.from(near_from).take_while(is_near) {
            if !self.is_wanted(call, classes) {
                continue;
            }
            self.work += 1;
            let (gap_ns, spacing_ns) = ((call.start_ns - input.at_ns) as f32, self.market.lane(call.class).spacing_ns);
            let bound = opening.forward * f64::from(spacing_ns * outlook.density_max_from(gap_ns));
            if bound <= self.graph.weight_min * f64::from(call.price.max(1.0)) {
                if bound <= self.graph.weight_min && classes.is_power_of_two() && !self.breadth.explores {
                    break;
                }
                continue;
            }
            // The ordered pass takes a call that it has no step for to come before the answer.
            let due = if call.price < STRAY_PRICE_MAX && self.breadth.explores && due.wrapping_sub(call.turn) <= 3 {
                call.turn
            } else {
                due
            };
            let answer = || Answer { input: id, due, density: outlook.density(gap_ns, call.turn, due) };
            let mut is_known = false;
            for choice in state.steps(Trigger::Join, call.class) {
                if !choice.has_own_gaps && self.may_land(call, choice) {
                    let answer = answer();
                    self.try_call(opening, Way::of(choice), call_id, answer.density, answer);
                }
                is_known = true;
            }
            if !is_known && self.breadth.explores && self.is_stray(call) {
                let answer = answer();
                self.try_call(
                    opening,
                    self.novel_way(state, Trigger::Join, call.class),
                    call_id,
                    answer.density,
                    answer,
                );
                let step = Step { trigger: Trigger::Join, class: call.class, is_aside: true };
                let probability = NOVEL_ASIDE_PROBABILITY * self.market.lane(call.class).share;
                let way = Way { step, next: cursor.state, probability, outlives: 1.0, waits: false };
                self.try_call(opening, way, call_id, answer.density, answer);
            }
        }
    }

    /// An awaited call ends before its request, and a plan's last call just before.
    #[inline(always)]
    fn may_land(&self, call: &Call, choice: &Choice) -> bool {
        if self.request.is_open() || self.request.failed || choice.step.is_aside {
            return true;
        }
        if call.end_ns > self.request.end_ns {
            return choice.outlives > OUTLIVES_MIN;
        }
        !self.model.plans.state(choice.next).habits.is_last || call.failed || self.breadth.explores || self.lands(call)
    }

    #[inline(always)]
    fn lands(&self, call: &Call) -> bool {
        let reach = self.pace.of(&self.inputs[call.input]).reaches[usize::from(self.breadth.is_far)];
        self.request.end_ns - call.end_ns < 2 * reach.gap_ns
    }

    /// A step with a wait of its own has many candidates, unless it is the last, which is found back from the response.
    fn follow_wait(&mut self, opening: &Opening, way: Way, first: CallId, gaps: &Gaps, reach_ns: f32) {
        let is_last = self.model.plans.state(way.next).habits.is_last && opening.trouble.is_none();
        if is_last && self.request.is_open() {
            return;
        }
        let (calls, end_ns) = (self.calls, self.request.end_ns);
        let ends_ns = match (is_last, self.request.failed) {
            (true, _) => end_ns - 2 * LANDING_NS..=end_ns,
            (false, false) => 0..=end_ns,
            (false, true) => 0..=i64::MAX,
        };
        let until_ns = opening.from_ns.saturating_add(reach_ns as i64).min(self.until_ns());
        let near = calls.from(first).take(WAITING_CALLS_MAX).take_while(|(_, call)| call.start_ns < until_ns);
        for (id, call) in near.filter(|(_, call)| call.class == way.step.class && !call.is_decided) {
            if ends_ns.contains(&call.end_ns) && (!is_last || self.lands(call))
                || is_last && call.failed && call.end_ns <= end_ns && self.breadth.is_far
            {
                let density = gaps.density_at((call.start_ns - opening.from_ns) as f32);
                self.try_call(opening, way, id, density, Answer::NONE);
            }
        }
    }

    /// Tries a retry and giving up, and returns the opening for carrying on regardless.
    #[cold]
    fn follow_failure(&mut self, join: Opening, join_input: InputId) -> Opening {
        let (cursor, failed) = (join.cursor, &self.calls[join.cursor.failed]);
        let (trouble, method) = (self.model.trouble(failed.class, cursor.attempt), self.request.method);
        let opening = |reaction, from_ns| Opening {
            from_ns,
            trouble: Some((failed.class, cursor.attempt, reaction)),
            factor: trouble.probability(method, reaction),
            ..join
        };
        let (retry, (gaps, reach_ns)) = (opening(Reaction::Retry, failed.end_ns), trouble.retry_gaps(false));
        let step = Step { trigger: Trigger::Return(failed.class), class: failed.class, is_aside: false };
        let way = Way { step, next: cursor.state, probability: 1.0, outlives: 0.01, waits: true };
        let first = self.inputs[failed.input].next_call.max(cursor.last + 1);
        self.follow_wait(&retry, way, first, gaps, reach_ns * if self.breadth.is_far { 4.0 } else { 1.5 });
        if self.request.is_open() {
            self.graph.add_stop(join.node, retry.factor * gaps.survival((self.watermark_ns - failed.end_ns) as f32));
        } else if self.request.failed {
            for (reaction, id) in [(Reaction::Abort, failed.input), (Reaction::AbortAfterJoin, join_input)] {
                let Some(input) = self.inputs.get(id).filter(|it| it.at_ns <= self.request.end_ns) else { continue };
                let outlook = self.pace.outlook((id, input), self.answers, self.model, true, true);
                let opening = opening(reaction, input.at_ns);
                let answer = self.answer_by_response(&opening, &outlook, id, input.due_turn);
                self.add_response(&opening, answer.density, answer, false);
            }
        }
        opening(Reaction::CarryOn, join.from_ns)
    }

    #[inline(always)]
    fn answer_by_response(&self, opening: &Opening, outlook: &Outlook, input: InputId, due: Turn) -> Answer {
        let gap_ns = (self.request.end_ns - opening.from_ns) as f32;
        Answer { input, due, density: outlook.density(gap_ns, self.request.turn, due) }
    }

    #[inline(always)]
    fn respond(&mut self, opening: &Opening, state: &State, outlook: &Outlook, input: InputId, due: Turn) {
        let (gap_ns, is_leaf) = ((self.request.end_ns - opening.from_ns) as f32, opening.cursor.join == NONE);
        match state.step(Trigger::Join, self.request.response()) {
            Some(choice) if choice.has_own_gaps || is_leaf => {
                let density = self.gaps(state, choice).density_at(gap_ns);
                self.add_response(opening, choice.weight * density, Answer::NONE, true);
            }
            Some(choice) => {
                let answer = self.answer_by_response(opening, outlook, input, due);
                self.add_response(opening, choice.weight * answer.density, answer, false);
            }
            None if self.breadth.is_far || self.request.failed => {
                let (wide, wide_share) = (Model::wide_density(gaps::bin(gap_ns)), if is_leaf { 1.0 } else { 0.2 });
                let prompt = self.answer_by_response(opening, outlook, input, due).density;
                let probability = state.novel * if self.request.failed { 0.03 } else { 0.3 };
                self.add_response(opening, probability * (prompt + wide_share * (wide - prompt)), Answer::NONE, false);
            }
            None => {}
        }
    }

    #[inline(always)]
    fn moved(&self, opening: &Opening, step: Step, (turn, at_ns): (Turn, i64), answer: Answer) -> Move {
        let (Cursor { state, after, .. }, gap_ns) = (opening.cursor, (at_ns - opening.from_ns) as f32);
        Move { state, after, step, answer, turn, gap_ns, trouble: opening.trouble, is_surprising: false }
    }

    #[inline(always)]
    fn is_surprising(&self, density: f32, waits: bool) -> bool {
        density * self.model.shapes.typical_ns < SURPRISE_SHARES[usize::from(waits)]
    }

    #[inline(always)]
    fn add_response(&mut self, opening: &Opening, density: f32, answer: Answer, waits: bool) {
        let (request, weight) = (self.request, opening.factor * density);
        let step = Step { trigger: Trigger::Join, class: request.response(), is_aside: false };
        let taken = self.moved(opening, step, (request.turn, request.end_ns), answer);
        let taken = Move { is_surprising: self.is_surprising(weight, waits), ..taken };
        self.graph.add_response(opening.node, taken, weight, self.model.shapes.typical_ns);
    }

    #[inline(always)]
    fn try_call(&mut self, opening: &Opening, way: Way, id: CallId, density: f32, answer: Answer) {
        self.work += 2;
        let (call, cursor) = (&self.calls[id], opening.cursor);
        let mut density = opening.factor * way.probability * density;
        if call.end_ns > self.request.end_ns {
            density *= way.outlives.max(if self.request.failed { OUTLIVES_FAILED_MIN } else { 0.0 });
        }
        // At its true price an unclaimed call is worth so much that any path through it would push the right one out.
        let weight = density * self.market.lane(call.class).spacing_ns;
        let worth = 1.0 / call.price.max(if self.depth >= RUN_DEPTH_MIN { weight.max(1.0) } else { 1.0 });
        if opening.forward * f64::from(weight * worth) <= self.graph.weight_min {
            return;
        }
        let (is_retry, is_parallel) =
            (matches!(opening.trouble, Some((.., Reaction::Retry))), way.step.trigger != Trigger::Join);
        let next = if way.step.is_aside {
            Cursor { last: id, is_after_aside: true, ..cursor }
        } else {
            let is_outlasted = is_parallel && self.calls.get(cursor.join).is_some_and(|join| join.end_ns > call.end_ns);
            let earlier_failure = if is_parallel && !is_retry { cursor.failed } else { NONE };
            Cursor {
                state: way.next,
                after: if is_retry { cursor.after } else { call.class },
                last: id,
                join: if is_outlasted { cursor.join } else { id },
                failed: if call.failed && earlier_failure == NONE { id } else { earlier_failure },
                attempt: if is_retry { cursor.attempt.saturating_add(1) } else { 0 },
                is_after_aside: false,
            }
        };
        let taken = self.moved(opening, way.step, (call.turn, call.start_ns), answer);
        let taken = Move { is_surprising: !way.step.is_aside && self.is_surprising(density, way.waits), ..taken };
        self.graph.add_call(opening.node, next, taken, weight, worth);
    }
}
