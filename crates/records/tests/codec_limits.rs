//! The stated limits of what agents send, and files as releases wrote them, which are never regenerated.

use bytes::Bytes;
use reqpath_records::*;

const RECORD: &str = r#"{"id":"00000000000004d2","host":"h1","service":"cart","instance":"cart-3","kind":"client",
    "method":"PUT /items","start_ns":1800000000123456789,"end_ns":1800000000131000000,"local":"10.0.0.1:51234",
    "peer":"[fd00::9]:8080","seq":3000000001,"status":503,"error":true,"req_bytes":9,"resp_bytes":700,"thread":41}"#;

fn span() -> Span {
    serde_json::from_str::<Record>(RECORD).unwrap().span
}

fn batch_of(spans: Vec<Span>) -> Batch {
    Batch { spans, ..Batch::empty("h1".into(), 1_800_000_001 * SECOND_NS) }
}

fn shipment_of(numbers: impl Iterator<Item = u64>, body: Bytes) -> Shipment {
    let batches = numbers
        .map(|number| EncodedBatch { number, spans: 1, cut_ns: 5, cut_offset_ns: 0, body: body.clone() })
        .collect();
    let report = StreamReport {
        captured: 9,
        acknowledged: 5,
        in_flight: 1,
        dropped: [("spool_full".into(), 3)].into(),
        unseen: [("unparsed_bytes".into(), 1 << 60)].into(),
        gaps: vec![CaptureGap { from_ns: 1, until_ns: 2 }],
        ended: true,
    };
    Shipment::new("h1".into(), StreamId(77), report, batches)
}

fn refusal(batch: Batch) -> Option<&'static str> {
    Batch::decode(&batch.encode()).err().map(DecodeError::reason)
}

#[test]
fn the_first_formats_still_open() {
    let batch = Batch {
        open: vec![Span { id: SpanId(1), kind: Kind::Server, end_ns: None, error: None, opaque: true, ..span() }],
        addresses: vec![span().local.ip(), span().peer.ip()],
        anchor: Some(ClockAnchor { offset_ns: -40 * MILLISECOND_NS, uncertainty_ns: 300 }),
        lossy: true,
        ..batch_of(vec![span(), Span { id: SpanId(2), ..span() }])
    };
    let ack = Ack {
        next_number: 5,
        received_ns: 6,
        replied_ns: 7,
        owner_url: Some("http://localhost:7700".into()),
        ..Ack::default()
    };
    let shipment = Shipment::decode(&Bytes::from_static(include_bytes!("fixtures/shipment-v1"))).unwrap();
    assert_eq!(Batch::decode(&shipment.batches[0].body), Ok(batch));
    assert_eq!(shipment, shipment_of(4..5, shipment.batches[0].body.clone()));
    assert_eq!(Ack::decode(include_bytes!("fixtures/ack-v1")), Ok(ack));
}

fn assert_opens(fixture: &str, position: Position) {
    let batch = Batch { coverage: Some(Coverage::since(3, 4, Vec::new())), ..batch_of(vec![span()]) };
    let mut shipment = Shipment { position: Some(position), ..shipment_of(4..5, batch.encode()) };
    shipment.batches[0].cut_offset_ns = -2;
    let stored = Shipment::decode(&std::fs::read(format!("tests/fixtures/{fixture}")).unwrap().into()).unwrap();
    assert_eq!(Batch::decode(&stored.batches[0].body), Ok(batch));
    shipment.batches[0].body = stored.batches[0].body.clone();
    assert_eq!(stored, shipment);
}

#[test]
fn shipments_with_sections_still_open() {
    let unsent = Unsent { first_number: 4, at_ns: 6, is_from_disk: false };
    let overtaken = Overtaken { spans: 11, stream: StreamId(76), last_number: 9, parting: None };
    let (run, after) = (StreamId(78), Some(BatchId { number: 3, cut_ns: 4 }));
    assert_opens(
        "shipment-v2",
        Position { run, after, unsent: Some(unsent), overtaken: Some(overtaken), parting: None },
    );

    let unsent = Some(Unsent { is_from_disk: true, ..unsent });
    let overtaken =
        Some(Overtaken { parting: Some(Parting { cut_ns: 10, since_ns: 1, first_unsent: 7 }), ..overtaken });
    let parting = Some(BatchId { number: 9, cut_ns: 10 });
    assert_opens("shipment-v2-parting", Position { run, after, unsent, overtaken, parting });
}

#[test]
fn a_batch_is_taken_at_each_limit_and_refused_past_it() {
    let named = |bytes| batch_of(vec![Span { method: Name::new(&"x".repeat(bytes)), ..span() }]);
    let ending = |end_ns| batch_of(vec![Span { end_ns: Some(end_ns), ..span() }]);
    assert_eq!(refusal(batch_of(vec![span(); BATCH_SPANS_MAX])), None);
    assert_eq!(refusal(batch_of(vec![span(); BATCH_SPANS_MAX + 1])), Some("over_limit"));
    assert_eq!((refusal(named(NAME_BYTES_MAX)), refusal(named(NAME_BYTES_MAX + 1))), (None, Some("over_limit")));
    assert_eq!((refusal(ending(TIME_NS_MAX)), refusal(ending(TIME_NS_MAX + 1))), (None, Some("malformed")));
    assert_eq!(refusal(Batch { host: "h2".into(), ..batch_of(vec![span()]) }), Some("malformed"));
    assert_eq!(Batch::decode(&vec![1; BATCH_BYTES_MAX + 1]).unwrap_err().reason(), "over_limit");
    assert_eq!(Batch::decode(&[4]), Err(DecodeError::UnknownVersion(4)));
}

#[test]
fn a_shipment_is_refused_past_its_limits_or_with_a_gap() {
    let refusal = |shipment: Shipment| Shipment::decode(&shipment.encode()).err().map(DecodeError::reason);
    assert_eq!(refusal(shipment_of(0..SHIPMENT_BATCHES_MAX as u64, Bytes::new())), None);
    assert_eq!(refusal(shipment_of(0..SHIPMENT_BATCHES_MAX as u64 + 1, Bytes::new())), Some("over_limit"));
    assert_eq!(refusal(shipment_of(0..1, vec![0; BATCH_BYTES_MAX].into())), None);
    assert_eq!(refusal(shipment_of(0..1, vec![0; SHIPMENT_BYTES_MAX].into())), Some("over_limit"));
    assert_eq!(refusal(shipment_of([1, 3].into_iter(), Bytes::new())), Some("malformed"));
}
