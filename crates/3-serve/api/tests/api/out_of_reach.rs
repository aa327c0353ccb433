//! With stored traces or workers out of reach, every route gives its whole answer, a declared part, or 503.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use reqpath_api::{Health, Measure};
use reqpath_blobs::BlobId;
use reqpath_records::reports::{ClockReport, InstanceReport};
use reqpath_records::status::Status;
use reqpath_records::{Name, SECOND_NS, Trace};
use reqpath_store::{Backend, Engine, MemoryTraces, Outcome, QueryError, Reader, Segment, SegmentTable, Source, Task};

use crate::support::{Cluster, NOW_NS, Request, Server, traffic};

const UNSEALED_S: usize = 30;

/// Only the blobs from this number on can be read.
struct Failing {
    all: MemoryTraces,
    readable_from: u32,
    broken: Reader,
    /// Set by the first read.
    was_read: Arc<AtomicBool>,
}

struct Down;

#[async_trait]
impl Source for Down {
    async fn read(&self, _: BlobId, _: Range<u64>) -> Result<Bytes, String> {
        Err("the store is down".into())
    }
}

#[async_trait]
impl Backend for Failing {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        self.all.backend().table(read).await
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.was_read.store(true, Relaxed);
        match segments.iter().all(|segment| segment.blob.number >= self.readable_from) {
            true => self.all.backend().run(task, segments).await,
            false => task.run_all(&self.broken, &segments).await,
        }
    }
}

/// What a cluster says while it cannot reach the worker that links `web-host`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum WorkerIds {
    Reached,
    /// The status names the host as unaccounted, or has it from its checkpoint, fails, or never comes.
    Unaccounted,
    Behind,
    Failing,
    Hanging,
}

struct Node {
    workers: WorkerIds,
    /// Retention moves on to this time during the first read.
    kept_since_ns: Option<i64>,
    was_read: Arc<AtomicBool>,
}

impl Node {
    async fn ask<T>(&self, whole: impl Future<Output = Result<T, String>>) -> Result<T, String> {
        match self.workers {
            WorkerIds::Reached => whole.await,
            WorkerIds::Hanging => std::future::pending().await,
            _ => Err("some hosts are still being taken over by a node".into()),
        }
    }
}

#[async_trait]
impl Health for Node {
    async fn status(&self) -> Result<Status, String> {
        let whole = Cluster::default().status().await?;
        match self.workers {
            WorkerIds::Unaccounted => {
                Ok(Status { agents: Vec::new(), unaccounted_hosts: vec!["web-host".into()], ..whole })
            }
            WorkerIds::Behind => Ok(Status { lag_ms: 1000 * UNSEALED_S as u64, ..whole }),
            _ => self.ask(async { Ok(whole) }).await,
        }
    }

    async fn instances(&self) -> Result<Vec<InstanceReport>, String> {
        self.ask(Cluster::default().instances()).await
    }

    async fn plans(&self, host: Name) -> Result<Vec<InstanceReport>, String> {
        self.ask(Cluster::default().plans(host)).await
    }

    async fn clocks(&self) -> Result<Vec<ClockReport>, String> {
        self.ask(Cluster::default().clocks()).await
    }

    fn kept_since_ns(&self) -> [Option<i64>; 2] {
        [self.kept_since_ns.filter(|_| self.was_read.load(Relaxed)); 2]
    }

    fn measures(&self) -> Vec<Measure> {
        Vec::new()
    }
}

fn router_of(batches: &[&[Trace]], readable_from: u32, workers: WorkerIds, kept_since_ns: Option<i64>) -> axum::Router {
    let (all, was_read) = (MemoryTraces::new([]), Arc::<AtomicBool>::default());
    batches.iter().for_each(|traces| all.add(traces));
    let backend =
        Failing { all, readable_from, broken: Reader::new(Arc::new(Down), 1 << 20), was_read: was_read.clone() };
    reqpath_api::router(Arc::new(Engine::over(backend)), Arc::new(Node { workers, kept_since_ns, was_read }))
}

/// Only the batches from this number on can be read. They count from 1.
pub fn router(batches: &[&[Trace]], readable_from: u32) -> axum::Router {
    router_of(batches, readable_from, WorkerIds::Reached, None)
}

/// Its status, whether it says that it is a part, and its text.
pub async fn answer(server: &Server, address: &str) -> (u16, bool, String) {
    let response = server.get(address).await;
    let (status, has_header) = (response.status().as_u16(), response.headers().contains_key("reqpath-partial"));
    let text = response.text().await.unwrap();
    (status, status == 200 && (has_header || text.contains("\"partial_because\":[\"")), text)
}

#[tokio::test]
async fn no_route_is_short_and_silent() {
    let traces = traffic(900..1000, |number, usual| Request { fails: number > 9500, ..usual });
    // A worker that is out of reach seals nothing.
    let (sealed, unsealed) = traces.split_at(traces.len() - 10 * UNSEALED_S);
    let last = sealed.last().unwrap();
    let runner_up = last.spans[1].inference.as_ref().unwrap().runners_up[0].parent;
    // A router lists its paths only in this form.
    let listing = format!("{:?}", router(&[], 0));
    let paths: BTreeSet<&str> = listing.split('"').filter(|text| text.starts_with("/api/")).collect();
    assert!(paths.len() >= 24, "{paths:?}");

    let sound = Server::of(router(&[sealed, unsealed], 0)).await;
    let mut faults = vec![(u32::MAX, WorkerIds::Reached), (u32::MAX, WorkerIds::Unaccounted)];
    faults.extend(
        [WorkerIds::Unaccounted, WorkerIds::Behind, WorkerIds::Failing, WorkerIds::Hanging].map(|workers| (0, workers)),
    );
    let check = async |path: &str, (readable_from, workers): (u32, WorkerIds)| {
        let batches = if workers == WorkerIds::Reached { &[sealed, unsealed][..] } else { &[sealed] };
        let broken = Server::of(router_of(batches, readable_from, workers, None)).await;
        let address = path.replace("{span}", &runner_up.to_string()).replace("{id}", &last.id.to_string());
        let needed = match path {
            "/api/v1/services/{service}/route" => "?method=GET%20/",
            _ if path.starts_with("/api/metrics/") => "?service=web&quantile=0.5",
            _ => "",
        };
        let address = address.replace("{service}", "web") + needed;
        let ((whole_status, is_part, whole), (status, is_declared, given)) =
            (answer(&sound, &address).await, answer(&broken, &address).await);
        assert!((whole_status == 200 || path.contains('*')) && !is_part, "{path}: {whole_status} {whole}");
        // The status says so by its lag. An export is of final traces, and its cursor leads to those that follow.
        let is_declared = is_declared
            || status == 200 && path == "/api/v1/status" && workers == WorkerIds::Behind
            || status == 200 && path == "/api/v1/export" && given.lines().count() == sealed.len();
        let needs_no_blob = path.ends_with("=20s") && workers != WorkerIds::Reached;
        let names_blobs = readable_from == 0 || needs_no_blob || given.contains("traces are out of reach");
        let is_honest = status == 503 || is_declared && names_blobs || given == whole;
        (!is_honest).then(|| format!("{path} with {readable_from} and {workers:?}: {status} {given:.200}"))
    };
    // The process's own figures change by themselves.
    let paths = paths.into_iter().filter(|&path| path != "/api/v1/process");
    // These searches find nothing but what is unsealed.
    let paths = paths.chain([
        "/api/v1/traces?since=20s",
        "/api/traces?start=20s",
        "/api/v3/traces?start_time_min=20s",
        "/api/v3/trace-summaries?start_time_min=20s",
    ]);
    let checks =
        paths.flat_map(|path| faults.iter().map(move |&fault| (path, fault))).map(|(path, fault)| check(path, fault));
    let silent: Vec<String> = join_all(checks).await.into_iter().flatten().collect();
    assert!(silent.is_empty(), "short and silent: {silent:#?}");
}

#[tokio::test]
async fn what_retention_removes_during_a_read_is_told() {
    let traces = traffic(900..1000, |_, usual| usual);
    for route in [
        "/api/v1/overview?since=1m",
        "/api/v1/map?since=1m",
        "/api/v1/traces?since=1m&limit=2000",
        "/api/traces?service=web&limit=1500",
    ] {
        let server = Server::of(router_of(&[&traces], 0, WorkerIds::Reached, Some(NOW_NS - 30 * SECOND_NS))).await;
        let (_, is_declared, text) = answer(&server, route).await;
        assert!(is_declared && text.contains("retention has removed"), "{route}");
    }
}

#[tokio::test]
async fn a_tree_doubts_its_culprit_while_earlier_traces_are_out_of_reach() {
    let (earlier, later) = (traffic(850..950, |_, it| it), traffic(950..1000, |_, it| Request { fails: true, ..it }));
    let address = format!("/api/v1/traces/{}/tree", later[400].id);
    let sound = Server::of(router(&[&earlier, &later], 0)).await.json(&address, 200).await;
    assert!(sound["first_failure"]["culprit"].is_null());
    let short = Server::of(router(&[&earlier, &later], 2)).await.json(&address, 200).await;
    assert_eq!(short["first_failure"]["culprit"]["sure"], false);
}

#[tokio::test]
async fn hosts_that_wait_for_a_store_do_not_make_the_cluster_unreachable() {
    let server = Server::of(router_of(&[], 0, WorkerIds::Unaccounted, None)).await;
    let page = answer(&server, "/metrics").await.2;
    assert!(page.contains("reqpath_cluster_reachable 1") && page.contains("reqpath_hosts_unaccounted 1"), "{page}");
}
