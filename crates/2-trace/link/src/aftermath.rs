//! The seconds after a gap in a host's capture, in which requests that were never seen still make calls.

use std::ops::Range;

use reqpath_records::{Fragment, Name, Parentless, SECOND_NS};
use rustc_hash::FxHashSet;

/// Most requests have made their calls by then.
const LASTING_NS: i64 = 3 * SECOND_NS;
/// Calls wait about this long for their verdict, so the aftermaths of gaps that are closer are joined.
const REMEMBERED_NS: i64 = 10 * SECOND_NS;

#[derive(Default)]
pub(crate) struct Aftermath {
    /// On the host's clock.
    period_ns: Range<i64>,
    /// The services and methods of the calls that were background work at other times.
    background: FxHashSet<[Name; 2]>,
}

impl Aftermath {
    pub fn note_gap(&mut self, from_ns: i64, until_ns: i64) {
        let Range { start, end } = self.period_ns;
        let goes_on = start < end && (start..end.saturating_add(REMEMBERED_NS)).contains(&from_ns);
        self.period_ns = if goes_on { start } else { from_ns }..until_ns.saturating_add(LASTING_NS);
    }

    /// Takes no call of that period for background work, unless others like it have been.
    pub fn review(&mut self, fragments: &mut [Fragment]) {
        for fragment in fragments {
            let Fragment::Lone { call, why: why @ Parentless::Background } = fragment else { continue };
            let kind = [call.instance.service(), call.method];
            if !self.period_ns.contains(&call.start_ns) {
                self.background.insert(kind);
            } else if !call.is_blind_mark() && !self.background.contains(&kind) {
                *why = Parentless::NotFound;
            }
        }
    }
}
