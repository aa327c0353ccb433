//! The head of a request or a response.

use std::mem::MaybeUninit;

use httparse::{Header, ParserConfig, Status};

use super::Expect;
use crate::names::HTTP_METHODS;
use crate::{Role, decimal};

const METHOD_BYTES_MAX: usize = 20;

pub(super) fn sniff(bytes: &[u8]) -> Option<Role> {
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
pub(super) fn may_begin_request(bytes: &[u8]) -> bool {
    bytes.len() < 512 && !bytes.contains(&b'\n') && split_request_line(bytes).is_some()
}

/// The method, as much of the target as is in view, and what follows.
pub(super) fn split_request_line(bytes: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let space = bytes.iter().take(METHOD_BYTES_MAX).position(|byte| !byte.is_ascii_uppercase() && *byte != b'-')?;
    let rest = bytes[space..].strip_prefix(b" ").filter(|_| space > 0)?;
    let (target, rest) = rest.split_at(memchr::memchr3(b' ', b'\r', b'\n', rest).unwrap_or(rest.len()));
    Some((&bytes[..space], target, rest))
}

pub(super) fn status_of(bytes: &[u8]) -> Option<u16> {
    let [b'0' | b'1', b' ', digits @ ..] = bytes.strip_prefix(b"HTTP/1.")?.first_chunk::<5>()? else { return None };
    decimal(digits).filter(|status| *status >= 100).map(|status| status as u16)
}

/// A head's length, and what its headers say of the body.
pub(super) struct Layout<'a> {
    pub headers: &'a [Header<'a>],
    pub head_bytes: u64,
    pub body_bytes: Option<u64>,
    pub chunked: bool,
    awaits_continue: bool,
}

impl<'a> Layout<'a> {
    pub fn read(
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
        Ok(Some(Layout { headers, head_bytes: head_bytes as u64, body_bytes, chunked, awaits_continue }))
    }

    /// The length of the message's first unit, and what comes after that.
    pub fn first_unit(&self) -> (u64, Expect) {
        if self.awaits_continue && (self.chunked || self.body_bytes > Some(0)) {
            return (self.head_bytes, Expect::OfferedBody(self.body_bytes));
        }
        let length = self.head_bytes.saturating_add(self.body_bytes.unwrap_or(0));
        (length, if self.chunked { Expect::ChunkSize } else { Expect::Head })
    }
}

pub(super) fn value_of<'a>(headers: &[Header<'a>], name: &str) -> Option<&'a [u8]> {
    headers.iter().rfind(|header| header.name.eq_ignore_ascii_case(name)).map(|header| header.value.trim_ascii())
}

pub(super) fn upgrades_to_http2(head: &[u8]) -> bool {
    let mut lines = head.split(|byte| *byte == b'\n').filter_map(|line| line.split_at_checked(b"upgrade:".len()));
    lines.any(|(name, value)| name.eq_ignore_ascii_case(b"upgrade:") && value.trim_ascii().starts_with(b"h2c"))
}
