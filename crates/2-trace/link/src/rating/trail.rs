//! Keeps the signs of all that this thread has rated, for fitting the weights.

use std::cell::RefCell;

use reqpath_records::SpanId;

use crate::Matcher;

/// A request's signs are those of the first three lists. A call's are those of the last.
pub fn sign_names(matcher: Matcher) -> [&'static [&'static str]; 4] {
    if matcher == Matcher::Flow { crate::flow::SIGN_NAMES } else { crate::belief::SIGN_NAMES }
}

thread_local! {
    static TRAIL: RefCell<Vec<(SpanId, Vec<f32>)>> = RefCell::default();
}

pub fn note(is_heard: bool, span: SpanId, signs: &[f32]) {
    if is_heard {
        TRAIL.with_borrow_mut(|trail| trail.push((span, signs.to_vec())));
    }
}

pub fn take_signs() -> Vec<(SpanId, Vec<f32>)> {
    TRAIL.take()
}
