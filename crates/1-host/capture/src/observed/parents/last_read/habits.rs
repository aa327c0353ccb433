//! What a loop usually writes for each kind of input, and with no input, as when a timer fires.

use reqpath_records::Name;

use super::align::{Alignment, Odds};
use super::{Channel, Output, Situation};
use crate::observed::parents::budget::Recent;

const HABITS_KEPT: usize = 3500;
/// Of the counts, and of the names, that one habit tells apart.
const VALUES_MAX: usize = 24;
/// Then all is halved, so that a change is learned.
const MEMORY: f64 = 2000.0;
/// How many occasions' worth of belief a habit begins with in no output, and in one. Most have always the same count.
const COUNT_PRIOR: f64 = 0.05;
/// The same for any output of timers.
const TIMERS_PRIOR: f64 = 0.02;
/// Timers could explain every batch, so the likelihood of each call that they add to one is kept low.
const BATCHED_TIMERS_MAX: f64 = 0.15;

/// An input that is quiet less often than this is expected to have an output.
const QUIET_SHARE_MAX: f64 = 0.1;
const EXPECTING_OCCASIONS_MIN: f64 = 20.0;

struct Tally<Value>(Vec<(Value, f64)>);

impl<Value: PartialEq> Tally<Value> {
    fn of(&self, value: Value) -> f64 {
        self.0.iter().find(|(known, _)| *known == value).map_or(0.0, |(_, weight)| *weight)
    }

    fn add(&mut self, value: Value, weight: f64) {
        match self.0.iter().position(|(known, _)| *known == value) {
            Some(index) => self.0[index].1 += weight,
            None if self.0.len() < VALUES_MAX => self.0.push((value, weight)),
            None => {}
        }
    }

    fn fade(&mut self, kept: f64) {
        self.0.iter_mut().for_each(|(_, weight)| *weight *= kept);
        self.0.retain(|(_, weight)| *weight > 0.01);
    }
}

struct Habit {
    occasions: f64,
    /// Those with no output.
    quiet: f64,
    outputs: f64,
    /// Above zero.
    counts: Tally<usize>,
    names: Tally<Name>,
}

static NEW: Habit = Habit::new();

impl Habit {
    const fn new() -> Self {
        Habit { occasions: 0.0, quiet: 0.0, outputs: 0.0, counts: Tally(Vec::new()), names: Tally(Vec::new()) }
    }

    fn of_count(&self, count: usize) -> f64 {
        let seen = if count == 0 { self.quiet } else { self.counts.of(count) };
        // One that has had many counts may well have another.
        let unseen =
            if count < 2 { COUNT_PRIOR } else { 0.01 * (1 + self.counts.0.len().pow(2)) as f64 / count as f64 };
        (seen + unseen) / (self.occasions + 2.0 * COUNT_PRIOR)
    }

    fn of_name(&self, output: &Output) -> f64 {
        output.name().map_or(1.0, |name| (self.names.of(name) + 0.3) / (self.outputs + 1.0))
    }

    fn learn(&mut self, outputs: &[Output], weight: f64) {
        self.occasions += weight;
        match outputs.len() {
            0 => self.quiet += weight,
            count => self.counts.add(count, weight),
        }
        for name in outputs.iter().filter_map(Output::name) {
            self.outputs += weight;
            self.names.add(name, weight);
        }
        // A doubtful occasion mostly repeats the habit to itself. Counted in full, those would freeze a wrong one.
        let kept = if self.occasions > MEMORY { 0.5 } else { 1.0 - weight * (1.0 - weight) };
        if kept < 1.0 {
            [&mut self.occasions, &mut self.quiet, &mut self.outputs].into_iter().for_each(|sum| *sum *= kept);
            self.counts.fade(kept);
            self.names.fade(kept);
        }
    }
}

/// Timers have no situation.
#[derive(Default)]
pub(super) struct Habits(Recent<(Option<Situation>, Channel), Habit, HABITS_KEPT>);

/// Some inputs, and all that has been written to one channel since.
pub(super) struct Window<'a> {
    pub channel: Channel,
    pub inputs: &'a [Situation],
    pub outputs: &'a [Output],
    pub has_timers: bool,
    /// More outputs may follow.
    pub is_open: bool,
}

struct Expectation<'a> {
    window: &'a Window<'a>,
    habits: Vec<&'a Habit>,
    timers: &'a Habit,
}

impl Odds for Expectation<'_> {
    fn offer(&self, input: usize, first: usize, mut offer: impl FnMut(usize, f64)) {
        let (habit, rest) = (self.habits[input], &self.window.outputs[first..]);
        let most = habit.counts.0.iter().map(|(count, _)| *count).max().unwrap_or(1);
        let mut names = 1.0;
        // A count is first learned from few inputs.
        for count in 0..=rest.len().min(if self.habits.len() <= 3 { usize::MAX } else { most }) {
            names *= count.checked_sub(1).map_or(1.0, |last| habit.of_name(&rest[last]));
            let mut likelihood = habit.of_count(count);
            if self.window.is_open && count == rest.len() {
                likelihood += (count + 1..=most).map(|more| habit.of_count(more)).sum::<f64>();
            }
            offer(count, likelihood * names.max(f64::MIN_POSITIVE.sqrt()));
        }
    }

    fn of_rest(&self, first: usize) -> f64 {
        let (timers, rest) = (self.timers, &self.window.outputs[first..]);
        let busy = timers.occasions - timers.quiet + TIMERS_PRIOR;
        let most = if matches!(self.window.channel, Channel::Batches(_)) { BATCHED_TIMERS_MAX } else { 0.99 };
        let any = if self.window.has_timers { (busy / (timers.occasions + 1.0)).min(most) } else { 0.0 };
        let another = (1.0 - busy / timers.outputs.max(busy)).clamp(0.1, most);
        let names = rest.iter().map(|output| another * timers.of_name(output));
        if rest.is_empty() { 1.0 - any } else { any * (1.0 - another) / another * names.product::<f64>() }
    }
}

impl Habits {
    /// It learns from a window that is not open.
    pub fn align(&mut self, window: &Window, alignment: &mut Alignment) {
        let Window { channel, inputs, outputs, .. } = *window;
        if outputs.is_empty() {
            let situations = inputs.iter().copied().map(Some).chain(window.has_timers.then_some(None));
            situations.filter(|_| !window.is_open).for_each(|situation| self.learn(situation, channel, &[], 1.0));
            return alignment.causes.clear();
        }
        let habit = |situation| self.0.get((situation, channel)).unwrap_or(&NEW);
        let habits = inputs.iter().map(|input| habit(Some(*input))).collect();
        let is_solved =
            alignment.solve(inputs.len(), outputs.len(), &Expectation { window, habits, timers: habit(None) });
        if !is_solved || window.is_open {
            return;
        }
        if inputs.is_empty() {
            self.learn(None, channel, outputs, 1.0);
        }
        for step in alignment.steps.iter().filter(|step| step.probability > 0.02) {
            let (own, rest) = outputs[step.first..].split_at(step.count);
            self.learn(Some(inputs[step.input]), channel, own, step.probability);
            if window.has_timers && step.input + 1 == inputs.len() {
                self.learn(None, channel, rest, step.probability);
            }
        }
    }

    /// The call that such an input nearly always makes at once.
    pub fn expected_call(&self, situation: Situation) -> Option<Name> {
        let habit = self.0.get((Some(situation), Channel::Calls))?;
        (habit.occasions > EXPECTING_OCCASIONS_MIN && habit.quiet < QUIET_SHARE_MAX * habit.occasions).then_some(())?;
        habit.names.0.iter().max_by(|one, other| one.1.total_cmp(&other.1)).map(|(name, _)| *name)
    }

    fn learn(&mut self, situation: Option<Situation>, channel: Channel, outputs: &[Output], weight: f64) {
        self.0.get_or_insert_with((situation, channel), Habit::new).learn(outputs, weight);
    }
}
