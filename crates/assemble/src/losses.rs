//! Which requests may have lost a call, at the home of their host's fragments.
//!
//! An agent knows that it lost something during a batch, but not what. A lost request shows as its caller's missing
//! callee. A lost call leaves no mark in its parent, except that the parent has fewer calls than its kind usually has.

use std::collections::VecDeque;

use reqpath_records::{Fragment, Linked, Name, REQUEST_NS_MAX, Span};
use rustc_hash::FxHashMap;

const PERIODS_MAX: usize = 64;
const OPERATIONS_MAX: usize = 1 << 14;
/// Of each step of each host.
const SAMPLED_FRAGMENTS: usize = 16;
const REQUESTS_TO_BELIEVE: u32 = 8;
/// Larger numbers of calls count as this one.
const CALLS_MAX: usize = 31;

#[derive(Default)]
pub(crate) struct Losses {
    hosts: FxHashMap<Name, Host>,
    /// By service and method: how many requests made each number of calls.
    habits: FxHashMap<[Name; 2], [u8; CALLS_MAX + 1]>,
}

/// Times are on its clock.
#[derive(Default)]
struct Host {
    /// Oldest first.
    lossy_periods: VecDeque<(i64, i64)>,
}

fn operation(request: &Span) -> [Name; 2] {
    [request.instance.service(), request.method]
}

impl Losses {
    /// Returns whether any of the host's requests can still overlap a loss.
    pub fn hear(&mut self, Linked { fragments, progress, .. }: &Linked) -> bool {
        let host = self.hosts.entry(progress.host).or_default();
        host.advance(progress.watermark_ns, progress.lossy_ns);
        let has_losses = !host.lossy_periods.is_empty();
        for fragment in fragments.iter().step_by(fragments.len() / SAMPLED_FRAGMENTS + 1) {
            if let Fragment::Request { request, calls } = fragment
                && !(has_losses && self.overlaps_loss(request))
            {
                self.learn(request, calls.len());
            }
        }
        has_losses
    }

    fn learn(&mut self, request: &Span, calls: usize) {
        if self.habits.len() >= OPERATIONS_MAX {
            self.habits.clear();
        }
        let counts = self.habits.entry(operation(request)).or_default();
        if counts[calls.min(CALLS_MAX)] == u8::MAX {
            *counts = counts.map(|count| count / 2);
        }
        counts[calls.min(CALLS_MAX)] += 1;
    }

    fn overlaps_loss(&self, request: &Span) -> bool {
        let overlaps = |&(from_ns, until_ns): &(i64, i64)| from_ns <= request.last_ns() && request.start_ns <= until_ns;
        self.hosts.get(&request.instance.host()).is_some_and(|host| host.lossy_periods.iter().any(overlaps))
    }

    /// Whether it was open during a loss, and requests like it often make more calls: a third as often as this many.
    pub fn may_have_lost_call(&self, request: &Span, calls: usize) -> bool {
        let total = |counts: &[u8]| counts.iter().copied().map(u32::from).sum::<u32>();
        let is_usual = |counts: &[u8; CALLS_MAX + 1]| {
            calls < CALLS_MAX
                && total(counts) >= REQUESTS_TO_BELIEVE
                && 3 * total(&counts[calls + 1..]) < u32::from(counts[calls])
        };
        self.overlaps_loss(request) && !self.habits.get(&operation(request)).is_some_and(is_usual)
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
