//! The baseline matcher: among the requests that could hold a call, take the one with the latest event.

use reqpath_records::{Inference, Kind, Parentless, REQUEST_NS_MAX};

use crate::engine::{Engine, Round};
use crate::window::{Phase, Slot, Window, clamp_time};

#[derive(Default)]
pub struct Greedy {
    requests: Vec<Request>,
    calls: Vec<Slot>,
    /// Of its recent links.
    doubt: f32,
}

struct Request {
    slot: Slot,
    start_ns: i64,
    end_ns: i64,
    /// The starts and ends of the calls given to it, less those that a later one has superseded.
    events_ns: Vec<i64>,
}

impl Request {
    fn latest_event_ns(&self, now_ns: i64) -> i64 {
        self.events_ns.iter().copied().filter(|&event_ns| event_ns <= now_ns).fold(self.start_ns, i64::max)
    }
}

impl Engine for Greedy {
    fn advance(&mut self, window: &mut Window, Round { changes, horizon, .. }: Round) {
        for &slot in &changes.admitted {
            let start_ns = window.span(slot).start_ns;
            match window.span(slot).kind {
                Kind::Server => self.requests.push(Request { slot, start_ns, end_ns: start_ns, events_ns: Vec::new() }),
                Kind::Client => self.calls.push(slot),
            }
        }
        for request in &mut self.requests {
            let is_open = window.phase(request.slot) == Phase::Open;
            request.end_ns = if is_open { i64::MAX } else { window.span(request.slot).last_ns() };
        }
        self.calls.sort_by_key(|&call| window.span(call).start_ns);
        for call in std::mem::take(&mut self.calls) {
            if horizon.is_due(clamp_time(window.span(call).start_ns)) {
                self.decide(window, call);
            } else {
                self.calls.push(call);
            }
        }
        self.requests.retain(|request| {
            let leaves = window.phase(request.slot) != Phase::Open && horizon.is_due(clamp_time(request.end_ns));
            if leaves {
                window.release(request.slot, window.least_confidence(request.slot));
                window.forget(request.slot);
            } else if horizon.watermark_ns - clamp_time(request.start_ns) > REQUEST_NS_MAX {
                window.abandon_calls(request.slot);
            }
            !leaves
        });
        self.doubt = if window.tally.linked_calls > 0 { 1.0 - window.tally.confidence } else { 0.0 };
    }

    fn forget_spans(&mut self) {
        (self.requests, self.calls) = Default::default();
    }

    fn expected_accuracy(&self) -> f32 {
        1.0 - self.doubt
    }
}

impl Greedy {
    fn decide(&mut self, window: &mut Window, call: Slot) {
        let start_ns = window.span(call).start_ns;
        let end_ns = if window.phase(call) == Phase::Open { i64::MAX } else { window.span(call).last_ns() };
        let mut candidates = 0;
        let holders =
            self.requests.iter_mut().filter(|request| request.start_ns <= start_ns && end_ns <= request.end_ns);
        match holders.inspect(|_| candidates += 1).max_by_key(|request| request.latest_event_ns(start_ns)) {
            Some(request) => {
                request.events_ns.retain(|&event_ns| event_ns > start_ns);
                request.events_ns.extend([start_ns, end_ns]);
                let inference = Inference { confidence: 1.0 / candidates as f32, runners_up: Box::default() };
                window.link(call, request.slot, inference);
            }
            None => window.leave_unlinked(call, Parentless::Background),
        }
        window.forget(call);
    }
}
