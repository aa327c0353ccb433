//! What went wrong with a span, in terms that all protocols share.

use reqpath_records::{Breakdown, MILLISECOND_NS, Span};
use serde::{Deserialize, Serialize};

/// Older agents do not say why a connect failed. A refusal takes one round trip, and a lost SYN a second.
const REFUSED_WITHIN_NS: i64 = 500 * MILLISECOND_NS;

/// Roll-ups store it by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trouble {
    /// The callee answered that it had failed.
    Error,
    /// The callee answered that the question was wrong, which callers often expect.
    Rejected,
    /// The callee answered that it is asked too much.
    Throttled,
    /// Nothing listens at the address.
    Refused,
    /// An attempt to connect was never answered.
    Unreachable,
    /// The callee's end dropped the connection.
    Dropped,
    /// The caller, or a proxy, stopped waiting.
    GaveUp,
    NoEnd,
}

impl Trouble {
    /// `None` for a success, and for an outcome that is hidden.
    #[inline]
    pub fn of(span: &Span) -> Option<Self> {
        let is_plain = matches!(span.status, 0 | 100..400) && span.error == Some(false) && span.end_ns.is_some();
        if is_plain { None } else { Self::of_unusual(span) }
    }

    pub fn code(self) -> &'static str {
        match self {
            Trouble::Error => "error",
            Trouble::Rejected => "rejected",
            Trouble::Throttled => "throttled",
            Trouble::Refused => "refused",
            Trouble::Unreachable => "unreachable",
            Trouble::Dropped => "dropped",
            Trouble::GaveUp => "gave_up",
            Trouble::NoEnd => "no_end",
        }
    }

    /// Statuses up to 16 are gRPC's.
    fn of_unusual(span: &Span) -> Option<Self> {
        Some(match (Breakdown::of(span.status), span.status) {
            (Some(Breakdown::Refused), _) => Trouble::Refused,
            (Some(Breakdown::TimedOut), _) => Trouble::Unreachable,
            (Some(Breakdown::Reset | Breakdown::Closed), _) => Trouble::Dropped,
            (_, 8 | 429) => Trouble::Throttled,
            (_, 1 | 4 | 408 | 499 | 504) => return span.failed().then_some(Trouble::GaveUp),
            (_, 3 | 5..=11 | 16 | 400..500) => Trouble::Rejected,
            _ if is_hidden(span) && span.req_bytes > 0 && span.resp_bytes == 0 => Trouble::GaveUp,
            _ if !span.failed() => return span.end_ns.is_none().then_some(Trouble::NoEnd),
            (_, 0) if span.method.as_str() == "connect" => match span.end_ns {
                Some(end_ns) if end_ns.saturating_sub(span.start_ns) < REFUSED_WITHIN_NS => Trouble::Refused,
                _ => Trouble::Unreachable,
            },
            (_, 0) if span.resp_bytes == 0 => Trouble::GaveUp,
            _ => Trouble::Error,
        })
    }
}

/// Whether the span ended, and nothing says how: it was encrypted, or in a protocol that cannot be read.
#[inline]
pub fn is_hidden(span: &Span) -> bool {
    span.error.is_none() && span.end_ns.is_some()
}
