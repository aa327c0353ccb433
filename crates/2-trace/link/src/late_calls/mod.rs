//! Links the calls that a request sends after its response, such as a record for an audit.
//!
//! A request leaves soon after its response, so neither matcher sees that such a call is its own, and the class passes for
//! background work. But its calls have `ties` to the responses. Each goes to the candidate that best explains it, and later requests
//! of that kind are only as sure as those links are. Background work that only waited for a request to end follows responses too, and
//! is told apart by `waiters`. Responses that lie far back are found by their `echo`.

mod callee;
mod echo;
mod history;
mod responses;
mod sequels;
mod waiters;

use reqpath_records::{
    Call, DoubtCause, Exchange, Fragment, Inference, Kind, Name, Parentless, Rating, RunnerUp, SECOND_NS, Span, SpanId,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::health::kept_over;
use crate::holders::parentless;
use crate::share::Share;
use crate::spacing::Spacing;
use crate::window::{Tally, clamp_time};
use callee::{Callee, NEAR_NS};
use history::{HELD_NS, History};
use responses::{ResponseKind, Responses, kind_of};
use sequels::Returns;

/// Responses are noted for this long after a call that no timer explains was left alone.
const WATCH_NS: i64 = 120 * SECOND_NS;
/// They are also noted for a while after a round with at most this many spans, which costs little.
const QUIET_SPANS_MAX: usize = 128;
const QUIET_NS: i64 = 10 * SECOND_NS;
/// Ties find a lag of up to this many responses, however much it varies.
const NEAR_RESPONSES: i64 = 6;
/// Of classes, and of kinds of response.
const NAMES_MAX: usize = 256;
/// Shares remember about a second, or this many if that is longer.
const MEMORY_COUNT: f32 = 40.0;
const RUNNER_UP_MIN: f32 = 0.02;

/// A process's calls of one method, of which some follow a response.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LateClass {
    reach_ns: i64,
    is_mostly_late: bool,
}

impl LateClass {
    /// Whether one of its calls cannot be judged without the responses up to then.
    pub fn may_follow(self, fragment: &Fragment, until_ns: i64) -> bool {
        let may_be_late = match fragment {
            Fragment::Lone { .. } => true,
            Fragment::Detached { call, .. } => self.is_mostly_late && call.span.facts.observed.is_none(),
            Fragment::Request { .. } | Fragment::Unmatched { .. } => false,
        };
        may_be_late && self.reaches(until_ns, fragment.head().start_ns)
    }

    /// Whether a response of the first time bears on a call of the second.
    pub fn reaches(self, response_ns: i64, call_ns: i64) -> bool {
        call_ns.saturating_sub(self.reach_ns) <= response_ns
    }
}

#[derive(Default)]
struct Responder {
    spacing: Spacing,
    history: History,
    /// For each response: the late calls that its request is expected to lack, or to be given wrongly.
    errors: Share,
}

#[derive(Default)]
pub struct LateCalls {
    watermark_ns: i64,
    watched_until_ns: i64,
    quiet_until_ns: i64,
    responses: Responses,
    /// Requests that are linked elsewhere, until the round in which they end.
    pub overheard: Vec<Span>,
    responders: FxHashMap<ResponseKind, Responder>,
    callees: FxHashMap<Name, Callee>,
    returns: Returns,
    /// Of all calls: the late ones that are expected to be linked wrongly.
    errors: Share,
}

impl LateCalls {
    /// What is left of the matcher's expected accuracy.
    pub fn accuracy_factor(&self) -> f32 {
        (1.0 - self.errors.leaning_on(0.0, 1.0)).max(0.0)
    }

    /// That a class is a timer's which each request sets back.
    pub fn chance_of_idle_timer(&self, class: Name) -> f32 {
        self.callees.get(&class).map_or(0.0, Callee::chance_of_idle_timer)
    }

    pub fn classes(&self) -> impl Iterator<Item = (Name, LateClass)> {
        let late = self.callees.iter().filter(|(_, callee)| callee.has_late_calls() || callee.source.is_some());
        late.map(|(&class, callee)| {
            (
                class,
                LateClass {
                    reach_ns: callee.lag_ns().saturating_add(NEAR_NS),
                    is_mostly_late: callee.is_mostly_lone(),
                },
            )
        })
    }

    /// `fragments` are those that the round's `finished` spans led to.
    pub fn follow(
        &mut self,
        [finished, open]: [&[&Span]; 2],
        fragments: &mut [Fragment],
        tally: &mut Tally,
        watermark_ns: i64,
    ) {
        let watermark_ns = clamp_time(watermark_ns);
        // A clock that was set back would never reach them.
        let until_ns = if watermark_ns < self.watermark_ns { i64::MAX } else { watermark_ns };
        let (overheard, later): (Vec<_>, _) = self.overheard.drain(..).partition(|it| it.last_ns() <= until_ns);
        let with_overheard = (!overheard.is_empty()).then(|| [finished, &Vec::from_iter(&overheard)].concat());
        let finished = with_overheard.as_deref().unwrap_or(finished);
        if watermark_ns < self.watermark_ns || self.watermark_ns == 0 {
            let known_from_ns = finished.iter().map(|span| clamp_time(span.last_ns())).fold(watermark_ns, i64::min);
            *self = LateCalls { responses: Responses::from(known_from_ns), ..LateCalls::default() };
        }
        self.overheard = later;
        let kept = kept_over((watermark_ns - std::mem::replace(&mut self.watermark_ns, watermark_ns)) as f32);
        if finished.len() <= QUIET_SPANS_MAX {
            self.quiet_until_ns = watermark_ns + QUIET_NS;
        }
        let is_noting = watermark_ns < self.watched_until_ns.max(self.quiet_until_ns);
        if is_noting {
            self.note_finished(finished, kept);
        } else {
            (self.responders, self.errors) = Default::default();
            self.responses = Responses::from(watermark_ns);
        }
        self.note_lone_calls(fragments);
        self.learn(open);
        fragments.iter_mut().for_each(|fragment| self.doubt_trailing(fragment, tally));
        if self.callees.values().any(|it| it.has_late_calls() || it.has_sequels()) {
            fragments.iter_mut().for_each(|fragment| self.link(fragment, tally));
        }
        if self.callees.values().any(|it| it.source.is_some()) {
            fragments.iter_mut().for_each(|fragment| self.doubt_lone(fragment));
        }
        if self.responders.values().any(|responder| responder.errors.part > 0.0) {
            fragments.iter_mut().for_each(|fragment| self.rate(fragment));
        }
    }

    fn note_finished(&mut self, finished: &[&Span], kept: f32) {
        let mut requests: Vec<&Span> = finished.iter().copied().filter(|span| span.kind == Kind::Server).collect();
        self.errors.fade_down_to(kept, MEMORY_COUNT);
        self.errors.add((finished.len() - requests.len()) as f32, 0.0);
        if self.responders.len() > 4 * NAMES_MAX {
            self.responders.clear();
        }
        self.responders.values_mut().for_each(|responder| responder.errors.fade_down_to(kept, MEMORY_COUNT));
        requests.retain(|request| request.end_ns.is_some() && !request.is_blind_mark());
        requests.sort_by_key(|request| request.last_ns());
        for request in requests {
            let responder = self.responders.entry(kind_of(request)).or_default();
            responder.errors.add(1.0, 0.0);
            responder.history.add(clamp_time(request.last_ns()));
            self.responses.add(request, &mut responder.spacing);
        }
        self.responses.watermark_ns = self.watermark_ns;
        let lag_ns = self.callees.values().map(|callee| callee.lag_ns() / 4 * 5).fold(NEAR_NS, i64::max);
        self.responses.forget_before(self.watermark_ns - lag_ns - HELD_NS);
    }

    fn note_lone_calls(&mut self, fragments: &[Fragment]) {
        let mut lone = Vec::new();
        for fragment in fragments {
            match fragment {
                Fragment::Lone { call, why: Parentless::Background } if !call.is_blind_mark() => lone.push(call),
                Fragment::Detached { call, cause, .. } if call.span.facts.observed.is_none() => {
                    let trailed = self.responses.beside(&call.span, *cause).filter(|it| it.at_ns < call.span.start_ns);
                    self.callees.entry(call.span.method).or_default().note_detached(&call.span, trailed);
                    self.watched_until_ns = self.watermark_ns + WATCH_NS;
                }
                Fragment::Request { calls, .. } if !self.callees.is_empty() => {
                    calls.iter().for_each(|call| _ = self.callees.get_mut(&call.span.method).map(Callee::note_awaited));
                }
                _ => {}
            }
        }
        lone.sort_by_key(|call| call.start_ns);
        for call in lone {
            let callee = self.callees.entry(call.method).or_default();
            callee.note_sequel(self.returns.follows(call));
            let goes_on = callee.has_sequels() && self.returns.followed_by(call).is_some();
            self.returns.note(call, None);
            if !goes_on && call.facts.exchange != Some(Exchange::Wait) {
                callee.echo.note(clamp_time(call.start_ns));
            }
            if !goes_on && callee.note_lone(call) {
                self.watched_until_ns = self.watermark_ns + WATCH_NS;
            }
        }
    }

    fn learn(&mut self, open: &[&Span]) {
        let known_ns = self.responses.known_from_ns..self.watermark_ns;
        let near_ns = self.responses.interval_ns().saturating_mul(NEAR_RESPONSES).min(NEAR_NS / 2);
        for callee in self.callees.values_mut() {
            callee.source = callee.echo.learn(&self.responders, near_ns, self.watermark_ns);
            callee.learn(&self.responses, open, known_ns.clone());
        }
        if self.callees.len() > NAMES_MAX {
            self.callees.retain(|_, callee| callee.has_late_calls());
        }
    }

    /// The matcher itself links a call that promptly follows a response, and knows nothing of waiters.
    fn doubt_trailing(&mut self, fragment: &mut Fragment, tally: &mut Tally) {
        let Fragment::Detached { call, cause, .. } = fragment else { return };
        let callee = self.callees.get(&call.span.method).filter(|_| call.span.facts.observed.is_none());
        let (Some(callee), Some(response)) = (callee, self.responses.beside(&call.span, *cause)) else { return };
        let own_share = if response.at_ns < call.span.start_ns { callee.own_trailing_share() } else { 1.0 };
        // The next request in line for a worker calls just then too, and awaits its call.
        let of_next = callee.awaited.leaning_on(0.0, 1.0).powi(2);
        let most = own_share.min(1.0 - of_next / 2.0);
        call.confidence.cap(DoubtCause::LateCalls, most);
        // In a queue all such calls are the next request's, and each spoils both.
        let spoiled = (1.0 - own_share).max(2.0 * of_next);
        self.responders.entry(response.kind).or_default().errors.add(0.0, spoiled * f32::from(own_share >= 0.5));
        if own_share < 0.5 {
            *fragment = Fragment::Lone { call: call.span, why: Parentless::Background };
            (tally.linked_calls, tally.lone_calls) = (tally.linked_calls.saturating_sub(1), tally.lone_calls + 1);
        }
    }

    fn link(&mut self, fragment: &mut Fragment, tally: &mut Tally) {
        let call = *fragment.head();
        let Some(callee) = self.callees.get_mut(&call.method) else { return };
        let was_lone = match fragment {
            Fragment::Lone { why: Parentless::Background, .. } if !call.is_blind_mark() => true,
            // In a crowd some happen to come just as another request responds, and are taken for calls that it did not await.
            Fragment::Detached { late: false, .. } if callee.is_mostly_lone() && call.facts.observed.is_none() => false,
            _ => return,
        };
        let followed = self.returns.followed_by(&call).filter(|_| was_lone && callee.has_sequels());
        if let Some(followed) = followed {
            if let Some((cause, confidence)) = followed {
                let confidence = confidence * callee.sequel_confidence();
                self.detach(fragment, cause, Inference { confidence, runners_up: Box::default() }, tally);
            }
            return;
        }
        if !callee.has_late_calls() {
            return;
        }
        let causes = callee.causes(&self.responses, clamp_time(call.start_ns));
        let is_linked = causes.iter().map(|cause| cause.1).sum::<f32>() > 0.5;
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
            self.detach(fragment, cause.request, inference, tally);
        }
    }

    fn doubt_lone(&mut self, fragment: &mut Fragment) {
        if let Fragment::Lone { call, why: why @ Parentless::Background } = fragment
            && let Some((kind, belief)) = self.callees.get(&call.method).and_then(Callee::far_cause)
            && parentless(belief) != Parentless::Background
        {
            *why = parentless(belief);
            self.responders.entry(kind).or_default().errors.add(0.0, belief);
            self.errors.add(0.0, belief);
        }
    }

    fn detach(&mut self, fragment: &mut Fragment, cause: SpanId, inference: Inference, tally: &mut Tally) {
        let (span, was_lone) = (*fragment.head(), matches!(fragment, Fragment::Lone { .. }));
        self.returns.note(&span, Some((cause, inference.confidence)));
        let confidence = Rating::new(DoubtCause::LateCalls, inference.confidence);
        let call = Call { span, confidence, runners_up: inference.runners_up };
        *fragment = Fragment::Detached { call, cause, late: false };
        tally.linked_calls += u64::from(was_lone);
        tally.lone_calls = tally.lone_calls.saturating_sub(u64::from(was_lone));
    }

    fn rate(&self, fragment: &mut Fragment) {
        if let Fragment::Request { request, confidence, .. } = fragment
            && let Some(responder) = self.responders.get(&kind_of(request))
        {
            confidence.scale(DoubtCause::LateCalls, (-responder.errors.leaning_on(0.0, 1.0)).exp());
        }
    }
}
