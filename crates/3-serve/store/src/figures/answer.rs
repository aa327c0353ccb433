//! The sorts of answer that users get. Many are no error, and yet tell that a user did not get what was asked for.

use reqpath_records::{Kind, PlacedSpan, Trouble};

/// Roll-ups store it by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Served,
    Redirected,
    /// Nothing has that name, which is also what a scanner is told.
    Absent,
    /// Any other rejection, as for a login or a form.
    Declined,
    /// A failure, "too many", or no answer.
    Other,
}

impl Answer {
    pub const SORTS: usize = Answer::Other as usize + 1;

    /// `None` unless the span is a request whose answer is the first on its way that can be read.
    #[inline]
    pub fn to_user(placed: &PlacedSpan, spans: &[PlacedSpan]) -> Option<Self> {
        let is_read = |placed: &PlacedSpan| placed.span.kind == Kind::Server && !placed.span.is_hidden();
        let upwards = std::iter::successors(Some(placed), |it| spans.get(it.parent? as usize));
        if !is_read(placed) || upwards.skip(1).any(is_read) || !placed.span.is_web() {
            return None;
        }
        // 5 is gRPC's NOT_FOUND.
        Some(match (Trouble::of(&placed.span), placed.span.status) {
            (None, 301..=303 | 307 | 308) => Answer::Redirected,
            (None, _) => Answer::Served,
            (Some(Trouble::Rejected), 5 | 404 | 405) => Answer::Absent,
            (Some(Trouble::Rejected), _) => Answer::Declined,
            (Some(_), _) => Answer::Other,
        })
    }
}
