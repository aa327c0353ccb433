//! Call plans: what a request does next, given its method and the calls that it has made.
//!
//! A plan is an automaton. A *general* state knows only the request's method and its last call, and owns the gap
//! distributions. A *specific* state also knows the multiset of earlier calls, and leans on its general state until it
//! has evidence of its own.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::gaps::{Gaps, Masses};
use super::hints::Hints;
use super::{Class, Method, Shapes};

pub type StateId = u16;

/// Stands for every state that has not been learned: all its steps are novel.
pub const BLANK: StateId = 0;

const STATES_MAX: usize = 4096;
const SPECIFIC_STATES_MAX: usize = 3000;
const DEPTH_MAX: u8 = 14;
const ROWS_MAX: usize = 32;
/// A step gets a row once one request believes in it this much, and loses it when its count fades below this.
const ROW_COUNT_MIN: f32 = 0.015;
/// A step leads to a specific state once it has been taken this often.
const SPECIFIC_COUNT_MIN: f32 = 4.0;

/// The event of a request that sets off its next message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trigger {
    /// The request arrived, or the last of its calls returned.
    Join,
    /// Its previous call was sent, and some call is still open.
    Sibling,
    /// A call of this class returned while another stayed open.
    Return(Class),
}

impl Trigger {
    /// Whether it is a message that the process received.
    pub fn is_input(self) -> bool {
        self != Trigger::Sibling
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub trigger: Trigger,
    pub class: Class,
    /// The request does not wait for this call, and goes on as if it had not made it.
    pub is_aside: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StateKey {
    pub method: Method,
    pub after: Class,
    /// A hash of the multiset of calls so far, and their number; both zero in a general state.
    history: u32,
    depth: u8,
}

impl StateKey {
    pub fn general(method: Method, after: Class) -> Self {
        StateKey { method, after, history: 0, depth: 0 }
    }

    fn specific_after(self, class: Class) -> Option<Self> {
        let knows_history = self.depth > 0 || self.after == Class::START;
        let mixed = (u32::from(class.0) + 1).wrapping_mul(0x9e37_79b9);
        let history = self.history.wrapping_add((mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b));
        (knows_history && self.depth < DEPTH_MAX).then_some(StateKey {
            after: class,
            history,
            depth: self.depth + 1,
            ..self
        })
    }
}

/// What is known of one step out of a general state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    pub step: Step,
    pub count: f32,
    outlived_count: f32,
    /// How much of the count followed the delays of the process as a whole.
    lagged_count: f32,
    pub gaps: Gaps,
    pub hints: Option<Box<Hints>>,
    /// Its gaps are far longer than the process needs to react: it waits or computes.
    #[serde(skip)]
    pub is_slow: bool,
}

/// A step as the search sees it.
#[derive(Clone, Copy)]
pub struct Choice {
    pub step: Step,
    pub row: u8,
    pub next: StateId,
    pub probability: f32,
    pub weight: f32,
    /// The probability that the call ends after its request.
    pub outlives: f32,
    pub lag_share: f32,
    pub reach_ns: f32,
    pub is_slow: bool,
}

impl Choice {
    pub fn is_unusual(&self) -> bool {
        self.probability < knob!("USUAL", 0.01)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    pub key: StateKey,
    pub general: StateId,
    /// Only in a general state.
    pub rows: Vec<Row>,
    /// Only in a specific state.
    counts: Vec<(Step, f32)>,
    /// Likeliest first.
    #[serde(skip)]
    pub choices: Vec<Choice>,
    /// The probability of a step that has no row.
    #[serde(skip)]
    pub novel: f32,
    /// Set if the request nearly always responds once its calls are back: the longest that it then takes.
    #[serde(skip)]
    pub responds_within_ns: Option<i64>,
}

/// One step of one request, as far as it is believed.
pub struct Observation {
    pub state: StateId,
    pub general_key: StateKey,
    pub step: Step,
    pub gap_ns: f32,
    pub outlived: bool,
    pub lagged_share: f32,
    pub weight: f32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Plans {
    pub states: Vec<State>,
    #[serde(skip)]
    ids: FxHashMap<StateKey, StateId>,
}

impl Default for Plans {
    fn default() -> Self {
        Plans { states: vec![State { novel: 1.0, ..State::default() }], ids: FxHashMap::default() }
    }
}

impl Plans {
    pub fn state(&self, id: StateId) -> &State {
        &self.states[usize::from(id)]
    }

    pub fn find(&self, key: StateKey) -> StateId {
        self.ids.get(&key).copied().unwrap_or(BLANK)
    }

    fn find_or_add(&mut self, key: StateKey, general: Option<StateId>) -> StateId {
        let (known, id) = (self.find(key), self.states.len());
        if known != BLANK || id >= if general.is_some() { SPECIFIC_STATES_MAX } else { STATES_MAX } {
            return known;
        }
        let id = id as StateId;
        self.states.push(State { key, general: general.unwrap_or(id), novel: 1.0, ..State::default() });
        self.ids.insert(key, id);
        id
    }

    pub fn observe(&mut self, seen: &Observation) -> Option<&mut Row> {
        let general = match self.state(seen.state).general {
            BLANK if seen.weight >= ROW_COUNT_MIN => self.find_or_add(seen.general_key, None),
            general => general,
        };
        if general == BLANK {
            return None;
        }
        let rows = &mut self.states[usize::from(general)].rows;
        let place = rows.iter().position(|row| row.step == seen.step).unwrap_or(rows.len());
        if place == rows.len() {
            if seen.weight < ROW_COUNT_MIN || place == ROWS_MAX {
                return None;
            }
            rows.push(Row {
                step: seen.step,
                count: 0.0,
                outlived_count: 0.0,
                lagged_count: 0.0,
                gaps: Gaps::default(),
                hints: None,
                is_slow: false,
            });
        }
        let row = &mut rows[place];
        row.count += seen.weight;
        row.outlived_count += if seen.outlived { seen.weight } else { 0.0 };
        row.lagged_count += seen.lagged_share * seen.weight;
        row.gaps.observe(seen.gap_ns, seen.weight);
        if seen.state != BLANK && seen.state != general {
            let counts = &mut self.states[usize::from(seen.state)].counts;
            match counts.iter_mut().find(|(step, _)| *step == seen.step) {
                Some((_, count)) => *count += seen.weight,
                None => counts.push((seen.step, seen.weight)),
            }
        }
        Some(&mut self.states[usize::from(general)].rows[place])
    }

    /// Counts a run of steps, each with its gap, that was not seen but might as well have been.
    pub fn imagine(&mut self, mut state: StateId, steps: impl Iterator<Item = (Step, f32)>, weight: f32) {
        for (step, gap_ns) in steps {
            let key = self.state(state).key;
            if state == BLANK {
                return;
            }
            let general_key = StateKey::general(key.method, key.after);
            self.observe(&Observation { state, general_key, step, gap_ns, outlived: false, lagged_share: 0.9, weight });
            if !step.class.is_response() {
                let general = self.find_or_add(StateKey::general(key.method, step.class), None);
                let specific = key.specific_after(step.class).filter(|_| general != BLANK);
                state = specific.map_or(general, |specific| self.find_or_add(specific, Some(general)));
            }
        }
    }

    /// Leaves each step's gaps with at most this much evidence.
    pub fn loosen_gaps(&mut self, count_max: f32) {
        for row in self.states.iter_mut().flat_map(|state| &mut state.rows).filter(|row| !row.is_slow) {
            row.gaps.fade((count_max / row.gaps.counts.total()).min(1.0));
        }
    }

    /// Rebuilds what is not saved.
    pub fn index(&mut self) {
        self.states[usize::from(BLANK)].novel = 1.0;
        self.ids = (0..).zip(&self.states).skip(1).map(|(id, state)| (state.key, id)).collect();
    }

    /// Refits the methods for which `kept` gives the share of their evidence to carry on with.
    pub fn fit(&mut self, shapes: &Shapes, kept: impl Fn(Method) -> Option<f32>) {
        // A general state precedes its specific ones, and states added on the way are reached too.
        let mut id = 1;
        while id < self.states.len() {
            if kept(self.states[id].key.method).is_some() {
                if usize::from(self.states[id].general) == id {
                    self.states[id].fit_general(shapes);
                } else {
                    self.fit_specific(id);
                }
                self.connect(id);
            }
            id += 1;
        }
        for state in &mut self.states[1..] {
            kept(state.key.method).into_iter().for_each(|kept| state.fade(kept));
        }
    }

    fn fit_specific(&mut self, id: usize) {
        let (earlier, later) = self.states.split_at_mut(id);
        let (state, prior_weight) = (&mut later[0], knob!("SPEC", 2.0));
        let general = &earlier[usize::from(state.general)];
        state.counts.retain(|&(step, count)| count > 1e-3 && general.rows.iter().any(|row| row.step == step));
        let total = state.counts.iter().map(|(_, count)| count).sum::<f32>() + prior_weight;
        state.choices.clone_from(&general.choices);
        for choice in &mut state.choices {
            let count = state.counts.iter().find(|(step, _)| *step == choice.step).map_or(0.0, |(_, count)| *count);
            choice.probability = (count + prior_weight * choice.probability) / total;
        }
        state.choices.sort_by(|a, b| b.probability.total_cmp(&a.probability));
        state.novel = general.novel;
    }

    /// Points each choice at the most specific state that its evidence supports.
    fn connect(&mut self, id: usize) {
        let state = &self.states[id];
        let key = state.key;
        let visits: f32 =
            state.counts.iter().map(|(_, count)| *count).chain(state.rows.iter().map(|row| row.count)).sum();
        let is_last = |choice: &&Choice| choice.step.class.is_response() && choice.probability > 0.97;
        let responds_within_ns = state.choices.first().filter(is_last).map(|choice| (3.0 * choice.reach_ns) as i64);
        let choices = state.choices.len();
        self.states[id].responds_within_ns = responds_within_ns;
        for place in 0..choices {
            let Choice { step, probability, .. } = self.states[id].choices[place];
            self.states[id].choices[place].weight = super::sharpen(probability, knob!("SHARP", 0.1));
            if step.class.is_response() || step.is_aside {
                continue;
            }
            let general = self.find(StateKey::general(key.method, step.class));
            let is_supported = general != BLANK && probability > 0.03 && probability * visits >= SPECIFIC_COUNT_MIN;
            let specific = match key.specific_after(step.class) {
                Some(specific) if is_supported => self.find_or_add(specific, Some(general)),
                Some(specific) => self.find(specific),
                None => BLANK,
            };
            self.states[id].choices[place].next = if specific == BLANK { general } else { specific };
        }
    }
}

impl State {
    fn fit_general(&mut self, shapes: &Shapes) {
        let visits: f32 = self.rows.iter().map(|row| row.count).sum();
        let count_min = ROW_COUNT_MIN.max((visits * 0.01).min(knob!("ROWMIN", 0.7)));
        self.rows.retain(|row| row.count >= if row.step.is_aside { ROW_COUNT_MIN } else { count_min });
        let prior_weight = knob!("NOVELW", 2.0);
        self.novel = (prior_weight / (visits + prior_weight)).max(knob!("NOVEL", 0.003));
        self.choices.clear();
        for (place, row) in self.rows.iter_mut().enumerate() {
            let is_leaf = self.key.after == Class::START && row.step.class.is_response();
            let (prior, weight): (&Masses, f32) = match row.step.trigger {
                _ if is_leaf || row.is_slow => (&super::WIDE, 2.0),
                Trigger::Join | Trigger::Return(_) => (&shapes.reaction_masses, shapes.tie_weight),
                Trigger::Sibling => (&shapes.sibling_masses, shapes.tie_weight),
            };
            row.gaps.fit(prior, weight);
            row.is_slow = row.count > 10.0 && row.gaps.quantile_ns(0.3) > knob!("TIMED", 20.0) * shapes.quick_ns;
            if row.is_slow {
                row.gaps.fit_peak();
            } else {
                row.gaps.forget_peak();
            }
            row.hints.iter_mut().for_each(|hints| hints.fit());
            self.choices.push(Choice {
                step: row.step,
                row: place as u8,
                is_slow: row.is_slow,
                next: BLANK,
                weight: 0.0,
                probability: row.count / (visits + prior_weight),
                outlives: if row.step.is_aside {
                    1.0
                } else {
                    ((row.outlived_count + 0.02) / (row.count + 2.0)).clamp(knob!("OUTL", 1e-4), 0.9)
                },
                lag_share: if is_leaf || !row.step.trigger.is_input() {
                    0.0
                } else {
                    ((row.lagged_count + 9.0) / (row.count + 10.0)).min(knob!("LAGSH", 0.98))
                },
                reach_ns: row.gaps.quantile_ns(knob!("REACH", 0.97)),
            });
        }
        self.choices.sort_by(|a, b| b.probability.total_cmp(&a.probability));
    }

    fn fade(&mut self, kept: f32) {
        self.counts.iter_mut().for_each(|(_, count)| *count *= kept);
        for row in &mut self.rows {
            row.count *= kept;
            row.outlived_count *= kept;
            row.lagged_count *= kept;
            row.gaps.fade(kept);
            row.hints.iter_mut().for_each(|hints| hints.fade(kept));
        }
    }
}
