//! A batch of records, in the format that Kafka has had since 0.11 ("Record Batch" in its documentation).

use std::borrow::Cow;
use std::io::Read;

use crate::cursor::Cursor;
use crate::parser::{Head, Step};
use crate::values::Scanner;

/// A batch's offset and length, its leader's epoch, its format, a checksum and its attributes.
pub(super) const START_BYTES: u64 = 23;
const HEADER_BYTES: u64 = 61;
/// A larger batch is bulk data, which no request waits for record by record. Only its first record gets a span.
const RECORDS_MAX: u64 = 500;
/// A length, attributes, two deltas, and the lengths of a key, a value and the headers.
const RECORD_BYTES_MIN: u64 = 7;
/// A batch that is packed more tightly holds little but its records' offsets, and is bulk data too.
const PACKED_RECORD_BYTES_MIN: u64 = 2;
const UNPACKED_BYTES_MAX: usize = 1 << 20;
const UNPACKED_FACTOR_MAX: usize = 256;
const LINGER_US_MAX: i32 = 2_000_000;
const ZSTD_WINDOW_LOG_MAX: u32 = 23;

const NO_PRODUCER: u64 = u64::MAX;
const COMPRESSION: u64 = 0x07;
const TRANSACTIONAL: u64 = 0x10;
/// The batch marks a transaction's end.
const CONTROL: u64 = 0x20;
/// Java's clients frame Snappy's blocks, after this and two version numbers.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
const XERIAL_HEADER_BYTES: usize = 16;

pub(super) struct Batch {
    pub offset: u64,
    pub length: u64,
    /// The timestamp of its first record, as its producer gave it.
    pub stamp: u64,
    /// Its checksum, if it may have been sent with `acks=0`. A producer that has an id never does that.
    pub checksum: Option<u64>,
    /// Its producer's id, if it is part of a transaction.
    pub transactor: Option<u64>,
    pub is_control: bool,
    pub records: u64,
    /// How many spans it gives.
    pub messages: u64,
    /// Compaction has taken none of its records.
    pub is_dense: bool,
    /// `None` for one in an older format, which is a single message.
    compression: Option<u64>,
}

pub(super) struct Record<'a> {
    pub offset_delta: u64,
    stamp_delta: u64,
    key: &'a [u8],
    value: &'a [u8],
    headers: &'a [u8],
}

impl Batch {
    /// `room` is what remains of its partition's records.
    pub fn read(head: &Head, room: u64) -> Result<Batch, Step> {
        let mut cursor = Cursor::new(head.bytes);
        let (offset, length) = (cursor.number(8)?, 12 + cursor.number(4)?);
        let (format, checksum, attributes) = (cursor.take(5)?[4], cursor.number(4)?, cursor.number(2)?);
        let mut batch = Batch {
            offset,
            length,
            stamp: 0,
            checksum: None,
            transactor: None,
            is_control: false,
            records: 1,
            messages: 1,
            is_dense: true,
            compression: None,
        };
        if format >= 2 && (HEADER_BYTES..=room).contains(&length) {
            let (last_delta, stamp, _) = (cursor.number(4)?, cursor.number(8)?, cursor.take(8)?);
            let (producer, _, records) = (cursor.number(8)?, cursor.take(6)?, cursor.number(4)?);
            (batch.stamp, batch.checksum) = (stamp, (producer == NO_PRODUCER).then_some(checksum));
            (batch.is_control, batch.compression) = (attributes & CONTROL != 0, Some(attributes & COMPRESSION));
            (batch.records, batch.transactor) = (records, (attributes & TRANSACTIONAL != 0).then_some(producer));
            // A bare count must not cost memory, so the bytes that such records take must be in view.
            let record_bytes = if batch.compression == Some(0) { RECORD_BYTES_MIN } else { PACKED_RECORD_BYTES_MIN };
            let least = HEADER_BYTES + records * record_bytes;
            if records <= RECORDS_MAX && head.wait_for(least.min(length))?.len() as u64 >= least {
                (batch.messages, batch.is_dense) = (records, last_delta + 1 == records);
            }
        }
        Ok(batch)
    }

    /// As much of its records as can be had from the start of the batch.
    pub fn unpack<'a>(&self, start: &'a [u8]) -> Cow<'a, [u8]> {
        let (packed, mut plain) = (start.get(HEADER_BYTES as usize..).unwrap_or_default(), Vec::new());
        let limit = UNPACKED_BYTES_MAX.min(UNPACKED_FACTOR_MAX * packed.len());
        let mut read = |reader: &mut dyn Read| _ = reader.take(limit as u64).read_to_end(&mut plain);
        match self.compression {
            Some(0) => return packed.into(),
            Some(1) => read(&mut flate2::bufread::GzDecoder::new(packed)),
            Some(2) if packed.starts_with(XERIAL_MAGIC) => {
                let mut blocks = Cursor::new(packed.get(XERIAL_HEADER_BYTES..).unwrap_or_default());
                while blocks.counted(4).is_ok_and(|block| unpack_snappy(block, &mut plain).is_some()) {}
            }
            Some(2) => _ = unpack_snappy(packed, &mut plain),
            Some(3) => read(&mut lz4_flex::frame::FrameDecoder::new(packed)),
            Some(4) => {
                if let Ok(mut decoder) = zstd::Decoder::with_buffer(packed)
                    && decoder.window_log_max(ZSTD_WINDOW_LOG_MAX).is_ok()
                {
                    read(&mut decoder);
                }
            }
            _ => {}
        }
        plain.into()
    }
}

fn unpack_snappy(block: &[u8], plain: &mut Vec<u8>) -> Option<()> {
    let fits = plain.len() + snap::raw::decompress_len(block).ok()? <= UNPACKED_BYTES_MAX;
    fits.then(|| snap::raw::Decoder::new().decompress_vec(block).ok())?.map(|bytes| plain.extend(bytes))
}

/// In zigzag encoding. A negative one, which stands for null, gives zero.
fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let digits = bytes.split_off(..=bytes.iter().take(10).position(|byte| *byte < 0x80)?)?;
    let number = digits.iter().rev().fold(0u64, |number, byte| number << 7 | u64::from(byte & 0x7f));
    Some(if number & 1 == 0 { number >> 1 } else { 0 })
}

/// As much of it as is in view.
fn counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = varint(bytes)?.min(bytes.len() as u64);
    bytes.split_off(..length as usize)
}

pub(super) fn records(mut plain: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let mut record = counted(&mut plain)?.get(1..)?;
        let (stamp_delta, offset_delta) = (varint(&mut record)?, varint(&mut record)?);
        let (key, value) = (counted(&mut record)?, counted(&mut record)?);
        Some(Record { offset_delta, stamp_delta, key, value, headers: record })
    })
}

impl Record<'_> {
    /// A producer stamps a record as it is given it, unless it is told another time, which is then seldom so recent.
    pub fn made_lag_us(&self, batch: &Batch, sent_ns: i64) -> Option<i32> {
        let made_us = i64::try_from(batch.stamp.checked_add(self.stamp_delta)?.checked_mul(1000)?).ok()?;
        i32::try_from(made_us.saturating_sub(sent_ns / 1000))
            .ok()
            .filter(|lag_us| (-LINGER_US_MAX..=0).contains(lag_us))
    }

    pub fn scan(&self, scanner: &mut Scanner) {
        scanner.field(self.key);
        let mut rest = self.headers;
        if varint(&mut rest).is_some() {
            while let Some((name, value)) = counted(&mut rest).and_then(|name| Some((name, counted(&mut rest)?))) {
                scanner.header(name, value);
            }
        }
        scanner.body(self.value);
    }
}
