//! HTTP/2 frame headers (RFC 9113, sections 4.1 and 6).

use crate::big_endian;

pub(super) const HEADER_BYTES: usize = 9;

pub(super) const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
pub(super) const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
pub(super) const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
pub(super) const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
pub(super) const CONTINUATION: u8 = 9;

pub(super) const END_STREAM: u8 = 0x01;
pub(super) const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const HAS_PRIORITY: u8 = 0x20;

#[derive(Clone, Copy)]
pub(super) struct Frame {
    /// With its header.
    pub length: usize,
    pub kind: u8,
    flags: u8,
    pub stream: u32,
}

impl Frame {
    pub fn read(bytes: &[u8]) -> Option<Frame> {
        let header = bytes.first_chunk::<HEADER_BYTES>()?;
        let length = HEADER_BYTES + big_endian(&header[..3]) as usize;
        Some(Frame { length, kind: header[3], flags: header[4], stream: big_endian(&header[5..]) & 0x7fff_ffff })
    }

    pub fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn is_ping_or_settings(self) -> bool {
        self.kind == PING || self.kind == SETTINGS
    }

    /// Whether it is of a known type and keeps that type's rules.
    pub fn is_plausible(self) -> bool {
        let (payload, on_stream) = (self.length - HEADER_BYTES, self.stream % 2 == 1);
        match self.kind {
            DATA => on_stream && self.flags & !(END_STREAM | PADDED) == 0,
            HEADERS => {
                on_stream && payload > 0 && self.flags & !(END_STREAM | END_HEADERS | PADDED | HAS_PRIORITY) == 0
            }
            PRIORITY => self.stream != 0 && payload == 5,
            RST_STREAM => self.stream != 0 && payload == 4 && self.flags == 0,
            SETTINGS => self.stream == 0 && payload.is_multiple_of(6) && self.flags <= 1,
            PING => self.stream == 0 && payload == 8 && self.flags <= 1,
            GOAWAY => self.stream == 0 && payload >= 8 && self.flags == 0,
            WINDOW_UPDATE => payload == 4 && self.flags == 0,
            PUSH_PROMISE | CONTINUATION => on_stream,
            _ => false,
        }
    }

    /// The newest stream that a GOAWAY's sender will still serve. `bytes` begin with the frame.
    pub fn last_stream(bytes: &[u8]) -> Option<u32> {
        bytes.get(HEADER_BYTES..HEADER_BYTES + 4).map(|id| big_endian(id) & 0x7fff_ffff)
    }

    /// As much of its header block or data as is in `bytes`, which begin with the frame.
    pub fn block(self, bytes: &[u8]) -> &[u8] {
        let extra = match self.kind {
            HEADERS if self.has(HAS_PRIORITY) => 5,
            PUSH_PROMISE => 4,
            _ => 0,
        };
        let start = HEADER_BYTES + usize::from(self.is_padded()) + extra;
        bytes.get(start..self.block_end(bytes).min(bytes.len())).unwrap_or_default()
    }

    /// Where its padding begins.
    pub fn block_end(self, bytes: &[u8]) -> usize {
        let padding = bytes.get(HEADER_BYTES).filter(|_| self.is_padded());
        self.length.saturating_sub(padding.map_or(0, |length| usize::from(*length)))
    }

    fn is_padded(self) -> bool {
        self.kind != CONTINUATION && self.has(PADDED)
    }
}

/// The frames that follow one another from the start of `bytes`, each with the bytes from its start on.
pub(super) fn chain(mut bytes: &[u8]) -> impl Iterator<Item = (Frame, &[u8])> {
    std::iter::from_fn(move || {
        let (frame, from_start) = (Frame::read(bytes)?, bytes);
        bytes = bytes.get(frame.length..).unwrap_or_default();
        Some((frame, from_start))
    })
}
