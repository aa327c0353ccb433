//! Large questions on a node with little memory.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Request, StatusCode};
use axum::response::Response;
use futures::future::join_all;
use reqpath_platform::{Consumer, Memory, MemoryBudget};
use reqpath_store::{Backend, Engine, MemoryTraces, Outcome, QueryError, Segment, SegmentTable, Task};
use serde_json::Value;
use tower::ServiceExt;

use crate::support::{Cluster, traffic};

const TRACES: usize = 10_000;
const LIMIT_BYTES: usize = 32 << 20;

struct Small(MemoryTraces, MemoryBudget);

#[async_trait]
impl Backend for Small {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        self.0.backend().table(read).await
    }

    fn memory_budget(&self) -> MemoryBudget {
        self.1.clone()
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.0.backend().run(task, segments).await
    }
}

fn node() -> (Router, MemoryBudget) {
    node_with(&traffic(0..1_000, |_, usual| usual))
}

fn node_with(traces: &[reqpath_records::Trace]) -> (Router, MemoryBudget) {
    let budget = MemoryBudget::new(|| Memory { used_bytes: 0, limit_bytes: LIMIT_BYTES as u64 });
    let store = Small(MemoryTraces::new([]), budget.clone());
    traces.chunks(500).for_each(|commit| store.0.add(commit));
    (reqpath_api::router(Arc::new(Engine::over(store)), Arc::new(Cluster::default())), budget)
}

async fn ask(node: &Router, address: &str) -> Response {
    node.clone().oneshot(Request::get(address).body(Body::empty()).unwrap()).await.unwrap()
}

async fn text(answer: Response) -> String {
    String::from_utf8(to_bytes(answer.into_body(), usize::MAX).await.unwrap().into()).unwrap()
}

async fn json(node: &Router, address: &str) -> Value {
    let answer = ask(node, address).await;
    let (status, text) = (answer.status(), text(answer).await);
    assert_eq!(status, StatusCode::OK, "{address}: {text}");
    serde_json::from_str(&text).unwrap()
}

async fn exported(node: &Router) -> Vec<String> {
    let (mut after, mut lines, mut is_caught_up) = (String::new(), Vec::new(), false);
    while !is_caught_up {
        let page = ask(node, &format!("/api/v1/export?limit=200000{after}")).await;
        after = format!("&after={}", page.headers()["reqpath-next"].to_str().unwrap());
        is_caught_up = page.headers()["reqpath-caught-up"] == "true";
        lines.extend(text(page).await.lines().map(String::from));
    }
    lines
}

#[tokio::test]
async fn pages_that_wait_for_their_readers_leave_room_for_a_whole_export_and_a_search() {
    let (node, _) = node();
    let mut unread = Vec::new();
    for _ in 0..6 {
        assert_eq!(unread.push_mut(ask(&node, "/api/v1/export?limit=200000").await).status(), StatusCode::OK);
    }
    let lines = exported(&node).await;
    assert_eq!((lines.len(), std::collections::BTreeSet::from_iter(&lines).len()), (TRACES, TRACES));
    assert_eq!(json(&node, "/api/traces?limit=500").await["data"].as_array().unwrap().len(), 500);
    let unread_bytes: usize = join_all(unread.into_iter().map(text)).await.iter().map(String::len).sum();
    assert!(unread_bytes < LIMIT_BYTES / 4, "{unread_bytes}");
}

#[tokio::test]
async fn searches_that_do_not_fit_side_by_side_take_turns_and_are_whole() {
    let (node, budget) = node();
    let first = ask(&node, "/api/traces?limit=2000").await;
    let held_bytes = budget.reserved_bytes(Consumer::Readers);
    assert!(4 * held_bytes > LIMIT_BYTES / 4, "{held_bytes}");
    let others = join_all((0..3).map(|_| json(&node, "/api/traces?limit=2000")));
    let (first, others) = tokio::join!(text(first), others);
    let first: Value = serde_json::from_str(&first).unwrap();
    assert_eq!(first["data"].as_array().unwrap().len(), 2_000);
    assert!(others.iter().all(|other| other["data"].as_array().unwrap().len() == 2_000));
}

#[tokio::test]
async fn a_trace_that_passes_a_requests_share_is_still_opened_found_and_exported() {
    let mut traces = traffic(990..1_000, |_, usual| usual);
    let large = &mut traces[50];
    let call = large.spans.pop().unwrap();
    for number in 0..9_000 {
        let copy = large.spans.push_mut(call.clone());
        (copy.span.id, copy.parent) = (reqpath_records::SpanId((1 << 40) + number), Some(0));
    }
    let (id, spans) = (large.id, large.spans.len());
    let (node, _) = node_with(&traces);
    for route in ["", "/tree"] {
        assert_eq!(json(&node, &format!("/api/v1/traces/{id}{route}")).await["spans"].as_array().unwrap().len(), spans);
    }
    assert_eq!(json(&node, "/api/traces?limit=500").await["data"].as_array().unwrap().len(), 100);
    assert_eq!(exported(&node).await.len(), 100);
}

#[tokio::test]
async fn a_metric_with_more_series_than_fit_is_refused_and_a_usual_one_is_answered() {
    let (node, _) = node();
    let address = |by| format!("/api/v1/query?since=1h&q=%7B%7D%7Ccount_over_time()by({by})");
    let refusal = ask(&node, &address("trace:id,name")).await;
    assert_eq!(refusal.status(), StatusCode::BAD_REQUEST);
    assert!(text(refusal).await.contains("too many series"));
    assert!(json(&node, &address("name")).await["metric"]["spans"].as_u64() >= Some(TRACES as u64));
}
