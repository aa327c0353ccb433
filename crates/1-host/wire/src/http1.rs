//! HTTP/1.0 and 1.1. Message lengths follow RFC 9112, section 6.3.

use std::mem::MaybeUninit;

use httparse::{Header, ParserConfig, Status};

use crate::calls::{Calls, Handover, Stage};
use crate::framer::{Head, Protocol, Step};
use crate::names::HTTP_METHODS;
use crate::{Role, decimal};

const HEADERS_MAX: usize = 256;
const METHOD_BYTES_MAX: usize = 20;

/// Call tags for the two methods that change a response's length.
const HEAD: u32 = 1;
const CONNECT: u32 = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Expect {
    #[default]
    Head,
    /// The client waits for leave to send a body of this length, or in chunks. If refused, it may never send it.
    OfferedBody(Option<u64>),
    ChunkSize,
    Trailer,
    /// The head was cut off before it gave the body's length.
    Unknown,
    UntilClose,
}

#[derive(Default)]
pub(crate) struct Http1 {
    expect: [Expect; 2],
    /// The passing unit is the last of a final response.
    ends_response: bool,
    then: Option<Handover>,
}

pub(crate) fn sniff(bytes: &[u8]) -> Option<Role> {
    if status_of(bytes).is_some() {
        return Some(Role::Server);
    }
    let (method, target, rest) = split_request_line(bytes)?;
    let is_request = match memchr::memchr(b'\n', rest) {
        Some(_) => rest.starts_with(b" HTTP/1."),
        None => HTTP_METHODS.iter().any(|known| known.as_bytes() == method) && target.starts_with(b"/"),
    };
    is_request.then_some(Role::Client)
}

/// Whether the bytes are a request line that is not yet complete.
pub(crate) fn may_begin_request(bytes: &[u8]) -> bool {
    bytes.len() < 512 && !bytes.contains(&b'\n') && split_request_line(bytes).is_some()
}

/// The method, as much of the target as is in view, and what follows.
fn split_request_line(bytes: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let space = bytes.iter().take(METHOD_BYTES_MAX).position(|byte| !byte.is_ascii_uppercase() && *byte != b'-')?;
    let rest = bytes[space..].strip_prefix(b" ").filter(|_| space > 0)?;
    let (target, rest) = rest.split_at(memchr::memchr3(b' ', b'\r', b'\n', rest).unwrap_or(rest.len()));
    Some((&bytes[..space], target, rest))
}

fn status_of(bytes: &[u8]) -> Option<u16> {
    let [b'0' | b'1', b' ', digits @ ..] = bytes.strip_prefix(b"HTTP/1.")?.first_chunk::<5>()? else { return None };
    decimal(digits).filter(|status| *status >= 100).map(|status| status as u16)
}

/// A head's length, and what its headers say of the body.
struct Framing<'a> {
    headers: &'a [Header<'a>],
    head_bytes: u64,
    body_bytes: Option<u64>,
    chunked: bool,
    awaits_continue: bool,
}

impl<'a> Framing<'a> {
    fn read(
        role: Role,
        bytes: &'a [u8],
        room: &'a mut [MaybeUninit<Header<'a>>],
    ) -> Result<Option<Self>, httparse::Error> {
        let mut config = ParserConfig::default();
        config
            .ignore_invalid_headers_in_requests(true)
            .ignore_invalid_headers_in_responses(true)
            .allow_spaces_after_header_name_in_responses(true)
            .allow_obsolete_multiline_headers_in_responses(true)
            .allow_multiple_spaces_in_response_status_delimiters(true);
        let (status, headers) = if role == Role::Client {
            let mut request = httparse::Request::new(&mut []);
            (config.parse_request_with_uninit_headers(&mut request, bytes, room)?, request.headers)
        } else {
            let mut response = httparse::Response::new(&mut []);
            (config.parse_response_with_uninit_headers(&mut response, bytes, room)?, response.headers)
        };
        let Status::Complete(head_bytes) = status else { return Ok(None) };
        let coding = value_of(headers, "transfer-encoding");
        let chunked =
            coding.and_then(<[u8]>::last_chunk::<7>).is_some_and(|last| last.eq_ignore_ascii_case(b"chunked"));
        let body_bytes = value_of(headers, "content-length").and_then(decimal).filter(|_| coding.is_none());
        let awaits_continue = role == Role::Client && value_of(headers, "expect").is_some();
        Ok(Some(Framing { headers, head_bytes: head_bytes as u64, body_bytes, chunked, awaits_continue }))
    }

    /// The length of the message's first unit, and what comes after that.
    fn first_unit(&self) -> (u64, Expect) {
        if self.awaits_continue && (self.chunked || self.body_bytes > Some(0)) {
            return (self.head_bytes, Expect::OfferedBody(self.body_bytes));
        }
        let length = self.head_bytes.saturating_add(self.body_bytes.unwrap_or(0));
        (length, if self.chunked { Expect::ChunkSize } else { Expect::Head })
    }
}

fn value_of<'a>(headers: &[Header<'a>], name: &str) -> Option<&'a [u8]> {
    headers.iter().rfind(|header| header.name.eq_ignore_ascii_case(name)).map(|header| header.value.trim_ascii())
}

fn upgrades_to_http2(head: &[u8]) -> bool {
    let mut lines = head.split(|byte| *byte == b'\n').filter_map(|line| line.split_at_checked(b"upgrade:".len()));
    lines.any(|(name, value)| name.eq_ignore_ascii_case(b"upgrade:") && value.trim_ascii().starts_with(b"h2c"))
}

type Unit = Result<(u64, Expect), Step>;

impl Http1 {
    fn message(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Unit {
        if matches!(head.bytes[0], b'\r' | b'\n') {
            return Ok((1, Expect::Head));
        }
        let mut room = [const { MaybeUninit::uninit() }; HEADERS_MAX];
        let framing = match Framing::read(role, head.bytes, &mut room) {
            Ok(None) if !head.cut => return Err(Step::NeedMore),
            Ok(Some(framing)) => Some(framing),
            _ if sniff(head.bytes) == Some(role) => None,
            _ => return Err(Step::Invalid),
        };
        let unit = framing.as_ref().map_or((head.bytes.len() as u64, Expect::Unknown), Framing::first_unit);
        let (headers, head_bytes) = framing
            .as_ref()
            .map_or((&[][..], head.bytes.len()), |framing| (framing.headers, framing.head_bytes as usize));
        if role == Role::Server {
            let unit = self.response(head, framing, unit, calls)?;
            calls.search(role, |scanner| {
                scanner.text(value_of(headers, "location").unwrap_or_default());
                scanner.body(&head.up_to(unit.0)[head_bytes..]);
            });
            return Ok(unit);
        }
        let (method, target, rest) = split_request_line(head.bytes).unwrap_or((b"", b"", b" "));
        calls.begin_http(method, target, rest.is_empty(), |name| value_of(headers, name), head.at).tag = match method {
            b"HEAD" => HEAD,
            b"CONNECT" => CONNECT,
            _ => 0,
        };
        calls.search(role, |scanner| {
            scanner.text(target);
            headers.iter().for_each(|header| scanner.header(header.name.as_bytes(), header.value));
            scanner.body(&head.up_to(unit.0)[head_bytes..]);
        });
        Ok(unit)
    }

    fn response(&mut self, head: &Head, framing: Option<Framing>, unit: (u64, Expect), calls: &mut Calls) -> Unit {
        let status = status_of(head.bytes).ok_or(Step::Invalid)?;
        let bare = framing.as_ref().map_or(unit, |framing| (framing.head_bytes, Expect::Head));
        if status < 200 && status != 101 {
            return Ok(bare);
        }
        if status == 101 && upgrades_to_http2(head.up_to(bare.0)) {
            (self.then, self.ends_response) = (Some(Handover::Http2), true);
            return Ok(bare);
        }
        let mut call = calls.begin_answer();
        let tag = call.as_mut().map_or(0, |call| {
            call.set_http_status(status);
            call.tag
        });
        if status == 101 {
            self.then = Some(Handover::Ignore);
        } else if tag == CONNECT && status < 300 {
            self.then = Some(Handover::Sniff);
        }
        let has_no_body = self.then.is_some() || tag == HEAD || status == 204 || status == 304;
        let unit = match framing {
            _ if has_no_body => bare,
            Some(Framing { head_bytes, body_bytes: None, chunked: false, .. }) if let Some(call) = call => {
                call.stage = Stage::AnsweringUntilClose;
                (head_bytes, Expect::UntilClose)
            }
            Some(Framing { chunked: true, .. }) if let Some(call) = call => {
                call.stage = Stage::Streaming;
                unit
            }
            _ => unit,
        };
        self.ends_response = has_no_body || unit.1 == Expect::Head;
        Ok(unit)
    }

    fn trailer(&mut self, role: Role, bytes: &[u8]) -> Unit {
        let length = memchr::memchr(b'\n', bytes).ok_or(Step::NeedMore)? as u64 + 1;
        let is_last = length <= 2;
        self.ends_response |= is_last && role == Role::Server;
        Ok((length, if is_last { Expect::Head } else { Expect::Trailer }))
    }
}

fn chunk(role: Role, head: &Head, calls: &mut Calls) -> Unit {
    match httparse::parse_chunk_size(head.bytes) {
        Ok(Status::Complete((line, 0))) => Ok((line as u64, Expect::Trailer)),
        Ok(Status::Complete((line, size))) => {
            let length = size.saturating_add(line as u64 + 2);
            calls.search(role, |scanner| scanner.body(&head.up_to(length)[line..]));
            Ok((length, Expect::ChunkSize))
        }
        Ok(Status::Partial) => Err(Step::NeedMore),
        Err(_) => Err(Step::Invalid),
    }
}

impl Protocol for Http1 {
    fn resumes(&self, role: Role, bytes: &[u8], _turned: bool) -> bool {
        sniff(bytes) == Some(role)
    }

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step {
        let unit = match self.expect[role as usize] {
            Expect::Head => self.message(role, head, calls),
            Expect::OfferedBody(_) if calls.open.is_empty() && sniff(head.bytes) == Some(role) => {
                self.message(role, head, calls)
            }
            Expect::OfferedBody(Some(length)) => Ok((length, Expect::Head)),
            Expect::OfferedBody(None) | Expect::ChunkSize => chunk(role, head, calls),
            Expect::Trailer => self.trailer(role, head.bytes),
            Expect::UntilClose => {
                self.body(role, head.bytes, calls);
                Ok((head.bytes.len() as u64, Expect::UntilClose))
            }
            Expect::Unknown if sniff(head.bytes) == Some(role) => self.message(role, head, calls),
            Expect::Unknown => Err(Step::Invalid),
        };
        unit.map_or_else(
            |step| step,
            |(length, next)| {
                self.expect[role as usize] = next;
                calls.add_bytes(role, length);
                Step::Unit(length)
            },
        )
    }

    fn body(&mut self, role: Role, bytes: &[u8], calls: &mut Calls) {
        calls.search(role, |scanner| scanner.body(bytes));
    }

    fn tail(&mut self, role: Role, calls: &mut Calls) {
        if role == Role::Client {
            return;
        }
        if std::mem::take(&mut self.ends_response) {
            calls.finish_answer();
            calls.handover = self.then.take();
        } else if self.expect[role as usize] == Expect::Unknown && calls.answering().is_some() {
            calls.lose_answers(true);
        }
    }

    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls) {
        self.expect[role as usize] = Expect::Head;
        if role == Role::Server {
            self.ends_response = false;
            // A packet that is cut after an interim or a finished response is no sign that the next has begun.
            if !packet_seen || calls.answering().is_some() || calls.open.len() > 1 {
                calls.lose_answers(packet_seen);
            }
        }
    }
}
