//! Which requests may have lost a call, at the home of their host's fragments.
//!
//! An agent knows that it lost something during a batch, but not what. A lost request shows as its caller's missing
//! callee. A lost call leaves no mark in its parent, except that the parent has fewer calls than its kind usually has.

use std::collections::VecDeque;

use reqpath_records::{HostProgress, Name, REQUEST_NS_MAX, Span};
use rustc_hash::FxHashMap;

use crate::habits::Habits;

const PERIODS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Losses {
    hosts: FxHashMap<Name, Host>,
}

/// Times are on its clock.
#[derive(Default)]
struct Host {
    /// Oldest first.
    lossy_periods: VecDeque<(i64, i64)>,
}

impl Losses {
    /// Returns whether any of the host's requests can still overlap a loss.
    pub fn hear(&mut self, progress: &HostProgress) -> bool {
        let host = self.hosts.entry(progress.host).or_default();
        host.advance(progress.watermark_ns, progress.lossy_ns);
        !host.lossy_periods.is_empty()
    }

    pub fn overlaps(&self, request: &Span) -> bool {
        let overlaps = |&(from_ns, until_ns): &(i64, i64)| from_ns <= request.last_ns() && request.start_ns <= until_ns;
        self.hosts.get(&request.instance.host()).is_some_and(|host| host.lossy_periods.iter().any(overlaps))
    }

    /// Whether it was open during a loss, and requests like it often make more calls: a third as often as this many.
    pub fn may_have_lost_call(&self, request: &Span, calls: usize, habits: &Habits) -> bool {
        self.overlaps(request) && habits.after(request, calls).is_none_or(|habit| 3 * habit.went_on >= habit.stopped)
    }
}

impl Host {
    fn advance(&mut self, watermark_ns: i64, lossy_ns: Option<(i64, i64)>) {
        let periods = &mut self.lossy_periods;
        periods.pop_front_if(|oldest| oldest.1 < watermark_ns.saturating_sub(REQUEST_NS_MAX));
        let Some((from_ns, until_ns)) = lossy_ns else { return };
        match periods.back_mut() {
            Some(newest) if newest.1 == from_ns => newest.1 = until_ns,
            _ => periods.push_back((from_ns, until_ns)),
        }
        if periods.len() > PERIODS_MAX
            && let Some((oldest_ns, _)) = periods.pop_front()
        {
            periods[0].0 = periods[0].0.min(oldest_ns);
        }
    }
}
