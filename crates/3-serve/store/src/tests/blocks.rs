use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use reqpath_blobs::BlobId;

use super::*;
use crate::memory::MemoryStore;

const HOUR_NS: i64 = 3_600 * SECOND_NS;

struct Disk(Arc<RwLock<MemoryStore>>, Mutex<BTreeMap<u64, Vec<u8>>>);

#[async_trait]
impl Source for Disk {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        Source::read(&*self.0, blob, range).await
    }

    async fn read_block_digest(&self, block: u64, range: Range<u64>) -> Option<Bytes> {
        Some(self.1.lock().get(&block)?.get(range.start as usize..range.end as usize)?.to_vec().into())
    }
}

/// It counts the segments and the blocks that it reads.
struct Summing(Arc<Disk>, Reader, AtomicU64);

#[async_trait]
impl Backend for Summing {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&RwLock::read(&self.0.0).table))
    }

    async fn sum_blocks(&self, task: &Task, blocks: &[BlockStamp]) -> Summed {
        let mut sum = Summed::default();
        for &block in blocks {
            task.sum_block(&self.1, block, &mut sum).await.unwrap();
        }
        self.2.fetch_add(sum.blocks.len() as u64, Relaxed);
        sum
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.2.fetch_add(segments.len() as u64, Relaxed);
        task.run_all(&self.1, &segments).await
    }
}

/// Two days, in 600 segments that each stand for 700 commits. Some hold traces that came hours late.
fn two_days() -> (Rig, Engine<Summing>) {
    let mut rig = Rig::new(40);
    for commit in 0..600 {
        rig.now_ns += 288 * SECOND_NS;
        let traces = [0, 100, if commit % 97 == 0 { 9_000 } else { 200 }]
            .map(|ago_s| rig.traffic.trace(rig.now_ns - ago_s * SECOND_NS));
        rig.commit(traces.into());
    }
    let spread = |it: Segment| Segment {
        first_sequence: it.first_sequence * 700,
        last_sequence: it.first_sequence * 700 + 699,
        ..it
    };
    let table = SegmentTable::of(rig.table().visible().map(spread).collect());
    let store = rig.store.backend().store.clone();
    store.write().table = table;
    store.write().table.publish(0, rig.now_ns);
    let disk = Arc::new(Disk(store, Mutex::default()));
    (rig, Engine::over(Summing(disk.clone(), Reader::new(disk, 0), 0.into())))
}

/// Returns how many were lacking.
fn make_digests(rig: &Rig, engine: &Engine<Summing>) -> usize {
    let Summing(disk, reader, _) = engine.backend();
    let mut lacking = settled_blocks(&rig.table());
    lacking.retain(|&block| !block_on(reader.has_block_digest(block)));
    for &block in &lacking {
        let file = block_on(engine.make_block_digest(block)).unwrap();
        disk.1.lock().insert(block.number, file);
    }
    lacking.len()
}

/// Holds its answers against those of a store with no blocks. Returns what it read for all time in one step.
fn check(rig: &Rig, engine: &Engine<Summing>) -> u64 {
    let round_ns = START_NS / (6 * HOUR_NS) * (6 * HOUR_NS);
    let mut reads = 0;
    for (from_ns, until_ns, step_ns) in [
        (round_ns, rig.now_ns, 6 * HOUR_NS),
        (round_ns + 13 * HOUR_NS, round_ns + 40 * HOUR_NS, HOUR_NS),
        (START_NS + 50_010 * SECOND_NS, START_NS + 150_000 * SECOND_NS, 33_330 * SECOND_NS),
        (round_ns, rig.now_ns, 0),
    ] {
        let plain = RollupQuery { from_ns, until_ns, step_ns, ..RollupQuery::default() };
        for query in [
            RollupQuery { operations: true, without_entries: true, ..plain.clone() },
            RollupQuery { operations: true, entry_service: Some("s1".into()), ..plain.clone() },
            RollupQuery { about: About::Members, service: Some("s1".into()), ..plain.clone() },
            RollupQuery { about: About::Versions, ..plain.clone() },
            RollupQuery { about: About::Route, method: Some("GET /m1".into()), ..plain.clone() },
            plain,
        ] {
            let expected = block_on(rig.store.rollup(&query)).unwrap();
            assert!(expected.partial.is_none() && block_on(engine.rollup(&query)) == Ok(expected), "{query:?}");
            reads = engine.backend().2.swap(0, Relaxed);
        }
    }
    reads
}

#[test]
fn blocks_change_no_answer_and_a_missing_or_damaged_digest_costs_only_time() {
    let (rig, engine) = two_days();
    let (blocks, files) = (settled_blocks(&rig.table()), &engine.backend().0.1);
    assert!(block_on(engine.make_block_digest(*blocks.last().unwrap())).is_err());
    assert_eq!(check(&rig, &engine), 600);
    make_digests(&rig, &engine);
    let reads = check(&rig, &engine);
    assert!(reads < 45, "{reads}");
    files.lock().last_entry().unwrap().get_mut()[200] ^= 1;
    assert_eq!(check(&rig, &engine), reads + 15);
}

#[test]
fn a_blocks_digest_outlasts_thinning_within_it_but_no_loss_and_no_merge_across_its_end() {
    let (mut rig, engine) = two_days();
    make_digests(&rig, &engine);
    // The segments from the 205th to the 210th begin in one block.
    for (action, first, count, remade) in
        [(Action::Thin, 206, 2, 0), (Action::Drop, 208, 1, 2), (Action::Merge, 210, 2, 2)]
    {
        let inputs = Vec::from_iter(rig.table().visible().filter(|it| it.first_sequence >= first * 700).take(count));
        rig.apply(rig.prepare(&Job { action, inputs }));
        check(&rig, &engine);
        assert_eq!(make_digests(&rig, &engine), remade, "{action:?}");
    }
    check(&rig, &engine);
}
