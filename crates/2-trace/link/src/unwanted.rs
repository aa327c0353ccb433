//! Doubts the requests that leave while a call within them has no sure taker.
//!
//! A request that pauses after its call can pass for one that makes none, and leaves at once. Its call is let go only later.

use reqpath_records::{Fragment, Span};

use crate::model::{Class, Model};
use crate::window::{Slot, Window};

/// A process with more such calls in a round is in a haze, and rates all requests by that.
const CALLS_MAX: usize = 32;
/// A call that the staying requests believe in more than this is theirs.
const TAKEN_MIN: f32 = 0.7;
/// That a call which nobody takes was made by one of the requests that it lies in.
const OWNED_SHARE: f32 = 0.7;
/// Where calls of a class often have no taker, one more says little of any request.
const OFTEN_LONE_DOUBT_MAX: f32 = 0.05;
/// Against 1 for any other: an open request may not have bid yet, and one with such a call is less likely to lack another.
const OPEN_WEIGHT: f32 = 2.0;
const REPEAT_WEIGHT: f32 = 0.5;
/// A method that makes fewer calls of a class for each request has only been given some by mistake.
const USUAL_CALLS_MIN: f32 = 0.05;

/// Whether the requests that stay, whose beliefs in a call come to this, leave it in doubt.
pub fn is_in_doubt(taken: f32) -> bool {
    taken < TAKEN_MIN
}

/// `calls` are undecided, in doubt and no background work, each with how much the staying requests believe in it. The
/// leaving ones are among the fragments from `first` on.
pub fn doubt_requests_around(
    calls: impl Iterator<Item = (Slot, Class, f32)>,
    model: &Model,
    window: &mut Window,
    first: usize,
) {
    let ended = calls.filter(|&(slot, ..)| window.span(slot).end_ns.is_some());
    let calls = Vec::from_iter(ended.take(if window.fragments.len() > first { CALLS_MAX } else { 0 }));
    if calls.is_empty() {
        return;
    }
    let period = |it: &Span| (it.start_ns, it.end_ns);
    let staying = Vec::from_iter(window.undecided_requests().map(period));
    for (slot, class, taken) in calls {
        let call = *window.span(slot);
        let holds = |&(from_ns, until_ns): &(i64, Option<i64>)| {
            from_ns <= call.start_ns && until_ns.is_none_or(|until_ns| call.last_ns() <= until_ns)
        };
        let leaving = Vec::from_iter(window.fragments[first..].iter_mut().filter_map(|fragment| match fragment {
            Fragment::Request { request, calls, confidence } if holds(&period(request)) => {
                let weight = match calls.iter().any(|own| own.span.method == call.method) {
                    true => REPEAT_WEIGHT,
                    false => f32::from(model.calls_per_request(request.method, class) > USUAL_CALLS_MIN),
                };
                Some((weight, confidence))
            }
            _ => None,
        }));
        let rivals = staying.iter().filter(|it| holds(it)).map(|it| if it.1.is_none() { OPEN_WEIGHT } else { 1.0 });
        let share = OWNED_SHARE * (1.0 - taken) / (leaving.len() as f32 + rivals.sum::<f32>());
        let share = if model.callee(class).is_often_lone() { share.min(OFTEN_LONE_DOUBT_MAX) } else { share };
        leaving.into_iter().for_each(|(weight, confidence)| *confidence = confidence.min(1.0 - weight * share));
    }
}
