//! Finds the calls in the two byte streams of a TCP connection. It reads no clock and touches no socket.
//!
//! Payload goes in, and only a [`Call`] comes out: a bounded name, times, a status, sizes, hashes of ids, and which
//! other call it shares a value with.

mod blocks;
mod call;
mod calls;
mod conversation;
mod cursor;
mod findings;
mod framer;
mod ids;
mod initiative;
mod names;
mod opening;
mod pairing;
mod parser;
mod plain_turns;
mod probation;
mod protocols;
mod queues;
mod routes;
mod sql;
mod turns;
mod values;
mod web;

pub use crate::plain_turns::PLAIN_TURNS_MIN;
pub use call::Call;
pub use conversation::{Conversation, Ending, Plaintext};
pub use findings::{Findings, LateOutcome, Losses};
pub use ids::IdRules;
pub use names::{HashedWord, Names, WordRules};
pub use opening::SLOW_CONNECT_NS;
pub use protocols::dns::DnsMessage;
pub use routes::RoutePattern;
pub use values::Shared;

/// The longest that a call's start or end may stay undecided after it happened.
pub const UNDECIDED_NS_MAX: i64 = reqpath_records::SECOND_NS;

/// A call may be taken back while it is younger than this, so a watermark must trail the packets by as much.
pub const WATERMARK_LAG_NS: i64 = 10 * reqpath_records::MILLISECOND_NS;

/// One of a connection's two ends, before it is known which is the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    First,
    Second,
}

impl Side {
    pub fn other(self) -> Side {
        match self {
            Side::First => Side::Second,
            Side::Second => Side::First,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Client,
    Server,
}

/// The next bytes of one direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Chunk<'a> {
    pub bytes: &'a [u8],
    /// How many bytes follow `bytes` that the capture lacks, because a packet was cut short or lost.
    pub missing: u32,
    /// Whether a packet was seen at all. If not, `time_ns` is only when the loss was noticed.
    pub seen: bool,
    /// A probe copied it, inside TLS.
    pub is_copy: bool,
    pub seq: u32,
    pub ack: u32,
    /// It was sent before its sender had received all that the other end had sent.
    pub crossed: bool,
    pub time_ns: i64,
}

impl Chunk<'_> {
    fn after(&self, bytes: usize) -> Self {
        Chunk { bytes: &self.bytes[bytes..], seq: self.seq.wrapping_add(bytes as u32), ..*self }
    }

    /// Whole messages may be in it, as when a probe had room only for a write's size.
    fn is_blank(&self) -> bool {
        !self.seen || (self.bytes.is_empty() && self.missing > 0)
    }

    fn wire_bytes(&self) -> u64 {
        self.bytes.len() as u64 + u64::from(self.missing)
    }

    fn start(&self) -> Position {
        Position { seq: self.seq, time_ns: self.time_ns }
    }
}

/// Where and when a message began.
#[derive(Clone, Copy, Debug, Default)]
struct Position {
    seq: u32,
    time_ns: i64,
}

/// The big-endian number in up to four bytes.
fn big_endian(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u32::from(byte))
}

/// The little-endian number in a range of up to four bytes, or zero if they are not all there.
fn little_endian(bytes: &[u8], range: std::ops::Range<usize>) -> u32 {
    bytes.get(range).unwrap_or_default().iter().rfold(0, |number, &byte| number << 8 | u32::from(byte))
}

/// The entry of a list of words that is spelled so, whatever its case.
fn listed(word: &[u8], list: &'static str) -> Option<&'static str> {
    list.split_ascii_whitespace().find(|entry| entry.as_bytes().eq_ignore_ascii_case(word))
}

fn decimal(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}
