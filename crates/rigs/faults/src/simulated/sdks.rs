//! SDKs that export spans over OTLP through a run's faults and orders, and readers that look those spans up.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use reqpath_api::SdkSpans;
use reqpath_catalog::{Budget, RetentionOrder};
use reqpath_node::operator::Order;
use reqpath_receiver::{Contents, Encoding};
use reqpath_records::TraceId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Rig, SECOND, SETTLE_LIMIT, Scenario, Server, eventually};
use crate::judge::sdks::{Export, Lookup, Record, SPANS};

const EXPORTERS: usize = 3;
const EXPORT_PAUSE_MAX: Duration = Duration::from_millis(400);
const LOOKUP_PAUSE: Duration = Duration::from_millis(250);
/// As long as a scenario's traffic, unless that has a length of its own.
const EXPORT_FOR: Duration = Duration::from_secs(40);
/// Each span has so many random words of 16 hex digits.
const WORDS: usize = 500;
/// Longer than any outage that a scenario draws.
const RETRY_FOR: Duration = Duration::from_secs(1_200);
/// Well inside what one look-up may find.
const AUDITED_AT_ONCE: usize = 100;

/// What the SDKs of a scenario meet, beside its faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sdks {
    /// An operator first lifts the scenario's retention, and orders it again at this second.
    pub tightened_at_s: Option<u64>,
}

impl Server {
    /// One trace of [`SPANS`] spans, each with this text.
    pub async fn export_sdk_trace(&self, id: TraceId, start_ns: i64, text: &str) -> Result<()> {
        let span = |number| {
            format!(r#"{{"traceId":"{id}","spanId":"{number:016x}","name":"{text}","startTimeUnixNano":{start_ns}}}"#)
        };
        let spans = Vec::from_iter((1..=SPANS).map(span)).join(",");
        let body = format!(r#"{{"resourceSpans":[{{"scopeSpans":[{{"spans":[{spans}]}}]}}]}}"#);
        let contents = Contents::decode(body.into(), Encoding::Json, false).expect("the request is sound");
        self.ask(async move |node| node.receiver.store(contents).await).await
    }

    /// How many spans each of these traces has. Fails if the node says that there may be more.
    pub async fn count_sdk_spans(&self, ids: &[TraceId]) -> Result<Vec<usize>> {
        let ids = Arc::<[TraceId]>::from(ids);
        self.ask(async move |node| {
            let found = node.receiver.of_traces(&ids, i64::MIN..=i64::MAX).await;
            let counts = ids.iter().map(|&id| found.all.iter().filter(|span| span.trace() == id).count());
            found.lacks.map_or(Ok(counts.collect()), Err)
        })
        .await
    }
}

impl Rig {
    /// Returns once every export has been acknowledged.
    pub(super) async fn run_sdks(&self, scenario: &Scenario) -> Result<()> {
        let Some(Sdks { tightened_at_s }) = scenario.sdks else { return Ok(()) };
        let start = Instant::now();
        let until = start + scenario.options.seconds.map_or(EXPORT_FOR, Duration::from_secs_f64);
        let operate = async {
            let Some(at_s) = tightened_at_s else { return Ok(()) };
            let (all, disk_budget) = (Some(3_600 * SECOND), Some(Budget::Bytes(1 << 40)));
            let lifted = RetentionOrder { all, failed: all, disk_budget };
            self.cluster.order(Order::Retain { retention: lifted, may_shorten: true }).await?;
            tokio::time::sleep_until(start + Duration::from_secs(at_s)).await;
            self.cluster.order(Order::Retain { retention: (&scenario.retention).into(), may_shorten: true }).await
        };
        let exporters = try_join_all((0..EXPORTERS).map(|number| self.keep_exporting(number, until)));
        futures::try_join!(operate, exporters).map(drop)
    }

    async fn keep_exporting(&self, number: usize, until: Instant) -> Result<()> {
        let rng = self.world.streams.named(format!("SDK {number}"));
        while Instant::now() < until {
            let id = TraceId(u128::from(rng.random() | 1) << 64 | u128::from(rng.random()));
            let text = String::from_iter((0..WORDS).map(|_| format!("{:016x}", rng.random())));
            let start_ns = self.history.now_ns();
            let export = async || {
                // The spans share their text, which packs to half.
                let (sent_ns, bytes) = (self.history.now_ns(), text.len() as u64 * 6 / 10);
                self.sdks.lock().exports.entry(id).or_insert(Export { sent_ns, ..Export::default() });
                self.sdks.lock().attempts.push((sent_ns, bytes));
                self.cluster.servers[rng.below(self.cluster.servers.len())].export_sdk_trace(id, start_ns, &text).await
            };
            eventually("an SDK's export", RETRY_FOR, export).await?;
            self.sdks.lock().exports.get_mut(&id).context("it was sent")?.acknowledged_ns = Some(self.history.now_ns());
            sleep(rng.duration(Duration::ZERO..=EXPORT_PAUSE_MAX)).await;
        }
        Ok(())
    }

    /// Never returns.
    pub(super) async fn watch_sdks(&self, scenario: &Scenario) {
        if scenario.sdks.is_none() {
            return std::future::pending().await;
        }
        let watch = async |server: &Server| {
            let rng = self.world.streams.named(format!("readers of SDKs' spans at {}", server.host.address));
            loop {
                sleep(LOOKUP_PAUSE).await;
                let ids = self.sdks.lock().acknowledged();
                if let Some(&id) = ids.get(rng.below(ids.len().max(1))) {
                    _ = self.look_up_sdk_traces(server, &[id]).await;
                }
            }
        };
        join_all(self.cluster.servers.iter().map(watch)).await;
    }

    /// Every node that holds data must in the end answer for all of them.
    pub(super) async fn audit_sdks(&self) -> Result<()> {
        let ids = self.sdks.lock().acknowledged();
        for server in self.cluster.in_service().into_iter().filter(|it| !it.config.witness && !ids.is_empty()) {
            for ids in ids.chunks(AUDITED_AT_ONCE) {
                eventually("the SDKs' spans", SETTLE_LIMIT, async || self.look_up_sdk_traces(server, ids).await)
                    .await?;
            }
            let counts = server.catalog().context("the node is down")?.read(|state| {
                let (parcels, kept) = (&state.parcels, state.parcels.all().iter().map(|it| it.spans).sum::<u64>());
                [parcels.received, kept, parcels.expired, parcels.written_off]
            });
            ensure!(
                counts[0] == counts[1..].iter().sum::<u64>(),
                "received, kept, expired and written off: {counts:?}"
            );
            self.sdks.lock().written_off = counts[3];
        }
        Ok(())
    }

    async fn look_up_sdk_traces(&self, server: &Server, ids: &[TraceId]) -> Result<()> {
        let segment_bytes = server.catalog().map_or(0, |it| it.read(|state| state.segments.totals().bytes));
        let counts = server.count_sdk_spans(ids).await?;
        let (record, at_ns): (&mut Record, _) = (&mut self.sdks.lock(), self.history.now_ns());
        record.segment_bytes_max = record.segment_bytes_max.max(segment_bytes);
        record.lookups.extend(ids.iter().zip(counts).map(|(&id, spans)| Lookup { id, spans, at_ns }));
        Ok(())
    }
}
