//! An HPACK (RFC 7541) decoder for an observer, which keeps only the few fields that name a call or its outcome.
//!
//! An index into the dynamic table counts back from the newest entry. So on a connection that was joined midway,
//! every entry added since is found rightly, and an index beyond those is known to be unknown.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use httlib_huffman::DecoderSpeed;

use crate::ids::{Holds, looks_like_id};
use crate::web::Framing;
use crate::{IdRules, decimal};

const STATIC_ENTRIES: usize = 61;
/// As many as a table of 64 KiB can hold. Entries that the encoder evicted are never asked for again.
const ENTRIES_MAX: usize = 2048;
const DEFAULT_TABLE_BYTES: usize = 4096;
const ENTRY_OVERHEAD_BYTES: usize = 32;
const VALUE_BYTES_MAX: usize = 256;
/// A longer value of a custom header is no id.
const CUSTOM_BYTES_MAX: usize = 80;
/// The first two are only compared, so they are not unpacked.
const CALLER_HEADERS: [&str; 4] = ["authorization", "cookie", "x-forwarded-for", "x-real-ip"];
const GRPC_STATUS_MAX: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Key {
    Method,
    Path,
    Status,
    ContentType,
    Te,
    GrpcStatus,
    GrpcTimeout,
    /// One of [`CALLER_HEADERS`].
    Caller(u8),
    /// The application's own. The rules say whether people search by it, and may change while it is in the table.
    Custom(Arc<[u8]>),
    Location,
    Other,
    Unknown,
}

#[derive(Clone)]
struct Entry {
    key: Key,
    /// Kept only for the keys that matter.
    value: Option<Arc<[u8]>>,
}

#[derive(Debug, Default)]
pub(super) struct Fields {
    pub method: Option<Arc<[u8]>>,
    pub path: Option<Arc<[u8]>>,
    pub status: Option<u16>,
    /// Whether the content type, if one was read, is gRPC's or one like it, and which.
    pub is_grpc: Option<bool>,
    pub framing: Option<Framing>,
    /// `te: trailers`, which gRPC requires of a request.
    pub wants_trailers: bool,
    pub grpc_status: Option<u16>,
    pub grpc_timeout: Option<Arc<[u8]>>,
    /// A small number whose name is in the unknown part of the table. At a response's end it is gRPC's status.
    pub nameless_code: Option<u16>,
    of_caller: [Option<Arc<[u8]>>; CALLER_HEADERS.len()],
    pub custom: Vec<Arc<[u8]>>,
    pub ids: Vec<(Holds, Arc<[u8]>)>,
    /// Some field was in the unknown part of the table.
    pub partial: bool,
}

impl Fields {
    pub fn path_is_cut(&self) -> bool {
        self.path.as_ref().is_some_and(|path| path.len() == VALUE_BYTES_MAX)
    }

    pub fn header(&self, name: &str) -> Option<&[u8]> {
        self.of_caller[CALLER_HEADERS.iter().position(|known| *known == name)?].as_deref()
    }

    fn add(&mut self, Entry { key, value }: Entry, rules: &IdRules) {
        let number = || value.as_deref().and_then(decimal);
        match key {
            Key::Method => self.method = value,
            Key::Path => self.path = value,
            Key::Status => self.status = number().and_then(|status| status.try_into().ok()),
            Key::ContentType => {
                self.framing = value.as_deref().and_then(Framing::of);
                self.is_grpc = Some(self.framing.is_some());
            }
            Key::GrpcStatus => self.grpc_status = number().and_then(|status| status.try_into().ok()),
            Key::Te => self.wants_trailers = value.as_deref() == Some(b"trailers"),
            Key::GrpcTimeout => self.grpc_timeout = value,
            Key::Unknown => {
                self.partial = true;
                let code = number().filter(|code| *code <= GRPC_STATUS_MAX).map(|code| code as u16);
                self.nameless_code = self.nameless_code.or(code);
                self.ids.extend(value.filter(|value| looks_like_id(value)).map(|value| (Holds::Id, value)));
            }
            Key::Caller(index) => {
                self.ids.extend(value.clone().filter(|_| index >= 2).map(|value| (Holds::Addresses, value)));
                self.of_caller[usize::from(index)] = value;
            }
            Key::Location => self.add_id(Holds::Target, value),
            Key::Custom(name) => match rules.what_is_in(&name) {
                Some(holds) => self.add_id(holds, value),
                None => self.custom.extend(value.filter(|value| value.len() < CUSTOM_BYTES_MAX)),
            },
            Key::Other => {}
        }
    }

    fn add_id(&mut self, holds: Holds, value: Option<Arc<[u8]>>) {
        self.custom.extend(value.clone().filter(|value| holds.is_own() && value.len() < CUSTOM_BYTES_MAX));
        self.ids.extend(value.filter(|value| value.len() < VALUE_BYTES_MAX).map(|value| (holds, value)));
    }
}

pub(super) struct Decoder {
    /// The newest first.
    entries: VecDeque<Entry>,
    value_bytes: usize,
    entries_max: usize,
}

impl Default for Decoder {
    fn default() -> Self {
        Decoder { entries: VecDeque::new(), value_bytes: 0, entries_max: DEFAULT_TABLE_BYTES / ENTRY_OVERHEAD_BYTES }
    }
}

impl Decoder {
    pub fn heap_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>() + self.value_bytes
    }

    /// After a missed block, no index can be trusted.
    pub fn forget(&mut self) {
        (self.entries, self.value_bytes) = (VecDeque::new(), 0);
    }

    /// Reads as far as it can. A block that is cut off or malformed leaves the table unknown.
    pub fn decode(&mut self, mut block: &[u8], whole: bool, rules: &IdRules) -> Fields {
        let mut fields = Fields::default();
        let mut sound = true;
        while sound && !block.is_empty() {
            sound = self.field(&mut block, &mut fields, rules).is_some();
        }
        if !sound || !whole {
            self.forget();
            fields.partial = true;
        }
        fields
    }

    fn field(&mut self, block: &mut &[u8], fields: &mut Fields, rules: &IdRules) -> Option<()> {
        let entry = match block[0] {
            0x80.. => self.entry(integer(block, 7)?)?,
            0x40.. => {
                let entry = self.literal(block, 6, rules)?;
                self.insert(entry.clone());
                entry
            }
            0x20.. => {
                self.entries_max = self.entries_max.max(integer(block, 5)? / ENTRY_OVERHEAD_BYTES).min(ENTRIES_MAX);
                return Some(());
            }
            _ => self.literal(block, 4, rules)?,
        };
        fields.add(entry, rules);
        Some(())
    }

    fn insert(&mut self, entry: Entry) {
        // Entries of one header share its name.
        let size = |entry: &Entry| entry.value.as_ref().map_or(0, |value| value.len() + ENTRY_OVERHEAD_BYTES);
        if self.entries.len() >= self.entries_max {
            self.value_bytes -= self.entries.pop_back().as_ref().map_or(0, size);
        }
        self.value_bytes += size(&entry);
        self.entries.push_front(entry);
    }

    fn entry(&self, index: usize) -> Option<Entry> {
        let (key, value) = match index {
            0 => return None,
            2 | 3 => (Key::Method, ["GET", "POST"][index - 2]),
            4 | 5 => (Key::Path, ["/", "/index.html"][index - 4]),
            8..=14 => (Key::Status, ["200", "204", "206", "304", "400", "404", "500"][index - 8]),
            23 => (Key::Caller(0), ""),
            32 => (Key::Caller(1), ""),
            31 => (Key::ContentType, ""),
            46 => (Key::Location, ""),
            _ if index <= STATIC_ENTRIES => return Some(Entry { key: Key::Other, value: None }),
            _ => {
                let known = self.entries.get(index - STATIC_ENTRIES - 1).cloned();
                return known.or(Some(Entry { key: Key::Unknown, value: None }));
            }
        };
        Some(Entry { key, value: Some(value.as_bytes().into()) })
    }

    fn literal(&self, block: &mut &[u8], prefix_bits: u32, rules: &IdRules) -> Option<Entry> {
        let key = match integer(block, prefix_bits)? {
            0 => match &*Text::take(block)?.decode()? {
                b":method" => Key::Method,
                b":path" => Key::Path,
                b":status" => Key::Status,
                b"content-type" => Key::ContentType,
                b"te" => Key::Te,
                b"grpc-status" => Key::GrpcStatus,
                b"grpc-timeout" => Key::GrpcTimeout,
                name if let Some(index) = CALLER_HEADERS.iter().position(|known| known.as_bytes() == name) => {
                    Key::Caller(index as u8)
                }
                name if name.starts_with(b"grpc-") || name.starts_with(b":") => Key::Other,
                name => Key::Custom(name[name.len().saturating_sub(CUSTOM_BYTES_MAX)..].into()),
            },
            index => self.entry(index)?.key,
        };
        let text = Text::take(block)?;
        let value = match (&key, text.bytes.len()) {
            // A nameless value may be a status, or an id of 32 to 55 characters.
            (Key::Other, _) | (Key::Unknown, 3..20 | 56..) => None,
            (Key::Custom(name), CUSTOM_BYTES_MAX..) if rules.what_is_in(name).is_none() => None,
            // Tokens differ most in their signatures.
            (Key::Caller(0 | 1), length) => Some(text.bytes[length.saturating_sub(CUSTOM_BYTES_MAX)..].into()),
            _ => Some(text.decode().map(|value| value[..value.len().min(VALUE_BYTES_MAX)].into())?),
        };
        Some(Entry { key, value })
    }
}

struct Text<'a> {
    bytes: &'a [u8],
    huffman: bool,
}

impl<'a> Text<'a> {
    fn take(block: &mut &'a [u8]) -> Option<Self> {
        let huffman = block.first()? & 0x80 != 0;
        let length = integer(block, 7)?;
        Some(Text { bytes: block.split_off(..length)?, huffman })
    }

    fn decode(&self) -> Option<Cow<'a, [u8]>> {
        if !self.huffman {
            return Some(self.bytes.into());
        }
        let mut plain = Vec::with_capacity(self.bytes.len() * 2);
        httlib_huffman::decode(self.bytes, &mut plain, DecoderSpeed::FourBits).ok()?;
        Some(plain.into())
    }
}

fn integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let prefix_max = (1 << prefix_bits) - 1;
    let mut number = usize::from(*block.split_off_first()?) & prefix_max;
    if number < prefix_max {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = usize::from(*block.split_off_first()?);
        number += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_values_that_are_no_ids_are_not_kept() {
        let (mut decoder, rules) = (Decoder::default(), IdRules::default());
        (0..200).for_each(|_| _ = decoder.decode(&[&b"\x40\x05x-key\x78"[..], &[b'a'; 120]].concat(), true, &rules));
        assert_eq!((decoder.entries.len(), decoder.value_bytes), (128, 0));
    }

    #[test]
    fn new_rules_reach_the_headers_in_the_table() {
        let (mut decoder, none) = (Decoder::default(), IdRules::default());
        let listed = IdRules { headers: vec!["x-order".into()], ..IdRules::default() };
        assert!(decoder.decode(b"\x40\x07x-order\x02a1", true, &none).ids.is_empty());
        // The whole entry, and its name with another value.
        let mut ids =
            |rules| Vec::from_iter(decoder.decode(b"\xbe\x0f\x2f\x02b2", true, rules).ids.into_iter().map(|it| it.1));
        assert_eq!(ids(&listed), [Arc::from(&b"a1"[..]), Arc::from(&b"b2"[..])]);
        assert!(ids(&none).is_empty());
    }
}
