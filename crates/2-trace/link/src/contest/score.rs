//! Compares two engines on the same calls. Where they agree, neither gains by being bolder.

use reqpath_records::{Fragment, Parentless, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::share::Share;

/// Fewer calls say nothing of an engine.
pub const CALLS_MIN: u64 = 100;
/// What a round leaves of the score, as long as that covers this many calls.
const KEPT: f32 = 0.5;
const MEMORY_CALLS: f32 = 1000.0;

/// A call's parent or the lack of one, and the probability of that.
type Answer = (Option<SpanId>, f32);

#[derive(Default)]
pub struct Score {
    /// The calls that only one has decided.
    pending: FxHashMap<SpanId, Answer>,
    pub compared: u64,
    pub handicap: f32,
    /// Fading sums: of calls, of the flow's lead in expected right links, and of its square.
    pub calls: f32,
    pub lead: f32,
    pub squares: f32,
    /// Of the recent calls: those on which the two differ.
    pub disputed: Share,
}

impl Score {
    pub fn note(&mut self, fragments: &[Fragment], are_flows: bool) {
        for fragment in fragments {
            let mut compare = |call: &Span, answer: Answer| {
                let Some(other) = self.pending.remove(&call.id) else {
                    self.pending.insert(call.id, answer);
                    return 0.0;
                };
                (self.compared, self.calls) = (self.compared + 1, self.calls + 1.0);
                let (flow, search) = if are_flows { (answer, other) } else { (other, answer) };
                self.disputed.add_fading(1.0, (flow.0 != search.0).into(), MEMORY_CALLS);
                f32::from(flow.0 != search.0) * (flow.1 - self.handicap - search.1)
            };
            // A request's links are right or wrong together, so they count as one draw.
            let lead: f32 = match fragment {
                Fragment::Request { request, calls, .. } => {
                    calls.iter().map(|call| compare(&call.span, (Some(request.id), call.confidence.get()))).sum()
                }
                Fragment::Detached { call, cause, .. } => compare(&call.span, (Some(*cause), call.confidence.get())),
                // A step that an engine has failed to learn looks just like background work to it.
                Fragment::Lone { call, why } => compare(call, (None, 0.5 * f32::from(*why == Parentless::Background))),
                Fragment::Unmatched { .. } => 0.0,
            };
            (self.lead, self.squares) = (self.lead + lead, self.squares + lead * lead);
        }
    }

    pub fn fade(&mut self) {
        let kept = (MEMORY_CALLS / self.calls).clamp(KEPT, 1.0);
        (self.calls, self.lead, self.squares) = (kept * self.calls, kept * self.lead, kept * kept * self.squares);
    }
}
