//! Unix stream sockets, which are given addresses and sequence numbers as if they were TCP.

use crate::abi::Field::*;
use crate::abi::{Action, Event, UNIX_CLIENTS, UNIX_SERVER, UnixStream};
use crate::kernel::{
    SCATTER, ktime_get_boot_ns, masked, offset, probe_read_kernel, probe_read_user, probe_read_user_str, read,
    read_user,
};
use crate::machine::CALL_ARGUMENTS;
use crate::map;
use crate::sockets::{inode, mapped};
use crate::tcp::SOCK_STREAM;
use crate::watch::{Task, emit};

const AF_UNIX: u16 = 1;
const SHUT_RECEIVING: u8 = 1;
/// It has been closed. The lack of an inode does not tell, as it has none before it is accepted.
const SOCK_DEAD: u64 = 1;
const ENOENT: i64 = 2;
/// The listener's queue is full.
const EAGAIN: i64 = 11;
const EACCES: i64 = 13;
const ECONNREFUSED: i64 = 111;
/// In a `struct sockaddr_un`.
const PATH: u64 = 2;
const PATH_BYTES_MAX: u64 = 108;

map!(
    /// By the client's inode.
    STREAMS: LRU_HASH<u32, UnixStream>, 32_768
);

map!(
    /// By the server's `struct sock` and the client's, which loses its inode when it is closed.
    CLIENTS: LRU_HASH<[u64; 2], u32>, 32_768
);

#[inline(always)]
unsafe fn is_stream(task: Task, sock: u64) -> bool {
    task.network.with_unix_sockets && read::<u16>(sock, Family) == AF_UNIX && read::<u16>(sock, Type) == SOCK_STREAM
}

/// Not a pair that a process made for itself, of which neither has a name.
#[inline(always)]
pub unsafe fn is_watched(task: Task, sock: u64) -> bool {
    is_stream(task, sock) && read::<u64>(sock, UnixPeer) != 0 && !is_pair(sock)
}

#[inline(always)]
pub unsafe fn is_pair(sock: u64) -> bool {
    read::<u16>(sock, Family) == AF_UNIX
        && read::<u64>(sock, UnixAddress) | read::<u64>(read(sock, UnixPeer), UnixAddress) == 0
}

#[inline(always)]
pub unsafe fn has_lost_peer(sock: u64) -> bool {
    read::<u64>(read(sock, UnixPeer), Flags) & SOCK_DEAD != 0
}

/// A client may have a name too, but a server's end shares its name with the listener. Once that has gone, only the
/// connection's earlier events tell.
#[inline(always)]
unsafe fn is_server(sock: u64, peer: u64) -> bool {
    let sharers = |sock| read::<u32>(read(sock, UnixAddress), UnixNameUsers);
    let (own, other) = (sharers(sock), sharers(peer));
    // An earlier connection may have had these two addresses the other way round.
    let is_known = || CLIENTS.get([sock, peer]).is_some_and(|client| inode(peer).is_none_or(|it| it == *client));
    if own == other { is_known() } else { own > other }
}

#[inline(always)]
unsafe fn client_inode(server: u64, client: u64) -> Option<u32> {
    if let Some(inode) = inode(client) {
        *CLIENTS.get_or_insert([server, client], inode)? = inode;
        return Some(inode);
    }
    CLIENTS.get([server, client]).copied()
}

#[inline(always)]
fn address_of(client: u32) -> [u8; 16] {
    mapped([UNIX_CLIENTS[0], UNIX_CLIENTS[1], (client >> 24) as u8, (client >> 16) as u8])
}

#[inline(always)]
pub unsafe fn describe(task: Task, sock: u64, event: &mut Event) -> Option<()> {
    let peer: u64 = read(sock, UnixPeer);
    let is_server = is_server(sock, peer);
    // A client that can hear no answer, as when a service's output goes to the journal.
    let is_log = !is_server && read::<u8>(sock, Shutdown) == SHUT_RECEIVING;
    (event.action != Action::Write || !is_log).then_some(())?;
    (event.socket, event.is_hidden, event.is_unix) = (inode(sock)?, true, true);
    let (of_server, of_client) = if is_server { (sock, peer) } else { (peer, sock) };
    let client = client_inode(of_server, of_client)?;
    let stream = match STREAMS.get(client) {
        Some(stream) => stream,
        None => {
            let first = (event.time_ns as u64 ^ u64::from(client)).wrapping_mul(SCATTER);
            let (requests, responses) = ([(first >> 32) as u32; 2], [(first >> 8) as u32; 2]);
            let port = port_of(task, of_server).into();
            STREAMS.get_or_insert(client, UnixStream { requests, responses, port })?
        }
    };
    let of_client = address_of(client);
    let ([written, _], [_, taken]) = if is_server {
        (event.addresses, event.ports) = ([mapped(UNIX_SERVER), of_client], [stream.port as u16, client as u16]);
        (&mut stream.responses, &mut stream.requests)
    } else {
        (event.addresses, event.ports) = ([of_client, mapped(UNIX_SERVER)], [client as u16, stream.port as u16]);
        (&mut stream.requests, &mut stream.responses)
    };
    let (moved, other) = if event.action == Action::Read { (taken, written) } else { (written, taken) };
    (event.seq, event.ack) = (moved.wrapping_sub((event.action == Action::Connect).into()), *other);
    if event.len > 0 {
        *moved = moved.wrapping_add(event.len);
    }
    Some(())
}

/// A `connect` that has failed.
#[derive(Clone, Copy)]
#[repr(C)]
struct Attempt {
    since_ns: i64,
    failed_ns: i64,
    port: u64,
}

map!(
    /// By the socket's inode, its last attempt that found the queue full. Trying again is how a client waits for room.
    WAITING: LRU_HASH<u32, Attempt>, 16_384
);

#[inline(always)]
pub unsafe fn see_failure(task: Task, sock: u64, error: i64) -> Option<()> {
    (matches!(error, ENOENT | EAGAIN | EACCES | ECONNREFUSED) && is_stream(task, sock)).then_some(())?;
    let failed_ns = ktime_get_boot_ns() as i64;
    let since_ns = Some(task.known_thread()?.entered_ns).filter(|time_ns| *time_ns != 0).unwrap_or(failed_ns);
    let attempt = Attempt { since_ns, failed_ns, port: dialled_port(task)?.into() };
    if error == EAGAIN { Some(WAITING.insert(inode(sock)?, attempt)) } else { report_refusal(task, sock, attempt) }
}

/// For a socket that is being closed. One that has waited in vain was refused.
#[inline(always)]
pub unsafe fn end_waiting(task: Task, sock: u64) -> Option<()> {
    let inode = inode(sock)?;
    let attempt = *WAITING.get(inode)?;
    WAITING.remove(inode);
    (read::<u64>(sock, UnixPeer) == 0).then_some(())?;
    report_refusal(task, sock, attempt)
}

/// Its socket may try again, so the attempt gets an id of its own.
#[inline(always)]
unsafe fn report_refusal(task: Task, sock: u64, attempt: Attempt) -> Option<()> {
    let (event, scattered) = (&mut Event::default(), (attempt.failed_ns as u64 ^ sock).wrapping_mul(SCATTER));
    task.begin(event, Action::Connect)?;
    (event.socket, event.seq) = ((scattered >> 32) as u32, (scattered >> 8) as u32);
    event.addresses = [address_of(event.socket), mapped(UNIX_SERVER)];
    event.ports = [event.socket as u16, attempt.port as u16];
    (event.is_hidden, event.is_unix, event.time_ns) = (true, true, attempt.since_ns);
    emit(event);
    (event.action, event.time_ns) = (Action::Abandon, attempt.failed_ns);
    emit(event)
}

/// A `struct sockaddr_un`, filled up with zeros.
type Name = [u64; 16];

#[inline(always)]
unsafe fn dialled_port(task: Task) -> Option<u16> {
    let (registers, mut name) = (task.registers(), Name::default());
    let (address, len): (u64, u32) = (registers.register(CALL_ARGUMENTS[1]), registers.register(CALL_ARGUMENTS[2]));
    let (path, path_bytes) = (name.as_mut_ptr() as u64 + PATH, masked(u64::from(len).wrapping_sub(PATH), 127));
    (path_bytes <= PATH_BYTES_MAX).then_some(())?;
    name[0] = AF_UNIX.into();
    // An abstract name begins with a zero and has all of its bytes. A path ends at its first.
    match read_user::<u8>(address + PATH) {
        0 => probe_read_user(path, path_bytes, address + PATH),
        _ => probe_read_user_str(path, path_bytes + 1, address + PATH),
    };
    let start = [name[0] >> 16, name[1] << 16];
    let is_at = |folder: &[u8; 12]| {
        let [a, b, c, d, e, f, g, h, i, j, k, l] = *folder;
        start[0] == u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
            && start[1] == u64::from_le_bytes([0, 0, g, h, i, j, k, l])
    };
    // The C library tries these for its look-ups, and expects them to be absent: nscd's, systemd's and SSSD's.
    (!is_at(b"/var/run/nsc") && !is_at(b"/run/systemd") && !is_at(b"/var/lib/sss")).then(|| port_for(task, &name))
}

#[inline(always)]
unsafe fn port_of(task: Task, server: u64) -> u16 {
    let (address, mut name): (u64, _) = (read(server, UnixAddress), Name::default());
    let bytes = masked(read::<u32>(address, UnixNameBytes).into(), 127);
    probe_read_kernel(name.as_mut_ptr() as u64, bytes, address + offset(UnixName));
    port_for(task, &name)
}

/// Above those that mean a protocol. Containers have paths of their own, and their namespaces have consecutive inodes.
#[inline(always)]
fn port_for(task: Task, name: &Name) -> u16 {
    let mut hash = 0_u64;
    for word in name {
        hash = (hash.rotate_left(29) ^ word).wrapping_mul(SCATTER);
    }
    let container = if task.network.hides_loopback { task.network_inode as u16 } else { 0 };
    ((hash >> 48) as u16).wrapping_add(container) | 0x8000
}
