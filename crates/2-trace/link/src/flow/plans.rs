//! What the requests of each method do next, and how soon: a Markov chain over their messages.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::gaps::{Curve, Table, lognormal};
use super::pace::Pace;

/// A method of requests, from one.
pub type Method = u16;
/// The method of work that no request caused.
pub const BACKGROUND: Method = 0;

/// A kind of output: a good response, a failed one, or from `FIRST_CALL` on a method of calls.
pub type Class = u16;
pub const RESPONSE: Class = 0;
pub const FAILED_RESPONSE: Class = 1;
pub const FIRST_CALL: Class = 2;
pub const START: Class = Class::MAX;

/// A bit for each class, modulo 64.
pub type ClassSet = u64;

pub fn set_of(class: Class) -> ClassSet {
    1 << (class % 64)
}

pub type StateId = u32;
type CurveId = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Trigger {
    /// The last message was sent.
    #[default]
    Sent,
    /// The request arrived, or all its calls are back.
    Joined,
    /// The last call is back, and others are not.
    Returned,
}

pub const TRIGGERS: [Trigger; 3] = [Trigger::Sent, Trigger::Joined, Trigger::Returned];

/// How many steps it counts as that a state may take any.
const NOVELTY: f32 = 0.42;
/// Like calls in a row are counted up to this.
const REPEATS_MAX: u8 = 4;
/// The chances of those triggers after a call, before anything is known.
const SENT_PRIOR: f32 = 0.15;
const RETURNED_PRIOR: f32 = 0.02;
/// The lognormal that a reaction is first taken to have.
const GAP_US: f32 = 400.0;
const GAP_SIGMA: f32 = 1.4;
/// The weights of a step to a class that its method never sends, and to one that is new to the process.
const UNHABITUAL: f32 = 0.02;
const NEW_CLASS: f32 = 0.3;
/// Timing hardly shows that a plan lacks a pipelined call. So such a step keeps this weight, however well its state is known.
const PIPELINED_NOVELTY: f32 = 0.15;
const KNOWN_STEPS_MIN: f32 = 8.0;
const LIKELY_MIN: f32 = 0.004;
const FADE: f32 = 0.82;
/// Of states, steps and curves together, each counted by its size in about 100 bytes.
const SIZE_MAX: usize = 300_000;

/// The process as a whole has gaps after a send, an arrival, a return and a failure.
const ROWS: usize = 4;
/// Each row has a curve for calls, one for responses and one for either.
const COLUMNS: usize = 3;
const EITHER: usize = 2;
/// The curve of any output after an arrival.
const REACTION: usize = COLUMNS + EITHER;
static PRIORS: LazyLock<[Table; ROWS]> = LazyLock::new(|| {
    let after_input = lognormal(GAP_US, GAP_SIGMA, 3e-3);
    [lognormal(60.0, 1.3, 3e-4), after_input, after_input, lognormal(3000.0, 2.5, 1e-2)]
});

/// A place in a plan.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub method: Method,
    /// The classes that were last sent side by side. They leave in any order, so they are a set.
    group: ClassSet,
    /// The one that was last repeated, or else the highest; and how often it came.
    pub class: Class,
    repeats: u8,
    /// The group before.
    before: ClassSet,
    /// The call that it waited for has failed.
    failed: bool,
}

impl Place {
    pub fn after(method: Method, class: Class) -> Self {
        let group = if class == START { 0 } else { set_of(class) };
        Place { method, group, class, repeats: 1, before: 0, failed: false }
    }

    fn then(self, class: Class, trigger: Trigger) -> Self {
        let (group, repeats) = (self.group | set_of(class), REPEATS_MAX.min(self.repeats + 1));
        if trigger == Trigger::Sent && group != self.group {
            Place { group, class: class.max(self.class), repeats: 1, failed: false, ..self }
        } else if trigger == Trigger::Sent || self.group == set_of(class) {
            Place { class, repeats, failed: false, ..self }
        } else {
            Place { before: self.group, ..Place::after(self.method, class) }
        }
    }

    /// A long run must be cheap for any method, or the first that has learned one would take those of all the others.
    pub fn prolongs_run(self, class: Class) -> bool {
        self.repeats == REPEATS_MAX && class == self.class
    }

    fn row(self, trigger: Trigger) -> usize {
        match trigger {
            Trigger::Sent => 0,
            _ if self.class == START => 1,
            _ => 2 + usize::from(self.failed),
        }
    }

    /// The chance of each trigger, before anything is known.
    fn priors(self) -> [f32; 3] {
        match self.class {
            START => [0.0, 1.0, 0.0],
            _ if self.method == BACKGROUND => [0.1 * SENT_PRIOR, 0.1, 0.0],
            _ => [SENT_PRIOR, 1.0 - SENT_PRIOR - RETURNED_PRIOR, RETURNED_PRIOR],
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub place: Place,
    /// How often each trigger has led on from it, and how often background work has ended in it.
    by_trigger: [f32; 3],
    stops: f32,
    /// How often no sibling has followed. That is known at once, and the step after the replies perhaps seconds later.
    rests: f32,
    /// By trigger: the chance that one count stands for.
    per_count: [f32; 3],
    priors: [f32; 3],
    /// By trigger: the gaps of all its steps.
    curves: [CurveId; 3],
    after_failure: Option<StateId>,
    /// Its commonest next class, and how often that came.
    usual: (Class, f32),
    /// The class that most of its waits end in, and by what majority.
    awaited: (Class, f32),
    /// What it is at all likely to send after a send, and after an input.
    likely: [ClassSet; 2],
    #[serde(skip)]
    outlook: Outlook,
}

impl State {
    /// What it most likely sends if it has not reacted promptly.
    pub fn class_after_wait(&self) -> Class {
        if self.awaited.1 > 0.0 { self.awaited.0 } else { self.usual.0 }
    }

    /// That it sends no more. Only background work may end without a response.
    #[inline]
    pub fn stop_chance(&self) -> f32 {
        if self.place.method == BACKGROUND { (self.stops + 0.88 * NOVELTY) * self.per_count[1] } else { 0.0 }
    }

    /// A state that is hardly known may send anything.
    #[inline]
    pub fn likely_classes(&self, after_input: bool) -> ClassSet {
        let way = usize::from(after_input);
        if self.per_count[way] * KNOWN_STEPS_MIN > 1.0 { ClassSet::MAX } else { self.likely[way] }
    }

    fn note_if_likely(&mut self, class: Class, step: &Step) {
        let [sent, joined, returned] = step.by_trigger;
        for (way, count) in [sent, joined + returned].into_iter().enumerate() {
            self.likely[way] |= if count * self.per_count[way] > LIKELY_MIN { set_of(class) } else { 0 };
        }
    }

    fn recount(&mut self) {
        let ([sent, joined, returned], prior) = (self.by_trigger, NOVELTY - self.priors[0]);
        let per_send = (sent + self.rests + NOVELTY).recip();
        let per_other = per_send * (self.rests + prior) / (joined + returned + self.stops + prior);
        self.per_count = [per_send, per_other, per_other];
    }
}

/// A state's odds for the output in hand, which many messages in that state ask for in turn.
#[derive(Clone, Default)]
struct Outlook {
    serial: u64,
    /// Where a send leads, and an input.
    next: [Option<StateId>; 2],
    /// By trigger. The pairs are for a step that is new, and for the known one.
    chances: [f32; 3],
    weights: [[f32; 2]; 3],
    curves: [[CurveId; 2]; 3],
    /// The weight of a new step to a sibling that lies in a buffer for as long as a reaction takes.
    deferred: f32,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Step {
    next: [Option<StateId>; 2],
    pub by_trigger: [f32; 3],
    curves: [CurveId; 3],
    /// By `Output::naming`.
    namings: [f32; 3],
}

/// An output, as plans see it.
pub struct Output {
    /// Differs between any two.
    pub serial: u64,
    pub class: Class,
    /// Its class's share of all outputs.
    pub share: f32,
    pub count: f32,
    /// How often its class shares a packet, or zero if it shares a value.
    pub pipelining: f32,
    /// Whether it shares no value, one with a request, or one with a call; and one over how often its class does so.
    pub naming: usize,
    pub naming_rarity: f32,
}

/// One step that was taken.
pub struct Lesson {
    pub state: StateId,
    pub trigger: Trigger,
    pub bin: u8,
    /// How much it counts for the gaps, and for the plan.
    pub belief: f32,
    pub weight: f32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Plans {
    states: Vec<State>,
    state_ids: FxHashMap<Place, StateId>,
    steps: FxHashMap<(StateId, Class), Step>,
    /// A method's outputs of each class, and under `START` of all.
    habits: FxHashMap<(Method, Class), f32>,
    /// The process's own come first.
    curves: Vec<Curve>,
    pub pace: Pace,
    /// For the output and the method that were last asked about: the weight of a new step.
    #[serde(skip)]
    last_habit: (u64, Method, f32),
}

impl Default for Plans {
    fn default() -> Self {
        let curves = (0..ROWS * COLUMNS).map(|id| Curve::new(&PRIORS[id / COLUMNS])).collect();
        let (states, state_ids, steps, habits) = Default::default();
        Plans { states, state_ids, steps, habits, curves, pace: Pace::default(), last_habit: Default::default() }
    }
}

impl std::ops::Index<StateId> for Plans {
    type Output = State;

    #[inline]
    fn index(&self, id: StateId) -> &State {
        &self.states[id as usize]
    }
}

impl Plans {
    pub fn is_overgrown(&self) -> bool {
        2 * self.states.len() + self.steps.len() + 10 * self.curves.len() > SIZE_MAX
    }

    pub fn state_at(&mut self, place: Place) -> StateId {
        *self.state_ids.entry(place).or_insert_with(|| {
            self.states.push(State {
                place,
                by_trigger: [0.0; 3],
                stops: 0.0,
                rests: 0.0,
                per_count: [NOVELTY.recip(); 3],
                priors: place.priors().map(|chance| NOVELTY * chance),
                curves: TRIGGERS.map(|trigger| (COLUMNS * place.row(trigger) + EITHER) as CurveId),
                after_failure: None,
                usual: (if place.failed { place.class } else { RESPONSE }, 0.0),
                awaited: (RESPONSE, 0.0),
                likely: [0; 2],
                outlook: Outlook::default(),
            });
            self.states.len() as StateId - 1
        })
    }

    pub fn after_failure(&mut self, id: StateId) -> StateId {
        let failed = self[id].after_failure.unwrap_or_else(|| self.state_at(Place { failed: true, ..self[id].place }));
        *self.states[id as usize].after_failure.insert(failed)
    }

    /// The same, or the state itself if no call has failed in it yet.
    pub fn known_after_failure(&self, id: StateId) -> StateId {
        self[id].after_failure.unwrap_or(id)
    }

    #[inline]
    pub fn next(&mut self, id: StateId, output: &Output, trigger: Trigger) -> StateId {
        let way = usize::from(trigger != Trigger::Sent);
        let known = self.outlook(id, output).next[way];
        let next = known.unwrap_or_else(|| self.state_at(self[id].place.then(output.class, trigger)));
        *self.states[id as usize].outlook.next[way].insert(next)
    }

    /// The chance that the next output has this trigger, and has not come by this bin.
    #[inline(always)]
    pub fn waits(&self, id: StateId, trigger: Trigger, bin: u8) -> f32 {
        let (state, trigger) = (&self[id], trigger as usize);
        let survival = self.curves[state.curves[trigger] as usize].survival[usize::from(bin)];
        let waiting = (state.by_trigger[trigger] + state.priors[trigger]) * state.per_count[trigger] * survival;
        if trigger != 0 || !self.pace.defers() {
            return waiting;
        }
        waiting + 0.5 * self.pace.pipelined_share() * self.curves[REACTION].survival[usize::from(bin)]
    }

    /// The chance of a step, and that times the density of its gap and the odds of what it names.
    #[inline(always)]
    pub fn weigh(&mut self, id: StateId, output: &Output, trigger: Trigger, gap_ns: i64) -> (f32, f32) {
        let (outlook, trigger) = (self.outlook(id, output), trigger as usize);
        let (chance, weights, curves) = (outlook.chances[trigger], outlook.weights[trigger], outlook.curves[trigger]);
        let deferred = outlook.deferred;
        let part = |part: usize| weights[part] * self.curves[curves[part] as usize].density_at(gap_ns);
        let deferred =
            if trigger == 0 && self.pace.defers() { deferred * self.curves[REACTION].density_at(gap_ns) } else { 0.0 };
        (chance, part(0) + part(1) + deferred)
    }

    #[inline(always)]
    fn outlook(&mut self, id: StateId, output: &Output) -> &Outlook {
        if self[id].outlook.serial != output.serial {
            self.states[id as usize].outlook = self.survey(id, output);
        }
        &self[id].outlook
    }

    fn survey(&mut self, id: StateId, output: &Output) -> Outlook {
        let method = self[id].place.method;
        if (self.last_habit.0, self.last_habit.1) != (output.serial, method) {
            let count = |class| *self.habits.get(&(method, class)).unwrap_or(&0.0);
            let habit = (count(output.class) + 2.0 * output.share) / (count(START) + 2.0);
            self.last_habit = (output.serial, method, habit + UNHABITUAL * output.share + NEW_CLASS / output.count);
        }
        let (state, new_step) = (&self[id], Step::default());
        let (step, place) = (self.steps.get(&(id, output.class)).unwrap_or(&new_step), state.place);
        // A failure is expected to be passed on or retried before one has been seen.
        let is_reaction = place.failed && (set_of(FAILED_RESPONSE) | place.group) & set_of(output.class) != 0;
        let novel = if is_reaction || place.prolongs_run(output.class) { 0.5 } else { self.last_habit.2 };
        let naming =
            (step.namings[output.naming] * output.naming_rarity + 1.0) / (step.namings.iter().sum::<f32>() + 1.0);
        let column = usize::from(output.class < FIRST_CALL);
        let mut outlook = Outlook { serial: output.serial, next: step.next, ..Outlook::default() };
        for (at, trigger) in TRIGGERS.into_iter().enumerate() {
            let new = (novel * state.per_count[at] + PIPELINED_NOVELTY * output.pipelining) * state.priors[at];
            let known = step.by_trigger[at] * state.per_count[at];
            (outlook.chances[at], outlook.weights[at]) = (new + known, [new * naming, known * naming]);
            outlook.curves[at] = [(COLUMNS * place.row(trigger) + column) as CurveId, step.curves[at]];
        }
        Outlook { deferred: self.pace.deferral() * outlook.weights[0][0], ..outlook }
    }

    /// Returns the state that the step leads to, and how often it has.
    pub fn learn(&mut self, output: &Output, lesson: Lesson) -> (StateId, f32) {
        let Lesson { state: id, trigger, bin, belief, weight } = lesson;
        let (class, next) = (output.class, if output.class < FIRST_CALL { id } else { self.next(id, output, trigger) });
        let step = self.steps.entry((id, class)).or_default();
        step.next[usize::from(trigger != Trigger::Sent)] = Some(next);
        let state = &mut self.states[id as usize];
        let (row, trigger) = (state.place.row(trigger), trigger as usize);
        for class in [class, START] {
            *self.habits.entry((state.place.method, class)).or_default() += weight;
        }
        state.by_trigger[trigger] += weight;
        state.recount();
        step.by_trigger[trigger] += weight;
        step.namings[output.naming] += weight;
        state.note_if_likely(class, step);
        if step.by_trigger[Trigger::Joined as usize] > state.usual.1 {
            state.usual = (class, step.by_trigger[Trigger::Joined as usize]);
        }
        if bin >= self.pace.wait_bin {
            let lead = state.awaited.1.min(20.0) + if state.awaited.0 == class { belief } else { -belief };
            state.awaited = if lead > 0.0 { (state.awaited.0, lead) } else { (class, -lead) };
        }
        let of_step = (usize::from(class < FIRST_CALL), &mut step.curves[trigger], step.by_trigger[trigger]);
        for (column, own, count) in [of_step, (EITHER, &mut state.curves[trigger], state.by_trigger[trigger])] {
            let general = COLUMNS * row + column;
            if bin < self.pace.wait_bin {
                self.curves[general].add(bin, belief, &PRIORS[row]);
            }
            if (*own as usize) < ROWS * COLUMNS {
                if count < 0.9 {
                    *own = general as CurveId;
                    continue;
                }
                *own = self.curves.len() as CurveId;
                self.curves.push(Curve::new(&self.curves[general].shares));
            }
            let (generals, owns) = self.curves.split_at_mut(*own as usize);
            owns[0].add(bin, belief, &generals[general].shares);
        }
        (next, step.by_trigger[trigger])
    }

    pub fn calls_per_request(&self, method: Method, class: Class) -> f32 {
        let count = |class| self.habits.get(&(method, class)).copied().unwrap_or(0.0);
        count(class) / (count(RESPONSE) + count(FAILED_RESPONSE) + 1.0)
    }

    /// Whether most of its requests make a call.
    pub fn makes_calls(&self, method: Method) -> bool {
        self.calls_per_request(method, START) > 1.5
    }

    pub fn follow_pace(&mut self, is_young: bool) {
        self.pace.follow([1, 2].map(|row| &self.curves[COLUMNS * row + EITHER]), is_young);
    }

    pub fn learn_rest(&mut self, id: StateId, weight: f32) {
        self.states[id as usize].rests += weight;
        self.states[id as usize].recount();
    }

    pub fn learn_stop(&mut self, id: StateId, weight: f32) {
        self.states[id as usize].stops += weight;
        self.states[id as usize].recount();
    }

    /// Old counts fade, so that a wrong first plan does not last.
    pub fn fade(&mut self) {
        let fade = |count: &mut f32| *count = if *count > 1e-6 { *count * FADE } else { 0.0 };
        self.steps.values_mut().flat_map(|step| step.by_trigger.iter_mut().chain(&mut step.namings)).for_each(fade);
        self.habits.values_mut().for_each(fade);
        for state in &mut self.states {
            state.by_trigger.iter_mut().chain([&mut state.stops, &mut state.rests]).for_each(fade);
            state.recount();
            state.likely = [0; 2];
        }
        self.steps.iter().for_each(|(&(id, class), step)| self.states[id as usize].note_if_likely(class, step));
    }

    /// Each with where it starts, its class and trigger, how often it was taken lately, and its gaps.
    pub fn steps(&self) -> impl Iterator<Item = (Place, Class, Trigger, f32, &Curve)> {
        self.steps.iter().flat_map(move |(&(id, class), step)| {
            let curve = move |trigger: Trigger| &self.curves[step.curves[trigger as usize] as usize];
            TRIGGERS.map(|trigger| (self[id].place, class, trigger, step.by_trigger[trigger as usize], curve(trigger)))
        })
    }
}
