//! Paces the batches that arrive behind the horizon, as a whole backlog does after agents were cut off from a sound
//! cluster. All are due at once, so the horizon cannot pace them.
//!
//! They are linked in order of their cuts, so that the parts of a trace meet, and leave memory. A seat whose spans
//! pile up all the same waits for the others. If all wait, deadlines must run, so a waiting seat lets the horizon go.

use reqpath_records::SECOND_NS;

use super::work::Moment;
use crate::books::{Book, Books};

/// How far one host's backlog may be linked ahead of another's.
const LEAD_NS_MAX: i64 = 5 * SECOND_NS;
/// A live stream's spans wait this long too, so these are not counted as piling up.
const USUAL_WAIT_NS: i64 = 10 * SECOND_NS;
const PILED_SPANS_MAX: u64 = 200_000;
/// How far a waiting seat's horizon leads the slowest seat's.
const WAITING_LEAD_NS: i64 = SECOND_NS;

impl Book {
    /// When its next batch was cut, if that is overdue.
    pub(super) fn overdue_since_ns(&self) -> Option<i64> {
        self.unlinked.front().filter(|batch| batch.is_overdue()).map(|batch| batch.cut_ns)
    }

    fn piled_spans(&self) -> u64 {
        let next_ns = self.unlinked.front().map_or(i64::MAX, |next| next.cut_ns).saturating_sub(USUAL_WAIT_NS);
        let old = self.linked.iter().filter(|batch| batch.is_overdue() && batch.cut_ns < next_ns);
        old.map(|batch| self.sealed.count_missing(batch.ordinals.clone())).sum()
    }
}

/// The latest cut of an overdue batch that may be linked now.
pub(super) fn pace(books: &mut Books, now: Moment) -> i64 {
    let keeping_up = books.hosts.values().filter(|book| !book.work.is_greedy && !book.work.is_failing());
    let Some(oldest_ns) = keeping_up.filter_map(Book::overdue_since_ns).min() else { return i64::MAX };
    if books.hosts.values().map(Book::piled_spans).sum::<u64>() <= PILED_SPANS_MAX {
        return oldest_ns.saturating_add(LEAD_NS_MAX);
    }
    for book in books.hosts.values_mut().filter(|book| book.overdue_since_ns().is_some()) {
        book.work.put_off_until_ns = now.shipped_ns.min(now.slowest_ns + WAITING_LEAD_NS);
    }
    i64::MIN
}
