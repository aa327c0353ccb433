//! The bytes of a segment. `docs/internals/storage.md` shows the layout.

pub(crate) mod body;
pub(crate) mod draft;
pub(crate) mod head;
pub(crate) mod index;
pub(crate) mod keys;
pub(crate) mod names;
pub(crate) mod numbered;
pub(crate) mod rows;
pub(crate) mod timings;
pub(crate) mod travelling;

use std::cell::RefCell;

pub use reqpath_segments::Corrupt;
pub(crate) use reqpath_segments::{bits, packing};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

const ZSTD_LEVEL: i32 = 1;

// A new context asks the processor for its features, which takes tens of microseconds in a virtual machine.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(ZSTD_LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Most of a page's values take one byte, for which a call to copy memory costs several times as much as a push.
#[derive(Default)]
struct ShortValues(Vec<u8>);

impl postcard::ser_flavors::Flavor for ShortValues {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// A compressed value, then bytes that are kept as they are.
pub(crate) fn write_page(value: &impl Serialize, rest: &[u8]) -> Vec<u8> {
    let plain = postcard::serialize_with_flavor(value, ShortValues::default()).expect("pages serialize");
    let packed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&plain)).expect("compressing in memory cannot fail");
    let mut page = postcard::to_stdvec(&(plain.len() as u32, packed.len() as u32)).expect("lengths serialize");
    page.extend_from_slice(&packed);
    page.extend_from_slice(rest);
    page
}

pub(crate) fn read_page<T: DeserializeOwned>(page: &[u8]) -> Result<(T, &[u8]), Corrupt> {
    let (plain, rest) = unpack_page(page)?;
    Ok((postcard::from_bytes(&plain).map_err(Corrupt::new)?, rest))
}

/// Its value is still to be decoded.
pub(crate) fn unpack_page(page: &[u8]) -> Result<(Vec<u8>, &[u8]), Corrupt> {
    let ((plain_bytes, packed_bytes), page) = postcard::take_from_bytes::<(u32, u32)>(page).map_err(Corrupt::new)?;
    let (packed, rest) = page.split_at_checked(packed_bytes as usize).ok_or(Corrupt::BAD_REFERENCE)?;
    let plain =
        DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(packed, plain_bytes as usize)).map_err(Corrupt::new)?;
    Ok((plain, rest))
}

/// Confidences are rounded down to steps of 0.1%, as their distance from certainty, which is most often zero.
pub(crate) fn doubt_per_mille(confidence: f32) -> u16 {
    reqpath_records::doubt_in_parts(confidence, 1000)
}

pub(crate) fn confidence_of(doubt_per_mille: i64) -> f32 {
    (1000 - doubt_per_mille.clamp(0, 1000)) as f32 / 1000.0
}
