//! Calls that were given to a request that then vanished, as when its agent restarted.
//!
//! An open request can claim any call, since it has yet to show how it ends, and this one never will. So a request that
//! has ended may lack such a call. It probably does if it acted just after the call's answer, with no other cause.

use reqpath_records::{Call, Fragment, Parentless, SECOND_NS, Span};

use crate::MayLackCalls;
use crate::window::clamp_time;

/// By this long after its answer, a request that acted on it has mostly left.
const KEPT_NS: i64 = 3 * SECOND_NS;
/// The request's own last input must be this many times further back than the call's answer.
const NEARER_FACTOR: i64 = 10;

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
        may_lack_calls: &mut MayLackCalls,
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
                may_lack_calls.note(request);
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
