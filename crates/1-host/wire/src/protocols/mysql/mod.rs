//! The MySQL and MariaDB client protocol. A call is a command and its whole response.
//!
//! What the handshake agreed is unknown on a connection that was joined midway, so the end of a result set is told by
//! the packets alone: an old-style EOF is 5 bytes long and comes twice, and the OK that replaced it is longer.

mod parameters;

use reqpath_records::{Outcome, Protocol};

use self::parameters::after_attributes;
use crate::call::Stage;
use crate::calls::{Calls, Handover};
use crate::parser::{Head, Match, Parser, Place, Recognise, Sample, Step};
use crate::sql::{self, Dialect, Prepared, Statement};
use crate::{Call, Role, little_endian};

const HEADER_BYTES: usize = 4;
/// A payload of this length goes on in the next packet.
const PAYLOAD_BYTES_MAX: usize = 0xff_ffff;
const EOF_BYTES: usize = 5;
const SSL_REQUEST_BYTES: usize = 32;

const COM_QUIT: u8 = 0x01;
const COM_INIT_DB: u8 = 0x02;
const COM_QUERY: u8 = 0x03;
const COM_FIELD_LIST: u8 = 0x04;
const COM_STATISTICS: u8 = 0x09;
const COM_PING: u8 = 0x0e;
const COM_CHANGE_USER: u8 = 0x11;
const COM_BINLOG_DUMP: u8 = 0x12;
const COM_STMT_PREPARE: u8 = 0x16;
const COM_STMT_EXECUTE: u8 = 0x17;
const COM_STMT_SEND_LONG_DATA: u8 = 0x18;
const COM_STMT_CLOSE: u8 = 0x19;
const COM_SET_OPTION: u8 = 0x1b;
const COM_STMT_FETCH: u8 = 0x1c;
const COM_BINLOG_DUMP_GTID: u8 = 0x1e;
const COM_STMT_BULK_EXECUTE: u8 = 0xfa;

const OK: u8 = 0x00;
const LOCAL_INFILE: u8 = 0xfb;
const EOF: u8 = 0xfe;
const ERR: u8 = 0xff;

const CLIENT_COMPRESS: u32 = 0x20;
const CLIENT_SSL: u32 = 0x800;
const CLIENT_ZSTD: u32 = 1 << 26;
const SERVER_MORE_RESULTS: u32 = 0x08;
const SERVER_CURSOR_EXISTS: u32 = 0x40;

/// MariaDB's id for the statement that was prepared last.
const LAST_PREPARED: [u8; 4] = [0xff; 4];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Expect {
    #[default]
    Result,
    /// Column definitions, then rows.
    Columns,
    Rows,
    /// This many definitions of a prepared statement's parameters and columns.
    Definitions(u32),
    /// The response ends with the passing packet.
    Nothing,
}

#[derive(Default)]
pub(crate) struct Mysql {
    server_has_spoken: bool,
    /// The greeting was seen, and the client has not answered it.
    greeted: bool,
    compressed: bool,
    sending_file: bool,
    continued: [bool; 2],
    expect: Expect,
    prepared: Prepared,
}

impl Recognise for Mysql {
    const PROTOCOL: Protocol = Protocol::Mysql;

    /// A server is known only by its first words.
    fn recognise(sample: &Sample) -> Match {
        if sample.place == Place::Opening && is_login_in_tls(sample.bytes) {
            return Match::CLIENT;
        }
        let sender = sniff(sample.bytes, sample.wire_bytes);
        Match::of(sender.filter(|sender| *sender == Role::Client || sample.place == Place::Unknown))
    }
}

fn sniff(bytes: &[u8], wire_bytes: usize) -> Option<Role> {
    let fits = little_endian(bytes, 0..3) as usize + HEADER_BYTES == wire_bytes;
    match bytes.get(3..)? {
        greeting if bytes[1..3] == [0, 0] && is_greeting(greeting) => Some(Role::Server),
        [0, ERR, _, _, message @ ..] if fits && !message.is_empty() && message.is_ascii() => Some(Role::Server),
        [0, COM_QUERY | COM_STMT_PREPARE, text @ ..]
            if fits && sql::has_verb(after_attributes(text), Dialect::Mysql) =>
        {
            Some(Role::Client)
        }
        [0, COM_STMT_EXECUTE, _, _, _, _, _, 1, 0, 0, 0, ..] if fits => Some(Role::Client),
        _ => None,
    }
}

/// It follows the request for TLS, whose flags and reserved zeros it repeats.
fn is_login_in_tls(bytes: &[u8]) -> bool {
    let [_, _, 0, 2, payload @ ..] = bytes else { return false };
    payload.len() > SSL_REQUEST_BYTES && little_endian(payload, 0..4) & CLIENT_SSL != 0 && payload[9..28] == [0; 19]
}

/// From the sequence number on: protocol 10, then a version such as `8.4.0` or `11.4.2-MariaDB`.
fn is_greeting(bytes: &[u8]) -> bool {
    matches!(bytes, [0, 10, b'1'..=b'9', b'.', ..] | [0, 10, b'1'..=b'9', b'0'..=b'9', b'.', ..])
}

/// By the error's code, or else its SQLSTATE.
fn fail(call: &mut Call, code: u16, payload: &[u8]) {
    let class = payload.get(3..6).unwrap_or_default();
    let outcome = match (code, class) {
        (1040 | 1203 | 1226, _) => Outcome::Throttled,
        (1317 | 1969 | 3024, _) => Outcome::GaveUp,
        (_, b"#22" | b"#23" | b"#28" | b"#3D" | b"#42") => Outcome::Rejected,
        _ => Outcome::Error,
    };
    call.fail(code, outcome);
    // In a statement that the server cannot make sense of, a value may have lost its quotes.
    call.statement.take_if(|_| class == b"#42");
}

/// The flags of an OK packet follow two numbers of variable length.
fn ok_flags(payload: &[u8]) -> u32 {
    let after_number = |offset: usize| match payload.get(offset) {
        Some(0xfc) => offset + 3,
        Some(0xfd) => offset + 4,
        Some(0xfe) => offset + 9,
        _ => offset + 1,
    };
    let offset = after_number(after_number(1));
    little_endian(payload, offset..offset + 2)
}

fn after_result(flags: u32) -> Expect {
    if flags & SERVER_MORE_RESULTS == 0 { Expect::Nothing } else { Expect::Result }
}

impl Mysql {
    fn client_packet(&mut self, head: &Head, payload: &[u8], length: usize, calls: &mut Calls) {
        if std::mem::take(&mut self.greeted) || (!self.server_has_spoken && is_login_in_tls(head.bytes)) {
            let capabilities = little_endian(payload, 0..4);
            self.compressed = capabilities & (CLIENT_COMPRESS | CLIENT_ZSTD) != 0;
            if capabilities & CLIENT_SSL != 0 && length == SSL_REQUEST_BYTES {
                calls.handover = Some(Handover::Sniff);
            } else {
                calls.begin(sql::LOGIN.into(), head.at).tag = COM_CHANGE_USER.into();
            }
        } else if self.sending_file {
            self.sending_file = length > 0;
        } else if let (0, [command, argument @ ..]) = (head.bytes[3], payload)
            && let Some(statement) = self.command(*command, argument, payload.len() < length, calls)
        {
            let call = calls.begin(statement.method, head.at);
            call.tag = (*command).into();
            statement.name(call);
            calls.search(Role::Client, |scanner| match *command {
                COM_STMT_EXECUTE => parameters::scan(argument.get(9..).unwrap_or_default(), scanner),
                _ => scanner.sql(argument),
            });
        }
    }

    /// The name of a command that gets a response.
    fn command(&mut self, command: u8, argument: &[u8], is_cut: bool, calls: &mut Calls) -> Option<Statement> {
        let id = argument.get(..4).unwrap_or_default();
        Some(match command {
            COM_QUIT | COM_STMT_SEND_LONG_DATA => return None,
            COM_STMT_CLOSE => {
                self.prepared.remove(id);
                return None;
            }
            COM_BINLOG_DUMP | COM_BINLOG_DUMP_GTID => {
                calls.handover = Some(Handover::Ignore);
                return None;
            }
            COM_QUERY => self.prepared.read(after_attributes(argument), is_cut, Dialect::Mysql, calls.findings),
            COM_STMT_PREPARE => {
                let statement = Statement::read(argument, is_cut, Dialect::Mysql, calls.findings);
                self.prepared.insert(&LAST_PREPARED, statement.clone());
                statement.preparation()
            }
            COM_STMT_EXECUTE | COM_STMT_BULK_EXECUTE => self.prepared.get(id, calls.findings),
            COM_STMT_FETCH => "FETCH".into(),
            COM_INIT_DB => "USE".into(),
            COM_PING => "PING".into(),
            COM_CHANGE_USER => sql::LOGIN.into(),
            _ => sql::OTHER.into(),
        })
    }

    fn server_packet(&mut self, head: &Head, payload: &[u8], length: usize, calls: &mut Calls) {
        let kind = payload.first().copied().unwrap_or_default();
        let is_old_eof = kind == EOF && length == EOF_BYTES;
        // A server that takes no more connections, or none from this host, says so in place of its greeting.
        let is_first = !std::mem::replace(&mut self.server_has_spoken, true);
        if kind == ERR && calls.open.is_empty() && calls.doubted_ack.is_none() {
            // Any later error that nobody has asked for only says why the server closes.
            if !is_first {
                return;
            }
            calls.begin(sql::LOGIN.into(), head.at);
        }
        let oldest = calls.open.front().map(|call| (call.tag as u8, call.stage));
        if oldest.is_none_or(|(_, stage)| stage != Stage::Answering) {
            self.greeted = oldest.is_none() && is_greeting(&head.bytes[3..]);
            // A response's first packet has number 1, or 2 at login. Any other is left over from the last response.
            let trails_prepare = is_old_eof && !matches!(oldest, Some((COM_SET_OPTION | COM_STMT_FETCH, _)));
            if self.greeted || trails_prepare || (oldest.is_none() && head.bytes[3] != 1) {
                return;
            }
            self.expect = Expect::Result;
            calls.begin_answer();
        }
        let Some(call) = calls.answering() else { return };
        let status = little_endian(payload, 1..3) as u16;
        // MariaDB reports progress in packets that look like errors.
        if kind == ERR && status != u16::MAX {
            fail(call, status, payload);
            self.expect = Expect::Nothing;
        } else if kind != ERR {
            call.succeed();
            let command = call.tag as u8;
            let is_row = matches!(self.expect, Expect::Columns | Expect::Rows)
                && kind != EOF
                && !payload.starts_with(b"\x03def");
            if is_row && command == COM_QUERY {
                let mut row = payload;
                calls.search(Role::Server, |scanner| {
                    std::iter::from_fn(|| parameters::take_counted(&mut row)).for_each(|column| scanner.field(column));
                });
            }
            self.expect = self.after(command, payload, length);
        }
    }

    fn after(&mut self, command: u8, payload: &[u8], length: usize) -> Expect {
        let kind = payload.first().copied().unwrap_or_default();
        let is_end = kind == EOF && length < PAYLOAD_BYTES_MAX;
        let end_flags = || if length == EOF_BYTES { little_endian(payload, 3..5) } else { ok_flags(payload) };
        match (self.expect, command) {
            (_, COM_CHANGE_USER) if kind != OK => Expect::Result,
            (_, COM_STATISTICS | COM_SET_OPTION) => Expect::Nothing,
            (Expect::Result, COM_STMT_PREPARE) => {
                self.prepared.copy(&LAST_PREPARED, payload.get(1..5).unwrap_or_default());
                let definitions = little_endian(payload, 5..7) + little_endian(payload, 7..9);
                if definitions == 0 { Expect::Nothing } else { Expect::Definitions(definitions) }
            }
            (Expect::Definitions(_), _) if is_end => self.expect,
            (Expect::Definitions(1), _) => Expect::Nothing,
            (Expect::Definitions(left), _) => Expect::Definitions(left - 1),
            (Expect::Columns, _) if is_end && length == EOF_BYTES && end_flags() & SERVER_CURSOR_EXISTS == 0 => {
                Expect::Rows
            }
            _ if is_end => after_result(end_flags()),
            (Expect::Result, COM_STMT_FETCH | COM_FIELD_LIST) => Expect::Rows,
            (Expect::Result, _) if kind == OK => after_result(ok_flags(payload)),
            (Expect::Result, _) if kind == LOCAL_INFILE => {
                self.sending_file = true;
                Expect::Result
            }
            (Expect::Result, _) => Expect::Columns,
            (expect, _) => expect,
        }
    }
}

impl Parser for Mysql {
    fn greets(&self) -> bool {
        true
    }

    fn checks_heads(&self) -> bool {
        false
    }

    fn resumes(&self, role: Role, bytes: &[u8], turned: bool) -> bool {
        match role {
            Role::Client if turned => matches!(bytes, [_, _, _, 0, ..]) || self.greeted,
            Role::Client => sniff(bytes, bytes.len()) == Some(role),
            Role::Server => turned && matches!(bytes, [_, _, _, 1 | 2, ..]),
        }
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        let length = little_endian(head.bytes, 0..3) as usize;
        let wanted = if role == Role::Client { sql::MESSAGE_HEAD_BYTES } else { 24 };
        // Its flags say whether more results follow.
        let may_end_result = role == Role::Server && matches!(head.bytes.get(HEADER_BYTES), Some(&(OK | EOF)));
        if head.bytes.len() < HEADER_BYTES + length.min(if head.cut && !may_end_result { 3 } else { wanted }) {
            return Step::NeedMore;
        }
        let payload = &head.bytes[HEADER_BYTES..head.bytes.len().min(HEADER_BYTES + length)];
        if !std::mem::replace(&mut self.continued[role as usize], length == PAYLOAD_BYTES_MAX) {
            match role {
                Role::Client => self.client_packet(head, payload, length, calls),
                Role::Server => self.server_packet(head, payload, length, calls),
            }
        }
        calls.add_bytes(role, (HEADER_BYTES + length) as u64);
        Step::Unit((HEADER_BYTES + length) as u64)
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        if role == Role::Server && self.expect == Expect::Nothing {
            self.expect = Expect::Result;
            calls.finish_answer();
            calls.handover = self.compressed.then_some(Handover::Sniff);
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        self.continued[role as usize] = false;
        match role {
            Role::Client => self.sending_file = false,
            Role::Server => calls.lose_answers(packet_seen),
        }
    }

    fn heap_bytes(&self) -> usize {
        self.prepared.heap_bytes()
    }
}
