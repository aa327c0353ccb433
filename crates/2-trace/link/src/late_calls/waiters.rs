//! Whether the calls that follow responses are background work that had been waiting for the request to end.
//!
//! A job that needs a lock or a thread of the requests calls just after a response, as a late call does. But waiting only moves
//! its calls, so as many are missing from the time in which those requests were open. The rate of the class while none is open
//! says how many that is. A process that is never idle cannot show it, and its links stay in doubt. But a job that also calls
//! while as many requests are open as at those responses is no likelier to wait than if there were no such job.
//!
//! A timer that each request sets back, as for a ping after idle seconds, also follows a response. But no other ever comes between.

use std::ops::Range;

use crate::share::Share;

/// What is assumed can always be overruled.
const PRIOR_RANGE: (f32, f32) = (0.005, 0.9);
/// A job that waits for nothing makes at least this share of its calls under the load at which its class follows responses.
const FREE_SHARE_MIN: f32 = 0.15;
/// How many of a job's calls it takes to half believe that.
const FREE_CALLS_HALF: f32 = 10.0;

/// An idle period that chance gives more often is no sign of such a timer. One that has run out is seldom overtaken.
const IDLE_PERIOD_CHANCE_MAX: f32 = 0.8;
const IDLE_TIMER_EVIDENCE_MAX: f32 = 12.0;
/// The first call that is seen to follow a response stands for those that showed the lag.
const FIRST_IDLE_PERIODS: f32 = 3.0;
/// What a call with too short a lag to tell leaves of the evidence, which may be of strays.
const IDLENESS_KEPT: f32 = 0.7;
const OVERTAKEN_SHARE: f32 = 0.01;
const OTHERS_PER_FOLLOWING_MAX: f32 = 0.25;

#[derive(Default)]
pub struct Busy {
    requests: Vec<Range<i64>>,
    /// The times at which any was open, the latest first.
    spells: Vec<Range<i64>>,
}

impl Busy {
    /// Requests come in the order of their ends, the latest first.
    pub fn add(&mut self, request_ns: Range<i64>) {
        self.requests.push(request_ns.clone());
        match self.spells.last_mut() {
            Some(last) if request_ns.end >= last.start => last.start = last.start.min(request_ns.start),
            _ => self.spells.push(request_ns),
        }
    }

    /// How many requests were open.
    fn load(&self, at_ns: i64) -> f32 {
        self.requests.iter().filter(|request| request.contains(&at_ns)).count() as f32
    }

    fn time_within(&self, times_ns: &Range<i64>) -> i64 {
        self.spells.iter().map(|spell| (spell.end.min(times_ns.end) - spell.start.max(times_ns.start)).max(0)).sum()
    }
}

/// For one class, since its calls were seen to follow responses. Counts fade.
#[derive(Default)]
pub struct Waiters {
    /// Of the time: that in which such a request was open.
    busy: Share,
    responses: f32,
    /// The calls that follow a response, and the sum of their lags.
    following: f32,
    lags_ns: f32,
    /// Of the other calls: those that began while a request was open. A job may work for a while before it calls, so they are
    /// also counted by the time one lag earlier.
    others: [Share; 2],
    /// For each response that was followed: the load that it ended.
    load: Share,
    /// Of the other calls, by the same two times: those that began under at least that load.
    loaded: [Share; 2],
    /// The log of how much likelier an idle timer makes the calls.
    idleness: f32,
}

impl Waiters {
    pub fn note_time(&mut self, busy: &Busy, times_ns: Range<i64>, responses: usize) {
        self.busy.add((times_ns.end - times_ns.start) as f32, busy.time_within(&times_ns) as f32);
        self.responses += responses as f32;
    }

    /// `weight` is how many calls this one stands for.
    pub fn note_following(&mut self, lag_ns: i64, weight: f32) {
        (self.following, self.lags_ns) = (self.following + weight, self.lags_ns + weight * lag_ns as f32);
    }

    pub fn note_followed(&mut self, busy: &Busy, response_ns: i64, weight: f32) {
        self.load.add(weight, weight * busy.load(response_ns - 1));
    }

    /// The mean, of the calls that follow a response.
    pub fn lag_ns(&self) -> i64 {
        (self.lags_ns / self.following.max(f32::MIN_POSITIVE)) as i64
    }

    pub fn note_other(&mut self, busy: &Busy, start_ns: i64, weight: f32) {
        let lag_ns = self.lag_ns();
        let followed_load = (self.load.all > 0.0).then(|| (self.load.part / self.load.all).round().max(1.0));
        for (side, load) in [start_ns, start_ns - lag_ns].map(|at_ns| busy.load(at_ns)).into_iter().enumerate() {
            self.others[side].add(weight, weight * f32::from(load > 0.0));
            if let Some(followed_load) = followed_load {
                self.loaded[side].add(weight, weight * f32::from(load >= followed_load));
            }
        }
    }

    /// See `Responses::idle_period`.
    pub fn note_idle_period(&mut self, (is_idle_period, chance): (bool, f32)) {
        if is_idle_period && chance > IDLE_PERIOD_CHANCE_MAX {
            self.idleness *= IDLENESS_KEPT;
            return;
        }
        let evidence = if is_idle_period { -chance.ln() } else { OVERTAKEN_SHARE.ln() };
        let evidence = if self.idleness == 0.0 { FIRST_IDLE_PERIODS * evidence } else { evidence };
        self.idleness = (self.idleness + evidence).clamp(-IDLE_TIMER_EVIDENCE_MAX, IDLE_TIMER_EVIDENCE_MAX);
    }

    pub fn chance_of_idle_timer(&self) -> f32 {
        1.0 - (-self.idleness.max(0.0)).exp()
    }

    /// Whether nearly all of the class's lone calls are seen to follow a response. Where lags vary, only those at one lag may be.
    pub fn explains_class(&self) -> bool {
        self.others[0].all <= OTHERS_PER_FOLLOWING_MAX * self.following
    }

    pub fn fade(&mut self, kept: f32) {
        let shares = self.others.iter_mut().chain(&mut self.loaded).chain([&mut self.busy, &mut self.load]);
        shares.for_each(|share| share.fade(kept));
        [&mut self.responses, &mut self.following, &mut self.lags_ns].into_iter().for_each(|count| *count *= kept);
    }

    /// From 0 to 1: how far the class's background work may be of a kind that waits.
    pub fn may_wait(&self) -> f32 {
        let loaded = self.loaded.map(|calls| calls.leaning_on(0.0, FREE_CALLS_HALF));
        (1.0 - loaded[0].min(loaded[1]) / FREE_SHARE_MIN).max(0.0)
    }

    /// The probability that the calls which follow a response only waited for it. `assumed` holds if few responses have a call.
    pub fn share(&self, assumed: f32) -> f32 {
        // No job keeps pace with the requests, so a call for each response is their own.
        let unfollowed = (1.0 - self.following / (self.responses + 1.0)).max(0.0);
        let idle_per_busy = (self.busy.all - self.busy.part).max(0.0) / self.busy.part.max(1.0);
        let prior = (unfollowed * assumed).clamp(PRIOR_RANGE.0, PRIOR_RANGE.1);
        // The log of the odds of so many idle calls, if the following ones belong to the busy time's count and if not.
        let evidence = |others: Share| {
            let log_factorial = |count: f32| (count + 0.5) * ((count + 0.5).ln() - 1.0);
            let of_busy = |busy: f32| log_factorial(others.all - others.part + busy) - log_factorial(busy);
            of_busy(others.part + self.following) - of_busy(others.part) - self.following * idle_per_busy.ln_1p()
        };
        let evidence = evidence(self.others[0]).max(evidence(self.others[1]));
        1.0 / (1.0 + (1.0 - prior) / prior * (-evidence).exp())
    }
}
