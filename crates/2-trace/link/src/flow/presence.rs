//! Whether a class of calls keeps to the times when requests are open, measured without any matching.
//!
//! A call between two waits looks like background work. But that goes on while the process is idle. And where requests follow
//! each other without a break, it does not give each of them the same number of calls.

use serde::{Deserialize, Serialize};

use super::classes::MEMORY_OUTPUTS;
use super::graph::RequestId;
use crate::share::Share;

const UNATTENDED_SHARE_MIN: f32 = 0.02;
const MOSTLY_UNATTENDED_MIN: f32 = 0.25;
/// So many may be of requests that were not seen.
const FEW_UNATTENDED: f32 = 3.0;
/// A lull or two show only what goes on after the last responses.
const IDLE_CALLS_MIN: f32 = 20.0;
/// A class is bound to requests once so many of its calls should have come while none was open, and under this share of them did.
const MISSING_CALLS_MIN: f32 = 5.0;
const BOUND_FREE_SHARE_MAX: f32 = 0.04;
const PERIOD_MISSING_MAX: f32 = 1.5;
/// A new class needs fewer: the first, and the second more for each of its calls.
const FIRST_MISSING_CALLS: (f32, f32) = (0.4, 0.05);
/// Or once so many requests in a row have had the process to themselves, and the same number of its calls.
const EVEN_REQUESTS_MIN: u32 = 12;

/// How things stand as a call is sent.
#[derive(Clone, Copy)]
pub struct Attendance {
    pub open_requests: usize,
    pub newest: RequestId,
    /// When the process was last idle, and its recent share of such time.
    pub busy_since_ns: i64,
    pub idle_share: f32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Presence {
    /// Of its calls: those that began while no request was open.
    pub unattended: Share,
    /// How many would have if all were background work.
    idle_calls: f32,
    /// The same, with only so many from each busy period.
    missing_calls: f32,
    #[serde(skip)]
    missing_in_period: f32,
    /// It has come in more than one busy period. One alone may be a stream's.
    has_recurred: bool,
    even_requests: u32,
    #[serde(skip)]
    busy_since_ns: Option<i64>,
    /// The last two requests that had the process to themselves, each with its calls.
    #[serde(skip)]
    tenants: [(RequestId, u32); 2],
}

impl Presence {
    pub fn note_call(&mut self, Attendance { open_requests, newest, busy_since_ns, idle_share }: Attendance) {
        self.unattended.add_fading(1.0, (open_requests == 0).into(), MEMORY_OUTPUTS);
        self.idle_calls += idle_share - self.idle_calls / MEMORY_OUTPUTS;
        if self.busy_since_ns.replace(busy_since_ns).is_some_and(|last_ns| last_ns < busy_since_ns) {
            (self.has_recurred, self.missing_in_period) = (true, 0.0);
        }
        let missing = idle_share.min(PERIOD_MISSING_MAX - self.missing_in_period);
        self.missing_calls += missing - self.missing_calls / MEMORY_OUTPUTS;
        self.missing_in_period += missing;
        let [before, last] = self.tenants;
        if open_requests != 1 {
            self.even_requests = 0;
        } else if last.0 == newest {
            self.tenants[1].1 += 1;
        } else {
            self.even_requests =
                if (before.0 + 1, before.1) == last { self.even_requests.saturating_add(1) } else { 0 };
            self.tenants = [last, (newest, 1)];
        }
    }

    pub fn is_unattended(&self) -> bool {
        let Share { all, part } = self.unattended;
        let surely = part - 2.0 * part.sqrt();
        part > MOSTLY_UNATTENDED_MIN * all
            || surely > UNATTENDED_SHARE_MIN * all
            || self.idle_calls > IDLE_CALLS_MIN && surely > BOUND_FREE_SHARE_MAX * self.idle_calls
    }

    /// The share of background work that goes on while the process is idle, and so must at other times too.
    pub fn free_share(&self) -> f32 {
        let share = (self.unattended.part - FEW_UNATTENDED) / self.idle_calls;
        if self.idle_calls > IDLE_CALLS_MIN {
            share.clamp(0.0, 1.0)
        } else {
            (self.unattended.leaning_on(0.0, 1.0) - MOSTLY_UNATTENDED_MIN).max(0.0)
        }
    }

    pub fn is_bound(&self) -> bool {
        let least = MISSING_CALLS_MIN.min(FIRST_MISSING_CALLS.0 + FIRST_MISSING_CALLS.1 * self.unattended.all);
        self.even_requests >= EVEN_REQUESTS_MIN
            || self.has_recurred
                && self.missing_calls > least
                && self.idle_calls > least + self.unattended.part / BOUND_FREE_SHARE_MAX
    }
}
