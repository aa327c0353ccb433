//! The last word on calls with no parent: one is background work only if something shows that no request made it.
//!
//! That nothing ties a call to a request shows no such thing. It may be a step that is yet to be learned, come late at a lag
//! that varies, or have been missed by the probes. So a call needs an alibi:
//!
//! - It is a poll, or the probes saw that its task belongs to no request.
//! - Its process has had no request for seconds (`idle_periods`).
//! - It keeps a `rhythm` that no request has, or is a timer's that each request sets back.
//! - It goes on from a call that has an alibi, as most of its class do.
//!
//! Any other is unproven, and is presumed to be missing from some request. So each request loses its share of those.

mod failures;
mod idle_periods;
mod rhythm;

use std::collections::BTreeSet;

use reqpath_records::{DoubtCause, Exchange, Fragment, Kin, Kind, MILLISECOND_NS, Name, Parentless, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::late_calls::LateCalls;
use crate::share::Share;
use crate::spacing::Spacing;
use crate::track_record::DOUBT_MAX;
use crate::window::{Window, clamp_time};
use failures::Failures;
use idle_periods::IdlePeriods;
use rhythm::{Rhythm, Tick};

/// The most that an alibi may be wrong. Background work is sealed with a confidence that allows for it.
const RISK_MAX: f32 = 0.01;
/// A call this soon after another's start or end may go on from it.
const PROMPT_NS: i64 = 5 * MILLISECOND_NS;
/// In a class of which fewer do so, a call in an idle period does so by chance, and counts towards the job's rate.
const SEQUEL_SHARE_MIN: f32 = 0.6;
const JOB_EVENTS_MAX: usize = 512;
/// Unproven calls count for this long, or until so many more have come.
const MEMORY_NS: f32 = 30e9;
const MEMORY_UNPROVEN: f32 = 16.0;
const MEMORY_CALLS: f32 = 200.0;
/// A class's first calls are mostly a timer's whose rhythm has yet to show. That excuse fades over so many.
const FIRST_TICKS_SHARE: f32 = 0.8;
const FIRST_TICKS: f32 = 8.0;
/// Where many calls are unproven, more have yet to come, and some methods lack more than their share. That goes by the rate's square.
const UNSEEN_FACTOR: f32 = 4.0;
/// For the requests of a method with which a rhythm keeps step: either reading fits.
const IN_STEP_CONFIDENCE: f32 = 0.5;
/// A period is a method's own if it is this near.
const SAME_PERIOD_SHARE: f32 = 0.05;
const NAMES_MAX: usize = 1024;

/// The lone calls of one method to one port.
#[derive(Default)]
struct Class {
    rhythm: Rhythm,
    /// For each request: the calls that have no alibi.
    unproven: Share,
    /// Of the calls that keep no rhythm: those that go on from a job's, and of the rest, those in an idle period.
    sequels: Share,
    in_idle_periods: Share,
}

#[derive(Default)]
struct Method {
    arrivals: Spacing,
    /// Until then a class of lone calls has its period.
    in_step_until_ns: i64,
}

#[derive(Default)]
pub struct LoneCalls {
    watermark_ns: i64,
    idle_periods: IdlePeriods,
    failures: Failures,
    classes: FxHashMap<(Name, u16), Class>,
    methods: FxHashMap<Name, Method>,
    /// The starts and ends of the latest calls that had an alibi.
    jobs_ns: BTreeSet<i64>,
    /// Fading.
    requests: f32,
}

impl LoneCalls {
    /// For the fragments from `first` on.
    pub fn follow(&mut self, spans: [&[&Span]; 2], window: &mut Window, first: usize, late: &LateCalls, now_ns: i64) {
        let (fragments, now_ns) = (&mut window.fragments[first..], clamp_time(now_ns));
        if now_ns < self.watermark_ns || self.classes.len().max(self.methods.len()) > NAMES_MAX {
            *self = LoneCalls::default();
        }
        let elapsed_ns = now_ns - std::mem::replace(&mut self.watermark_ns, now_ns);
        let remembered = self.idle_periods.follow(spans, now_ns);
        self.classes.values_mut().for_each(|class| class.in_idle_periods.fade(remembered));
        let kept = (-elapsed_ns as f32 / MEMORY_NS).exp();
        self.note_requests(spans[0], kept);
        let mut lone = Vec::from_iter(fragments.iter_mut().filter_map(|fragment| match fragment {
            Fragment::Lone { call, why: why @ (Parentless::Background | Parentless::Unproven) } => Some((&*call, why)),
            _ => None,
        }));
        lone.sort_by_key(|(call, _)| call.start_ns);
        for (call, why) in lone {
            if call.facts.observed_as == Some(Kin::Background) {
                *why = Parentless::Background;
            } else if !self.has_alibi(call, late) {
                *why = Parentless::Unproven;
            }
        }
        self.doubt_requests(fragments, late);
        self.failures.follow(window, first, kept);
    }

    fn note_requests(&mut self, finished: &[&Span], kept: f32) {
        let mut requests = Vec::from_iter(finished.iter().filter(|it| it.kind == Kind::Server && !it.is_blind_mark()));
        self.requests = kept * self.requests + requests.len() as f32;
        for class in self.classes.values_mut() {
            class.unproven.fade(kept.min(MEMORY_UNPROVEN / class.unproven.part));
            class.unproven.add(requests.len() as f32, 0.0);
        }
        // Arrivals matter only beside a rhythm, which takes several calls to show.
        requests.truncate(if self.classes.is_empty() { 0 } else { usize::MAX });
        requests.sort_unstable_by_key(|request| request.start_ns);
        for request in requests {
            self.methods.entry(request.method).or_default().arrivals.note(clamp_time(request.start_ns));
        }
    }

    fn has_alibi(&mut self, call: &Span, late: &LateCalls) -> bool {
        if call.is_blind_mark() {
            return true;
        }
        let [start_ns, end_ns] = [call.start_ns, call.last_ns()].map(clamp_time);
        let has_alibi = call.facts.exchange == Some(Exchange::Wait)
            || late.chance_of_idle_timer(call.method) > 1.0 - RISK_MAX
            || self.judge_times(call, start_ns, end_ns);
        if has_alibi {
            self.jobs_ns.extend([start_ns, end_ns]);
            while self.jobs_ns.len() > JOB_EVENTS_MAX {
                self.jobs_ns.pop_first();
            }
        }
        has_alibi
    }

    /// Returns whether the call's times are an alibi, and counts it as unproven if not.
    fn judge_times(&mut self, call: &Span, start_ns: i64, end_ns: i64) -> bool {
        let new = || Class { unproven: Share { all: self.requests, part: 0.0 }, ..Class::default() };
        let class = self.classes.entry((call.method, call.peer.port)).or_insert_with(new);
        let is_in_idle_period = self.idle_periods.contains(start_ns);
        if let Some(tick) = class.rhythm.note(start_ns, end_ns) {
            class.unproven.part = (class.unproven.part - tick.earlier_calls).max(0.0);
            return is_in_idle_period || is_timers(tick, &mut self.methods, self.watermark_ns);
        }
        let goes_on = self.jobs_ns.range(start_ns - PROMPT_NS..=start_ns).next().is_some();
        class.sequels.add_fading(1.0, goes_on.into(), MEMORY_CALLS);
        let Share { all, part } = class.sequels;
        if goes_on && (!is_in_idle_period || part > SEQUEL_SHARE_MIN * all) {
            // So many of the others would have come just as promptly by chance.
            let recent_events = self.jobs_ns.range(start_ns - 2 * SECOND_NS..start_ns - PROMPT_NS).count();
            let chance = recent_events as f32 * PROMPT_NS as f32 / (2 * SECOND_NS) as f32;
            // One more is counted, or a class's first call would prove itself.
            return is_in_idle_period || chance + (all - part) * chance.max(RISK_MAX) < RISK_MAX * part;
        }
        class.in_idle_periods.add(1.0, is_in_idle_period.into());
        if !is_in_idle_period {
            class.unproven.add(0.0, 1.0);
            class.rhythm.count_latest();
        }
        is_in_idle_period
    }

    fn doubt_requests(&self, fragments: &mut [Fragment], late: &LateCalls) {
        let per_request = |(&(method, _), class): (&(Name, u16), &Class)| {
            // Late calls of only some requests can look much like such a timer, so only near certainty excuses.
            let of_jobs =
                self.idle_periods.explain(class.in_idle_periods).max(late.chance_of_idle_timer(method).powi(8));
            let may_be_ticks = (1.0 - class.in_idle_periods.all / FIRST_TICKS).max(0.0) * FIRST_TICKS_SHARE;
            class.unproven.leaning_on(0.0, 1.0) * (1.0 - of_jobs.max(may_be_ticks))
        };
        let lacks_none = (-self.classes.iter().map(per_request).sum::<f32>()).exp();
        for fragment in if self.classes.is_empty() { &mut [] } else { fragments } {
            let Fragment::Request { request, confidence, .. } = fragment else { continue };
            // The doubts add up only in what passes as sure.
            let with_its_own =
                (confidence.get() * lacks_none - UNSEEN_FACTOR * (1.0 - lacks_none).powi(2)).max(1.0 - DOUBT_MAX);
            confidence.cap(DoubtCause::LoneCalls, lacks_none.min(with_its_own));
            if self.methods.get(&request.method).is_some_and(|it| request.start_ns < it.in_step_until_ns) {
                confidence.cap(DoubtCause::LateCalls, IN_STEP_CONFIDENCE);
            }
        }
    }
}

/// Periodic requests give their late calls a rhythm too. If only some make one, those calls keep a rhythm only in stretches.
fn is_timers(tick: Tick, methods: &mut FxHashMap<Name, Method>, now_ns: i64) -> bool {
    let mut risk = tick.risk;
    for method in methods.values_mut() {
        let Some(ratio) = method.arrivals.period_ns().map(|period_ns| tick.period_ns as f32 / period_ns) else {
            continue;
        };
        if (ratio - 1.0).abs() < SAME_PERIOD_SHARE {
            (method.in_step_until_ns, risk) = (now_ns + 4 * tick.period_ns, 1.0);
        } else if ratio > 1.0 && tick.risk > 0.0 {
            risk = 1.0;
        }
    }
    risk < RISK_MAX
}
