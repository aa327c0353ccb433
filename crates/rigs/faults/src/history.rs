//! All that clients sent to a cluster and got back, timed by the checker's own clock.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};
use reqpath_agent::{HostClock, Transport};
use reqpath_records::status::Status;
use reqpath_records::{Ack, Batch, EncodedBatch, Name, Shipment, Span, StreamId, Trace, TraceId};
use reqpath_sim::{Concurrency, Host, Mesh, Step, TrueTrace};
use reqpath_store::{ExportPage, Filter, Segment};
use rustc_hash::FxHashMap;

use crate::Hits;

/// Clones share one record.
#[derive(Clone)]
pub struct History {
    clock: HostClock,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
pub(crate) struct Record {
    pub agents: BTreeMap<Name, Agent>,
    pub truth: Vec<TrueTrace>,
    pub concurrency: Concurrency,
    pub batches: BTreeMap<(Name, StreamId, u64), SentBatch>,
    /// When each stream was first reported to have ended.
    pub ends_ns: BTreeMap<(Name, StreamId), i64>,
    pub traces: FxHashMap<TraceId, Seen>,
    /// In order of first sight.
    pub trace_ids: Vec<TraceId>,
    pub exports: Vec<Export>,
    pub lookups: Vec<Read<(TraceId, bool)>>,
    pub searches: Vec<Read<(Filter, Hits)>>,
    pub statuses: Vec<Read<Status>>,
    /// For each node, its status and the number of its export once all was over.
    pub audits: Vec<(Status, usize)>,
    pub accepted_loss: Option<AcceptedLoss>,
}

/// An operator has given data up. The reads in the record are those made since.
pub(crate) struct AcceptedLoss {
    /// The traces that the catalog still knows to have been shown, and that have not been shown again.
    pub unseen: BTreeMap<TraceId, Seen>,
    pub written_off: Option<WrittenOff>,
    /// Those that were first shown later. Each may be gone, or be shown again under a new stamp.
    pub forgotten: BTreeMap<TraceId, Seen>,
}

/// The segments of which a fault took every copy, and that an operator then gave up.
pub struct WrittenOff {
    pub segments: Vec<Segment>,
    /// The fault can excuse no trace that was sealed from then on.
    pub until_ns: i64,
}

pub(crate) struct Agent {
    pub host: Host,
    pub addresses: Vec<IpAddr>,
    /// Its batches are then of several agents, whose clocks differ a little.
    pub has_name_clash: bool,
    pub captured: u64,
    /// Captured spans that the agent may have lost before it could count them.
    pub uncountable: u64,
    /// When a node first answered it.
    pub contact_ns: Option<i64>,
    /// The same, unless a restore has since left no disk that knows of it. Then it is the first answer after that.
    pub known_ns: Option<i64>,
    /// The watermark of each batch that its capture had spans for, and whether some of those were dropped.
    pub cuts: Vec<(i64, bool)>,
    /// The true times at which it did not run.
    pub down_ns: Vec<std::ops::Range<i64>>,
    /// The watermarks and spans' ends that were read from a clock that had been set, each with by how much.
    set_clock_ns: FxHashMap<i64, i64>,
}

pub(crate) struct SentBatch {
    pub count: u64,
    /// Both are empty if the batch could not be read.
    pub spans: Vec<Span>,
    pub open: Vec<Span>,
    /// On its host's clock. A greeting has none.
    pub watermark_ns: Option<i64>,
    /// How far back from there its source was capturing.
    pub covered_ns: Option<i64>,
    pub lossy: bool,
    pub sent_ns: i64,
    pub acknowledged_ns: Option<i64>,
}

pub(crate) struct Seen {
    pub trace: Trace,
    pub first_ns: i64,
    /// The first other read that differed.
    pub changed_to: Option<Trace>,
}

pub(crate) struct Read<T> {
    pub asked_ns: i64,
    pub answered_ns: i64,
    pub answer: T,
}

/// The pages of one cursor, from the oldest commit on.
pub(crate) type Export = Vec<Read<Page>>;

pub(crate) struct Page {
    pub ids: Vec<TraceId>,
    pub caught_up: bool,
}

impl History {
    /// `clock` gives the true Unix time, by which the mesh runs too.
    pub fn new(clock: HostClock, mesh: &Mesh) -> Self {
        let addresses = mesh.addresses();
        let agent = |host: Host| Agent {
            host,
            addresses: addresses[&host.name].clone(),
            has_name_clash: false,
            captured: 0,
            uncountable: 0,
            contact_ns: None,
            known_ns: None,
            cuts: Vec::new(),
            down_ns: Vec::new(),
            set_clock_ns: FxHashMap::default(),
        };
        let agents = mesh.hosts().map(|host| (host.name, agent(host))).collect();
        History { clock, record: Arc::new(Mutex::new(Record { agents, ..Record::default() })) }
    }

    pub fn now_ns(&self) -> i64 {
        (self.clock)()
    }

    /// Keeps a step's truth, which the judge needs only for accuracy and for which traces should be complete.
    pub fn learn(&self, step: &mut Step, mesh: &Mesh) {
        self.record().truth.append(&mut step.truth);
        if mesh.is_finished() {
            self.record().concurrency = mesh.concurrency();
        }
    }

    /// Call it before giving the shipper these spans, in a batch or as a count of dropped ones.
    pub fn captured(&self, host: Name, spans: u64) {
        self.record().agent(host).captured += spans;
    }

    pub fn note_cut(&self, batch: &Batch, missed: u64) {
        let cut = (missed > 0 || !batch.spans.is_empty()).then_some((batch.watermark_ns, missed > 0));
        self.record().agent(batch.host).cuts.extend(cut);
    }

    /// The agent has not run from this time until now.
    pub fn note_down(&self, host: Name, since_ns: i64) {
        self.record().agent(host).down_ns.push(since_ns..self.now_ns());
    }

    /// The first machine's agent runs under the second's name.
    pub fn note_clashing_agent(&self, machine: Name, host: Name) {
        let mut record = self.record();
        let addresses = record.agents.remove(&machine).expect("the host is in the mesh").addresses;
        record.agent(host).addresses.extend(addresses);
        record.agent(host).has_name_clash = true;
    }

    /// The batch's times are this far ahead of its host's clock in the mesh.
    pub fn note_set_clock(&self, batch: &Batch, by_ns: i64) {
        let times_ns = batch.spans.iter().map(Span::last_ns).chain([batch.watermark_ns]);
        self.record().agent(batch.host).set_clock_ns.extend(times_ns.map(|time_ns| (time_ns, by_ns)));
    }

    /// An agent crashed with these spans not yet in its spool.
    pub fn excuse(&self, host: Name, spans: u64) {
        self.record().agent(host).uncountable += spans;
    }

    /// An agent lost its spool, and with it whatever was not acknowledged.
    pub fn excuse_spool(&self, host: Name) {
        let mut record = self.record();
        let safe = record.batches.iter().filter(|(key, batch)| key.0 == host && batch.acknowledged_ns.is_some());
        let acknowledged: u64 = safe.map(|(_, batch)| batch.count).sum();
        let agent = record.agent(host);
        agent.uncountable = agent.captured - acknowledged;
    }

    /// An order has given up some spans, and what was first shown after this time. Every watcher must begin again.
    pub fn accept_loss(&self, kept_until_ns: i64, written_off: Option<WrittenOff>) {
        let record = &mut *self.record();
        let (unseen, forgotten) = record.traces.drain().partition(|(_, seen)| seen.first_ns < kept_until_ns);
        record.accepted_loss = Some(AcceptedLoss { unseen, written_off, forgotten });
        (record.trace_ids, record.exports, record.lookups, record.searches, record.statuses) = Default::default();
    }

    /// Every disk goes back to a backup of this time, whose catalog has these hosts.
    pub fn forget_hosts_after(&self, taken_ns: i64, kept: &BTreeSet<Name>) {
        for (_, agent) in self.record().agents.iter_mut().filter(|(host, _)| !kept.contains(host)) {
            agent.known_ns.take_if(|known_ns| *known_ns > taken_ns);
        }
    }

    /// A transport that records every shipment and acknowledgement that passes through it.
    pub fn witness(&self, transport: impl Transport) -> Arc<dyn Transport> {
        Arc::new(Witness { history: self.clone(), transport })
    }

    /// Every trace that any node has shown, in order of first sight.
    pub fn traces(&self) -> Vec<Trace> {
        self.record().seen().map(|seen| seen.trace.clone()).collect()
    }

    /// Every status that any node has given, oldest first.
    pub fn statuses(&self) -> Vec<Status> {
        self.record().statuses.iter().map(|read| read.answer.clone()).collect()
    }

    /// The spans in traces that readers have seen, and the captured ones that are not.
    pub fn progress(&self) -> (u64, u64) {
        let record = self.record();
        let sealed = record.seen().map(|seen| seen.trace.spans.len() as u64).sum();
        (sealed, record.agents.values().map(|agent| agent.captured).sum::<u64>().saturating_sub(sealed))
    }

    pub(crate) fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    pub(crate) fn read<T>(&self, asked_ns: i64, answer: T) -> Read<T> {
        Read { asked_ns, answered_ns: self.now_ns(), answer }
    }

    pub(crate) fn open_export(&self) -> usize {
        let exports = &mut self.record().exports;
        exports.push(Vec::new());
        exports.len() - 1
    }

    pub(crate) fn exported(&self, export: usize, asked_ns: i64, page: ExportPage) {
        let ids = page.traces.iter().map(|trace| trace.id).collect();
        let read = self.read(asked_ns, Page { ids, caught_up: page.caught_up });
        let mut record = self.record();
        page.traces.into_iter().for_each(|trace| record.see(trace, read.answered_ns));
        record.exports[export].push(read);
    }
}

impl Record {
    fn agent(&mut self, host: Name) -> &mut Agent {
        self.agents.get_mut(&host).expect("the host is in the mesh")
    }

    pub fn see(&mut self, trace: Trace, now_ns: i64) {
        if let Some(seen) = self.accepted_loss.as_mut().and_then(|loss| loss.unseen.remove(&trace.id)) {
            self.trace_ids.push(trace.id);
            self.traces.insert(trace.id, seen);
        }
        match self.traces.get_mut(&trace.id) {
            Some(seen) if seen.trace != trace => _ = seen.changed_to.get_or_insert(trace),
            Some(_) => {}
            None => {
                let earlier = self.accepted_loss.as_mut().and_then(|loss| loss.forgotten.remove(&trace.id));
                let changed_to = earlier.map(|seen| seen.trace).filter(|it| unstamped(it) != unstamped(&trace));
                self.trace_ids.push(trace.id);
                self.traces.insert(trace.id, Seen { trace, first_ns: now_ns, changed_to });
            }
        }
    }

    /// By the checker's clock, whatever the cluster made of the host's.
    pub fn true_end_ns(&self, span: &Span) -> i64 {
        self.agents.get(&span.instance.host()).map_or(span.last_ns(), |agent| agent.true_ns(span.last_ns()))
    }

    pub fn seen(&self) -> impl Iterator<Item = &Seen> {
        self.trace_ids.iter().map(|id| &self.traces[id])
    }
}

/// A stamp also decides whether it is late.
fn unstamped(trace: &Trace) -> Trace {
    let reasons = trace.reasons.iter().copied().filter(|reason| reason.code.as_str() != "late").collect();
    Trace { sealed_ns: None, reasons, ..trace.clone() }
}

impl Agent {
    /// Of a watermark, or of a span's end.
    pub fn true_ns(&self, host_ns: i64) -> i64 {
        let host_ns = host_ns - self.set_clock_ns.get(&host_ns).unwrap_or(&0);
        let to_true = |guess_ns| host_ns - (self.host.clock.at(guess_ns) - guess_ns);
        to_true(to_true(host_ns))
    }
}

impl SentBatch {
    fn new(batch: &EncodedBatch, sent_ns: i64) -> Self {
        let read = Batch::decode(&batch.body).ok().filter(|read| !read.is_greeting());
        let covered_ns =
            read.as_ref().and_then(|it| Some(it.watermark_ns.saturating_sub(it.coverage.as_ref()?.from_ns)));
        let read = read.map(|it| (it.spans, it.open, Some(it.watermark_ns), it.lossy));
        let (spans, open, watermark_ns, lossy) = read.unwrap_or_default();
        SentBatch {
            count: batch.spans.into(),
            spans,
            open,
            watermark_ns,
            covered_ns,
            lossy,
            sent_ns,
            acknowledged_ns: None,
        }
    }
}

struct Witness<T> {
    history: History,
    transport: T,
}

#[async_trait]
impl<T: Transport> Transport for Witness<T> {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        let key = |batch: &EncodedBatch| (shipment.host, shipment.stream, batch.number);
        let sent_ns = self.history.now_ns();
        for batch in &shipment.batches {
            self.history.record().batches.entry(key(batch)).or_insert_with(|| SentBatch::new(batch, sent_ns));
        }
        if shipment.report.ended {
            self.history.record().ends_ns.entry((shipment.host, shipment.stream)).or_insert(sent_ns);
        }
        let ack = self.transport.send(url, shipment).await?;
        let (now_ns, mut record) = (self.history.now_ns(), self.history.record());
        record.agent(shipment.host).contact_ns.get_or_insert(now_ns);
        record.agent(shipment.host).known_ns.get_or_insert(now_ns);
        for batch in shipment.batches.iter().filter(|batch| batch.number < ack.next_number) {
            record.batches.entry(key(batch)).and_modify(|sent| _ = sent.acknowledged_ns.get_or_insert(now_ns));
        }
        Ok(ack)
    }
}
