//! Calls that were given to a request that then vanished, as when its agent restarted.
//!
//! An open request can claim any call, since it has yet to show how it ends, and this one never will. So a request that
//! has ended may lack such a call. It probably does if it acted just after the call's answer, with no other cause.
//! The same sign puts a request in doubt while such a call is still undecided, if nothing else prompted that call.

use reqpath_records::{Call, Fragment, Kind, Parentless, SECOND_NS, Span};

use crate::Robbed;
use crate::unwanted::CROWD_SPANS_MIN;
use crate::window::{Window, clamp_time};

/// By this long after its answer, a request that acted on it has mostly left.
const KEPT_NS: i64 = 3 * SECOND_NS;
/// The request's own last input must be this many times further back than the call's answer.
const NEARER_FACTOR: i64 = 10;
/// In a process that often waits, a longer gap is one of those.
const PROMPT_NS_MAX: i64 = SECOND_NS / 500;
/// The most that a request is rated beside such an undecided call. Most of those turn out to be another's.
const CONFIDENCE_MAX: f32 = 0.95;
/// The same beside any that would fill one of its pauses. Whoever claims that call now may yet let it go.
const PAUSED_CONFIDENCE_MAX: f32 = 0.985;

/// The finished calls that are undecided, and name no request.
fn loose_calls(window: &Window) -> impl Iterator<Item = &Span> {
    let is_loose = |span: &&Span| span.kind == Kind::Client && span.end_ns.is_some() && span.facts.observed.is_none();
    window.undecided().map(|slot| window.span(slot)).filter(is_loose)
}

/// No request is certain while an undecided call lies within a time in which it had none out.
fn doubt_pauses(window: &mut Window, first: usize) {
    // By start: the earliest end among the calls from there on.
    let mut calls_ns = Vec::from_iter(loose_calls(window).map(|call| (call.start_ns, call.last_ns())));
    calls_ns.sort_unstable();
    (1..calls_ns.len()).rev().for_each(|place| calls_ns[place - 1].1 = calls_ns[place - 1].1.min(calls_ns[place].1));
    for fragment in window.fragments[first..].iter_mut().take_while(|_| !calls_ns.is_empty()) {
        let Fragment::Request { request, calls, confidence } = fragment else { continue };
        let mut busy_ns = request.start_ns;
        let ends_filled_pause = |(start_ns, end_ns): (i64, i64)| {
            let from_ns = busy_ns;
            busy_ns = busy_ns.max(end_ns);
            from_ns < start_ns
                && calls_ns.get(calls_ns.partition_point(|it| it.0 < from_ns)).is_some_and(|it| it.1 <= start_ns)
        };
        let own_ns = calls.iter().map(|call| (call.span.start_ns, call.span.last_ns()));
        if *confidence > PAUSED_CONFIDENCE_MAX && own_ns.chain([(request.last_ns(), 0)]).any(ends_filled_pause) {
            *confidence = PAUSED_CONFIDENCE_MAX;
        }
    }
}

/// For the fragments from `first` on. The process may take `reach_ns` to react.
pub fn doubt_beside_undecided(window: &mut Window, first: usize, reach_ns: i64) {
    doubt_pauses(window, first);
    if window.len() > CROWD_SPANS_MIN {
        return;
    }
    let reach_ns = reach_ns.min(PROMPT_NS_MAX);
    let (mut fragments, mut events) = (std::mem::take(&mut window.fragments), None);
    for fragment in &mut fragments[first..] {
        let Fragment::Request { request, calls, confidence } = fragment else { continue };
        let (began_ns, response_ns) = (clamp_time(request.start_ns), clamp_time(request.last_ns()));
        let idle_ns = || response_ns - calls.iter().map(|it| clamp_time(it.span.last_ns())).fold(began_ns, i64::max);
        if *confidence <= CONFIDENCE_MAX || idle_ns() <= reach_ns {
            continue;
        }
        let answers_ns: &Vec<(i64, i64)> = events.get_or_insert_with(|| unprompted_calls_ns(window, reach_ns));
        let earlier = answers_ns[..answers_ns.partition_point(|it| it.0 <= response_ns)].iter().rev();
        let mut near = earlier.take_while(|it| response_ns - it.0 < reach_ns.min(idle_ns() / NEARER_FACTOR));
        if near.any(|it| it.1 >= began_ns) {
            *confidence = CONFIDENCE_MAX;
        }
    }
    window.fragments = fragments;
}

/// The end and start of each undecided call that followed no message of a span which is still in the window, in order.
fn unprompted_calls_ns(window: &Window, reach_ns: i64) -> Vec<(i64, i64)> {
    let calls = loose_calls(window);
    let mut calls_ns = Vec::from_iter(calls.map(|call| (clamp_time(call.last_ns()), clamp_time(call.start_ns))));
    let spans = window.unreleased().take_while(|_| !calls_ns.is_empty()).map(|slot| window.span(slot));
    let mut times_ns = Vec::from_iter(spans.flat_map(|span| [span.start_ns, span.last_ns()].map(clamp_time)));
    times_ns.sort_unstable();
    calls_ns.retain(|call| times_ns[times_ns.partition_point(|&ns| ns < call.1 - reach_ns)] == call.1);
    calls_ns.sort_unstable();
    calls_ns
}

#[derive(Default)]
pub struct Orphans {
    /// The end and start of each, in order.
    calls_ns: Vec<(i64, i64)>,
}

impl Orphans {
    /// For a round's fragments. `reach_ns` gives how long the process may take to react.
    pub fn follow(
        &mut self,
        fragments: &[Fragment],
        watermark_ns: i64,
        reach_ns: impl FnOnce() -> i64,
        robbed: &mut Robbed,
    ) {
        for fragment in fragments {
            if let Fragment::Lone { call, why: Parentless::NotRecorded } = fragment {
                self.calls_ns.push((clamp_time(call.last_ns()), clamp_time(call.start_ns)));
            }
        }
        if self.calls_ns.is_empty() {
            return;
        }
        self.calls_ns.sort_unstable();
        let reach_ns = reach_ns();
        for fragment in fragments {
            if let Fragment::Request { request, calls, .. } = fragment
                && self.explain_an_output(request, calls, reach_ns)
            {
                robbed.note(request);
            }
        }
        self.calls_ns.retain(|&(end_ns, _)| end_ns.abs_diff(watermark_ns) < KEPT_NS as u64);
    }

    fn explain_an_output(&self, request: &Span, calls: &[Call], reach_ns: i64) -> bool {
        let began_ns = clamp_time(request.start_ns);
        let mut outputs_ns = calls.iter().map(|call| call.span.start_ns).chain(request.end_ns).map(clamp_time);
        outputs_ns.any(|output_ns| {
            let earlier = self.calls_ns[..self.calls_ns.partition_point(|it| it.0 <= output_ns)].iter().rev();
            let mut near = earlier.take_while(|it| output_ns - it.0 <= reach_ns);
            near.find(|it| it.1 >= began_ns).is_some_and(|&(answered_ns, _)| {
                let inputs_ns = calls.iter().map(|call| clamp_time(call.span.last_ns())).filter(|&ns| ns <= output_ns);
                (output_ns - inputs_ns.fold(began_ns, i64::max)) / NEARER_FACTOR > output_ns - answered_ns
            })
        })
    }
}
