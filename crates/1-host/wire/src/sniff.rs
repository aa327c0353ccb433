//! Recognises a protocol from the start of a packet, whatever its port.

use crate::framer::Protocol;
use crate::{Role, big_endian, http1, http2, mysql, postgres, redis, tls};

pub(crate) enum Sniffed {
    /// `sender` is `None` if the bytes could have come from either end.
    Found {
        protocol: Box<dyn Protocol>,
        sender: Option<Role>,
    },
    /// This many bytes stand before the protocol proper.
    Preamble(usize),
    TooShort,
    Unknown,
}

/// Where in its connection a packet stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    /// The first bytes of all, from the end that connected.
    Opening,
    /// After an opening that was seen, and was in no known protocol.
    Later,
    Unknown,
}

const PROXY_V2_SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

pub(crate) fn sniff(bytes: &[u8], missing: u32, place: Place) -> Sniffed {
    fn found<P: Protocol + Default + 'static>(sender: Option<Role>) -> Sniffed {
        Sniffed::Found { protocol: Box::new(P::default()), sender }
    }
    let wire_bytes = bytes.len() + missing as usize;
    if let Some(length) = proxy_header_bytes(bytes) {
        Sniffed::Preamble(length)
    } else if let Some(sender) = http1::sniff(bytes) {
        found::<http1::Http1>(Some(sender))
    } else if let Some(sender) = tls::sniff(bytes, wire_bytes) {
        found::<tls::Tls>(sender)
    } else if let Some(sender) = postgres::sniff(bytes, wire_bytes) {
        found::<postgres::Postgres>(Some(sender))
    } else if let Some(sender) = mysql::sniff(bytes, wire_bytes) {
        found::<mysql::Mysql>(Some(sender))
    } else if let Some(sender) = http2::sniff(bytes) {
        found::<http2::Http2>(sender)
    } else if let Some(sender) = redis::sniff(bytes) {
        found::<redis::Redis>(sender)
    } else if place == Place::Unknown && redis::is_plain_reply(bytes) {
        found::<redis::Redis>(Some(Role::Server))
    } else if missing == 0 && (is_too_short(bytes) || (place == Place::Opening && redis::may_be_inline(bytes))) {
        Sniffed::TooShort
    } else {
        Sniffed::Unknown
    }
}

/// Recognises what only the reply to a connection's opening can confirm.
pub(crate) fn sniff_exchange(opening: &[u8], reply: &[u8]) -> Option<Box<dyn Protocol>> {
    (redis::may_be_inline(opening) && redis::may_be_reply(reply)).then(|| Box::new(redis::Redis::confirmed()) as _)
}

fn is_too_short(bytes: &[u8]) -> bool {
    // The binary protocols need up to a frame's header to be known.
    let short_binary = bytes.len() < 9 && (bytes.contains(&0) || !bytes.ends_with(b"\n"));
    short_binary || http2::PREFACE.starts_with(bytes) || http1::may_begin_request(bytes) || redis::may_begin(bytes)
}

/// The header that a load balancer sends first to pass on its client's address (HAProxy's PROXY protocol).
fn proxy_header_bytes(bytes: &[u8]) -> Option<usize> {
    if bytes.starts_with(b"PROXY ") {
        return memchr::memchr(b'\n', bytes).map(|end| end + 1);
    }
    let length = 16 + big_endian(bytes.strip_prefix(PROXY_V2_SIGNATURE)?.get(2..4)?) as usize;
    (length <= bytes.len()).then_some(length)
}
