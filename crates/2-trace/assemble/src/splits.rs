//! The times whose traces are split, since their spans did not fit in memory.
//!
//! A span that touches such a period waits for nobody, and one that lies within it is forgotten once it has its verdict.
//! The two sides of a call overlap, so whichever comes later touches the period too, and denies nothing.

use std::ops::Range;

use reqpath_records::REQUEST_NS_MAX;

use crate::fleet::MARGIN_NS;

/// In cluster time, and in order.
#[derive(Clone, Default)]
pub(crate) struct Splits {
    periods_ns: Vec<Range<i64>>,
    pub changes: u64,
}

impl Splits {
    pub fn replace(&mut self, periods_ns: Vec<Range<i64>>) {
        self.changes += u64::from(periods_ns != self.periods_ns);
        self.periods_ns = periods_ns;
    }

    /// A cheap test for the spans of a fragment that ended then.
    #[inline]
    pub fn are_near(&self, fragment_end_ns: i64) -> bool {
        self.periods_ns.last().is_some_and(|last| fragment_end_ns < last.end.saturating_add(2 * REQUEST_NS_MAX))
    }

    pub fn touch(&self, (from_ns, until_ns): (i64, i64)) -> bool {
        self.periods_ns.iter().any(|it| it.start <= until_ns && from_ns < it.end)
    }

    pub fn contain(&self, (from_ns, until_ns): (i64, i64)) -> bool {
        let (from_ns, until_ns) = (from_ns.saturating_sub(MARGIN_NS), until_ns.saturating_add(MARGIN_NS));
        self.periods_ns.iter().any(|it| it.start <= from_ns && until_ns < it.end)
    }
}
