//! What the calls of one class show, when the matcher has left some of them alone.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Kind, Span};
use rustc_hash::FxHashMap;

use super::lags::{Excess, Lags, NO_EXCESS, REACH_NS, bin_of};
use super::responses::{Beat, Response, ResponseKind, Spacing, kind_of, near};
use super::sequels::JOB_GAP_NS;
use super::suspects::{Suspects, Suspicion};
use super::waiters::{Busy, Waiters};
use crate::share::Share;
use crate::window::clamp_time;

const LESSONS_PER_ROUND_MAX: usize = 32;
const SUSPECTED_PER_ROUND_MAX: usize = 4;
const MEMORY_ROUNDS: f32 = 200.0;
const SEQUEL_SHARE_MIN: f32 = 0.3;
const BACKGROUND_SHARE_MIN: f32 = 0.02;
/// The share of waiters that is assumed among late calls, before the class's share of background work is added.
const WAITING_PRIOR: f32 = 0.3;
/// A job that mostly waits still makes this share of its calls without waiting.
const JOB_LONE_SHARE: f32 = 0.15;
/// A cold matcher leaves a few calls of any class alone.
const LONE_CALLS_HALF: f32 = 20.0;
const CLEAR_ODDS: f32 = 2.0;

#[derive(Default)]
pub struct Callee {
    spacing: Spacing,
    last_end_ns: i64,
    /// The starts of the calls that are yet to be learned from, each with whether it counts as proof.
    lessons: Vec<(i64, bool)>,
    /// The same for the calls that the matcher gave to a request which had just responded: the times of those responses.
    trailed_ns: Vec<i64>,
    /// The starts of this round's lone calls, but for those that go on with a job.
    onsets: Vec<(i64, Beat)>,
    suspects: Suspects,
    pub lags: FxHashMap<ResponseKind, Lags>,
    /// Of the calls learned from: those that are shown to follow a response.
    late: Share,
    /// Of its calls that lie in no request's tree: those that the matcher left alone.
    lone: Share,
    /// Of its lone calls: those that follow another lone call's return, beyond chance.
    sequels: Share,
    waiters: Waiters,
    /// The time up to which `waiters` has counted.
    counted_ns: i64,
}

impl Callee {
    pub fn has_late_calls(&self) -> bool {
        self.late.part > 0.0
    }

    pub fn note_sequel(&mut self, excess: f32) {
        self.sequels.add_fading(1.0, excess, MEMORY_ROUNDS);
    }

    /// Whether its lone calls go on from others too often for chance.
    pub fn has_sequels(&self) -> bool {
        self.sequels.leaning_on(0.0, 3.0) > SEQUEL_SHARE_MIN
    }

    pub fn is_mostly_lone(&self) -> bool {
        self.lone.leaning_on(0.0, 1.0) > 0.5
    }

    /// Returns whether the call counts as proof. It is learned from if it began at one of these times.
    pub fn note_lone(&mut self, call: &Span, known_ns: Range<i64>) -> bool {
        let start_ns = clamp_time(call.start_ns);
        let end_ns = std::mem::replace(&mut self.last_end_ns, clamp_time(call.last_ns()));
        let goes_on = [self.spacing.last_ns, end_ns].iter().any(|at_ns| (start_ns - at_ns).abs() < JOB_GAP_NS);
        let beat = (!goes_on).then(|| self.spacing.note(start_ns));
        let is_proof = beat.is_some_and(|beat| beat.is_irregular);
        self.onsets.extend(beat.map(|beat| (start_ns, beat)));
        self.lone.add_fading(1.0, 1.0, MEMORY_ROUNDS);
        self.lessons.extend(known_ns.contains(&start_ns).then_some((start_ns, is_proof)));
        is_proof
    }

    /// The matcher took it for a call that was not awaited. `trailed` is its request's response, if that came first.
    pub fn note_detached(&mut self, call: &Span, trailed: Option<&Response>) {
        self.lone.add_fading(1.0, 0.0, MEMORY_ROUNDS);
        if let Some(response) = trailed {
            self.lags.entry(response.kind).or_default().is_trailed = true;
            self.waiters.note_following(clamp_time(call.start_ns) - response.at_ns, 1.0);
            self.trailed_ns.push(response.at_ns);
        }
    }

    /// How many of the round's lone calls each kind of request is suspected to lack, beyond those that `causes` accounts for.
    pub fn suspect(
        &mut self,
        responses: &VecDeque<Response>,
        known_from_ns: i64,
        rate_of: impl Fn(ResponseKind) -> f32,
    ) -> Vec<Suspicion> {
        let mut onsets = std::mem::take(&mut self.onsets);
        onsets.retain(|onset| onset.0 > known_from_ns);
        let sampled = &onsets[..onsets.len().min(SUSPECTED_PER_ROUND_MAX)];
        let own_share = if self.has_late_calls() { self.own_share() } else { 1.0 };
        let mut lacking = Vec::new();
        for &onset in sampled {
            let suspicions = self.suspects.weigh(onset, responses, &rate_of);
            if !suspicions.is_empty() && self.followed(responses, onset.0).is_empty() {
                let calls = own_share * onsets.len() as f32 / sampled.len() as f32;
                lacking.extend(suspicions.into_iter().map(|it| Suspicion { calls: calls * it.calls, ..it }));
            }
        }
        lacking
    }

    /// From the calls up to the end of these times, whose later responses are all known.
    pub fn learn(&mut self, responses: &VecDeque<Response>, open: &[&Span], known_ns: Range<i64>) {
        let due: Vec<_> = self.lessons.extract_if(.., |lesson| lesson.0 <= known_ns.end).collect();
        let trailed_ns: Vec<_> = self.trailed_ns.extract_if(.., |at_ns| *at_ns <= known_ns.end).collect();
        if due.is_empty() && trailed_ns.is_empty() {
            return;
        }
        let (lessons, kept) = (&due[..due.len().min(LESSONS_PER_ROUND_MAX)], 1.0 - 1.0 / MEMORY_ROUNDS);
        if !lessons.is_empty() {
            self.learn_lags(responses, lessons, kept);
        }
        let from_ns = std::mem::replace(&mut self.counted_ns, known_ns.end).max(known_ns.start).min(known_ns.end);
        if self.lags.values().any(Lags::is_followed) {
            let busy = self.note_busy_time(responses, open, from_ns..known_ns.end);
            let trailed_ns = trailed_ns.into_iter().filter(|at_ns| *at_ns > from_ns).take(LESSONS_PER_ROUND_MAX);
            trailed_ns.for_each(|at_ns| self.waiters.note_followed(&busy, at_ns, 1.0));
            let calls_each = due.len() as f32 / lessons.len() as f32;
            for &(start_ns, _) in lessons {
                // Responses come in trains behind a lock, so a waiter's call seems to follow the earlier ones faintly too.
                let followed = self.followed(responses, start_ns);
                let clear = followed.first().filter(|(_, odds)| *odds >= CLEAR_ODDS);
                match clear {
                    Some((response, _)) => {
                        self.waiters.note_following(start_ns - response.at_ns, calls_each);
                        self.waiters.note_followed(&busy, response.at_ns, calls_each);
                    }
                    None => self.waiters.note_other(&busy, start_ns, calls_each),
                }
            }
        }
        self.waiters.fade(kept);
    }

    fn learn_lags(&mut self, responses: &VecDeque<Response>, lessons: &[(i64, bool)], kept: f32) {
        let mut excesses = FxHashMap::<ResponseKind, Excess>::default();
        for &(start_ns, is_proof) in lessons {
            self.late.all += 1.0;
            for response in near(responses, start_ns).concat() {
                let Some(bin) = bin_of((response.at_ns - start_ns).abs()) else { continue };
                let is_after = response.at_ns > start_ns;
                self.lags.entry(response.kind).or_default().count(bin, is_after);
                if is_proof && response.beat.is_irregular {
                    excesses.entry(response.kind).or_insert(NO_EXCESS)[bin] += if is_after { -1.0 } else { 1.0 };
                }
            }
        }
        for (kind, lags) in &mut self.lags {
            lags.end_round(excesses.get(kind).unwrap_or(&NO_EXCESS), kept);
        }
        self.late = Share { all: kept * self.late.all, part: self.lags.values().map(|it| it.calls).sum() };
    }

    /// Only the kinds of request that its calls follow count.
    fn note_busy_time(&mut self, responses: &VecDeque<Response>, open: &[&Span], times_ns: Range<i64>) -> Busy {
        let is_followed = |kind: ResponseKind| self.lags.get(&kind).is_some_and(Lags::is_followed);
        let (mut busy, mut count) = (Busy::default(), 0);
        let open = open.iter().filter(|span| span.kind == Kind::Server && is_followed(kind_of(span)));
        open.for_each(|request| busy.add(clamp_time(request.start_ns)..i64::MAX));
        let recent = responses.iter().rev().take_while(|it| it.at_ns >= times_ns.start - REACH_NS);
        for response in recent.filter(|it| is_followed(it.kind)) {
            busy.add(response.arrived_ns..response.at_ns);
            count += usize::from(times_ns.contains(&response.at_ns));
        }
        self.waiters.note_time(&busy, times_ns, count);
        busy
    }

    fn background_share(&self) -> f32 {
        (1.0 - self.late.leaning_on(0.0, 1.0)).max(BACKGROUND_SHARE_MIN)
    }

    /// Of the calls that follow a response: those that did not just wait for it.
    fn own_share(&self) -> f32 {
        1.0 - self.waiters.share(WAITING_PRIOR + self.background_share() * self.waiters.may_wait())
    }

    /// The responses that a call may follow by more than chance, the likeliest first, each with the odds of that.
    fn followed<'a>(&self, responses: &'a VecDeque<Response>, start_ns: i64) -> Vec<(&'a Response, f32)> {
        let odds_of = |it: &Response| self.lags.get(&it.kind).map_or(0.0, |lags| lags.odds(start_ns - it.at_ns));
        let [earlier, _] = near(responses, start_ns);
        let mut followed: Vec<_> = earlier.into_iter().map(|it| (it, odds_of(it))).filter(|it| it.1 > 0.0).collect();
        followed.sort_by(|a, b| b.1.total_cmp(&a.1));
        followed
    }

    /// The responses whose requests may have sent a late call, the likeliest first, each with the belief in that.
    pub fn causes<'a>(&self, responses: &'a VecDeque<Response>, start_ns: i64) -> Vec<(&'a Response, f32)> {
        let mut causes = self.followed(responses, start_ns);
        let total = self.background_share() + causes.iter().map(|cause| cause.1).sum::<f32>();
        let own_share = self.own_share();
        causes.iter_mut().for_each(|cause| cause.1 *= own_share / total);
        causes
    }

    /// Of the calls that the matcher gives to a request which has just responded: those that are that request's own. Such
    /// calls are common, so they are suspected only as far as the class has been background work too.
    pub fn own_trailing_share(&self) -> f32 {
        let as_background = (self.lone.leaning_on(0.0, LONE_CALLS_HALF) / JOB_LONE_SHARE).min(1.0);
        1.0 - self.waiters.share(WAITING_PRIOR * as_background * self.waiters.may_wait())
    }
}
