//! rustls, where its ciphers seal and open a record.
//!
//! The compiler orders the fields of their arguments, so each field is known by its value. A sealer is tied to its socket
//! as an OpenSSL connection is. A record is opened in the buffer that its socket was read into.

use crate::abi::Field::WriteSeq;
use crate::abi::{Action, Event, hook};
use crate::calls::{self, Pending, process};
use crate::kernel::{Context, get_attach_cookie, read, read_user};
use crate::machine::ARGUMENTS;
use crate::tls::{self, APPLICATION_DATA, HEADER_BYTES};
use crate::watch::{Task, emit, emit_copy};
use crate::{map, program};

/// The places of `ContentType::ApplicationData` and `ProtocolVersion::TLSv1_2` among their variants.
const DATA_VARIANT: u8 = 3;
const VERSION_VARIANT: u16 = 4;
const RECORD_BYTES_MAX: u64 = 16_384 + 2048;
/// Of the slices of one write. The rest is reported by its length alone.
const SLICES_MAX: u32 = 64;
const RESULT_WORDS: u64 = 6;

/// What a sealer has yet to report of its record. The verifier does not follow values through a map.
#[repr(C)]
struct Sealer {
    /// The next slice, and the bytes that come before the record's and that are left of it.
    slice: u64,
    skipped: u64,
    left: u64,
    /// What it has sealed while its socket was unknown.
    untied: u64,
}

map!(
    /// By process and address.
    SEALERS: LRU_HASH<[u64; 2], Sealer>, 32_768
);

/// An `OutboundPlainMessage` has four words for its payload, and then one for its type and version.
#[inline(always)]
unsafe fn is_data(message: u64) -> bool {
    let word: u64 = read_user(message + 32);
    (word as u16, (word >> 32) as u8) == (VERSION_VARIANT, DATA_VARIANT)
        || ((word >> 16) as u16, word as u8) == (VERSION_VARIANT, DATA_VARIANT)
}

/// The payload is one slice, or a range of the bytes of several.
#[inline(always)]
unsafe fn report_sealing(task: Task, cipher: u64, payload: u64, sealer: &mut Sealer) -> Option<()> {
    let [slices, _, start, end]: [u64; 4] = read_user(payload);
    (sealer.slice, sealer.skipped, sealer.left) =
        if slices == 0 { (payload + 8, 0, start) } else { (slices, start, end.wrapping_sub(start)) };
    (1..=RECORD_BYTES_MAX).contains(&sealer.left).then_some(())?;
    let event = &mut Event::default();
    task.begin(event, Action::Seal)?;
    (event.task, event.seq) = (cipher, sealer.untied as u32);
    match tls::socket_of(cipher) {
        Some((sock, inode)) => {
            (event.socket, event.ack) = (inode, read(sock, WriteSeq));
            event.seq = tls::count_written(inode, sealer.left as u32)?;
        }
        None => sealer.untied += sealer.left,
    }
    for _ in 0..SLICES_MAX {
        let [address, len]: [u64; 2] = read_user(sealer.slice);
        let skipped = sealer.skipped.min(len);
        let len = (len - skipped).min(sealer.left);
        (sealer.slice, sealer.skipped, sealer.left) = (sealer.slice + 16, sealer.skipped - skipped, sealer.left - len);
        (event.len, event.parent) = (len as u32, (sealer.left == 0).into());
        if len > 0 {
            emit_copy(event, address + skipped);
        }
        event.seq = event.seq.wrapping_add(event.len);
        (sealer.left > 0).then_some(())?;
    }
    (event.len, event.parent) = (sealer.left as u32, 1);
    emit(event)
}

/// For a write that has shown a sealer's socket. Its first record begins at `start` in what that has sealed.
#[inline(always)]
pub unsafe fn report_tie(sealer: u64, start: u64, write: &Event) -> Option<()> {
    let untied = core::mem::take(&mut SEALERS.get([process(), sealer])?.untied);
    (untied > 0).then_some(())?;
    let seq = tls::count_written(write.socket, untied as u32)?;
    emit(&Event { action: Action::Tie, task: sealer, parent: start, seq, ack: write.seq, ..*write })
}

/// The first address and length in a structure that fit. `fits` also gets the word before them.
#[inline(always)]
unsafe fn find_slice(structure: u64, words: u64, fits: impl Fn([u64; 3]) -> bool) -> [u64; 2] {
    for word in 0..words - 1 {
        let [before, address, len] = read_user(structure + 8 * word - 8);
        if (1..=RECORD_BYTES_MAX).contains(&len) && fits([before, address, len]) {
            return [address, len];
        }
    }
    [0; 2]
}

/// Both methods take the place of their result, the cipher, the message and its number.
#[inline(always)]
unsafe fn enter(task: Task, registers: Context, place: u64) -> Option<()> {
    tls::layout_of(task)?;
    let value = |index: usize| registers.register::<u64>(ARGUMENTS[index]);
    let (result, cipher, message, is_new) = (value(0), value(1), value(2), value(3) == 0);
    if is_new {
        tls::tie(cipher, 0, 0);
    }
    let call =
        calls::begin(registers, Pending { hook: place, connection: cipher, buffer: 0, capacity: 0, count: result })?;
    if place & hook::DECRYPT == 0 {
        let sealer = SEALERS.get_or_insert([process(), cipher], core::mem::zeroed())?;
        sealer.untied = if is_new { 0 } else { sealer.untied };
        call.buffer = sealer.untied;
        is_data(message).then_some(())?;
        return report_sealing(task, cipher, message, sealer);
    }
    let follows_header = |[_, body, len]: [u64; 3]| u64::from(u32::from_be(read_user(body - 4))) == 0x0303_0000 | len;
    let ([body, len], read) = (find_slice(message, 3, follows_header), &task.known_thread()?.last_read);
    (call.buffer, call.capacity) = (body, len);
    (body < read.buffer + u64::from(read.len) && read.buffer < body + len)
        .then(|| tls::tie(cipher, read.sock, read.socket))
}

program! {
    "uprobe" fn rustls_entry(task, registers) {
        enter(task, registers, get_attach_cookie(registers.0))
    }
}

program! {
    "uprobe" fn rustls_return(task, registers) {
        let call = calls::end(registers)?;
        if call.hook & hook::DECRYPT == 0 {
            tls::socket_of(call.connection).is_none().then_some(())?;
            let is_vector = |[room, address, len]: [u64; 3]| (len..=2 * RECORD_BYTES_MAX).contains(&room) && address > 2 * RECORD_BYTES_MAX;
            let [record, len] = find_slice(call.count, RESULT_WORDS, is_vector);
            return (len > 0).then(|| tls::sample(record, call.connection, call.buffer));
        }
        let is_inside = |[_, text, len]: [u64; 3]| text >= call.buffer && text + len < call.buffer + call.capacity;
        let [text, len] = find_slice(call.count, RESULT_WORDS, is_inside);
        // TLS 1.3 has a record's true type after its text.
        let kind: u8 = read_user(if call.hook & hook::TLS_13 != 0 { text + len } else { call.buffer - HEADER_BYTES });
        (len > 0 && kind == APPLICATION_DATA).then_some(())?;
        tls::report_read(task, tls::socket_of(call.connection)?, text, len as u32, true)
    }
}
