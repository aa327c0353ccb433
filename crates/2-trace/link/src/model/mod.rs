//! All that is learned about one process, by expectation-maximisation on the matcher's own beliefs.

mod callee;
mod counts;
pub mod delays;
pub mod forecast;
pub mod gaps;
mod habits;
mod hedging;
pub mod hints;
pub mod lag;
mod named;
pub mod plans;
pub mod shapes;
pub mod spells;
mod stalls;
pub mod state;
pub mod trouble;

use std::borrow::Cow;

use reqpath_records::{Name, Span};
use serde::{Deserialize, Serialize};

pub use callee::{Callee, LONE_SHARE_MIN};
use delays::Delays;
use lag::Lag;
use named::Named;
use plans::{Plans, StateKey, Trigger};
use shapes::{Shapes, WIDE};
use spells::Spells;
use state::State;
use trouble::{ATTEMPTS, Trouble};

const SAVED_PLANS_MAX: usize = 400;

// All in requests.
/// A method is new, and then a process cold, until it has served this many.
const NEW_MAX: f32 = 30.0;
const COLD_MAX: f32 = 1000.0;
const YOUNG_MAX: f32 = 5000.0;
const WELL_KNOWN_MIN: f32 = 500.0;
/// How much a method's plan remembers, and how much all that the methods share.
const PLAN_MEMORY_MAX: f32 = 1000.0;
const SHARED_MEMORY_MAX: f32 = 8000.0;
/// The evidence that old gaps keep when a process changes speed.
const SHIFTED_COUNT: f32 = 30.0;
const SHIFTED_LAG_SHARE: f32 = 0.05;
/// The lag is followed when this many calls start within one long gap, or this share of links is in doubt.
const CROWDED_CALLS_MIN: f32 = 1.5;
const LAG_DOUBT_MIN: f32 = 0.004;
const BLURRED_CALLS_MIN: f32 = 3.0;
/// The young model of a blurred process is strict, unless less than this share of links is in doubt.
const STRICT_DOUBT_MIN: f32 = 0.2;

/// A request's method, as an index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Method(pub u16);

/// A kind of outgoing message: a call's method as an index, or one of the constants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Class(pub u16);

impl Class {
    /// No message yet.
    pub const START: Class = Class(u16::MAX - 2);
    pub const SUCCESS: Class = Class(u16::MAX - 1);
    pub const FAILURE: Class = Class(u16::MAX);

    /// Its place in a set of classes, which some share. Responses have one of their own.
    #[inline]
    pub fn bit(self) -> u64 {
        if self.is_response() { 1 << 63 } else { 1 << (self.0 % 63) }
    }

    pub fn is_response(self) -> bool {
        self >= Class::SUCCESS
    }
}

/// Makes shares below the knee smaller still. Plans are mostly exact, and a rare step that only mops up the matcher's
/// own mistakes must die out rather than feed on them.
pub fn sharpen(share: f32, knee: f32) -> f32 {
    share * share * (1.0 + knee) / (share + knee)
}

/// Counts evidence, and says when there is enough of it to refit and how much of the old to keep.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Evidence {
    pub seen: f32,
    fresh: f32,
}

impl Evidence {
    /// A request that is taught from before it is decided counts toward the next fit, but not as experience.
    fn add(&mut self, is_final: bool) {
        self.seen += f32::from(is_final);
        self.fresh += 1.0;
    }

    /// Early evidence was read through a poor model, so memory starts short and grows.
    fn take(&mut self, memory_max: f32) -> Option<f32> {
        let memory = (self.seen * 0.25).clamp(30.0, memory_max);
        let is_enough = self.fresh > 0.0 && self.fresh >= (0.25 * memory).min(0.2 * self.seen);
        is_enough.then(|| memory / (memory + std::mem::take(&mut self.fresh)))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Model {
    pub methods: Named<Evidence>,
    pub callees: Named<Callee>,
    pub plans: Plans,
    pub shapes: Shapes,
    /// Only for a process whose links are in doubt without it.
    pub lag: Option<Box<Lag>>,
    /// In requests.
    pub evidence: Evidence,
    /// How often its plans have been learned afresh.
    #[serde(skip)]
    pub revisions: u32,
    /// Where each step has many candidates, a wait or a call that is not awaited is found long before the true steps,
    /// and explains enough to keep them out. So a young model of such a process has next to no belief in either.
    #[serde(skip)]
    is_strict: bool,
    #[serde(skip)]
    pub delays: Delays,
    /// It was just restored with its delays, for a matcher that will redo the last few seconds.
    #[serde(skip)]
    pub is_resumed: bool,
    /// It was last used in a haze.
    #[serde(skip)]
    pub is_hazy: bool,
    #[serde(skip)]
    pub spells: Spells,
    #[serde(skip)]
    unseen_trouble: Trouble,
}

impl Default for Model {
    fn default() -> Self {
        let (methods, callees, plans, shapes, evidence, delays, spells, unseen_trouble) = Default::default();
        let mut model = Model {
            methods,
            callees,
            plans,
            shapes,
            lag: None,
            evidence,
            revisions: 0,
            is_strict: false,
            delays,
            is_resumed: false,
            is_hazy: false,
            spells,
            unseen_trouble,
        };
        model.prepare();
        model
    }
}

impl Model {
    /// Derives all that is not saved.
    pub fn prepare(&mut self) {
        self.methods.index();
        self.callees.index();
        self.plans.index();
        self.fit_shared(1.0);
        self.plans.fit(&self.shapes, |_| Some(1.0));
    }

    pub fn callee(&self, class: Class) -> &Callee {
        &self.callees.entries[usize::from(class.0)].1
    }

    pub fn callee_mut(&mut self, class: Class) -> &mut Callee {
        &mut self.callees.entries[usize::from(class.0)].1
    }

    pub fn trouble(&self, class: Class, attempt: u8) -> &Trouble {
        self.callee(class).troubles.get(usize::from(attempt).min(ATTEMPTS - 1)).unwrap_or(&self.unseen_trouble)
    }

    /// Whether the process was behind when a call failed, or when its retry was due.
    pub fn is_retry_stalled(&self, trouble: &Trouble, failed_ns: i64) -> bool {
        let times_ns = [failed_ns, failed_ns.saturating_add(trouble.typical_backoff_ns as i64)];
        times_ns.iter().any(|&time_ns| self.spells.stalls.pace(time_ns).is_some())
    }

    pub fn trouble_mut(&mut self, class: Class, attempt: u8) -> &mut Trouble {
        let troubles = &mut self.callees.entries[usize::from(class.0)].1.troubles;
        troubles.resize_with(ATTEMPTS, || self.unseen_trouble.clone());
        &mut troubles[usize::from(attempt).min(ATTEMPTS - 1)]
    }

    pub fn count_request(&mut self, method: Method, is_final: bool) {
        self.methods.entries[usize::from(method.0)].1.add(is_final);
        self.evidence.add(is_final);
    }

    pub fn is_cold(&self) -> bool {
        self.evidence.seen < COLD_MAX
    }

    pub fn is_young(&self) -> bool {
        self.evidence.seen < YOUNG_MAX
    }

    pub fn is_strict(&self) -> bool {
        self.is_strict
    }

    /// Whether several calls start within a typical gap.
    pub fn is_blurred(&self, calls_per_ns: f32) -> bool {
        calls_per_ns * self.shapes.typical_ns > BLURRED_CALLS_MIN
    }

    pub fn set_strictness(&mut self, calls_per_ns: f32, doubt: Option<f32>) {
        self.is_strict =
            self.is_blurred(calls_per_ns) && self.is_young() && doubt.is_none_or(|doubt| doubt > STRICT_DOUBT_MIN);
    }

    pub fn is_new(&self, method: Method) -> bool {
        self.methods.entries[usize::from(method.0)].1.seen < NEW_MAX
    }

    pub fn is_well_known(&self, method: Method) -> bool {
        self.methods.entries[usize::from(method.0)].1.seen > WELL_KNOWN_MIN
    }

    pub fn method_of(&mut self, request: &Span) -> Method {
        Method(self.methods.place(request.method))
    }

    /// Calls whose protocol could not be read all share a method, and are told apart by their peer.
    pub fn class_of(&mut self, call: &Span) -> Class {
        if !call.opaque {
            return Class(self.callees.place(call.method));
        }
        let text = format!("{} {}", call.method, call.peer);
        // Names live as long as the process, so none is made that could not be used.
        let is_full = self.callees.is_full();
        Class(self.callees.place(if is_full { Name::existing(&text).unwrap_or(call.method) } else { Name::new(&text) }))
    }

    /// Those of a step, if one of them all but rules out the calls that contradict it.
    pub fn exact_hints(&self, state: plans::StateId, step: plans::Step) -> Option<&hints::Hints> {
        let row = self.plans.state(self.plans.state(state).general).rows.iter().find(|row| row.step == step)?;
        row.hints.as_deref().filter(|hints| hints.is_exact)
    }

    /// Says whether the shared lag is worth following: calls at this rate overlap their gaps, or links are in doubt.
    pub fn follow_lag_if_needed(&mut self, calls_per_ns: f32, doubt: Option<f32>) -> bool {
        let long_gap_ns = if self.evidence.seen < 100.0 { 2e6 } else { self.shapes.reaction.quantile_ns(0.97) };
        let crowding = calls_per_ns * long_gap_ns / CROWDED_CALLS_MIN;
        let need = crowding.max(doubt.unwrap_or(0.0) / LAG_DOUBT_MIN);
        let is_needed = need > if self.lag.is_some() { 0.5 } else { 1.0 };
        if is_needed && self.lag.is_none() {
            self.lag.insert(Box::default()).fit(self.shapes.masses(Trigger::Join), 1.0);
        }
        is_needed
    }

    /// The process has changed speed: its old gaps now count for little, and its plans as much as before.
    pub fn expect_new_gaps(&mut self) {
        self.shapes.reaction.loosen(SHIFTED_COUNT);
        self.shapes.sibling.loosen(SHIFTED_COUNT);
        self.plans.loosen_gaps(SHIFTED_COUNT / 3.0);
        if let Some(lag) = &mut self.lag {
            lag.fit(self.shapes.masses(Trigger::Join), SHIFTED_LAG_SHARE);
        }
        self.prepare();
    }

    /// Takes up new fixed delays. What a cold process has learned without them is chance, so it starts again.
    /// States keep their numbers, which paths still hold.
    pub fn set_delays(&mut self, delays: Delays) {
        if self.is_cold() {
            self.plans.states.iter_mut().for_each(|state| state.fade(0.0));
            self.methods.entries.iter_mut().for_each(|(_, evidence)| *evidence = Evidence::default());
            self.callees.entries.iter_mut().for_each(|(_, callee)| *callee = Callee::default());
            self.evidence = Evidence::default();
        }
        self.delays = delays;
        self.expect_new_gaps();
    }

    /// States keep their numbers, which paths still hold.
    pub fn forget_steps_after_first(&mut self, method: Method) {
        let is_later = |state: &&mut State| state.key.method == method && state.key.after != Class::START;
        self.plans.states[1..].iter_mut().filter(is_later).for_each(|state| state.fade(0.0));
        self.plans.fit(&self.shapes, |other| (other == method).then_some(1.0));
    }

    pub fn forget_hint(&mut self, kind: usize) {
        let rows = self.plans.states.iter_mut().flat_map(|state| &mut state.rows);
        let troubles = self.callees.entries.iter_mut().flat_map(|(_, callee)| &mut callee.troubles);
        for hints in rows.filter_map(|row| row.hints.as_deref_mut()).chain(troubles.map(|it| &mut it.hints)) {
            hints.forget(kind);
        }
    }

    /// Takes the gaps of the latest spells for those of the process.
    pub fn adopt_recent_gaps(&mut self) {
        self.spells.hand_over(&mut self.shapes);
        self.fit_shared(1.0);
    }

    pub fn requests_of(&self, method: Method) -> f32 {
        self.methods.entries[usize::from(method.0)].1.seen
    }

    pub fn calls_per_request(&self, method: Name, class: Class) -> f32 {
        let Some(method) = self.methods.find(method).map(Method) else { return 0.0 };
        let steps_after = |after| -> f32 {
            self.plans.state(self.plans.find(StateKey::general(method, after))).rows.iter().map(|row| row.count).sum()
        };
        steps_after(class) / steps_after(Class::START).max(1.0)
    }

    /// Gives new names the numbers that they have in the model of which this is a copy.
    pub fn number_like(&mut self, original: &Model) {
        self.methods.extend_like(&original.methods);
        self.callees.extend_like(&original.callees);
    }

    /// A cold model that knows only the other methods' plans, and what follows a failure.
    pub fn without_plans_of(&self, forgotten: &[Method]) -> Self {
        let Model { methods, mut callees, plans, revisions, delays, .. } = self.forgetting(forgotten);
        callees.entries.iter_mut().for_each(|(_, callee)| callee.troubles = std::mem::take(callee).troubles);
        let mut model = Model { methods, callees, plans, revisions: revisions + 1, delays, ..Model::default() };
        model.prepare();
        model
    }

    /// What is worth a checkpoint: all but the plans of the rarest methods, where there are very many.
    pub fn abridged(&self) -> Cow<'_, Self> {
        if self.methods.entries.len() <= SAVED_PLANS_MAX {
            return Cow::Borrowed(self);
        }
        let mut methods: Vec<Method> = (0..self.methods.entries.len() as u16).map(Method).collect();
        methods.sort_by(|&a, &b| self.requests_of(b).total_cmp(&self.requests_of(a)));
        Cow::Owned(self.forgetting(&methods[SAVED_PLANS_MAX..]))
    }

    /// A copy in which some methods are new again. Call `prepare` before using it.
    fn forgetting(&self, forgotten: &[Method]) -> Self {
        let (mut methods, mut is_kept) = (self.methods.clone(), vec![true; self.methods.entries.len()]);
        for place in forgotten.iter().map(|method| usize::from(method.0)) {
            (methods.entries[place].1, is_kept[place]) = (Evidence::default(), false);
        }
        Model {
            methods,
            callees: self.callees.clone(),
            plans: self.plans.of(|method| is_kept[usize::from(method.0)]),
            shapes: self.shapes.clone(),
            lag: self.lag.clone(),
            evidence: self.evidence,
            revisions: self.revisions,
            delays: self.delays,
            is_hazy: self.is_hazy,
            ..Model::default()
        }
    }

    /// Refits whatever has enough new evidence.
    pub fn fit(&mut self) {
        if let Some(kept) = self.evidence.take(SHARED_MEMORY_MAX) {
            self.fit_shared(kept);
        }
        let methods = self.methods.entries.iter_mut();
        let kept: Vec<Option<f32>> = methods.map(|(_, evidence)| evidence.take(PLAN_MEMORY_MAX)).collect();
        if kept.iter().any(Option::is_some) {
            self.plans.fit(&self.shapes, |method| kept[usize::from(method.0)]);
        }
    }

    fn fit_shared(&mut self, kept: f32) {
        self.shapes.fit(kept);
        let reaction_masses = self.shapes.masses(Trigger::Join);
        if let Some(lag) = &mut self.lag {
            lag.fit(reaction_masses, kept);
        }
        self.fit_troubles();
    }

    pub fn fit_troubles(&mut self) {
        let reaction_masses = self.shapes.masses(Trigger::Join);
        let troubles = self.callees.entries.iter_mut().flat_map(|(_, callee)| &mut callee.troubles);
        troubles.chain([&mut self.unseen_trouble]).for_each(|trouble| trouble.fit(reaction_masses));
    }

    /// The density of a time that could be anything.
    pub fn wide_density(bin: usize) -> f32 {
        WIDE[bin] / gaps::bin_width_ns(bin)
    }
}
