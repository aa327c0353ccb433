//! Notices from packets alone that an answer came after its client had left.
//!
//! A FIN waits behind bytes that are stuck, and an attempt to connect has none. But the client's host meets an answer
//! to a closed socket with a reset that acknowledges nothing (RFC 9293, 3.10.7.1, and RFC 1122, 4.2.2.13).

use reqpath_records::{Breakdown, Exchange, Span, SpanId};

use crate::packet::Segment;

/// The reset follows within microseconds, so its span is among the last.
const LATEST_SPANS: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stall {
    /// The server took long to read a large request. A client that wants no answer leaves the same packets then.
    Unread,
    /// The request, or the SYN, had to be sent again.
    Unheard,
}

#[derive(Default)]
pub(crate) struct LateAnswer {
    /// Looks at it know better whether its client has left during a cut.
    pub is_socket_in_view: bool,
    stall: Option<Stall>,
    /// The stalled call has just been answered, and the client's host has said nothing since.
    answered: Option<(SpanId, Stall)>,
}

impl LateAnswer {
    pub fn see_request(&mut self, is_overdue: bool, is_repeat: bool, is_large: bool) {
        let stall =
            if is_repeat && !self.is_socket_in_view { Some(Stall::Unheard) } else { is_large.then_some(Stall::Unread) };
        self.stall = self.stall.max(stall.filter(|_| is_overdue));
    }

    /// For a client's span that has ended.
    pub fn see_span(&mut self, span: &Span) {
        let is_connect = span.req_bytes == 0 && span.exchange() == Exchange::Connect;
        let stall = self.stall.take().or(is_connect.then_some(Stall::Unheard));
        self.answered = stall.filter(|_| !span.failed()).map(|stall| (span.id, stall));
    }

    /// Takes the answer from the span if this packet shows that the client never had it. When it left stays unknown.
    pub fn see_client<'a>(&mut self, segment: &Segment, ended: &'a mut [Span]) -> Option<&'a Span> {
        let (id, stall) = self.answered.take_if(|_| !segment.fin && !segment.syn)?;
        (segment.reset && segment.ack.is_none()).then_some(())?;
        let span = ended.iter_mut().rev().take(LATEST_SPANS).find(|span| span.id == id)?;
        let status = if span.exchange() == Exchange::Connect { Breakdown::TimedOut.status() } else { 0 };
        let error = (stall == Stall::Unheard && !span.opaque).then_some(true);
        *span = Span { end_ns: span.end_ns, status, error, ..span.reopened() };
        Some(span)
    }
}
