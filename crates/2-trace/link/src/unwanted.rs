//! Doubts the requests that leave while a call within them has no taker.
//!
//! A request that pauses after its call can pass for one that makes none, and leaves at once. Its call is let go only later,
//! and counts against later requests. In a crowd each request holds many such calls, and that count is all there is to go by.

use reqpath_records::{Fragment, Span};

use crate::model::{Class, Model};
use crate::window::{Slot, Window};

/// With more spans in hand, the process is a crowd.
const HELD_MAX: usize = 64;
/// That such a call was made by one of the requests that it lies in.
const OWNED_SHARE: f32 = 0.7;
/// A method that makes fewer calls of a class for each request has only been given some by mistake.
const USUAL_CALLS_MIN: f32 = 0.05;

/// `unwanted` are undecided calls that nobody claims, and that are no background work. The requests are among the fragments from `first` on.
pub fn doubt_requests_around(
    unwanted: impl Iterator<Item = (Slot, Class)>,
    model: &Model,
    window: &mut Window,
    first: usize,
) {
    if window.len() > HELD_MAX || window.fragments.len() == first {
        return;
    }
    // Where calls of a class often have no taker, one more says little of any request.
    for (slot, class) in unwanted.filter(|&(_, class)| !model.callee(class).is_often_lone()) {
        let call = *window.span(slot);
        let Some(end_ns) = call.end_ns else { continue };
        let holds = |it: &Span| it.start_ns <= call.start_ns && it.end_ns.is_none_or(|until_ns| end_ns <= until_ns);
        let staying: Vec<&Span> = window.undecided_requests().filter(|request| holds(request)).collect();
        // An open request may not have bid yet.
        if staying.iter().any(|request| request.end_ns.is_none()) {
            continue;
        }
        let staying = staying.len();
        let leaving = Vec::from_iter(window.fragments[first..].iter_mut().filter_map(|fragment| match fragment {
            Fragment::Request { request, calls, confidence } if holds(request) => {
                let may_lack = calls.iter().all(|own| own.span.method != call.method)
                    && model.calls_per_request(request.method, class) > USUAL_CALLS_MIN;
                Some(may_lack.then_some(confidence))
            }
            _ => None,
        }));
        let limit = 1.0 - OWNED_SHARE / (leaving.len() + staying) as f32;
        leaving.into_iter().flatten().for_each(|confidence| *confidence = confidence.min(limit));
    }
}
