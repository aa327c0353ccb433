//! Where a server's writes begin. What leaves in one write is one answer, or one push, and never both.
//!
//! TCP sets PSH on the last packet of each write, so a full packet without it is followed by more of the same.

use crate::Chunk;
use crate::turns::FULL_PACKET_BYTES;

#[derive(Clone, Copy, Default)]
pub(crate) struct Writes {
    /// Of the latest write's first byte.
    seq: u32,
    goes_on: bool,
}

impl Writes {
    pub fn see(&mut self, chunk: &Chunk) {
        if !(self.goes_on && chunk.seen) {
            self.seq = chunk.seq;
        }
        self.goes_on = chunk.lacks_push && chunk.wire_bytes() >= FULL_PACKET_BYTES;
    }

    /// Whether a byte of the latest chunk was written together with the one before it.
    pub fn is_within_one(&self, seq: u32) -> bool {
        seq.wrapping_sub(self.seq).cast_signed() > 0
    }
}
