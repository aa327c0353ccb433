//! The binary protocol. A call's status is its response's.

use reqpath_records::{Outcome, Protocol};

use super::{Commands, Reply};
use crate::Role;
use crate::calls::Calls;
use crate::cursor::{Cursor, require};
use crate::names::UNKNOWN;
use crate::parser::{Head, Match, Parser, Recognise, Sample, Step};

const HEADER_BYTES: u64 = 24;
/// By role.
const MAGIC: [u64; 2] = [0x80, 0x81];

/// By opcode. A quiet command has a star.
const COMMANDS: &str = "get set add replace delete incr decr quit flush_all get* noop version get get* append prepend \
    stats set* add* replace* delete* incr* decr* quit* flush_all* append* prepend* verbosity touch gat gat* unknown \
    login login login gat gat*";

#[derive(Default)]
pub(crate) struct Binary(Commands);

struct Header {
    name: &'static str,
    is_quiet: bool,
    status: u16,
    key_offset: u64,
    length: u64,
}

impl Header {
    fn read(role: Role, bytes: &[u8]) -> Result<Header, Step> {
        let mut cursor = Cursor::new(bytes);
        require(cursor.number(1)? == MAGIC[role as usize])?;
        let command = COMMANDS.split(' ').nth(cursor.number(1)? as usize).unwrap_or(UNKNOWN);
        let (key_bytes, extras_bytes) = (cursor.number(2)?, cursor.number(1)?);
        require(key_bytes <= 250 && extras_bytes <= 20 && extras_bytes.is_multiple_of(4) && cursor.number(1)? == 0)?;
        let (status, body_bytes) = (cursor.number(2)? as u16, cursor.number(4)?);
        require((key_bytes + extras_bytes..1 << 30).contains(&body_bytes))?;
        let (key_offset, length) = (HEADER_BYTES + extras_bytes, HEADER_BYTES + body_bytes);
        Ok(Header { name: command.trim_end_matches('*'), is_quiet: command.ends_with('*'), status, key_offset, length })
    }
}

impl Recognise for Binary {
    const PROTOCOL: Protocol = Protocol::Memcached;

    fn recognise(sample: &Sample) -> Match {
        match Header::read(Role::Client, sample.bytes) {
            // A call in Thrift begins like a `set` of a key of one byte, but for the extras that a `set` must have.
            Ok(Header { name: "set", key_offset: HEADER_BYTES, .. } | Header { name: UNKNOWN, .. }) => Match::No,
            Ok(header) => Match::of((header.status == 0).then_some(Role::Client)),
            Err(step) => step.into(),
        }
    }
}

impl Binary {
    fn message(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        let Header { name, is_quiet, status, key_offset, length } = Header::read(role, head.bytes)?;
        let reply = match (is_quiet, name) {
            (false, _) => Reply::Always,
            (true, "get" | "gat") => Reply::OnHit,
            (true, _) => Reply::Never,
        };
        match role {
            _ if name == "quit" => return Ok(length),
            Role::Client => self.0.begin(name, reply, 0, head.at, calls),
            Role::Server if reply == Reply::Never => return Ok(length),
            Role::Server => {
                self.0.ends_call = !is_quiet && (name != "stats" || length == HEADER_BYTES || status != 0);
                calls.continue_answer().into_iter().for_each(|call| match status {
                    // Success, a miss, two unmet conditions, and a login's next step.
                    0..=2 | 5 | 0x21 if call.error == Some(true) => {}
                    0..=2 | 5 | 0x21 => (call.status, call.error) = (status, Some(false)),
                    3 | 4 | 6 | 0x20 | 0x81 => call.fail(status, Outcome::Rejected),
                    _ => call.fail(status, Outcome::Error),
                });
            }
        }
        calls.add_bytes(role, length);
        calls.search(role, |scanner| scanner.text(head.up_to(length).get(key_offset as usize..).unwrap_or_default()));
        Ok(length)
    }
}

impl Parser for Binary {
    fn resumes(&self, role: Role, bytes: &[u8], _turned: bool) -> bool {
        Header::read(role, bytes).is_ok()
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        self.message(role, head, calls).into()
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        self.0.tail(role, calls);
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        self.0.lose(role, packet_seen, calls);
    }
}
