//! Pairs arrivals with calls in order, if each request makes one call and then waits.
//!
//! No response then says whose call was whose, and the search can only guess among the calls of a batch, or decides that
//! they have no parent. Most event loops serve a batch in order, and counting follows that exactly.
//!
//! Counting also fits requests that sleep before their calls, or that race on several threads, and is then mostly wrong.
//! The `pace` of the calls tells them apart.

use std::collections::VecDeque;

use reqpath_records::SpanId;
use rustc_hash::FxHashMap;

use super::Findings;
use super::pace::{Pace, median};
use super::traffic::{Input, Message, Traffic};
use crate::window::{Slot, Window};

/// An arrival is shown this long before its call, so that no other call fits as well.
const GAP_NS: i64 = 10_000;
/// How many calls show the pattern, the share of them that may break it, and how much of that count outlasts a round.
const CALLS_MIN: f32 = 150.0;
const MISFIT_SHARE_MAX: f32 = 0.02;
const COUNTS_KEPT: f32 = 0.7;
/// A request waits if it lasts this many times as long as it takes for a call to return. Nearly all must.
const WAIT_FACTOR: i64 = 3;
const WAITING_SHARE_MIN: f32 = 0.7;
/// Nothing shows whether a batch was served in order, so no link within one may look sure.
const IN_ORDER_SHARE: f32 = 0.5;
/// A queue whose least length is the same in this many rounds holds that many requests which made no call.
const STUCK_ROUNDS: u8 = 3;

#[derive(Default)]
pub struct SingleCalls {
    unanswered: VecDeque<Input>,
    /// By request: how many it waited among.
    paired: FxHashMap<Slot, (SpanId, f32)>,
    gap_ns: i64,
    call_ns: i64,
    least_queue: (usize, u8),
    calls: f32,
    misfits: f32,
    /// While a request waits: from the last call to its own, and from the last output, since one thread may send both.
    paces: [Pace; 2],
}

impl SingleCalls {
    /// The most that a link to this request may be believed.
    pub fn confidence_max(&self, request: Slot, window: &Window) -> f32 {
        let paired = self.paired.get(&request).filter(|(id, _)| *id == window.span(request).id);
        paired.map_or(1.0, |&(_, rivals)| IN_ORDER_SHARE + (1.0 - IN_ORDER_SHARE) / rivals)
    }

    pub fn follow(&mut self, traffic: &Traffic, window: &Window) -> Findings {
        let mut arrivals = traffic.inputs.iter().filter(|input| input.message.label.is_request()).peekable();
        let (mut findings, mut least, mut earlier_queue) =
            (Findings { ordered_share: 1.0, ..Findings::default() }, usize::MAX, 0);
        (self.calls, self.misfits) = (COUNTS_KEPT * self.calls, COUNTS_KEPT * self.misfits);
        let (mut gaps_ns, mut intervals_ns, mut last_call_ns) = (Vec::new(), [Vec::new(), Vec::new()], None);
        for (place, call) in traffic.outputs.iter().enumerate().filter(|(_, output)| !output.label.is_request()) {
            let befores_ns = [last_call_ns.replace(call.at_ns), traffic.outputs[..place].last().map(|it| it.at_ns)];
            self.unanswered.extend(std::iter::from_fn(|| arrivals.next_if(|it| it.message.at_ns <= call.at_ns)));
            while self.unanswered.pop_front_if(|arrival| has_responded(arrival, call, window)).is_some() {
                self.misfits += 1.0;
            }
            let rivals = self.unanswered.len().max(earlier_queue + 1) as f32;
            match self.unanswered.pop_front() {
                Some(arrival) => {
                    findings.taken.push((arrival, arrival.message.at_ns.max(call.at_ns - GAP_NS)));
                    self.paired.insert(arrival.message.slot, (arrival.span, rivals));
                    gaps_ns.push(call.at_ns - arrival.message.at_ns);
                    for (intervals_ns, before_ns) in intervals_ns.iter_mut().zip(befores_ns) {
                        intervals_ns
                            .extend(before_ns.filter(|&ns| ns >= arrival.message.at_ns).map(|ns| call.at_ns - ns));
                    }
                }
                None => self.misfits += 1.0,
            }
            (self.calls, earlier_queue) = (self.calls + 1.0, self.unanswered.len());
            least = least.min(earlier_queue);
        }
        self.unanswered.extend(arrivals);
        self.unstick(least, &mut findings);
        let returns = traffic.inputs.iter().map(|input| &input.message).filter(|it| !it.label.is_request());
        self.paces.iter_mut().zip(&mut intervals_ns).for_each(|(pace, intervals_ns)| pace.observe(intervals_ns));
        self.gap_ns = median(&mut gaps_ns).unwrap_or(self.gap_ns);
        self.call_ns = median(&mut Vec::from_iter(returns.map(|it| it.at_ns - it.start_ns))).unwrap_or(self.call_ns);
        let responses = traffic.outputs.iter().filter(|output| output.label.is_request());
        let waits = |it: &&Message| (it.at_ns - it.start_ns) / WAIT_FACTOR > self.gap_ns.saturating_add(self.call_ns);
        findings.is_standing = self.calls > CALLS_MIN
            && self.misfits < MISFIT_SHARE_MAX * self.calls
            && self.paces.iter().any(Pace::is_even)
            && responses.clone().filter(waits).count() as f32 > WAITING_SHARE_MIN * responses.count() as f32;
        findings.is_prompt =
            self.misfits > 3.0 * MISFIT_SHARE_MAX * self.calls || self.paces.iter().all(Pace::is_random);
        findings
    }

    fn unstick(&mut self, least: usize, findings: &mut Findings) {
        let rounds = if least == self.least_queue.0 { self.least_queue.1 + 1 } else { 1 };
        self.least_queue = (least, rounds % STUCK_ROUNDS);
        let excess = self.unanswered.len().saturating_sub(super::WAITING_MAX as usize);
        let stuck = if rounds == STUCK_ROUNDS && least <= self.unanswered.len() { least } else { 0 }.max(excess);
        findings.taken.extend(self.unanswered.drain(..stuck).map(|arrival| (arrival, arrival.message.at_ns)));
        self.misfits += stuck as f32;
    }
}

fn has_responded(arrival: &Input, call: &Message, window: &Window) -> bool {
    let request = window.span(arrival.message.slot);
    request.id != arrival.span || request.end_ns.is_some_and(|end_ns| end_ns < call.at_ns)
}
