//! Numbers, text and addresses as bytes.
//!
//! A number's length is the count of trailing zeros in its first byte, plus one. Unlike LEB128 that is read and
//! written without a branch per byte, which matters for times, whose lengths cannot be predicted.

use std::net::Ipv6Addr;

use super::{DecodeError, check_limit};
use crate::{Endpoint, NAME_BYTES_MAX, Name};

#[derive(Default)]
pub struct Writer(pub Vec<u8>);

impl Writer {
    /// The low `width` bytes of the value.
    #[inline(always)]
    pub fn fixed(&mut self, value: u64, width: usize) {
        let end = self.0.len() + width;
        self.0.extend_from_slice(&value.to_le_bytes());
        self.0.truncate(end);
    }

    #[inline(always)]
    pub fn number(&mut self, value: u64) {
        let width = (value | 1).ilog2() as usize / 7 + 1;
        if width <= 8 {
            self.fixed((value << 1 | 1) << (width - 1), width);
        } else {
            self.0.push(0);
            self.fixed(value, 8);
        }
    }

    /// A number that mostly takes one byte.
    #[inline(always)]
    pub(super) fn index(&mut self, value: u64) {
        if value < 1 << 7 { self.0.push((value << 1 | 1) as u8) } else { self.number(value) }
    }

    #[inline(always)]
    pub fn signed(&mut self, value: i64) {
        self.number((value << 1 ^ value >> 63) as u64);
    }

    /// Up to 64 flags, the first in the lowest bit.
    #[inline(always)]
    pub fn flags<const N: usize>(&mut self, flags: [bool; N]) {
        self.number(flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u64::from(flag)));
    }

    pub fn text(&mut self, text: &str) {
        self.bytes(text.as_bytes());
    }

    pub(super) fn bytes(&mut self, bytes: &[u8]) {
        self.number(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    pub fn address(&mut self, octets: [u8; 16]) {
        let octets = if Ipv6Addr::from(octets).to_ipv4_mapped().is_some() { &octets[12..] } else { &octets[..] };
        self.0.push(octets.len() as u8);
        self.0.extend_from_slice(octets);
    }

    pub fn name(&mut self, name: Name) {
        self.text(name.as_str());
    }

    pub fn endpoint(&mut self, endpoint: Endpoint) {
        self.address(endpoint.octets);
        self.fixed(endpoint.port.into(), 2);
    }

    pub fn list<T>(&mut self, items: &[T], mut write: impl FnMut(&T, &mut Self)) {
        self.number(items.len() as u64);
        items.iter().for_each(|item| write(item, self));
    }

    /// A length, a tag and what `write` writes, so that a reader can skip it. An empty section is left out.
    pub fn section(&mut self, tag: usize, write: impl FnOnce(&mut Self)) {
        let start = self.0.len();
        write(self);
        if let length @ 1.. = self.0.len() - start {
            self.number(length as u64);
            self.number(tag as u64);
            self.0[start..].rotate_left(length);
        }
    }

    /// The same for one byte.
    #[inline(always)]
    pub fn byte_section(&mut self, tag: usize, byte: u8) {
        self.number(1);
        self.number(tag as u64);
        self.0.push(byte);
    }

    #[inline(always)]
    pub fn end_sections(&mut self) {
        self.number(0);
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..length).ok_or(DecodeError::Truncated)
    }

    #[inline(always)]
    pub fn fixed(&mut self, width: usize) -> Result<u64, DecodeError> {
        let word = self.0.first_chunk().copied().unwrap_or_else(|| padded(self.0));
        self.take(width)?;
        Ok(u64::from_le_bytes(word) & low_bytes_mask(width))
    }

    #[inline(always)]
    pub fn number(&mut self) -> Result<u64, DecodeError> {
        // A look at the first byte by itself would make the compiler load the word in four pieces.
        if let Some(word) = self.0.first_chunk().map(|&word| u64::from_le_bytes(word)).filter(|&word| word as u8 != 0) {
            let width = word.trailing_zeros() % 8 + 1;
            self.0 = &self.0[width as usize..];
            return Ok(word << (64 - 8 * width) >> (64 - 7 * width));
        }
        let (number, rest) = unusual_number(self.0).ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(number)
    }

    /// A number that mostly takes one byte. What follows it can then be read before it has been.
    #[inline(always)]
    pub(super) fn index(&mut self) -> Result<usize, DecodeError> {
        match *self.0 {
            [byte, ref rest @ ..] if byte & 1 == 1 => {
                self.0 = rest;
                Ok(usize::from(byte >> 1))
            }
            _ => self.narrow(),
        }
    }

    #[inline(always)]
    pub(super) fn skip_number(&mut self) -> Result<(), DecodeError> {
        let first = *self.0.first().ok_or(DecodeError::Truncated)?;
        self.take((u32::from(first) | 1 << 8).trailing_zeros() as usize + 1).map(drop)
    }

    #[inline(always)]
    pub fn narrow<T: TryFrom<u64>>(&mut self) -> Result<T, DecodeError> {
        T::try_from(self.number()?).map_err(|_| DecodeError::Malformed("a number is too large for its field"))
    }

    #[inline(always)]
    pub fn signed(&mut self) -> Result<i64, DecodeError> {
        self.number().map(|folded| (folded >> 1) as i64 ^ -((folded & 1) as i64))
    }

    #[inline(always)]
    pub fn flags<const N: usize>(&mut self) -> Result<[bool; N], DecodeError> {
        let bits = self.number()?;
        if bits >> N != 0 {
            return Err(DecodeError::Malformed("an unknown flag is set"));
        }
        Ok(std::array::from_fn(|place| bits >> place & 1 == 1))
    }

    /// A count of items that follow. Each takes a byte or more, so a false count cannot claim much memory.
    pub fn count(&mut self, limit: usize, what: &'static str) -> Result<usize, DecodeError> {
        let count = check_limit(self.number()?, limit, what)?;
        if count <= self.0.len() { Ok(count) } else { Err(DecodeError::Truncated) }
    }

    pub fn list<T, List: FromIterator<T>>(
        &mut self,
        limit: usize,
        what: &'static str,
        mut item: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<List, DecodeError> {
        (0..self.count(limit, what)?).map(|_| item(self)).collect()
    }

    pub fn text(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.text_bytes()?).map_err(|_| DecodeError::Malformed("a name is not UTF-8"))
    }

    #[inline]
    pub(super) fn text_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.count(NAME_BYTES_MAX, "bytes in a name")?;
        self.take(length)
    }

    #[inline(always)]
    pub fn address(&mut self) -> Result<[u8; 16], DecodeError> {
        if let [4, a, b, c, d, ref rest @ ..] = *self.0 {
            self.0 = rest;
            return Ok(std::net::Ipv4Addr::new(a, b, c, d).to_ipv6_mapped().octets());
        }
        let length = self.fixed(1)? as usize;
        if length != 4 && length != 16 {
            return Err(DecodeError::Malformed("an address is neither IPv4 nor IPv6"));
        }
        let mut octets = std::net::Ipv4Addr::UNSPECIFIED.to_ipv6_mapped().octets();
        octets[16 - length..].copy_from_slice(self.take(length)?);
        Ok(octets)
    }

    pub fn endpoint(&mut self) -> Result<Endpoint, DecodeError> {
        Ok(Endpoint { octets: self.address()?, port: self.fixed(2)? as u16 })
    }

    /// The next section with its tag, or `None` at their end.
    #[inline(always)]
    pub fn section(&mut self) -> Result<Option<(usize, Reader<'a>)>, DecodeError> {
        let length @ 1.. = self.narrow::<usize>()? else { return Ok(None) };
        Ok(Some((self.narrow()?, Reader(self.take(length)?))))
    }

    pub fn version(&mut self, known: u8) -> Result<(), DecodeError> {
        let version = self.fixed(1)? as u8;
        if version == known { Ok(()) } else { Err(DecodeError::UnknownVersion(version)) }
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.0.is_empty() { Ok(()) } else { Err(DecodeError::Malformed("bytes follow the end")) }
    }
}

/// One of nine bytes, or one that is near the end. The bytes are passed by value, so that the caller can keep its own in
/// registers.
#[inline(never)]
fn unusual_number(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (number, rest) = bytes.split_at_checked(bytes.first()?.trailing_zeros() as usize + 1)?;
    Some(match *number {
        [0, ref word @ ..] => (u64::from_le_bytes(padded(word)), rest),
        _ => (u64::from_le_bytes(padded(number)) >> number.len(), rest),
    })
}

#[cold]
pub(crate) fn padded(last_bytes: &[u8]) -> [u8; 8] {
    let mut word = [0; 8];
    word[..last_bytes.len()].copy_from_slice(last_bytes);
    word
}

#[inline(always)]
pub(super) fn low_bytes_mask(width: usize) -> u64 {
    ((1u128 << (8 * width)) - 1) as u64
}
