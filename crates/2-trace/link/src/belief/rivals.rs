//! How many requests could have made the calls of a run. Its shape shows that they have one parent only if there is one.

use std::ops::Range;

use reqpath_records::{Kind, MILLISECOND_NS, Name, Span};
use rustc_hash::FxHashMap;

use super::event::NEVER_NS;
use super::lane::place_from;
use super::volleys::{Place, Volleys};
use crate::share::Share;
use crate::window::{Changes, Window, clamp_time};

/// A burst begins within this long of the input that sets it off.
const REACH_NS: i64 = 3 * MILLISECOND_NS;
/// What follows an input by chance is measured this much earlier.
const CHANCE_SHIFT_NS: i64 = 20 * MILLISECOND_NS;
/// A kind of input sets off bursts if they follow this share of its inputs, beyond chance.
const STARTER_SHARE_MIN: f32 = 0.4;
const MEMORY_INPUTS: f32 = 200.0;
const KINDS_MAX: usize = 256;
const STARTERS_MAX: usize = 32;
/// Requests share connections if this share of calls is sent before the last on its connection has returned.
const OVERLAPPED_SHARE_MIN: f32 = 0.005;
const MEMORY_CALLS: f32 = 5000.0;

/// For one class of calls.
#[derive(Default)]
pub struct Rivals {
    /// By whether it is an arrival, and its method: the inputs that a call promptly followed.
    followed: FxHashMap<(bool, Name), Share>,
    /// The times of the recent inputs that set off bursts, in order, each with the thread that read it: returns,
    /// and arrivals.
    starters: [Vec<(i64, u32)>; 2],
    pub volleys: Volleys,
    overlapped: Share,
    /// The starts and the ends of the requests in hand, each in order. Empty unless they share connections.
    periods_ns: [Vec<i64>; 2],
}

fn count_within(times_ns: &[i64], range: Range<i64>) -> usize {
    let [first, end] = [range.start, range.end].map(|bound_ns| times_ns.partition_point(|&at_ns| at_ns < bound_ns));
    end.saturating_sub(first)
}

impl Rivals {
    /// Call it once a round, with the class's new calls in order of start. Returns their places in their volleys.
    pub fn observe(&mut self, calls: &[&Span], window: &Window, changes: &Changes) -> Vec<Place> {
        let Some(first) = calls.first() else { return Vec::new() };
        let starts_ns: Vec<i64> = calls.iter().map(|call| clamp_time(call.start_ns)).collect();
        let is_followed = |at_ns: i64| f32::from(count_within(&starts_ns, at_ns..at_ns + REACH_NS) > 0);
        self.starters.iter_mut().for_each(|it| it.retain(|&(at_ns, _)| at_ns >= starts_ns[0] - CHANCE_SHIFT_NS));
        let known = self.starters.each_ref().map(Vec::len);
        let admitted = changes.admitted.iter().map(|&slot| window.span(slot));
        let arrivals = admitted.clone().filter(|span| span.kind == Kind::Server).map(|span| (span, span.start_ns));
        let others = admitted.chain(changes.closed.iter().map(|&slot| window.span(slot)));
        let others = others.filter(|span| span.kind == Kind::Client && span.method != first.method);
        for (span, at_ns) in arrivals.chain(others.filter_map(|span| Some((span, span.end_ns?)))) {
            let (kind, at_ns) = ((span.kind == Kind::Server, span.method), clamp_time(at_ns));
            if self.followed.len() < KINDS_MAX || self.followed.contains_key(&kind) {
                let followed = self.followed.entry(kind).or_default();
                followed.add_fading(1.0, is_followed(at_ns) - is_followed(at_ns - CHANCE_SHIFT_NS), MEMORY_INPUTS);
                let thread = if kind.0 || span.end_thread == 0 { span.thread } else { span.end_thread };
                self.starters[usize::from(kind.0)]
                    .extend((followed.leaning_on(0.0, 1.0) > STARTER_SHARE_MIN).then_some((at_ns, thread)));
            }
        }
        self.starters.iter_mut().for_each(|starters| starters.sort_unstable());
        self.periods_ns.iter_mut().for_each(Vec::clear);
        if self.overlapped.leaning_on(0.0, 1.0) > OVERLAPPED_SHARE_MIN {
            for request in window.undecided().map(|slot| window.span(slot)).filter(|span| span.kind == Kind::Server) {
                self.periods_ns[0].push(request.start_ns);
                self.periods_ns[1].push(request.end_ns.unwrap_or(NEVER_NS));
            }
            self.periods_ns.iter_mut().for_each(|times_ns| times_ns.sort_unstable());
        }
        self.volleys.cut(&starts_ns, (self.starters[0].len() - known[0]).max(self.starters[1].len() - known[1]))
    }

    /// `last` is the call before this one on its connection.
    pub fn note_use(&mut self, call: &Span, last: Option<&Span>) {
        let is_overlapped = last.is_some_and(|last| last.end_ns.is_none_or(|end_ns| end_ns > call.start_ns));
        self.overlapped.add_fading(1.0, f32::from(is_overlapped), MEMORY_CALLS);
    }

    /// The inputs that may have set off some of a burst, from its first call to this one.
    pub fn of_burst(&self, began_ns: i64, call: &Span) -> usize {
        let count = |starters: &Vec<(i64, u32)>| {
            let later = starters[place_from(starters, clamp_time(began_ns) - REACH_NS)..].iter().take(STARTERS_MAX);
            let near = later.take_while(|(at_ns, _)| *at_ns < clamp_time(call.start_ns) + REACH_NS);
            near.filter(|(_, thread)| [0, call.thread].contains(thread)).count()
        };
        // An arrival and a return may well be one request's.
        count(&self.starters[0]).max(count(&self.starters[1]))
    }

    /// The requests that may be looping on this call's connection.
    pub fn of_loop(&self, call: &Span) -> usize {
        let [begun, ended] = self.periods_ns.each_ref().map(|times_ns| count_within(times_ns, i64::MIN..call.start_ns));
        begun.saturating_sub(ended)
    }
}
