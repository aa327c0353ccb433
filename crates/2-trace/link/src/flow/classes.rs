//! What is known of each class of outputs, whichever request sends them.

use reqpath_records::{Endpoint, Exchange, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use super::graph::{Clues, Node};
use super::observed::Audit;
use super::plans::{Class, FIRST_CALL, Method, Output, RESPONSE, StateId};
use super::presence::Presence;
use super::saved::SavedClass;
use super::sizes::{Echoes, Sizes};
use super::workers::WorkerAudit;
use crate::holders::Holders;
use crate::share::Share;

/// Methods beyond this many, of requests and of calls each, share one model.
const NAMES_MAX: usize = 4096;
/// Fewer loose calls may be strays, and more may be a step that has not been learned.
const LOOSE_SHARES: std::ops::Range<f32> = 0.005..0.4;
const FIRST_CALLS: f32 = 10.0;
const FEW_LOOSE: f32 = 1.5;
const UNPROMPTED_SHARE_MAX: f32 = 0.3;
/// For each response.
const LOOP_CALLS_MIN: f32 = 64.0;
/// Chance puts a response after no more than half.
const ANSWERED_SHARE_MIN: f32 = 0.8;
const JOBS_MIN: u64 = 3;
const RARE_SHARE_MAX: f32 = 0.05;
pub const RARE_INTERVAL_US: f32 = 1e5;
pub const MEMORY_OUTPUTS: f32 = 10_000.0;

#[derive(Clone, Default)]
pub struct Traits {
    /// Its outputs by `Output::naming`.
    namings: [f32; 3],
    sizes: Sizes,
    pub echoes: Echoes,
    /// How many have been learned from.
    pub lessons: u64,
    /// Of its calls: those that began background work.
    pub origins: Share,
    /// Of its calls: those that no prompt step ties to a request, though one that waits would take them.
    pub loose: Share,
    /// Of its calls: those that shared a packet.
    pub pipelined: Share,
    /// The same where none waits.
    pub apart: Share,
    /// Of its calls: those that came long after any input.
    pub unprompted: Share,
    /// Of its calls on a used connection: those that overlapped the one before.
    pub overlaps: Share,
    /// Of its replies: those that a response came straight after.
    pub answered: Share,
    pub presence: Presence,
    /// Its lone calls are shown to be those of requests that pause.
    is_held: bool,
    /// Its calls wait for work to do.
    pub is_poll: bool,
    /// Of its linked calls: those that outlived their request.
    pub outliving: Share,
    /// Of its calls on a connection that an open request had used last: those that another request made.
    pub handovers: Share,
    /// Of the calls that requests made: those whose request was observed.
    pub observed: Share,
    pub audit: Audit,
    pub workers: WorkerAudit,
    /// How many of its calls in a row have left as background work.
    pub jobs: u64,
    /// The commonest states after it, with their counts, commonest first.
    pub states: [(StateId, f32); 4],
    last_ns: i64,
    /// A moving average of the time between two.
    pub interval_us: f32,
}

impl Traits {
    pub fn is_only_background(&self) -> bool {
        self.jobs >= JOBS_MIN && self.observed.part == 0.0
    }

    pub fn has_some_loose_calls(&self) -> bool {
        let loose = self.loose.part.max(self.presence.unattended.leaning_on(0.0, 1.0) * self.loose.all);
        loose > FEW_LOOSE.max(LOOSE_SHARES.start * self.loose.all)
            && loose < LOOSE_SHARES.end * (self.loose.all - FIRST_CALLS)
    }

    pub fn is_unattended(&self) -> bool {
        self.is_poll || self.presence.is_unattended()
    }

    pub fn is_mostly_background(&self) -> bool {
        self.apart.leaning_on(0.0, 20.0).max(self.presence.free_share()) > 0.5
    }

    pub fn is_mostly_loose(&self) -> bool {
        self.loose.leaning_on(0.0, 10.0) > 0.4
    }

    pub fn ends_waits(&self) -> bool {
        self.answered.leaning_on(0.0, 0.7) > ANSWERED_SHARE_MIN && !self.is_prompt()
    }

    pub fn outputs(&self) -> f32 {
        self.namings.iter().sum()
    }

    pub fn is_first(&self) -> bool {
        self.outputs() <= 1.0
    }

    pub fn is_prompt(&self) -> bool {
        self.unprompted.leaning_on(1.0, 1.0) < UNPROMPTED_SHARE_MAX && !self.is_mostly_background()
    }

    /// Of its calls: those that nothing ties to a request.
    pub fn stray_share(&self) -> f32 {
        ((self.loose.part - 1.0).max(0.0) / (self.loose.all + 1.0) + self.apart.leaning_on(0.0, 1.0))
            .clamp(0.5 * f32::from(self.is_mostly_background()), 1.0)
    }

    /// Whether something other than matching shows that requests make its calls.
    pub fn is_bound(&self) -> bool {
        self.is_held || self.presence.is_bound() && !self.is_prompt() || self.ends_waits()
    }

    pub fn note_state(&mut self, state: StateId, count: f32, weight: f32) {
        let place = self.states.iter().position(|it| it.0 == state).unwrap_or(self.states.len() - 1);
        let known = self.states[place];
        self.states[place] = (state, if known.0 == state { known.1 + weight } else { count });
        if place > 0 && self.states[place].1 > self.states[place - 1].1 {
            self.states.swap(place, place - 1);
        }
    }
}

#[derive(Clone)]
pub struct Classes {
    traits: Vec<Traits>,
    pub methods: FxHashMap<Name, Method>,
    /// Calls whose protocol could not be read are told apart by their peer.
    pub calls: FxHashMap<(Name, Option<Endpoint>), Class>,
    outputs: f32,
    serial: u64,
}

impl Default for Classes {
    fn default() -> Self {
        let (methods, calls, outputs, serial) = Default::default();
        Classes { traits: vec![Traits::default(); FIRST_CALL.into()], methods, calls, outputs, serial }
    }
}

impl std::ops::Index<Class> for Classes {
    type Output = Traits;

    #[inline]
    fn index(&self, class: Class) -> &Traits {
        &self.traits[usize::from(class)]
    }
}

impl std::ops::IndexMut<Class> for Classes {
    #[inline]
    fn index_mut(&mut self, class: Class) -> &mut Traits {
        &mut self.traits[usize::from(class)]
    }
}

fn number<K: Eq + std::hash::Hash>(numbers: &mut FxHashMap<K, u16>, key: K, first: u16) -> u16 {
    let next = first + numbers.len() as u16;
    if numbers.len() < NAMES_MAX { *numbers.entry(key).or_insert(next) } else { *numbers.get(&key).unwrap_or(&next) }
}

impl Classes {
    /// With the same numbers, and nothing learned.
    pub fn names_only(&self) -> Self {
        let (methods, calls) = (self.methods.clone(), self.calls.clone());
        Classes { traits: vec![Traits::default(); self.traits.len()], methods, calls, ..Classes::default() }
    }

    pub fn save(&self) -> Vec<SavedClass> {
        let save = |it: &Traits| {
            let Traits { namings, interval_us, presence, origins, loose, apart, outliving, handovers, .. } = it.clone();
            SavedClass { namings, interval_us, presence, origins, loose, apart, outliving, handovers }
        };
        self.traits.iter().map(save).collect()
    }

    pub fn restore(&mut self, calls: &[(Name, Option<Endpoint>)], saved: &[SavedClass]) {
        let restore = |it: &SavedClass| {
            let SavedClass { namings, interval_us, presence, origins, loose, apart, outliving, handovers } = it.clone();
            Traits { namings, interval_us, presence, origins, loose, apart, outliving, handovers, ..Traits::default() }
        };
        self.traits = saved.iter().map(restore).collect();
        self.calls = calls.iter().copied().zip(FIRST_CALL..).collect();
        self.outputs = saved.iter().flat_map(|class| class.namings).sum();
    }

    pub fn method_of(&mut self, request: &Span) -> Method {
        number(&mut self.methods, request.method, 1)
    }

    pub fn class_of(&mut self, call: &Span) -> Class {
        let class = number(&mut self.calls, (call.method, call.opaque.then_some(call.peer)), FIRST_CALL);
        self.traits.resize_with(self.traits.len().max(usize::from(class) + 1), Traits::default);
        self[class].is_poll = call.facts.exchange == Some(Exchange::Wait);
        class
    }

    pub fn hear(&mut self, holders: &Holders) {
        for (&(name, _), &class) in &self.calls {
            self.traits[usize::from(class)].is_held = holders.of(name).is_some();
        }
    }

    pub fn is_rare(&self, class: Class) -> bool {
        self[class].interval_us > RARE_INTERVAL_US && self.share(class) < RARE_SHARE_MAX
    }

    /// Of all calls: those that share a value with another span.
    pub fn named_share(&self) -> f32 {
        let mut named = Share::default();
        for [none, request, call] in self.traits[FIRST_CALL.into()..].iter().map(|traits| traits.namings) {
            named.add(none + request + call, request + call);
        }
        named.leaning_on(0.0, 1.0)
    }

    pub fn has_long_loops(&self, class: Class) -> bool {
        self.share(class) > LOOP_CALLS_MIN * self.share(RESPONSE)
    }

    /// Whether several requests' loops run on one connection.
    pub fn has_shared_loops(&self, class: Class) -> bool {
        self[class].overlaps.part >= 1.0 && self.has_long_loops(class)
    }

    /// Of all outputs.
    pub fn share(&self, class: Class) -> f32 {
        self[class].outputs() / self.outputs
    }

    pub fn count(&mut self, &Node { class, clues: Clues { naming, size, .. }, .. }: &Node) {
        if self.outputs > 100.0 * MEMORY_OUTPUTS {
            self.outputs /= 2.0;
            for traits in &mut self.traits {
                traits.namings.iter_mut().chain(traits.states.iter_mut().map(|it| &mut it.1)).for_each(|it| *it /= 2.0);
            }
        }
        self[class].namings[usize::from(naming)] += 1.0;
        self[class].sizes.add(size, 1.0);
        self.outputs += 1.0;
    }

    pub fn note_sent(&mut self, class: Class, at_ns: i64) {
        let traits = &mut self[class];
        let interval_ns = (at_ns - std::mem::replace(&mut traits.last_ns, at_ns)).clamp(1000, SECOND_NS);
        let weight = if traits.interval_us == 0.0 { 0.2 } else { 0.1 };
        traits.interval_us += weight * (interval_ns as f32 / 1e3 - traits.interval_us);
    }

    /// For one that has been counted.
    pub fn output(&mut self, &Node { class, clues: Clues { naming, size, .. }, .. }: &Node) -> Output {
        self.serial += 1;
        let (namings, naming) = (self[class].namings, usize::from(naming));
        let count: f32 = namings.iter().sum();
        let naming_rarity = count / namings[naming].max(0.1);
        let pipelining = if naming == 0 { self[class].pipelined.leaning_on(0.0, 1.0) } else { 0.0 };
        Output {
            serial: self.serial,
            class,
            share: count / self.outputs,
            count,
            pipelining,
            ends_waits: self[class].ends_waits(),
            naming,
            naming_rarity,
            size,
            size_rarity: self[class].sizes.rarity(size),
        }
    }
}
