//! Kafka's kinds of request, and the encodings of their fields (the guide to its protocol).

use std::ops::{Deref, DerefMut};

use crate::cursor::Cursor;
use crate::parser::Step;

pub(super) const PRODUCE: u16 = 0;
pub(super) const FETCH: u16 = 1;
pub(super) const METADATA: u16 = 3;
pub(super) const OFFSET_COMMIT: u16 = 8;
pub(super) const API_VERSIONS: u16 = 18;
/// Of consumers, brokers and share groups, and clients' telemetry.
pub(super) const HEARTBEATS: [u16; 6] = [12, 63, 68, 76, 71, 72];

const NEVER: u16 = u16::MAX;

/// A request's key and name, and the versions from which it has the flexible encoding, from which its response begins
/// with a throttle time, and up to which that goes on with an error code.
const KINDS: [(u16, &str, u16, u16, Option<u16>); 25] = [
    (PRODUCE, "send", 9, NEVER, None),
    (FETCH, "poll", 12, 1, None),
    (2, "ListOffsets", 6, 2, None),
    (METADATA, "Metadata", 9, 3, None),
    (OFFSET_COMMIT, "commit", 8, 3, None),
    (9, "OffsetFetch", 6, 3, None),
    (10, "FindCoordinator", 3, 1, Some(3)),
    (11, "JoinGroup", 6, 2, Some(NEVER)),
    (13, "LeaveGroup", 4, 1, Some(NEVER)),
    (14, "SyncGroup", 4, 1, Some(NEVER)),
    (15, "DescribeGroups", 5, 1, None),
    (16, "ListGroups", 3, 1, Some(NEVER)),
    (17, "SaslHandshake", NEVER, NEVER, Some(NEVER)),
    (API_VERSIONS, "ApiVersions", NEVER, NEVER, Some(NEVER)),
    (19, "CreateTopics", 5, 2, None),
    (20, "DeleteTopics", 4, 1, None),
    (22, "InitProducerId", 2, 0, Some(NEVER)),
    (23, "OffsetForLeaderEpoch", 4, 2, None),
    (24, "AddPartitionsToTxn", 3, 0, None),
    (25, "AddOffsetsToTxn", 3, 0, Some(NEVER)),
    (26, "EndTxn", 3, 0, Some(NEVER)),
    (28, "TxnOffsetCommit", 3, 0, None),
    (32, "DescribeConfigs", 4, 0, None),
    (36, "login", 2, NEVER, Some(NEVER)),
    (60, "DescribeCluster", 0, 0, Some(NEVER)),
];

#[derive(Clone, Copy, Default)]
pub(super) struct Request {
    pub key: u16,
    pub version: u16,
    pub correlation: u32,
    pub name: &'static str,
    pub is_flexible: bool,
    pub has_throttle: bool,
    pub has_error: bool,
}

impl Request {
    pub fn new(key: u16, version: u16, correlation: u32) -> Self {
        let other = (key, crate::names::UNKNOWN, NEVER, NEVER, None);
        let (_, name, flexible, throttle, error) = KINDS.into_iter().find(|kind| kind.0 == key).unwrap_or(other);
        let has_error = error >= Some(version) || (key == FETCH && version >= 7);
        Request {
            key,
            version,
            correlation,
            name,
            is_flexible: version >= flexible,
            has_throttle: version >= throttle,
            has_error,
        }
    }

    /// The broker answers when it has something to give, or when the group's other members have joined.
    pub fn waits(self) -> bool {
        matches!(self.name, "poll" | "JoinGroup" | "SyncGroup")
    }

    pub fn has_topic_ids(self) -> bool {
        self.version >= if self.key == OFFSET_COMMIT { 10 } else { 13 }
    }
}

pub(super) struct Fields<'a> {
    pub cursor: Cursor<'a>,
    pub request: Request,
}

impl<'a> Deref for Fields<'a> {
    type Target = Cursor<'a>;

    fn deref(&self) -> &Cursor<'a> {
        &self.cursor
    }
}

impl DerefMut for Fields<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.cursor
    }
}

impl<'a> Fields<'a> {
    fn varint(&mut self) -> Result<u64, Step> {
        let mut number = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = self.number(1)?;
            number |= (byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Step::Invalid)
    }

    /// A null counts as empty.
    fn length(&mut self, fixed_bytes: u64) -> Result<u64, Step> {
        match self.request.is_flexible {
            true => Ok(self.varint()?.saturating_sub(1)),
            false => {
                self.number(fixed_bytes).map(|length| if length >> (8 * fixed_bytes - 1) == 0 { length } else { 0 })
            }
        }
    }

    /// Of an array's items, or of a field's bytes.
    pub fn count(&mut self) -> Result<u64, Step> {
        self.length(4)
    }

    pub fn string(&mut self) -> Result<&'a [u8], Step> {
        let length = self.length(2)?;
        self.take(length)
    }

    /// Passes a field of this size that is there from this version on.
    pub fn skip_since(&mut self, version: u16, bytes: u64) -> Result<(), Step> {
        let bytes = if self.request.version >= version { bytes } else { 0 };
        self.take(bytes).map(drop)
    }

    /// Passes the tagged fields that end a structure.
    pub fn skip_tags(&mut self) -> Result<(), Step> {
        self.tagged(None).map(drop)
    }

    /// The same, and gives the one with this tag.
    pub fn tagged(&mut self, wanted: Option<u64>) -> Result<Option<&'a [u8]>, Step> {
        let mut found = None;
        for _ in 0..if self.request.is_flexible { self.varint()? } else { 0 } {
            let (tag, length) = (self.varint()?, self.varint()?);
            found = Some(self.take(length)?).filter(|_| Some(tag) == wanted).or(found);
        }
        Ok(found)
    }

    pub fn skip_array<T>(&mut self, item: impl Fn(&mut Self) -> Result<T, Step>) -> Result<(), Step> {
        (0..self.count()?).try_for_each(|_| item(self).and_then(|_| self.skip_tags()))
    }
}
