//! Numbers in a capture file, whose recorder chose their byte order.

use std::io::{self, ErrorKind};

/// Of one packet or block. A longer one is damage.
pub(super) const BLOCK_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy)]
pub(super) struct Fields<'a> {
    pub bytes: &'a [u8],
    pub is_big_endian: bool,
}

impl<'a> Fields<'a> {
    pub fn slice(self, offset: usize, length: usize) -> io::Result<&'a [u8]> {
        self.bytes.get(offset..offset + length).ok_or_else(|| invalid("a block is too short for its content"))
    }

    pub fn number(self, offset: usize, length: usize) -> io::Result<u64> {
        let (bytes, add) = (self.slice(offset, length)?.iter(), |number, &byte| number << 8 | u64::from(byte));
        Ok(if self.is_big_endian { bytes.fold(0, add) } else { bytes.rfold(0, add) })
    }
}

pub(super) fn invalid(cause: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}
