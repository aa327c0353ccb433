//! Call plans: what a request does next, given its method and the calls that it has made.
//!
//! A plan is an automaton. A *general* state knows only the request's method and its last call, and owns the gap
//! distributions. A *specific* state also knows the multiset of earlier calls, and leans on its general state until it
//! has evidence of its own.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::state::{Choice, LAG_SHARE_PRIOR, ROW_COUNT_MIN, Row, State};
use super::{Class, Method, Shapes};

pub type StateId = u16;

/// Stands for every state that has not been learned: all its steps are novel.
pub const BLANK: StateId = 0;

const STATES_MAX: usize = 16_384;
const SPECIFIC_STATES_MAX: usize = 12_000;
const DEPTH_MAX: u8 = 14;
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

    pub(super) fn specific_after(self, class: Class) -> Option<Self> {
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
    /// Some step has had one.
    #[serde(skip)]
    pub has_exact_hints: bool,
}

impl Default for Plans {
    fn default() -> Self {
        Plans {
            states: vec![State::new(StateKey::default(), BLANK)],
            ids: FxHashMap::default(),
            has_exact_hints: false,
        }
    }
}

impl Plans {
    pub fn state(&self, id: StateId) -> &State {
        &self.states[usize::from(id)]
    }

    pub fn find(&self, key: StateKey) -> StateId {
        self.ids.get(&key).copied().unwrap_or(BLANK)
    }

    pub fn start(&self, method: Method) -> StateId {
        self.find(StateKey::general(method, Class::START))
    }

    pub(super) fn find_or_add(&mut self, key: StateKey, general: Option<StateId>) -> StateId {
        let (known, id) = (self.find(key), self.states.len());
        if known != BLANK || id >= if general.is_some() { SPECIFIC_STATES_MAX } else { STATES_MAX } {
            return known;
        }
        let id = id as StateId;
        self.states.push(State::new(key, general.unwrap_or(id)));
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
        if seen.state != BLANK && seen.state != general {
            self.states[usize::from(seen.state)].count(seen.step, seen.weight);
        }
        let row = self.states[usize::from(general)].row_for(seen)?;
        row.observe(seen);
        Some(row)
    }

    /// Counts a run of steps, each with its gap, that was not seen but might as well have been.
    pub fn imagine(&mut self, mut state: StateId, steps: impl Iterator<Item = (Step, f32)>, weight: f32) {
        for (step, gap_ns) in steps {
            let key = self.state(state).key;
            if state == BLANK {
                return;
            }
            let general_key = StateKey::general(key.method, key.after);
            self.observe(&Observation {
                state,
                general_key,
                step,
                gap_ns,
                outlived: false,
                lagged_share: LAG_SHARE_PRIOR,
                weight,
            });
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
            row.gaps.loosen(count_max);
        }
    }

    /// A copy of some methods' states, numbered anew. Call `index` and `fit` before using it.
    pub fn of(&self, is_kept: impl Fn(Method) -> bool) -> Plans {
        let (mut plans, mut ids) = (Plans::default(), vec![BLANK; self.states.len()]);
        for (old_id, state) in self.states.iter().enumerate().skip(1).filter(|(_, state)| is_kept(state.key.method)) {
            ids[old_id] = plans.states.len() as StateId;
            let mut state = state.clone();
            state.general = ids[usize::from(state.general)];
            plans.states.push(state);
        }
        plans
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
                    self.has_exact_hints |=
                        self.states[id].rows.iter().flat_map(|row| &row.hints).any(|it| it.is_exact);
                } else {
                    let (earlier, later) = self.states.split_at_mut(id);
                    let state = &mut later[0];
                    state.fit_specific(&earlier[usize::from(state.general)]);
                }
                self.connect(id);
            }
            id += 1;
        }
        for state in &mut self.states[1..] {
            kept(state.key.method).into_iter().for_each(|kept| state.fade(kept));
        }
    }

    /// Points each choice at the most specific state that its evidence supports.
    fn connect(&mut self, id: usize) {
        let (key, visits) = (self.states[id].key, self.states[id].visits());
        for place in 0..self.states[id].choices.len() {
            let Choice { step, probability, .. } = self.states[id].choices[place];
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
