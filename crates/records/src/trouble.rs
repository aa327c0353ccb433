//! What went wrong with a span, in terms that all protocols share.

use serde::{Deserialize, Serialize};

use crate::{Exchange, MILLISECOND_NS, Outcome, Protocol, Span, Unproven};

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
    /// Any of those, on a span whose agent cannot vouch for its end or outcome. Only [`Trouble::proven`] gives it.
    Unproven,
}

impl Trouble {
    /// `None` for a success, and for an outcome that is hidden.
    #[inline]
    pub fn of(span: &Span) -> Option<Self> {
        let is_ok = span.facts.outcome.map_or(matches!(span.status, 0 | 100..400), |it| it == Outcome::Ok);
        let is_plain = is_ok && span.error == Some(false) && span.end_ns.is_some();
        if is_plain { None } else { Self::of_unusual(span) }
    }

    /// As roll-ups count it, so that a verdict can tell what an agent saw from what it only supposed.
    #[inline]
    pub fn proven(span: &Span) -> Option<Self> {
        let is_unproven = || span.facts.unproven.intersects(Unproven::END | Unproven::OUTCOME);
        Self::of(span).map(|trouble| if is_unproven() { Trouble::Unproven } else { trouble })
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
            Trouble::Unproven => "unproven",
        }
    }

    fn of_unusual(span: &Span) -> Option<Self> {
        let is_quick = span.end_ns.is_some_and(|end_ns| end_ns.saturating_sub(span.start_ns) < REFUSED_WITHIN_NS);
        Some(match span.outcome() {
            Some(Outcome::GaveUp) if span.exchange() == Exchange::Connect && is_quick => Trouble::Refused,
            Some(Outcome::GaveUp) if span.exchange() == Exchange::Connect => Trouble::Unreachable,
            Some(Outcome::GaveUp) => Trouble::GaveUp,
            Some(Outcome::Refused) => Trouble::Refused,
            Some(Outcome::Unreachable) => Trouble::Unreachable,
            Some(Outcome::Reset | Outcome::Closed) => Trouble::Dropped,
            Some(Outcome::Throttled) => Trouble::Throttled,
            Some(Outcome::Rejected) => Trouble::Rejected,
            Some(Outcome::Error) => Trouble::Error,
            _ if span.failed() => Trouble::Error,
            _ if span.end_ns.is_none() => Trouble::NoEnd,
            // A consumer owes its broker no answer.
            None if span.exchange() == Exchange::Process => return None,
            None if span.req_bytes > 0 && span.resp_bytes == 0 && !span.awaits_no_answer() => Trouble::GaveUp,
            _ => return None,
        })
    }
}

impl Span {
    /// Whether it ended, and nothing says how: it was encrypted, or in a protocol that cannot be read.
    #[inline]
    pub fn is_hidden(&self) -> bool {
        self.error.is_none() && self.end_ns.is_some() && !self.awaits_no_answer()
    }

    /// Such a message has no outcome, and its sender knows of none either.
    fn awaits_no_answer(&self) -> bool {
        matches!(self.exchange(), Exchange::Send | Exchange::OneWay) && self.is_one_sided()
    }

    /// Whether its status is HTTP's or gRPC's. In a record that states no protocol, only those have a path.
    pub fn is_web(&self) -> bool {
        use Protocol::*;
        self.facts
            .protocol
            .map_or_else(|| self.method.as_str().contains('/'), |it| matches!(it, Http1 | Http2 | Grpc | Fastcgi))
    }
}
