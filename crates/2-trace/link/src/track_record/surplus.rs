//! Calls that a request may have taken from another, which then shows no sign of lacking them.
//!
//! A call that fills a gap in its request is held there by the messages on both sides, and one of a fan-out by its siblings.
//! Any other call can go to any open request at no cost. If its method always makes it, that count is the proof. If not,
//! the engine may have learned the step from its own mistakes, and that the requests which made the calls make none.

use reqpath_records::{Call, MILLISECOND_NS, Name};
use rustc_hash::FxHashMap;

use super::{is_guessed, is_inferred};

/// Calls that begin within this long of each other are a fan-out, unless probes saw only some of a request's calls.
const FAN_OUT_NS: i64 = MILLISECOND_NS / 2;
/// The chance that a surplus call is another's. An engine that has learned such a step admits little of it.
const CHANCE_MIN: f32 = 0.4;
const CHANCE_PER_DOUBT: f32 = 4.0;
/// So many of a request's unheld calls are tried.
const CALLS_MAX: usize = 4;

/// The recent requests of one method.
#[derive(Default)]
pub struct Method {
    pub requests: f32,
    /// Their calls, by class.
    calls: FxHashMap<Name, f32>,
    /// By their number of calls. Those that lose a call to others look alike, and may be few of their method.
    shapes: [f32; 8],
}

fn unheld(calls: &[Call]) -> impl Iterator<Item = usize> {
    let is_probed = !calls.iter().all(|call| is_inferred(&call.span));
    let (mut started_ns, mut busy_ns) = (i64::MIN, i64::MIN);
    calls.iter().enumerate().filter_map(move |(place, call)| {
        let (start_ns, end_ns) = (call.span.start_ns, call.span.last_ns());
        let next_ns = calls.get(place + 1).map_or(i64::MAX, |next| next.span.start_ns);
        let is_beside = start_ns < busy_ns || next_ns < end_ns;
        let is_apart = start_ns.saturating_sub(started_ns).min(next_ns.saturating_sub(start_ns)) >= FAN_OUT_NS;
        (started_ns, busy_ns) = (start_ns, busy_ns.max(end_ns));
        (is_beside && (is_apart || is_probed) && is_guessed(&call.span)).then_some(place)
    })
}

impl Method {
    pub fn note(&mut self, calls: &[Call]) {
        self.requests += 1.0;
        self.shapes[self.shape_of(calls)] += 1.0;
        calls.iter().for_each(|call| *self.calls.entry(call.span.method).or_default() += 1.0);
    }

    /// The places of a noted request's surplus calls, each with the chance that another request lacks it.
    pub fn surplus(&self, calls: &[Call]) -> impl Iterator<Item = (usize, f32)> {
        unheld(calls).take(CALLS_MAX).map(|place| {
            let Call { span: call, confidence, .. } = &calls[place];
            let count = calls.iter().filter(|it| it.span.method == call.method).count() as f32;
            let surplus = (count - self.calls[&call.method] / self.requests).clamp(0.0, 1.0);
            (place, surplus * (CHANCE_MIN + CHANCE_PER_DOUBT * (1.0 - confidence.get())).min(1.0))
        })
    }

    /// The requests with as many calls.
    pub fn alike(&self, calls: &[Call]) -> f32 {
        self.shapes[self.shape_of(calls)]
    }

    fn shape_of(&self, calls: &[Call]) -> usize {
        calls.len() % self.shapes.len()
    }

    pub fn fade(&mut self, kept: f32) {
        self.requests *= kept;
        self.calls.values_mut().chain(&mut self.shapes).for_each(|count| *count *= kept);
        self.calls.retain(|_, count| *count > 0.01);
    }
}
