//! Asks the kernel for one TCP socket by its endpoints (see sock_diag(7)). That is a hash look-up, where reading
//! `/proc/net/tcp` walks the kernel's whole table.

use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use reqpath_records::Endpoint;
use socket2::{Domain, Socket, Type};

use super::ring::word;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_LISTEN: u8 = 10;
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = HEADER_BYTES + 56;
/// Offsets into an answer, a header and then `struct inet_diag_msg`.
const ANSWER_STATE: usize = HEADER_BYTES + 1;
const ANSWER_INODE: usize = HEADER_BYTES + 68;

pub(super) struct Sockets(Socket);

impl Sockets {
    pub fn open() -> io::Result<Self> {
        let kind = Type::DGRAM.nonblocking();
        Socket::new(Domain::from(libc::AF_NETLINK), kind, Some(libc::NETLINK_SOCK_DIAG.into())).map(Sockets)
    }

    /// The inode of the socket that takes connections to this endpoint.
    pub fn listener(&self, local: Endpoint) -> Option<u64> {
        let nobody =
            if local.ip().is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        self.find(local, Endpoint::new(nobody, 0)).map(|(_, inode)| inode)
    }

    /// The inode of a connection's socket, while a process still has it open.
    pub fn connection(&self, local: Endpoint, remote: Endpoint) -> Option<u64> {
        self.find(local, remote).filter(|(state, inode)| *state != TCP_LISTEN && *inode != 0).map(|(_, inode)| inode)
    }

    fn find(&self, local: Endpoint, remote: Endpoint) -> Option<(u8, u64)> {
        self.0.send(&request(local, remote)).ok()?;
        // The kernel has answered by the time that `send` returns.
        let mut answer = [0; 1024];
        let length = (&self.0).read(&mut answer).ok()?;
        let is_socket = length >= ANSWER_INODE + 4 && answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
        is_socket.then(|| (answer[ANSWER_STATE], word(&answer, ANSWER_INODE).into()))
    }
}

/// A `struct nlmsghdr` and a `struct inet_diag_req_v2`.
fn request(local: Endpoint, remote: Endpoint) -> Vec<u8> {
    let is_ipv4 = local.ip().is_ipv4();
    let address = |mut endpoint: Endpoint| {
        endpoint.octets.rotate_left(if is_ipv4 { 12 } else { 0 });
        endpoint.octets
    };
    let family = if is_ipv4 { libc::AF_INET } else { libc::AF_INET6 };
    let (number_and_sender, all_states, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    let parts: [&[u8]; _] = [
        &(REQUEST_BYTES as u32).to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &number_and_sender,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &all_states,
        &local.port.to_be_bytes(),
        &remote.port.to_be_bytes(),
        &address(local),
        &address(remote),
        &any_interface,
        &no_cookie,
    ];
    parts.concat()
}
