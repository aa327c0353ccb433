//! Keeps the signs of all that this thread has rated, for fitting the weights.

use std::cell::RefCell;

use reqpath_records::SpanId;

use super::Rater;
use super::signs::{LinkSigns, ProcessSigns, RequestSigns, WholeSigns};

/// A request's signs are those of the first three lists. A call's are those of the last.
pub const SIGN_NAMES: [&[&str]; 4] = [ProcessSigns::NAMES, RequestSigns::NAMES, WholeSigns::NAMES, LinkSigns::NAMES];

thread_local! {
    static TRAIL: RefCell<Vec<(SpanId, Vec<f32>)>> = RefCell::default();
}

pub(super) fn note(rater: &Rater, span: SpanId, signs: &[f32]) {
    if !rater.is_unheard {
        TRAIL.with_borrow_mut(|trail| trail.push((span, signs.to_vec())));
    }
}

pub fn take_signs() -> Vec<(SpanId, Vec<f32>)> {
    TRAIL.take()
}
