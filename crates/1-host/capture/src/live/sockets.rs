//! Asks the kernel for one TCP socket by its endpoints (see sock_diag(7)). That is a hash look-up, where reading
//! `/proc/net/tcp` walks the kernel's whole table.

use std::fs::File;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use nix::sched::{CloneFlags, setns};
use reqpath_records::{Endpoint, Kind, MILLISECOND_NS};
use socket2::Socket;

use super::interfaces;
use super::netlink::{self, HEADER_BYTES};
use super::ring::word;
use crate::identity::{Queue, Speech};

pub(super) const SOCK_DIAG_BY_FAMILY: u16 = 20;
pub(super) const TCP_ESTABLISHED: u8 = 1;
const TCP_SYN_SENT: u8 = 2;
const TCP_SYN_RECV: u8 = 3;
const TCP_FIN_WAIT1: u8 = 4;
const TCP_CLOSE: u8 = 7;
const TCP_CLOSE_WAIT: u8 = 8;
pub(super) const TCP_LISTEN: u8 = 10;
/// The timer that probes a shut window.
const PROBE_TIMER: u8 = 4;
/// One bit for each state up to that of a new SYN.
const CONNECTION_STATES: u32 = 0x1ffe & !(1 << TCP_CLOSE | 1 << TCP_LISTEN);
/// How many clients' ports are tried to learn whether several sockets share a port, and then to find them all.
const FIRST_PROBES: u16 = 10;
const PROBES_MAX: u16 = 200;
/// Offsets into an answer, a header and then `struct inet_diag_msg`.
const ANSWER_STATE: usize = HEADER_BYTES + 1;
const ANSWER_TIMER: usize = HEADER_BYTES + 2;
const ANSWER_REPEATS: usize = HEADER_BYTES + 3;
const ANSWER_PORTS: usize = HEADER_BYTES + 4;
const ANSWER_ADDRESSES: usize = HEADER_BYTES + 8;
const ANSWER_TIMER_MS: usize = HEADER_BYTES + 52;
const ANSWER_UNREAD: usize = HEADER_BYTES + 56;
const ANSWER_UNACKNOWLEDGED: usize = HEADER_BYTES + 60;
const ANSWER_INODE: usize = HEADER_BYTES + 68;
const ANSWER_ATTRIBUTES: usize = HEADER_BYTES + 72;
/// The attribute that holds a `struct tcp_info`, and offsets into that.
const INET_DIAG_INFO: u16 = 2;
const INFO_SENT_MS_AGO: usize = 44;
const INFO_RECEIVED_MS_AGO: usize = 52;
const INFO_RECEIVED_BYTES: usize = 128;
const INFO_SENT_BYTES: usize = 200;
const INFO_REPEATED_BYTES: usize = 208;

/// What has become of a connection's socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Found {
    /// The listener has answered the SYN.
    Opening,
    /// It waits to be accepted.
    Queued,
    /// A process has it open, with this inode.
    Held(u64),
    Gone,
}

pub(super) struct Listed {
    pub local: Endpoint,
    pub remote: Endpoint,
    /// Zero unless a process has it open.
    pub inode: u64,
}

pub(super) struct Sockets {
    kernel: Socket,
    /// The interface of each of the namespace's addresses.
    pub interfaces: Vec<(IpAddr, u32)>,
    /// The ports that the namespace gives to sockets that connect.
    ephemeral_ports: RangeInclusive<u16>,
}

impl Sockets {
    pub fn open() -> io::Result<Self> {
        let (kernel, interfaces) = (netlink::open(libc::NETLINK_SOCK_DIAG)?, interfaces::indexed_addresses());
        let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
        let mut ends = range.split_whitespace().filter_map(|port| port.parse().ok());
        let ephemeral_ports = ends.next().unwrap_or(32_768)..=ends.next().unwrap_or(u16::MAX);
        Ok(Sockets { kernel, interfaces, ephemeral_ports })
    }

    /// For another process's network namespace, which lives at least as long as this. It needs `CAP_SYS_ADMIN`.
    pub fn open_beside(pid: i32) -> io::Result<Self> {
        let namespace = File::open(format!("/proc/{pid}/ns/net"))?;
        let visit =
            move || setns(namespace, CloneFlags::CLONE_NEWNET).map_err(io::Error::from).and_then(|()| Self::open());
        std::thread::Builder::new().spawn(visit)?.join().expect("the visit does not panic")
    }

    /// The inode of the socket that would take a connection to this endpoint from a client's port.
    pub fn listener(&self, local: Endpoint, client_port: u16) -> Option<u64> {
        let nobody =
            if local.ip().is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        self.find(local, Endpoint::new(nobody, client_port)).map(|(_, inode)| inode)
    }

    /// With `SO_REUSEPORT` there are several, and the kernel picks one by a hash of the client.
    pub fn listeners(&self, local: Endpoint) -> Vec<u64> {
        let mut inodes = Vec::new();
        for port in 0..PROBES_MAX {
            let Some(inode) = self.listener(local, port).filter(|_| port < FIRST_PROBES || inodes.len() > 1) else {
                break;
            };
            if !inodes.contains(&inode) {
                inodes.push(inode);
            }
        }
        inodes
    }

    pub fn connection(&self, local: Endpoint, remote: Endpoint) -> Found {
        match self.find(local, remote) {
            Some((TCP_SYN_RECV, 0)) => Found::Opening,
            Some((TCP_ESTABLISHED | TCP_CLOSE_WAIT, 0)) => Found::Queued,
            None | Some((TCP_LISTEN, _) | (_, 0)) => Found::Gone,
            Some((_, inode)) => Found::Held(inode),
        }
    }

    /// A socket on an ephemeral port that nobody listens on has connected. On another, its server may be draining.
    pub fn role(&self, local: Endpoint, remote: Endpoint) -> Option<Kind> {
        // Within a container, its own address stands for its loopback.
        let loopbacks = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
        let loopbacks = loopbacks.into_iter().filter(|_| local.octets == remote.octets);
        let inner = loopbacks.map(|loopback| [local, remote].map(|end| Endpoint::new(loopback, end.port)));
        [[local, remote]].into_iter().chain(inner).find_map(|[local, remote]| match self.listener(local, 0) {
            Some(_) => Some(Kind::Server),
            None if !self.ephemeral_ports.contains(&local.port) => None,
            None => (self.connection(local, remote) != Found::Gone).then_some(Kind::Client),
        })
    }

    /// Whether its process has closed it, and the kernel has waited in vain for more than its FIN to be acknowledged.
    /// Bytes that are merely on their way prove nothing.
    pub fn is_left_unheard(&self, local: Endpoint, remote: Endpoint) -> bool {
        let is_so = |answer: &[u8]| {
            (answer[ANSWER_STATE], word(answer, ANSWER_INODE)) == (TCP_FIN_WAIT1, 0)
                && word(answer, ANSWER_UNACKNOWLEDGED) > 1
                && answer[ANSWER_REPEATS] > 0
        };
        self.ask(local, remote, is_so) == Some(true)
    }

    pub fn queue(&self, local: Endpoint, remote: Endpoint) -> Option<Queue> {
        let read = |answer: &[u8]| {
            (answer[ANSWER_STATE] != TCP_LISTEN).then(|| Queue {
                bytes: word(answer, ANSWER_UNACKNOWLEDGED),
                is_held: word(answer, ANSWER_INODE) != 0,
                is_stalled: answer[ANSWER_TIMER] == PROBE_TIMER || answer[ANSWER_REPEATS] > 0,
            })
        };
        self.ask(local, remote, read)?
    }

    pub fn unread_bytes(&self, local: Endpoint, remote: Endpoint) -> Option<u32> {
        self.ask(local, remote, |answer| (answer[ANSWER_STATE] != TCP_LISTEN).then(|| word(answer, ANSWER_UNREAD)))?
    }

    pub fn server_speech(&self, local: Endpoint, remote: Endpoint, end: Kind) -> Option<Speech> {
        let read = |answer: &[u8]| match (answer[ANSWER_STATE], word(answer, ANSWER_INODE), end) {
            (TCP_CLOSE_WAIT, _, Kind::Client) | (TCP_LISTEN, ..) => Some(Speech::Over),
            (TCP_ESTABLISHED | TCP_CLOSE_WAIT | TCP_SYN_RECV, ..) | (_, 1.., _) => {
                let offset = if end == Kind::Client { INFO_RECEIVED_MS_AGO } else { INFO_SENT_MS_AGO };
                let info = netlink::value(answer.get(ANSWER_ATTRIBUTES..)?, INET_DIAG_INFO)
                    .filter(|info| info.len() >= offset + 4)?;
                let count = |offset: usize| Some(u64::from_ne_bytes(*info.get(offset..)?.first_chunk()?) as u32);
                let sent = || Some(count(INFO_SENT_BYTES)?.wrapping_sub(count(INFO_REPEATED_BYTES)?));
                let bytes = if end == Kind::Client { count(INFO_RECEIVED_BYTES) } else { sent() };
                Some(Speech::Last { ago_ns: i64::from(word(info, offset)) * MILLISECOND_NS, bytes })
            }
            _ => Some(Speech::Over),
        };
        self.ask_for(1 << (INET_DIAG_INFO - 1), local, remote, read).unwrap_or(Some(Speech::Over))
    }

    /// The connections with these local and remote ports, of which zero fits any. The kernel walks its whole table.
    pub fn list(&self, local_port: u16, remote_port: u16) -> Vec<Listed> {
        let mut listed = Vec::new();
        self.walk(local_port, remote_port, CONNECTION_STATES, |answer| listed.push(Listed::read(answer)));
        listed
    }

    /// Hands over each attempt to connect that has not yet repeated its SYN, with the milliseconds until it will. The
    /// kernel walks its whole table.
    pub fn first_attempts(&self, mut take: impl FnMut(Listed, u32)) {
        self.walk(0, 0, 1 << TCP_SYN_SENT, |answer| {
            // The timer is not set while `connect` still runs.
            if let (0, timer_ms @ 1..) = (answer[ANSWER_REPEATS], word(answer, ANSWER_TIMER_MS)) {
                take(Listed::read(answer), timer_ms);
            }
        });
    }

    fn walk(&self, local_port: u16, remote_port: u16, states: u32, mut take: impl FnMut(&[u8])) {
        // A socket of IPv6 may hold a connection of IPv4.
        for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
            let [local, remote] = [local_port, remote_port].map(|port| Endpoint::new(any, port));
            netlink::dump(&self.kernel, &request(local, remote, 0, states, 0, libc::NLM_F_DUMP), |answer| {
                if is_socket(answer) {
                    take(answer);
                }
            });
        }
    }

    fn find(&self, local: Endpoint, remote: Endpoint) -> Option<(u8, u64)> {
        self.ask(local, remote, |answer| (answer[ANSWER_STATE], word(answer, ANSWER_INODE).into()))
    }

    fn ask<T>(&self, local: Endpoint, remote: Endpoint, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.ask_for(0, local, remote, read)
    }

    fn ask_for<T>(
        &self,
        extensions: u8,
        local: Endpoint,
        remote: Endpoint,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let mut answer = [0; 1024];
        let is_on = |interface| {
            // The kernel has answered by the time that `send` returns.
            self.kernel.send(&request(local, remote, interface, CONNECTION_STATES, extensions, 0)).is_ok()
                && (&self.kernel).read(&mut answer).is_ok_and(|length| is_socket(&answer[..length]))
        };
        // One that is bound to a device is found only by that, and any other by every interface.
        let own = || self.interfaces.iter().filter(|(address, _)| *address == local.ip()).map(|(_, index)| *index);
        own().chain(own().next().is_none().then_some(0)).any(is_on).then(|| read(&answer))
    }
}

fn is_socket(answer: &[u8]) -> bool {
    answer.len() >= ANSWER_INODE + 4 && netlink::is_of_kind(answer, SOCK_DIAG_BY_FAMILY)
}

impl Listed {
    fn read(answer: &[u8]) -> Self {
        let [local, remote] = [0, 1].map(|side| {
            let octets: [u8; 16] = std::array::from_fn(|index| answer[ANSWER_ADDRESSES + 16 * side + index]);
            let address = match i32::from(answer[HEADER_BYTES]) {
                libc::AF_INET => IpAddr::from([octets[0], octets[1], octets[2], octets[3]]),
                _ => IpAddr::from(octets),
            };
            Endpoint::new(address, u16::from_be_bytes([0, 1].map(|index| answer[ANSWER_PORTS + 2 * side + index])))
        });
        Listed { local, remote, inode: word(answer, ANSWER_INODE).into() }
    }
}

/// A `struct inet_diag_req_v2`.
fn request(
    local: Endpoint,
    remote: Endpoint,
    interface: u32,
    states: u32,
    extensions: u8,
    flags: libc::c_int,
) -> Vec<u8> {
    let is_ipv4 = local.ip().is_ipv4();
    let address = |mut endpoint: Endpoint| {
        endpoint.octets.rotate_left(if is_ipv4 { 12 } else { 0 });
        endpoint.octets
    };
    let family = if is_ipv4 { libc::AF_INET } else { libc::AF_INET6 };
    let no_cookie = [0xff; 8];
    let parts: [&[u8]; _] = [
        &[family as u8, libc::IPPROTO_TCP as u8, extensions, 0],
        // Only a list heeds these.
        &states.to_ne_bytes(),
        &local.port.to_be_bytes(),
        &remote.port.to_be_bytes(),
        &address(local),
        &address(remote),
        &interface.to_ne_bytes(),
        &no_cookie,
    ];
    netlink::request(SOCK_DIAG_BY_FAMILY, flags, &parts)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_socket_tells_which_end_it_is() {
        let sockets = Sockets::open().unwrap();
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().filter_map(|at| TcpListener::bind(at).ok()) {
            let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let ends = [client.local_addr(), client.peer_addr()].map(Result::unwrap);
            // The second is how a container's loopback is reported.
            for address in [ends[0].ip(), [192, 0, 2, 1].into()] {
                let [from, to] = ends.map(|end| Endpoint::new(address, end.port()));
                assert_eq!([sockets.role(from, to), sockets.role(to, from)], [Some(Kind::Client), Some(Kind::Server)]);
                assert_eq!(sockets.role(from, "127.0.0.9:9".parse().unwrap()), None);
            }
        }
    }

    #[test]
    fn a_server_that_has_closed_its_listener_is_no_client() {
        let (mut sockets, listener) = (Sockets::open().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let [from, to] =
            [client.local_addr(), client.peer_addr()].map(|it| it.unwrap().to_string().parse::<Endpoint>().unwrap());
        let _accepted = listener.accept().unwrap();
        drop(listener);
        sockets.ephemeral_ports = from.port..=from.port;
        assert_eq!([sockets.role(from, to), sockets.role(to, from)], [Some(Kind::Client), None]);
    }

    #[test]
    fn both_sockets_tell_when_the_server_last_spoke_and_that_it_has_closed() {
        let (sockets, listener) = (Sockets::open().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let [from, to] = [client.local_addr(), client.peer_addr()].map(|it| it.unwrap().to_string().parse().unwrap());
        let look = || [sockets.server_speech(from, to, Kind::Client), sockets.server_speech(to, from, Kind::Server)];
        let ago_ms = |sent| {
            look().map(|speech| match speech {
                Some(Speech::Last { ago_ns, bytes }) if bytes == Some(sent) => ago_ns / MILLISECOND_NS,
                other => panic!("{other:?}"),
            })
        };
        std::thread::sleep(Duration::from_millis(100));
        client.write_all(b"?").unwrap();
        assert!(ago_ms(0).iter().all(|&ms| ms >= 80), "a request is no answer");

        let (mut server, answered) = (listener.accept().unwrap().0, std::time::Instant::now());
        server.read_exact(&mut [0]).and_then(|()| server.write_all(b"!")).unwrap();
        client.read_exact(&mut [0]).unwrap();
        assert!(ago_ms(1).iter().all(|&ms| ms <= answered.elapsed().as_millis() as i64 + 20));

        server.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!((client.read(&mut [0]).unwrap(), look()[0]), (0, Some(Speech::Over)));
    }
}
