//! The client's way past nodes that say nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use reqpath_records::status::Status;

use crate::support::{Cluster, Server, client};

#[tokio::test]
async fn silent_nodes_are_passed_over_long_before_their_time_limit() {
    let silent = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [a, b, c] = silent.each_ref().map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let server = Server::with(&[], Cluster::default()).await;
    let client = client(&[&a, &b, &c, &server.url]);
    tokio::time::timeout(Duration::from_secs(10), client.status()).await.unwrap().unwrap();
    assert_eq!(client.url(), server.url);
}

#[tokio::test]
async fn a_node_that_is_slow_but_alive_is_left_to_answer() {
    let asked = Arc::new(AtomicU32::new(0));
    let slow = |asked: Arc<AtomicU32>| {
        let answer = async move || {
            asked.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_secs(1)).await;
            Json(Status::default())
        };
        Server::of(Router::new().route("/api/v1/status", get(answer)))
    };
    let (one, other) = (slow(asked.clone()).await, slow(asked.clone()).await);
    client(&[&one.url, &other.url]).status().await.unwrap();
    assert_eq!(asked.load(Relaxed), 1);
}

#[tokio::test]
async fn a_silent_node_is_passed_over_for_one_that_only_reads() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let routes = Router::new().route("/api/v1/status", get(async || Json(Status::default())));
    let reader = Server::of(routes.route("/ready", get(async || axum::http::StatusCode::SERVICE_UNAVAILABLE))).await;
    let client = client(&[&format!("http://{}", silent.local_addr().unwrap()), &reader.url]);
    tokio::time::timeout(Duration::from_secs(10), client.status()).await.unwrap().unwrap();
}
