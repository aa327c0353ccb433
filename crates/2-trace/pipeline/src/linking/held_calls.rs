//! When the spans began that are past their time: calls that a host's matcher holds in doubt, and traces that are sealed
//! and cannot be read yet. Answers about those times may lack traces.

use reqpath_records::{CaptureGap, ClockAnchor, FINAL_WITHIN_NS, SECOND_NS, Span};

/// From the last step that held a call until its trace can be read.
const SEALING_NS: i64 = 3 * SECOND_NS;

/// For the last steps that held any: their period in cluster time, and when it was last held.
#[derive(Default)]
pub(crate) struct HeldCalls(Vec<(CaptureGap, i64)>);

impl HeldCalls {
    pub(crate) fn period<'a>(calls: impl Iterator<Item = &'a Span>, anchor: Option<ClockAnchor>) -> Option<CaptureGap> {
        let (offset_ns, error_ns) = anchor.map_or((0, 0), |it| (it.offset_ns, it.uncertainty_ns));
        let error_ns = error_ns.saturating_add(ClockAnchor::STEP_NS_MIN);
        let around =
            |ns: i64| CaptureGap { from_ns: ns.saturating_sub(error_ns), until_ns: ns.saturating_add(error_ns) };
        calls.map(|call| around(call.start_ns.saturating_sub(offset_ns))).reduce(union)
    }

    /// The lag stops counting a trace at its commit, and it can be read only once it is stamped.
    pub fn note_sealed(&mut self, start_ns: i64, now_ns: i64) {
        let period = CaptureGap { from_ns: start_ns.saturating_sub(1), until_ns: start_ns.saturating_add(1) };
        match self.0.last_mut().filter(|last| last.1 == now_ns) {
            Some(last) => last.0 = union(last.0, period),
            None => self.note(Some(period), now_ns),
        }
    }

    /// Whether a trace that is being sealed may be overdue before it can be read.
    pub fn is_nearly_due(root_end_ns: i64, now_ns: i64) -> bool {
        now_ns.saturating_sub(root_end_ns) > FINAL_WITHIN_NS - SEALING_NS / 2
    }

    pub(crate) fn note(&mut self, period: Option<CaptureGap>, now_ns: i64) {
        self.0.retain(|&(known, held_ns)| Some(known) != period && now_ns < held_ns + SEALING_NS);
        self.0.extend(period.map(|period| (period, now_ns)));
    }

    pub fn at(&self, now_ns: i64) -> Option<CaptureGap> {
        self.0.iter().filter(|it| now_ns < it.1 + SEALING_NS).map(|it| it.0).reduce(union)
    }
}

pub(super) fn union(one: CaptureGap, other: CaptureGap) -> CaptureGap {
    CaptureGap { from_ns: one.from_ns.min(other.from_ns), until_ns: one.until_ns.max(other.until_ns) }
}
