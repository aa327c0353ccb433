//! Goes through the topics, partitions and record batches of a passing message, one header at a time.

use reqpath_records::Fingerprint;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::fields::{FETCH, Fields, METADATA, PRODUCE, Request};
use super::{belongs, judge, tag};
use crate::Role;
use crate::calls::Calls;
use crate::cursor::{Cursor, require};
use crate::names::Subject;
use crate::parser::{Head, Step};

const TOPIC_ID_BYTES: u64 = 16;
const TOPIC_NAME_BYTES_MAX: usize = 249;
const TOPICS_MAX: usize = 8192;
/// A batch's offset and length, its leader's epoch, its format, a checksum and its attributes.
const BATCH_START_BYTES: u64 = 23;
const BATCH_HEADER_BYTES: usize = 61;
const COMPRESSION: u64 = 0x07;
/// The batch marks a transaction's end.
const CONTROL: u64 = 0x20;

/// Topics' names, by the hash of their name and of their id. Newer requests have only the id, which any connection's
/// metadata may give.
#[derive(Default)]
struct Topics(FxHashMap<u64, Box<[u8]>>);

impl Topics {
    fn insert(&mut self, key: u64, name: &[u8]) {
        if self.0.len() >= TOPICS_MAX {
            self.0.clear();
        }
        self.0.entry(key).or_insert_with(|| name[..name.len().min(TOPIC_NAME_BYTES_MAX)].into());
    }
}

/// Each count is of what is yet to come.
#[derive(Clone, Copy, Default)]
pub(super) struct Walk {
    pub request: Request,
    bytes: u64,
    topics: u64,
    partitions: u64,
    record_bytes: u64,
    /// How many structures have ended but for their tagged fields.
    unclosed: u8,
    topic: u64,
    partition: u64,
}

impl Walk {
    pub fn new(request: Request, bytes: u64, topics: u64) -> Self {
        Walk { request, bytes, topics, ..Walk::default() }
    }

    pub fn is_over(&self) -> bool {
        self.bytes == 0
    }

    /// A unit's length, which takes in the rest of the message if that is of no interest.
    pub fn pass(&mut self, length: u64) -> Result<u64, Step> {
        require(length <= self.bytes)?;
        let length = if self.topics + self.partitions + self.record_bytes == 0 { self.bytes } else { length };
        self.bytes -= length;
        Ok(length)
    }

    pub fn step(mut self, role: Role, head: &Head, calls: &mut Calls) -> Result<(Walk, u64), Step> {
        let mut fields = Fields { cursor: Cursor::new(head.bytes), request: self.request };
        if self.record_bytes > 0 {
            let length = self.batch(role, &mut fields, head, calls)?;
            return Ok((Walk { record_bytes: self.record_bytes - length, ..self }, length));
        }
        (0..self.unclosed).try_for_each(|_| fields.skip_tags())?;
        let is_partition = self.partitions > 0;
        if is_partition {
            self.partitions -= 1;
            self.partition(role, &mut fields, head, calls)?;
        } else {
            self.topics -= 1;
            self.topic(&mut fields, calls)?;
        }
        self.unclosed = u8::from(is_partition) + u8::from(self.partitions == 0);
        Ok((self, fields.offset()))
    }

    fn topic(&mut self, fields: &mut Fields, calls: &mut Calls) -> Result<(), Step> {
        let (name, id) = match self.request.key {
            METADATA => (
                Some(fields.take(2).and_then(|_| fields.string())?),
                &fields.take(TOPIC_ID_BYTES + 1)?[..TOPIC_ID_BYTES as usize],
            ),
            _ if self.request.has_topic_ids() => (None, fields.take(TOPIC_ID_BYTES)?),
            _ => fields.string().map(|name| (Some(name), name))?,
        };
        self.topic = xxh3_64(id);
        name.into_iter().for_each(|name| calls.findings.shared::<Topics>().insert(self.topic, name));
        if self.request.key != METADATA {
            return fields.count().map(|partitions| self.partitions = partitions);
        }
        // Each partition's error, index, leader and epoch, then three lists of brokers.
        fields.skip_array(|partition| {
            partition.take(14)?;
            (0..3).try_for_each(|_| partition.count().and_then(|brokers| partition.take(4 * brokers)).map(drop))
        })?;
        fields.take(4).map(drop)
    }

    fn topic_name(&self, calls: &mut Calls) -> Box<[u8]> {
        calls.findings.shared::<Topics>().0.get(&self.topic).cloned().unwrap_or_default()
    }

    fn message_key(&self, topic: &[u8], offset: u64) -> Option<Fingerprint> {
        let place = xxh3_64_with_seed(topic, self.partition);
        (!topic.is_empty()).then(|| Fingerprint::of(xxh3_64_with_seed(&offset.to_le_bytes(), place)))
    }

    fn partition(&mut self, role: Role, fields: &mut Fields, head: &Head, calls: &mut Calls) -> Result<(), Step> {
        self.partition = fields.number(4)?;
        let request = self.request;
        let send = tag(request, (self.topic as u32 ^ self.partition as u32) | 1 << 31);
        if role == Role::Client {
            self.record_bytes = fields.count()?;
            let topic = self.topic_name(calls);
            let method = calls.findings.names.of("send", Subject::Topic, &topic);
            // The first began with its request.
            match calls.open.back().filter(|call| belongs(call, request)) {
                Some(call) if call.tag != tag(request, 0) => _ = calls.begin_send(&topic, call.for_server, head.at),
                Some(_) => {}
                None => return Ok(()),
            }
            calls.open.back_mut().into_iter().for_each(|call| (call.method, call.tag) = (method, send));
            calls.add_bytes(role, self.record_bytes);
            return Ok(());
        }
        let code = fields.number(2)? as u16;
        let mut key = None;
        if request.key == PRODUCE {
            let offset = fields.number(8)?;
            fields.skip_since(2, 8).and_then(|()| fields.skip_since(5, 8))?;
            if request.version >= 8 {
                fields.skip_array(|error| error.take(4).and_then(|_| error.string()))?;
                fields.string()?;
            }
            key = self.message_key(&self.topic_name(calls), offset).filter(|_| code == 0);
        } else if request.key == FETCH {
            // Three offsets, the aborted transactions and a preferred replica.
            [0, 4, 5].into_iter().try_for_each(|version| fields.skip_since(version, 8))?;
            if request.version >= 4 {
                fields.skip_array(|aborted| aborted.take(16))?;
            }
            fields.skip_since(11, 4)?;
            self.record_bytes = fields.count()?;
        }
        if let Some(index) = calls.index_of(if request.key == PRODUCE { send } else { tag(request, 0) }) {
            calls.open[index].message_key = key;
            judge(&mut calls.open[index], code);
        }
        Ok(())
    }

    /// A fetch may end in the middle of a batch, which the next then brings whole.
    fn batch(&self, role: Role, fields: &mut Fields, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        if self.record_bytes < BATCH_START_BYTES {
            return Ok(self.record_bytes);
        }
        let (offset, length) = (fields.number(8)?, 12 + fields.number(4)?);
        let (format, attributes) = (fields.take(9)?[4], fields.number(2)?);
        let is_delivered =
            role == Role::Server && length <= self.record_bytes && (format < 2 || attributes & CONTROL == 0);
        if is_delivered {
            let topic = self.topic_name(calls);
            calls.begin_process(&topic, head.at).message_key = self.message_key(&topic, offset);
            calls.add_bytes(Role::Client, length);
        }
        if (is_delivered || role == Role::Client) && attributes & COMPRESSION == 0 {
            calls.search(Role::Client, |scanner| {
                scanner.text(head.up_to(length).get(BATCH_HEADER_BYTES..).unwrap_or_default())
            });
        }
        if is_delivered {
            calls.finish(calls.open.len() - 1);
        }
        Ok(length.min(self.record_bytes))
    }
}
