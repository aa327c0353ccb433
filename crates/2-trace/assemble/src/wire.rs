//! Messages between seats, and the encoding in which fragments are held.
//!
//! Between machines a byte costs more CPU than the arithmetic that saves it, so what is sent for each span is written
//! by hand, mostly as small differences. Whatever is rare is postcard. [`envelope`] says how all this may change.

pub(crate) mod envelope;
mod glossary;
pub(crate) mod letters;
mod piece;
mod span;
#[cfg(test)]
mod tests;

use reqpath_records::DecodeError;
use reqpath_records::wire::{Reader, Writer};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::glossary::{Encoder, Entry, Glossaries, Glossary};
pub(crate) use self::letters::RawStub;
pub(crate) use self::piece::{Piece, PieceParts, partners_in, read_delivery};
pub(crate) use self::span::{Core, Written, read_spans};
use crate::mail::{Beyond, Home, PARTNER};

const SERIAL_BYTES: usize = 4;

type Result<T, Error = DecodeError> = std::result::Result<T, Error>;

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

/// Passes over bytes that a later build has added, after their length.
#[inline(always)]
fn skip_unknown(input: &mut Reader) -> Result<()> {
    let length = input.narrow()?;
    input.take(length).map(drop)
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
