//! A process's recent responses, and whether they keep a rhythm.

use std::collections::VecDeque;

use reqpath_records::{Name, Span, SpanId};

use crate::belief::TRAILING_NS;
use crate::window::clamp_time;

/// How many responses on each side of a call are looked at.
const NEAR_MAX: usize = 64;
/// An interval that is this near to a recent one may be a timer's.
const REPEATED_SHARE: f32 = 0.03;

/// A request's method, and whether it failed.
pub type ResponseKind = (Name, bool);

pub fn kind_of(request: &Span) -> ResponseKind {
    (request.method, request.failed())
}

/// Two timers keep step without one setting off the other, so only events at irregular times prove anything.
#[derive(Default)]
pub struct Spacing {
    pub last_ns: i64,
    intervals_ns: [f32; 4],
}

impl Spacing {
    pub fn is_irregular(&mut self, at_ns: i64) -> bool {
        let interval_ns = (at_ns - std::mem::replace(&mut self.last_ns, at_ns)) as f32;
        let repeats = self.intervals_ns.iter().any(|known| (known - interval_ns).abs() < REPEATED_SHARE * interval_ns);
        self.intervals_ns.rotate_right(1);
        self.intervals_ns[0] = interval_ns;
        !repeats
    }
}

pub struct Response {
    pub arrived_ns: i64,
    pub at_ns: i64,
    pub request: SpanId,
    pub kind: ResponseKind,
    pub is_irregular: bool,
}

/// The responses before this time and those after it, the nearest first.
pub fn near(responses: &VecDeque<Response>, at_ns: i64) -> [Vec<&Response>; 2] {
    let place = responses.partition_point(|response| response.at_ns < at_ns);
    [responses.range(..place).rev().take(NEAR_MAX).collect(), responses.range(place..).take(NEAR_MAX).collect()]
}

/// The response of this request, if it came just before the call.
pub fn trailed<'a>(responses: &'a VecDeque<Response>, call: &Span, request: SpanId) -> Option<&'a Response> {
    let start_ns = clamp_time(call.start_ns);
    let earlier = responses.range(..responses.partition_point(|response| response.at_ns < start_ns));
    earlier.rev().take_while(|it| start_ns - it.at_ns <= TRAILING_NS).find(|it| it.request == request)
}
