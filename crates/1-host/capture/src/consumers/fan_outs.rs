//! Whether a consumer hands one message's calls to several threads. A call's thread then says nothing of its message.
//!
//! It shows in a method that is sent just after one other method, by another thread, and not after a reply to its own.

use reqpath_records::{MILLISECOND_NS, Name, Span};

use super::{HABIT_CASES, Habit, METHODS_KEPT};
use crate::recent::Recent;

const BESIDE_NS_MAX: i64 = 3 * MILLISECOND_NS;
/// Of the time between the other method's calls. It is about the share of calls that come that close by chance.
const INTERVAL_SHARE_MAX: f32 = 0.2;
/// The threads race, so the order of the two varies.
const BESIDE_SHARE_MIN: f32 = 0.6;

#[derive(Clone, Copy, Default)]
struct Method {
    called_ns: Option<i64>,
    interval_ns: Habit,
    partner: Option<Name>,
    is_beside: Habit,
}

#[derive(Default)]
pub(super) struct FanOuts {
    methods: Recent<Name, Method, METHODS_KEPT>,
    latest: Option<Span>,
    pub cross_threads: bool,
}

impl FanOuts {
    /// Its thread had its last reply at `free_ns`.
    pub fn note(&mut self, call: &Span, free_ns: i64) {
        let beside = self.latest.replace(*call).filter(|other| {
            let interval_ns = self.methods.get(other.method).map_or(0.0, |it| it.interval_ns.share);
            (other.thread != call.thread && other.method != call.method && other.start_ns > free_ns)
                && call.start_ns - other.start_ns < BESIDE_NS_MAX.min((INTERVAL_SHARE_MAX * interval_ns) as i64)
        });
        let method = self.methods.get_or_insert_with(call.method, Method::default);
        if let Some(called_ns) = method.called_ns.replace(call.start_ns) {
            method.interval_ns.add((call.start_ns - called_ns) as f32);
        }
        method.is_beside.add(beside.is_some_and(|other| method.partner.replace(other.method) == Some(other.method)));
        self.cross_threads |= method.is_beside.cases >= HABIT_CASES && method.is_beside.share > BESIDE_SHARE_MIN;
    }
}
