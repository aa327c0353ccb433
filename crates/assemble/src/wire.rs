//! Messages between seats, and the encoding in which fragments are held.
//!
//! Between machines a byte costs more CPU than the arithmetic that saves it, so what is sent for each span is written
//! by hand, mostly as small differences. The envelope around it, and whatever is rare, is postcard.

mod glossary;
pub(crate) mod letters;
mod piece;
mod span;

use bytes::{BufMut, Bytes};
use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{DecodeError, HostProgress, Name};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::glossary::{Encoder, Glossaries, Glossary, Site};
pub(crate) use self::piece::{Piece, PieceParts, partners_in, read_delivery};
pub(crate) use self::span::{Core, read_spans, write_details};
use crate::mail::{Beyond, Home, LANES, PARTNER};

/// Seeds the checksum, so that seats whose formats differ refuse each other's messages.
const VERSION: u64 = 7;
const ENVELOPE_ITEM_BYTES_TYPICAL: usize = 96;
const SERIAL_BYTES: usize = 4;

#[derive(Debug, thiserror::Error)]
#[error("an assembler's message is malformed: {0}")]
pub struct MalformedMessage(pub(crate) &'static str);

type Result<T, Error = DecodeError> = std::result::Result<T, Error>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<'a, Progress> {
    /// The sender's, when it wrote this.
    pub view: u64,
    /// Holds once the rest of the message has been taken in.
    pub horizon_ns: i64,
    pub progress: Progress,
    /// Calls that the sender has found to be unrecorded: their hosts and cluster times.
    pub missing_calls: Vec<(Name, i64)>,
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
        let items = self.sections.len() + self.progress.len();
        let mut out = Writer(Vec::with_capacity(letter_bytes + ENVELOPE_ITEM_BYTES_TYPICAL * items));
        write_rare(self, &mut out);
        out.0.put_u64_le(xxh3_64_with_seed(&out.0, VERSION));
        out.0.into()
    }
}

impl<'a> Envelope<'a, Vec<HostProgress>> {
    /// The letters inside are not read until they are needed, so it is the checksum that vouches for them.
    pub fn open(message: &'a [u8]) -> Result<Self, MalformedMessage> {
        let is_sound = |&(body, &sum): &(&[u8], &[u8; 8])| xxh3_64_with_seed(body, VERSION) == u64::from_le_bytes(sum);
        let sound = message.split_last_chunk().filter(is_sound);
        let (body, _) = sound.ok_or(MalformedMessage("it is damaged, or from another version"))?;
        postcard::from_bytes(body).map_err(|_| MalformedMessage("it cannot be decoded"))
    }
}

#[inline(always)]
fn write_beyond(beyond: Beyond, out: &mut Writer) {
    let [code, serial] = beyond.pack();
    out.number(code.into());
    out.fixed(serial.into(), SERIAL_BYTES * usize::from(code >= PARTNER));
}

#[inline(always)]
fn read_beyond(input: &mut Reader) -> Result<Beyond> {
    let code = input.number()? as u32;
    Ok(Beyond::unpack([code, input.fixed(SERIAL_BYTES * usize::from(code >= PARTNER))? as u32]))
}

#[inline(always)]
fn write_serial(home: Home, out: &mut Writer) {
    out.fixed(home.serial.into(), SERIAL_BYTES);
}

#[inline(always)]
fn read_serial(place: u32, input: &mut Reader) -> Result<Home> {
    Ok(Home { place, serial: input.fixed(SERIAL_BYTES)? as u32 })
}

/// Writes how far `value` is from `previous`, and remembers it.
#[inline(always)]
fn write_change(value: i64, previous: &mut i64, out: &mut Writer) {
    out.signed(value.wrapping_sub(std::mem::replace(previous, value)));
}

#[inline(always)]
fn read_change(previous: &mut i64, input: &mut Reader) -> Result<i64> {
    *previous = previous.wrapping_add(input.signed()?);
    Ok(*previous)
}

#[cold]
fn write_rare<T: Serialize + ?Sized>(value: &T, out: &mut Writer) {
    postcard::to_io(value, &mut out.0).expect("writing to a vector cannot fail");
}

/// The reader is passed on by value, so that the caller can keep it in registers.
#[inline(always)]
fn read_rare<T: DeserializeOwned>(input: &mut Reader) -> Result<T> {
    let value;
    (value, input.0) =
        postcard::take_from_bytes(input.0).map_err(|_| DecodeError::Malformed("a note cannot be read"))?;
    Ok(value)
}
