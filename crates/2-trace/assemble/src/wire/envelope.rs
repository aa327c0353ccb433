//! One message between workers: a header, parts that each give their kind and length, and a checksum.
//!
//! Builds whose messages differ work together, since a reader passes over what it does not know. A later build may add:
//!
//! - a kind of part, or values at the end of a part that is postcard;
//! - a kind of [message](super::messages), with its length;
//! - [extra bytes](super::span) on a span.
//!
//! Any other change needs a new [`FORMAT`] and a new level in the catalog, which keeps the leases on nodes of one
//! level.

use bytes::{BufMut, Bytes};
use reqpath_records::wire::{Reader, Writer};
use xxhash_rust::xxh3::xxh3_64;

use super::Result;
use crate::inbox::LANES;

const FORMAT: u8 = 3;
const HEADER_BYTES_MAX: usize = 32;

/// The [news](crate::coverage::News) of the sender's hosts.
pub(crate) const PROGRESS: u64 = 0;
/// Calls that the sender has found to be unrecorded: their hosts and cluster times.
pub(crate) const MISSING_CALLS: u64 = 1;
/// Of one shard's dictionary.
pub(crate) const NEWS: u64 = 2;
/// One lane of one shard.
pub(crate) const MESSAGES: u64 = 3;
/// [Lost calls](crate::lost_calls) that the sender has found.
pub(crate) const LOST_CALLS: u64 = 4;
/// Of the sender's hosts.
pub(crate) const FORMER_CLOCKS: u64 = 5;
/// [Records](crate::coverage::HostRecord) of those of its hosts that have no progress to tell.
pub(crate) const HOST_RECORDS: u64 = 6;
/// [Those](crate::ForgottenCalls) of its hosts.
pub(crate) const FORGOTTEN_CALLS: u64 = 7;
/// [Connections](crate::proofs) that the sender has found to lead to no agent.
pub(crate) const PROOFS: u64 = 8;
/// [Hosts](crate::retractions) that such connections may lead to after all.
pub(crate) const RETRACTIONS: u64 = 9;

#[derive(Debug, thiserror::Error)]
#[error("an assembler's message is malformed: {0}")]
pub struct MalformedMessage(pub(crate) &'static str);

impl MalformedMessage {
    pub(crate) fn undecodable<Cause>(_: Cause) -> Self {
        MalformedMessage("it cannot be decoded")
    }
}

pub(crate) struct Envelope<'a> {
    /// The sender's, when it wrote this.
    pub view: u64,
    /// Holds once the rest of the message has been taken in.
    pub horizon_ns: i64,
    /// The sender has read all messages of earlier views, and sent again what those made it.
    pub is_settled: bool,
    /// How many the sender has.
    pub shards: usize,
    /// Empty ones are left out.
    pub parts: Vec<Part<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Part<'a> {
    pub kind: u64,
    /// Zero where they mean nothing.
    pub shard: usize,
    pub lane: usize,
    pub bytes: &'a [u8],
}

impl<'a> Part<'a> {
    pub fn of(kind: u64, bytes: &'a [u8]) -> Self {
        Part { kind, shard: 0, lane: 0, bytes }
    }
}

impl<'a> Envelope<'a> {
    pub fn close(&self) -> Bytes {
        let parts = self.parts.iter().filter(|part| !part.bytes.is_empty());
        let bytes: usize = parts.clone().map(|part| HEADER_BYTES_MAX + part.bytes.len()).sum();
        let mut out = Writer(Vec::with_capacity(2 * HEADER_BYTES_MAX + bytes));
        out.0.push(FORMAT);
        out.number(self.view);
        out.signed(self.horizon_ns);
        out.flags([self.is_settled]);
        out.number(self.shards as u64);
        for &Part { kind, shard, lane, bytes } in parts {
            [kind, (shard * LANES + lane) as u64, bytes.len() as u64].into_iter().for_each(|it| out.number(it));
            out.0.extend_from_slice(bytes);
        }
        out.0.put_u64_le(xxh3_64(&out.0));
        out.0.into()
    }

    /// The messages inside are not read until they are needed, so it is the checksum that vouches for them.
    pub fn open(message: &'a [u8]) -> Result<Self, MalformedMessage> {
        let sound = message.split_last_chunk().filter(|&(body, &sum)| xxh3_64(body) == u64::from_le_bytes(sum));
        let input = &mut Reader(sound.ok_or(MalformedMessage("it is damaged"))?.0);
        input.version(FORMAT).map_err(|_| MalformedMessage("it is in the format of another release"))?;
        Self::read(input).map_err(MalformedMessage::undecodable)
    }

    fn read(input: &mut Reader<'a>) -> Result<Self> {
        let (view, horizon_ns, [is_settled], shards) =
            (input.number()?, input.signed()?, input.flags()?, input.narrow()?);
        let mut parts = Vec::new();
        while !input.0.is_empty() {
            let (kind, index, length): (_, usize, _) = (input.number()?, input.narrow()?, input.narrow()?);
            parts.push(Part { kind, shard: index / LANES, lane: index % LANES, bytes: input.take(length)? });
        }
        Ok(Envelope { view, horizon_ns, is_settled, shards, parts })
    }
}
