//! Finds the classes of lone calls that are made only while a request of one method is open.
//!
//! A long request that works for a while before each call leaves nothing for a search to hold, and in a busy process its
//! calls pass for background work. But background work would not keep to that method's requests, time after time. The
//! matcher's own `presence` compares moments within one round, which a long request spans.

use std::ops::Range;

use reqpath_records::{Call, Name, SECOND_NS, Span, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::share::Share;

const MEMORY_ROUNDS: f32 = 2000.0;
const MEMORY_CALLS: f32 = 2000.0;
const MEMORY_SAMPLES: f32 = 200.0;
/// A method that is open for more of the time shows too little, and one that is open for less counts as this.
const OPEN_SHARES: Range<f32> = 0.02..0.8;
/// The log of how unlikely chance must be, and the share of the class's calls that the method must hold.
const SURPRISE_MIN: f32 = 7.0;
const HELD_SHARE_MIN: f32 = 0.9;
/// What a call outside its requests leaves of a method's surprise, which chance would otherwise pile up without end.
const KEPT_AT_MISS: f32 = 0.8;
/// The surprise at which it is as likely as not that a request made the calls within it.
const SURPRISE_EVEN: f32 = 3.0;
/// Shorter requests overlap a lone call by the dozen, and the matcher's own `presence` judges them.
const LONG_NS: i64 = SECOND_NS / 2;
/// A method that is open for more of the time holds the first few calls of most timers.
const RARE_OPEN_SHARE_MAX: f32 = 0.5;
const NAMES_MAX: usize = 1024;

pub struct Request {
    pub id: SpanId,
    pub method: Name,
    pub times_ns: Range<i64>,
}

/// A method whose requests were open at some calls of a class.
struct Holder {
    method: Name,
    samples: f32,
    /// The calls of one request count once.
    surprise: f32,
    last_request: Option<SpanId>,
}

#[derive(Default)]
struct Class {
    samples: f32,
    holders: Vec<Holder>,
    /// Of all its calls since the first lone one: the lone ones.
    lone: Share,
    /// The start of the latest of all, which the matcher may still hold.
    last_ns: i64,
}

impl Class {
    fn main_holders(&self) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|it| it.samples > HELD_SHARE_MIN * self.samples)
    }

    fn method(&self) -> Option<Name> {
        let shown = self.main_holders().filter(|it| it.surprise > SURPRISE_MIN);
        shown.max_by(|a, b| a.surprise.total_cmp(&b.surprise)).map(|it| it.method)
    }
}

/// Counts fade.
#[derive(Default)]
pub struct Confined {
    rounds: f32,
    /// By method: the rounds that ended with such a request open.
    open_rounds: FxHashMap<Name, f32>,
    classes: FxHashMap<Name, Class>,
}

impl Confined {
    pub fn note_round(&mut self, open_methods: FxHashSet<Name>) {
        if self.open_rounds.len().max(self.classes.len()) > NAMES_MAX {
            *self = Confined::default();
        }
        let kept = 1.0 - 1.0 / MEMORY_ROUNDS;
        self.rounds = kept * self.rounds + 1.0;
        self.open_rounds.values_mut().for_each(|rounds| *rounds *= kept);
        open_methods.into_iter().for_each(|method| *self.open_rounds.entry(method).or_default() += 1.0);
    }

    fn open_share(&self, method: Name) -> f32 {
        let rounds = Share { all: self.rounds, part: self.open_rounds.get(&method).copied().unwrap_or(0.0) };
        rounds.leaning_on(1.0, 2.0).max(OPEN_SHARES.start)
    }

    pub fn is_seldom_open(&self, method: Name) -> bool {
        self.open_share(method) < OPEN_SHARES.end
    }

    /// `requests` has the recent ones of every method that is seldom open.
    pub fn note_call(&mut self, class: Name, start_ns: i64, requests: &[Request]) {
        let mut open: Vec<&Request> = requests.iter().filter(|it| it.times_ns.contains(&start_ns)).collect();
        let mut methods = FxHashSet::default();
        open.retain(|request| methods.insert(request.method));
        let surprises: Vec<f32> = open.iter().map(|request| -self.open_share(request.method).ln()).collect();
        let (class, kept) = (self.classes.entry(class).or_default(), 1.0 - 1.0 / MEMORY_SAMPLES);
        class.samples = kept * class.samples + 1.0;
        for holder in &mut class.holders {
            holder.samples *= kept;
            holder.surprise *= if methods.contains(&holder.method) { 1.0 } else { KEPT_AT_MISS };
        }
        for (&Request { id, method, .. }, surprise) in open.into_iter().zip(surprises) {
            let place = class.holders.iter().position(|holder| holder.method == method).unwrap_or_else(|| {
                class.holders.push(Holder { method, samples: 0.0, surprise: 0.0, last_request: None });
                class.holders.len() - 1
            });
            let holder = &mut class.holders[place];
            holder.samples += 1.0;
            holder.surprise += if holder.last_request.replace(id) == Some(id) { 0.0 } else { surprise };
        }
        class.holders.retain(|holder| methods.contains(&holder.method) || 2.0 * holder.samples > class.samples);
    }

    /// For a round's calls: those that finished, and those that were left alone.
    pub fn note_calls<'a>(&mut self, finished: impl Iterator<Item = &'a Span>, lone: impl Iterator<Item = &'a Span>) {
        for call in finished {
            if let Some(class) = self.classes.get_mut(&call.method) {
                class.lone.add_fading(1.0, 0.0, MEMORY_CALLS);
                class.last_ns = class.last_ns.max(call.start_ns);
            }
        }
        lone.for_each(|call| _ = self.classes.get_mut(&call.method).map(|class| class.lone.add(0.0, 1.0)));
    }

    pub fn has_holders(&self) -> bool {
        self.classes.values().any(|class| class.main_holders().next().is_some())
    }

    /// The chance that a long request lacks no call of a class that has so far kept to its method. It takes one earlier request.
    pub fn chance_of_whole(&self, request: &Span, calls: &[Call]) -> f32 {
        if request.last_ns().saturating_sub(request.start_ns) < LONG_NS
            || self.open_share(request.method) > RARE_OPEN_SHARE_MAX
        {
            return 1.0;
        }
        let chance = |(name, class): (&Name, &Class)| {
            let holder = class.main_holders().find(|holder| holder.method == request.method)?;
            let may_lack = class.last_ns >= request.start_ns && calls.iter().all(|call| call.span.method != *name);
            let is_counted = holder.last_request == Some(request.id);
            let surprise = holder.surprise - if is_counted { 0.0 } else { self.open_share(request.method).ln() };
            let lone_share = class.lone.leaning_on(0.0, 1.0).min(1.0);
            may_lack.then(|| 1.0 - lone_share / (1.0 + (SURPRISE_EVEN - surprise).exp()))
        };
        self.classes.iter().filter_map(chance).fold(1.0, f32::min)
    }

    /// The method whose requests are shown to make these calls.
    pub fn method_of(&self, class: Name) -> Option<Name> {
        self.classes.get(&class).and_then(Class::method)
    }

    pub fn is_any_shown(&self) -> bool {
        self.classes.values().any(|class| class.method().is_some())
    }
}
