//! Which requests may have lost a call, at the home of their host's fragments.
//!
//! A lost request shows as its caller's missing callee. A lost call leaves no mark in its parent, except that the parent
//! was open in a period that its agent left uncovered, and may have fewer calls than its kind can have. Few such requests
//! did lose one. So if its callee would show, the request is held until it is known whether one does. A call that is
//! refused has no callee, so nothing clears a request that failed for no visible cause, that has fewer calls
//! than its like ever have, or whose like have refused calls.

use reqpath_records::{Breakdown, Call, Instance, Lapse, MILLISECOND_NS, Name, Span, Uncovered};
use rustc_hash::FxHashMap;

use crate::WAIT_NS;
use crate::fleet::{Fleet, MARGIN_NS, NOTICE_NS};
use crate::habits::{Habit, Habits};
use crate::inbox::Home;
use crate::lost_calls::{self, LostCall};
use crate::reasons::Gap;

/// Between two workers' estimates of one clock, beyond its uncertainty.
const SKEW_NS: i64 = 2 * MILLISECOND_NS;
/// With fewer requests that ended at as many calls, under nine in ten such requests would be rated whole.
const STOPPED_MIN: u32 = 8;
/// A held request is let go within this time of those around it.
const BROKEN_KEPT_NS: i64 = 2 * WAIT_NS;

#[derive(Default)]
pub(crate) struct Losses {
    held: Vec<Held>,
    /// By service and method: when such a request was last taken with a call whose connection broke down.
    broken_ns: FxHashMap<[Name; 2], i64>,
}

struct Held {
    home: Home,
    instance: Instance,
    method: Name,
    /// Those that would be its own.
    calls: LostCall,
    /// The time and the horizon when all hosts were first found to have reported past it.
    passed_ns: Option<[i64; 2]>,
}

/// Of a request that was open in an uncovered period.
#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    /// No request like it has made more calls. This is the probability that it did not either.
    Slight(f32),
    Real,
    /// Nothing could clear it.
    Final(Gap),
}

impl Doubt {
    pub fn of(request: &Span, calls: &[Call], uncovered: &[Uncovered], habits: &Habits) -> Option<Doubt> {
        let (host, mut doubt) = (request.instance.host(), None);
        let (start_ns, last_ns) = (request.start_ns, request.last_ns());
        for period in uncovered.iter().filter(|period| period.from_ns <= last_ns && start_ns <= period.until_ns) {
            let spans_period =
                |call: &Call| call.span.start_ns < period.from_ns && period.until_ns < call.span.last_ns();
            match period.instance {
                Some(instance) if instance == request.instance => return Some(Doubt::Final(Gap::CallsMissing(host))),
                Some(_) => {}
                None if period.lapse == Lapse::Paused
                    && period.is_declared
                    && start_ns < period.from_ns
                    && period.until_ns < last_ns =>
                {
                    return Some(Doubt::Final(Gap::CallsMissing(host)));
                }
                None if period.lapse == Lapse::Paused => {}
                None if calls.iter().any(spans_period) && habits.calls_one_at_a_time(request) => {}
                None => {
                    doubt = Some(match habits.after(request, calls.len()) {
                        Some(Habit { stopped: stopped @ STOPPED_MIN.., went_on: 0 }) => {
                            Doubt::Slight(1.0 - 1.0 / (stopped + 2) as f32)
                        }
                        _ if period.lapse == Lapse::Missing => Doubt::Final(Gap::CallsMissing(host)),
                        _ => Doubt::Real,
                    });
                }
            }
        }
        doubt
    }
}

/// For a call that seems to be background work, if its process may have had requests then that its agent did not see.
pub(crate) fn unseen_parent(call: &Span, uncovered: &[Uncovered], habits: &Habits) -> Option<Gap> {
    let hides_requests = |period: &Uncovered| match period.instance {
        Some(instance) => instance == call.instance,
        None => period.lapse == Lapse::Dropped && habits.has_served(call.instance.service()),
    };
    let covers = |it: &Uncovered| (it.from_ns..=it.until_ns).contains(&call.start_ns) && hides_requests(it);
    uncovered.iter().any(covers).then(|| Gap::ParentNotFound(call.instance.host()))
}

impl Losses {
    /// For every request.
    #[inline]
    pub fn see(&mut self, request: &Span, calls: &[Call], now_ns: i64) {
        if calls.iter().any(|call| call.span.failed() && Breakdown::of(call.span.status).is_some()) {
            self.broken_ns.insert([request.instance.service(), request.method], now_ns);
        }
    }

    /// For one that may have lost a call. Returns whether it is held, or must be marked at once.
    pub fn hold(&mut self, home: Home, request: &Span, calls: &[Call], habits: &Habits, fleet: &Fleet) -> bool {
        let is_short = matches!(habits.after(request, calls.len()), Some(Habit { stopped: 0, went_on: 1.. }));
        if is_short || request.failed() && !calls.iter().any(|call| call.span.failed()) {
            return false;
        }
        let host = request.instance.host();
        let skew_ns = fleet.clocks.uncertainty_ns(host).saturating_add(SKEW_NS);
        let from_ns = fleet.clocks.correct(host, request.start_ns).saturating_sub(skew_ns);
        let until_ns = fleet.clocks.correct(host, request.last_ns()).saturating_add(skew_ns);
        // Lost calls are not remembered for long, nor told again to a new worker.
        let known_since_ns = fleet.now_ns.saturating_sub(lost_calls::KEPT_NS - 2 * WAIT_NS).max(fleet.leased_ns);
        let can_tell = (known_since_ns..fleet.now_ns).contains(&from_ns) && habits.has_only_visible_calls(request);
        let calls = LostCall { address: request.local.octets, from_ns, until_ns: until_ns.min(fleet.now_ns) };
        self.held.extend(can_tell.then_some(Held {
            home,
            instance: request.instance,
            method: request.method,
            calls,
            passed_ns: None,
        }));
        can_tell
    }

    /// Lets go the requests that need wait no longer, each with its host if it may still have lost a call.
    pub fn release(&mut self, fleet: &Fleet) -> Vec<(Home, Option<Name>)> {
        let mut released = Vec::new();
        self.broken_ns.retain(|_, broken_ns| fleet.now_ns.saturating_sub(*broken_ns) < BROKEN_KEPT_NS);
        self.held.retain_mut(|&mut Held { home, instance, method, calls, ref mut passed_ns }| {
            let host = instance.host();
            if fleet.splits.touch((calls.from_ns, calls.until_ns)) {
                // No callee of then shows that its call was lost.
                released.push((home, Some(host)));
                return false;
            }
            let is_due = fleet.has_passed(calls.until_ns.saturating_add(WAIT_NS));
            let notice_ns = if is_due { NOTICE_NS / 2 } else { NOTICE_NS };
            if calls.until_ns.saturating_add(MARGIN_NS) < fleet.all_reported_ns() {
                passed_ns.get_or_insert([fleet.now_ns, fleet.horizon_ns]);
            }
            // Reports leap ahead as a backlog drains, and the workers still need their time to find a callee and tell
            // of it. The horizon moves only while every worker is heard.
            let is_noticed = calls.until_ns.saturating_add(notice_ns) < fleet.all_reported_ns()
                && passed_ns.is_some_and(|[time_ns, horizon_ns]| {
                    fleet.now_ns.saturating_sub(time_ns).min(fleet.horizon_ns.saturating_sub(horizon_ns))
                        >= notice_ns - MARGIN_NS
                });
            // A loss can take both sides of a call, above all if one agent records both.
            // And a worker that was lost may have been the only one to know.
            let has_lost = || {
                !fleet.is_repaired
                    || calls.from_ns < fleet.view_began_ns()[0]
                    || fleet.lost_calls.has_any(calls)
                    || self.broken_ns.contains_key(&[instance.service(), method])
                    || fleet.may_have_missed_callee(instance.service(), calls.from_ns, calls.until_ns)
            };
            released.extend((is_due || is_noticed).then(|| (home, (!is_noticed || has_lost()).then_some(host))));
            !(is_due || is_noticed)
        });
        released
    }
}
