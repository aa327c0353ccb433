//! What the calls of one class show, when the matcher has left some of them alone.

use std::ops::Range;

use reqpath_records::{Kind, SECOND_NS, Span};
use rustc_hash::FxHashSet;

use super::echo::{Echo, Source};
use super::responses::{Response, ResponseKind, Responses, kind_of};
use super::sequels::JOB_GAP_NS;
use super::waiters::{Busy, Waiters};
use crate::horizon::TRAILING_NS;
use crate::share::Share;
use crate::spacing::{Beat, Spacing};
use crate::ties::{Prior, Ties};
use crate::window::clamp_time;

/// A busy process keeps its responses for longer only once their `echo` has been heard.
pub const NEAR_NS: i64 = 32 * SECOND_NS;
/// Few classes of lone calls are late calls.
const PRIOR: Prior = Prior {
    lags_ns: &[(PROMPT_NS_MIN..TRAILING_NS, 0.3), (TRAILING_NS..NEAR_NS, 1.0), (NEAR_NS..86_400 * SECOND_NS, 0.5)],
    sharp_chance_max: 0.1,
    background: 0.8,
    odds: 0.01,
    odds_min: 1e-3,
};
/// The flow takes no call after a response, and beside observed calls a prompt one is left alone too.
const PROMPT_NS_MIN: i64 = 50_000;
/// So soon after a response, a late call has seldom been overtaken either.
const IDLE_NS_MIN: i64 = SECOND_NS / 20;
const LESSONS_PER_ROUND_MAX: usize = 16;
const MEMORY_ROUNDS: f32 = 200.0;
const SEQUEL_SHARE_MIN: f32 = 0.3;
/// The share of waiters that is assumed among late calls, before the class's share of background work is added.
const WAITING_PRIOR: f32 = 0.3;
/// The same beside a job that waits for nothing.
const FREE_JOB_PRIOR: f32 = 0.15;
/// A call follows a response clearly with this belief.
const CLEAR_MIN: f32 = 0.6;
/// Ties may have found only some of the calls that echo the responses.
const ECHOED_SHARE_MIN: f32 = 0.5;

/// A lone call that does not go on with a job.
struct Onset {
    start_ns: i64,
    beat: Beat,
}

#[derive(Default)]
pub struct Callee {
    spacing: Spacing,
    last_end_ns: i64,
    /// This round's.
    onsets: Vec<Onset>,
    /// The same for the calls that the matcher gave to a request which had just responded: the times of those responses.
    trailed_ns: Vec<i64>,
    trailed_kinds: FxHashSet<ResponseKind>,
    ties: Ties<ResponseKind>,
    pub echo: Echo,
    pub source: Option<Source>,
    /// Of its calls that lie in no request's tree: those that the matcher left alone.
    lone: Share,
    /// Of its lone calls: those that follow another lone call's return, and those that chance would have do so.
    sequels: [Share; 2],
    /// Of its calls that have a request: those that it awaited.
    pub awaited: Share,
    waiters: Waiters,
    /// The time up to which `waiters` has counted.
    counted_ns: i64,
}

impl Callee {
    pub fn has_late_calls(&self) -> bool {
        self.ties.is_any_believed()
    }

    /// Where the ties look.
    pub fn lag_ns(&self) -> i64 {
        self.source.filter(|it| it.belief > 0.5).and_then(|it| it.lag_ns).unwrap_or(0)
    }

    /// The kind of request that may have sent a call for which no response was found, and the probability that one did.
    pub fn far_cause(&self) -> Option<(ResponseKind, f32)> {
        let own_share = 1.0 - self.waiters.chance_of_idle_timer();
        let tied = || own_share * (1.0 - self.ties.background_share()).max(ECHOED_SHARE_MIN);
        self.source.map(|it| (it.kind, it.belief * if self.has_late_calls() { tied() } else { 1.0 }))
    }

    pub fn chance_of_idle_timer(&self) -> f32 {
        // Without ties nothing tests the timer, and its last evidence would stand for good.
        let is_tested = self.has_late_calls() && self.waiters.explains_class();
        let may_be_timer = is_tested && self.waiters.lag_ns() >= IDLE_NS_MIN;
        if may_be_timer { self.waiters.chance_of_idle_timer() } else { 0.0 }
    }

    pub fn note_sequel(&mut self, follows: [bool; 2]) {
        self.sequels.iter_mut().zip(follows).for_each(|(share, it)| share.add_fading(1.0, it.into(), MEMORY_ROUNDS));
    }

    /// That a call which follows a return does so by more than chance.
    pub fn sequel_confidence(&self) -> f32 {
        let [follow, by_chance] = self.sequels.map(|share| share.leaning_on(0.0, 3.0));
        ((1.0 - by_chance / follow) / (1.0 - by_chance)).clamp(0.0, 1.0)
    }

    /// Whether its lone calls go on from others too often for chance.
    pub fn has_sequels(&self) -> bool {
        self.sequels[0].leaning_on(0.0, 3.0) - self.sequels[1].leaning_on(0.0, 3.0) > SEQUEL_SHARE_MIN
    }

    pub fn is_mostly_lone(&self) -> bool {
        self.lone.leaning_on(0.0, 1.0) > 0.5
    }

    /// Returns whether the call keeps no rhythm.
    pub fn note_lone(&mut self, call: &Span) -> bool {
        let start_ns = clamp_time(call.start_ns);
        let end_ns = std::mem::replace(&mut self.last_end_ns, clamp_time(call.last_ns()));
        let goes_on = [self.spacing.last_ns, end_ns].iter().any(|at_ns| (start_ns - at_ns).abs() < JOB_GAP_NS);
        let beat = (!goes_on).then(|| self.spacing.note(start_ns));
        self.onsets.extend(beat.map(|beat| Onset { start_ns, beat }));
        self.lone.add_fading(1.0, 1.0, MEMORY_ROUNDS);
        beat.is_some_and(|beat| beat.is_irregular)
    }

    pub fn note_awaited(&mut self) {
        self.awaited.add_fading(1.0, 1.0, MEMORY_ROUNDS);
    }

    /// The matcher took it for a call that was not awaited. `trailed` is its request's response, if that came first.
    pub fn note_detached(&mut self, call: &Span, trailed: Option<&Response>) {
        self.lone.add_fading(1.0, 0.0, MEMORY_ROUNDS);
        self.awaited.add_fading(1.0, 0.0, MEMORY_ROUNDS);
        if let Some(response) = trailed {
            self.trailed_kinds.insert(response.kind);
            self.waiters.note_following(clamp_time(call.start_ns) - response.at_ns, 1.0);
            self.trailed_ns.push(response.at_ns);
        }
    }

    /// From the round's calls. Every response of these times is known.
    pub fn learn(&mut self, responses: &Responses, open: &[&Span], known_ns: Range<i64>) {
        let (mut onsets, trailed_ns) = (std::mem::take(&mut self.onsets), std::mem::take(&mut self.trailed_ns));
        onsets.retain(|onset| onset.start_ns > known_ns.start);
        if onsets.is_empty() && trailed_ns.is_empty() {
            return;
        }
        let lessons = &onsets[..onsets.len().min(LESSONS_PER_ROUND_MAX)];
        for &Onset { start_ns, beat } in lessons.iter().filter(|it| !it.beat.is_in_burst) {
            self.ties.learn(&responses.before(start_ns, self.lag_ns(), Some(beat)).1, beat.mean_ns, &PRIOR);
        }
        let from_ns = std::mem::replace(&mut self.counted_ns, known_ns.end).max(known_ns.start).min(known_ns.end);
        if self.has_late_calls() || !self.trailed_kinds.is_empty() {
            let followed =
                Vec::from_iter(lessons.iter().map(|it| self.followed(responses, it.start_ns).first().copied()));
            let times_ns = lessons.iter().map(|it| it.start_ns).chain(followed.iter().flatten().map(|it| it.0.at_ns));
            let busy = self.note_busy_time(responses, open, from_ns..known_ns.end, times_ns.fold(from_ns, i64::min));
            let trailed_ns = trailed_ns.into_iter().filter(|at_ns| *at_ns > from_ns - SECOND_NS);
            trailed_ns.take(LESSONS_PER_ROUND_MAX).for_each(|at_ns| self.waiters.note_followed(&busy, at_ns, 1.0));
            let calls_each = onsets.len() as f32 / lessons.len() as f32;
            for (&Onset { start_ns, .. }, followed) in lessons.iter().zip(followed) {
                // Responses come in trains behind a lock, so a waiter's call seems to follow the earlier ones faintly too.
                match followed.filter(|(_, belief)| *belief >= CLEAR_MIN) {
                    Some((response, _)) => {
                        self.waiters.note_following(start_ns - response.at_ns, calls_each);
                        self.waiters.note_followed(&busy, response.at_ns, calls_each);
                        self.waiters.note_idle_period(responses.idle_period(response, start_ns));
                    }
                    None => self.waiters.note_other(&busy, start_ns, calls_each),
                }
            }
        }
        self.waiters.fade(1.0 - 1.0 / MEMORY_ROUNDS);
    }

    /// Only the kinds of request that its calls follow count. Returns when they were open, from `earliest_ns` on.
    fn note_busy_time(
        &mut self,
        responses: &Responses,
        open: &[&Span],
        times_ns: Range<i64>,
        earliest_ns: i64,
    ) -> Busy {
        let is_followed =
            |kind: ResponseKind| self.ties.of(kind).next().is_some() || self.trailed_kinds.contains(&kind);
        let (mut busy, mut count) = (Busy::default(), 0);
        let open = open.iter().filter(|span| span.kind == Kind::Server && is_followed(kind_of(span)));
        open.for_each(|request| busy.add(clamp_time(request.start_ns)..i64::MAX));
        for response in responses.since(earliest_ns - SECOND_NS).rev().filter(|it| is_followed(it.kind)) {
            busy.add(response.arrived_ns..response.at_ns);
            count += usize::from(times_ns.contains(&response.at_ns));
        }
        self.waiters.note_time(&busy, times_ns, count);
        busy
    }

    /// The responses that a call may follow by more than chance, the likeliest first, each with the belief in that.
    fn followed<'a>(&self, responses: &'a Responses, start_ns: i64) -> Vec<(&'a Response, f32)> {
        let (earlier, anchors) = responses.before(start_ns, self.lag_ns(), None);
        let mut followed = Vec::from_iter(earlier.into_iter().zip(self.ties.explain(&anchors, &PRIOR)));
        followed.retain(|it| it.1 > 0.0);
        followed.sort_by(|a, b| b.1.total_cmp(&a.1));
        followed
    }

    /// The same for those whose requests may have sent it.
    pub fn causes<'a>(&self, responses: &'a Responses, start_ns: i64) -> Vec<(&'a Response, f32)> {
        let waiting = self
            .waiters
            .share(FREE_JOB_PRIOR.max((WAITING_PRIOR + self.ties.background_share()) * self.waiters.may_wait()));
        let own_share = (1.0 - waiting) * (1.0 - self.waiters.chance_of_idle_timer());
        let mut causes = self.followed(responses, start_ns);
        causes.iter_mut().for_each(|cause| cause.1 *= own_share);
        causes
    }

    /// Of the calls that the matcher gives to a request which has just responded: those that are no job's.
    pub fn own_trailing_share(&self) -> f32 {
        1.0 - self.waiters.share(WAITING_PRIOR * self.waiters.may_wait())
    }
}
