//! Finds reads and writes of sockets among system calls, on kernels before 6.3, which have no tracepoints for them.
//!
//! A call's socket is noted as it begins, since another thread may close its descriptor. The call holds the socket until
//! after `sys_exit`. Not seen are `io_uring`, `recvmmsg` and 32-bit programs.

use crate::kernel::{Context, UNTYPED, read_user};
use crate::machine::*;
use crate::program;
use crate::sockets::{self, BESIDE_STREAM};
use crate::watch::Task;

const EAGAIN: i64 = 11;
/// In place of a `struct sock`.
const NO_SOCKET: u64 = 1;
/// The size of a `struct mmsghdr`, and the offset of its `msg_len`.
const MESSAGE_BYTES: u64 = 64;
const MESSAGE_LENGTH: u64 = 56;
/// The kernel's `UIO_MAXIOV`.
const MESSAGES_MAX: u64 = 1024;

/// What a system call has done to a socket.
pub struct Transfer {
    pub sock: u64,
    /// Or an error's negated number.
    pub len: i32,
    pub is_write: bool,
}

#[inline(always)]
fn writes(call: u32) -> bool {
    matches!(call, WRITE | WRITEV | SENDTO | SENDMSG | SENDMMSG | SENDFILE | SPLICE)
}

#[inline(always)]
fn transfers(call: u32) -> bool {
    writes(call) || matches!(call, READ | READV | RECVFROM | RECVMSG)
}

#[inline(always)]
unsafe fn find_socket(task: Task, call: u32) -> u64 {
    let registers = task.registers();
    let [first, third]: [u64; 2] = [registers.register(CALL_ARGUMENTS[0]), registers.register(CALL_ARGUMENTS[2])];
    // A 32-bit program's calls have other numbers.
    if !is_64_bit(registers.register(MODE)) {
        return NO_SOCKET;
    }
    task.socket(if call == SPLICE { third } else { first } as u32).unwrap_or(NO_SOCKET)
}

#[inline(always)]
pub unsafe fn see_entry(task: Task, call: u32) -> Option<()> {
    transfers(call).then_some(())?;
    task.thread()?.subject = find_socket(task, call);
    Some(())
}

/// For the arguments of `sys_exit`. It passes over reads that take nothing from the stream.
#[inline(always)]
pub unsafe fn ended(task: Task, context: Context) -> Option<(Task, Transfer)> {
    let (registers, result) = (Context(context.argument(0)), context.argument(1) as i64);
    let call: u32 = registers.register(CALL_NUMBER);
    (transfers(call) && result != -EAGAIN).then_some(())?;
    let task = task.with_thread()?;
    let sock = match task.known_thread()?.subject {
        // It began before its thread was watched.
        0 => find_socket(task, call),
        noted => noted,
    };
    (sock != NO_SOCKET).then_some(())?;
    let [second, third, fourth]: [u64; 3] = [
        registers.register(CALL_ARGUMENTS[1]),
        registers.register(CALL_ARGUMENTS[2]),
        registers.register(CALL_ARGUMENTS[3]),
    ];
    let is_beside_stream = match call {
        // Its result would pass for the stream's end.
        READ | READV => third == 0,
        RECVFROM => fourth & BESIDE_STREAM != 0,
        RECVMSG => third & BESIDE_STREAM != 0,
        _ => false,
    };
    (!is_beside_stream).then_some(())?;
    let len =
        if call == SENDMMSG && result > 0 { bytes_of_messages(task, second, result as u64)? } else { result as i32 };
    Some((task, Transfer { sock, len, is_write: writes(call) }))
}

/// The sum is kept in a map, so that the verifier does not follow it.
#[inline(always)]
unsafe fn bytes_of_messages(task: Task, messages: u64, count: u64) -> Option<i32> {
    let sum = &mut task.known_thread()?.message_bytes;
    *sum = 0;
    for index in 0..MESSAGES_MAX {
        if index >= core::ptr::read_volatile(&count) {
            break;
        }
        let bytes: u32 = read_user(messages + MESSAGE_BYTES * index + MESSAGE_LENGTH);
        core::ptr::write_volatile(sum, core::ptr::read_volatile(sum).wrapping_add(bytes.into()));
    }
    Some(core::ptr::read_volatile(sum) as i32)
}

#[inline(always)]
unsafe fn is_write(context: Context) -> bool {
    writes(Context(context.argument(0)).register(CALL_NUMBER))
}

program! {
    /// As one program, the two took 6.1's verifier 820,000 steps of the million that it allows.
    "tp_btf/sys_exit" fn write_exit(task, context) {
        is_write(context).then_some(())?;
        let (task, Transfer { sock, len, .. }) = ended(task, context)?;
        sockets::see_write::<UNTYPED>(task, sock, len)
    }
}

program! {
    "tp_btf/sys_exit" fn read_exit(task, context) {
        (!is_write(context)).then_some(())?;
        let (task, Transfer { sock, len, .. }) = ended(task, context)?;
        sockets::see_read::<UNTYPED>(task, sock, len)
    }
}
