//! Makes a method learn that it ends with a call after a wait, when its plan has already found other uses for that call.
//!
//! In a busy process any call follows some event closely. So a plan that lacks the wait grows prompt steps that take up
//! those calls, and outbid the true ones. Once `waits` shows that they set off the responses, the plan is dropped from
//! its first call on, and for a while a request may take such a call only just before it responds.

use super::Belief;
use crate::model::{Class, Method};

/// The rule holds for this many of the method's requests.
const REQUESTS: f32 = 2000.0;
/// With more calls of the class for each request, some have another use.
const CALLS_PER_REQUEST_MAX: f32 = 1.3;

#[derive(Clone, Copy)]
pub struct LastCall {
    pub method: Method,
    pub class: Class,
    /// Its return is no longer than this before the response.
    pub reach_ns: i64,
    /// The method's requests when it was imposed.
    since: f32,
}

impl Belief {
    /// For a class whose returns are shown to set off the method's responses, which its plan takes for late.
    pub(super) fn impose_last_call(&mut self, method: Method, class: Class, reach_ns: i64) {
        let (lane, requests) = (&self.board.lanes[usize::from(class.0)], self.arrivals[usize::from(method.0)]);
        let has_other_uses =
            lane.calls as f32 > CALLS_PER_REQUEST_MAX * requests as f32 || !lane.affinity.is_unprompted();
        if has_other_uses || self.board.last_call_of(method).is_some() {
            return;
        }
        let since = self.model.requests_of(method);
        self.board.last_calls.push(LastCall { method, class, reach_ns, since });
        self.model.forget_steps_after_first(method);
        for track in self.tracks.iter_mut().filter(|track| track.method == method && track.closed_searches == 0) {
            track.lattice.withdraw(&mut self.board);
            track.searched_ns = None;
        }
    }

    /// Lifts the rules that have run their time, or whose model was replaced. One is imposed again only on new evidence.
    pub(super) fn lift_last_calls(&mut self) {
        let has_ended =
            |last: &mut LastCall| !(last.since..last.since + REQUESTS).contains(&self.model.requests_of(last.method));
        for last in self.board.last_calls.extract_if(.., has_ended) {
            self.board.lanes[usize::from(last.class.0)].landings.forget(last.method);
        }
    }
}
