//! The gate's checks and limits, without sockets.

use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::Request;
use axum::{Router, routing};
use hyper::body::{Frame, SizeHint};
use reqpath_access::{Gate, REFUSED_REQUESTS};

fn gate() -> Gate {
    let router = Router::new().route("/slow", routing::get(std::future::pending::<()>)).fallback(async || "answer");
    Gate::new(router, None)
}

async fn status(gate: &Gate, caller: u8, target: &str, headers: &[(&str, &str)], body: Body) -> u16 {
    let (method, path) = target.split_once(' ').unwrap();
    let mut request = Request::builder().method(method).uri(path).header("host", "127.0.0.1:7700").body(body).unwrap();
    for (name, value) in headers {
        request.headers_mut().insert(name.parse::<axum::http::HeaderName>().unwrap(), value.parse().unwrap());
    }
    gate.handle(IpAddr::from([127, 0, 0, caller]), request).await.status().as_u16()
}

#[tokio::test]
async fn another_sites_page_can_neither_read_nor_write() {
    let refused_before = REFUSED_REQUESTS.load(Relaxed);
    let gate = gate();
    let cases: &[(_, &[_], _)] = &[
        ("GET /", &[], 200),
        ("GET /", &[("host", "LocalHost:80")], 200),
        ("GET /", &[("host", "[::1]:7700")], 200),
        ("POST /api/ingest", &[("origin", "http://127.0.0.1:7700"), ("sec-fetch-site", "same-origin")], 200),
        ("GET /", &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")], 200),
        ("GET /", &[("host", "rebound.example:7700")], 403),
        ("GET /", &[("host", "127.0.0.1.example")], 403),
        ("POST /api/ingest", &[("origin", "https://other.example")], 403),
        ("POST /api/ingest", &[("origin", "http://127.0.0.1:3000")], 403),
        ("POST /order", &[("origin", "null")], 403),
        ("POST /order", &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")], 403),
        ("GET /", &[("sec-fetch-site", "same-site"), ("sec-fetch-dest", "script")], 403),
        ("GET /", &[("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "iframe")], 403),
    ];
    for (target, headers, expected) in cases {
        assert_eq!(status(&gate, 1, target, headers, Body::empty()).await, *expected, "{target} {headers:?}");
    }
    assert!(REFUSED_REQUESTS.load(Relaxed) >= refused_before + 8);
}

#[tokio::test(start_paused = true)]
async fn oversized_and_unfinished_requests_are_refused() {
    let gate = gate();
    let send = async |target: &str, body| status(&gate, 1, target, &[], body).await;
    let chunks = |count| futures::stream::iter(vec![vec![0u8; 1024]; count].into_iter().map(Ok::<_, std::io::Error>));
    assert_eq!(send("POST /api/ingest", vec![0; 8 << 20].into()).await, 200);
    assert_eq!(send("POST /api/ingest", vec![0; (8 << 20) + 1].into()).await, 413);
    assert_eq!(send("POST /api/ingest", Body::from_stream(chunks(8192))).await, 200);
    assert_eq!(send("POST /api/ingest", Body::from_stream(chunks(8193))).await, 413);
    assert_eq!(send("POST /order", vec![0; 65 << 10].into()).await, 413);
    assert_eq!(send(&format!("GET /?{}", "x".repeat(8 << 10)), Body::empty()).await, 414);
    assert_eq!(status(&gate, 1, "GET /", &[("cookie", &"x".repeat(64 << 10))], Body::empty()).await, 431);
    let unfinished = futures::StreamExt::chain(chunks(1), futures::stream::pending());
    assert_eq!(send("POST /api/ingest", Body::from_stream(unfinished)).await, 408);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_reads_is_refused_and_holds_up_nobody_else() {
    let gate = gate();
    let send = async |caller, target: &str| status(&gate, caller, target, &[], Body::empty()).await;
    for _ in 0..2000 {
        assert_eq!(send(1, "GET /").await, 200);
    }
    assert_eq!([send(1, "GET /").await, send(2, "GET /").await, send(1, "POST /api/ingest").await], [429, 200, 200]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(send(1, "GET /").await, 200);

    let meanwhile = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        [send(2, "GET /").await, send(2, "GET /ready").await, send(2, "POST /api/ingest").await]
    };
    tokio::select! {
        _ = futures::future::join_all((0..512).map(|_| send(1, "GET /slow"))) => unreachable!(),
        answers = meanwhile => assert_eq!(answers, [503, 200, 200]),
    }
    assert_eq!(send(2, "GET /").await, 200);
}

#[tokio::test]
async fn a_refusal_of_the_query_api_is_json_like_its_other_errors() {
    let request = Request::get("/api/v1/status").header("host", "rebound.example").body(Body::empty()).unwrap();
    let answer = gate().handle([127, 0, 0, 1].into(), request).await;
    assert!(axum::body::to_bytes(answer.into_body(), 1000).await.unwrap().starts_with(br#"{"error":"#));
}

/// It says this length, gives a kilobyte, and stalls.
struct Stalled(Option<u64>, bool);

impl HttpBody for Stalled {
    type Data = Bytes;
    type Error = std::io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<Option<std::io::Result<Frame<Bytes>>>> {
        match std::mem::replace(&mut self.1, true) {
            true => Poll::Pending,
            false => Poll::Ready(Some(Ok(Frame::data(vec![0; 1024].into())))),
        }
    }

    fn size_hint(&self) -> SizeHint {
        self.0.map(SizeHint::with_exact).unwrap_or_default()
    }
}

#[tokio::test(start_paused = true)]
async fn slow_senders_of_otlp_hold_only_the_room_of_what_they_have_sent() {
    let gate = gate();
    let send = async |body| status(&gate, 1, "POST /v1/traces", &[], body).await;
    let meanwhile = async |slow: Vec<Body>| {
        let later = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            send(vec![0; 16 << 20].into()).await
        };
        tokio::join!(futures::future::join_all(slow.into_iter().map(send)), later).1
    };
    for length in [None, Some(16 << 20)] {
        assert_eq!(meanwhile((0..100).map(|_| Body::new(Stalled(length, false))).collect()).await, 200);
    }
    let most = Bytes::from(vec![0; 15 << 20]);
    let nearly_whole = |_| {
        let first = futures::stream::iter([Ok::<_, std::io::Error>(most.clone())]);
        Body::from_stream(futures::StreamExt::chain(first, futures::stream::pending()))
    };
    assert_eq!(meanwhile((0..34).map(nearly_whole).collect()).await, 503);
}
