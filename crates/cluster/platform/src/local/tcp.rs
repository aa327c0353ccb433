use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::AbortHandle;

use super::client::Connection;
use super::gate::Gate;
use super::server::Server;
use super::tls::{PeerTls, Security};
use super::traffic::TRAFFIC;
use super::wire::Channel;
use crate::network::check_size;
use crate::{Class, Handler, LocalMachine, Machine, NetError, Network, Service};

const BACKLOG: u32 = 1024;

/// One TCP connection for each peer, service and class, shared by all calls to it and reopened on demand.
pub struct TcpNetwork {
    address: SocketAddr,
    server: Arc<Server>,
    tasks: [AbortHandle; 2],
    connections: Mutex<HashMap<(String, Channel), Arc<Connection>>>,
}

impl TcpNetwork {
    /// Listens at a loopback address. Handlers run on the caller's runtime, except that of consensus.
    pub async fn bind(address: &str) -> io::Result<Self> {
        Self::bind_with(address, None).await
    }

    /// With TLS, the address may be any.
    pub async fn bind_with(address: &str, tls: Option<watch::Receiver<PeerTls>>) -> io::Result<Self> {
        let listener = listen(address, tls.is_some()).await?.into_std()?;
        let address = listener.local_addr()?;
        let server = Arc::new(Server {
            handlers: Default::default(),
            runtime: Handle::current(),
            security: Security(tls),
            gate: Gate::new(),
        });
        let urgent = LocalMachine.urgent_runtime();
        let _entered = urgent.enter();
        let accepting = tokio::spawn(server.clone().accept(TcpListener::from_std(listener)?)).abort_handle();
        let tasks = [accepting, tokio::spawn(server.gate.clone().keep_dealing()).abort_handle()];
        Ok(Self { address, server, tasks, connections: Mutex::default() })
    }

    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    fn connection(&self, address: &str, channel: Channel) -> Arc<Connection> {
        let open = || Arc::new(Connection::open(address.to_owned(), channel, &self.server));
        let mut connections = self.connections.lock();
        let connection = connections.entry((address.to_owned(), channel)).or_insert_with(open);
        if connection.has_failed() {
            *connection = open();
        }
        connection.clone()
    }
}

/// Refuses any address but loopback, unless the caller will demand TLS and credentials.
pub async fn listen(address: &str, is_secured: bool) -> io::Result<TcpListener> {
    let listener = async {
        let addresses: Vec<_> = tokio::net::lookup_host(address).await?.collect();
        if !is_secured && !addresses.iter().all(|address| address.ip().is_loopback()) {
            let reason = "off loopback a node needs TLS and credentials, which `reqpath init` creates";
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        match addresses[..] {
            [SocketAddr::V6(any)] if any.ip().is_unspecified() => listen_on_all(any.port()).await,
            _ => TcpListener::bind(&addresses[..]).await,
        }
    };
    listener.await.map_err(|cause| io::Error::new(cause.kind(), format!("cannot listen on {address}: {cause}")))
}

/// In both families whatever the system's default is, and in IPv4 on a kernel that has no other.
async fn listen_on_all(port: u16) -> io::Result<TcpListener> {
    let Ok(socket) = TcpSocket::new_v6() else { return TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await };
    SockRef::from(&socket).set_only_v6(false)?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv6Addr::UNSPECIFIED, port).into())?;
    socket.listen(BACKLOG)
}

pub(super) fn runtime_for(service: Service, usual: &Handle) -> Handle {
    if service == Service::Consensus { LocalMachine.urgent_runtime() } else { usual.clone() }
}

impl Drop for TcpNetwork {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn call_as(
        &self,
        class: Class,
        address: &str,
        service: Service,
        request: Vec<Bytes>,
        limit: Duration,
    ) -> Result<Bytes, NetError> {
        check_size(&request).map_err(NetError::Refused)?;
        let request_bytes = request.iter().map(Bytes::len).sum();
        let answer = tokio::time::timeout(limit, self.connection(address, (service, class)).call(request)).await;
        let answer = answer.map_err(|_| NetError::timed_out(address, limit)).flatten();
        TRAFFIC.count(service, request_bytes, &answer);
        answer
    }

    fn serve(&self, service: Service, handler: Arc<dyn Handler>) {
        self.server.handlers.write().insert(service, handler);
    }
}
