//! The unit of every spool file: a checksummed header, then an encoded shipment of one batch or none.
//!
//! Each frame holds the stream's whole state, so the latest one that can be read is enough to go on from.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use reqpath_records::Shipment;

const FIELD_BYTES: usize = 28;
const HEADER_BYTES: usize = FIELD_BYTES + 4;

pub(crate) struct Frame {
    /// Orders a stream's frames across its files.
    pub serial: u64,
    /// The batches that were waiting are `first_number..next_number`.
    pub first_number: u64,
    pub next_number: u64,
    pub shipment: Shipment,
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        let shipment = self.shipment.encode();
        let mut out = Vec::with_capacity(HEADER_BYTES + shipment.len());
        out.put_u64_le(self.serial);
        out.put_u64_le(self.first_number);
        out.put_u64_le(self.next_number);
        out.put_u32_le(shipment.len() as u32);
        out.put_u32_le(crc32fast::hash(&out));
        out.put(shipment);
        out.into()
    }

    /// The frame that starts at `offset`, and where it ends.
    pub fn decode(file: &Bytes, offset: usize) -> Option<(Frame, usize)> {
        let mut header = file.get(offset..offset + HEADER_BYTES)?;
        let checksum = crc32fast::hash(&header[..FIELD_BYTES]);
        let (serial, first_number, next_number) = (header.get_u64_le(), header.get_u64_le(), header.get_u64_le());
        let end = offset + HEADER_BYTES + header.get_u32_le() as usize;
        if header.get_u32_le() != checksum || end > file.len() {
            return None;
        }
        let shipment = Shipment::decode(&file.slice(offset + HEADER_BYTES..end)).ok()?;
        Some((Frame { serial, first_number, next_number, shipment }, end))
    }

    /// All sound frames of a file. Damage costs only the frames that it touches.
    pub fn scan(file: &Bytes) -> Vec<(Frame, Range<u64>)> {
        let (mut frames, mut offset) = (Vec::new(), 0);
        while offset < file.len() {
            offset = Frame::decode(file, offset).map_or(offset + 1, |(frame, end)| {
                frames.push((frame, offset as u64..end as u64));
                end
            });
        }
        frames
    }
}
