//! Accepts HTTP connections, over TLS if the node has keys.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, HOST, HeaderValue};
use axum::response::IntoResponse;
use hyper::server::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use reqpath_platform::{Memory, Place, Places};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::gate::HEAD_BYTES_MAX;
use crate::{AccessLog, Gate, Keys, NamedTokens, REFUSED_REQUESTS, otlp};

const CONNECTIONS_MAX: u64 = 16_384;
/// Connections leave at least this many descriptors to files and peers. Strangers at the peer port can take half.
const FILES_KEPT_FREE: u64 = 1024;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(5);
/// Also how long an idle connection is kept.
const HEAD_WITHIN: Duration = Duration::from_secs(30);
/// A reader that takes no byte of its answer for this long is cut off, which frees the answer.
#[cfg(target_os = "linux")]
const TAKEN_WITHIN: Duration = Duration::from_secs(30);
/// A usual shipment. Left alone, rustls makes a system call for every 4 KiB.
const READ_BYTES: usize = 24 << 10;
/// Of `PRI * HTTP/2.0`. No method of HTTP/1 that is served begins so.
const HTTP2_START: &[u8] = b"PRI";
const STREAMS_MAX: u32 = 64;
const TLS_HANDSHAKE_BYTE: u8 = 22;
const USE_HTTPS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\nthis node speaks only https\n";
const SLOW_HEAD: &[u8] =
    b"HTTP/1.1 408 Request Timeout\r\nconnection: close\r\n\r\nthe headers did not arrive whole and in time\n";

pub struct Server {
    listener: TcpListener,
    keys: Option<Arc<Keys>>,
    pub tokens: Option<Box<dyn NamedTokens>>,
    pub log: Option<AccessLog>,
    pub memory: Memory,
    connections_max: usize,
}

impl Server {
    /// Without keys, refuses any address but loopback.
    pub async fn bind(address: &str, keys: Option<Arc<Keys>>) -> io::Result<Self> {
        let listener = reqpath_platform::listen(address, keys.is_some()).await?;
        let files_max = rlimit::increase_nofile_limit(2 * CONNECTIONS_MAX)?;
        let connections_max = files_max.saturating_sub(FILES_KEPT_FREE).max(files_max / 2).min(CONNECTIONS_MAX);
        let (memory, connections_max) = (Memory::UNLIMITED, connections_max as usize);
        Ok(Self { listener, keys, tokens: None, log: None, memory, connections_max })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves the routes behind a [`Gate`].
    pub async fn serve(mut self, router: Router) -> Infallible {
        let mut gate = Gate::new(router, self.keys);
        (gate.tokens, gate.log) = (self.tokens, self.log);
        gate.fit_into(self.memory);
        let (gate, mut connections) = (Arc::new(gate), JoinSet::new());
        let mut places = Places::new(self.connections_max);
        loop {
            while connections.try_join_next().is_some() {}
            let (socket, address) = axum::serve::Listener::accept(&mut self.listener).await;
            let (gate, caller) = (gate.clone(), places.take(address.ip()).await);
            connections.spawn(async move { caller.unless_evicted(connect(&gate, &caller, socket)).await });
        }
    }
}

async fn connect(gate: &Arc<Gate>, caller: &Place, mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(TAKEN_WITHIN))?;
    let Some(tls) = gate.keys().map(|keys| keys.https()) else { return answer(gate, caller, socket).await };
    let mut first = [0];
    timeout(HANDSHAKE_WITHIN, socket.peek(&mut first)).await??;
    if first != [TLS_HANDSHAKE_BYTE] {
        socket.write_all(USE_HTTPS).await?;
        socket.shutdown().await?;
        return timeout(HANDSHAKE_WITHIN, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await?.map(drop);
    }
    answer(gate, caller, timeout(HANDSHAKE_WITHIN, tls.accept(BufReader::with_capacity(READ_BYTES, socket))).await??)
        .await
}

async fn answer(gate: &Arc<Gate>, caller: &Place, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    // Larger reads pass this buffer by.
    let mut stream = BufReader::with_capacity(HTTP2_START.len(), stream);
    match timeout(HEAD_WITHIN, stream.fill_buf()).await?? == HTTP2_START {
        true => answer_http2(gate, caller, stream).await,
        false => answer_http1(gate, caller, stream).await,
    }
}

/// Only OTLP is served so, since gRPC needs it.
async fn answer_http2(gate: &Arc<Gate>, caller: &Place, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let (address, has_role) = (caller.address, Arc::new(Notify::new()));
    let service = hyper::service::service_fn(|mut request: hyper::Request<_>| {
        let (gate, has_role) = (gate.clone(), has_role.clone());
        async move {
            if !otlp::is_path(request.uri().path()) {
                return Ok(
                    (StatusCode::HTTP_VERSION_NOT_SUPPORTED, "only OTLP is served over HTTP/2\n").into_response()
                );
            }
            let host = request.uri().authority().and_then(|host| HeaderValue::from_str(host.as_str()).ok());
            request.headers_mut().extend(host.map(|host| (HOST, host)));
            Ok::<_, Infallible>(gate.handle_noting(address, request.map(Body::new), || has_role.notify_one()).await)
        }
    });
    let mut http = http2::Builder::new(TokioExecutor::new());
    http.timer(TokioTimer::new()).keep_alive_interval(HEAD_WITHIN);
    http.max_concurrent_streams(STREAMS_MAX).max_header_list_size(HEAD_BYTES_MAX as u32);
    let mut connection = std::pin::pin!(http.serve_connection(TokioIo::new(stream), service));
    loop {
        tokio::select! {
            ended = &mut connection => return ended.map_err(io::Error::other),
            heard = timeout(HEAD_WITHIN, has_role.notified()) => match heard {
                Ok(()) if !caller.are_all_taken() => caller.keep(),
                _ => break,
            },
        }
    }
    // It is idle, or others wait for a place.
    connection.as_mut().graceful_shutdown();
    timeout(HEAD_WITHIN, connection).await?.map_err(io::Error::other)
}

async fn answer_http1(gate: &Gate, caller: &Place, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let service = hyper::service::service_fn(|request: hyper::Request<_>| async move {
        let mut response = gate.handle_noting(caller.address, request.map(Body::new), || caller.keep()).await;
        // Agents are never idle, so those that wait for a place would wait for ever.
        if caller.are_all_taken() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok::<_, Infallible>(response)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_WITHIN).max_buf_size(HEAD_BYTES_MAX);
    let mut connection = http.serve_connection(TokioIo::new(stream), service);
    let Err(error) = (&mut connection).await else { return Ok(()) };
    // These never reach the gate. Hyper answers a head that is too large, and only closes one that is too slow.
    let parts = connection.into_parts();
    let is_too_slow = error.is_timeout() && !parts.read_buf.is_empty();
    REFUSED_REQUESTS.fetch_add((is_too_slow || error.is_parse_too_large()).into(), Relaxed);
    if is_too_slow {
        let mut stream = parts.io.into_inner();
        timeout(HANDSHAKE_WITHIN, async { stream.write_all(SLOW_HEAD).await.and(stream.flush().await) }).await??;
    }
    Err(io::Error::other(error))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncReadExt};

    use super::*;

    #[tokio::test]
    async fn callers_that_are_never_idle_take_turns_at_too_few_places() {
        let server = Server { connections_max: 3, ..Server::bind("127.0.0.1:0", None).await.unwrap() };
        let address = server.address().unwrap();
        tokio::spawn(server.serve(Router::new()));
        let (mut sockets, mut closed) = (Vec::new(), Vec::new());
        for _ in 0..6 {
            let mut socket = BufReader::new(TcpStream::connect(address).await.unwrap());
            socket.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
            let mut head = String::new();
            let read = async { while socket.read_line(&mut head).await.unwrap() > 2 {} };
            timeout(HEAD_WITHIN / 2, read).await.expect("a place is made before any connection times out");
            closed.push(head.contains("connection: close"));
            sockets.push(socket);
        }
        assert_eq!((closed[0], closed[5]), (false, true));
    }

    #[tokio::test]
    async fn a_caller_gets_a_place_beside_ones_that_say_nothing() {
        let server = Server { connections_max: 1, ..Server::bind("127.0.0.1:0", None).await.unwrap() };
        let address = server.address().unwrap();
        tokio::spawn(server.serve(Router::new()));
        let (_silent, mut caller) =
            (TcpStream::connect(address).await.unwrap(), TcpStream::connect(address).await.unwrap());
        caller.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
        timeout(HEAD_WITHIN / 20, caller.read_u8()).await.expect("a silent caller keeps its place").unwrap();
    }

    #[tokio::test]
    async fn callers_that_never_finish_their_heads_make_way_and_a_known_one_does_not() {
        let server = Server { connections_max: 4, ..Server::bind("127.0.0.1:0", None).await.unwrap() };
        let address = server.address().unwrap();
        tokio::spawn(server.serve(Router::new()));
        let ask = async |socket: &mut BufReader<TcpStream>| {
            socket.write_all(b"GET / HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
            let mut head = String::new();
            while timeout(HEAD_WITHIN / 2, socket.read_line(&mut head)).await.unwrap().unwrap() > 2 {}
            assert!(head.starts_with("HTTP/1.1 404"));
        };
        let dial = async || BufReader::new(TcpStream::connect(address).await.unwrap());
        let (mut known, mut slow) = (dial().await, Vec::new());
        ask(&mut known).await;
        for _ in 0..8 {
            slow.push_mut(dial().await).write_all(b"GET / HT").await.unwrap();
        }
        ask(&mut dial().await).await;
        ask(&mut known).await;
    }

    #[tokio::test(start_paused = true)]
    async fn heads_that_never_reach_the_gate_are_answered_and_counted() {
        let gate = Arc::new(Gate::new(Router::new(), None));
        let cases = [
            (format!("GET / HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(120)), "HTTP/1.1 431", 1),
            (format!("GET / HTTP/1.1\r\na: {}\r\n\r\n", "b".repeat(200_000)), "HTTP/1.1 431", 1),
            ("GET / HTTP/1.1\r\n".into(), "HTTP/1.1 408", 1),
            (String::new(), "", 0),
        ];
        for (head, status, count) in cases {
            let ((mut caller, stream), before) = (tokio::io::duplex(1 << 20), REFUSED_REQUESTS.load(Relaxed));
            caller.write_all(head.as_bytes()).await.unwrap();
            let place = Places::new(2).take([127, 0, 0, 1].into()).await;
            assert!(answer(&gate, &place, stream).await.is_err());
            let mut said = String::new();
            caller.read_to_string(&mut said).await.unwrap();
            assert_eq!((&said[..said.len().min(12)], REFUSED_REQUESTS.load(Relaxed) - before), (status, count));
        }
    }
}
