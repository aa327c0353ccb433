//! From a call to its span at one end.

use reqpath_records::{Endpoint, Instance, Kind, Span, SpanId};
use reqpath_wire::Call;

/// `end` says which end of the connection it is, and `ends` are its own and then its peer's.
pub(crate) fn span_of(call: &Call, instance: Instance, end: Kind, [local, peer]: [Endpoint; 2], first_id: u64) -> Span {
    let id = |number, kind| id_of(number, kind, first_id);
    let kind = call.kind_at(end);
    Span {
        end_ns: call.end_ns.map(|end_ns| end_ns.max(call.start_ns)),
        local,
        peer,
        seq: call.seq,
        status: call.status,
        error: call.error,
        opaque: call.opaque,
        req_bytes: call.req_bytes,
        resp_bytes: call.resp_bytes,
        shares: call.shares.filter(|_| kind == Kind::Client).map(|shared| id(shared.number, shared.kind)),
        facts: call.facts(),
        ..Span::new(id(call.number, kind), instance, kind, call.method, call.start_ns)
    }
}

pub(crate) fn id_of(number: u64, kind: Kind, first_id: u64) -> SpanId {
    SpanId(first_id.wrapping_add(number << 1 | u64::from(kind == Kind::Server)))
}

/// Of the call that has a span with this id.
pub(crate) fn number_of(id: SpanId, first_id: u64) -> u64 {
    id.0.wrapping_sub(first_id) / 2
}
