//! An AF_PACKET socket whose packets the kernel writes into shared memory (TPACKET_V3; see packet(7)).
#![allow(unsafe_code)]

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicU32, Ordering};

use libc::{SOL_PACKET, sockaddr_ll, tpacket_block_desc, tpacket_hdr_v1, tpacket3_hdr};
use memmap2::{MmapOptions, MmapRaw};
use nix::poll::{PollFd, PollFlags, poll};
use reqpath_records::SECOND_NS;
use socket2::{Domain, SockFilter, Socket, Type};

use crate::packet::{Link, OUTGOING, Packet};

/// Holds a few of the largest segments that offload makes.
const BLOCK_BYTES: usize = 256 << 10;
const BLOCKS: usize = 128;
/// The kernel hands over a block that is not full after this long.
pub(super) const BLOCK_TIMEOUT_MS: u16 = 20;

const BLOCK_HEADER: usize = offset_of!(tpacket_block_desc, hdr);
const PACKET_ADDRESS: usize = size_of::<tpacket3_hdr>().next_multiple_of(libc::TPACKET_ALIGNMENT);

/// Receives what the filter keeps, from all interfaces, without link-layer headers.
pub(super) fn packet_socket(filter: &[SockFilter]) -> io::Result<Socket> {
    let all_protocols = i32::from((libc::ETH_P_ALL as u16).to_be());
    let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(all_protocols.into()))?;
    socket.attach_filter(filter)?;
    Ok(socket)
}

/// Says whether there is something to read.
pub(super) fn wait(socket: &impl AsFd, limit_ms: u16) -> bool {
    poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], limit_ms).is_ok_and(|ready| ready > 0)
}

pub(super) struct Ring {
    pub socket: Socket,
    memory: MmapRaw,
    next_block: usize,
}

impl Ring {
    pub fn open(filter: &[SockFilter]) -> io::Result<Ring> {
        let socket = packet_socket(filter)?;
        set_option(&socket, SOL_PACKET, libc::PACKET_VERSION, &(libc::tpacket_versions::TPACKET_V3 as libc::c_int))?;
        let request = libc::tpacket_req3 {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: BLOCKS as u32,
            tp_frame_size: BLOCK_BYTES as u32,
            tp_frame_nr: BLOCKS as u32,
            tp_retire_blk_tov: BLOCK_TIMEOUT_MS.into(),
            tp_sizeof_priv: 0,
            tp_feature_req_word: 0,
        };
        set_option(&socket, SOL_PACKET, libc::PACKET_RX_RING, &request)?;
        let memory = MmapOptions::new().len(BLOCK_BYTES * BLOCKS).map_raw(&socket)?;
        let ring = Ring { socket, memory, next_block: 0 };
        // What came before the ring existed was not meant to be kept.
        ring.take_dropped()?;
        Ok(ring)
    }

    fn block_start(&self) -> *mut u8 {
        self.memory.as_mut_ptr().wrapping_add(self.next_block * BLOCK_BYTES)
    }

    fn block_status(&self) -> &AtomicU32 {
        let status = self.block_start().wrapping_add(BLOCK_HEADER + offset_of!(tpacket_hdr_v1, block_status));
        // SAFETY: the word is aligned and inside the mapping, and the kernel and this thread pass the block through it.
        unsafe { AtomicU32::from_ptr(status.cast()) }
    }

    pub fn has_block(&self) -> bool {
        self.block_status().load(Ordering::Acquire) & libc::TP_STATUS_USER != 0
    }

    /// Hands each packet of the next block, if one is ready, to `handle`, with its time on the wall clock.
    pub fn read_block(&mut self, mut handle: impl FnMut(Packet)) {
        if !self.has_block() {
            return;
        }
        // SAFETY: the block is inside the mapping, and the kernel leaves it alone until its status is reset below.
        let block = unsafe { std::slice::from_raw_parts(self.block_start(), BLOCK_BYTES) };
        let mut offset = word(block, BLOCK_HEADER + offset_of!(tpacket_hdr_v1, offset_to_first_pkt)) as usize;
        for _ in 0..word(block, BLOCK_HEADER + offset_of!(tpacket_hdr_v1, num_pkts)) {
            handle(packet_at(&block[offset..]));
            offset += word(block, offset + offset_of!(tpacket3_hdr, tp_next_offset)) as usize;
        }
        self.block_status().store(libc::TP_STATUS_KERNEL, Ordering::Release);
        self.next_block = (self.next_block + 1) % BLOCKS;
    }

    /// How many packets found the ring full since the last time.
    pub fn take_dropped(&self) -> io::Result<u64> {
        let mut counts = libc::tpacket_stats_v3 { tp_packets: 0, tp_drops: 0, tp_freeze_q_cnt: 0 };
        let mut length = size_of_val(&counts) as libc::socklen_t;
        let socket = self.socket.as_raw_fd();
        // SAFETY: the pointer and the length describe `counts`.
        check(unsafe {
            libc::getsockopt(socket, SOL_PACKET, libc::PACKET_STATISTICS, (&raw mut counts).cast(), &mut length)
        })?;
        Ok(counts.tp_drops.into())
    }
}

fn packet_at(frame: &[u8]) -> Packet<'_> {
    let field = |offset| word(frame, offset);
    let (captured, sent) = (field(offset_of!(tpacket3_hdr, tp_snaplen)), field(offset_of!(tpacket3_hdr, tp_len)));
    let start = offset_of!(tpacket3_hdr, tp_mac);
    let start = usize::from(u16::from_ne_bytes([frame[start], frame[start + 1]]));
    let seconds = i64::from(field(offset_of!(tpacket3_hdr, tp_sec)));
    Packet {
        link: Link::Raw,
        bytes: &frame[start..start + captured as usize],
        cut_bytes: sent.saturating_sub(captured),
        interface: field(PACKET_ADDRESS + offset_of!(sockaddr_ll, sll_ifindex)),
        is_outgoing: frame[PACKET_ADDRESS + offset_of!(sockaddr_ll, sll_pkttype)] == OUTGOING,
        time_ns: seconds * SECOND_NS + i64::from(field(offset_of!(tpacket3_hdr, tp_nsec))),
    }
}

pub(super) fn word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_ne_bytes(bytes[offset..offset + 4].try_into().expect("it is four bytes long"))
}

pub(super) fn set_option<T>(socket: &Socket, level: libc::c_int, option: libc::c_int, value: &T) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the pointer and the length describe `value`.
    check(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, length) })
}

fn check(result: libc::c_int) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
