//! Empties the spool into the cluster, oldest stream first, with one request in flight.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use reqpath_records::{Ack, Shipment, StreamId, StreamReport};
use tokio::time::{Instant, sleep, timeout};

use crate::Urls;
use crate::clock::ClusterTime;
use crate::nodes::Nodes;
use crate::shipper::Shared;

/// A request's size falls to the least after a failure or push-back, so that a cluster that is behind is not sent
/// the same megabytes again and again, and doubles with each one that is taken whole.
const REQUEST_BYTES_MIN: usize = 64 << 10;
const REQUEST_BYTES_MAX: usize = 2 << 20;
/// After push-back, or when every node has failed.
const PAUSE: Duration = Duration::from_millis(400);
/// How long news of acknowledgements waits for a batch to travel with.
const REPORT_DELAY: Duration = Duration::from_millis(500);
/// A new stream would double any batch whose acknowledgement was lost, so one stale answer is not believed.
const DENIALS_BEFORE_NEW_STREAM: u32 = 3;
const WARNING_GAP: Duration = Duration::from_secs(30);

#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// An error says nothing of whether the shipment was stored. The caller sets the time limit, by dropping the call.
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String>;
}

pub(crate) struct Sender {
    shared: Arc<Shared>,
    transport: Arc<dyn Transport>,
    nodes: Nodes,
    random: SmallRng,
    request_bytes: usize,
    denials_in_a_row: u32,
}

impl Sender {
    pub fn new(shared: Arc<Shared>, transport: Arc<dyn Transport>, urls: &Urls, mut random: SmallRng) -> Self {
        let nodes = Nodes::new(urls, &mut random);
        Sender { shared, transport, nodes, random, request_bytes: REQUEST_BYTES_MIN, denials_in_a_row: 0 }
    }

    pub async fn run(mut self) {
        while !self.shared.state.lock().finished {
            self.wait_for_news().await;
            let (shipment, report) = self.next_shipment().await;
            let bytes = shipment.batches.iter().map(|batch| batch.body.len()).sum();
            let sent = Instant::now();
            let answer = timeout(self.nodes.time_limit(bytes), self.transport.send(self.nodes.url(), &shipment)).await;
            match answer.unwrap_or_else(|_| Err("no answer in time".into())) {
                Ok(ack) if shipment.batches.first().is_some_and(|first| ack.next_number < first.number) => {
                    self.handle_denial(report, sent).await
                }
                Ok(ack) => self.handle_ack(&shipment, report, sent, &ack).await,
                Err(cause) => self.handle_failure(sent, cause).await,
            }
        }
    }

    /// A stream's first request leaves at once, even if empty, so that its first batch can carry an anchor.
    async fn wait_for_news(&self) {
        let report_due = Instant::now() + REPORT_DELAY;
        loop {
            let unreported = {
                let mut state = self.shared.state.lock();
                let stream = state.spool.oldest();
                let Some(confirmed) = stream.confirmed.as_ref().filter(|_| stream.is_empty() && !stream.counts.ended)
                else {
                    return;
                };
                *confirmed != stream.report()
            };
            if !unreported {
                self.shared.spooled.notified().await;
            } else if tokio::time::timeout_at(report_due, self.shared.spooled.notified()).await.is_err() {
                return;
            }
        }
    }

    /// Also gives the stream's own report, which differs from the shipment's under an alias.
    async fn next_shipment(&self) -> (Shipment, StreamReport) {
        let (order, report, (mut shipment, places)) = {
            let mut state = self.shared.state.lock();
            let stream = state.spool.oldest();
            (stream.order, stream.report(), stream.shipment(self.request_bytes))
        };
        for (batch, place) in shipment.batches.iter_mut().zip(places) {
            if let (Some(log), Some(place)) = (&self.shared.log, place) {
                batch.body = log.read_body(order, place).await;
            }
        }
        (shipment, report)
    }

    async fn handle_ack(&mut self, shipment: &Shipment, report: StreamReport, sent: Instant, ack: &Ack) {
        self.nodes.answered(sent.elapsed(), ack.owner_url.as_deref());
        self.denials_in_a_row = 0;
        let sample = ClusterTime::from_round_trip(sent, Instant::now(), ack);
        let stream_is_done = report.ended && shipment.batches.is_empty();
        let (order, spent_segments) = {
            let mut state = self.shared.state.lock();
            state.error = None;
            state.cluster_time = Some(state.cluster_time.map_or(sample, |known| known.refine(sample)));
            let stream = state.spool.oldest();
            stream.confirmed = Some(report);
            // An answer can vouch only for what was sent, whatever number it names.
            stream.acknowledge(shipment.batches.last().map_or(0, |last| ack.next_number.min(last.number + 1)));
            (stream.order, stream.take_spent_segments())
        };
        if let Some(log) = &self.shared.log {
            for segment in spent_segments {
                log.remove(order, segment).await;
            }
        }
        if stream_is_done {
            self.retire_stream(order).await;
        }
        self.shared.acknowledged.notify_waiters();

        if shipment.batches.last().is_some_and(|last| ack.next_number <= last.number) {
            self.request_bytes = REQUEST_BYTES_MIN;
            self.pause().await;
        } else {
            self.request_bytes = (2 * self.request_bytes).min(REQUEST_BYTES_MAX);
        }
    }

    async fn retire_stream(&self, order: u64) {
        let segments = self.shared.state.lock().spool.oldest().segments.drain(..).map(|(segment, _)| segment).collect();
        if let Some(log) = &self.shared.log {
            log.remove_stream(order, segments).await;
        }
        let mut state = self.shared.state.lock();
        state.finished = state.spool.0.len() == 1;
        if !state.finished {
            state.spool.0.pop_front();
        }
    }

    /// The cluster lacks batches that it once acknowledged: it is new, or was restored from a backup.
    async fn handle_denial(&mut self, report: StreamReport, sent: Instant) {
        self.denials_in_a_row += 1;
        if self.denials_in_a_row < DENIALS_BEFORE_NEW_STREAM {
            return self.handle_failure(sent, "it does not know batches that were acknowledged".into()).await;
        }
        let (order, host, alias) = {
            let mut state = self.shared.state.lock();
            let stream = state.spool.oldest();
            (stream.order, stream.host, stream.next_alias(StreamId(self.random.random()), report))
        };
        if let Some(log) = &self.shared.log
            && let Err(cause) = log.write_alias(order, host, alias.clone()).await
        {
            return self.handle_failure(sent, format!("cannot record a new stream in the spool: {cause}")).await;
        }
        tracing::warn!(%host, "the cluster has lost batches that it acknowledged; going on under a new stream");
        self.denials_in_a_row = 0;
        self.shared.state.lock().spool.oldest().alias = Some(alias);
    }

    async fn handle_failure(&mut self, sent: Instant, cause: String) {
        let error = format!("{}: {cause}", self.nodes.url());
        self.nodes.failed(sent.elapsed(), &mut self.random);
        self.request_bytes = REQUEST_BYTES_MIN;
        if self.nodes.all_are_failing() && warning_is_due() {
            tracing::warn!(error, "no node takes shipments; still trying");
        }
        self.shared.state.lock().error = Some(error);
        if self.nodes.all_are_failing() && sent.elapsed() < PAUSE {
            self.pause().await;
        }
    }

    /// Uneven, so that a fleet does not come back all at once.
    async fn pause(&mut self) {
        sleep(PAUSE.mul_f64(self.random.random_range(0.75..1.25))).await;
    }
}

/// Limited for the whole process, which may run thousands of shippers.
fn warning_is_due() -> bool {
    static LAST_WARNING: Mutex<Option<std::time::Instant>> = Mutex::new(None);
    let mut last = LAST_WARNING.lock();
    let is_due = last.is_none_or(|last| last.elapsed() >= WARNING_GAP);
    if is_due {
        *last = Some(std::time::Instant::now());
    }
    is_due
}
