//! The times at which a process had no request open, and had had none for seconds.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Kind, Span};

use crate::abandoned::GOES_ON_NS;
use crate::share::Share;
use crate::window::clamp_time;

/// An engine holds a lone call for less time than so many take.
const IDLE_PERIODS_MAX: usize = 8;
const MEMORY_NS: f32 = 600e9;
/// Fewer calls in idle periods tell nothing of a job's rate.
const CALLS_MIN: f32 = 2.5;

#[derive(Default)]
pub struct IdlePeriods {
    /// The last has no end yet. There is none before the first request, since earlier ones may have gone unseen.
    times_ns: VecDeque<Range<i64>>,
    /// Of the time since the process was first seen.
    share: Share,
    watermark_ns: i64,
}

impl IdlePeriods {
    /// Returns the share of the earlier time that is still remembered. Counts of calls in idle periods must fade alike.
    pub fn follow(&mut self, [finished, open]: [&[&Span]; 2], now_ns: i64) -> f32 {
        let from_ns = std::mem::replace(&mut self.watermark_ns, now_ns);
        let requests = || finished.iter().chain(open).filter(|span| span.kind == Kind::Server);
        let first_ns = requests().map(|request| clamp_time(request.start_ns)).min();
        let kept = (MEMORY_NS / self.share.all).min(1.0);
        if from_ns > 0 {
            let idle_ns = first_ns.unwrap_or(now_ns)
                - self.times_ns.back().map_or(0, |idle_period| idle_period.start).max(from_ns);
            self.share.fade(kept);
            self.share.add((now_ns - from_ns) as f32, idle_ns.max(0) as f32);
        }
        let Some(first_ns) = first_ns else { return kept };
        let ends_ns = requests().map(|request| request.end_ns.map_or(now_ns, clamp_time) + GOES_ON_NS);
        let began_ns = self.times_ns.pop_back().map(|idle_period| idle_period.start);
        self.times_ns.drain(..self.times_ns.len().saturating_sub(IDLE_PERIODS_MAX));
        self.times_ns.extend(began_ns.map(|began_ns| began_ns..first_ns).filter(|idle_period| !idle_period.is_empty()));
        self.times_ns.push_back(ends_ns.fold(began_ns.unwrap_or(0), i64::max)..i64::MAX);
        kept
    }

    /// A process that has shown no request is always in one.
    pub fn contains(&self, at_ns: i64) -> bool {
        self.times_ns.is_empty() || self.times_ns.iter().any(|idle_period| idle_period.contains(&at_ns))
    }

    /// The share of a class's other calls that a job would make, if it kept the rate that it has in idle periods.
    pub fn explain(&self, in_idle_periods: Share) -> f32 {
        if in_idle_periods.part < CALLS_MIN {
            return 0.0;
        }
        let odds = |share: Share| share.part / (share.all - share.part).max(1.0);
        // A job hides a few calls of requests in the variance of its rate, so that much stays unexplained.
        let Share { all, part } = in_idle_periods;
        let deviation = (part.recip() + (all - part).max(1.0).recip()).sqrt();
        (odds(in_idle_periods) / odds(self.share)).min(1.0 - deviation).max(0.0)
    }
}
