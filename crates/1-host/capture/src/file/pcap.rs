//! The records of a pcap file (draft-ietf-opsawg-pcap), or of several that `cat` has joined, which libraries refuse.

use std::io::{self, BufRead, ErrorKind};
use std::time::Duration;

use pcap_file::DataLink;

use super::fields::{BLOCK_BYTES_MAX, Fields, invalid};
use super::pcapng::Block;

const MICROSECONDS_MAGIC: u64 = 0xa1b2_c3d4;
const NANOSECONDS_MAGIC: u64 = 0xa1b2_3c4d;
const MAJOR_VERSION: u64 = 2;
/// A longer record that passes the file's end is no packet that was cut off. BIG TCP's have up to half of this.
const USUAL_BYTES_MAX: u64 = 1 << 20;
const DAMAGED: &str = "the file is damaged there, or a recording that ends inside a packet was joined to another";

#[derive(Clone, Copy, Default)]
pub(super) struct Encoding {
    is_big_endian: bool,
    tick_ns: u64,
}

impl Encoding {
    /// If these bytes begin a file.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        [false, true].into_iter().find_map(|is_big_endian| {
            let fields = Fields { bytes, is_big_endian };
            match (fields.number(0, 4).ok()?, fields.number(4, 2).ok()?) {
                (MICROSECONDS_MAGIC, MAJOR_VERSION) => Some(Encoding { is_big_endian, tick_ns: 1000 }),
                (NANOSECONDS_MAGIC, MAJOR_VERSION) => Some(Encoding { is_big_endian, tick_ns: 1 }),
                _ => None,
            }
        })
    }
}

pub(super) struct Records<Input> {
    input: Input,
    encoding: Encoding,
    link: DataLink,
    bytes: Vec<u8>,
}

impl<Input: BufRead> Records<Input> {
    pub fn new(input: Input) -> Self {
        Records { input, encoding: Encoding::default(), link: DataLink::NULL, bytes: Vec::new() }
    }

    /// A file that ends inside a record gives `UnexpectedEof`.
    pub fn next(&mut self) -> io::Result<Option<Block<'_>>> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut head = [0; 24];
        self.input.read_exact(&mut head[..16])?;
        if let Some(encoding) = Encoding::of(&head) {
            self.input.read_exact(&mut head[16..])?;
            let link = Fields { bytes: &head, is_big_endian: encoding.is_big_endian }.number(20, 4)?;
            (self.encoding, self.link) = (encoding, DataLink::from(link as u32));
            return Ok(Some(Block::Section));
        }
        let number = |offset| Fields { bytes: &head, is_big_endian: self.encoding.is_big_endian }.number(offset, 4);
        let fraction = Duration::from_nanos(number(4)? * self.encoding.tick_ns);
        let (time, length, wire_bytes) = (Duration::from_secs(number(0)?) + fraction, number(8)?, number(12)?);
        if length > BLOCK_BYTES_MAX as u64 || fraction > Duration::from_secs(1) {
            return Err(invalid(DAMAGED));
        }
        self.bytes.resize(length as usize, 0);
        match self.input.read_exact(&mut self.bytes) {
            Err(cause) if cause.kind() == ErrorKind::UnexpectedEof && length > wire_bytes.min(USUAL_BYTES_MAX) => {
                Err(invalid(DAMAGED))
            }
            read => read.map(|()| {
                Some(Block::Packet {
                    link: self.link,
                    interface: 0,
                    time,
                    bytes: &self.bytes,
                    wire_bytes: wire_bytes as u32,
                })
            }),
        }
    }
}
