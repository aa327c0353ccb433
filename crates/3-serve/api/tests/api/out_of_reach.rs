//! With stored traces out of reach, every route gives its whole answer, a declared part, or 503.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use reqpath_blobs::BlobId;
use reqpath_records::Trace;
use reqpath_store::{Backend, Engine, MemoryTraces, Outcome, QueryError, Reader, Segment, SegmentTable, Source, Task};

use crate::support::{Cluster, Request, Server, traffic};

/// Only the blobs from this number on can be read.
struct Failing {
    all: MemoryTraces,
    readable_from: u32,
    broken: Reader,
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
        match segments.iter().all(|segment| segment.blob.number >= self.readable_from) {
            true => self.all.backend().run(task, segments).await,
            false => task.run_all(&self.broken, &segments).await,
        }
    }
}

fn router(batches: &[&[Trace]], readable_from: u32) -> axum::Router {
    let all = MemoryTraces::new([]);
    batches.iter().for_each(|traces| all.add(traces));
    let backend = Failing { all, readable_from, broken: Reader::new(Arc::new(Down), 1 << 20) };
    reqpath_api::router(Arc::new(Engine::over(backend)), Arc::new(Cluster::default()))
}

#[tokio::test]
async fn no_route_is_short_and_silent() {
    let traces = traffic(900..1000, |number, usual| Request { fails: number > 9500, ..usual });
    let last = traces.last().unwrap();
    let runner_up = last.spans[1].inference.as_ref().unwrap().runners_up[0].parent;
    // A router lists its paths only in this form.
    let listing = format!("{:?}", router(&[], 0));
    let paths: BTreeSet<&str> = listing.split('"').filter(|text| text.starts_with("/api/")).collect();
    assert!(paths.len() >= 24, "{paths:?}");

    let (sound, broken) = (Server::of(router(&[&traces], 0)).await, Server::of(router(&[&traces], u32::MAX)).await);
    // The process's own figures change by themselves.
    for path in paths.into_iter().filter(|&path| path != "/api/v1/process") {
        let address = path.replace("{span}", &runner_up.to_string()).replace("{id}", &last.id.to_string());
        let address = address.replace("{service}", "web");
        let (whole, given) = (sound.get(&address).await, broken.get(&address).await);
        assert!(whole.status() == 200 || path.contains('*'), "{path}: {}", whole.status());
        let (status, whole, given) = (given.status(), whole.text().await.unwrap(), given.text().await.unwrap());
        let is_declared = status == 200 && given.contains("traces are out of reach");
        assert!(status == 503 || is_declared || given == whole, "{path} is short and silent: {status} {given}");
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
