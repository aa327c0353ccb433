//! The tracepoints on sockets. Each runs in the thread that acts.

use crate::abi::Field::*;
use crate::abi::{Action, Event, gone};
use crate::kernel::{Context, SETTINGS, TYPED, UNTYPED, ktime_get_boot_ns, load, offset, read};
use crate::machine::*;
use crate::watch::{Read, Task, emit};
use crate::{dns, node, outbox, payload, program, python, ruby, tcp, tls, transfers, unix};

const SHUT_RD: u32 = 0;
/// `MSG_OOB`, `MSG_PEEK` and `MSG_ERRQUEUE` take nothing from the stream.
pub const BESIDE_STREAM: u64 = 0x2003;
/// Of an `eventfd`.
const COUNTER_BYTES: u64 = 8;
const EPIPE: i32 = 32;
const ECONNRESET: i32 = 104;

#[inline(always)]
pub unsafe fn inode(sock: u64) -> Option<u32> {
    let socket: u64 = read(sock, Socket);
    (socket != 0).then_some(())?;
    Some(read(socket + offset(SocketInode), InodeNumber))
}

#[inline(always)]
pub unsafe fn inode_of<const T: bool>(sock: u64) -> Option<u32> {
    if !T {
        return inode(sock);
    }
    let mut pointer = sock;
    for field in [Socket, SocketFile, FileInode] {
        pointer = load(pointer, field);
        (pointer != 0).then_some(())?;
    }
    Some(load(pointer, InodeNumber))
}

/// Counting those of other processes, and any that is on its way to one.
#[inline(always)]
unsafe fn has_one_descriptor(sock: u64) -> bool {
    read::<u64>(read(read(sock, Socket), SocketFile), FileUsers) == core::ptr::read_volatile(&SETTINGS.sole_user)
}

#[inline(always)]
pub const fn mapped([a, b, c, d]: [u8; 4]) -> [u8; 16] {
    [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, a, b, c, d]
}

/// For a write or a read of `len` bytes that has just ended.
#[inline(always)]
unsafe fn describe<const T: bool>(task: Task, sock: u64, action: Action, len: u32, event: &mut Event) -> Option<()> {
    let is_tcp = tcp::is_tcp::<T>(sock);
    if !is_tcp && !unix::is_watched(task, sock) {
        outbox::see_wakeup(task, sock, action, len, event);
        return None;
    }
    task.begin(event, action)?;
    event.len = len;
    if is_tcp { tcp::describe::<T>(task, sock, event) } else { unix::describe(task, sock, event) }
}

#[inline(always)]
fn is_write(system_call: u32) -> bool {
    matches!(system_call, WRITE | WRITEV | SENDTO | SENDMSG)
}

/// The socket that the current system call is about.
#[inline(always)]
unsafe fn subject(task: Task) -> Option<u64> {
    task.socket(task.registers().register::<u64>(CALL_ARGUMENTS[0]) as u32)
}

#[inline(always)]
unsafe fn report(task: Task, sock: u64, action: Action) -> Option<()> {
    let event = &mut Event::default();
    describe::<UNTYPED>(task, sock, action, 0, event)?;
    emit(event)
}

#[inline(always)]
unsafe fn report_hidden_close(task: Task, sock: u64, gone: u64) -> Option<()> {
    let event = &mut Event::default();
    describe::<UNTYPED>(task, sock, Action::Close, 0, event)?;
    event.parent = event.is_hidden.then_some(gone)?;
    emit(event)
}

/// `len` is the write's result.
#[inline(always)]
pub unsafe fn see_write<const T: bool>(task: Task, sock: u64, len: i32) -> Option<()> {
    (len > 0 || len == -EPIPE || len == -ECONNRESET).then_some(())?;
    let task = task.with_thread()?;
    if len > 0 {
        dns::report_query::<T>(task, sock);
    }
    let event = &mut Event::default();
    if len < 0 {
        task.begin(event, Action::Fail)?;
        event.socket = inode_of::<T>(sock)?;
        return emit(event);
    }
    describe::<T>(task, sock, Action::Write, len as u32, event)?;
    // Its reader may have acted on it by now.
    let since_ns = core::mem::take(&mut task.known_thread()?.entered_ns);
    if since_ns != 0 && is_write(task.system_call()) {
        event.time_ns = since_ns;
    }
    emit(event);
    tls::see_write(task, sock, event);
    if event.is_hidden || tcp::is_held_up::<T>(task, sock)? {
        payload::emit_written(task, event);
    }
    Some(())
}

/// The same for a read that takes from the stream.
#[inline(always)]
pub unsafe fn see_read<const T: bool>(task: Task, sock: u64, len: i32) -> Option<()> {
    // A peer that ends with bytes unread resets its connection.
    let len = if len == -ECONNRESET { 0 } else { len };
    (len >= 0).then_some(())?;
    let (task, event) = (task.with_thread()?, &mut Event::default());
    describe::<T>(task, sock, Action::Read, len as u32, event)?;
    if len == 0 {
        event.action = event.is_hidden.then_some(Action::End)?;
    } else if !event.is_unix {
        let buffer = task.registers().register(CALL_ARGUMENTS[1]);
        task.known_thread()?.last_read = Read { sock, buffer, len: event.len, socket: event.socket };
    }
    emit(event);
    (len > 0).then_some(())?;
    payload::emit_read(task, event)
}

program! {
    "tp_btf/sock_send_length" fn sock_send_length(task, context) {
        see_write::<TYPED>(task, context.argument(0), context.argument(1) as i32)
    }
}

program! {
    "tp_btf/sock_recv_length" fn sock_recv_length(task, context) {
        (context.argument(2) & BESIDE_STREAM == 0).then_some(())?;
        see_read::<TYPED>(task, context.argument(0), context.argument(1) as i32)
    }
}

program! {
    "tp_btf/sys_enter" fn sys_enter(task, context) {
        if core::ptr::read_volatile(&SETTINGS.finds_transfers) != 0 {
            transfers::see_entry(task, context.argument(1) as u32);
        }
        if context.argument(1) as u32 == FUTEX {
            return ruby::see_futex(task);
        }
        if context.argument(1) as u32 == SHUTDOWN {
            // Reported first, or the end that its own reader now finds would pass for the peer's.
            let (sock, how) = (subject(task)?, task.registers().register::<u32>(CALL_ARGUMENTS[1]));
            (how != SHUT_RD && !tcp::is_tcp::<UNTYPED>(sock)).then_some(())?;
            return report_hidden_close(task, sock, if unix::has_lost_peer(sock) { gone::PEER } else { 0 });
        }
        if is_write(context.argument(1) as u32) || context.argument(1) as u32 == CONNECT {
            task.thread()?.entered_ns = ktime_get_boot_ns() as i64;
        }
        if context.argument(1) as u32 == SPLICE {
            let (target, event) = (task.registers().register::<u64>(CALL_ARGUMENTS[2]), &mut Event::default());
            describe::<UNTYPED>(task, task.socket(target as u32)?, Action::Write, 0, event)?;
            payload::expect_splice(event);
        }
        (context.argument(1) as u32 == CLOSE).then_some(())?;
        let sock = subject(task)?;
        if tcp::is_tcp::<UNTYPED>(sock) {
            if tcp::has_failed_to_connect(sock) {
                return report(task, sock, Action::Abandon);
            }
            // As after a reset. Any other changes its state.
            (tcp::has_ended(sock) && has_one_descriptor(sock)).then_some(())?;
            return report_hidden_close(task, sock, gone::PEER);
        }
        has_one_descriptor(sock).then_some(())?;
        unix::end_waiting(task, sock);
        // Its peer may have gone with no `close`, as when a process ends.
        let has_lost_peer = unix::has_lost_peer(sock);
        if has_lost_peer {
            report(task, sock, Action::End);
        }
        report_hidden_close(task, sock, if has_lost_peer { gone::OWN | gone::PEER } else { gone::OWN })
    }
}

program! {
    "tp_btf/sys_exit" fn sys_exit(task, context) {
        let call: u32 = Context(context.argument(0)).register(CALL_NUMBER);
        if call == EPOLL_WAIT || call == EPOLL_PWAIT || call == EPOLL_PWAIT2 {
            let thread = task.thread()?;
            (thread.round, thread.task) = (thread.round.wrapping_add(1), 0);
        } else if call == READ && context.argument(1) == COUNTER_BYTES {
            let thread = task.known_thread()?;
            (thread.round > 0 && subject(task).is_none()).then_some(())?;
            thread.wakeups = thread.wakeups.wrapping_add(1);
            node::report_turn(task);
        } else if (call == ACCEPT || call == ACCEPT4) && context.argument(1) as i64 >= 0 {
            python::report_accept(task);
        } else if call == CONNECT {
            tcp::report_connect(task, None);
            task.thread()?.is_held_up = false;
            let sock = subject(task)?;
            (!tcp::is_tcp::<UNTYPED>(sock)).then_some(())?;
            match context.argument(1) as i64 {
                0 => report(task, sock, Action::Connect),
                result => unix::see_failure(task, sock, result.wrapping_neg()),
            };
        }
        Some(())
    }
}
