//! Accepts HTTP connections, over TLS if the node has keys.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Gate;

const CONNECTIONS_MAX: u64 = 16_384;
/// Connections leave at least this many descriptors to files and peers.
const FILES_KEPT_FREE: u64 = 512;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(5);
/// Also how long an idle connection is kept.
const HEAD_WITHIN: Duration = Duration::from_secs(30);
const HEAD_BYTES_MAX: usize = 64 << 10;
const TLS_HANDSHAKE_BYTE: u8 = 22;
const USE_HTTPS: &[u8] = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\nthis node speaks only https\n";

/// Refuses to listen off loopback unless the gate has keys. Gives the address, and a future that serves for ever.
pub async fn serve(address: &str, gate: Gate) -> io::Result<(std::net::SocketAddr, impl Future<Output = ()> + use<>)> {
    let mut listener = reqpath_platform::listen(address, gate.keys().is_some()).await?;
    let files_max = rlimit::increase_nofile_limit(2 * CONNECTIONS_MAX)?;
    let connections_max = files_max.saturating_sub(FILES_KEPT_FREE).clamp(1, CONNECTIONS_MAX) as usize;
    let (address, gate) = (listener.local_addr()?, Arc::new(gate));
    let serving = async move {
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            if connections.len() >= connections_max {
                tracing::debug!(connections_max, "new connections wait");
                connections.join_next().await;
            }
            let (socket, caller) = axum::serve::Listener::accept(&mut listener).await;
            connections.spawn(connect(gate.clone(), caller.ip(), socket));
        }
    };
    Ok((address, serving))
}

async fn connect(gate: Arc<Gate>, caller: IpAddr, mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let Some(tls) = gate.keys().map(|keys| keys.https()) else { return answer(&gate, caller, socket).await };
    let mut first = [0];
    timeout(HANDSHAKE_WITHIN, socket.peek(&mut first)).await??;
    if first != [TLS_HANDSHAKE_BYTE] {
        socket.write_all(USE_HTTPS).await?;
        socket.shutdown().await?;
        return timeout(HANDSHAKE_WITHIN, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await?.map(drop);
    }
    answer(&gate, caller, timeout(HANDSHAKE_WITHIN, tls.accept(socket)).await??).await
}

async fn answer(gate: &Gate, caller: IpAddr, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    let service = hyper::service::service_fn(|request: hyper::Request<_>| async move {
        Ok::<_, Infallible>(gate.handle(caller, request.map(Body::new)).await)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_WITHIN).max_buf_size(HEAD_BYTES_MAX);
    http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
