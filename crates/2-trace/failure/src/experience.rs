//! What earlier traces have taught about errors.

use reqpath_records::{Name, Span};
use rustc_hash::FxHashMap;

use crate::custom::Custom;
use crate::rejections::Rejections;

pub(crate) const ENTRIES_MAX: usize = 1 << 14;
/// An error is routine once requests have got past it this many times more often than they have not. The bounds say
/// how long each verdict outlasts a change.
const ROUTINE_FROM: i16 = 4;
const BALANCE_MIN: i16 = -16;
const BALANCE_MAX: i16 = 512;
/// A long harmless error stays so while one request in nine gets past it, since then something else fails the rest.
const SETTLED_FROM: i16 = 128;
const SETTLED_GAIN: i16 = 8;
/// An error is fatal once requests have failed after it this many times more often than they have not.
const FATAL_FROM: i16 = -3;
pub(crate) const TEACHING_CONFIDENCE_MIN: f32 = 0.9;
/// In an incident even links that are called sure go astray this often.
const STRAY_SHARE_MIN: f32 = 0.02;
/// Odd answers are no chance once this many of a method's failures, and this share, have followed one.
const ODD_MIN: f32 = 3.0;
const ODD_SHARE_MIN: f32 = 0.3;
const FAILURES_REMEMBERED: f32 = 256.0;

#[derive(Default)]
pub(crate) struct Experience {
    pub custom: Custom,
    pub rejections: Rejections,
    balances: FxHashMap<Error, Balance>,
    /// By service and method.
    failures: FxHashMap<[Name; 2], Failures>,
}

#[derive(PartialEq, Eq, Hash)]
struct Error {
    request: [Name; 2],
    call: Name,
    status: u16,
    /// The request began no other call afterwards.
    is_last: bool,
}

/// How many more requests succeeded after an error than failed.
#[derive(Default)]
struct Balance {
    all: i16,
    /// Without the failures that another call's error may explain as well.
    alone: i16,
}

#[derive(Default)]
struct Failures {
    all: f32,
    own: f32,
    /// Those that came straight after an answer of an odd size, or an unusual rejection.
    odd: f32,
    /// How many failed calls are expected to have been linked to the wrong request.
    strays: f32,
}

pub(crate) fn operation(request: &Span) -> [Name; 2] {
    [request.instance.service(), request.method]
}

impl Error {
    fn new(request: &Span, call: &Span, is_last: bool) -> Self {
        Error { request: operation(request), call: call.method, status: call.status, is_last }
    }
}

impl Experience {
    pub fn note_error(&mut self, request: &Span, call: &Span, is_last: bool, has_rival: bool, link_confidence: f32) {
        if self.balances.len() >= ENTRIES_MAX {
            self.balances.clear();
        }
        if link_confidence >= TEACHING_CONFIDENCE_MIN {
            let balance = self.balances.entry(Error::new(request, call, is_last)).or_default();
            let count = |balance: &mut i16| {
                let gain = if *balance >= SETTLED_FROM { SETTLED_GAIN } else { 1 };
                *balance = (*balance + if request.failed() { -1 } else { gain }).clamp(BALANCE_MIN, BALANCE_MAX);
            };
            count(&mut balance.all);
            if !(has_rival && request.failed()) {
                count(&mut balance.alone);
            }
        }
    }

    pub fn is_routine(&self, request: &Span, call: &Span, is_last: bool) -> bool {
        self.balances.get(&Error::new(request, call, is_last)).is_some_and(|balance| balance.alone >= ROUTINE_FROM)
    }

    /// Whether requests fail after this error, though they go on to make other calls.
    pub fn is_fatal(&self, request: &Span, call: &Span) -> bool {
        self.balances.get(&Error::new(request, call, false)).is_some_and(|balance| balance.all <= FATAL_FROM)
    }

    /// Whether requests fail after this error when no other call does.
    pub fn is_fatal_alone(&self, request: &Span, call: &Span, is_last: bool) -> bool {
        self.balances.get(&Error::new(request, call, is_last)).is_some_and(|balance| balance.alone <= FATAL_FROM)
    }

    pub fn note_passed_on(&mut self, request: &Span, link_confidence: f32) {
        self.failures_of(request).strays += (1.0 - link_confidence).max(STRAY_SHARE_MIN);
    }

    /// Returns the chance that it really is one, and not a request whose failed call was linked to another.
    pub fn note_own_error(&mut self, request: &Span) -> f32 {
        let failures = self.failures_of(request);
        failures.own += 1.0;
        failures.own / (failures.own + failures.strays)
    }

    /// Returns whether such failures keep following odd answers.
    pub fn note_odd_answer(&mut self, request: &Span) -> bool {
        let failures = self.failures.entry(operation(request)).or_default();
        failures.odd += 1.0;
        failures.odd >= ODD_MIN.max(ODD_SHARE_MIN * failures.all)
    }

    fn failures_of(&mut self, request: &Span) -> &mut Failures {
        if self.failures.len() >= ENTRIES_MAX {
            self.failures.clear();
        }
        let failures = self.failures.entry(operation(request)).or_default();
        if failures.all >= FAILURES_REMEMBERED {
            let Failures { all, own, odd, strays } = failures;
            [all, own, odd, strays].into_iter().for_each(|count| *count /= 2.0);
        }
        failures.all += 1.0;
        failures
    }
}
