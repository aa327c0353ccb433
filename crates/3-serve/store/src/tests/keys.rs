use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use reqpath_blobs::BlobId;
use reqpath_records::{Fingerprint, Kind};

use super::traffic::key;
use super::*;
use crate::format::draft::sorted;

fn holding(rig: &Rig, keys: &[Fingerprint]) -> Vec<Trace> {
    let has = |facts: reqpath_records::Facts| {
        keys.iter().any(|&key| facts.message_key == Some(key) || facts.ids.iter().any(|id| id == key))
    };
    let mut traces =
        Vec::from_iter(rig.published.iter().filter(|it| it.spans.iter().any(|it| has(it.span.facts))).cloned());
    traces.sort_by_key(|trace| (trace.root().start_ns, trace.id));
    traces
}

#[test]
fn keyed_traces_agree_with_a_scan_in_either_order() {
    Rig::filled(30).at_every_stage(|rig| {
        let mut random = Traffic::new(31).random;
        for turn in 0..30 {
            let keys = Vec::from_iter((0..random.random_range(1..30)).map(|_| key(random.random_range(0..400))));
            let (from_ns, limit) = ((turn % 3 == 0).then_some(START_NS + 5 * SECOND_NS), random.random_range(1..90));
            let query = KeyQuery { keys, from_ns, until_ns: None, limit, oldest_first: turn % 2 == 0 };
            let mut expected = holding(rig, &query.keys);
            expected.retain(|trace| Some(trace.root().start_ns) >= from_ns);
            if !query.oldest_first {
                expected.reverse();
            }
            let found = block_on(rig.store.keyed(&query)).unwrap();
            assert_same(&found.traces, &expected[..limit.min(expected.len())]);
            assert!(found.partial.is_none() && !expected.is_empty());
        }
    });
}

#[test]
fn a_failed_trace_keeps_its_ids_when_the_others_are_thinned() {
    let mut rig = Rig::filled(32);
    rig.now_ns += 1_000 * SECOND_NS;
    rig.tidy(&Limits { all_ns: SECOND_NS, ..NO_LIMITS });
    let keys = Vec::from_iter((0..200).map(key));
    let mut expected = holding(&rig, &keys);
    expected.retain(|trace| outlasts(&TraceSummary::of(trace)));
    let query = KeyQuery { keys, limit: 2_000, oldest_first: true, ..KeyQuery::default() };
    assert_same(&block_on(rig.store.keyed(&query)).unwrap().traces, &expected);
    assert!(!expected.is_empty());
}

struct Disk {
    store: Arc<parking_lot::RwLock<crate::memory::MemoryStore>>,
    locators: Mutex<Vec<Vec<u8>>>,
}

#[async_trait]
impl Source for Disk {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        Source::read(&*self.store, blob, range).await
    }

    async fn read_locator(&self, run: u64, range: Range<u64>) -> Option<Bytes> {
        Some(self.locators.lock().get(run as usize)?.get(range.start as usize..range.end as usize)?.to_vec().into())
    }
}

struct Locating(Arc<Disk>, Reader, AtomicUsize);

#[async_trait]
impl Backend for Locating {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&parking_lot::RwLock::read(&self.0.store).table))
    }

    async fn locate(&self, keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        futures::future::join_all(runs.iter().map(|&run| self.1.locate(run, keys))).await
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.2.fetch_add(segments.len(), Relaxed);
        task.run_all(&self.1, &segments).await
    }
}

#[test]
fn locators_spare_the_segments_and_a_damaged_or_outdated_one_costs_only_time() {
    let mut rig = Rig::new(33);
    (0..1_030).for_each(|_| rig.advance(SECOND_NS / 40, 1));
    let disk = Arc::new(Disk { store: rig.store.backend().store.clone(), locators: Mutex::default() });
    let reader = || Reader::new(disk.clone(), 1 << 24);
    let files = Vec::from_iter(rig.table().runs().map_while(|run| block_on(reader().make_locator(run)).unwrap()));
    assert_eq!(files.len(), 4);
    *disk.locators.lock() = files;
    let segments_read = |rig: &Rig| {
        let engine = Engine::over(Locating(disk.clone(), reader(), AtomicUsize::new(0)));
        for keys in (0..10).map(|number| vec![key(number)]) {
            let expected = Vec::from_iter(holding(rig, &keys).iter().rev().map(TraceSummary::of));
            let search = Search { filter: Filter { keys, ..Filter::default() }, limit: 500, after: None };
            assert_same(&block_on(engine.search(&search)).unwrap().traces, &expected);
        }
        engine.backend().2.load(Relaxed) / 10
    };
    assert!(segments_read(&rig) < 30);
    disk.locators.lock()[1][20] ^= 1;
    *disk.locators.lock()[2].last_mut().unwrap() ^= 1;
    assert!(segments_read(&rig) > 500);
    let inputs = Vec::from_iter(rig.table().visible().take(9));
    rig.apply(rig.prepare(&Job { action: Action::Merge, inputs }));
    assert!(segments_read(&rig) > 730);
}

#[test]
fn a_sample_is_even_over_time_and_whole_if_few_pass() {
    let mut rig = Rig::new(34);
    // A burst holds a third of the traces in a tenth of the commits.
    (0..1_200).for_each(|commit| rig.advance(SECOND_NS / 40, if (500..620).contains(&commit) { 9 } else { 2 }));
    let sample = block_on(rig.store.sample(&Filter::default(), 300)).unwrap();
    let burst = Vec::from_iter(rig.published[1_000..2_080].iter().map(|trace| trace.id));
    assert!((75..125).contains(&sample.traces.iter().filter(|trace| burst.contains(&trace.id)).count()));
    assert!(sample.traces.len() == 300 && sample.of.abs_diff(3_240) < 100, "{}", sample.of);
    let filter = Filter { failed: Some(true), entry_service: Some("s1".into()), ..Filter::default() };
    let expected = sorted(rig.published.iter().filter(|trace| filter.holds(trace)).map(|trace| trace.id));
    let sample = block_on(rig.store.sample(&filter, 2_000)).unwrap();
    assert_eq!(
        (sorted(sample.traces.iter().map(|trace| trace.id)), sample.of),
        (expected.clone(), expected.len() as u64)
    );
}

#[test]
fn roll_ups_by_labels_agree_with_those_of_the_traces_that_have_them() {
    let labels = vec![("version".to_owned(), "2".to_owned())];
    let query = RollupQuery {
        from_ns: START_NS - 20 * SECOND_NS,
        until_ns: START_NS + 60 * SECOND_NS,
        ..RollupQuery::default()
    };
    Rig::filled(35).at_every_stage(|rig| {
        let spans = |trace: &Trace| {
            Vec::from_iter(trace.spans.iter().map(|it| it.span).filter(|it| it.member().has_all(&labels)))
        };
        let having = Vec::from_iter(rig.published.iter().filter(|trace| !spans(trace).is_empty()).cloned());
        let query = RollupQuery { operations: true, step_ns: 10 * SECOND_NS, ..query.clone() };
        let expected = block_on(MemoryTraces::new(&having).rollup(&query)).unwrap();
        let narrowed = block_on(rig.store.rollup(&RollupQuery { labels: labels.clone(), ..query.clone() })).unwrap();
        assert_eq!(
            (&narrowed.steps, &narrowed.services, &narrowed.partial),
            (&expected.steps, &expected.services, &None)
        );

        let served = having
            .iter()
            .flat_map(spans)
            .filter(|it| it.kind == Kind::Server && it.instance.service().as_str() == "s1");
        let ask = |about| RollupQuery { about, service: Some("s1".into()), labels: labels.clone(), ..query.clone() };
        let [members, versions] =
            [About::Members, About::Versions].map(|about| block_on(rig.store.rollup(&ask(about))).unwrap());
        let by_member: u64 = members.members.iter().map(|it| it.requests.count()).sum();
        let by_version = versions.versions.iter().filter(|it| it.version.as_str() == "2").map(|it| it.requests).sum();
        assert_eq!([by_member, by_version], [served.count() as u64; 2]);
        assert!(by_member > 100);
    });
}
