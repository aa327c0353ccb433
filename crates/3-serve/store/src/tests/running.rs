//! Running sums against the same question asked afresh.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use parking_lot::RwLock;
use rand::prelude::*;

use super::*;
use crate::memory::MemoryStore;

/// It sends its outcomes as a node does.
struct Remote {
    store: Arc<RwLock<MemoryStore>>,
    reader: Reader,
    segments_read: AtomicUsize,
    is_cut_off: AtomicBool,
}

#[async_trait]
impl Backend for Remote {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&RwLock::read(&self.store).table))
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.segments_read.fetch_add(segments.len(), Relaxed);
        let mut outcome = Outcome::default();
        if self.is_cut_off.load(Relaxed) {
            segments.iter().for_each(|segment| outcome.add_unread(segment, "cut off"));
        } else {
            let pages = postcard::to_stdvec(&task.run_all(&self.reader, &segments).await.sum).unwrap();
            outcome.sum = postcard::from_bytes(&pages).unwrap();
        }
        outcome
    }
}

fn watch(rig: &Rig) -> Engine<Remote> {
    let (store, (segments_read, is_cut_off)) = (rig.store.backend().store.clone(), Default::default());
    Engine::over(Remote { reader: Reader::new(store.clone(), 64 << 20), store, segments_read, is_cut_off })
}

fn last(seconds: i64, rig: &Rig) -> RollupQuery {
    let (from_ns, until_ns, step_ns) = (rig.now_ns - seconds * SECOND_NS, rig.now_ns, 20 * SECOND_NS);
    let (operations, without_entries, is_repeated) = (true, true, true);
    RollupQuery { from_ns, until_ns, step_ns, operations, without_entries, is_repeated, ..RollupQuery::default() }
}

#[track_caller]
fn assert_exact(watch: &Engine<Remote>, rig: &Rig, query: &RollupQuery) {
    let afresh = block_on(rig.store.rollup(&RollupQuery { is_repeated: false, ..query.clone() }));
    assert!(block_on(watch.rollup(query)) == afresh, "{query:?}");
}

#[test]
fn they_are_exact_through_late_traces_merges_retention_and_write_offs() {
    for seed in 0..2 {
        let (mut rig, random) = (Rig::new(seed), &mut SmallRng::seed_from_u64(seed));
        let watch = watch(&rig);
        for _ in 0..400 {
            rig.advance(SECOND_NS, 6);
            let late = rig.traffic.trace(rig.now_ns - random.random_range(0..200) * SECOND_NS);
            rig.commit(vec![late]);
            match random.random_range(0..50) {
                0 => rig.tidy(&NO_LIMITS),
                1 => rig.tidy(&Limits { all_ns: 60 * SECOND_NS, failed_ns: 150 * SECOND_NS, ..NO_LIMITS }),
                2 => {
                    let lost = rig.table().visible().rev().take(40).choose(random);
                    rig.apply(rig.prepare(&Job { action: Action::Drop, inputs: Vec::from_iter(lost) }));
                }
                3..25 => {
                    let query = last(*[30, 170, 300].choose(random).unwrap(), &rig);
                    assert_exact(&watch, &rig, &query);
                    let step_ns = random.random_range(1..9) * SECOND_NS;
                    assert_exact(&watch, &rig, &RollupQuery { step_ns, operations: false, ..last(25, &rig) });
                }
                _ => {}
            }
        }
    }
}

#[test]
fn each_commit_is_read_once() {
    let mut rig = Rig::filled(1);
    let watch = watch(&rig);
    assert_exact(&watch, &rig, &last(170, &rig));
    watch.backend().segments_read.store(0, Relaxed);
    for _ in 0..100 {
        rig.advance(SECOND_NS, 5);
        [170, 30].into_iter().for_each(|seconds| assert_exact(&watch, &rig, &last(seconds, &rig)));
    }
    assert_eq!(watch.backend().segments_read.load(Relaxed), 100);
}

#[test]
fn a_commit_that_is_out_of_reach_makes_the_answer_partial_and_is_counted_once_it_is_back() {
    let mut rig = Rig::filled(2);
    let watch = watch(&rig);
    for second in 0..60 {
        rig.advance(SECOND_NS, 5);
        watch.backend().is_cut_off.store(second == 5, Relaxed);
        match second {
            5 => assert!(block_on(watch.rollup(&last(100, &rig))).unwrap().partial.is_some()),
            _ => assert_exact(&watch, &rig, &last(100, &rig)),
        }
    }
}
