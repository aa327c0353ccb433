//! Which requests may have lost a call, at the home of their host's fragments.
//!
//! An agent knows that it lost something during a batch, but not what. A lost request shows as its caller's missing
//! callee. A lost call leaves no mark in its parent, except that the parent has fewer calls than its kind can have.
//! Few such requests did lose one. So if its callee would show, the request is held until it is known whether one does.

use std::collections::VecDeque;

use reqpath_records::{HostProgress, Instance, MILLISECOND_NS, Name, REQUEST_NS_MAX, Span};
use rustc_hash::FxHashMap;

use crate::WAIT_NS;
use crate::fleet::{Fleet, NOTICE_NS};
use crate::habits::Habits;
use crate::lost_calls::{self, LostCall};
use crate::mail::Home;

const PERIODS_MAX: usize = 64;
/// Between two seats' estimates of one clock, beyond its uncertainty.
const SKEW_NS: i64 = 2 * MILLISECOND_NS;

#[derive(Default)]
pub(crate) struct Losses {
    hosts: FxHashMap<Name, Host>,
    /// Each with its process, and the calls that would be its own.
    held: Vec<(Home, Instance, LostCall)>,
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

    /// For one that may have lost a call. Returns whether it is held, or must be marked at once.
    pub fn hold(&mut self, home: Home, request: &Span, habits: &Habits, fleet: &Fleet) -> bool {
        let host = request.instance.host();
        let skew_ns = fleet.clocks.uncertainty_ns(host).saturating_add(SKEW_NS);
        let from_ns = fleet.clocks.correct(host, request.start_ns).saturating_sub(skew_ns);
        let until_ns = fleet.clocks.correct(host, request.last_ns()).saturating_add(skew_ns);
        // Lost calls are not remembered for long, nor told again to a new seat.
        let known_since_ns = fleet.now_ns.saturating_sub(lost_calls::KEPT_NS - 2 * WAIT_NS).max(fleet.seated_ns);
        let can_tell = (known_since_ns..fleet.now_ns).contains(&from_ns) && habits.has_only_visible_calls(request);
        let calls = LostCall { address: request.local.octets, from_ns, until_ns: until_ns.min(fleet.now_ns) };
        self.held.extend(can_tell.then_some((home, request.instance, calls)));
        can_tell
    }

    /// Lets go the requests that need wait no longer, each with its host if it may still have lost a call.
    pub fn release(&mut self, fleet: &Fleet) -> Vec<(Home, Option<Name>)> {
        let mut released = Vec::new();
        self.held.retain(|&(home, instance, calls)| {
            let host = instance.host();
            let is_due = calls.until_ns.saturating_add(WAIT_NS) < fleet.horizon_ns;
            let notice_ns = if is_due { NOTICE_NS / 2 } else { NOTICE_NS };
            let is_noticed = calls.until_ns.saturating_add(notice_ns) < fleet.all_reported_ns;
            // A loss can take both sides of a call, above all if one agent records both.
            let has_lost = || {
                fleet.lost_calls.has_any(calls)
                    || fleet.may_have_missed_callee(instance.service(), calls.from_ns, calls.until_ns)
            };
            released.extend((is_due || is_noticed).then(|| (home, (!is_noticed || has_lost()).then_some(host))));
            !(is_due || is_noticed)
        });
        released
    }

    pub fn forget_held(&mut self) {
        self.held.clear();
    }

    /// Whether it was open during a loss, and any request like it has made more calls.
    pub fn may_have_lost_call(&self, request: &Span, calls: usize, habits: &Habits) -> bool {
        self.overlaps(request) && habits.after(request, calls).is_none_or(|habit| habit.went_on > 0)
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
