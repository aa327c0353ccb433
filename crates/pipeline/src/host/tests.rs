use reqpath_records::{Endpoint, Instance, Kind};

use super::*;

const START_NS: i64 = 1_800_000_000 * SECOND_NS;
const BATCH_NS: i64 = 250 * MILLISECOND_NS;
const BATCHES: u64 = 12;

/// Each batch ends one call, which began with the first and was given up. Its id is its ordinal.
fn call(ordinal: u64) -> Span {
    let endpoint = |port| Endpoint::new([192, 0, 2, 1].into(), port);
    Span {
        id: SpanId(ordinal),
        ordinal,
        instance: Instance::named("host", "shop", "shop-1"),
        kind: Kind::Client,
        method: "GET /".into(),
        start_ns: START_NS,
        end_ns: Some(START_NS + ordinal as i64 * BATCH_NS + 1),
        local: endpoint(1000 + ordinal as u16),
        peer: endpoint(80),
        seq: ordinal as u32,
        status: 0,
        error: Some(true),
        opaque: false,
        req_bytes: 0,
        resp_bytes: 0,
        thread: 0,
        end_thread: 0,
        shares: None,
    }
}

fn batch(position: u64) -> (BatchRef, FedBatch) {
    let horizon_ns = START_NS + (position as i64 + 1) * BATCH_NS;
    let open = (position + 1..BATCHES).map(|ordinal| Span { end_ns: None, error: None, ..call(ordinal) }).collect();
    let body = Batch { spans: vec![call(position)], open, ..Batch::empty("host".into(), horizon_ns) }.encode();
    let listed = BatchRef { host: "host".into(), first_ordinal: position, spans: 1, bytes: 0..0 };
    (listed, FedBatch { position, horizon_ns, ordinals: position..position + 1, body })
}

/// As the link stage would, with the rest of the feed left for later.
fn step(host: &mut OwnedHost, positions: Range<u64>) -> Arc<Linked> {
    for (listed, fed) in (positions.start..BATCHES).map(batch) {
        let position = fed.position;
        if positions.contains(&position) {
            assert!(host.wants(position, &listed));
            host.arrived.push(fed);
            host.pass(position, &listed);
        } else if host.wants_preview(position, &listed) {
            host.preview(fed);
        }
    }
    host.step(&Library::default())
}

fn ids(spans: &[Span]) -> Vec<u64> {
    let mut ids = Vec::from_iter(spans.iter().map(|span| span.id.0));
    ids.sort_unstable();
    ids
}

fn restore(position: u64, checkpoint: &[u8]) -> OwnedHost {
    OwnedHost::restore("host".into(), 2, position, checkpoint, START_NS).unwrap()
}

#[test]
fn a_span_that_is_sealed_in_a_later_batch_is_not_linked_as_an_open_one() {
    let mut host = OwnedHost::fresh("host".into(), 1, 0, 0);
    [5, 7, 9, 10].into_iter().for_each(|ordinal| host.sealed.insert(ordinal));
    for positions in [0..2, 2..4] {
        step(&mut host, positions);
    }
    assert_eq!(ids(&host.linker.unfinished()).into_iter().filter(|&id| id >= 4).collect::<Vec<_>>(), [4, 6, 8, 11]);
    step(&mut host, 4..BATCHES);
    assert!(host.sealed_ids.is_empty());
}

#[test]
fn each_view_is_told_once_of_the_sealed_calls_that_were_given_up() {
    let mut host = OwnedHost::fresh("host".into(), 1, 0, 0);
    assert_eq!(step(&mut host, 0..4).sealed_calls, []);
    [0, 1, 3].into_iter().for_each(|ordinal| host.sealed.insert(ordinal));
    assert_eq!(ids(&host.output_again().unwrap().sealed_calls), [0, 1, 3]);
    assert_eq!(step(&mut host, 4..5).sealed_calls, []);

    let (checkpoint, HostCheckpoint { position, .. }) = host.checkpoint(5, START_NS, Duration::from_secs(3));
    let mut successor = restore(position, &checkpoint);
    [3, 6, 9].into_iter().for_each(|ordinal| successor.sealed.insert(ordinal));
    assert_eq!(ids(&step(&mut successor, position..8).sealed_calls), [0, 1, 3, 6, 9]);
    assert_eq!(step(&mut successor, 8..BATCHES).sealed_calls, []);
}

#[test]
fn a_checkpoint_of_the_first_release_opens() {
    let models = HostLinker::new("host".into(), Options::default()).save().into();
    let saved = Saved { version: 1, next_ordinal: 4, survivors: vec![call(2)], models };
    let host = restore(4, &postcard::to_stdvec(&saved).unwrap());
    assert_eq!([1, 2, 3, 4].map(|ordinal| host.sealed.contains(ordinal)), [true, false, true, false]);
}
