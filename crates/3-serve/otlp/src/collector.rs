//! Delivery, by OTLP's rules for what may be sent again.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use opentelemetry_proto::tonic::collector::trace::v1::{ExportTraceServiceRequest, ExportTraceServiceResponse};
use reqpath_records::Trace;
use reqwest::Url;
use reqwest::header::HeaderMap;
use tokio::time::{Instant, sleep};

use crate::failure::Failure;
use crate::grpc::GrpcTransport;
use crate::http::HttpTransport;
use crate::links::{Links, Messages};
use crate::{resource_spans_as_propagated, spans_of};

pub(crate) const ANSWER_WITHIN: Duration = Duration::from_secs(30);
pub(crate) const ANSWER_BYTES_MAX: usize = 4 << 20;
const BATCHES_AT_ONCE: usize = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(15);
/// However long a collector asks us to stay away.
const ASKED_PAUSE_MAX: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Http,
    Grpc,
}

pub struct Settings {
    /// For HTTP, `/v1/traces` is added if it has no path.
    pub url: Url,
    pub protocol: Protocol,
    pub headers: HeaderMap,
    pub batch_spans: usize,
    /// How long one batch is tried for; `None` is for ever.
    pub patience: Option<Duration>,
}

#[derive(Debug, thiserror::Error)]
pub enum CollectorError {
    #[error("the collector cannot be used: {0}")]
    Unusable(String),
    #[error("the collector stayed unavailable: {0}")]
    Unavailable(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delivery {
    pub accepted_spans: u64,
    /// Refused for good, and so lost to the collector.
    pub rejected_spans: u64,
    /// So many of the first traces have been answered in full. The counts are theirs.
    pub traces: usize,
}

enum Transport {
    Http(HttpTransport),
    Grpc(GrpcTransport),
}

pub struct Collector {
    transport: Transport,
    batch_spans: usize,
    patience: Option<Duration>,
    messages: Messages,
    /// Of the traces that are being delivered.
    links: Links,
}

impl Collector {
    pub fn new(Settings { url, protocol, headers, batch_spans, patience }: Settings) -> Result<Self, CollectorError> {
        if !matches!(url.scheme(), "http" | "https") {
            return Err(CollectorError::Unusable("its address must begin with http:// or https://".into()));
        }
        let transport = match protocol {
            Protocol::Http => HttpTransport::new(url, headers).map(Transport::Http),
            Protocol::Grpc => GrpcTransport::new(&url, headers).map(Transport::Grpc),
        };
        Ok(Collector {
            transport: transport.map_err(CollectorError::Unusable)?,
            batch_spans,
            patience,
            messages: Messages::default(),
            links: Links::default(),
        })
    }

    /// For traces that an earlier run has sent, so that later ones link to their messages.
    pub fn recall(&mut self, traces: &[Trace]) {
        self.messages.link(traces);
    }

    /// Once told to stop, it sends only the rest of the trace that it is in. `done` is kept up to date, so it holds
    /// after an error too, and if the future is dropped. A few batches beyond it may then have arrived.
    pub async fn deliver(
        &mut self,
        traces: &[Trace],
        must_stop: impl Fn() -> bool,
        done: &mut Delivery,
    ) -> Result<(), CollectorError> {
        self.links = self.messages.link(traces);
        let spans: Vec<_> = spans_of(traces).collect();
        let mut unsent = &spans[..];
        let batches = std::iter::from_fn(|| {
            let stops = must_stop();
            let batch = unsent.iter().take(self.batch_spans).take_while(|&&(_, index)| !stops || index > 0);
            unsent.split_off(..batch.count()).filter(|batch| !batch.is_empty())
        });
        let answers =
            stream::iter(batches).map(|batch| self.deliver_batch(batch).map_ok(|rejected| (batch.len(), rejected)));
        let (mut answers, mut unsettled_spans, mut spans_done) = (answers.buffered(BATCHES_AT_ONCE), 0, 0_u64);
        while let Some((answered_spans, rejected_spans)) = answers.try_next().await? {
            unsettled_spans += answered_spans;
            while let Some(trace) = traces.get(done.traces).filter(|trace| trace.spans.len() <= unsettled_spans) {
                unsettled_spans -= trace.spans.len();
                spans_done += trace.spans.len() as u64;
                done.traces += 1;
            }
            done.rejected_spans += rejected_spans;
            done.accepted_spans = spans_done.saturating_sub(done.rejected_spans);
        }
        Ok(())
    }

    /// How many spans were rejected.
    async fn deliver_batch(&self, batch: &[(&Trace, usize)]) -> Result<u64, CollectorError> {
        let began = Instant::now();
        let backoff = ExponentialBuilder::new().with_min_delay(FIRST_PAUSE).with_max_delay(PAUSE_MAX);
        let mut pauses = backoff.with_jitter().without_max_times().build();
        loop {
            let (rejected_spans, message) = match self.send(batch).await {
                Ok(answer) => {
                    let partial = answer.partial_success.unwrap_or_default();
                    (partial.rejected_spans.clamp(0, batch.len() as i64) as u64, partial.error_message)
                }
                Err(Failure::Rejected(cause)) => (batch.len() as u64, cause),
                Err(Failure::Unusable(cause)) => return Err(CollectorError::Unusable(cause)),
                Err(Failure::Passing { cause, asked_pause }) => {
                    if self.patience.is_some_and(|patience| began.elapsed() >= patience) {
                        return Err(CollectorError::Unavailable(cause));
                    }
                    let pause =
                        pauses.next().unwrap_or(PAUSE_MAX).max(asked_pause.unwrap_or_default().min(ASKED_PAUSE_MAX));
                    tracing::warn!(?cause, ?pause, "the collector is unavailable; trying again");
                    sleep(pause).await;
                    continue;
                }
            };
            if rejected_spans > 0 || !message.is_empty() {
                tracing::warn!(rejected_spans, said = ?message, "the collector objected");
            }
            return Ok(rejected_spans);
        }
    }

    async fn send(&self, batch: &[(&Trace, usize)]) -> Result<ExportTraceServiceResponse, Failure> {
        let request = ExportTraceServiceRequest {
            resource_spans: resource_spans_as_propagated(batch.iter().copied(), &self.links),
        };
        match &self.transport {
            Transport::Http(transport) => transport.send(request).await,
            Transport::Grpc(transport) => transport.send(request).await,
        }
    }
}
