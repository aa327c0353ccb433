//! Keeps the signs of all that this thread has rated, for fitting the weights.

use std::cell::RefCell;

use reqpath_records::SpanId;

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
