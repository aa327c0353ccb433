//! What keeps a caller from being surely blamed for its circuit breaker: the failures while that is open, and the calls that
//! come back when it closes.

use super::{Complaint, Inquiry};
use crate::change::Contrast;
use crate::culprit::SURE_FROM;
use crate::evidence::Edge;
use crate::flow::{FAILED, Series};
use crate::scale::*;
use crate::{Fault, Steps};

/// Of the tail: calls of a second or more.
pub(super) const STALL_CLASS: usize = 3;
/// A breaker closes only some time after its callee has recovered, and its trials get good answers meanwhile.
const STAYS_OPEN_STEPS: usize = 2;

impl<'a> Inquiry<'a> {
    /// What may be wrong with a callee, if its caller's failures lack calls to it that were usual at any earlier time.
    ///
    /// A breaker or a bulkhead can hold them back on very little: one failed call, calls that are not yet overdue, or trouble
    /// from before the baseline. So the lack of a sign clears no callee, and it takes a proof.
    pub(super) fn may_be_cut_off(&self, edge: &'a Edge, complaint: Complaint) -> Option<Fault> {
        let Complaint::Failures(failures) = complaint else { return None };
        let (calls, load, hot) = (self.calls(edge), self.load_of(edge.caller), self.contrast.hot);
        let lost = |series: &Series| (-series.per(|it| it.spans, &load).change(self.contrast).excess()).max(0.0);
        if calls.series.iter().map(lost).sum::<f64>() >= (1.0 - SURE_FROM) * failures
            && let Some(fault) = self.trouble_since_onset(edge)
        {
            return Some(fault);
        }
        let (made, earlier) = (calls.per(|it| it.spans, &load), self.evidence.timeline.all().before(hot.first()?));
        let baselines = earlier.iter().map(|last| earlier.before(last + 1)).chain([self.contrast.calm]);
        let lost = baselines.map(|calm| made.change(Contrast { hot, calm }).loss()).fold(0.0, f64::max);
        let own = self.failures_in(edge.caller, &["own_error"]).min(failures);
        // In its first seconds the fall is within chance, but it matches the failures.
        let are_as_many = own > 0.0 && -made.change(self.contrast).excess() >= SURE_FROM * own;
        let are_lacking = are_as_many || lost > (1.0 - SURE_FROM) * own;
        (are_lacking && !self.is_unhindered(edge, failures)).then_some(Fault::Gone)
    }

    fn trouble_since_onset(&self, edge: &'a Edge) -> Option<Fault> {
        let (onset, calls) = (self.contrast.since_onset(), self.calls(edge));
        let failing = onset.hot.filter(|step| calls.at(step).troubled(&FAILED).spans > 0.0);
        let well_after = |last: usize| calls.over(onset.hot.after(last + STAYS_OPEN_STEPS)).well();
        let is_mended = failing.last().is_none_or(|last| well_after(last) >= SEVERAL);
        let has_stalled = calls.stalls(STALL_CLASS).rise(onset).gain() > 0.0 || self.delay(calls).factor() >= FAR;
        match self.way_of_failing(edge).filter(|_| !is_mended && !calls.were_passed(failing)) {
            Some(lead) => Some(lead.fault),
            None if self.hanging(calls) > 0.0 => Some(Fault::Hangs),
            None => has_stalled.then_some(Fault::Slow),
        }
    }

    /// Whether an edge's calls have only come back after its callee's trouble, as when a breaker closes.
    pub fn have_come_back(&self, edge: &Edge) -> bool {
        let (flow, Contrast { hot, calm }) = (&edge.flow, self.contrast);
        let (recent, onset) = (self.evidence.timeline.recent(), hot.first().unwrap_or(0));
        let trouble = |steps: Steps| {
            let calls = flow.over(steps);
            calls.troubled(&FAILED).spans + calls.in_tail(STALL_CLASS)
        };
        // If the trouble fills the baseline, only a breaker's few trials are left there, or none at all.
        let is_down = |step| flow.at(step).well() == 0.0 || flow.at(step).in_tail(STALL_CLASS) == flow.at(step).spans;
        let (down, usual) = ((recent | calm).before(onset).filter(is_down), flow.over(calm).spans);
        let was_down = trouble(down) > 0.0 && !(down & calm).is_empty() && usual < SOME * flow.over(hot).spans;
        if was_down || trouble(calm) > HALF * usual {
            return true;
        }
        let (earlier, calls) = (recent.before(onset), flow.per(|it| it.spans, &self.load_of(edge.caller)));
        let as_many = earlier.filter(|step| NUDGED * calls.at(step).rate() >= calls.over(hot).rate());
        // A baseline may hold a breaker's gap, whose cause is out of view.
        let long_before = self.evidence.timeline.distant.iter().map(|step| calls.at(step).rate()).fold(0.0, f64::max);
        calm.iter().any(|step| calls.at(step).rate() < SOME * long_before)
            && NUDGED * long_before >= calls.over(hot).rate()
            || as_many
                .first()
                .filter(|_| as_many.has_neighbours())
                .is_some_and(|first| trouble(earlier.after(first)) > 0.0)
    }
}
