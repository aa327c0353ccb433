//! An export begins among the old traces that retention has spared, and the time from which all are kept moves on while
//! it reads them. That only shortens it, and leaves no gap in it.

use reqpath_records::Trace;
use reqpath_store::{ExportPage, TraceSummary, outlasts};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Beginning {
    pub is_among_old: bool,
    /// The export is known, and was said, to be partial before this stamp.
    whole_from_ns: Option<i64>,
    /// The stamp of the last trace so far.
    pub reached_ns: Option<i64>,
}

impl Beginning {
    pub const START: Beginning = Beginning { is_among_old: true, whole_from_ns: None, reached_ns: None };

    pub fn follow(&mut self, page: &ExportPage) {
        self.whole_from_ns = self.whole_from_ns.max(page.removed_before_ns);
        self.reached_ns = page.traces.last().and_then(|last| last.sealed_ns).or(self.reached_ns);
        let may_be_old = |trace: &Trace| {
            trace.sealed_ns.is_some_and(|sealed_ns| Some(sealed_ns) < self.whole_from_ns)
                || outlasts(&TraceSummary::of(trace))
        };
        self.is_among_old &= !page.caught_up && page.traces.iter().all(may_be_old);
    }
}
