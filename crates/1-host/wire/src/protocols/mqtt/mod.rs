//! MQTT 3.1, 3.1.1 and 5. A message is open at both its ends until its last acknowledgement. One of quality 0 has none,
//! and ends with its last byte.

mod packet;

use reqpath_records::{Outcome, Protocol};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use self::packet::{
    CONNACK, CONNECT, Header, PUBACK, PUBCOMP, PUBLISH, PUBREC, SUBACK, SUBSCRIBE, UNSUBACK, UNSUBSCRIBE,
};
use crate::calls::Calls;
use crate::cursor::Cursor;
use crate::parser::{Head, Match, Parser, Place, Recognise, Sample, Step};
use crate::queues::{AWAITED_MAX, KEYED_BYTES};
use crate::{Call, Role};

/// Enough for a topic and properties, and for the part of a message that makes its key.
const READ_BYTES: u64 = 4096 + KEYED_BYTES;
const ALIASES_MAX: usize = 256;
/// From here on a reason code is a failure.
const FIRST_FAILURE: u8 = 0x80;
/// No packet has this id.
const LOGIN_ID: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct Mqtt {
    /// Whether it is version 5. On a connection that is older than the agent, only its messages tell.
    has_properties: Option<bool>,
    /// By role, the tag of the call that ends with the passing packet.
    ending: [Option<u64>; 2],
    /// Topics by their sender and alias.
    aliases: FxHashMap<(u8, u16), Box<[u8]>>,
    alias_bytes: usize,
}

/// Each end numbers its own packets. A message with no id has the tag of id 0.
fn tag(id: u64, sender: Role) -> u64 {
    id << 1 | sender as u64
}

/// By MQTT 5.0, 2.4. Earlier versions refuse a login with a code from 1 to 5.
fn fail(call: &mut Call, code: u8) {
    let outcome = match code {
        0x89 | 0x96 | 0x97 | 0x9f => Outcome::Throttled,
        3 | 0x80 | 0x83 | 0x88 => Outcome::Error,
        _ => Outcome::Rejected,
    };
    call.fail(code.into(), outcome);
}

/// An end that does not know the version takes such bytes for properties. So that it agrees on the message's key with
/// one that does, neither keys them.
fn without_seeming_properties(mut payload: &[u8]) -> &[u8] {
    loop {
        let mut behind = Cursor::new(payload);
        if packet::topic_alias(&mut behind).is_err() {
            return payload;
        }
        payload = behind.rest;
    }
}

impl Mqtt {
    fn packet(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        let header = Header::read(role, head.bytes)?;
        let mut fields = Cursor::new(&head.wait_for(header.length.min(READ_BYTES))?[header.offset..]);
        let (name, id) = match header.kind {
            PUBLISH => return self.message(role, &header, fields, head, calls).map(|()| header.length),
            CONNACK | PUBACK | PUBREC | PUBCOMP | SUBACK | UNSUBACK => {
                return self.acknowledgement(role, &header, fields, calls).map(|()| header.length);
            }
            CONNECT => {
                self.has_properties = Some(packet::has_properties(fields.rest)?);
                ("login", LOGIN_ID)
            }
            SUBSCRIBE => ("subscribe", fields.number(2)?),
            UNSUBSCRIBE => ("unsubscribe", fields.number(2)?),
            _ => return Ok(header.length),
        };
        calls.abandon_tagged(tag(id, role));
        let call = calls.begin(name.into(), head.at);
        call.tag = tag(id, role);
        call.add_bytes(Role::Client, header.length);
        Ok(header.length)
    }

    fn message(
        &mut self,
        role: Role,
        header: &Header,
        mut fields: Cursor,
        head: &Head,
        calls: &mut Calls,
    ) -> Result<(), Step> {
        let is_whole = head.bytes.len() as u64 >= header.length;
        let mut read = || Ok::<_, Step>((fields.counted(2)?, if header.quality > 0 { fields.number(2)? } else { 0 }));
        let (topic, id) = match read() {
            Ok(read) => read,
            Err(_) if is_whole => return Err(Step::Invalid),
            Err(_) => (&[][..], 0),
        };
        let is_named = !topic.is_empty() || is_whole || header.quality == 0 || id > 0;
        let (alias, payload) = if is_named { self.properties(&mut fields, is_whole) } else { (None, None) };
        if let Some(alias) = alias.filter(|_| !topic.is_empty()) {
            self.note_alias((role as u8, alias), topic);
        }
        let aliased = alias.and_then(|alias| self.aliases.get(&(role as u8, alias)));
        let topic = aliased.map_or(topic, |topic| topic);
        let id = if calls.open.len() < AWAITED_MAX { id } else { 0 };
        if id > 0 {
            calls.abandon_tagged(tag(id, role));
        } else {
            self.ending[role as usize] = Some(tag(id, role));
        }
        let call = match role {
            Role::Client => calls.begin_send(topic, id > 0, head.at),
            Role::Server => calls.begin_process(topic, head.at),
        };
        call.tag = tag(id, role);
        call.add_bytes(Role::Client, header.length);
        if let Some(payload) = payload.filter(|_| !topic.is_empty()) {
            let keyed = without_seeming_properties(payload);
            let bytes = header.length - header.offset as u64 - fields.offset() - (payload.len() - keyed.len()) as u64;
            calls.read_message(calls.open.len() - 1, xxh3_64(topic), keyed, bytes);
        }
        Ok(())
    }

    /// The topic's alias, and the payload if its start is in view. Until the version is known, whatever reads as
    /// properties is taken for them.
    fn properties<'a>(&mut self, fields: &mut Cursor<'a>, is_whole: bool) -> (Option<u16>, Option<&'a [u8]>) {
        let mut behind = fields.clone();
        match (self.has_properties, packet::topic_alias(&mut behind)) {
            (Some(false), _) => (None, Some(fields.rest)),
            (_, Ok(alias)) => {
                *fields = behind;
                (alias, Some(fields.rest))
            }
            (None, Err(step)) if is_whole || step == Step::Invalid => {
                self.has_properties = Some(false);
                (None, Some(fields.rest))
            }
            // They may have given an alias another topic.
            (_, Err(_)) => {
                self.forget_aliases();
                (None, None)
            }
        }
    }

    fn note_alias(&mut self, alias: (u8, u16), topic: &[u8]) {
        if self.aliases.len() >= ALIASES_MAX && !self.aliases.contains_key(&alias) {
            return;
        }
        self.alias_bytes += topic.len();
        self.alias_bytes -= self.aliases.insert(alias, topic.into()).map_or(0, |earlier| earlier.len());
    }

    fn forget_aliases(&mut self) {
        (self.aliases, self.alias_bytes) = Default::default();
    }

    fn acknowledgement(
        &mut self,
        role: Role,
        header: &Header,
        mut fields: Cursor,
        calls: &mut Calls,
    ) -> Result<(), Step> {
        let is_whole = (header.offset + fields.rest.len()) as u64 == header.length;
        let first = fields.number(2)?;
        let (id, failure) = match header.kind {
            CONNACK => (LOGIN_ID, Some(first as u8).filter(|code| *code != 0)),
            SUBACK | UNSUBACK => {
                let codes = match self.has_properties {
                    Some(true) => packet::skip_properties(&mut fields).map_or(&[][..], |()| fields.rest),
                    Some(false) => fields.rest,
                    None => fields.rest.rchunks(1).next().filter(|_| is_whole).unwrap_or_default(),
                };
                (first, codes.iter().copied().find(|code| *code >= FIRST_FAILURE))
            }
            _ => (first, fields.rest.first().copied().filter(|code| *code >= FIRST_FAILURE)),
        };
        let asker = if role == Role::Client { Role::Server } else { Role::Client };
        let Some(index) = calls.index_of(tag(id, asker)).filter(|_| id > 0) else { return Ok(()) };
        let call = &mut calls.open[index];
        call.add_bytes(Role::Server, header.length);
        match failure {
            Some(code) => fail(call, code),
            // Two more packets follow, and many consumers do their work between those.
            None if header.kind == PUBREC => return Ok(()),
            None if is_whole || header.kind == CONNACK => call.succeed(),
            None => {}
        }
        self.ending[role as usize] = Some(call.tag);
        Ok(())
    }
}

impl Recognise for Mqtt {
    const PROTOCOL: Protocol = Protocol::Mqtt;

    fn recognise(&Sample { bytes, wire_bytes, place }: &Sample) -> Match {
        match Header::read(Role::Client, bytes) {
            Ok(Header { kind: CONNECT, offset, .. }) => {
                packet::has_properties(&bytes[offset..]).map_or_else(Match::from, |_| Match::CLIENT)
            }
            Ok(header @ Header { kind: PUBLISH, .. })
                if place == Place::Unknown
                    && packet::has_plain_topic(&header, bytes)
                    && header.length <= wire_bytes as u64
                    && [Role::Client, Role::Server].iter().any(|role| packet::is_chain(*role, bytes, wire_bytes)) =>
            {
                Match::From(None)
            }
            Err(Step::NeedMore) if bytes == [CONNECT << 4] => Match::NeedMore,
            _ => Match::No,
        }
    }
}

impl Parser for Mqtt {
    fn pairs_by_id(&self) -> bool {
        true
    }

    fn resumes(&self, role: Role, bytes: &[u8], _turned: bool) -> bool {
        packet::is_chain(role, bytes, bytes.len())
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        self.packet(role, head, calls).into()
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        calls.finish_tagged(self.ending[role as usize].take());
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        calls.lose_messages(packet_seen);
        self.ending[role as usize] = None;
        self.forget_aliases();
        calls.abandon_from(0);
    }

    fn heap_bytes(&self) -> usize {
        self.aliases.capacity() * size_of::<((u8, u16), Box<[u8]>)>() + self.alias_bytes
    }
}
