//! Tells an agent beside a node which addresses the node dials.
//!
//! A refused attempt leaves no socket by which to find its process, so it would pass for a service's failure. A node
//! therefore holds a socket that is named for each address. Such abstract names belong to a network namespace, as the
//! attempts do, and go with their process.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::unix::net::{self, UnixDatagram};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Far longer than an agent takes to read a packet. The address may go to a service afterwards.
const KEPT: Duration = Duration::from_secs(30);

static NOTICES: Mutex<BTreeMap<SocketAddr, (UnixDatagram, Instant)>> = Mutex::new(BTreeMap::new());

#[cfg(target_os = "linux")]
fn name(peer: SocketAddr) -> io::Result<net::SocketAddr> {
    use std::os::linux::net::SocketAddrExt;
    net::SocketAddr::from_abstract_name(format!("reqpath dials {} {}", peer.ip().to_canonical(), peer.port()))
}

#[cfg(not(target_os = "linux"))]
fn name(_: SocketAddr) -> io::Result<net::SocketAddr> {
    Err(io::ErrorKind::Unsupported.into())
}

/// It fails while another node in this namespace holds the name, which serves as well.
pub(super) fn announce(peer: SocketAddr) {
    let mut notices = NOTICES.lock();
    if let Some((_, dialled)) = notices.get_mut(&peer) {
        *dialled = Instant::now();
    } else if let Ok(socket) = name(peer).and_then(|name| UnixDatagram::bind_addr(&name)) {
        notices.insert(peer, (socket, Instant::now()));
        tokio::spawn(async move {
            while NOTICES.lock().contains_key(&peer) {
                tokio::time::sleep(KEPT).await;
                NOTICES.lock().retain(|&other, (_, dialled)| other != peer || dialled.elapsed() < KEPT);
            }
        });
    }
}

/// Whether a node in the calling thread's network namespace has lately dialled this address. Nothing is sent.
pub fn is_dialled_by_node(peer: SocketAddr) -> bool {
    name(peer).and_then(|name| UnixDatagram::unbound()?.connect_addr(&name)).is_ok()
}
