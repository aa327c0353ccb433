//! Finished calls that no request is likely to take, and that are no background work.
//!
//! One of the requests around such a call has made it. It may have paused afterwards, and pass for one that makes none. It may lack one
//! of its parallel calls, or have another's in its place. So each leaves with its share of the call as doubt, and one that
//! may well be short of it first stays until its rivals have bid.

use reqpath_records::{Call, DoubtCause, Fragment, Name, Span};

use crate::model::LONE_SHARE_MIN;
use crate::track_record::DOUBT_MAX;
use crate::window::{Slot, Window};

/// A call is unwanted if no request believes this much in it.
pub const CLAIMED_MAX: f32 = 0.5;
/// Where there are more, the process is known to lose calls, and all its requests are rated by that.
const CALLS_MAX: usize = 48;
/// With more in hand, some call has nearly always yet to be bid for.
pub const CROWD_SPANS_MIN: usize = 1024;
/// A candidate's weight is the calls of that class which its method usually makes, from the first of these to one. It has the
/// second part of that unless it shows a sign of lacking one.
const WEIGHT_MIN: f32 = 0.01;
pub const UNSUSPECTED_FACTOR: f32 = 0.15;
/// The weight of a cause that is no request, which grows with the share of the class that has had no taker.
const OTHER_CAUSE_MIN: f32 = 0.03;
const OTHER_CAUSE_PER_LONE: f32 = 400.0;
/// The weight of a request that has yet to bid, and so nearly always made the call.
const UNBID_FACTOR: f32 = 50.0;
/// A method that makes fewer has only been given some by mistake.
const USUAL_CALLS_MIN: f32 = 0.01;

#[derive(Clone, Copy)]
struct Loose<C> {
    start_ns: i64,
    end_ns: i64,
    method: Name,
    /// Its engine's.
    class: C,
    /// That no request will take it.
    chance: f32,
}

impl<C> Loose<C> {
    /// Whether a request with these calls was idle throughout, or has fewer of them than is usual.
    fn may_be_lacking_in(&self, calls: &[Call], usual: f32) -> bool {
        calls.iter().all(|call| call.span.last_ns() <= self.start_ns || self.end_ns <= call.span.start_ns)
            || calls.iter().filter(|call| call.span.method == self.method).count() as f32 + 0.5 < usual
    }
}

/// In order of start.
pub struct Unwanted<C>(Vec<Loose<C>>);

impl<C: Copy> Unwanted<C> {
    /// From undecided calls, each with the probability that a request will take it.
    pub fn among(calls: impl Iterator<Item = (Slot, C, f32)>, window: &Window) -> Self {
        let finished = calls.filter_map(|(slot, class, claimed)| {
            let &Span { start_ns, end_ns, method, .. } = window.span(slot);
            Some(Loose { start_ns, end_ns: end_ns?, method, class, chance: 1.0 - claimed })
        });
        let mut calls = Vec::from_iter(finished.take(CALLS_MAX + 1));
        calls.truncate(if calls.len() > CALLS_MAX { 0 } else { CALLS_MAX });
        calls.sort_by_key(|call| call.start_ns);
        Unwanted(calls)
    }

    fn within(&self, request: &Span) -> impl Iterator<Item = (usize, &Loose<C>)> {
        let first = self.0.partition_point(|call| call.start_ns < request.start_ns);
        let until_ns = request.end_ns.unwrap_or(i64::MAX);
        let calls = (first..).zip(&self.0[first..]).take_while(move |(_, it)| it.start_ns < until_ns);
        calls.filter(move |(_, call)| call.end_ns <= until_ns)
    }

    /// Whether a request that has ended may be short of one. The closures give the longest gap on its path, and how many
    /// calls of a class its method usually makes and it believes in.
    pub fn detains(
        &self,
        request: &Span,
        window: &Window,
        idle_ns: impl Fn() -> f32,
        counts: impl Fn(C) -> [f32; 2],
    ) -> bool {
        window.len() <= CROWD_SPANS_MIN
            && self.within(request).any(|(_, call)| {
                let [usual, own] = counts(call.class);
                usual > USUAL_CALLS_MIN
                    && (own + 0.5 < usual || (call.end_ns.saturating_sub(call.start_ns) as f32) < idle_ns())
            })
    }

    /// For the requests among the fragments from `first` on. The open ones that began from `unbid_ns` on have not bid.
    pub fn doubt_requests(
        &self,
        window: &mut Window,
        first: usize,
        unbid_ns: i64,
        lone_share: impl Fn(C) -> f32,
        usual_calls: impl Fn(Name, C) -> f32,
    ) {
        let weight = |usual: f32| usual.clamp(WEIGHT_MIN, 1.0);
        let other_cause = |call: &Loose<C>| {
            OTHER_CAUSE_MIN + OTHER_CAUSE_PER_LONE * (lone_share(call.class) - LONE_SHARE_MIN).max(0.0)
        };
        let (mut totals, mut claims) = (Vec::from_iter(self.0.iter().map(other_cause)), Vec::new());
        for (place, fragment) in window.fragments.iter().enumerate().skip(first).take_while(|_| !self.0.is_empty()) {
            let Fragment::Request { request, calls, .. } = fragment else { continue };
            for (number, call) in self.within(request) {
                let usual = usual_calls(request.method, call.class);
                let weight =
                    weight(usual) * if call.may_be_lacking_in(calls, usual) { 1.0 } else { UNSUSPECTED_FACTOR };
                claims.push((place, number, weight * call.chance));
                totals[number] += weight;
            }
        }
        for request in window.undecided_requests().take_while(|_| !claims.is_empty()) {
            let factor = if request.end_ns.is_none() && request.start_ns >= unbid_ns {
                UNBID_FACTOR
            } else {
                UNSUSPECTED_FACTOR
            };
            for (number, call) in self.within(request) {
                totals[number] += factor * weight(usual_calls(request.method, call.class));
            }
        }
        for claims in claims.chunk_by(|a, b| a.0 == b.0) {
            if let Fragment::Request { confidence, .. } = &mut window.fragments[claims[0].0] {
                let lacks_none: f32 = claims.iter().map(|&(_, call, weight)| 1.0 - weight / totals[call]).product();
                // Most such calls still find their request, so they only keep the others from being sure.
                confidence.cap(DoubtCause::LoneCalls, lacks_none.max(1.0 - DOUBT_MAX));
            }
        }
    }
}
