//! The fields of MQTT's control packets (MQTT 5.0, chapters 2 and 3).

use crate::Role;
use crate::cursor::{Cursor, require};
use crate::parser::Step;

pub(super) const CONNECT: u8 = 1;
pub(super) const CONNACK: u8 = 2;
pub(super) const PUBLISH: u8 = 3;
pub(super) const PUBACK: u8 = 4;
pub(super) const PUBREC: u8 = 5;
const PUBREL: u8 = 6;
pub(super) const PUBCOMP: u8 = 7;
pub(super) const SUBSCRIBE: u8 = 8;
pub(super) const SUBACK: u8 = 9;
pub(super) const UNSUBSCRIBE: u8 = 10;
pub(super) const UNSUBACK: u8 = 11;
const PINGREQ: u8 = 12;
const PINGRESP: u8 = 13;
const DISCONNECT: u8 = 14;
const AUTH: u8 = 15;

/// Of versions 3.1.1 and 5, and of 3.1.
const PROTOCOL_NAMES: [&[u8]; 2] = [b"\0\x04MQTT", b"\0\x06MQIsdp"];

pub(super) struct Header {
    pub kind: u8,
    pub quality: u8,
    /// Where the packet's own fields begin.
    pub offset: usize,
    pub length: u64,
}

/// It has at most four bytes, and no more than it needs.
fn length(cursor: &mut Cursor) -> Result<u64, Step> {
    let start = cursor.offset();
    let number = cursor.varint(4)?;
    let bytes = cursor.offset() - start;
    require(bytes == 1 || number >> (7 * (bytes - 1)) > 0).map(|()| number)
}

impl Header {
    pub fn read(role: Role, bytes: &[u8]) -> Result<Header, Step> {
        let mut cursor = Cursor::new(bytes);
        let first = cursor.number(1)? as u8;
        let (kind, flags) = (first >> 4, first & 0xf);
        let sizes = match (kind, flags, role) {
            (CONNECT, 0, Role::Client) => 12..u64::MAX,
            (PUBLISH, ..) if flags & 6 != 6 => 3..u64::MAX,
            (PUBACK | PUBREC | PUBCOMP, 0, _) | (PUBREL, 2, _) => 2..1 << 16,
            (CONNACK | SUBACK | UNSUBACK, 0, Role::Server) => 2..1 << 20,
            (SUBSCRIBE | UNSUBSCRIBE, 2, Role::Client) => 5..1 << 20,
            (PINGREQ, 0, Role::Client) | (PINGRESP, 0, Role::Server) => 0..1,
            (DISCONNECT | AUTH, 0, _) => 0..1 << 17,
            _ => return Err(Step::Invalid),
        };
        let size = length(&mut cursor)?;
        require(sizes.contains(&size))?;
        Ok(Header { kind, quality: flags >> 1 & 3, offset: cursor.offset() as usize, length: cursor.offset() + size })
    }
}

/// Whether a CONNECT's version has properties.
pub(super) fn has_properties(fields: &[u8]) -> Result<bool, Step> {
    let agrees = |name: &&[u8]| name.iter().zip(fields).all(|(own, other)| own == other);
    let name = PROTOCOL_NAMES.into_iter().find(agrees).ok_or(Step::Invalid)?;
    // A bridge sets the top bit.
    let version = fields.get(name.len()).ok_or(Step::NeedMore)? & 0x7f;
    require((3..=5).contains(&version)).map(|()| version == 5)
}

pub(super) fn skip_properties(cursor: &mut Cursor) -> Result<(), Step> {
    length(cursor).and_then(|bytes| cursor.take(bytes)).map(drop)
}

/// Passes a PUBLISH's properties, and gives the alias of its topic.
pub(super) fn topic_alias(cursor: &mut Cursor) -> Result<Option<u16>, Step> {
    let bytes = length(cursor)?;
    let (mut properties, mut alias) = (Cursor::new(cursor.take(bytes)?), None);
    let mut read = |properties: &mut Cursor| match properties.number(1)? {
        0x01 => require(properties.number(1)? <= 1),
        0x02 => properties.take(4).map(drop),
        0x03 | 0x08 | 0x09 => properties.counted(2).map(drop),
        0x0b => length(properties).map(drop),
        0x23 => properties.number(2).map(|number| alias = Some(number as u16)),
        0x26 => properties.counted(2).and_then(|_| properties.counted(2)).map(drop),
        _ => Err(Step::Invalid),
    };
    while !properties.rest.is_empty() {
        read(&mut properties).map_err(|_| Step::Invalid)?;
    }
    Ok(alias)
}

/// Whether sound packets fill these bytes, of which `wire_bytes` were sent. The last may go on if it has a long topic.
pub(super) fn is_chain(role: Role, bytes: &[u8], wire_bytes: usize) -> bool {
    let (mut offset, mut has_topic) = (0, false);
    while offset < bytes.len() {
        let Ok(header) = Header::read(role, &bytes[offset..]) else { return false };
        has_topic = header.kind == PUBLISH && has_plain_topic(&header, &bytes[offset..]);
        offset += header.length as usize;
    }
    offset > 0 && (offset == wire_bytes || has_topic)
}

/// One of at least three characters, which other traffic would not have behind its length.
pub(super) fn has_plain_topic(header: &Header, packet: &[u8]) -> bool {
    let mut cursor = Cursor::new(&packet[header.offset..packet.len().min(header.length as usize)]);
    let is_plain = |topic: &str| !topic.contains(|it: char| it.is_control() || "#+".contains(it));
    cursor.counted(2).is_ok_and(|topic| (3..256).contains(&topic.len()) && str::from_utf8(topic).is_ok_and(is_plain))
}
