use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::StatusCode;
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use reqpath_api::v1::Selection;
use reqpath_api::{ClientError, Export};
use reqpath_records::{Trace, TraceLine};
use reqpath_store::MemoryTraces;

use crate::support::{Cluster, Server, client, traffic};

fn node(store: &Arc<MemoryTraces>) -> Router {
    reqpath_api::router(store.clone(), Arc::new(Cluster::default()))
}

/// A node that spoils the answers whose numbers are chosen: by turns it refuses, or breaks off half way.
async fn failing_node(store: &Arc<MemoryTraces>, fails: fn(usize) -> bool) -> Server {
    let answers = Arc::new(AtomicUsize::new(0));
    let spoil = move |response: Response| {
        let number = answers.fetch_add(1, Relaxed);
        async move {
            if !fails(number) {
                return response;
            }
            if number.is_multiple_of(2) {
                return StatusCode::SERVICE_UNAVAILABLE.into_response();
            }
            let (head, body) = response.into_parts();
            let body = to_bytes(body, usize::MAX).await.unwrap();
            let halves = [Ok(body.slice(..body.len() / 2)), Err("the node died")];
            Response::from_parts(head, Body::from_stream(futures::stream::iter(halves)))
        }
    };
    Server::of(node(store).layer(map_response(spoil))).await
}

fn small_pages() -> Selection {
    Selection { limit: Some(100), ..Selection::default() }
}

async fn until_caught_up(export: &mut Export) -> Result<Vec<Trace>, ClientError> {
    let mut traces = Vec::new();
    loop {
        let page = export.next_page().await?;
        traces.extend(page.traces);
        if page.caught_up {
            return Ok(traces);
        }
    }
}

#[tokio::test]
async fn every_trace_comes_once_though_nodes_keep_failing() {
    let (early, late) = (traffic(0..50, |_, usual| usual), traffic(50..60, |_, usual| usual));
    let store = Arc::new(MemoryTraces::new(&early));
    let (one, other) =
        (failing_node(&store, |number| number % 3 > 0).await, failing_node(&store, |number| number % 5 > 2).await);
    let mut export = client(&[&one.url, &other.url]).export(small_pages());
    assert_eq!(until_caught_up(&mut export).await.unwrap(), early);
    store.add(&late);
    assert_eq!(until_caught_up(&mut export).await.unwrap(), late);
    assert_eq!(until_caught_up(&mut export).await.unwrap(), []);
}

#[tokio::test]
async fn a_cluster_that_stays_away_is_an_error_and_not_an_end() {
    static IS_AWAY: AtomicBool = AtomicBool::new(false);
    let store = Arc::new(MemoryTraces::new(traffic(0..50, |_, usual| usual)));
    let server = failing_node(&store, |_| IS_AWAY.load(Relaxed)).await;
    let mut export = client(&[&server.url]).export(small_pages());
    assert!(!export.next_page().await.unwrap().caught_up);
    IS_AWAY.store(true, Relaxed);
    tokio::time::pause();
    let error = until_caught_up(&mut export).await.unwrap_err().to_string();
    assert!(error.contains(&server.url), "{error}");
}

#[tokio::test]
async fn a_page_may_take_any_time_as_long_as_it_keeps_coming() {
    let traces = traffic(0..5, |_, usual| usual);
    let trickle = async |response: Response| {
        let (head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        let pieces = Vec::from_iter(body.chunks(body.len() / 30).map(<[u8]>::to_vec));
        let after_a_second = async |piece| {
            tokio::time::advance(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(piece)
        };
        Response::from_parts(head, Body::from_stream(futures::stream::iter(pieces).then(after_a_second)))
    };
    let server = Server::of(node(&Arc::new(MemoryTraces::new(&traces))).layer(map_response(trickle))).await;
    // While a blocking task lives, a paused clock moves only by hand.
    let (_running, until_the_end) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || until_the_end.recv());
    tokio::time::pause();
    let mut export = client(&[&server.url]).export(Selection::default());
    assert_eq!(until_caught_up(&mut export).await.unwrap(), traces);
}

#[tokio::test]
async fn another_kind_of_server_is_told_from_an_empty_cluster() {
    let stranger = Server::of(Router::new().fallback(async || "hello")).await;
    let error = client(&[&stranger.url]).export(Selection::default()).next_page().await.unwrap_err();
    assert!(error.to_string().contains("is not a node of reqpath"), "{error}");
}

#[tokio::test]
async fn pages_of_json_lines_are_chained_by_their_headers() {
    let traces = traffic(0..20, |_, usual| usual);
    let server = Server::with(&traces, Cluster::default()).await;
    let (mut exported, mut after) = (Vec::new(), String::new());
    loop {
        let page = server.get(&format!("/api/v1/export?limit=100&since={}{after}", traces[50].root().start_ns)).await;
        after = format!("&after={}", page.headers()["reqpath-next"].to_str().unwrap());
        let caught_up = page.headers()["reqpath-caught-up"] == "true";
        let text = page.text().await.unwrap();
        exported.extend(
            text.lines().map(|line| Trace::try_from(serde_json::from_str::<TraceLine>(line).unwrap()).unwrap()),
        );
        if caught_up {
            break;
        }
    }
    assert_eq!(exported, traces[50..]);
}

#[tokio::test]
async fn a_command_of_an_earlier_release_gets_no_page_that_it_would_misread() {
    let earlier = "application/vnd.reqpath.page; version=0.1.0";
    let server = Server::with(&[], Cluster::default()).await;
    let request = reqpath_agent::http_client().unwrap().get(format!("{}/api/v1/export", server.url));
    let answer = request.header("accept", earlier).send().await.unwrap();
    assert_eq!(answer.headers()["content-type"], "application/jsonl");
}
