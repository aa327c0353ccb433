//! A simulated fleet whose links inside hosts are all true, so that every error that remains is the assembler's.

use reqpath_records::{
    Batch, BatchEnd, Call, ClockAnchor, Fragment, HostProgress, IdlePeriod, Inference, Kind, Linked, MILLISECOND_NS,
    Name, Parentless, Rating, SECOND_NS, Span, SpanId, Trace, Uncovered,
};
use reqpath_score::{AnswerTrace, Key, Report, Scorer};
use reqpath_sim::{Concurrency, Host, Mesh, Options, TrueTrace, Workload};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cluster::Input;

/// As in the real link stage.
const DECISION_DELAY_NS: i64 = 500 * MILLISECOND_NS;
const ANNOUNCE_AFTER_NS: i64 = 250 * MILLISECOND_NS;
const ANCHOR_ERROR_NS: i64 = 5 * MILLISECOND_NS;

pub struct Fleet {
    pub hosts: Vec<Host>,
    pub truth: Vec<TrueTrace>,
    pub inputs: Vec<Input>,
    /// The requests that made a call which was left out.
    pub lacking_calls: FxHashSet<SpanId>,
}

#[derive(Default)]
struct Oracle {
    /// Every span that will be shipped, with its true parent.
    shipped: FxHashMap<SpanId, (Span, Option<SpanId>)>,
    /// Calls by host and by the open request that they wait for.
    waiting: FxHashMap<Name, FxHashMap<SpanId, Vec<Call>>>,
    idle_periods: FxHashMap<Name, Vec<IdlePeriod>>,
    ends: FxHashMap<Name, BatchEnd>,
    announced: FxHashSet<SpanId>,
}

impl Fleet {
    pub fn simulate(workload: &str, options: &Options) -> Self {
        Self::simulate_recording(workload, options, |_| true)
    }

    /// The agents leave out the other spans, and count no loss.
    pub fn simulate_recording(workload: &str, options: &Options, is_recorded: impl Fn(&Span) -> bool) -> Self {
        let mut mesh = Mesh::new(&Workload::named(workload).unwrap(), options).unwrap();
        let hosts: Vec<Host> = mesh.hosts().collect();
        let (mut handovers, mut truth, mut now_ns) = (Vec::new(), Vec::new(), options.start_ns);
        while !mesh.is_finished() {
            now_ns += SECOND_NS;
            let step = mesh.advance(now_ns);
            handovers.extend(step.handovers);
            truth.extend(step.truth);
        }
        let spans = truth.iter().flat_map(|trace| &trace.spans);
        let lacking_calls =
            spans.clone().filter(|it| !is_recorded(&it.record.span)).filter_map(|it| it.parent).collect();
        let shipped = spans.map(|it| (it.record.span.id, (it.record.span, it.parent))).collect();
        let mut oracle = Oracle { shipped, ..Oracle::default() };
        let clocks: FxHashMap<_, _> = hosts.iter().map(|host| (host.name, host.clock)).collect();
        let link = |reqpath_sim::Handover { at_ns, mut batch, .. }| {
            batch.spans.retain(&is_recorded);
            batch.open.retain(&is_recorded);
            let offset_ns = clocks[&batch.host].at(at_ns) - at_ns + batch.host.stable_hash() as i64 % ANCHOR_ERROR_NS;
            let anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: ANCHOR_ERROR_NS });
            (at_ns + DECISION_DELAY_NS, oracle.link(Batch { anchor, ..batch }))
        };
        Fleet { hosts, truth, inputs: handovers.into_iter().map(link).collect(), lacking_calls }
    }

    pub fn score(&self, traces: &[Trace]) -> Report {
        let (spans, calm) = (self.truth.iter().flat_map(|trace| &trace.spans), Concurrency::default());
        let truth = self.truth.iter().flat_map(|trace| trace.truth(&calm));
        let key = Key::new(spans.map(|it| it.record.span).collect(), truth).unwrap();
        let mut scorer = Scorer::new(&key);
        traces.iter().for_each(|trace| scorer.add(&AnswerTrace::from(trace)));
        scorer.finish(0.0)
    }

    /// Each true trace whose root was shipped, with the sealed trace that holds that root.
    pub fn by_root<'a>(&'a self, traces: &'a [Trace]) -> Vec<(&'a TrueTrace, &'a Trace)> {
        let by_root: FxHashMap<_, _> = traces.iter().map(|trace| (trace.root().span.id, trace)).collect();
        self.truth.iter().filter_map(|truth| Some((truth, by_root[&truth.root()?.record.span.id]))).collect()
    }
}

impl Oracle {
    fn link(&mut self, batch: Batch) -> Linked {
        let idle_periods = self.idle_periods.entry(batch.host).or_default();
        IdlePeriod::follow(idle_periods, std::slice::from_ref(&batch));
        let idle_periods = idle_periods.clone();
        let uncovered =
            Uncovered::among(self.ends.insert(batch.host, BatchEnd::of(&batch)), std::slice::from_ref(&batch));
        let is_declared = batch.coverage.is_some();
        let Batch { host, watermark_ns, spans, open, addresses, anchor, last, .. } = batch;
        let waiting = self.waiting.entry(host).or_default();
        let mut fragments = Vec::new();
        for &span in spans.iter().filter(|span| span.kind == Kind::Client) {
            let call = Call::new(span, Inference { confidence: 1.0, runners_up: Box::default() });
            let parent = self.shipped[&span.id].1;
            match parent.and_then(|parent| self.shipped.get(&parent)) {
                None => fragments.push(Fragment::Lone {
                    call: span,
                    why: parent.map_or(Parentless::Background, |_| Parentless::NotRecorded),
                }),
                Some((request, _)) if span.last_ns() > request.last_ns() => {
                    fragments.push(Fragment::Detached { call, cause: request.id, late: false });
                }
                Some((request, _)) => waiting.entry(request.id).or_default().push(call),
            }
        }
        for &request in spans.iter().filter(|span| span.kind == Kind::Server) {
            let mut calls = waiting.remove(&request.id).unwrap_or_default();
            calls.sort_by_key(|call| call.span.start_ns);
            fragments.push(Fragment::Request { request, calls, confidence: Rating::CERTAIN });
        }
        let linked_ns = watermark_ns - ANNOUNCE_AFTER_NS;
        let held = waiting.values().flatten().map(|call| call.span).chain(open);
        let (unfinished, still_unfinished) =
            held.filter(|span| span.start_ns < linked_ns).partition(|span| self.announced.insert(span.id));
        let progress = HostProgress {
            host,
            linked_ns,
            watermark_ns,
            addresses,
            anchor,
            uncovered,
            is_declared,
            idle_periods,
            last,
            ..HostProgress::new(host)
        };
        Linked { fragments, unfinished, still_unfinished, ..Linked::with(progress) }
    }
}
