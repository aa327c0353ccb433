//! All that is learned about one process, by expectation-maximisation on the matcher's own beliefs.

mod counts;
pub mod gaps;
pub mod hints;
pub mod lag;
pub mod plans;
pub mod trouble;

use std::sync::LazyLock;

use reqpath_records::{Name, Span};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use gaps::{BINS, Gaps, Masses, log_uniform};
use lag::Lag;
use plans::Plans;
use trouble::{ATTEMPTS, Trouble};

/// Methods beyond this many, of requests and of calls each, share one model.
const NAMES_MAX: usize = 400;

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

    pub fn is_response(self) -> bool {
        self >= Class::SUCCESS
    }
}

pub fn sharpen(share: f32, knee: f32) -> f32 {
    share * share * (1.0 + knee) / (share + knee)
}

/// For times that could be anything, such as the duration of a request that makes no call.
static WIDE: LazyLock<Masses> = LazyLock::new(|| log_uniform(&[(0.98, 2e4, 1e9), (0.02, 0.0, 1e11)]));
/// The tails matter: a process first met with a short-tailed prior settles on a wrong plan.
static REACTION_PRIOR: LazyLock<Masses> =
    LazyLock::new(|| log_uniform(&[(0.8, 1e4, 2e6), (0.15, 2e6, 6e7), (0.05, 0.0, 1e11)]));
static SIBLING_PRIOR: LazyLock<Masses> =
    LazyLock::new(|| log_uniform(&[(0.85, 2e3, 4e5), (0.12, 4e5, 2e7), (0.03, 0.0, 1e11)]));

/// Names in order of first sight, each with what is known of it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Named<T> {
    pub entries: Vec<(Name, T)>,
    #[serde(skip)]
    places: FxHashMap<Name, u16>,
}

impl<T: Default> Named<T> {
    pub fn place(&mut self, name: Name) -> u16 {
        if let Some(&place) = self.places.get(&name) {
            return place;
        }
        if self.entries.len() < NAMES_MAX {
            self.places.insert(name, self.entries.len() as u16);
            self.entries.push((name, T::default()));
        } else if self.entries.len() == NAMES_MAX {
            self.entries.push(("(other methods)".into(), T::default()));
        }
        self.entries.len() as u16 - 1
    }

    fn index(&mut self) {
        self.places = self.entries.iter().map(|(name, _)| *name).zip(0..).collect();
    }
}

/// Counts evidence, and says when there is enough of it to refit and how much of the old to keep.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Evidence {
    pub seen: f32,
    fresh: f32,
}

impl Evidence {
    pub fn add(&mut self, is_final: bool) {
        self.seen += f32::from(is_final);
        self.fresh += 1.0;
    }

    /// Early evidence was read through a poor model, so memory starts short and grows.
    fn take(&mut self, memory_max: f32) -> Option<f32> {
        let memory = (self.seen * knob!("MEM", 0.25)).clamp(30.0, memory_max);
        let is_enough = self.fresh > 0.0 && self.fresh >= (0.1 * memory).min(0.2 * self.seen);
        is_enough.then(|| memory / (memory + std::mem::take(&mut self.fresh)))
    }
}

/// What is known of one class of calls.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Callee {
    decided: f32,
    lone: f32,
    /// By attempt; empty until a call fails.
    troubles: Vec<Trouble>,
}

impl Callee {
    /// The share of these calls that no request makes.
    pub fn lone_share(&self) -> f32 {
        sharpen((self.lone + 0.1) / (self.decided + 2.0), knob!("SHARPL", 0.3)).max(knob!("LONE", 0.002))
    }

    /// Whether most of these calls are background work.
    pub fn is_background(&self) -> bool {
        self.decided > 8.0 && self.lone > 0.5 * self.decided
    }

    pub fn was_ever_lone(&self) -> bool {
        self.lone > 0.0
    }

    pub fn has_background(&self) -> bool {
        self.lone + 1.0 > 0.3 * self.decided
    }

    pub fn observe(&mut self, was_lone: bool) {
        let kept = 1.0 - 1.0 / (20.0 + 0.5 * self.decided).min(2000.0);
        self.decided = self.decided * kept + 1.0;
        self.lone = self.lone * kept + f32::from(was_lone);
    }
}

/// The gaps of the whole process, which sparse steps lean on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Shapes {
    /// From an input to the message that it sets off.
    pub reaction: Gaps,
    /// From one message to the next of the same burst.
    pub sibling: Gaps,
    #[serde(skip, default = "no_masses")]
    reaction_masses: Masses,
    #[serde(skip, default = "no_masses")]
    sibling_masses: Masses,
    /// How many observations of its own a step needs to count as much as these.
    #[serde(skip)]
    tie_weight: f32,
    #[serde(skip)]
    pub typical_ns: f32,
    #[serde(skip)]
    quick_ns: f32,
}

fn no_masses() -> Masses {
    [0.0; BINS]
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
    #[serde(skip)]
    unseen_trouble: Trouble,
}

impl Default for Model {
    fn default() -> Self {
        let (methods, callees, plans, evidence, unseen_trouble, reaction, sibling) = Default::default();
        let shapes = Shapes {
            reaction,
            sibling,
            reaction_masses: no_masses(),
            sibling_masses: no_masses(),
            tie_weight: 0.0,
            typical_ns: 0.0,
            quick_ns: 0.0,
        };
        let mut model = Model { methods, callees, plans, shapes, lag: None, evidence, unseen_trouble };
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
        self.evidence.seen < knob!("COLD", 1000.0)
    }

    pub fn is_new(&self, method: Method) -> bool {
        self.methods.entries[usize::from(method.0)].1.seen < knob!("NEWM", 30.0)
    }

    pub fn is_well_known(&self, method: Method) -> bool {
        self.methods.entries[usize::from(method.0)].1.seen > 500.0
    }

    /// Calls whose protocol could not be read all share a method, and are told apart by their peer.
    pub fn class_of(&mut self, call: &Span) -> Class {
        if !call.opaque {
            return Class(self.callees.place(call.method));
        }
        let text = format!("{} {}", call.method, call.peer);
        let is_full = self.callees.entries.len() >= NAMES_MAX;
        Class(self.callees.place(if is_full { Name::existing(&text).unwrap_or(call.method) } else { Name::new(&text) }))
    }

    /// Says whether calls at this rate overlap their gaps enough for the shared lag to be worth following.
    pub fn follow_lag_if_crowded(&mut self, calls_per_ns: f32) -> bool {
        let long_gap_ns = if self.evidence.seen < 100.0 { 2e6 } else { self.shapes.reaction.quantile_ns(0.97) };
        let is_crowded = calls_per_ns * long_gap_ns > knob!("CROWD", 1.5) * if self.lag.is_some() { 0.5 } else { 1.0 };
        if is_crowded && self.lag.is_none() {
            self.lag.insert(Box::default()).fit(&self.shapes.reaction_masses, 1.0);
        }
        is_crowded
    }

    /// The process has changed speed: its old gaps now count for little, and its plans as much as before.
    pub fn expect_new_gaps(&mut self) {
        for gaps in [&mut self.shapes.reaction, &mut self.shapes.sibling] {
            gaps.fade((knob!("LOOSE", 30.0) / gaps.counts.total()).min(1.0));
        }
        self.plans.loosen_gaps(knob!("LOOSE", 30.0) / 3.0);
        self.prepare();
    }

    /// Refits whatever has enough new evidence.
    pub fn fit(&mut self) {
        if let Some(kept) = self.evidence.take(knob!("MEMALL", 8000.0)) {
            self.fit_shared(kept);
        }
        let methods = self.methods.entries.iter_mut();
        let kept: Vec<Option<f32>> = methods.map(|(_, evidence)| evidence.take(knob!("MEMMAX", 1000.0))).collect();
        if kept.iter().any(Option::is_some) {
            self.plans.fit(&self.shapes, |method| kept[usize::from(method.0)]);
        }
    }

    fn fit_shared(&mut self, kept: f32) {
        let shapes = &mut self.shapes;
        let prior_weight = |gaps: &Gaps| 10.0_f32.max(knob!("POOLP", 0.01) * gaps.counts.total());
        shapes.reaction_masses = shapes.reaction.fit(&REACTION_PRIOR, prior_weight(&shapes.reaction));
        shapes.sibling_masses = shapes.sibling.fit(&SIBLING_PRIOR, prior_weight(&shapes.sibling));
        shapes.tie_weight = knob!("TIE", 30.0);
        shapes.quick_ns = shapes.reaction.quantile_ns(0.2);
        shapes.typical_ns = shapes.reaction.quantile_ns(0.5);
        shapes.reaction.counts.fade(kept);
        shapes.sibling.counts.fade(kept);
        if let Some(lag) = &mut self.lag {
            lag.fit(&shapes.reaction_masses, kept);
        }
        let troubles = self.callees.entries.iter_mut().flat_map(|(_, callee)| &mut callee.troubles);
        troubles.chain([&mut self.unseen_trouble]).for_each(|trouble| trouble.fit(&shapes.reaction_masses));
    }

    /// The density of a novel leaf request's duration.
    pub fn wide_density(bin: usize) -> f32 {
        WIDE[bin] / gaps::bin_width_ns(bin)
    }
}
