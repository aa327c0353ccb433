//! Cassandra's native protocol, versions 3 to 5. A call is a request and the response on its stream.

mod envelope;
mod segment;

use reqpath_records::{Exchange, Outcome, Protocol};
use rustc_hash::FxHashMap;

use self::envelope::{
    AUTH_RESPONSE, BATCH, ERROR, EVENT, EXECUTE, Envelope, FRAMED_VERSION, HEADER_BYTES, OPTIONS, PREPARE, QUERY,
    REGISTER, RESULT, STARTUP,
};
use self::segment::Segment;
use crate::call::Stage;
use crate::calls::Calls;
use crate::cursor::{Cursor, require};
use crate::parser::{Head, Match, Parser, Place, Recognise, Sample, Step};
use crate::sql::{self, Dialect, Prepared, Statement};
use crate::{Call, Findings, Position, Role};

/// The kind of result that gives a statement's id.
const PREPARED: u64 = 4;
/// Cassandra's and ScyllaDB's are hashes of this size.
const ID_BYTES: usize = 16;
/// Drivers send a few at a time.
const PREPARING_MAX: usize = 1024;

/// A statement's id is a hash of its text, and a driver uses it on any of its connections.
#[derive(Default)]
struct Statements(Prepared);

#[derive(Default)]
pub(super) struct Cassandra {
    /// Its version has no segments.
    is_unframed: bool,
    /// By role, the stream of a message that goes on in later segments, and how much of it is to come.
    unfinished: [Option<(u16, u64)>; 2],
    /// The streams whose responses end with the passing unit.
    ending: Vec<u16>,
    /// By stream.
    preparing: FxHashMap<u16, Statement>,
}

enum Query<'a> {
    Text { text: &'a [u8], is_cut: bool },
    Id(&'a [u8]),
}

impl<'a> Query<'a> {
    /// Of a batch, the first.
    fn read(opcode: u8, body: &'a [u8]) -> Result<Self, Step> {
        let mut cursor = Cursor::new(body);
        // A batch has its type and its count first.
        if opcode == EXECUTE || (opcode == BATCH && cursor.take(4)?[3] == 1) {
            return cursor.counted(2).map(Query::Id);
        }
        let bytes = cursor.number(4)? as usize;
        Ok(Query::Text { text: &cursor.rest[..bytes.min(cursor.rest.len())], is_cut: bytes > cursor.rest.len() })
    }

    fn statement(&self, findings: &mut Findings) -> Statement {
        match *self {
            Query::Text { text, is_cut } => Statement::read(text, is_cut, Dialect::Cql, findings),
            Query::Id(id) => Statement::of(findings.shared::<Statements>().0.template(id), &mut findings.names),
        }
    }
}

/// By `native_protocol_v5.spec`, 8.
fn fail(call: &mut Call, code: u16) {
    let is_opening = matches!(call.method.as_str(), "OPTIONS" | "STARTUP");
    match code {
        // The driver prepares the statement again, or offers an older version.
        0x2500 | 0x000a if code == 0x2500 || is_opening => {
            (call.status, call.error, call.outcome) = (code, Some(false), Some(Outcome::Rejected));
        }
        0x1001 => call.fail(code, Outcome::Throttled),
        0x000a | 0x0100 | 0x2000..=0x2400 => call.fail(code, Outcome::Rejected),
        _ => call.fail(code, Outcome::Error),
    }
    // In a statement that the server cannot make sense of, a value may have lost its quotes.
    call.statement.take_if(|_| matches!(code, 0x2000 | 0x2200));
}

impl Cassandra {
    fn unit(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Result<u64, Step> {
        head.wait_for(HEADER_BYTES)?;
        if let Some(segment) = Segment::read(head.bytes).filter(|_| !self.is_unframed) {
            let payload = segment.payload(head.wait_for(segment.length())?);
            if self.segment(role, &segment, &payload, head.at, calls).is_err() {
                // The segments are still in step, but some messages of this one are not in view.
                calls.count_unparsed(segment.length());
                calls.has_unread |= role == Role::Client;
                if role == Role::Server {
                    calls.abandon_where(|call| call.stage == Stage::Asked);
                }
            }
            return Ok(segment.length());
        }
        let envelope = Envelope::read(role, head.bytes)?;
        let is_read = role == Role::Client || envelope.opcode == ERROR || self.preparing.contains_key(&envelope.stream);
        let bytes =
            head.wait_for(if is_read { envelope.length.min(sql::MESSAGE_HEAD_BYTES as u64) } else { HEADER_BYTES })?;
        self.is_unframed = envelope.version != FRAMED_VERSION;
        self.message(role, &envelope, bytes, head.at, calls);
        self.ending.extend((role == Role::Server).then_some(envelope.stream));
        Ok(envelope.length)
    }

    fn segment(
        &mut self,
        role: Role,
        segment: &Segment,
        payload: &[u8],
        mut at: Position,
        calls: &mut Calls,
    ) -> Result<(), Step> {
        let (mut offset, mut passing) =
            (0, self.unfinished[role as usize].take().filter(|_| !segment.is_self_contained));
        while offset < segment.plain_bytes {
            let (stream, length) = match passing.take() {
                Some(rest) => rest,
                None => {
                    let bytes = payload.get(offset as usize..).unwrap_or_default();
                    let envelope = Envelope::read(role, bytes)?;
                    require(envelope.version == FRAMED_VERSION)?;
                    self.message(role, &envelope, bytes, at, calls);
                    // A packed message has no place of its own in the stream, and each call needs another number.
                    at.seq = at.seq.wrapping_add(1);
                    (envelope.stream, envelope.length)
                }
            };
            offset += length;
            match offset.saturating_sub(segment.plain_bytes) {
                0 => self.ending.extend((role == Role::Server).then_some(stream)),
                left => self.unfinished[role as usize] = Some((stream, left)),
            }
        }
        Ok(())
    }

    fn message(&mut self, role: Role, envelope: &Envelope, bytes: &[u8], at: Position, calls: &mut Calls) {
        match role {
            Role::Client => self.request(envelope, &envelope.body(role, bytes), at, calls),
            Role::Server if envelope.opcode == EVENT => {}
            Role::Server => self.response(envelope, bytes, calls),
        }
    }

    fn request(&mut self, envelope: &Envelope, body: &[u8], at: Position, calls: &mut Calls) {
        let Envelope { opcode, stream, length, .. } = *envelope;
        let query = Query::read(opcode, body).ok().filter(|_| matches!(opcode, QUERY | PREPARE | EXECUTE | BATCH));
        let read = query.as_ref().map(|query| query.statement(calls.findings));
        let statement = match opcode {
            STARTUP => "STARTUP".into(),
            OPTIONS => "OPTIONS".into(),
            REGISTER => "REGISTER".into(),
            AUTH_RESPONSE => sql::LOGIN.into(),
            PREPARE => read.clone().unwrap_or(sql::OTHER.into()).preparation(),
            _ => read.clone().unwrap_or(sql::OTHER.into()),
        };
        self.preparing.remove(&stream);
        let has_room = self.preparing.len() < PREPARING_MAX;
        self.preparing.extend(read.filter(|_| opcode == PREPARE && has_room).map(|statement| (stream, statement)));
        calls.abandon_tagged(stream.into());
        let call = calls.begin(statement.method, at);
        statement.name(call);
        // Drivers ask for the options as their heartbeat.
        (call.tag, call.exchange) = (stream.into(), if opcode == OPTIONS { Exchange::Wait } else { Exchange::Call });
        call.add_bytes(Role::Client, length);
        if let Some(Query::Text { text, .. }) = query {
            calls.search(Role::Client, |scanner| scanner.sql(text));
        }
    }

    fn response(&mut self, envelope: &Envelope, bytes: &[u8], calls: &mut Calls) {
        if let Some(statement) = self.preparing.remove(&envelope.stream).filter(|_| envelope.opcode == RESULT) {
            let body = envelope.body(Role::Server, bytes);
            let mut cursor = Cursor::new(&body);
            if let (Ok(PREPARED), Ok(id)) = (cursor.number(4), cursor.counted(2)) {
                calls.findings.shared::<Statements>().0.insert(id, statement);
            }
        }
        let Some(index) = calls.index_of(envelope.stream.into()) else {
            calls.findings.losses.stray_responses += 1;
            return;
        };
        let call = &mut calls.open[index];
        call.stage = Stage::Answering;
        call.add_bytes(Role::Server, envelope.length);
        match envelope.opcode {
            ERROR => fail(call, Cursor::new(&envelope.body(Role::Server, bytes)).number(4).unwrap_or(0) as u16),
            _ => call.succeed(),
        }
    }
}

impl Recognise for Cassandra {
    const PROTOCOL: Protocol = Protocol::Cassandra;

    fn recognise(&Sample { bytes, wire_bytes, place }: &Sample) -> Match {
        if let Some(segment) = Segment::read(bytes) {
            let is_request = Envelope::read(Role::Client, &segment.payload(bytes)).is_ok();
            return Match::of(is_request.then_some(Role::Client));
        }
        let envelope = match Envelope::read(Role::Client, bytes) {
            Ok(envelope) => envelope,
            Err(step) => return step.into(),
        };
        let body = envelope.body(Role::Client, bytes);
        let is_request = match (envelope.opcode, Query::read(envelope.opcode, &body)) {
            (OPTIONS, _) => envelope.length == HEADER_BYTES && place == Place::Opening,
            (STARTUP, _) => memchr::memmem::find(&body, b"\0\x0bCQL_VERSION").is_some(),
            (REGISTER | AUTH_RESPONSE, _) | (_, Err(_)) => false,
            (_, Ok(Query::Text { text, .. })) => sql::has_verb(text, Dialect::Cql),
            (_, Ok(Query::Id(id))) => id.len() == ID_BYTES,
        };
        match is_request {
            true => Match::CLIENT,
            false if place == Place::Opening && (wire_bytes as u64) < envelope.length.min(256) => Match::NeedMore,
            false => Match::No,
        }
    }
}

impl Parser for Cassandra {
    fn pairs_by_id(&self) -> bool {
        true
    }

    fn resumes(&self, role: Role, bytes: &[u8], _turned: bool) -> bool {
        let is_bare = |envelope: Envelope| self.is_unframed || envelope.length == bytes.len() as u64;
        (!self.is_unframed && Segment::read(bytes).is_some()) || Envelope::read(role, bytes).is_ok_and(is_bare)
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        self.unit(role, head, calls).into()
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        if role == Role::Server {
            self.ending.drain(..).for_each(|stream| calls.finish_tagged(Some(stream.into())));
        }
    }

    fn lose(&mut self, role: Role, _packet_seen: bool, calls: &mut Calls) {
        self.unfinished[role as usize] = None;
        if role == Role::Server {
            (self.ending, self.preparing) = Default::default();
            calls.abandon_from(0);
        }
    }

    fn is_request_unfinished(&self) -> bool {
        self.unfinished[Role::Client as usize].is_some()
    }

    fn heap_bytes(&self) -> usize {
        self.ending.capacity() * size_of::<u16>() + self.preparing.capacity() * size_of::<(u16, Statement)>()
    }
}
