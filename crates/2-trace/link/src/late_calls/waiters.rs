//! Whether the calls that follow responses are background work that had been waiting for the request to end.
//!
//! A job that needs a lock or a thread of the requests calls just after a response, as a late call does. But waiting only moves
//! its calls, so as many are missing from the time in which those requests were open. The rate of the class while none is open
//! says how many that is. A process that is never idle cannot show it, and its links stay in doubt.

use std::ops::Range;

use crate::belief::Share;

/// How many calls of an idle process the assumed share of waiters counts as.
const PRIOR_CALLS: f32 = 2.0;

/// The times at which some request was open, the latest first.
#[derive(Default)]
pub struct Busy(Vec<Range<i64>>);

impl Busy {
    /// Requests come in the order of their ends, the latest first.
    pub fn add(&mut self, request_ns: Range<i64>) {
        match self.0.last_mut() {
            Some(last) if request_ns.end >= last.start => last.start = last.start.min(request_ns.start),
            _ => self.0.push(request_ns),
        }
    }

    fn contains(&self, at_ns: i64) -> bool {
        self.0.iter().any(|spell| spell.contains(&at_ns))
    }

    fn time_within(&self, times_ns: &Range<i64>) -> i64 {
        self.0.iter().map(|spell| (spell.end.min(times_ns.end) - spell.start.max(times_ns.start)).max(0)).sum()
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

    pub fn note_other(&mut self, busy: &Busy, start_ns: i64, weight: f32) {
        let lag_ns = (self.lags_ns / self.following.max(f32::MIN_POSITIVE)) as i64;
        for (others, at_ns) in self.others.iter_mut().zip([start_ns, start_ns - lag_ns]) {
            others.add(weight, if busy.contains(at_ns) { weight } else { 0.0 });
        }
    }

    pub fn fade(&mut self, kept: f32) {
        self.others.iter_mut().chain([&mut self.busy]).for_each(|share| share.fade(kept));
        [&mut self.responses, &mut self.following, &mut self.lags_ns].into_iter().for_each(|count| *count *= kept);
    }

    /// Of the calls that follow a response: those that only waited for it. `assumed` holds if few responses have a call.
    pub fn share(&self, assumed: f32) -> f32 {
        // No job keeps pace with the requests, so a call for each response is their own.
        let unfollowed = (1.0 - self.following / (self.responses + 1.0)).max(0.0);
        let idle_per_busy = (self.busy.all - self.busy.part).max(0.0) / self.busy.part.max(1.0);
        // Both counts are of idle calls: those beyond the busy time's rate, and those that there would be if all had waited.
        let surplus = |others: Share| others.all - others.part - idle_per_busy * others.part;
        let part = surplus(self.others[0]).max(surplus(self.others[1])).max(0.0);
        let idle_calls = Share { all: idle_per_busy * self.following, part };
        idle_calls.leaning_on(unfollowed * assumed, PRIOR_CALLS).min(1.0)
    }
}
