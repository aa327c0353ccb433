//! Calls that several requests wait for, as a batch or a shared fetch. Timing cannot tell which of them made one.

use reqpath_records::{Call, DoubtCause, Fragment, MILLISECOND_NS, Name};

use super::{DOUBT_MAX, is_guessed};

/// A response this soon after a reply was set off by it.
const PROMPT_NS: i64 = 3 * MILLISECOND_NS;
/// Only so many of the responses that follow a reply are tried.
const NEIGHBOURS: usize = 8;

/// A request whose response none of its own calls set off.
struct Rider {
    end_ns: i64,
    start_ns: i64,
    method: Name,
    /// Among the round's fragments, unless it left in the round before.
    place: Option<usize>,
}

#[derive(Default)]
pub struct Riders(Vec<Rider>);

fn sets_off(call: &Call, end_ns: i64) -> bool {
    end_ns.saturating_sub(call.span.last_ns()) <= PROMPT_NS
}

impl Riders {
    pub fn doubt(&mut self, fragments: &mut [Fragment]) {
        let has_guess = |it: &Fragment| it.spans().skip(1).last().is_some_and(is_guessed);
        if !fragments.iter().any(has_guess) {
            return self.0.clear();
        }
        self.0.extend(fragments.iter().enumerate().filter_map(|(place, fragment)| {
            let Fragment::Request { request, calls, .. } = fragment else { return None };
            let (start_ns, end_ns, method) = (request.start_ns, request.last_ns(), request.method);
            let is_set_off = calls.iter().rev().any(|call| sets_off(call, end_ns));
            (!is_set_off && !request.failed()).then_some(Rider { end_ns, start_ns, method, place: Some(place) })
        }));
        self.0.sort_by_key(|rider| rider.end_ns);
        let mut places = Vec::new();
        for (place, fragment) in fragments.iter_mut().enumerate() {
            let Fragment::Request { request, calls, .. } = fragment else { continue };
            let last = calls.last_mut().filter(|call| is_guessed(&call.span) && sets_off(call, request.last_ns()));
            let Some(call) = last else { continue };
            let after = &self.0[self.0.partition_point(|rider| rider.end_ns < call.span.last_ns())..];
            let rides = |it: &&Rider| {
                it.method == request.method && it.start_ns < call.span.start_ns && sets_off(call, it.end_ns)
            };
            let mut riders = after.iter().take(NEIGHBOURS).filter(rides).peekable();
            if riders.peek().is_some() {
                places.extend(riders.filter_map(|rider| rider.place).chain([place]));
                call.confidence.cap(DoubtCause::Timing, 1.0 - DOUBT_MAX);
            }
        }
        for place in places {
            if let Fragment::Request { confidence, .. } = &mut fragments[place] {
                confidence.cap(DoubtCause::Timing, 1.0 - DOUBT_MAX);
            }
        }
        self.0.retain_mut(|rider| rider.place.take().is_some());
    }
}
