//! Messages between workers, and the encoding in which fragments are held.
//!
//! Between machines a byte costs more CPU than the arithmetic that saves it, so what is sent for each span is written
//! by hand, mostly as small differences. Whatever is rare is postcard. [`envelope`] says how all this may change.

mod dictionary;
pub(crate) mod envelope;
pub(crate) mod messages;
mod pen;
mod piece;
mod span;
#[cfg(test)]
mod tests;

use reqpath_records::DecodeError;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::dictionary::{Dictionaries, Dictionary, Encoder, Entry};
pub(crate) use self::messages::RawStub;
use self::pen::{Eye, Pen};
pub(crate) use self::pen::{ROOM, Sheet, Text};
pub(crate) use self::piece::{Piece, PieceParts, partners_in, read_delivery};
pub(crate) use self::span::{Core, Written, read_spans};
use crate::inbox::{Beyond, Home, PARTNER};

const SERIAL_BYTES: u8 = 4;

type Result<T, Error = DecodeError> = std::result::Result<T, Error>;

/// Takes it [packed](Beyond::pack).
#[inline(always)]
fn write_beyond([code, serial]: [u32; 2], pen: &mut Pen) {
    pen.number(code.into());
    pen.put(serial.to_le_bytes(), SERIAL_BYTES * u8::from(code >= PARTNER));
}

#[inline(always)]
fn read_beyond(eye: &mut Eye) -> Beyond {
    let code = eye.number() as u32;
    Beyond::unpack([code, u32::from_le_bytes(eye.get(SERIAL_BYTES * u8::from(code >= PARTNER)))])
}

#[inline(always)]
fn write_serial(home: Home, pen: &mut Pen) {
    pen.put(home.serial.to_le_bytes(), SERIAL_BYTES);
}

#[inline(always)]
fn read_serial(place: u32, eye: &mut Eye) -> Home {
    Home { place, serial: u32::from_le_bytes(eye.get(SERIAL_BYTES)) }
}

#[cold]
fn encode_rare<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a note serializes")
}

/// The text is passed on by value, so that the caller can keep it in registers.
#[inline(always)]
fn read_rare<T: DeserializeOwned>(text: &mut Text) -> T {
    let value;
    (value, text.0) = postcard::take_from_bytes(text.0).expect("its message's checksum was right");
    value
}
