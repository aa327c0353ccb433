//! Which captured request an SDK's span goes under.

use reqpath_otlp::fit::Captured;
use reqpath_otlp::parentage::Parentage;
use reqpath_otlp::placement::place;
use reqpath_otlp::proto::resource::v1::Resource;
use reqpath_otlp::proto::trace::v1 as otlp;
use reqpath_otlp::proto::trace::v1::span::SpanKind;
use reqpath_otlp::sdk::SdkSpan;
use reqpath_otlp::text;
use reqpath_records::{Kind, MILLISECOND_NS, Record, Span, SpanId, TraceContext, TraceId};

fn captured(start_ms: i64, end_ms: i64, port: u16) -> Span {
    let [start_ns, end_ns] = [start_ms, end_ms].map(|ms| ms * MILLISECOND_NS);
    let record = format!(
        r#"{{"id":"0000000000000001","host":"h","service":"web","instance":"i","kind":"server","method":"GET /","seq":1,
        "start_ns":{start_ns},"end_ns":{end_ns},"local":"10.0.0.1:80","peer":"10.0.0.2:{port}","status":200,"error":false}}"#
    );
    serde_json::from_str::<Record>(&record).unwrap().span
}

/// It lasts from 101 to 109 ms.
fn sent(kind: SpanKind, id: u64, parent: u64, port: Option<u16>) -> SdkSpan {
    let span = otlp::Span {
        trace_id: 7_u128.to_be_bytes().into(),
        span_id: id.to_be_bytes().into(),
        parent_span_id: parent.to_be_bytes().into(),
        kind: kind.into(),
        start_time_unix_nano: 101_000_000,
        end_time_unix_nano: 109_000_000,
        attributes: Vec::from_iter(port.map(|port| text("network.peer.port", port.to_string()))),
        ..Default::default()
    };
    let resource = Resource { attributes: vec![text("service.name", "web")], ..Default::default() };
    SdkSpan { resource: resource.into(), scope: Default::default(), span }
}

fn request_of(parent: u64, port: Option<u16>, captured: &[Span]) -> Option<usize> {
    place(&[sent(SpanKind::Server, 1, parent, port)], &Captured::all_of(captured.iter()))[0].request.map(|it| it.0)
}

#[test]
fn a_header_decides_whatever_the_times_unless_the_port_differs_too() {
    let mut with_header = captured(900, 950, 1);
    with_header.facts.trace_context = TraceContext::new(Some(TraceId(7)), Some(SpanId(5)));
    let both = [captured(100, 110, 1), with_header];
    assert_eq!([5, 6].map(|parent| request_of(parent, Some(1), &both)), [Some(1), Some(0)]);
    assert_eq!([request_of(5, None, &both), request_of(5, Some(2), &both)], [Some(1), None]);
    assert_eq!([0, 6].map(|parent| request_of(parent, None, &both)), [Some(0), None]);
    assert_eq!(request_of(6, Some(1), &[Span { facts: both[1].facts, ..both[0] }]), None);
}

#[test]
fn without_a_header_one_request_must_stand_out() {
    let side_by_side = [captured(100, 110, 1), captured(100, 110, 2)];
    assert_eq!([Some(2), Some(3), None].map(|port| request_of(0, port, &side_by_side)), [Some(1), None, None]);
    let in_turn = [captured(80, 90, 1), captured(100, 110, 1), captured(111, 120, 1)];
    assert_eq!([Some(1), None].map(|port| request_of(0, port, &in_turn)), [Some(1); 2]);
}

#[test]
fn every_span_is_placed_once_even_in_a_cycle() {
    let inner = |id, parent| sent(SpanKind::Internal, id, parent, None);
    let spans = [inner(3, 2), sent(SpanKind::Server, 1, 0, None), inner(2, 1), inner(8, 9), inner(9, 8)];
    let placed = place(&spans, &Captured::all_of([captured(100, 110, 1)].iter()));
    let placed = placed.into_iter().map(|it| (it.span, it.request.map(|it| it.0), it.depth));
    assert_eq!(Vec::from_iter(placed), [(1, Some(0), 0), (2, Some(0), 1), (0, Some(0), 2), (3, None, 0), (4, None, 1)]);
}

#[test]
fn an_sdks_parents_confirm_or_refute_a_link_but_say_nothing_of_a_proxy() {
    let (serving, calling) = (SpanKind::Server, SpanKind::Client);
    let spans = [(serving, 1, 0, Some(1)), (SpanKind::Internal, 2, 1, None), (calling, 3, 2, None)]
        .into_iter()
        .chain([(serving, 4, 0, Some(9)), (calling, 5, 4, None), (calling, 6, 99, None)]);
    let spans = Vec::from_iter(spans.map(|(kind, id, parent, port)| sent(kind, id, parent, port)));
    let request_and_proxy = [1, 2].map(|port| captured(100, 110, port));
    let requests = Captured::all_of(request_and_proxy.iter());
    let parentage = Parentage::new(&spans, &requests, &place(&spans, &requests));
    let made = |at, id| {
        let mut call = Span { kind: Kind::Client, ..captured(102, 108, 80) };
        call.facts.trace_context = TraceContext::new(Some(TraceId(7)), Some(SpanId(id)));
        parentage.made(at, &call)
    };
    assert_eq!([made(0, 3), made(0, 5)], [Some(true), Some(false)]);
    // The span's parent has not come yet, the span itself has not, and the request has no SDK.
    assert_eq!([made(0, 6), made(0, 8), made(1, 3)], [None; 3]);
}
