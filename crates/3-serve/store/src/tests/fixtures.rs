//! Every released version of the format stays readable. A fixture is a list of segments with their blobs, and the same traces as
//! a trace file. To release a new version, write one with `cargo test -p reqpath-store -- --ignored`.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

use bytes::Bytes;
use reqpath_blobs::BlobId;
use reqpath_records::{Endpoint, Kind, TraceLine, files};

use super::*;
use crate::format::draft::encode_table;
use crate::format::head::VERSION;

const RELEASED: [u8; 2] = [1, 2];

fn path(version: u8, extension: &str) -> PathBuf {
    PathBuf::from(format!("{}/fixtures/v{version}.{extension}", env!("CARGO_MANIFEST_DIR")))
}

fn read(version: u8, stored: &[u8]) -> (Vec<Segment>, BTreeMap<BlobId, Bytes>) {
    if version > 1 {
        return postcard::from_bytes(stored).unwrap();
    }
    // The first fixture holds a whole table of its time.
    type Rest = (Vec<()>, u64, SegmentTotals, u64, u64, RetentionClock);
    let (segments, _, blobs): (BTreeMap<u64, Segment>, Rest, _) = postcard::from_bytes(stored).unwrap();
    (segments.into_values().collect(), blobs)
}

#[test]
fn segments_of_every_version_are_read_searched_summed_and_merged() {
    for version in RELEASED {
        let mut rig = Rig::new(0);
        let stored = std::fs::read(path(version, "bin")).unwrap();
        let (segments, blobs) = read(version, &stored);
        let mut store = rig.store.backend().store.write();
        (store.table, store.blobs, store.last_number) = (SegmentTable::of(segments), blobs, 1_000);
        drop(store);
        let lines = files::read_lines::<TraceLine>(&path(version, "jsonl.zst")).unwrap();
        rig.published = lines.map(|line| line.unwrap().1.try_into().unwrap()).collect();
        // The first fixture's roll-ups count a root as a request even if its caller's agent was silent.
        let mut as_counted = rig.published.clone();
        let reasons = as_counted.iter_mut().flat_map(|trace| &mut trace.reasons);
        reasons.filter(|_| version == 1).for_each(|reason| reason.code = "other".into());
        let rollup = block_on(MemoryTraces::new(&as_counted).rollup(&rollups::query(None))).unwrap();
        for _ in 0..2 {
            assert_same(&rig.export(&Filter::default()), &rig.published);
            assert!(queries::check_searches(&rig) > 50);
            let stored = block_on(rig.store.rollup(&rollups::query(None))).unwrap();
            assert_eq!(rollups::lasting_part(stored), rollups::lasting_part(rollup.clone()));
            rig.merge_all();
        }
        // The index of these segments has no errors, also once they are merged with one that does.
        rig.now_ns += 60 * SECOND_NS;
        rig.advance(SECOND_NS, 50);
        for _ in 0..2 {
            traceql::check_outcomes(&rig);
            rig.make_skip_indexes();
            traceql::check_outcomes(&rig);
            rig.merge_all();
        }
    }
}

#[test]
fn calls_whose_rows_have_no_client_are_found_by_it() {
    let (mut rig, clients) = (Rig::new(3), [[192, 0, 2, 1], [192, 0, 2, 2]].map(std::net::IpAddr::from));
    for _ in 0..2 {
        let mut traces = Vec::from_iter((0..700).map(|_| rig.traffic.trace(START_NS)));
        for (trace, &client) in traces.iter_mut().step_by(3).zip(clients.iter().cycle()) {
            (trace.spans[0].span.kind, trace.spans[0].span.local) = (Kind::Client, Endpoint::new(client, 1));
        }
        traces.sort_by_key(|trace| trace.id);
        let as_first_released = |table: &_, trace| {
            let summary = TraceSummary::in_table(table, trace);
            TraceSummary { client: summary.client.filter(|_| summary.entry.kind == Kind::Server), ..summary }
        };
        let segment = encode_table(&traces.iter().collect(), false, as_first_released);
        let mut store = rig.store.backend().store.write();
        let blob = store.put(segment.bytes);
        store.table.add(blob, segment.summary, 0);
        store.table.publish(0, START_NS);
    }
    let filter = Filter { client: Some(clients[0]), ..Filter::default() };
    for _ in 0..2 {
        let found = block_on(rig.store.search(&Search { filter: filter.clone(), limit: 2000, after: None })).unwrap();
        assert_eq!((found.traces.len(), rig.export(&filter).len()), (234, 234));
        rig.merge_all();
        rig.make_skip_indexes();
    }
}

#[test]
#[ignore = "writes the present version's fixture, once"]
fn write_fixture() {
    let mut rig = Rig::new(40);
    for _ in 0..18 {
        rig.advance(SECOND_NS, 5);
        rig.tidy(&NO_LIMITS);
    }
    let store = rig.store.backend().store.read();
    let mut stored = std::fs::File::create_new(path(VERSION, "bin")).unwrap();
    stored.write_all(&postcard::to_stdvec(&(Vec::from_iter(store.table.visible()), &store.blobs)).unwrap()).unwrap();
    let mut lines = files::create(&path(VERSION, "jsonl.zst")).unwrap();
    for trace in &rig.published {
        writeln!(lines, "{}", serde_json::to_string(&TraceLine::from(trace)).unwrap()).unwrap();
    }
    lines.finish().unwrap();
}
