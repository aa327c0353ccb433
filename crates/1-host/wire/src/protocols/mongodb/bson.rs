//! The members of a BSON document, as far as it is in view (bsonspec.org).

use crate::cursor::Cursor;
use crate::little_endian;
use crate::values::Scanner;

const DOUBLE: u8 = 1;
const STRING: u8 = 2;
const DOCUMENT: u8 = 3;
const ARRAY: u8 = 4;
const BINARY: u8 = 5;
const OBJECT_ID: u8 = 7;
const INT32: u8 = 16;
const INT64: u8 = 18;

const SEARCHED_DEPTH_MAX: u8 = 5;

#[derive(Clone, Copy)]
pub(super) struct Value<'a> {
    kind: u8,
    /// Only a document or an array may be cut short.
    bytes: &'a [u8],
}

impl<'a> Value<'a> {
    pub fn document(bytes: &'a [u8]) -> Self {
        Value { kind: DOCUMENT, bytes }
    }

    /// For a document.
    pub fn is_whole(self) -> bool {
        self.bytes.len() >= (little_endian(self.bytes, 0..4) as usize).max(5)
    }

    pub fn members(self) -> impl Iterator<Item = (&'a [u8], Value<'a>)> {
        let mut cursor =
            Cursor::new(self.bytes.get(4..).filter(|_| matches!(self.kind, DOCUMENT | ARRAY)).unwrap_or_default());
        std::iter::from_fn(move || {
            let (kind, name) = (cursor.number(1).ok()? as u8, cursor.until(0).ok()?);
            let stated = u64::from(little_endian(cursor.rest, 0..4));
            let length = match kind {
                6 | 10 | 127 | 255 => 0,
                8 => 1,
                INT32 => 4,
                DOUBLE | 9 | 17 | INT64 => 8,
                OBJECT_ID => 12,
                19 => 16,
                STRING | 13 | 14 => 4 + stated,
                BINARY => 5 + stated,
                DOCUMENT | ARRAY | 15 => stated.min(cursor.rest.len() as u64),
                // A regular expression and its options.
                11 => memchr::memchr_iter(0, cursor.rest).nth(1)? as u64 + 1,
                _ => return None,
            };
            Some((name, Value { kind, bytes: cursor.take(length).ok()? }))
        })
    }

    pub fn get(self, wanted: &str) -> Option<Value<'a>> {
        self.members().find(|(name, _)| *name == wanted.as_bytes()).map(|(_, value)| value)
    }

    pub fn text(self) -> Option<&'a [u8]> {
        self.bytes.get(4..).filter(|_| self.kind == STRING)?.strip_suffix(&[0])
    }

    pub fn number(self) -> Option<i64> {
        match self.kind {
            DOUBLE => Some(f64::from_le_bytes(*self.bytes.first_chunk()?) as i64),
            INT32 => Some(i32::from_le_bytes(*self.bytes.first_chunk()?).into()),
            INT64 => Some(i64::from_le_bytes(*self.bytes.first_chunk()?)),
            _ => None,
        }
    }

    pub fn scan(self, depth: u8, scanner: &mut Scanner) {
        match self.kind {
            STRING => scanner.text(self.text().unwrap_or_default()),
            OBJECT_ID => {
                scanner.text(String::from_iter(self.bytes.iter().map(|byte| format!("{byte:02x}"))).as_bytes())
            }
            DOUBLE | INT32 | INT64 => scanner.number(self.number().unwrap_or(0).max(0) as u64),
            _ if depth < SEARCHED_DEPTH_MAX => {
                let own = self
                    .members()
                    .filter(|(name, _)| !matches!(*name, b"$db" | b"$clusterTime" | b"ns" | b"txnNumber"));
                own.for_each(|(_, value)| value.scan(depth + 1, scanner));
            }
            _ => {}
        }
    }
}
