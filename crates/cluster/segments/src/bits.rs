//! Streams of bits, the lowest first.

/// The most that one step reads or writes: a word, less the bits of a byte that is already begun.
const STEP_BITS: u32 = 56;
/// The longest open code, and a word.
const VALUE_BYTES_MAX: usize = 25;

#[derive(Default)]
pub struct BitWriter {
    /// Longer than what is written, by at least a word before each step.
    bytes: Vec<u8>,
    length: usize,
    pending: u64,
    /// Always below 8.
    pending_bits: u32,
}

pub(crate) fn bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

impl BitWriter {
    /// Call it before writing so many values, and one `align`.
    #[inline]
    pub fn make_room(&mut self, values: usize) {
        let needed = self.length + (values + 1) * VALUE_BYTES_MAX;
        if self.bytes.len() < needed {
            self.bytes.resize(needed.max(self.bytes.len() * 2), 0);
        }
    }

    /// Always stores a whole word and then takes some back, since a branch here would be mispredicted.
    #[inline(always)]
    fn short(&mut self, value: u64, bits: u32) {
        let (word, total) = (self.pending | value << self.pending_bits, self.pending_bits + bits);
        self.bytes[self.length..][..8].copy_from_slice(&word.to_le_bytes());
        self.length += total as usize / 8;
        (self.pending, self.pending_bits) = (word >> (total & !7), total % 8);
    }

    #[inline(always)]
    fn long(&mut self, value: u64, bits: u32) {
        let (low_bits, high_bits) = (bits.min(32), bits.saturating_sub(32));
        self.short(value & ((1 << low_bits) - 1), low_bits);
        self.short(value >> 32 & ((1 << high_bits) - 1), high_bits);
    }

    /// Unless `open`, the value fits in `bits` and takes that many. An open code is an exponential Golomb code:
    /// `bits + 1` bits if the value fits in `bits`, which is then at most 63, and two more for each doubling.
    #[inline(always)]
    pub fn write(&mut self, value: u64, bits: u32, open: bool) {
        // The compiler makes a branch of a saturating subtraction, which is then often mispredicted.
        let excess = bit_length(value.wrapping_shr(bits) & u64::from(open).wrapping_neg());
        let (marker, kept_bits) = (u32::from(open), bits + excess.saturating_sub(1));
        let total = excess + marker + kept_bits;
        if total <= STEP_BITS {
            self.short(((value & ((1 << kept_bits) - 1)) << marker | u64::from(marker)) << excess, total);
        } else {
            std::hint::cold_path();
            self.long(0, excess);
            self.long(marker.into(), marker);
            self.long(value, kept_bits);
        }
    }

    /// Pads to a whole byte, and returns the bytes written so far.
    pub fn align(&mut self) -> usize {
        self.short(0, (8 - self.pending_bits) % 8);
        self.length
    }

    /// Pads to a whole byte, gives all that was written, and begins anew.
    pub fn drain(&mut self) -> &[u8] {
        self.align();
        &self.bytes[..std::mem::take(&mut self.length)]
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.make_room(0);
        let length = self.align();
        self.bytes.truncate(length);
        self.bytes
    }
}

/// Reads zeros past the end.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn at(bytes: &'a [u8], position: usize) -> Self {
        BitReader { bytes, position }
    }

    /// What follows the padding to a whole byte.
    pub fn rest(&self) -> &'a [u8] {
        self.bytes.get(self.position.div_ceil(8)..).unwrap_or_default()
    }

    /// Only the lowest [`STEP_BITS`] are sure to be filled.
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
        if bits <= STEP_BITS { self.short(bits) } else { self.short(32) | self.short(bits - 32) << 32 }
    }

    #[inline(always)]
    pub fn open(&mut self, bits: u32) -> u64 {
        let mut excess = self.peek().trailing_zeros();
        if excess > STEP_BITS {
            let start = self.position;
            excess = self.fixed(u64::BITS).trailing_zeros();
            self.position = start;
        }
        self.position += excess as usize + 1;
        let kept_bits = (bits + excess.saturating_sub(1)).min(u64::BITS - 1);
        self.fixed(kept_bits) | u64::from(excess > 0) << kept_bits
    }
}
