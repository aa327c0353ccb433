//! Accepts HTTP connections, over TLS if the node has keys.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::gate::HEAD_BYTES_MAX;
use crate::{Gate, Keys};

const CONNECTIONS_MAX: u64 = 16_384;
/// Connections leave at least this many descriptors to files and peers.
const FILES_KEPT_FREE: u64 = 512;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(5);
/// Also how long an idle connection is kept.
const HEAD_WITHIN: Duration = Duration::from_secs(30);
/// A reader that takes no byte of its answer for this long is cut off, which frees the answer.
#[cfg(target_os = "linux")]
const TAKEN_WITHIN: Duration = Duration::from_secs(30);
/// A usual shipment. Left alone, rustls makes a system call for every 4 KiB.
const READ_BYTES: usize = 24 << 10;
const TLS_HANDSHAKE_BYTE: u8 = 22;
const USE_HTTPS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\nthis node speaks only https\n";

pub struct Server {
    listener: TcpListener,
    keys: Option<Arc<Keys>>,
    connections_max: usize,
}

impl Server {
    /// Without keys, refuses any address but loopback.
    pub async fn bind(address: &str, keys: Option<Arc<Keys>>) -> io::Result<Self> {
        let listener = reqpath_platform::listen(address, keys.is_some()).await?;
        let files_max = rlimit::increase_nofile_limit(2 * CONNECTIONS_MAX)?;
        let connections_max = files_max.saturating_sub(FILES_KEPT_FREE).max(files_max / 2).min(CONNECTIONS_MAX);
        Ok(Self { listener, keys, connections_max: connections_max as usize })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves the routes behind a [`Gate`].
    pub async fn serve(mut self, router: Router) -> Infallible {
        let (gate, mut connections) = (Arc::new(Gate::new(router, self.keys)), JoinSet::new());
        loop {
            while connections.try_join_next().is_some() {}
            if connections.len() >= self.connections_max {
                connections.join_next().await;
            }
            let (socket, caller) = axum::serve::Listener::accept(&mut self.listener).await;
            connections.spawn(connect(gate.clone(), caller.ip(), socket));
        }
    }
}

async fn connect(gate: Arc<Gate>, caller: IpAddr, mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(TAKEN_WITHIN))?;
    let Some(tls) = gate.keys().map(|keys| keys.https()) else { return answer(&gate, caller, socket).await };
    let mut first = [0];
    timeout(HANDSHAKE_WITHIN, socket.peek(&mut first)).await??;
    if first != [TLS_HANDSHAKE_BYTE] {
        socket.write_all(USE_HTTPS).await?;
        socket.shutdown().await?;
        return timeout(HANDSHAKE_WITHIN, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await?.map(drop);
    }
    answer(&gate, caller, timeout(HANDSHAKE_WITHIN, tls.accept(BufReader::with_capacity(READ_BYTES, socket))).await??)
        .await
}

async fn answer(gate: &Gate, caller: IpAddr, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let service = hyper::service::service_fn(|request: hyper::Request<_>| async move {
        Ok::<_, Infallible>(gate.handle(caller, request.map(Body::new)).await)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_WITHIN).max_buf_size(HEAD_BYTES_MAX);
    http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
