//! TCP sockets: their ends and numbers, and their opening and closing.

use crate::abi::Field::*;
use crate::abi::{Action, Event};
use crate::kernel::{TYPED, UNTYPED, get, ktime_get_boot_ns, read, read_at, skc_to_tcp_sock};
use crate::sockets::{inode_of, mapped};
use crate::watch::{Task, emit};
use crate::{map, program};

const AF_INET: u16 = 2;
pub const SOCK_STREAM: u16 = 1;
const IPPROTO_TCP: u16 = 6;
/// Its index in every network namespace.
const LOOPBACK: u32 = 1;
const ESTABLISHED: u32 = 1;
const SYN_SENT: u32 = 2;
const FIN_WAIT: u32 = 4;
const CLOSED: u8 = 7;
const CLOSE_WAIT: u32 = 8;
/// A FIN has come.
const SOCK_DONE: u64 = 1 << 1;
/// `close` shuts both directions before it changes the state. Whatever else ends a connection does so afterwards.
const SHUT_BOTH: u8 = 3;

map!(
    /// By inode, those whose SYN took a container's loopback. The kernel notes the interface only at a later packet.
    LOCAL_CLIENTS: LRU_HASH<u32, bool>, 8192
);

#[inline(always)]
pub unsafe fn is_tcp<const T: bool>(sock: u64) -> bool {
    get::<T, u16>(sock, Protocol) == IPPROTO_TCP && get::<T, u16>(sock, Type) == SOCK_STREAM
}

#[inline(always)]
pub unsafe fn describe<const T: bool>(task: Task, sock: u64, event: &mut Event) -> Option<()> {
    let tcp = if T { skc_to_tcp_sock(sock) } else { sock };
    (tcp != 0).then_some(())?;
    event.socket = inode_of::<T>(sock)?;
    event.ports = [u16::from_be(get::<T, _>(tcp, LocalPort)), u16::from_be(get::<T, _>(sock, PeerPort))];
    if get::<T, u16>(sock, Family) == AF_INET {
        event.addresses =
            [mapped(get::<T, u32>(sock, LocalV4).to_ne_bytes()), mapped(get::<T, u32>(sock, PeerV4).to_ne_bytes())];
    } else {
        let words = [
            get::<T, u64>(sock, LocalV6),
            get::<T, _>(sock + 8, LocalV6),
            get::<T, _>(sock, PeerV6),
            get::<T, _>(sock + 8, PeerV6),
        ];
        (&raw mut event.addresses).cast::<[u64; 4]>().write(words);
    }
    event.is_hidden = task.network.hides_loopback && (has_local_peer(event) || is_routed_locally::<T>(sock, event));
    let (written, taken) = (get::<T, u32>(tcp, WriteSeq), get::<T, u32>(tcp, ReadSeq));
    // The FIN has a number too, and a read takes it with the last bytes or after them.
    let has_taken_fin = get::<T, u64>(sock, Flags) & SOCK_DONE != 0 && taken == get::<T, u32>(tcp, ReceivedSeq);
    let taken = taken.wrapping_sub(has_taken_fin.into());
    (event.seq, event.ack) = if event.action == Action::Read { (taken, written) } else { (written, taken) };
    event.seq = event.seq.wrapping_sub(event.len);
    Some(())
}

/// Addresses do not show a redirection within a container, as a mesh's sidecar has.
#[inline(always)]
unsafe fn is_routed_locally<const T: bool>(sock: u64, event: &Event) -> bool {
    match get::<T, u32>(sock, IncomingInterface) {
        0 => LOCAL_CLIENTS.get(event.socket).is_some(),
        interface => interface == LOOPBACK,
    }
}

/// A connection from outside that is redirected to 127.0.0.1 is not, so only the peer counts.
#[inline(always)]
unsafe fn has_local_peer(event: &Event) -> bool {
    let [local_high, local_low, high, low] = (&raw const event.addresses).cast::<[u64; 4]>().read();
    let is_loopback = high == 0 && (u64::from_be(low) == 1 || u64::from_be(low) >> 24 == 0xff_ff7f);
    is_loopback || (high == local_high && low == local_low)
}

/// Whether the bytes that were just written wait in this host, behind a dead neighbour or bytes that have timed out.
#[inline(always)]
pub unsafe fn is_held_up<const T: bool>(task: Task, sock: u64) -> Option<bool> {
    let tcp = if T { skc_to_tcp_sock(sock) } else { sock };
    Some(core::mem::take(&mut task.known_thread()?.is_held_up) || (tcp != 0 && get::<T, u8>(tcp, Repeats) > 0))
}

#[inline(always)]
pub unsafe fn has_ended(sock: u64) -> bool {
    read::<u8>(sock, State) == CLOSED
}

/// Whether it has sent a SYN, and the kernel has since ended it with nothing acknowledged.
#[inline(always)]
pub unsafe fn has_failed_to_connect(sock: u64) -> bool {
    has_ended(sock)
        && read::<u32>(sock, Unacknowledged) != 0
        && read::<u64>(sock, AcknowledgedBytes) | read::<u64>(sock, ReceivedBytes) == 0
}

/// An attempt has its port and its number only after it has changed its state. It is reported as its SYN reaches a
/// device or begins to wait for a neighbour, or else as `connect` returns.
#[inline(always)]
pub unsafe fn report_connect(task: Task, packet: Option<u64>) -> Option<()> {
    let thread = task.known_thread()?;
    let sock = thread.dialling;
    // An interrupt may send a packet before the SYN is made.
    (sock != 0 && read::<u32>(sock, Unacknowledged) != 0).then_some(())?;
    thread.dialling = 0;
    let event = &mut Event::default();
    task.begin(event, Action::Connect)?;
    describe::<UNTYPED>(task, sock, event)?;
    (event.seq, event.time_ns) = (read(sock, Unacknowledged), thread.dialled_ns);
    // Nothing has come in yet. The SYN shows its path, and the ports that the server's socket will have.
    if let Some(syn) = packet
        && task.network.hides_loopback
        && read::<u64>(syn, PacketSock) == sock
        && read::<u32>(read(syn, PacketDevice), Interface) == LOOPBACK
    {
        let [own, peer]: [u16; 2] =
            read_at(read::<u64>(syn, PacketStart) + u64::from(read::<u16>(syn, TransportHeader)));
        (event.is_hidden, event.ports) = (true, [u16::from_be(own), u16::from_be(peer)]);
        LOCAL_CLIENTS.insert(event.socket, true);
    }
    emit(event)
}

program! {
    /// It also fires in interrupts, under any task, but not for the changes that are used here.
    "tp_btf/inet_sock_set_state" fn inet_sock_set_state(task, context) {
        let (sock, from, to) = (context.argument(0), context.argument(1) as u32, context.argument(2) as u32);
        is_tcp::<TYPED>(sock).then_some(())?;
        if to == SYN_SENT {
            let thread = task.thread()?;
            (thread.dialling, thread.dialled_ns) = (sock, ktime_get_boot_ns() as i64);
            return Some(());
        }
        if from == SYN_SENT && let Some(thread) = task.known_thread() && thread.dialling == sock {
            report_connect(task, None);
            thread.dialling = 0;
        }
        matches!(from, ESTABLISHED | SYN_SENT | CLOSE_WAIT).then_some(())?;
        let is_closed = read::<u8>(sock, Shutdown) == SHUT_BOTH;
        (is_closed || to == FIN_WAIT).then_some(())?;
        let event = &mut Event::default();
        task.begin(event, if from == SYN_SENT { Action::Abandon } else { Action::Close })?;
        describe::<UNTYPED>(task, sock, event)?;
        // After a `shutdown`, the close changes no state.
        (is_closed || event.is_hidden).then_some(())?;
        // Its peer's next write still succeeds, so an answer may yet show, as it would in packets.
        event.len = event.seq.wrapping_sub(read(sock, Unacknowledged));
        event.parent = if is_closed { 0 } else { crate::abi::gone::ONLY_SHUT };
        emit(event)
    }
}

program! {
    "tp_btf/net_dev_queue" fn net_dev_queue(task, context) {
        report_connect(task, Some(context.argument(0)))
    }
}

program! {
    "tp_btf/neigh_event_send_done" fn neigh_event_send_done(task, context) {
        (context.argument(1) as u32 != 0).then_some(())?;
        if report_connect(task, None).is_none() {
            task.thread()?.is_held_up = true;
        }
        Some(())
    }
}
