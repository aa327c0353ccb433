//! Whether a pool's threads have overtaken each other between taking their messages and making their first calls.
//!
//! First calls go to messages in order, and no later call can show that two were the other way round. So where work on both
//! messages could have begun before either call, both are only as sure as the lags allow. One thread keeps its order.

use std::collections::VecDeque;

use reqpath_records::{Endpoint, MILLISECOND_NS, SECOND_NS, Span};

use super::lag::Lag;

const OPENINGS_KEPT: usize = 8;
/// Work that takes this long before its first call may wait for something meanwhile, and so be overtaken within one thread.
const WAITING_NS_MIN: i64 = 5 * MILLISECOND_NS;
/// One thread takes longer from a write to the next. In Node it took at least 70 µs, and a pool in Java took under 5 in 3% of cases.
const WRITE_NS_MIN: i64 = 5_000;
/// A message that gets its first call within so many usual lags has not waited for a thread.
const PROMPT_LAGS: i64 = 4;
const MEMORY_NS: i64 = 600 * SECOND_NS;

/// A message's first call.
#[derive(Clone, Copy)]
pub(super) struct Opening {
    pub place: u64,
    pub thread: u32,
    local: Endpoint,
    /// From when its message was there, and its thread.
    ready_ns: i64,
    free_ns: i64,
    at_ns: i64,
}

impl Opening {
    pub fn new(call: &Span, place: u64, ready_ns: i64, free_ns: i64) -> Self {
        Opening { place, thread: call.thread, local: call.local, ready_ns, free_ns, at_ns: call.start_ns }
    }

    /// When its work may have begun. Where threads are not told apart, the latest reply need not have been its own thread's.
    fn since_ns(&self, is_told_apart: bool, lag: Lag) -> i64 {
        let was_prompt = !is_told_apart && self.at_ns - self.ready_ns < PROMPT_LAGS * lag.typical_ns();
        if was_prompt { self.ready_ns } else { self.ready_ns.max(self.free_ns) }
    }
}

#[derive(Default)]
pub(super) struct Overtaking {
    latest: VecDeque<Opening>,
    /// Until then it is taken to have several threads, though its calls name none.
    threaded_until_ns: i64,
}

impl Overtaking {
    /// Gives the earlier openings that may have changed places with this one, each with the odds of that.
    pub fn weigh(&mut self, own: Opening, lag: Lag) -> Vec<(Opening, f32)> {
        let is_simultaneous =
            |it: &Opening| it.local != own.local && (1..WRITE_NS_MIN).contains(&(own.at_ns - it.at_ns));
        if self.latest.back().is_some_and(is_simultaneous) {
            self.threaded_until_ns = own.at_ns + MEMORY_NS;
        }
        let keeps_no_order = own.at_ns < self.threaded_until_ns || lag.typical_ns() >= WAITING_NS_MIN;
        let rivals = self.latest.iter().filter(|other| keeps_no_order || other.thread != own.thread);
        let odds = Vec::from_iter(rivals.filter_map(|&other| {
            let [first_ns, second_ns] = [other, own].map(|it| it.since_ns(other.thread != own.thread, lag));
            let ratio = |since_ns| lag.density(own.at_ns - since_ns) / lag.density(other.at_ns - since_ns);
            (second_ns < other.at_ns).then(|| (other, ratio(first_ns) / ratio(second_ns)))
        }));
        if self.latest.len() == OPENINGS_KEPT {
            self.latest.pop_front();
        }
        self.latest.push_back(own);
        odds
    }
}
