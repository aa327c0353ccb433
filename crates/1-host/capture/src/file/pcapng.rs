//! The blocks of a pcapng file (draft-ietf-opsawg-pcapng). Options that are not needed are passed over unread, as
//! real files have comments in any encoding and options of the wrong size.

use std::io::{self, BufRead};
use std::time::Duration;

use pcap_file::DataLink;

use super::fields::{BLOCK_BYTES_MAX, Fields, invalid};

const SECTION: u32 = 0x0a0d_0d0a;
const INTERFACE: u32 = 1;
const OLD_PACKET: u32 = 2;
const SIMPLE_PACKET: u32 = 3;
const STATISTICS: u32 = 5;
const PACKET: u32 = 6;
const BYTE_ORDER_MAGIC: u32 = 0x1a2b_3c4d;
/// Of its type and its length, which stands at both ends.
const FRAME_BYTES: usize = 12;

const TIME_RESOLUTION: u64 = 9;
const TIME_OFFSET: u64 = 14;
const DROPPED_BY_INTERFACE: u64 = 5;
const DROPPED_BY_SYSTEM: u64 = 7;

pub(super) enum Block<'a> {
    Packet {
        link: DataLink,
        interface: u32,
        time: Duration,
        bytes: &'a [u8],
        wire_bytes: u32,
    },
    PacketWithoutTime,
    /// A recording begins, with interfaces of its own.
    Section,
    /// Since the interface's previous statistics.
    Dropped(u64),
    Other,
}

struct Interface {
    link: DataLink,
    ticks_per_second: u128,
    offset_seconds: i64,
    dropped: u64,
}

pub(super) struct Blocks<Input> {
    input: Input,
    is_big_endian: bool,
    interfaces: Vec<Interface>,
    /// What follows a block's type and length.
    rest: Vec<u8>,
}

impl<Input: BufRead> Blocks<Input> {
    pub fn new(input: Input) -> Self {
        Blocks { input, is_big_endian: false, interfaces: Vec::new(), rest: Vec::new() }
    }

    /// A file that ends inside a block gives `UnexpectedEof`.
    pub fn next(&mut self) -> io::Result<Option<Block<'_>>> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut head = [0; FRAME_BYTES];
        self.input.read_exact(&mut head)?;
        if head[..4] == SECTION.to_be_bytes() {
            self.is_big_endian = head[8..] == BYTE_ORDER_MAGIC.to_be_bytes();
            self.interfaces.clear();
        }
        let fields = Fields { bytes: &head, is_big_endian: self.is_big_endian };
        let (kind, length) = (fields.number(0, 4)? as u32, fields.number(4, 4)? as usize);
        if !(FRAME_BYTES..=BLOCK_BYTES_MAX).contains(&length) {
            return Err(invalid("a block's length is out of range"));
        }
        self.rest.resize(length - 8, 0);
        self.rest[..4].copy_from_slice(&head[8..]);
        self.input.read_exact(&mut self.rest[4..])?;
        let fields = Fields { bytes: &self.rest, is_big_endian: self.is_big_endian };
        if fields.number(length - FRAME_BYTES, 4)? != length as u64 {
            return Err(invalid("a block's two lengths differ"));
        }
        let body = Fields { bytes: &self.rest[..length - FRAME_BYTES], ..fields };
        let undescribed = || invalid("it names an interface that is not described");
        Ok(Some(match kind {
            SECTION => Block::Section,
            INTERFACE => {
                self.interfaces.push(Interface::read(body)?);
                Block::Other
            }
            PACKET | OLD_PACKET => {
                let index = body.number(0, if kind == PACKET { 4 } else { 2 })?;
                let interface = self.interfaces.get(index as usize).ok_or_else(undescribed)?;
                Block::Packet {
                    link: interface.link,
                    interface: index as u32,
                    time: interface.time(body.number(4, 4)? << 32 | body.number(8, 4)?),
                    bytes: body.slice(20, body.number(12, 4)? as usize)?,
                    wire_bytes: body.number(16, 4)? as u32,
                }
            }
            SIMPLE_PACKET => Block::PacketWithoutTime,
            STATISTICS => {
                let interface = self.interfaces.get_mut(body.number(0, 4)? as usize).ok_or_else(undescribed)?;
                let counts =
                    [DROPPED_BY_INTERFACE, DROPPED_BY_SYSTEM].map(|code| body.option(12, code, 8).unwrap_or(0));
                let total = counts[0].saturating_add(counts[1]);
                Block::Dropped(total.saturating_sub(std::mem::replace(&mut interface.dropped, total)))
            }
            _ => Block::Other,
        }))
    }
}

impl Interface {
    fn read(body: Fields) -> io::Result<Self> {
        let resolution = body.option(8, TIME_RESOLUTION, 1).unwrap_or(6) as u32;
        let base: u128 = if resolution & 0x80 == 0 { 10 } else { 2 };
        Ok(Interface {
            link: DataLink::from(body.number(0, 2)? as u32),
            ticks_per_second: base.saturating_pow(resolution & 0x7f),
            offset_seconds: body.option(8, TIME_OFFSET, 8).unwrap_or(0) as i64,
            dropped: 0,
        })
    }

    fn time(&self, ticks: u64) -> Duration {
        let nanoseconds = u128::from(ticks) * 1_000_000_000 / self.ticks_per_second;
        let nanoseconds = nanoseconds.saturating_add_signed(i128::from(self.offset_seconds) * 1_000_000_000);
        Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX))
    }
}

impl Fields<'_> {
    /// A number of this length among the options that begin at `offset`.
    fn option(self, mut offset: usize, code: u64, length: usize) -> Option<u64> {
        loop {
            let found_code = self.number(offset, 2).ok().filter(|&code| code != 0)?;
            let found_length = self.number(offset + 2, 2).ok()? as usize;
            if (found_code, found_length) == (code, length) {
                return self.number(offset + 4, length).ok();
            }
            offset += 4 + found_length.next_multiple_of(4);
        }
    }
}
