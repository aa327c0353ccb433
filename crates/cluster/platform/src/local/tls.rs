//! Mutual TLS between nodes, with credentials that can change while the node runs.

use std::io;

use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::wire::Stream;

/// Left alone, rustls makes a system call for every 4 KiB that it reads and every 64 KiB that it writes.
const READ_BYTES: usize = 128 << 10;
const WRITE_BYTES: usize = 512 << 10;

/// The acceptor must demand a node's certificate: whoever it lets in can do anything.
#[derive(Clone)]
pub struct PeerTls {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
}

/// One connection's view of the credentials, if the node has any.
#[derive(Clone)]
pub(super) struct Security(pub Option<watch::Receiver<PeerTls>>);

impl Security {
    fn current(&mut self) -> Option<PeerTls> {
        self.0.as_mut().map(|tls| tls.borrow_and_update().clone())
    }

    pub async fn accept(&mut self, socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        let Some(tls) = self.current() else { return Ok(Box::new(socket)) };
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        Ok(Box::new(tls.acceptor.accept_with(socket, |tls| tls.set_buffer_limit(Some(WRITE_BYTES))).await?))
    }

    pub async fn connect(&mut self, address: &str, socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        let Some(tls) = self.current() else { return Ok(Box::new(socket)) };
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        Ok(Box::new(tls.connector.connect_with(name, socket, |tls| tls.set_buffer_limit(Some(WRITE_BYTES))).await?))
    }

    /// Resolves when the credentials change. The connection must then end, or a withdrawn key would stay in use.
    pub async fn outdated(&mut self) -> io::Error {
        if let Some(tls) = &mut self.0
            && tls.changed().await.is_ok()
        {
            return io::Error::other("the credentials have changed");
        }
        std::future::pending().await
    }
}
