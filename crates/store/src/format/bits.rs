//! Streams of bits, the lowest first.

#[derive(Default)]
pub(crate) struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    /// Always below 64.
    pending_bits: u32,
}

pub(crate) fn bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn low_bits(value: u64, bits: u32) -> u64 {
    value & u64::MAX.checked_shr(u64::BITS - bits).unwrap_or(0)
}

impl BitWriter {
    /// `value` fits in `bits`.
    #[inline]
    pub fn fixed(&mut self, value: u64, bits: u32) {
        self.pending |= value << self.pending_bits;
        let total = self.pending_bits + bits;
        if total >= u64::BITS {
            self.bytes.extend_from_slice(&self.pending.to_le_bytes());
            self.pending = value.checked_shr(u64::BITS - self.pending_bits).unwrap_or(0);
        }
        self.pending_bits = total % u64::BITS;
    }

    /// An exponential Golomb code: `bits + 1` bits if the value fits in `bits`, and two more for each doubling.
    /// `bits` is from 0 to 63.
    #[inline]
    pub fn open(&mut self, value: u64, bits: u32) {
        let excess = bit_length(value).saturating_sub(bits);
        let kept_bits = bits + excess.saturating_sub(1);
        if excess + 1 + kept_bits <= u64::BITS {
            self.fixed((low_bits(value, kept_bits) << 1 | 1) << excess, excess + 1 + kept_bits);
        } else {
            self.fixed(0, excess);
            self.fixed(low_bits(value, kept_bits) << 1 | 1, kept_bits + 1);
        }
    }

    /// Pads to a whole byte, and returns the bytes written so far.
    pub fn align(&mut self) -> usize {
        self.bytes.extend_from_slice(&self.pending.to_le_bytes()[..self.pending_bits.div_ceil(8) as usize]);
        (self.pending, self.pending_bits) = (0, 0);
        self.bytes.len()
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.align();
        self.bytes
    }
}

const PEEK_BITS: u32 = 56;

/// Reads zeros past the end.
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        BitReader { bytes, position: 0 }
    }

    /// Only the lowest [`PEEK_BITS`] are sure to be filled.
    #[inline(always)]
    fn peek(&self) -> u64 {
        let start = self.position / 8;
        let word = match self.bytes.get(start..).and_then(<[u8]>::first_chunk) {
            Some(word) => u64::from_le_bytes(*word),
            None => self.last_word(start),
        };
        word >> (self.position % 8)
    }

    #[cold]
    fn last_word(&self, start: usize) -> u64 {
        self.bytes.iter().skip(start).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }

    #[inline(always)]
    fn short(&mut self, bits: u32) -> u64 {
        let value = self.peek() & ((1 << bits) - 1);
        self.position += bits as usize;
        value
    }

    #[inline(always)]
    pub fn fixed(&mut self, bits: u32) -> u64 {
        if bits <= PEEK_BITS { self.short(bits) } else { self.short(32) | self.short(bits - 32) << 32 }
    }

    #[inline(always)]
    pub fn open(&mut self, bits: u32) -> u64 {
        let mut excess = self.peek().trailing_zeros();
        if excess > PEEK_BITS {
            let start = self.position;
            excess = self.fixed(u64::BITS).trailing_zeros();
            self.position = start;
        }
        self.position += excess as usize + 1;
        let kept_bits = (bits + excess.saturating_sub(1)).min(u64::BITS - 1);
        self.fixed(kept_bits) | u64::from(excess > 0) << kept_bits
    }
}
