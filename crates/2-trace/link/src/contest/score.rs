//! Compares the two engines on the same calls, without the truth. Where they agree, neither gains by being bolder.

use reqpath_records::{Fragment, Parentless, Span, SpanId};
use rustc_hash::FxHashMap;

/// The search must gain this share of the calls to be worth its cost: in a crowd, and elsewhere.
const CROWDED_MARGIN: f32 = 0.002;
const MARGIN: f32 = 0.01;
const DEVIATIONS: f32 = 2.0;
/// A search in doubt may still be learning a pattern that the flow lacks. So its doubt counts in its favour, up to this.
const HANDICAP_MAX: f32 = 0.12;
/// Outside a crowd, a link of which the flow is this sure counts as right. A search with a wrong plan can be surer still.
const FIRM_MIN: f32 = 0.75;
/// What a round leaves of the score, as long as that covers this many calls.
const KEPT: f32 = 0.5;
const MEMORY_CALLS: f32 = 1000.0;

/// A call's parent or the lack of one, and the probability of that.
type Answer = (Option<SpanId>, f32);

#[derive(Default)]
pub struct Score {
    /// The calls that only one has decided.
    pending: FxHashMap<SpanId, Answer>,
    /// In the links that have yet to leave, by call and by whether they are the flow's.
    trusts: FxHashMap<(SpanId, bool), f32>,
    pub compared: u64,
    /// Of those: the ones that the search gave a parent.
    pub search_links: u64,
    handicap: f32,
    is_crowded: bool,
    /// Fading sums: of calls, of the flow's lead in expected right links, and of its square.
    calls: f32,
    lead: f32,
    squares: f32,
}

impl Score {
    pub fn note(&mut self, fragments: &[Fragment], trusts: &[(SpanId, f32)], are_flows: bool) {
        self.trusts.extend(trusts.iter().map(|&(call, trust)| ((call, are_flows), trust)));
        for fragment in fragments {
            let mut compare = |call: &Span, (parent, confidence): Answer| {
                let trust = self.trusts.remove(&(call.id, are_flows));
                let answer = (parent, parent.and(trust).unwrap_or(confidence));
                let Some(other) = self.pending.remove(&call.id) else {
                    self.pending.insert(call.id, answer);
                    return 0.0;
                };
                (self.compared, self.calls) = (self.compared + 1, self.calls + 1.0);
                let (flow, search) = if are_flows { (answer, other) } else { (other, answer) };
                self.search_links += u64::from(search.0.is_some());
                let of_flow = if flow.1 > FIRM_MIN && !self.is_crowded { 1.0 } else { flow.1 - self.handicap };
                f32::from(flow.0 != search.0) * (of_flow - search.1)
            };
            // A request's links are right or wrong together, so they count as one draw.
            let lead: f32 = match fragment {
                Fragment::Request { request, calls, .. } => {
                    calls.iter().map(|call| compare(&call.span, (Some(request.id), call.inference.confidence))).sum()
                }
                Fragment::Detached { call, cause, .. } => {
                    compare(&call.span, (Some(*cause), call.inference.confidence))
                }
                // A step that an engine has failed to learn looks just like background work to it.
                Fragment::Lone { call, why } => compare(call, (None, 0.5 * f32::from(*why == Parentless::Background))),
                Fragment::Unmatched { .. } => 0.0,
            };
            (self.lead, self.squares) = (self.lead + lead, self.squares + lead * lead);
        }
    }

    /// In expected right links for each call, with the margin counted for the flow.
    pub fn lead_of(&self, is_flow: bool) -> f32 {
        let margin = if self.is_crowded { CROWDED_MARGIN } else { MARGIN };
        (self.lead / self.calls.max(1.0) + margin) * if is_flow { 1.0 } else { -1.0 }
    }

    /// The lead that chance may give.
    pub fn noise(&self) -> f32 {
        DEVIATIONS * self.squares.sqrt() / self.calls.max(1.0)
    }

    /// Even without the margin.
    pub fn is_flow_better(&self) -> bool {
        self.lead > DEVIATIONS * self.squares.sqrt()
    }

    pub fn begin_round(&mut self, search_accuracy: f32, is_crowded: bool) {
        (self.handicap, self.is_crowded) = (HANDICAP_MAX.min(1.0 - search_accuracy), is_crowded);
        let kept = (MEMORY_CALLS / self.calls).clamp(KEPT, 1.0);
        (self.calls, self.lead, self.squares) = (kept * self.calls, kept * self.lead, kept * kept * self.squares);
    }
}
