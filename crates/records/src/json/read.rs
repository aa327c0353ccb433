//! Reads JSON whose strings have no escapes. It accepts nothing that `serde_json` refuses.

use serde::de::value::BorrowedStrDeserializer;
use serde::de::{DeserializeOwned, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::{Unusual, plain_length, whole_number};

type Result<T> = std::result::Result<T, Unusual>;

const DEPTH_MAX: u8 = 8;

pub(super) fn from_str<T: DeserializeOwned>(text: &str) -> Result<T> {
    let mut reader = Reader { text, at: 0, depth: 0 };
    let value = T::deserialize(&mut reader)?;
    if reader.at == text.len() { Ok(value) } else { Err(Unusual) }
}

struct Reader<'a> {
    text: &'a str,
    at: usize,
    depth: u8,
}

/// The items of a list or an object.
struct Items<'r, 'a> {
    reader: &'r mut Reader<'a>,
    is_first: bool,
}

impl<'a> Reader<'a> {
    #[inline(always)]
    fn rest(&self) -> &'a [u8] {
        self.text.as_bytes().get(self.at..).unwrap_or_default()
    }

    /// The next byte that is not a space.
    #[inline(always)]
    fn peek(&mut self) -> Result<u8> {
        loop {
            match *self.text.as_bytes().get(self.at).ok_or(Unusual)? {
                b' ' => self.at += 1,
                byte => return Ok(byte),
            }
        }
    }

    #[inline(always)]
    fn expect<const BYTES: usize>(&mut self, token: &[u8; BYTES]) -> Result<()> {
        if self.rest().first_chunk() != Some(token) {
            self.peek()?;
            self.rest().first_chunk().filter(|&found| found == token).ok_or(Unusual)?;
        }
        self.at += BYTES;
        Ok(())
    }

    #[inline(always)]
    fn string(&mut self) -> Result<&'a str> {
        self.expect(b"\"")?;
        let (start, end) = (self.at, self.at + plain_length(self.rest()));
        self.at = end + 1;
        self.text.get(start..end).filter(|_| self.text.as_bytes().get(end) == Some(&b'"')).ok_or(Unusual)
    }

    #[inline(always)]
    fn number<V: Visitor<'a>>(&mut self, visitor: V) -> Result<V::Value> {
        let (is_negative, start) = (self.peek()? == b'-', self.at);
        self.at += usize::from(is_negative);
        let mut rest = self.rest();
        let value = whole_number(&mut rest).ok_or(Unusual)?;
        self.at = self.text.len() - rest.len();
        if matches!(rest.first(), Some(b'.' | b'e' | b'E')) {
            visitor.visit_f64(self.fraction(start)?)
        } else if is_negative {
            visitor.visit_i64(0i64.checked_sub_unsigned(value).filter(|&negated| negated < 0).ok_or(Unusual)?)
        } else {
            visitor.visit_u64(value)
        }
    }

    fn fraction(&mut self, start: usize) -> Result<f64> {
        self.at += self.rest().iter().take_while(|byte| byte.is_ascii_digit() || b".eE+-".contains(byte)).count();
        serde_json::from_str(&self.text[start..self.at]).map_err(|_| Unusual)
    }

    #[inline(always)]
    fn within<T>(&mut self, [open, close]: [u8; 2], visit: impl FnOnce(Items<'_, 'a>) -> Result<T>) -> Result<T> {
        self.expect(&[open])?;
        self.depth += 1;
        if self.depth > DEPTH_MAX {
            return Err(Unusual);
        }
        let value = visit(Items { reader: self, is_first: true })?;
        self.depth -= 1;
        self.expect(&[close]).map(|()| value)
    }
}

macro_rules! numbers {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
            self.number(visitor)
        }
    )*};
}

impl<'a> Deserializer<'a> for &mut Reader<'a> {
    type Error = Unusual;

    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        match self.peek()? {
            b'"' => self.deserialize_str(visitor),
            b'{' => self.within(*b"{}", |items| visitor.visit_map(items)),
            b'[' => self.within(*b"[]", |items| visitor.visit_seq(items)),
            b'n' => self.expect(b"null").and_then(|()| visitor.visit_unit()),
            b't' => self.expect(b"true").and_then(|()| visitor.visit_bool(true)),
            b'f' => self.expect(b"false").and_then(|()| visitor.visit_bool(false)),
            _ => self.number(visitor),
        }
    }

    numbers! { deserialize_i64 deserialize_u16 deserialize_u32 deserialize_u64 }

    #[inline]
    fn deserialize_str<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(self.string()?)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        match self.peek()? {
            b'n' => self.expect(b"null").and_then(|()| visitor.visit_none()),
            _ => visitor.visit_some(self),
        }
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'a>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_enum(BorrowedStrDeserializer::new(self.string()?))
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'a>>
        bool i8 i16 i32 u8 f32 f64 char string bytes byte_buf unit unit_struct newtype_struct seq tuple tuple_struct map
        struct identifier ignored_any
    }
}

impl Items<'_, '_> {
    #[inline(always)]
    fn has_more(&mut self) -> Result<bool> {
        let (next, is_first) = (self.reader.peek()?, std::mem::take(&mut self.is_first));
        self.reader.at += usize::from(!is_first && next == b',');
        Ok(if is_first { next != b']' && next != b'}' } else { next == b',' })
    }
}

impl<'a> SeqAccess<'a> for Items<'_, 'a> {
    type Error = Unusual;

    #[inline]
    fn next_element_seed<Seed: DeserializeSeed<'a>>(&mut self, seed: Seed) -> Result<Option<Seed::Value>> {
        self.has_more()?.then(|| seed.deserialize(&mut *self.reader)).transpose()
    }
}

impl<'a> MapAccess<'a> for Items<'_, 'a> {
    type Error = Unusual;

    #[inline(always)]
    fn next_key_seed<Seed: DeserializeSeed<'a>>(&mut self, seed: Seed) -> Result<Option<Seed::Value>> {
        if !self.has_more()? {
            return Ok(None);
        }
        let key = self.reader.string()?;
        self.reader.expect(b":")?;
        seed.deserialize(BorrowedStrDeserializer::new(key)).map(Some)
    }

    #[inline(always)]
    fn next_value_seed<Seed: DeserializeSeed<'a>>(&mut self, seed: Seed) -> Result<Seed::Value> {
        seed.deserialize(&mut *self.reader)
    }
}
