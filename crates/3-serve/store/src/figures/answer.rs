//! The sorts of answer that users get. Many are no error, and yet tell that a user did not get what was asked for.

use reqpath_records::Trouble;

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

    /// Of a request of HTTP or gRPC.
    #[inline]
    pub fn of(trouble: Option<Trouble>, status: u16) -> Self {
        // 5 is gRPC's NOT_FOUND.
        match (trouble, status) {
            (None, 301..=303 | 307 | 308) => Answer::Redirected,
            (None, _) => Answer::Served,
            (Some(Trouble::Rejected), 5 | 404 | 405) => Answer::Absent,
            (Some(Trouble::Rejected), _) => Answer::Declined,
            (Some(_), _) => Answer::Other,
        }
    }
}
