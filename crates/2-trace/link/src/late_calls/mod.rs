//! Links the calls that a request sends after its response, such as a record for an audit.
//!
//! A request leaves soon after its response, so neither matcher sees that such a call is its own, and the class passes for
//! background work. But its calls follow responses far more often than they precede them (`lags`). Once that is shown, each
//! goes to the response that best explains it, and later requests of that kind are only as sure as those links are.

mod lags;

use std::collections::VecDeque;

use reqpath_records::{
    Call, Fragment, Inference, Kind, MILLISECOND_NS, Name, Parentless, RunnerUp, SECOND_NS, Span, SpanId,
};
use rustc_hash::FxHashMap;

use crate::belief::{Share, kept_over};
use crate::window::{Tally, clamp_time};
use lags::{Excess, Lags, NO_EXCESS, REACH_NS, bin_of};

/// Responses are noted for this long after a call that no timer explains was left alone.
const WATCH_NS: i64 = 120 * SECOND_NS;
/// A call that nobody wants can be held for 6 s.
const KEPT_NS: i64 = 10 * SECOND_NS;
const RESPONSES_MAX: usize = 8192;
/// How many responses on each side of a call are looked at.
const NEAR_MAX: usize = 64;
const LESSONS_PER_ROUND_MAX: usize = 32;
/// Of a class and a kind of response.
const PAIRS_MAX: usize = 1024;
const MEMORY_ROUNDS: f32 = 200.0;
/// Shares remember about a second, or this many if that is longer.
const MEMORY_COUNT: f32 = 40.0;
/// An interval that is this near to a recent one may be a timer's.
const REPEATED_SHARE: f32 = 0.03;
/// A call this soon after the start or the end of the last is part of the same job.
const JOB_GAP_NS: i64 = MILLISECOND_NS;
const BACKGROUND_SHARE_MIN: f32 = 0.02;
const RUNNER_UP_MIN: f32 = 0.02;

/// A request's method, and whether it failed.
type ResponseKind = (Name, bool);

fn kind_of(request: &Span) -> ResponseKind {
    (request.method, request.failed())
}

/// Two timers keep step without one setting off the other, so only events at irregular times prove anything.
#[derive(Default)]
struct Spacing {
    last_ns: i64,
    intervals_ns: [f32; 4],
}

impl Spacing {
    fn is_irregular(&mut self, at_ns: i64) -> bool {
        let interval_ns = (at_ns - std::mem::replace(&mut self.last_ns, at_ns)) as f32;
        let repeats = self.intervals_ns.iter().any(|known| (known - interval_ns).abs() < REPEATED_SHARE * interval_ns);
        self.intervals_ns.rotate_right(1);
        self.intervals_ns[0] = interval_ns;
        !repeats
    }
}

struct Response {
    at_ns: i64,
    request: SpanId,
    kind: ResponseKind,
    is_irregular: bool,
}

#[derive(Default)]
struct Responder {
    spacing: Spacing,
    /// For each response: the late calls that its request is expected to lack, or to be given wrongly.
    errors: Share,
}

/// What the lone calls of one class have shown.
#[derive(Default)]
struct Callee {
    spacing: Spacing,
    last_end_ns: i64,
    /// The starts of the calls that are yet to be learned from, each with whether it counts as proof.
    lessons: Vec<(i64, bool)>,
    lags: FxHashMap<ResponseKind, Lags>,
    /// Of the calls learned from: those that are shown to follow a response.
    late: Share,
    /// Of its calls that lie in no request's tree: those that the matcher left alone.
    lone: Share,
}

#[derive(Default)]
pub struct LateCalls {
    watermark_ns: i64,
    watched_until_ns: i64,
    /// In order. None is missing from `known_from_ns` on.
    responses: VecDeque<Response>,
    known_from_ns: i64,
    responders: FxHashMap<ResponseKind, Responder>,
    callees: FxHashMap<Name, Callee>,
    /// Of all calls: the late ones that are expected to be linked wrongly.
    errors: Share,
}

/// The responses before this time and those after it, the nearest first.
fn near(responses: &VecDeque<Response>, at_ns: i64) -> [Vec<&Response>; 2] {
    let place = responses.partition_point(|response| response.at_ns < at_ns);
    [responses.range(..place).rev().take(NEAR_MAX).collect(), responses.range(place..).take(NEAR_MAX).collect()]
}

impl LateCalls {
    /// What is left of the matcher's expected accuracy.
    pub fn accuracy_factor(&self) -> f32 {
        (1.0 - self.errors.leaning_on(0.0, 1.0)).max(0.0)
    }

    /// `fragments` are those that the round's `finished` spans led to.
    pub fn follow(&mut self, finished: &[&Span], fragments: &mut [Fragment], tally: &mut Tally, watermark_ns: i64) {
        let watermark_ns = clamp_time(watermark_ns);
        if watermark_ns < self.watermark_ns {
            *self = LateCalls::default();
        }
        let kept = kept_over((watermark_ns - std::mem::replace(&mut self.watermark_ns, watermark_ns)) as f32);
        if watermark_ns < self.watched_until_ns {
            self.note_finished(finished, kept);
        } else {
            (self.responses, self.responders, self.errors) = Default::default();
            self.known_from_ns = watermark_ns;
        }
        self.note_lone_calls(fragments);
        self.learn();
        if self.callees.values().any(|callee| callee.late.part > 0.0) {
            fragments.iter_mut().for_each(|fragment| self.link(fragment, tally));
            fragments.iter_mut().for_each(|fragment| self.rate(fragment));
        }
    }

    fn note_finished(&mut self, finished: &[&Span], kept: f32) {
        let mut requests: Vec<&Span> = finished.iter().copied().filter(|span| span.kind == Kind::Server).collect();
        self.errors.fade_down_to(kept, MEMORY_COUNT);
        self.errors.add((finished.len() - requests.len()) as f32, 0.0);
        if self.responders.len() > PAIRS_MAX {
            self.responders.clear();
        }
        self.responders.values_mut().for_each(|responder| responder.errors.fade_down_to(kept, MEMORY_COUNT));
        requests.retain(|request| request.end_ns.is_some() && !request.is_blind_mark());
        requests.sort_by_key(|request| request.last_ns());
        for request in requests {
            let (at_ns, kind) = (clamp_time(request.last_ns()), kind_of(request));
            let responder = self.responders.entry(kind).or_default();
            responder.errors.add(1.0, 0.0);
            if self.responses.back().is_none_or(|last| last.at_ns <= at_ns) {
                let is_irregular = responder.spacing.is_irregular(at_ns);
                self.responses.push_back(Response { at_ns, request: request.id, kind, is_irregular });
            }
        }
        let old = self.responses.partition_point(|response| response.at_ns < self.watermark_ns - KEPT_NS);
        let mut dropped = self.responses.drain(..old.max(self.responses.len().saturating_sub(RESPONSES_MAX)));
        self.known_from_ns = dropped.next_back().map_or(self.known_from_ns, |response| response.at_ns);
    }

    fn note_lone_calls(&mut self, fragments: &[Fragment]) {
        let mut lone = Vec::new();
        for fragment in fragments {
            match fragment {
                Fragment::Lone { call, why: Parentless::Background } if !call.is_blind_mark() => lone.push(call),
                Fragment::Detached { call, .. } => {
                    if let Some(callee) = self.callees.get_mut(&call.span.method) {
                        callee.lone.add_fading(1.0, 0.0, MEMORY_ROUNDS);
                    }
                }
                _ => {}
            }
        }
        lone.sort_by_key(|call| call.start_ns);
        for call in lone {
            let (callee, start_ns) = (self.callees.entry(call.method).or_default(), clamp_time(call.start_ns));
            let end_ns = std::mem::replace(&mut callee.last_end_ns, clamp_time(call.last_ns()));
            let goes_on = [callee.spacing.last_ns, end_ns].iter().any(|at_ns| (start_ns - at_ns).abs() < JOB_GAP_NS);
            let is_proof = !goes_on && callee.spacing.is_irregular(start_ns);
            callee.lone.add_fading(1.0, 1.0, MEMORY_ROUNDS);
            if is_proof {
                self.watched_until_ns = self.watermark_ns + WATCH_NS;
            }
            if (self.known_from_ns + REACH_NS..=self.watermark_ns).contains(&start_ns) {
                callee.lessons.push((start_ns, is_proof));
            }
        }
    }

    /// From the calls whose later responses are all known.
    fn learn(&mut self) {
        let due_ns = self.watermark_ns - REACH_NS;
        for callee in self.callees.values_mut().filter(|callee| callee.lessons.iter().any(|it| it.0 <= due_ns)) {
            let due: Vec<_> = callee.lessons.extract_if(.., |lesson| lesson.0 <= due_ns).collect();
            let mut excesses = FxHashMap::<ResponseKind, Excess>::default();
            for (start_ns, is_proof) in due.into_iter().take(LESSONS_PER_ROUND_MAX) {
                callee.late.all += 1.0;
                for response in near(&self.responses, start_ns).concat() {
                    let Some(bin) = bin_of((response.at_ns - start_ns).abs()) else { continue };
                    let is_after = response.at_ns > start_ns;
                    callee.lags.entry(response.kind).or_default().count(bin, is_after);
                    if is_proof && response.is_irregular {
                        excesses.entry(response.kind).or_insert(NO_EXCESS)[bin] += if is_after { -1.0 } else { 1.0 };
                    }
                }
            }
            let kept = 1.0 - 1.0 / MEMORY_ROUNDS;
            for (kind, lags) in &mut callee.lags {
                lags.end_round(excesses.get(kind).unwrap_or(&NO_EXCESS), kept);
            }
            callee.late = Share { all: kept * callee.late.all, part: callee.lags.values().map(|it| it.calls).sum() };
        }
        if self.callees.values().map(|callee| 1 + callee.lags.len()).sum::<usize>() > PAIRS_MAX {
            self.callees.retain(|_, callee| callee.late.part > 0.0);
            self.callees.values_mut().for_each(|callee| callee.lags.retain(|_, lags| lags.calls > 0.0));
        }
    }

    fn link(&mut self, fragment: &mut Fragment, tally: &mut Tally) {
        let call = *fragment.head();
        let Some(callee) = self.callees.get(&call.method).filter(|callee| callee.late.part > 0.0) else { return };
        let was_lone = match fragment {
            Fragment::Lone { why: Parentless::Background, .. } if !call.is_blind_mark() => true,
            // In a crowd some happen to come just as another request responds, and are taken for calls that it did not await.
            Fragment::Detached { late: false, .. } if callee.lone.leaning_on(0.0, 1.0) > 0.5 => false,
            _ => return,
        };
        let start_ns = clamp_time(call.start_ns);
        let odds_of = |it: &Response| callee.lags.get(&it.kind).map_or(0.0, |lags| lags.odds(start_ns - it.at_ns));
        let [earlier, _] = near(&self.responses, start_ns);
        let mut causes: Vec<_> = earlier.into_iter().map(|it| (it, odds_of(it))).filter(|it| it.1 > 0.0).collect();
        causes.sort_by(|a, b| b.1.total_cmp(&a.1));
        let of_background = (1.0 - callee.late.leaning_on(0.0, 1.0)).max(BACKGROUND_SHARE_MIN);
        let total = of_background + causes.iter().map(|cause| cause.1).sum::<f32>();
        causes.iter_mut().for_each(|cause| cause.1 /= total);
        let is_linked = of_background < 0.5 * total;
        for (place, &(response, belief)) in causes.iter().enumerate() {
            let is_chosen = is_linked && place == 0;
            let errors = &mut self.responders.entry(response.kind).or_default().errors;
            errors.add(0.0, if is_chosen { 1.0 - belief } else { belief });
            self.errors.add(0.0, if is_chosen { 0.0 } else { belief });
        }
        if let (true, [(cause, confidence), rivals @ ..]) = (is_linked, &causes[..]) {
            let rivals = rivals.iter().take(2).filter(|rival| rival.1 >= RUNNER_UP_MIN);
            let runners_up = rivals.map(|&(it, confidence)| RunnerUp { parent: it.request, confidence }).collect();
            let inference = Inference { confidence: *confidence, runners_up };
            *fragment = Fragment::Detached { call: Call { span: call, inference }, cause: cause.request, late: false };
            tally.linked_calls += u64::from(was_lone);
            tally.lone_calls = tally.lone_calls.saturating_sub(u64::from(was_lone));
        }
    }

    fn rate(&self, fragment: &mut Fragment) {
        if let Fragment::Request { request, confidence, .. } = fragment
            && let Some(responder) = self.responders.get(&kind_of(request))
        {
            *confidence *= (-responder.errors.leaning_on(0.0, 1.0)).exp();
        }
    }
}
