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

/// How an event fits the recent intervals of its like.
#[derive(Clone, Copy)]
pub struct Beat {
    /// Two timers keep step without one setting off the other, so only events at irregular times prove anything.
    pub is_irregular: bool,
    /// From the nearest of those intervals. Zero if there are none yet.
    pub miss_ns: f32,
    /// Infinite if there are none, not even its own.
    pub mean_ns: f32,
}

impl Beat {
    pub fn may_be_timed(&self) -> bool {
        !self.is_irregular || self.miss_ns == 0.0
    }
}

#[derive(Default)]
pub struct Spacing {
    pub last_ns: i64,
    /// The latest first, and zero until known.
    intervals_ns: [f32; 4],
}

impl Spacing {
    pub fn note(&mut self, at_ns: i64) -> Beat {
        let last_ns = std::mem::replace(&mut self.last_ns, at_ns);
        if last_ns == 0 {
            return Beat { is_irregular: true, miss_ns: 0.0, mean_ns: f32::INFINITY };
        }
        let interval_ns = (at_ns - last_ns) as f32;
        let known = self.intervals_ns.into_iter().filter(|&known| known != 0.0);
        let miss_ns = known.clone().map(|known| (known - interval_ns).abs()).reduce(f32::min);
        let mean_ns = (known.clone().sum::<f32>() + interval_ns).max(0.0) / (known.count() + 1) as f32;
        self.intervals_ns.rotate_right(1);
        self.intervals_ns[0] = interval_ns;
        let repeats = miss_ns.is_some_and(|miss_ns| miss_ns < REPEATED_SHARE * interval_ns);
        Beat { is_irregular: !repeats, miss_ns: miss_ns.unwrap_or(0.0), mean_ns }
    }
}

pub struct Response {
    pub arrived_ns: i64,
    pub at_ns: i64,
    pub request: SpanId,
    pub kind: ResponseKind,
    pub beat: Beat,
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
