//! Copies what a system call has just written or read, for bytes that no captured packet may show.

use crate::abi::{Action, Event};
use crate::kernel::{least, masked, probe_read_user, read_user};
use crate::machine::*;
use crate::map;
use crate::watch::{Task, admits_body, admits_head, emit, emit_with};

const PART_BYTES_MAX: u64 = 4095;
/// Of one write: as many buffers as it can have, or about the 4 MiB that a socket holds. The rest is reported by its
/// length alone, as with a snap length. So is all of a `sendfile`.
const PARTS_MAX: u32 = 1024;
/// Of `msg_iov` in `struct msghdr`.
pub const MESSAGE_VECTOR: u64 = 16;

#[repr(C)]
struct Part {
    event: Event,
    bytes: [u8; PART_BYTES_MAX as usize],
    /// The rest of the current buffer, the next `struct iovec`, and the bytes that are left in all.
    /// The verifier does not follow values through a map, and so has few paths to try.
    buffer: [u64; 2],
    vector: u64,
    left: u64,
}

map!(PARTS: PER_CPU_ARRAY<u32, Part>, 1);

map!(
    /// The directions that have had a `splice`, by the ports of the writer and the reader. Another connection with
    /// those ports is only copied twice.
    SPLICED: LRU_HASH<[u16; 2], bool>, 8192
);

/// For a `splice` that is about to begin, since its bytes may be read before it returns.
#[inline(always)]
pub unsafe fn expect_splice(write: &Event) {
    if write.is_hidden {
        SPLICED.get_or_insert(write.ports, true);
    }
}

#[inline(always)]
pub unsafe fn emit_written(task: Task, write: &mut Event) -> Option<()> {
    if write.is_hidden && task.system_call() == SPLICE {
        write.action = Action::Splice;
        return emit(write);
    }
    emit_parts(task, write, Action::Payload)
}

#[inline(always)]
pub unsafe fn emit_read(task: Task, read: &Event) -> Option<()> {
    read.is_hidden.then_some(())?;
    SPLICED.get([read.ports[1], read.ports[0]])?;
    emit_parts(task, read, Action::Received)
}

#[inline(always)]
unsafe fn emit_parts(task: Task, whole: &Event, action: Action) -> Option<()> {
    let part = PARTS.get(0)?;
    part.event = *whole;
    (part.event.action, part.left) = (action, whole.len.into());
    let source = task.registers().register(CALL_ARGUMENTS[1]);
    (part.buffer, part.vector) = match task.system_call() {
        _ if !admits_head() => return emit_with(&part.event, 0),
        WRITE | SENDTO | READ | RECVFROM => ([source, part.left], 0),
        WRITEV | READV => ([0; 2], source),
        SENDMSG | RECVMSG => ([0; 2], read_user(source + MESSAGE_VECTOR)),
        _ => return emit_with(&part.event, 0),
    };
    for _ in 0..PARTS_MAX {
        // If the compiler knew this for the first turn, it would jump into the loop, and 6.1 refuses that.
        if core::ptr::read_volatile(&part.buffer[1]) == 0 {
            part.buffer = read_user(part.vector);
            part.vector += 16;
        }
        let [address, available] = part.buffer;
        let bytes = masked(least(least(available, part.left), PART_BYTES_MAX), PART_BYTES_MAX);
        if probe_read_user(part.bytes.as_mut_ptr() as u64, bytes, address) != 0 {
            break;
        }
        part.event.len = bytes as u32;
        emit_with((&raw const *part).cast(), bytes);
        part.event.seq = part.event.seq.wrapping_add(bytes as u32);
        (part.buffer, part.left) = ([address + bytes, available - bytes], part.left - bytes);
        (part.left > 0).then_some(())?;
        if !admits_body() {
            break;
        }
    }
    part.event.len = part.left as u32;
    emit_with(&part.event, 0)
}
