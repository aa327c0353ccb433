//! A relay on Tokio, for `checks/parents.py`. Each call has a new random mark, and only the log says whose it is.

use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use reqwest::Client;

async fn get(client: Client, request: String, path: &str) {
    let end = Instant::now() + Duration::from_micros(rand::random_range(0..200));
    while Instant::now() < end {}
    let mark = format!("mk{:016x}", rand::random::<u64>());
    println!("call {request} {mark}");
    let reply = client.get(format!("http://198.18.0.3:9000/{path}")).header("X-Mark", mark).send().await;
    reply.expect("the callee answers").bytes().await.expect("in full");
}

async fn serve(State(client): State<Client>, Path(shape): Path<String>, headers: HeaderMap) -> &'static str {
    let request = headers["X-Mark"].to_str().expect("a mark is text").to_owned();
    let steps = match shape.as_str() {
        "chain" => vec!["users", "orders", "prices"],
        "loop" => vec!["items"; rand::random_range(1..=40)],
        "wait" => vec!["users", "nap", "orders"],
        _ => vec!["fan"],
    };
    for step in steps {
        let get = |path| get(client.clone(), request.clone(), path);
        match step {
            "nap" => tokio::time::sleep(Duration::from_millis(rand::random_range(50..150))).await,
            "fan" => drop(tokio::task::JoinSet::from_iter((0..20).map(|_| get("items"))).join_all().await),
            path => get(path).await,
        }
    }
    "ok"
}

#[tokio::main]
async fn main() -> std::io::Result<()> {
    #[expect(deprecated, reason = "reqwest wants a provider, and this one is built anyway")]
    let _ = tokio_rustls::rustls::crypto::ring::default_provider().install_default();
    let app = Router::new().route("/{shape}", axum::routing::get(serve)).with_state(Client::new());
    axum::serve(tokio::net::TcpListener::bind("0.0.0.0:8000").await?, app).await
}
