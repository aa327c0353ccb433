//! AMQP's frames, and the methods that a broker answers.

use crate::cursor::{Cursor, require};
use crate::parser::Step;

pub(super) const HEADER_BYTES: u64 = 7;
const END: u8 = 0xce;
const PAYLOAD_BYTES_MAX: u64 = 1 << 27;

pub(super) const METHOD: u8 = 1;
pub(super) const CONTENT_HEADER: u8 = 2;
pub(super) const CONTENT_BODY: u8 = 3;
const HEARTBEAT: u8 = 8;

pub(super) const CONNECTION: u64 = 10;
pub(super) const CHANNEL: u64 = 20;
const EXCHANGE: u64 = 40;
const QUEUE: u64 = 50;
pub(super) const BASIC: u64 = 60;
pub(super) const CONFIRM: u64 = 85;
const TRANSACTION: u64 = 90;

#[derive(Clone, Copy)]
pub(super) struct Frame {
    pub kind: u8,
    pub channel: u16,
    pub payload_bytes: u64,
}

impl Frame {
    pub fn read(bytes: &[u8]) -> Result<Frame, Step> {
        let mut cursor = Cursor::new(bytes);
        let kind = cursor.number(1)? as u8;
        require([METHOD, CONTENT_HEADER, CONTENT_BODY, HEARTBEAT].contains(&kind))?;
        let frame = Frame { kind, channel: cursor.number(2)? as u16, payload_bytes: cursor.number(4)? };
        require(
            frame.payload_bytes < PAYLOAD_BYTES_MAX
                && bytes.get(frame.length() as usize - 1).is_none_or(|end| *end == END),
        )?;
        Ok(frame)
    }

    /// A heartbeat or a method, if all of it is in view.
    pub fn read_whole(bytes: &[u8]) -> Option<Frame> {
        let classes = [CONNECTION, CHANNEL, EXCHANGE, QUEUE, BASIC, CONFIRM, TRANSACTION];
        let is_known = match bytes {
            [METHOD, _, _, _, _, _, _, 0, class, 0, ..] => classes.contains(&u64::from(*class)),
            _ => bytes.starts_with(&[HEARTBEAT, 0, 0, 0, 0, 0, 0]),
        };
        Frame::read(bytes).ok().filter(|frame| is_known && frame.length() <= bytes.len() as u64)
    }

    pub fn length(self) -> u64 {
        HEADER_BYTES + self.payload_bytes + 1
    }
}

/// A method's class and id, its name, how many names stand before its flags, and the flag that asks for no answer.
const REQUESTS: [(u64, u64, &str, usize, u64); 14] = [
    (CHANNEL, 10, "channel.open", 0, 0),
    (EXCHANGE, 10, "exchange.declare", 2, 1 << 4),
    (EXCHANGE, 20, "exchange.delete", 1, 1 << 1),
    (EXCHANGE, 30, "exchange.bind", 3, 1),
    (QUEUE, 10, "queue.declare", 1, 1 << 4),
    (QUEUE, 20, "queue.bind", 3, 1),
    (QUEUE, 30, "queue.purge", 1, 1),
    (QUEUE, 40, "queue.delete", 1, 1 << 2),
    (QUEUE, 50, "queue.unbind", 0, 0),
    (BASIC, 10, "basic.qos", 0, 0),
    (BASIC, 20, "basic.consume", 2, 1 << 3),
    (BASIC, 70, "basic.get", 1, 0),
    (TRANSACTION, 20, "tx.commit", 0, 0),
    (TRANSACTION, 30, "tx.rollback", 0, 0),
];

pub(super) struct Request<'a> {
    /// If it gets an answer.
    pub name: Option<&'static str>,
    pub last_name: &'a [u8],
    pub flags: u64,
}

impl<'a> Request<'a> {
    pub fn read(class: u64, method: u64, arguments: &mut Cursor<'a>) -> Result<Self, Step> {
        let mut request = Request { name: None, last_name: &[], flags: 0 };
        if let Some(&(.., name, names, no_wait)) = REQUESTS.iter().find(|entry| (entry.0, entry.1) == (class, method)) {
            if names > 0 {
                arguments.take(2)?;
                (0..names).try_for_each(|_| arguments.counted(1).map(|name| request.last_name = name))?;
                request.flags = arguments.number(1)?;
            }
            request.name = (request.flags & no_wait == 0).then_some(name);
        }
        Ok(request)
    }
}
