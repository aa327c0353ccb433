//! Whether a consumer hands one message's calls to several threads. A call's thread then says nothing of its message.
//!
//! It shows in calls that are sent just after an unlike one of another thread, and not just after a reply to their own.

use reqpath_records::{MILLISECOND_NS, Span};

use super::{Habit, IDLE_NS};

const BESIDE_NS_MAX: i64 = 3 * MILLISECOND_NS;
/// Of the mean time between calls. Fewer than this share of calls come that close by chance.
const INTERVAL_SHARE_MAX: f32 = 0.2;
const BESIDE_SHARE_MIN: f32 = 0.3;
const CASES: f32 = 48.0;

#[derive(Default)]
pub(super) struct FanOuts {
    latest: Option<Span>,
    interval_ns: Habit,
    is_beside: Habit,
    pub cross_threads: bool,
}

impl FanOuts {
    /// Its thread had its last reply at `free_ns`.
    pub fn note(&mut self, call: &Span, free_ns: i64) {
        let Some(other) = self.latest.replace(*call) else { return };
        let gap_ns = call.start_ns - other.start_ns;
        self.interval_ns.add_among(gap_ns as f32, CASES);
        let is_close = gap_ns < BESIDE_NS_MAX.min((INTERVAL_SHARE_MAX * self.interval_ns.share) as i64);
        let is_unlike = other.thread != call.thread && other.method != call.method;
        self.is_beside.add_among(is_close && is_unlike && free_ns < other.start_ns - IDLE_NS, CASES);
        self.cross_threads |= self.is_beside.cases >= CASES && self.is_beside.share > BESIDE_SHARE_MIN;
    }
}
