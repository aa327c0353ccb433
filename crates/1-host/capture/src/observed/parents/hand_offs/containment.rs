//! Whether calls are answered within the requests that the rule gives them to. A wrong request ends at any time.
//!
//! Each class of a route's calls is judged by itself, since a request may leave one behind on purpose. Those are then
//! left to timing, and cost the others nothing.

use reqpath_records::{Name, SpanId};

use super::{Credit, KEPT, LINGERING_KEPT, Message, Work};
use crate::observed::parents::budget::Recent;

/// A request that has waited so many times as long as is usual has given the call up.
const PATIENCE: f32 = 2.0;
const AVERAGED_REPLIES: f32 = 32.0;

struct Class {
    credit: Credit,
    /// Of the calls that were answered in time.
    usual_ns: Option<f32>,
}

#[derive(Default)]
pub(super) struct Containment {
    /// By route and by the call's method.
    classes: Recent<[Name; 2], Class, LINGERING_KEPT>,
    responses: Recent<SpanId, Response, KEPT>,
}

struct Response {
    time_ns: i64,
    has_failed: bool,
}

impl Containment {
    pub fn holds_for(&self, work: &Work, call: &Message) -> bool {
        self.classes.get([work.method, call.method]).is_none_or(|class| class.credit.holds())
    }

    pub fn respond(&mut self, response: &Message) {
        self.responses.insert(response.id, Response { time_ns: response.passed_ns, has_failed: response.has_failed });
    }

    /// For a request that has been answered since.
    pub fn was_open(&self, work: &Work, at_ns: i64) -> bool {
        self.responses.get(work.first).is_some_and(|response| response.time_ns > at_ns)
    }

    /// For a reply that is read now. Timeouts and failures end requests early, and must not end the rule in an incident.
    pub fn reply(&mut self, work: &Work, call: &Message, is_open: bool, now_ns: i64) {
        let first = || Class { credit: Credit::TRUST, usual_ns: None };
        let class = self.classes.get_or_insert_with([work.method, call.method], first);
        if is_open {
            let took_ns = (now_ns - call.passed_ns) as f32;
            let usual_ns = class.usual_ns.get_or_insert(took_ns);
            *usual_ns += (took_ns - *usual_ns) / AVERAGED_REPLIES;
        } else if self.responses.get(work.first).is_some_and(|response| {
            let waited_ns = (response.time_ns - call.passed_ns) as f32;
            response.has_failed || class.usual_ns.is_some_and(|usual_ns| waited_ns > PATIENCE * usual_ns)
        }) {
            return;
        }
        class.credit.record(is_open);
    }
}
