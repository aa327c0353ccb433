//! How agents and readers reach a simulated node, in place of HTTP.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use async_trait::async_trait;
use reqpath_agent::Transport;
use reqpath_node::Node;
use reqpath_records::status::Status;
use reqpath_records::{Ack, Shipment, Trace, TraceId};
use reqpath_store::{ExportCursor, ExportPage, ExportQuery, Filter, Search};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::{Cluster, SECOND, Server};
use crate::{Hit, Hits, Reader};

const TRANSIT_MAX: Duration = Duration::from_millis(3);
const READ_LIMIT: Duration = Duration::from_secs(5);
/// Small enough that a backlog takes several pages, and that some searches fill theirs.
const PAGE_SPANS: usize = 2000;
const PAGE_HITS: usize = 30;
const COPY_DELAY_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Default)]
pub(super) struct Door {
    pub has_power: bool,
    pub loses_requests: bool,
    /// The chances that an answer is lost, and that a shipment arrives again later, at any node.
    pub answer_loss: f64,
    pub copying: f64,
}

impl Server {
    /// Runs a request inside the node's process, so that it pauses and dies with it.
    pub(super) async fn serve<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Result<T> {
        let rng = self.world.streams.named(format!("clients of {}", self.host.address));
        let exchange = async {
            sleep(rng.duration(Duration::ZERO..=TRANSIT_MAX)).await;
            if self.door.lock().loses_requests {
                std::future::pending::<()>().await;
            }
            let (done, answer) = oneshot::channel();
            self.host.process().spawn(async move { drop(done.send(work.await)) });
            let answer = answer.await;
            let door = *self.door.lock();
            if !door.has_power || rng.chance(door.answer_loss) {
                std::future::pending::<()>().await;
            }
            sleep(rng.duration(Duration::ZERO..=TRANSIT_MAX)).await;
            answer.context("the connection was reset")
        };
        timeout(4 * READ_LIMIT, exchange).await?
    }

    pub(super) async fn ask<T: Send + 'static, E: ToString, F: Future<Output = Result<T, E>> + Send>(
        &self,
        question: impl FnOnce(Arc<Node>) -> F + Send + 'static,
    ) -> Result<T> {
        let running = self.running.clone();
        let answer = self.serve(async move {
            let Some(node) = running.lock().node.clone() else { bail!("the node is starting") };
            question(node).await.map_err(|cause| anyhow!(cause.to_string()))
        });
        answer.await?
    }

    /// From the status as an operator asks for it, which may lack hosts.
    pub async fn partial_status(&self) -> Result<Status> {
        timeout(READ_LIMIT, self.ask(async |node| node.health.status().await)).await?
    }

    /// When hosts' clocks were seen to jump.
    pub async fn clock_steps_ns(&self) -> Result<Vec<i64>> {
        let reports = timeout(READ_LIMIT, self.ask(async |node| node.health.clocks().await)).await??;
        Ok(reports.iter().filter_map(|report| report.stepped_ns).collect())
    }

    pub async fn ingest(&self, shipment: &Shipment) -> Result<Ack> {
        let request = shipment.encode();
        let spans = shipment.batches.iter().map(|batch| u64::from(batch.spans)).sum();
        self.world.network.upload(shipment.host.as_str(), &self.host.address, request.len(), spans).await;
        self.ask(async move |node| node.ingest.receive(request).await).await
    }
}

#[async_trait]
impl Reader for Server {
    async fn export(&self, after: ExportCursor) -> Result<ExportPage> {
        let query = ExportQuery { filter: Filter::default(), after, spans: PAGE_SPANS };
        timeout(READ_LIMIT, self.ask(async move |node| node.traces.export(&query).await)).await?
    }

    async fn trace(&self, id: TraceId) -> Result<Option<Trace>> {
        timeout(READ_LIMIT, self.ask(async move |node| node.traces.trace(id).await)).await?
    }

    async fn search(&self, filter: &Filter) -> Result<Hits> {
        let search = Search { filter: filter.clone(), limit: PAGE_HITS, after: None };
        let found = timeout(READ_LIMIT, self.ask(async move |node| node.traces.search(&search).await)).await??;
        let hits = found.traces.iter().map(|it| Hit {
            id: it.id,
            spans: it.spans,
            complete: it.complete,
            failed: it.failure.is_some(),
        });
        Ok(Hits { hits: hits.collect(), are_all: found.next.is_none() && found.partial.is_none() })
    }

    async fn status(&self) -> Result<Status> {
        let status = timeout(READ_LIMIT, self.ask(async |node| node.health.whole_status().await)).await??;
        let nodes = || Vec::from_iter(status.nodes.iter().map(|it| (it.id, it.state, it.leader, it.hosts, it.lag_ms)));
        let (ledger, storage) = (&status.ledger, &status.storage);
        let (stored, pending, short) = (ledger.stored, ledger.pending, storage.blobs_short_of_copies);
        tracing::debug!(from = self.host.address, stored, pending, short, nodes = ?nodes(), "status");
        Ok(status)
    }
}

pub(super) struct Wire(pub Arc<Cluster>);

#[async_trait]
impl Transport for Wire {
    async fn send(&self, url: &str, shipment: &Shipment) -> Result<Ack, String> {
        let server = self.0.servers.iter().find(|server| server.config.url == url).expect("agents list only nodes");
        let rng = self.0.world.streams.named(format!("copies from {}", shipment.host));
        if rng.chance(server.door.lock().copying) {
            let delay = rng.duration(Duration::ZERO..=[SECOND / 10, COPY_DELAY_MAX][rng.below(2)]);
            let (cluster, copy) = (self.0.clone(), shipment.clone());
            tokio::spawn(async move {
                sleep(delay).await;
                let _unheard = cluster.any().ingest(&copy).await;
            });
        }
        server.ingest(shipment).await.map_err(|cause| cause.to_string())
    }
}
