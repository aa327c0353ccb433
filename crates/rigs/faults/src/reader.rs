//! The questions that the checker keeps asking each node. One that gets no answer leaves no mark on the history.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqpath_records::status::Status;
use reqpath_records::{SECOND_NS, Trace, TraceId};
use reqpath_store::{ExportCursor, ExportPage, Filter};
use tokio::time::sleep;

use crate::History;

/// Also how long after its deadline a complete trace could appear unnoticed, were there only one node to ask.
const EXPORT_PAUSE: Duration = Duration::from_millis(300);
const QUESTION_PAUSE: Duration = Duration::from_millis(1000);

/// One node, as a reader reaches it. Every call must have a time limit.
#[async_trait]
pub trait Reader: Send + Sync {
    async fn export(&self, after: ExportCursor) -> Result<ExportPage>;

    async fn trace(&self, id: TraceId) -> Result<Option<Trace>>;

    /// Only the filter's `from_ns`, `until_ns`, `failed` and `complete` are ever set.
    async fn search(&self, filter: &Filter) -> Result<Hits>;

    async fn status(&self) -> Result<Status>;
}

#[derive(Clone, Debug)]
pub struct Hits {
    pub hits: Vec<Hit>,
    /// The node spoke of no further page and of no data out of reach.
    pub are_all: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit {
    pub id: TraceId,
    pub spans: u32,
    pub complete: bool,
    pub failed: bool,
}

impl From<&Trace> for Hit {
    fn from(trace: &Trace) -> Self {
        let (complete, failed) = (trace.is_complete(), trace.first_failure.is_some());
        Hit { id: trace.id, spans: trace.spans.len() as u32, complete, failed }
    }
}

/// Follows the node's export, and keeps asking it for traces, searches and its ledger. Drop it to stop.
pub async fn watch(history: &History, node: &dyn Reader, seed: u64) {
    let follow = async {
        let (export, mut cursor) = (history.open_export(), ExportCursor::default());
        loop {
            let _ = catch_up(history, node, export, &mut cursor).await;
            sleep(EXPORT_PAUSE).await;
        }
    };
    let question = async {
        let mut random = SmallRng::seed_from_u64(seed);
        loop {
            let _ = read_status(history, node).await;
            let _ = cross_examine(history, node, &mut random).await;
            sleep(QUESTION_PAUSE.mul_f64(random.random_range(0.5..1.5))).await;
        }
    };
    futures::join!(follow, question);
}

/// Reads all that a node has, once agents have finished. Fails, and may be tried again, if the node does not answer,
/// spans are still pending, or the ledger moves meanwhile.
pub async fn audit(history: &History, node: &dyn Reader, seed: u64) -> Result<()> {
    let before = read_status(history, node).await?.ledger;
    ensure!(before.pending == 0, "{} spans are still in no trace", before.pending);
    // A trace is counted at its commit, and shown only after the next heartbeat.
    sleep(QUESTION_PAUSE).await;
    let export = history.open_export();
    catch_up(history, node, export, &mut ExportCursor::default()).await?;
    cross_examine(history, node, &mut SmallRng::seed_from_u64(seed)).await?;
    let status = read_status(history, node).await?;
    ensure!(status.ledger == before, "the ledger still moves");
    history.record().audits.push((status, export));
    Ok(())
}

async fn catch_up(history: &History, node: &dyn Reader, export: usize, cursor: &mut ExportCursor) -> Result<()> {
    loop {
        let asked_ns = history.now_ns();
        let page = node.export(*cursor).await.context("export")?;
        let caught_up = page.caught_up;
        *cursor = page.next;
        history.exported(export, asked_ns, page);
        if caught_up {
            return Ok(());
        }
    }
}

async fn read_status(history: &History, node: &dyn Reader) -> Result<Status> {
    let asked_ns = history.now_ns();
    let status = node.status().await.context("status")?;
    let read = history.read(asked_ns, status.clone());
    history.record().statuses.push(read);
    Ok(status)
}

/// Looks up a trace that some node has shown, searches around it, and looks up one of the hits.
async fn cross_examine(history: &History, node: &dyn Reader, random: &mut SmallRng) -> Result<()> {
    let Some((id, start_ns)) = choose_trace(history, random) else { return Ok(()) };
    look_up(history, node, id).await?;
    let mut maybe = || random.random_bool(0.3).then(|| random.random());
    let (from_ns, until_ns) = (Some(start_ns - SECOND_NS / 2), Some(start_ns + SECOND_NS / 2));
    let filter = Filter { from_ns, until_ns, failed: maybe(), complete: maybe(), ..Filter::default() };
    let asked_ns = history.now_ns();
    let found = node.search(&filter).await.context("search")?;
    let hit = found.hits.choose(random).copied();
    let read = history.read(asked_ns, (filter, found));
    history.record().searches.push(read);
    match hit {
        Some(hit) => look_up(history, node, hit.id).await,
        None => Ok(()),
    }
}

/// Half of the time the newest, which a node that lags would not have.
fn choose_trace(history: &History, random: &mut SmallRng) -> Option<(TraceId, i64)> {
    let record = history.record();
    let id = *if random.random() { record.trace_ids.last() } else { record.trace_ids.choose(random) }?;
    Some((id, record.traces[&id].trace.root().start_ns))
}

async fn look_up(history: &History, node: &dyn Reader, id: TraceId) -> Result<()> {
    let asked_ns = history.now_ns();
    let trace = node.trace(id).await.context("look-up")?;
    let read = history.read(asked_ns, (id, trace.as_ref().is_some_and(|trace| trace.id == id)));
    let mut record = history.record();
    trace.into_iter().for_each(|trace| record.see(trace, read.answered_ns));
    record.lookups.push(read);
    Ok(())
}
