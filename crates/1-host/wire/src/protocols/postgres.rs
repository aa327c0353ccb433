//! PostgreSQL's protocol, version 3. A call is a simple query, or all extended-query messages up to a Sync.
//! The server ends either with ReadyForQuery. Messages that end in a Flush get none, and end with their last answer.

use reqpath_records::{Outcome, Protocol};

use crate::calls::{Calls, Handover};
use crate::parser::{Head, Match, Parser, Place, Recognise, Sample, Step};
use crate::sql::{self, Dialect, Prepared};
use crate::values::Scanner;
use crate::{Call, Role, big_endian};

const HEADER_BYTES: usize = 5;
const MESSAGE_BYTES_MAX: u32 = 1 << 30;
const CLIENT_TYPES: &[u8] = b"QPBEDCSHXFpdcf";
const SERVER_TYPES: &[u8] = b"123ACDEGHIKNRSTVWZcdnstv";

/// The codes of the untyped messages that open a connection.
const CANCEL_REQUEST: u32 = 80_877_102;
const SSL_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;
const VERSION_3: std::ops::Range<u32> = 0x3_0000..0x3_0100;
const AUTHENTICATION_OK: &[u8] = &[0; 4];

/// The client's messages that are each answered, and the server's messages that complete such an answer.
const ASKING_TYPES: &[u8] = b"PBDEC";
const COMPLETING_TYPES: &[u8] = b"123TnCIs";

/// The client's and the server's messages that hold values.
const SEARCHED_TYPES: [&[u8]; 2] = [b"QPB", b"D"];

/// A call's tag once a Bind has given it its name.
const NAMED: u64 = 1;

#[derive(Default)]
pub(crate) struct Postgres {
    /// The server's next byte says whether it will encrypt.
    asked_to_encrypt: bool,
    /// The newest call still awaits its Sync.
    gathering: bool,
    /// Its last message was a Flush.
    flushed: bool,
    /// How many of its messages await their answers.
    unanswered: u32,
    /// Whether the newest call is a simple query.
    simple: bool,
    /// The passing message is the last of a response.
    ends_call: bool,
    prepared: Prepared,
}

impl Recognise for Postgres {
    const PROTOCOL: Protocol = Protocol::Postgres;

    fn recognise(sample: &Sample) -> Match {
        let is_late_opening = sample.place == Place::Later && sample.bytes.starts_with(&[0]);
        Match::of(sniff(sample.bytes, sample.wire_bytes).filter(|_| !is_late_opening))
    }
}

fn sniff(bytes: &[u8], wire_bytes: usize) -> Option<Role> {
    let is_client = match bytes {
        [0, 0, ..] if bytes.len() >= 8 => {
            let code = big_endian(&bytes[4..8]);
            let known = VERSION_3.contains(&code) || (CANCEL_REQUEST..=GSS_REQUEST).contains(&code);
            known && big_endian(&bytes[..4]) as usize == wire_bytes
        }
        [b'Q', 0, _, _, _, statement @ ..] if sql::has_verb(statement, Dialect::Postgres) => true,
        [b'Q' | b'P' | b'B', ..] => is_message_chain(bytes, wire_bytes, CLIENT_TYPES),
        _ => false,
    };
    is_client.then_some(Role::Client)
}

/// Whether whole messages fill the packet, as far as it is in view.
fn is_message_chain(bytes: &[u8], wire_bytes: usize, types: &[u8]) -> bool {
    let mut offset = 0;
    while let Some(header) = bytes.get(offset..offset + HEADER_BYTES) {
        let Some(length) = message_bytes(header, types) else { return false };
        offset += length;
    }
    offset == wire_bytes || (offset > 0 && offset < wire_bytes && bytes.len() < wire_bytes)
}

fn message_bytes(header: &[u8], types: &[u8]) -> Option<usize> {
    let length = big_endian(header.get(1..HEADER_BYTES)?);
    (types.contains(&header[0]) && (4..MESSAGE_BYTES_MAX).contains(&length)).then_some(length as usize + 1)
}

/// A statement's literals, a Bind's parameters or a row's columns.
fn scan(kind: u8, mut body: &[u8], scanner: &mut Scanner) -> Option<()> {
    let names = match kind {
        b'P' => 1,
        b'B' => 2,
        _ => 0,
    };
    for _ in 0..names {
        body = &body[memchr::memchr(0, body)? + 1..];
    }
    match kind {
        b'Q' | b'P' => return body.split(|byte| *byte == 0).next().map(|statement| scanner.sql(statement)),
        b'B' => {
            let formats = big_endian(body.split_off(..2)?) as usize;
            body.split_off(..2 * formats)?;
        }
        _ => {}
    }
    for _ in 0..big_endian(body.split_off(..2)?) {
        // A null's length is -1.
        let length = (big_endian(body.split_off(..4)?) as i32).max(0) as usize;
        scanner.field(body.split_off(..length.min(body.len()))?);
    }
    Some(())
}

/// By the error's SQLSTATE (PostgreSQL's manual, appendix A).
fn fail(call: &mut Call, fields: &[u8]) {
    let code = fields.split(|byte| *byte == 0).find_map(|field| field.strip_prefix(b"C")).unwrap_or_default();
    let outcome = match code {
        b"53300" => Outcome::Throttled,
        b"57014" => Outcome::GaveUp,
        [b'2', b'2' | b'3' | b'6' | b'8', ..] | [b'4', b'2', ..] | [b'3', b'D' | b'F', ..] => Outcome::Rejected,
        _ => Outcome::Error,
    };
    call.fail(0, outcome);
    // In a statement that the server cannot make sense of, a value may have lost its quotes.
    call.statement.take_if(|_| code.starts_with(b"42"));
}

/// The server closes after such an error, with no ReadyForQuery. `V` is the severity that is never translated.
fn is_fatal(fields: &[u8]) -> bool {
    fields.split(|byte| *byte == 0).any(|field| matches!(field, b"VFATAL" | b"VPANIC" | b"SFATAL" | b"SPANIC"))
}

impl Postgres {
    fn opening(&mut self, head: &Head, calls: &mut Calls) -> Step {
        let Some(header) = head.bytes.get(..8) else { return Step::NeedMore };
        match big_endian(&header[4..]) {
            SSL_REQUEST | GSS_REQUEST => (self.asked_to_encrypt, calls.opening) = (true, Some(head.at)),
            CANCEL_REQUEST => {}
            code if VERSION_3.contains(&code) => _ = calls.begin(sql::LOGIN.into(), head.at),
            _ => return Step::Invalid,
        }
        Step::Unit(u64::from(big_endian(&header[..4])))
    }

    fn client_message(&mut self, kind: u8, body: &[u8], head: &Head, calls: &mut Calls) {
        let mut strings = body.split(|byte| *byte == 0);
        let (first, second) = (strings.next().unwrap_or_default(), strings.next().unwrap_or_default());
        let is_cut = |text: &[u8], start: usize| start + text.len() >= body.len();
        self.flushed = kind == b'H';
        match kind {
            b'Q' | b'F' => {
                // Its ReadyForQuery also ends any messages that had no Sync.
                let statement = self.prepared.read(first, is_cut(first, 0), Dialect::Postgres, calls.findings);
                match calls.open.back_mut().filter(|_| self.gathering) {
                    Some(call) => statement.name(call),
                    None => statement.name(calls.begin(statement.method, head.at)),
                }
                (self.simple, self.gathering) = (true, false);
                return;
            }
            b'P' | b'B' | b'E' | b'D' | b'C' | b'S' if !self.gathering || calls.open.is_empty() => {
                calls.begin(if kind == b'E' { sql::EXECUTE } else { sql::OTHER }.into(), head.at);
                (self.simple, self.gathering, self.unanswered) = (false, true, 0);
            }
            _ => {}
        }
        self.unanswered = self.unanswered.saturating_add(ASKING_TYPES.contains(&kind).into());
        let unnamed = calls.open.back_mut().filter(|call| call.tag != NAMED);
        match kind {
            b'P' => {
                let is_cut = is_cut(second, first.len() + 1);
                let statement = self.prepared.read(second, is_cut, Dialect::Postgres, calls.findings);
                self.prepared.insert(first, statement.clone());
                // A packet that is cut short hides the Bind that nearly always follows an unnamed statement.
                let statement = if first.is_empty() { statement } else { statement.preparation() };
                unnamed.into_iter().for_each(|call| statement.name(call));
            }
            b'B' if let Some(call) = unnamed => {
                self.prepared.get(second, calls.findings).name(call);
                call.tag = if sql::is_preamble(call.method.as_str()) { 0 } else { NAMED };
            }
            b'C' => first.strip_prefix(b"S").into_iter().for_each(|statement| self.prepared.remove(statement)),
            b'S' => self.gathering = false,
            b'p' => calls.open.back_mut().into_iter().for_each(|login| login.is_challenged = false),
            _ => {}
        }
    }

    fn server_message(&mut self, kind: u8, body: &[u8], calls: &mut Calls) {
        // Notices, notifications and changed settings may come at any time.
        if b"NAS".contains(&kind) {
            return;
        }
        if calls.open.is_empty() && kind != b'Z' {
            return;
        }
        let is_newest = calls.open.len() == 1;
        let Some(call) = calls.continue_answer() else { return };
        if is_newest && COMPLETING_TYPES.contains(&kind) {
            self.unanswered = self.unanswered.saturating_sub(1);
            self.ends_call = self.gathering && self.flushed && self.unanswered == 0;
        }
        self.ends_call |= kind == b'Z' || kind == b'E' && is_fatal(body);
        match kind {
            b'E' => fail(call, body),
            _ if self.ends_call => call.succeed(),
            b'R' if body.starts_with(AUTHENTICATION_OK) => call.has_streamed = true,
            b'R' => call.is_challenged = true,
            // The server ignores a Sync while it takes in a COPY, so the client sends another.
            b'G' => self.gathering = !self.simple,
            // Replication streams both ways for ever.
            b'W' => calls.handover = Some(Handover::Ignore),
            _ => {}
        }
    }
}

impl Parser for Postgres {
    fn resumes(&self, role: Role, bytes: &[u8], turned: bool) -> bool {
        match role {
            Role::Client if turned => message_bytes(bytes, b"QPB").is_some_and(|length| length < 1 << 24),
            Role::Client => sniff(bytes, bytes.len()).is_some(),
            Role::Server => turned && (self.asked_to_encrypt || message_bytes(bytes, SERVER_TYPES).is_some()),
        }
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        let kind = head.bytes[0];
        if role == Role::Client && kind == 0 {
            return self.opening(head, calls);
        }
        if role == Role::Server && std::mem::take(&mut self.asked_to_encrypt) && kind != b'E' {
            calls.handover = (kind != b'N').then_some(Handover::Sniff);
            return Step::Unit(1);
        }
        if head.bytes.len() < HEADER_BYTES {
            return Step::NeedMore;
        }
        let types = if role == Role::Client { CLIENT_TYPES } else { SERVER_TYPES };
        let Some(length) = message_bytes(head.bytes, types) else { return Step::Invalid };
        if (role == Role::Client || kind == b'E') && head.wait_for(length.min(sql::MESSAGE_HEAD_BYTES) as u64).is_err()
        {
            return Step::NeedMore;
        }
        let body = &head.up_to(length as u64)[HEADER_BYTES..];
        if role == Role::Server {
            self.ends_call = false;
            self.server_message(kind, body, calls);
        } else {
            self.client_message(kind, body, head, calls);
        }
        if SEARCHED_TYPES[role as usize].contains(&kind) {
            calls.search(role, |scanner| _ = scan(kind, &head.up_to(length as u64)[HEADER_BYTES..], scanner));
        }
        calls.add_bytes(role, length as u64);
        Step::Unit(length as u64)
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        if role == Role::Server && self.ends_call {
            calls.finish_answer();
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        match role {
            Role::Client => self.gathering = false,
            Role::Server => calls.lose_answers(packet_seen),
        }
    }

    fn heap_bytes(&self) -> usize {
        self.prepared.heap_bytes()
    }
}
