//! Spans for unit tests.

use reqpath_records::{Endpoint, Instance, Kind, Span, SpanId};

/// Its id is its start.
pub fn span(kind: Kind, start_ns: i64, end_ns: i64) -> Span {
    let endpoint = Endpoint::new([192, 0, 2, 1].into(), 80);
    Span {
        id: SpanId(start_ns as u64),
        ordinal: 0,
        instance: Instance::named("host", "shop", "shop-1"),
        kind,
        method: "GET /".into(),
        start_ns,
        end_ns: Some(end_ns),
        local: endpoint,
        peer: endpoint,
        seq: start_ns as u32,
        status: 200,
        error: Some(false),
        opaque: false,
        req_bytes: 0,
        resp_bytes: 0,
        thread: 0,
        end_thread: 0,
        shares: None,
        facts: Default::default(),
    }
}
