//! Messages between members. The envelope is postcard. The letters inside are fixed-width and written by hand, with
//! names replaced by numbers that the sending shard defines once in each view.

mod read;
mod write;

use reqpath_records::{HostProgress, Instance, Name};
use serde::{Deserialize, Serialize};

pub(crate) use read::{Decoder, Recipient};
pub(crate) use write::Encoder;

#[derive(Debug, thiserror::Error)]
#[error("an assembler's message is malformed: {0}")]
pub struct MalformedMessage(pub(crate) &'static str);

impl From<bytes::TryGetError> for MalformedMessage {
    fn from(_: bytes::TryGetError) -> Self {
        MalformedMessage("a letter is cut short")
    }
}

impl From<postcard::Error> for MalformedMessage {
    fn from(_: postcard::Error) -> Self {
        MalformedMessage("it cannot be decoded")
    }
}

/// Generic so that neither side copies what it need not own.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<Progress, Letters> {
    /// Holds once the rest of the message has been taken in.
    pub horizon_ns: i64,
    pub progress: Progress,
    /// One for each of the sender's shards.
    pub sections: Vec<Section<Letters>>,
}

pub(crate) type ReceivedEnvelope<'a> = Envelope<Vec<HostProgress>, &'a [u8]>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Section<Letters> {
    new_names: Vec<Name>,
    new_instances: Vec<Instance>,
    pub letters: Letters,
}

mod letter {
    pub const STUB: u8 = 0;
    pub const OPEN_STUB: u8 = 1;
    pub const VERDICT: u8 = 2;
    pub const VERDICT_WITH_NOTES: u8 = 3;
    pub const CLAIM: u8 = 4;
    pub const DELIVERY: u8 = 5;
}

mod beyond {
    pub const CALLEE: u8 = 0;
    pub const UNOBSERVED: u8 = 1;
    pub const NOTHING: u8 = 2;
}

mod flag {
    pub const CLIENT: u16 = 1;
    pub const ENDED: u16 = 1 << 1;
    pub const OUTCOME_SEEN: u16 = 1 << 2;
    pub const FAILED: u16 = 1 << 3;
    pub const OPAQUE: u16 = 1 << 4;
    pub const IPV4: u16 = 1 << 5;
    pub const ORDINAL: u16 = 1 << 6;
    pub const SIZES: u16 = 1 << 7;
    pub const THREADS: u16 = 1 << 8;
}

/// What comes before an IPv4 address in its IPv6-mapped form.
const IPV4_PREFIX: [u8; 12] = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff];

/// Stands for a time difference that needs all 64 bits, which follow.
const LONG_INTERVAL: u32 = u32::MAX;
