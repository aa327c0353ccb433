//! Messages between members, and the encoding in which fragments are held.
//!
//! The envelope is postcard. What it carries for each span is fixed-width and written by hand, since that is most of
//! the assembler's work.

mod glossary;
pub(crate) mod letters;
mod piece;
mod span;

use bytes::{Buf, BufMut, Bytes};
use reqpath_records::HostProgress;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotmap::{Key, KeyData};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::glossary::{Encoder, Glossaries, Glossary};
pub(crate) use self::letters::read_letters;
pub(crate) use self::piece::{PieceParts, read_piece, spans_in_piece};
pub(crate) use self::span::write_details;
use crate::mail::{Beyond, Home, LANES};

/// Seeds the checksum, so that members whose formats differ refuse each other's messages.
const VERSION: u64 = 2;
const HOME_BYTES: usize = 14;
const ENVELOPE_ITEM_BYTES_TYPICAL: usize = 96;

#[derive(Debug, thiserror::Error)]
#[error("an assembler's message is malformed: {0}")]
pub struct MalformedMessage(pub(crate) &'static str);

type Result<T> = std::result::Result<T, MalformedMessage>;

impl From<postcard::Error> for MalformedMessage {
    fn from(_: postcard::Error) -> Self {
        MalformedMessage("it cannot be decoded")
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<'a, Progress> {
    /// Holds once the rest of the message has been taken in.
    pub horizon_ns: i64,
    pub progress: Progress,
    /// One for each of the sender's shards.
    #[serde(borrow)]
    pub sections: Vec<Section<'a>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Section<'a> {
    pub news: Glossary,
    #[serde(borrow)]
    pub lanes: [&'a serde_bytes::Bytes; LANES],
}

impl Envelope<'_, &[HostProgress]> {
    pub fn close(&self) -> Bytes {
        let letter_bytes: usize = self.sections.iter().flat_map(|section| section.lanes).map(|lane| lane.len()).sum();
        let mut out = Vec::with_capacity(
            letter_bytes + ENVELOPE_ITEM_BYTES_TYPICAL * (self.sections.len() + self.progress.len()),
        );
        write_rare(self, &mut out);
        out.put_u64_le(xxh3_64_with_seed(&out, VERSION));
        out.into()
    }
}

impl<'a> Envelope<'a, Vec<HostProgress>> {
    /// The letters inside are not read until they are needed, so it is the checksum that vouches for them.
    pub fn open(message: &'a [u8]) -> Result<Self> {
        let checked = message
            .split_last_chunk()
            .filter(|&(body, &sum)| xxh3_64_with_seed(body, VERSION) == u64::from_le_bytes(sum));
        Ok(postcard::from_bytes(checked.ok_or(MalformedMessage("it is damaged, or from another version"))?.0)?)
    }
}

/// Fields read from the result need no further check.
#[inline]
fn take<'a, const BYTES: usize>(rest: &mut &'a [u8]) -> Result<&'a [u8]> {
    take_slice(rest, BYTES)
}

#[inline]
fn take_slice<'a>(rest: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    rest.split_off(..bytes).ok_or(MalformedMessage("a letter is cut short"))
}

/// Appends fields of a known size with one check for room.
#[inline]
fn put<const BYTES: usize>(out: &mut Vec<u8>, fill: impl FnOnce(&mut &mut [u8])) {
    let mut fields = [0; BYTES];
    fill(&mut &mut fields[..]);
    out.extend_from_slice(&fields);
}

#[inline]
fn put_home(fields: &mut &mut [u8], home: Home) {
    fields.put_u64_le(home.block.data().as_ffi());
    fields.put_u16_le(home.index);
    fields.put_u16_le(home.member);
    fields.put_u16_le(home.shard);
}

#[inline]
fn get_home(fields: &mut &[u8]) -> Home {
    let block = KeyData::from_ffi(fields.get_u64_le()).into();
    Home { block, index: fields.get_u16_le(), member: fields.get_u16_le(), shard: fields.get_u16_le() }
}

const CALLEE: u8 = 0;
const UNOBSERVED: u8 = 1;
const NOTHING: u8 = 2;

#[inline]
fn write_beyond(beyond: Beyond, out: &mut Vec<u8>) {
    match beyond {
        Beyond::Callee(home) => put::<{ 1 + HOME_BYTES }>(out, |fields| {
            fields.put_u8(CALLEE);
            put_home(fields, home);
        }),
        Beyond::Unobserved => out.push(UNOBSERVED),
        Beyond::Nothing => out.push(NOTHING),
    }
}

#[inline]
fn read_beyond(rest: &mut &[u8]) -> Result<Beyond> {
    match take::<1>(rest)?[0] {
        CALLEE => Ok(Beyond::Callee(get_home(&mut take::<HOME_BYTES>(rest)?))),
        UNOBSERVED => Ok(Beyond::Unobserved),
        NOTHING => Ok(Beyond::Nothing),
        _ => Err(MalformedMessage("a verdict is of an unknown kind")),
    }
}

/// For what few spans have.
fn write_rare<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to a vector cannot fail");
}

fn read_rare<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<T> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest)?;
    Ok(value)
}
