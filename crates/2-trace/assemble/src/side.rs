//! One side of a call, as the join knows it. Seconds' worth of these wait at each worker, so it is under half of a
//! span.

use reqpath_records::{Endpoint, Exchange, Facts, Instance, Kind, Labels, Member, Name, Span, SpanId};

/// Fields and methods mean what a [`Span`]'s do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Side {
    /// Only a call's.
    pub id: SpanId,
    pub instance: Instance,
    pub labels: Option<Labels>,
    pub method: Name,
    pub start_ns: i64,
    pub end_ns: Option<i64>,
    pub local: Endpoint,
    pub peer: Endpoint,
    pub real_peer: Option<Endpoint>,
    pub seq: u32,
    pub status: u16,
    pub kind: Kind,
    pub error: Option<bool>,
    pub opaque: bool,
    pub pairing: Pairing,
}

/// Whether the other end of a span's connection records it too.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Pairing {
    #[default]
    Usual,
    /// It is only a connection's opening, which the server's program never sees.
    Connect,
    OneSided,
}

impl Pairing {
    pub fn of(span: &Span) -> Self {
        match span.exchange() {
            Exchange::Call => Pairing::Usual,
            Exchange::Connect => Pairing::Connect,
            _ if span.is_one_sided() => Pairing::OneSided,
            _ => Pairing::Usual,
        }
    }
}

impl Side {
    pub fn of(span: &Span) -> Self {
        let &Span { id, instance, method, start_ns, end_ns, local, peer, seq, status, kind, error, opaque, .. } = span;
        let (Facts { labels, real_peer, .. }, pairing) = (span.facts, Pairing::of(span));
        Side {
            id,
            instance,
            labels,
            method,
            start_ns,
            end_ns,
            local,
            peer,
            real_peer,
            seq,
            status,
            kind,
            error,
            opaque,
            pairing,
        }
    }

    /// For the rules that only few sides meet. It has no sizes and no facts.
    pub fn to_span(self) -> Span {
        let Side { id, instance, method, start_ns, end_ns, local, peer, seq, status, kind, error, opaque, .. } = self;
        Span { end_ns, local, peer, seq, status, error, opaque, ..Span::new(id, instance, kind, method, start_ns) }
    }

    #[inline]
    pub fn last_ns(&self) -> i64 {
        self.end_ns.map_or(self.start_ns, |end| end.max(self.start_ns))
    }

    #[inline]
    pub fn failed(&self) -> bool {
        self.error == Some(true)
    }

    #[inline]
    pub fn was_left(&self) -> bool {
        self.failed() && self.to_span().was_left()
    }

    #[inline]
    pub fn went_unanswered(&self) -> bool {
        self.failed() && self.to_span().went_unanswered()
    }

    #[inline]
    pub fn is_one_sided(&self) -> bool {
        self.pairing == Pairing::OneSided
    }

    pub fn member(&self) -> Member {
        Member { instance: self.instance, labels: self.labels }
    }
}
