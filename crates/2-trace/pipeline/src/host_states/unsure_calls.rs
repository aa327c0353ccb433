//! The unsealed calls whose links are unsure. One can wait for long in the tree of an open request. If its worker is lost
//! meanwhile, it is linked again, and may become a trace of its own that is long overdue. So from the time at which that
//! trace would be due, answers about the call's time say that they may lack traces.
//!
//! They are saved with the host's state, since a fragment stays with its lender when its host moves.

use std::collections::BTreeMap;

use reqpath_records::{CaptureGap, Fragment, Linked, SECOND_NS};
use serde::{Deserialize, Serialize};

use crate::linking::held_calls::HeldCalls;
use crate::ordinals::Ordinals;

/// As for the calls that a matcher still holds.
const SURE_MIN: f32 = 0.9;
/// A trace's date comes of corrected clocks, and a call's here of its agent's anchor alone.
const DATING_NS: i64 = SECOND_NS;

/// Their ordinals, by the second of cluster time in which they began.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UnsureCalls(BTreeMap<i64, Vec<u64>>);

impl UnsureCalls {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, Linked { fragments, progress, .. }: &Linked) {
        let offset_ns = progress.anchor.map_or(0, |anchor| anchor.offset_ns);
        for fragment in fragments {
            let Fragment::Request { calls, .. } = fragment else { continue };
            for call in calls.iter().filter(|call| call.confidence.get() < SURE_MIN) {
                let second = call.span.start_ns.saturating_sub(offset_ns).div_euclid(SECOND_NS);
                self.0.entry(second).or_default().push(call.span.ordinal);
            }
        }
    }

    /// When those began whose own traces would be due, or about to be.
    pub fn overdue(&self, sealed: &Ordinals, now_ns: i64) -> Option<CaptureGap> {
        let all = self.0.iter().map(|(second, ordinals)| (second.saturating_mul(SECOND_NS), ordinals));
        let due = all.take_while(|&(from_ns, _)| HeldCalls::is_nearly_due(from_ns, now_ns));
        let mut waiting = due.filter(|(_, ordinals)| ordinals.iter().any(|&it| !sealed.contains(it))).map(|it| it.0);
        let first_ns = waiting.next()?;
        let until_ns = waiting.last().unwrap_or(first_ns).saturating_add(SECOND_NS + DATING_NS);
        Some(CaptureGap { from_ns: first_ns.saturating_sub(DATING_NS), until_ns })
    }

    pub(super) fn forget(&mut self, sealed: &Ordinals) {
        self.0.retain(|_, ordinals| {
            ordinals.retain(|&ordinal| !sealed.contains(ordinal));
            !ordinals.is_empty()
        });
    }
}
