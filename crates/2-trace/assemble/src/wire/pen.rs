//! Writes and reads what [`reqpath_records::wire`] does, with one check of bounds for a whole message.
//!
//! Checking each number took most of a span's instructions. Here every buffer goes on for [`ROOM`] bytes past its
//! content, and a place within a message is one byte, so no access can be out of bounds.

/// The 256 places, and the longest single access from the last.
pub(crate) const ROOM: usize = 256 + 32;
const SHEET_BYTES_MIN: usize = 1024;
const IPV4_PREFIX: u128 = 0xffff << 32;
const TOO_LONG: &str = "what one pen writes is under 256 bytes";
const UNPADDED: &str = "there is room past the content";

/// By the place of a number's highest bit.
const WIDTHS: [u8; 64] = {
    let (mut widths, mut bit) = ([0; 64], 0);
    while bit < 64 {
        (widths[bit], bit) = (bit as u8 / 7 + 1, bit + 1);
    }
    widths
};

/// By a number's width less one.
const NUMBER_MASKS: [u64; 8] = {
    let (mut masks, mut less) = ([0; 8], 0);
    while less < 8 {
        (masks[less], less) = ((1 << (7 * (less + 1))) - 1, less + 1);
    }
    masks
};

/// Bytes that are being written. What lies past the content means nothing.
#[derive(Default)]
pub(crate) struct Sheet {
    bytes: Vec<u8>,
    length: usize,
}

impl Sheet {
    /// Its room included.
    pub fn of_bytes(bytes: usize) -> Self {
        Sheet { bytes: vec![0; bytes], length: 0 }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline(always)]
    pub fn content(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    #[inline(always)]
    pub fn content_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[..self.length]
    }

    /// From this place of its content on.
    #[inline(always)]
    pub fn text(&self, from: usize) -> Text<'_> {
        Text(&self.bytes[from..])
    }

    /// Where the next bytes go.
    #[inline(always)]
    pub fn end(&self) -> *const u8 {
        self.bytes.as_ptr().wrapping_add(self.length)
    }

    /// Gives back what it has grown beyond that size.
    pub fn clear(&mut self, bytes_kept: usize) {
        self.length = 0;
        if self.bytes.len() > bytes_kept {
            self.bytes.truncate(bytes_kept);
            self.bytes.shrink_to_fit();
        }
    }

    /// For under 256 bytes.
    #[inline(always)]
    pub fn write<T>(&mut self, write: impl FnOnce(&mut Pen) -> T) -> T {
        self.make_room(256);
        let mut pen = Pen { room: self.bytes[self.length..].first_chunk_mut().expect(UNPADDED), at: 0 };
        let result = write(&mut pen);
        self.length += usize::from(pen.at);
        result
    }

    #[inline(always)]
    pub fn extend(&mut self, bytes: &[u8]) {
        self.make_room(bytes.len());
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    /// Passes over so many bytes, which the caller fills.
    #[inline(always)]
    pub fn skip(&mut self, bytes: usize) {
        self.make_room(bytes);
        self.length += bytes;
    }

    /// So that there is still room to read once that much has been added.
    #[inline(always)]
    fn make_room(&mut self, bytes: usize) {
        if self.bytes.len() < self.length + bytes + ROOM {
            self.grow(bytes);
        }
    }

    #[cold]
    fn grow(&mut self, bytes: usize) {
        self.bytes.resize((2 * (self.length + bytes) + ROOM).max(SHEET_BYTES_MIN), 0);
    }
}

pub(crate) struct Pen<'a> {
    room: &'a mut [u8; ROOM],
    at: u8,
}

impl Pen<'_> {
    #[inline(always)]
    pub fn written(&self) -> u8 {
        self.at
    }

    /// The first `width` of these bytes.
    #[inline(always)]
    pub fn put<const N: usize>(&mut self, bytes: [u8; N], width: u8) {
        self.room[usize::from(self.at)..][..N].copy_from_slice(&bytes);
        self.at = self.at.checked_add(width).expect(TOO_LONG);
    }

    /// The low `width` bytes of the value.
    #[inline(always)]
    pub fn fixed(&mut self, value: u64, width: u8) {
        self.put(value.to_le_bytes(), width);
    }

    #[inline(always)]
    pub fn number(&mut self, value: u64) {
        if value >> 56 == 0 {
            let width = WIDTHS[(value | 1).ilog2() as usize];
            self.fixed((value << 1 | 1).wrapping_shl(u32::from(width) - 1), width);
        } else {
            self.put([0], 1);
            self.fixed(value, 8);
        }
    }

    #[inline(always)]
    pub fn signed(&mut self, value: i64) {
        self.number((value << 1 ^ value >> 63) as u64);
    }

    /// Writes how far `value` is from `previous`, and remembers it.
    #[inline(always)]
    pub fn change(&mut self, value: i64, previous: &mut i64) {
        self.signed(value.wrapping_sub(std::mem::replace(previous, value)));
    }

    /// Up to seven, the first in the lowest bit.
    #[inline(always)]
    pub fn flags<const N: usize>(&mut self, flags: [bool; N]) {
        const { assert!(N <= 7) };
        let mut byte = 1;
        for (place, flag) in flags.into_iter().enumerate() {
            byte |= u8::from(flag) << (place + 1);
        }
        self.put([byte], 1);
    }

    #[inline(always)]
    pub fn address(&mut self, octets: [u8; 16]) {
        match octets {
            [.., a, b, c, d] if u128::from_be_bytes(octets) >> 32 << 32 == IPV4_PREFIX => self.put([4, a, b, c, d], 5),
            _ => {
                self.put([16], 1);
                self.put(octets, 16);
            }
        }
    }

    /// The first bytes of a text.
    #[inline(always)]
    pub fn copy(&mut self, Text(from): Text, length: u8) {
        let (from, mut done): (&[u8; ROOM], u8) = (from.first_chunk().expect(UNPADDED), 0);
        while done < length {
            let width = (length - done).min(32);
            self.put::<32>(*from[usize::from(done)..].first_chunk().expect(UNPADDED), width);
            done += width;
        }
    }
}

/// Bytes to read, which go on for [`ROOM`] past their content. They were written here, or their checksum was right.
#[derive(Clone, Copy)]
pub(crate) struct Text<'a>(pub &'a [u8]);

impl<'a> Text<'a> {
    /// For what is seldom read, and has no room after it.
    pub fn pad(content: &[u8]) -> Vec<u8> {
        [content, &[0; ROOM]].concat()
    }

    /// For under 256 bytes.
    #[inline(always)]
    pub fn read<T>(&mut self, read: impl FnOnce(&mut Eye<'a>) -> T) -> T {
        let mut eye = Eye { room: self.0.first_chunk().expect(UNPADDED), at: 0 };
        let result = read(&mut eye);
        self.0 = &self.0[usize::from(eye.at)..];
        result
    }

    #[inline(always)]
    pub fn take(&mut self, length: usize) -> &'a [u8] {
        self.0.split_off(..length).expect("a length is within the content")
    }
}

pub(crate) struct Eye<'a> {
    room: &'a [u8; ROOM],
    at: u8,
}

impl<'a> Eye<'a> {
    #[inline(always)]
    fn peek<const N: usize>(&self) -> &'a [u8; N] {
        self.room[usize::from(self.at)..].first_chunk().expect(UNPADDED)
    }

    /// So many bytes, of which only the first `width` are passed.
    #[inline(always)]
    pub fn get<const N: usize>(&mut self, width: u8) -> [u8; N] {
        let bytes = *self.peek();
        self.at = self.at.wrapping_add(width);
        bytes
    }

    #[inline(always)]
    pub fn byte(&mut self) -> u8 {
        self.get::<1>(1)[0]
    }

    #[inline(always)]
    pub fn number(&mut self) -> u64 {
        let word = u64::from_le_bytes(*self.peek());
        if word as u8 == 0 {
            std::hint::cold_path();
            self.at = self.at.wrapping_add(1);
            return u64::from_le_bytes(self.get(8));
        }
        let less = (word as u8).trailing_zeros() % 8;
        self.at = self.at.wrapping_add(less as u8 + 1);
        word >> 1 >> less & NUMBER_MASKS[less as usize]
    }

    #[inline(always)]
    pub fn signed(&mut self) -> i64 {
        let folded = self.number();
        (folded >> 1) as i64 ^ -((folded & 1) as i64)
    }

    #[inline(always)]
    pub fn change(&mut self, previous: &mut i64) -> i64 {
        *previous = previous.wrapping_add(self.signed());
        *previous
    }

    #[inline(always)]
    pub fn flags<const N: usize>(&mut self) -> [bool; N] {
        let (byte, mut flags) = (self.byte(), [false; N]);
        for (place, flag) in flags.iter_mut().enumerate() {
            *flag = byte >> (place + 1) & 1 == 1;
        }
        flags
    }

    #[inline(always)]
    pub fn address(&mut self) -> Address<'a> {
        let bytes: &[u8; 19] = self.peek();
        self.at = self.at.wrapping_add(bytes[0]).wrapping_add(1);
        Address(bytes)
    }
}

/// One as it was written, with whatever follows.
#[derive(Clone, Copy)]
pub(crate) struct Address<'a>(&'a [u8; 19]);

impl Address<'_> {
    #[inline(always)]
    pub fn octets(self) -> [u8; 16] {
        match *self.0 {
            [4, a, b, c, d, ..] => (IPV4_PREFIX | u128::from(u32::from_be_bytes([a, b, c, d]))).to_be_bytes(),
            [_, octets @ .., _, _] => octets,
        }
    }

    /// If a port was written after it.
    #[inline(always)]
    pub fn port(self) -> u16 {
        let ([4, _, _, _, _, low, high, ..] | [.., low, high]) = *self.0;
        u16::from_le_bytes([low, high])
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::wire::Writer;

    use super::*;

    #[test]
    fn the_bytes_are_those_of_the_checked_writer_and_are_read_back() {
        let values = Vec::from_iter((0..64).flat_map(|bit| [(1u64 << bit) - 1, 1 << bit]).chain([u64::MAX]));
        let addresses = [IPV4_PREFIX | 0xc000_0201, 1, u128::MAX, IPV4_PREFIX << 1].map(u128::to_be_bytes);
        let (mut sheet, mut checked) = (Sheet::default(), Writer::default());
        for (&value, &address) in values.iter().zip(addresses.iter().cycle()) {
            let flags = [value % 2 == 0, true, value % 3 == 0];
            sheet.write(|pen| {
                (
                    pen.number(value),
                    pen.signed(value as i64),
                    pen.flags(flags),
                    pen.address(address),
                    pen.fixed(value, 2),
                )
            });
            _ = (
                checked.number(value),
                checked.signed(value as i64),
                checked.flags(flags),
                checked.address(address),
                checked.fixed(value, 2),
            );
        }
        assert_eq!(sheet.content(), checked.0);
        let mut text = sheet.text(0);
        for (&value, &address) in values.iter().zip(addresses.iter().cycle()) {
            let (number, signed, flags, read, _) =
                text.read(|eye| (eye.number(), eye.signed(), eye.flags(), eye.address(), eye.get::<2>(2)));
            assert_eq!((number, signed, flags), (value, value as i64, [value % 2 == 0, true, value % 3 == 0]));
            assert_eq!((read.octets(), read.port()), (address, value as u16));
        }
        for length in 0..=u8::MAX {
            let mut copy = Sheet::default();
            copy.write(|pen| pen.copy(sheet.text(3), length));
            assert_eq!(copy.content(), &sheet.content()[3..][..length.into()]);
        }
    }
}
