//! Which thread sent each packet with data, and which process each SYN.
//!
//! The kernel shows a packet to its taps while the sender is still in its system call. So the eBPF filter of one more
//! packet socket, which keeps no packet, can note the running thread under the packet's sequence number, in a table that
//! the agent has mapped. A packet that TCP held back, as for its window, is noted under whichever thread ran then.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};
use socket2::Socket;

use super::{filter, processes, ring};

/// 2 MiB. At 100,000 packets a second, one note in a hundred is overwritten before the ring shows its packet.
const PLACE_BITS: u32 = 18;
const SCATTER: u32 = 0x9e37_79b9;
const CAP_BPF: u32 = 39;

pub(super) struct Senders {
    /// Each place holds a sequence number above a thread's or a process's id.
    table: MmapRaw,
    _socket: Socket,
}

impl Senders {
    pub fn open() -> io::Result<Self> {
        // A sandbox that does not expect the call may end the process for it.
        if !processes::has_capability(CAP_BPF) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let (table, program) = load()?;
        let socket = ring::packet_socket(&[filter::DROP])?;
        ring::set_option(&socket, libc::SOL_SOCKET, libc::SO_ATTACH_BPF, &program.as_raw_fd())?;
        Ok(Senders { table, _socket: socket })
    }

    /// Zero if it is not known, or was a process's first thread, which says no more than the process does.
    pub fn thread_of(&self, seq: u32) -> u32 {
        self.note(seq)
    }

    /// The process that ran when this SYN was first seen. That is its sender, unless it had to wait in a queue.
    pub fn process_at_syn(&self, seq: u32) -> Option<i32> {
        Some(self.note(seq) as i32).filter(|pid| *pid != 0)
    }

    fn note(&self, seq: u32) -> u32 {
        let place = seq.wrapping_mul(SCATTER) >> (32 - PLACE_BITS);
        // SAFETY: the place is aligned and inside the mapping, and the kernel writes it in one store.
        let note = unsafe { AtomicU64::from_ptr(self.table.as_mut_ptr().cast::<u64>().add(place as usize)) };
        let note = note.load(Ordering::Relaxed);
        if (note >> 32) as u32 == seq { note as u32 } else { 0 }
    }
}

/// The table, and the program that fills it.
fn load() -> io::Result<(MmapRaw, OwnedFd)> {
    // The numbers are those of linux/bpf.h.
    let (create_map, array, mappable) = (0, 2, 1 << 10);
    let map = bpf(create_map, &[array, 4, 8, 1 << PLACE_BITS, mappable])?;
    let table = MmapOptions::new().len(8 << PLACE_BITS).map_raw(&map)?;

    #[repr(C)]
    struct Load(u32, u32, u64, u64);
    let (load_program, socket_filter, code) = (5, 1, program(&map, &std::fs::metadata("/proc/self/ns/pid")?));
    let load = Load(socket_filter, code.len() as u32, code.as_ptr() as u64, c"Apache-2.0".as_ptr() as u64);
    Ok((table, bpf(load_program, &load)?))
}

fn bpf<T>(command: libc::c_int, attributes: &T) -> io::Result<OwnedFd> {
    // SAFETY: the pointer and the length describe `attributes`, and both commands give a new descriptor.
    match unsafe { libc::syscall(libc::SYS_bpf, command, std::ptr::from_ref(attributes), size_of::<T>()) } {
        ..0 => Err(io::Error::last_os_error()),
        descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
    }
}

/// The code, the two registers, an offset and a constant (RFC 9669).
#[repr(C)]
struct Instruction(u8, u8, i16, i32);

/// It sees a packet from its IP header on. Whatever is not TCP only wastes a place.
fn program(map: &OwnedFd, pid_namespace: &std::fs::Metadata) -> Vec<Instruction> {
    const COPY: u8 = 0xbf;
    const COPY_WORD: u8 = 0xbc;
    const SET: u8 = 0xb7;
    const SET_WORD: u8 = 0xb4;
    const ADD: u8 = 0x07;
    const ADD_OTHER: u8 = 0x0f;
    const AND: u8 = 0x57;
    const JOIN: u8 = 0x4f;
    const LEFT: u8 = 0x67;
    const RIGHT: u8 = 0x77;
    const TIMES_WORD: u8 = 0x24;
    const SKIP_IF: u8 = 0x15;
    const SKIP_UNLESS: u8 = 0x55;
    const SKIP_UNLESS_SAME: u8 = 0x5d;
    const SKIP_IF_ABOVE: u8 = 0x25;
    const SKIP_UNLESS_ABOVE_OTHER: u8 = 0xbd;
    const SKIP_IF_WORDS_DIFFER: u8 = 0x5e;
    const PACKET_BYTE: u8 = 0x30;
    const PACKET_BYTE_PAST: u8 = 0x50;
    const PACKET_WORD_PAST: u8 = 0x40;
    const LOAD_WORD: u8 = 0x61;
    const LOAD: u8 = 0x79;
    const STORE_WORD: u8 = 0x63;
    const STORE: u8 = 0x7b;
    const SET_WIDE: u8 = 0x18;
    const CALL: u8 = 0x85;
    const EXIT: u8 = 0x95;
    let (look_up, current_pid_tgid, ns_current_pid_tgid, is_map) = (1, 14, 120, 1);
    let (context, header, note, place, stack) = (6, 7, 8, 9, 10);
    let (syn, syn_and_ack) = (0x02, 0x12);
    let op = |code, to: u8, from: u8, offset, constant| {
        Instruction(
            code,
            if cfg!(target_endian = "little") { from << 4 | to } else { to << 4 | from },
            offset,
            constant,
        )
    };
    vec![
        op(COPY, context, 1, 0, 0),
        // The length of an IPv6 header, or else of this IPv4 header.
        op(SET, header, 0, 0, 40),
        op(PACKET_BYTE, 0, 0, 0, 0),
        op(SKIP_IF_ABOVE, 0, 0, 3, 0x4f),
        op(AND, 0, 0, 0, 0xf),
        op(LEFT, 0, 0, 0, 2),
        op(COPY, header, 0, 0, 0),
        // The sequence number, and its place.
        op(PACKET_WORD_PAST, 0, header, 0, 4),
        op(COPY, note, 0, 0, 0),
        op(LEFT, note, 0, 0, 32),
        op(TIMES_WORD, 0, 0, 0, SCATTER as i32),
        op(RIGHT, 0, 0, 0, 32 - PLACE_BITS as i32),
        op(STORE_WORD, stack, 0, -4, 0),
        op(SET_WIDE, 1, is_map, 0, map.as_raw_fd()),
        op(0, 0, 0, 0, 0),
        op(COPY, 2, stack, 0, 0),
        op(ADD, 2, 0, 0, -4),
        op(CALL, 0, 0, 0, look_up),
        op(SKIP_UNLESS, 0, 0, 1, 0),
        op(EXIT, 0, 0, 0, 0),
        op(COPY, place, 0, 0, 0),
        // A packet with data is noted under its thread's id, unless that is the process's.
        op(PACKET_BYTE_PAST, 0, header, 0, 12),
        op(RIGHT, 0, 0, 0, 4),
        op(LEFT, 0, 0, 0, 2),
        op(ADD_OTHER, 0, header, 0, 0),
        op(LOAD_WORD, 1, context, 0, 0),
        op(SKIP_UNLESS_ABOVE_OTHER, 1, 0, 9, 0),
        op(CALL, 0, 0, 0, current_pid_tgid),
        op(COPY_WORD, 1, 0, 0, 0),
        op(RIGHT, 0, 0, 0, 32),
        op(SKIP_IF_WORDS_DIFFER, 0, 1, 1, 0),
        op(SET, 1, 0, 0, 0),
        op(JOIN, note, 1, 0, 0),
        op(STORE, place, note, 0, 0),
        op(SET, 0, 0, 0, 0),
        op(EXIT, 0, 0, 0, 0),
        // Of the others only a SYN is noted. A bare acknowledgement has the number of the data after it, is sent by
        // whichever thread runs, and can come out of a veth pair later than that data.
        op(PACKET_BYTE_PAST, 0, header, 0, 13),
        op(AND, 0, 0, 0, syn_and_ack),
        op(SKIP_IF, 0, 0, 2, syn),
        op(SET, 0, 0, 0, 0),
        op(EXIT, 0, 0, 0, 0),
        // A timer repeats it, so the first note stays.
        op(LOAD, 0, place, 0, 0),
        op(RIGHT, 0, 0, 0, 32),
        op(LEFT, 0, 0, 0, 32),
        op(SKIP_UNLESS_SAME, 0, note, 2, 0),
        op(SET, 0, 0, 0, 0),
        op(EXIT, 0, 0, 0, 0),
        // Without CAP_PERFMON the verifier does not count the helper's answer as written.
        op(SET, 0, 0, 0, 0),
        op(STORE, stack, 0, -16, 0),
        // The process's id in the agent's namespace, if it is in just that one, and else in the machine's first.
        op(SET_WORD, 1, 0, 0, pid_namespace.dev() as i32),
        op(SET_WORD, 2, 0, 0, pid_namespace.ino() as i32),
        op(COPY, 3, stack, 0, 0),
        op(ADD, 3, 0, 0, -16),
        op(SET, 4, 0, 0, 8),
        op(CALL, 0, 0, 0, ns_current_pid_tgid),
        op(LOAD_WORD, 0, stack, -12, 0),
        op(SKIP_UNLESS, 0, 0, 2, 0),
        op(CALL, 0, 0, 0, current_pid_tgid),
        op(RIGHT, 0, 0, 0, 32),
        op(JOIN, note, 0, 0, 0),
        op(STORE, place, note, 0, 0),
        op(SET, 0, 0, 0, 0),
        op(EXIT, 0, 0, 0, 0),
    ]
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use socket2::{Domain, Type};

    use super::*;

    /// Has the kernel run the program on one packet in a new thread.
    fn send(program: &OwnedFd, seq: u32, data: &[u8]) {
        let mut frame = Vec::new();
        let header = PacketBuilder::ethernet2([2; 6], [4; 6]).ipv4([10, 0, 0, 1], [10, 0, 0, 2], 64);
        header.tcp(40_000, 80, seq, 1000).ack(1).options_raw(&[1; 12]).unwrap().write(&mut frame, data).unwrap();
        #[repr(C)]
        struct TestRun([u32; 4], u64, [u64; 2]);
        let mut run = TestRun([program.as_raw_fd() as u32, 0, frame.len() as u32, 0], frame.as_ptr() as u64, [0; 2]);
        // SAFETY: `run` is the start of the attributes of BPF_PROG_TEST_RUN, and `frame` outlives the call.
        let in_thread = move || unsafe {
            assert_eq!(libc::syscall(libc::SYS_bpf, 10, &raw mut run, size_of::<TestRun>()), 0);
        };
        std::thread::spawn(in_thread).join().unwrap()
    }

    #[test]
    fn a_late_acknowledgement_does_not_take_the_place_of_its_data() {
        let Ok((table, program)) = load() else {
            return eprintln!("skipped: this needs CAP_BPF and Linux 6.10");
        };
        let senders = Senders { table, _socket: Socket::new(Domain::UNIX, Type::DGRAM, None).unwrap() };
        send(&program, 7, b"G");
        let sender = senders.thread_of(7);
        assert_ne!(sender, 0);
        send(&program, 7, b"");
        assert_eq!(senders.thread_of(7), sender);
    }
}
