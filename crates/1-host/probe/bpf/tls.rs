//! Copies what a process gives to its TLS library and takes from it.
//!
//! An OpenSSL connection may never touch a socket, as in Node and asyncio. So it is tied to the socket that sends what it
//! has encrypted, which `BIO_write` shows.

use crate::abi::Field::*;
use crate::abi::{Action, Event, TlsLayout, hook};
use crate::calls::{self, Pending, process};
use crate::kernel::{Context, UNTYPED, get_attach_cookie, read, read_user};
use crate::machine::{ARGUMENTS, CALL_ARGUMENTS, GO_ARGUMENTS, GOROUTINE, RESULT};
use crate::watch::{COPIED_BYTES_MAX, Task, emit_copy};
use crate::{go, machine, map, payload, program, rustls, sockets, tcp};

const HANDSHAKE: u8 = 22;
pub const APPLICATION_DATA: u8 = 23;
pub const HEADER_BYTES: u64 = 5;
/// Of one write. HTTP/2 loses its table of headers with any byte that is missing, and Node writes a whole response at once.
const PARTS_MAX: u32 = 16;
/// Enough of a record's body, after TLS 1.2's counter, to tell it from all others.
type Sample = [u64; 2];
/// From the record's start.
const SAMPLE_OFFSET: u64 = 8;
/// An `SSL` has its `BIO`s within so many words, in OpenSSL and its forks.
const BIO_WORDS: u64 = 24;

/// Plain text is counted here, so that a lost event shows as a hole.
#[repr(C)]
struct Stream {
    read: u32,
    written: u32,
    /// Beyond `written`. A write that blocks is repeated with the same bytes.
    reported: u32,
}

map!(
    /// A process is listed once all of its uprobes are in place.
    TLS_PROCESSES: HASH<u32, TlsLayout>, 4096
);
// These are by process, and then by goroutine, by sample, and by the library's object.
map!(GO_READERS: LRU_HASH<[u64; 2], u64>, 16_384);
map!(TLS_SAMPLES: LRU_HASH<(u64, Sample), [u64; 2]>, 8192);
map!(TLS_SOCKETS: LRU_HASH<[u64; 2], [u64; 2]>, 32_768);
map!(
    /// By the socket's inode.
    TLS_STREAMS: LRU_HASH<u32, Stream>, 32_768
);

#[inline(always)]
pub unsafe fn layout_of(task: Task) -> Option<&'static mut TlsLayout> {
    TLS_PROCESSES.get(task.thread()?.pid)
}

/// A `struct sock`, and its inode.
type Socket = (u64, u32);

/// Nothing holds the `struct sock`, but another at its address has another inode.
#[inline(always)]
pub unsafe fn socket_of(connection: u64) -> Option<Socket> {
    let [sock, inode] = *TLS_SOCKETS.get([process(), connection])?;
    (u64::from(sockets::inode(sock)?) == inode).then_some((sock, inode as u32))
}

#[inline(always)]
unsafe fn stream_of(inode: u32) -> Option<&'static mut Stream> {
    TLS_STREAMS.get_or_insert(inode, Stream { read: 0, written: 0, reported: 0 })
}

/// Gives the number of the first of them.
#[inline(always)]
pub unsafe fn count_written(inode: u32, len: u32) -> Option<u32> {
    let stream = stream_of(inode)?;
    let first = stream.written;
    accept(stream, len);
    Some(first)
}

#[inline(always)]
pub unsafe fn tie(connection: u64, sock: u64, inode: u32) {
    TLS_SOCKETS.insert([process(), connection], [sock, inode.into()]);
}

/// Has the connection tied to the socket that sends this record. `start` is for [`rustls::report_tie`].
#[inline(always)]
pub unsafe fn sample(record: u64, connection: u64, start: u64) {
    TLS_SAMPLES.insert((process(), read_user(record + SAMPLE_OFFSET)), [connection, start]);
}

#[inline(always)]
unsafe fn report_offer(task: Task, (sock, inode): Socket, buffer: u64, len: u32) -> Option<&'static mut Stream> {
    let (stream, event) = (stream_of(inode)?, &mut Event::default());
    let known = stream.reported;
    (len > known).then_some(())?;
    task.begin(event, Action::Encrypt)?;
    (event.socket, event.ack) = (inode, read(sock, WriteSeq));
    (event.seq, stream.reported) = (stream.written.wrapping_add(known), len);
    let (mut address, mut left) = (buffer + u64::from(known), len - known);
    for _ in 1..PARTS_MAX {
        if left <= COPIED_BYTES_MAX as u32 {
            break;
        }
        event.len = COPIED_BYTES_MAX as u32;
        emit_copy(event, address);
        (event.seq, address, left) = (event.seq.wrapping_add(event.len), address + COPIED_BYTES_MAX, left - event.len);
    }
    event.len = left;
    emit_copy(event, address);
    Some(stream)
}

#[inline(always)]
fn accept(stream: &mut Stream, len: u32) {
    (stream.written, stream.reported) = (stream.written.wrapping_add(len), stream.reported.saturating_sub(len));
}

#[inline(always)]
pub unsafe fn report_read(task: Task, (sock, inode): Socket, buffer: u64, len: u32, ends_record: bool) -> Option<()> {
    let (stream, event) = (stream_of(inode)?, &mut Event::default());
    task.begin(event, Action::Decrypt)?;
    (event.socket, event.ack, event.parent) = (inode, read(sock, ReadSeq), ends_record.into());
    (event.seq, event.len, stream.read) = (stream.read, len, stream.read.wrapping_add(len));
    emit_copy(event, buffer)
}

/// For a write to a TCP socket that has just ended.
#[inline(always)]
pub unsafe fn see_write(task: Task, sock: u64, write: &Event) -> Option<()> {
    TLS_PROCESSES.get(write.pid).filter(|layout| layout.go_halves[0] == 0 && !write.is_unix)?;
    let source = task.registers().register(CALL_ARGUMENTS[1]);
    let first: u64 = match task.system_call() {
        machine::WRITE | machine::SENDTO => source,
        machine::WRITEV => read_user(source),
        machine::SENDMSG => read_user(read_user(source + payload::MESSAGE_VECTOR)),
        _ => return None,
    };
    let [connection, start] = core::mem::take(TLS_SAMPLES.get((process(), read_user(first + SAMPLE_OFFSET)))?);
    (connection != 0).then_some(())?;
    tie(connection, sock, write.socket);
    rustls::report_tie(connection, start, write)
}

#[inline(always)]
unsafe fn enter(registers: Context, place: u64) -> Option<Pending> {
    let [fourth, fifth] = [registers.register(ARGUMENTS[3]), registers.register(ARGUMENTS[4])];
    let call = Pending {
        hook: place,
        connection: registers.register(ARGUMENTS[0]),
        buffer: registers.register(ARGUMENTS[1]),
        capacity: u64::from(registers.register::<u64>(ARGUMENTS[2]) as u32),
        count: if place & hook::COUNTED[0] != 0 {
            fourth
        } else if place & hook::COUNTED[1] != 0 {
            fifth
        } else {
            0
        },
    };
    calls::begin(registers, call)?;
    Some(call)
}

/// The call that returns, its socket, and how many bytes it has moved.
#[inline(always)]
unsafe fn leave(registers: Context) -> Option<(Pending, Socket, u32)> {
    let (call, result) = (calls::end(registers)?, registers.register::<u64>(RESULT) as i32);
    (result > 0).then_some(())?;
    let len = if call.count == 0 { result as u32 } else { read_user(call.count) };
    (len > 0).then_some((call, socket_of(call.connection)?, len))
}

/// A thread may have switched to another fiber since it entered the library, and so to another connection.
#[inline(always)]
unsafe fn holds(connection: u64, bio: u64) -> bool {
    for word in 0..BIO_WORDS {
        if read_user::<u64>(connection + 8 * word) == bio {
            return true;
        }
    }
    false
}

/// A handshake shows that the object is new, though its address may be known.
#[inline(always)]
unsafe fn sample_output(connection: u64, registers: Context) -> Option<()> {
    let (record, len): (u64, u64) = (registers.register(ARGUMENTS[1]), registers.register(ARGUMENTS[2]));
    (connection != 0 && len as i32 >= SAMPLE_OFFSET as i32 + size_of::<Sample>() as i32).then_some(())?;
    (read_user::<u8>(record) == HANDSHAKE || socket_of(connection).is_none()).then_some(())?;
    holds(connection, registers.register(ARGUMENTS[0])).then(|| sample(record, connection, 0))
}

program! {
    /// What is written is reported here, ahead of its packets.
    "uprobe" fn ssl_entry(task, registers) {
        let (place, task) = (get_attach_cookie(registers.0), task.with_thread()?);
        layout_of(task)?;
        if place == hook::OUTPUT {
            return sample_output(task.known_thread()?.tls_connection, registers);
        }
        task.known_thread()?.tls_connection = registers.register(ARGUMENTS[0]);
        (place != hook::HANDSHAKE).then_some(())?;
        let call = enter(registers, place)?;
        (place & hook::WRITE != 0 && call.capacity as i32 > 0).then_some(())?;
        report_offer(task, socket_of(call.connection)?, call.buffer, call.capacity as u32).map(drop)
    }
}

program! {
    "uprobe" fn ssl_return(task, registers) {
        let (call, socket, len) = leave(registers)?;
        match call.hook & hook::WRITE {
            // A read takes from one record only, so one that leaves room in its buffer has finished that.
            0 => report_read(task, socket, call.buffer, len, u64::from(len) < call.capacity),
            _ => Some(accept(stream_of(socket.1)?, len)),
        }
    }
}

/// `half` is the address of one of a `tls.Conn`'s two `halfConn`s.
#[inline(always)]
unsafe fn go_socket(task: Task, half: u64, direction: usize) -> Option<Socket> {
    let layout = layout_of(task)?;
    let sock = go::socket(task, layout.go_image, half - layout.go_halves[direction])?;
    tcp::is_tcp::<UNTYPED>(sock).then_some((sock, sockets::inode(sock)?))
}

program! {
    /// Where a `halfConn`'s `encrypt` and `decrypt` are called, and just after the latter.
    "uprobe" fn go_tls(task, registers) {
        let value = |index: usize| registers.register::<u64>(GO_ARGUMENTS[index]);
        let (first, second, goroutine) = (value(0), value(1), [process(), registers.register(GOROUTINE)]);
        match get_attach_cookie(registers.0) {
            // It is given the record's header, and then its payload.
            hook::ENCRYPT => {
                let (payload, len) = (value(4), value(5) as u32);
                (read_user::<u8>(second) == APPLICATION_DATA).then_some(())?;
                Some(accept(report_offer(task, go_socket(task, first, 1)?, payload, len)?, len))
            }
            hook::DECRYPT => Some(*GO_READERS.get_or_insert(goroutine, 0)? = first),
            // It has returned the payload, and then the record's type.
            _ => {
                let half = core::mem::take(GO_READERS.get(goroutine)?);
                (half != 0 && second > 0 && value(3) as u8 == APPLICATION_DATA).then_some(())?;
                report_read(task, go_socket(task, half, 0)?, first, second as u32, true)
            }
        }
    }
}
