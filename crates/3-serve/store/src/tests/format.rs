use rand::Rng;
use reqpath_records::{Fingerprint, Kind, Protocol};

use super::*;
use crate::format::packing::Packer;

#[test]
fn packed_numbers_come_back() {
    let mut random = Traffic::new(1).random;
    for _ in 0..2_000 {
        let (base, bits, unit) = (
            random.random::<i64>() >> random.random_range(0..64),
            random.random_range(0..64),
            random.random_range(0..3),
        );
        let value = |_| match random.random_range(0..60) {
            0 => [i64::MIN, i64::MAX, 0, -1][random.random_range(0..4)],
            1..30 if unit == 2 => base,
            _ => base.wrapping_add((random.random::<u64>() >> bits >> random.random_range(0..3)) as i64),
        };
        let coarsen = |value: i64| if unit == 1 { value / 1_000 * 1_000 } else { value };
        let values: Vec<i64> = (0..20).map(value).map(coarsen).collect();
        let mut packer = Packer::default();
        values.iter().for_each(|&value| packer.put(3, value));
        packer.mark();
        let packed = packer.finish();
        let codes: crate::format::packing::Codes =
            postcard::from_bytes(&postcard::to_stdvec(&packed.codes).unwrap()).unwrap();
        let mut unpacker = codes.unpack(&packed.bytes);
        assert_eq!(values.iter().map(|_| unpacker.get(3)).collect::<Vec<_>>(), values);
    }
}

#[test]
fn traces_read_back_the_same_before_and_after_merging() {
    for seed in 0..3 {
        Rig::filled(seed).at_every_stage(|rig| {
            assert_same(&rig.export(&Filter::default()), &rig.published);
            for trace in rig.published.iter().step_by(41) {
                assert_eq!(block_on(rig.store.trace(trace.id)).unwrap().as_ref(), Some(trace));
            }
        });
    }
}

#[test]
fn very_wide_and_very_deep_traces_fit() {
    let mut rig = Rig::new(4);
    let mut tree = |spans: u32, parent: fn(u32) -> u32| {
        let span = |at: u32| {
            let mut span = rig.traffic.span(Kind::Client, "s", "m", START_NS + i64::from(at), START_NS + SECOND_NS);
            span.parent = (at > 0).then(|| parent(at));
            span
        };
        Traffic::of_spans((0..spans).map(span).collect(), START_NS)
    };
    let traces = vec![tree(300_000, |_| 0), tree(300_000, |at| at - 1), tree(300_000, |at| at / 2)];
    rig.commit(traces);
    assert_eq!(rig.table().totals().segments, 2);
    assert!(rig.export(&Filter::default()) == rig.published);
    rig.merge_all();
    let ids: Vec<_> = rig.published.iter().map(|trace| trace.id).collect();
    assert!(block_on(rig.store.traces(&ids[..2])).unwrap() == rig.published[..2]);
    assert!(matches!(block_on(rig.store.traces(&ids)), Err(QueryError::Invalid(_))));
}

#[test]
fn facts_come_back_after_a_merge() {
    let mut rig = Rig::new(6);
    for traces in Rig::filled(6).published.chunks_mut(50) {
        for placed in traces.iter_mut().flat_map(|trace| &mut trace.spans) {
            let (facts, number) = (&mut placed.span.facts, rig.traffic.random.random::<u64>());
            facts.protocol = (number % 2 == 0).then(|| Protocol::from(number as u8 % 9));
            facts.statement = (number % 3 == 0).then(|| "SELECT ? FROM orders".into());
            facts.start_lag_us = (number % 5 < 3).then_some(number as i32 >> 20);
            (0..number % 7).for_each(|turn| _ = facts.ids.insert(Fingerprint::of(number + turn)));
        }
        rig.commit(traces.to_vec());
    }
    rig.merge_all();
    assert!(rig.export(&Filter::default()) == rig.published);
}

#[test]
fn a_segment_of_a_later_version_is_refused_by_name() {
    let rig = Rig::filled(5);
    let blob = rig.table().visible().next().unwrap().blob;
    let mut store = rig.store.backend().store.write();
    let mut bytes = store.blobs[&blob].to_vec();
    *bytes.last_mut().unwrap() = 9;
    store.blobs.insert(blob, bytes.into());
    drop(store);
    let error = block_on(rig.store.trace(rig.published[0].id)).unwrap_err().to_string();
    assert!(error.contains("version 9"), "{error}");
}

#[test]
fn a_table_of_spans_gives_back_its_traces_also_once_their_times_are_moved() {
    let mut rig = Rig::new(9);
    let mut traces = Vec::from_iter((0..3000).map(|_| rig.traffic.trace(START_NS)));
    let mut table = reqpath_segments::SpanTable::from_iter(&traces);
    for back_ns in [0, 7 * SECOND_NS, i64::MIN] {
        table.move_back(back_ns);
        for placed in traces.iter_mut().flat_map(|trace| &mut trace.spans) {
            placed.start_ns = placed.start_ns.saturating_sub(back_ns);
            placed.end_ns = placed.end_ns.map(|end_ns| end_ns.saturating_sub(back_ns));
        }
        assert_same(&Vec::from_iter((0..table.trace_count()).map(|trace| table.trace(trace))), &traces);
    }
}
