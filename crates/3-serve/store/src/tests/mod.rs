//! Every answer is checked against plain scans of the traces that went in.

mod blocks;
mod counting;
mod families;
mod fixtures;
mod format;
mod keys;
mod labels;
mod queries;
mod retention;
mod rollups;
mod running;
mod slow_store;
mod timings;
mod traceql;
pub(crate) mod traffic;

use futures::executor::block_on;
use reqpath_blobs::NewBlob;
use reqpath_records::{Name, SECOND_NS, Trace};

use crate::*;
use traffic::Traffic;

const START_NS: i64 = 1_799_150_000 * SECOND_NS;
const NO_LIMITS: Limits = Limits { all_ns: i64::MAX, failed_ns: i64::MAX, bytes: u64::MAX, segments: u64::MAX };

/// A store, and beside it the traces as they should read.
struct Rig {
    store: MemoryTraces,
    traffic: Traffic,
    now_ns: i64,
    /// In order of commit.
    published: Vec<Trace>,
    expired: Vec<(Name, u64)>,
    slow: Vec<SlowTraces>,
}

impl Rig {
    fn new(seed: u64) -> Self {
        let (store, traffic) = (MemoryTraces::new([]), Traffic::new(seed));
        Rig { store, traffic, now_ns: START_NS, published: Vec::new(), expired: Vec::new(), slow: Vec::new() }
    }

    /// Forty commits of uneven size, some of them late.
    fn filled(seed: u64) -> Self {
        let mut rig = Rig::new(seed);
        for commit in 0..40 {
            rig.advance(SECOND_NS / 2, if commit % 13 == 5 { 3_000 } else { 1 + commit * 3 });
        }
        rig
    }

    fn advance(&mut self, by_ns: i64, traces: usize) {
        self.now_ns += by_ns;
        let traces = (0..traces).map(|_| self.traffic.trace(self.now_ns)).collect();
        self.commit(traces);
    }

    fn commit(&mut self, mut traces: Vec<Trace>) {
        let mut store = self.store.backend().store.write();
        if self.published.is_empty() {
            store.table.note_restart(self.now_ns);
        }
        store.commit(&traces);
        store.table.publish(0, self.now_ns);
        traces.sort_by_key(|trace| trace.id);
        traces.iter_mut().for_each(|trace| trace.publish(self.now_ns));
        self.published.extend(traces);
    }

    fn table(&self) -> SegmentTable {
        self.store.backend().store.read().table.clone()
    }

    fn prepare(&self, job: &Job) -> SegmentCommand {
        let (store, is_thinning) = (&*self.store.backend().store, matches!(job.action, Action::Thin | Action::Strip));
        let slow = if job.action == Action::Thin { &self.slow[..] } else { &[] };
        if let Action::Split { until_ns } = job.action {
            let bytes = block_on(Pieces::read(store, &job.inputs[0], None)).unwrap();
            let (parts, cut) = Merger::split(&job.inputs[0], &bytes, until_ns).unwrap();
            let [output, (later, _)] = parts.map(|part| {
                let (id, bytes) = (store.write().put(part.bytes), part.summary.bytes);
                (NewBlob { id, bytes, copies: Vec::new() }, part.summary)
            });
            return SegmentCommand { rest: Some(Box::new((later, cut))), ..job.command(Some(output), Vec::new()) };
        }
        let calls = block_on(self.store.calls_of_failed_requests(if is_thinning { &job.inputs } else { &[] }));
        let spared = Spared { slow: slow.to_vec(), calls: calls.unwrap() };
        let mut merger = Merger::new(&job.inputs, is_thinning).sparing(spared.clone());
        for input in &job.inputs {
            merger.add(input, &block_on(Pieces::read(store, input, is_thinning.then_some(&spared))).unwrap()).unwrap();
        }
        let mut store = store.write();
        let (merged, expired) = merger.finish();
        let blob = NewBlob { id: store.put(merged.bytes), bytes: merged.summary.bytes, copies: Vec::new() };
        if job.action != Action::Drop {
            return SegmentCommand {
                spares_slow: !slow.is_empty(),
                ..job.command(Some((blob, merged.summary)), expired)
            };
        }
        drop(store);
        let reader = Reader::new(self.store.backend().store.clone(), 0);
        job.command(None, job.inputs.iter().flat_map(|input| block_on(reader.hosts(input)).unwrap()).collect())
    }

    fn apply(&mut self, command: SegmentCommand) -> Effects {
        let mut store = self.store.backend().store.write();
        let effects = store.table.apply(command);
        effects.release.iter().for_each(|blob| assert!(store.blobs.remove(blob).is_some()));
        self.expired.extend(&effects.expired);
        effects
    }

    fn tidy(&mut self, limits: &Limits) {
        while let Some(job) = plan(&self.table(), self.now_ns, limits).pop() {
            assert_ne!(self.apply(self.prepare(&job)), Effects::default());
        }
    }

    fn merge_all(&mut self) {
        let job = Job { action: Action::Merge, inputs: self.table().visible().collect() };
        self.apply(self.prepare(&job));
    }

    /// A copy in which no span can be decoded.
    fn without_dictionaries(&self) -> Rig {
        let (copy, store) = (Rig::new(0), self.store.backend().store.read());
        let damaged = |segment: Segment| {
            let mut bytes = store.blobs[&segment.blob].to_vec();
            let head = Pieces::from(store.blobs[&segment.blob].clone()).head(&segment).unwrap();
            head.parts.iter().for_each(|it| bytes[it.dictionary.start as usize..it.dictionary.end as usize].fill(0xff));
            (segment.blob, bytes.into())
        };
        let mut damaged_store = copy.store.backend().store.write();
        (damaged_store.table, damaged_store.blobs) =
            (store.table.clone(), store.table.visible().map(damaged).collect());
        drop(damaged_store);
        copy
    }

    fn make_skip_indexes(&self) {
        self.table()
            .visible()
            .for_each(|segment| block_on(self.store.backend().reader.make_skip_index(&segment)).unwrap());
    }

    /// Runs a check on fresh segments, on a mix, on one merged segment and on its halves, each without skip indexes and
    /// with them.
    fn at_every_stage(&mut self, check: impl Fn(&Rig)) {
        let check = |rig: &Rig| {
            check(rig);
            rig.make_skip_indexes();
            check(rig);
        };
        check(self);
        self.tidy(&NO_LIMITS);
        assert!(self.table().visible().any(|segment| segment.level > 0));
        check(self);
        self.merge_all();
        check(self);
        let whole = self.table().visible().next().unwrap();
        let until_ns = whole.sealed_ns.min.midpoint(whole.sealed_ns.max);
        self.apply(self.prepare(&Job { action: Action::Split { until_ns }, inputs: vec![whole] }));
        assert_eq!(self.table().totals().segments, 2);
        check(self);
    }

    fn page(&self, filter: &Filter, after: ExportCursor, spans: usize) -> ExportPage {
        block_on(self.store.export(&ExportQuery { filter: filter.clone(), after, spans })).unwrap()
    }

    fn export(&self, filter: &Filter) -> Vec<Trace> {
        let (mut traces, mut after) = (Vec::new(), ExportCursor::default());
        loop {
            let page = self.page(filter, after, 20_000);
            traces.extend(page.traces);
            after = page.next;
            if page.caught_up {
                return traces;
            }
        }
    }
}

/// Shows the first difference, not two huge lists.
#[track_caller]
fn assert_same<T: PartialEq + std::fmt::Debug>(got: &[T], expected: &[T]) {
    got.iter().zip(expected).for_each(|(got, expected)| assert_eq!(got, expected));
    assert_eq!(got.len(), expected.len());
}
