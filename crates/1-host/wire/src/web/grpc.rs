//! What makes a stream a gRPC call, and what its deadline and status code say about it.

use reqpath_records::{MILLISECOND_NS, Protocol, SECOND_NS};

use super::Framing;
use crate::{Call, decimal};

pub(super) const UNKNOWN: u16 = 2;
const DEADLINE_EXCEEDED: u16 = 4;
const PERMISSION_DENIED: u16 = 7;
const UNIMPLEMENTED: u16 = 12;
pub(crate) const INTERNAL: u16 = 13;
const UNAVAILABLE: u16 = 14;
const DATA_LOSS: u16 = 15;
const UNAUTHENTICATED: u16 = 16;

pub(crate) fn is_rpc(call: &Call) -> bool {
    call.protocol == Protocol::Grpc
}

/// Whether a path is spelled as `/package.Service/Method` is.
pub(crate) fn looks_like_method(path: &[u8]) -> bool {
    let parts = path.rsplitn(3, |byte| matches!(byte, b'/' | b'.'));
    let is_capitalised = |part: &[u8]| part.first().is_some_and(u8::is_ascii_uppercase);
    let has_dotted_service = path.split(|byte| *byte == b'/').map(|part| part.contains(&b'.')).eq([false, true, false]);
    has_dotted_service && parts.take(2).all(is_capitalised)
}

/// Names a call for the method that its path spells. Any request can bear gRPC's content type, and its path may hold a
/// user's values, so this takes a second sign.
pub(crate) fn believe_claim(call: &mut Call) {
    if let Some(method) = call.other_method.filter(|_| !is_rpc(call)) {
        (call.method, call.other_method, call.protocol, call.ticket) =
            (method, Some(call.method), Protocol::Grpc, None);
    }
}

pub(crate) fn refute_claim(call: &mut Call, http: Protocol) {
    if let Some(route) = call.other_method.take().filter(|_| is_rpc(call)) {
        (call.method, call.protocol) = (route, http);
    }
}

/// Settles a claim by the start of a request's body. A message has a flag for compression, then its length.
pub(crate) fn judge_claim_by_body(call: &mut Call, data: &[u8]) {
    match data {
        [0 | 1] | [0 | 1, 0..0x80, ..] => {
            believe_claim(call);
            call.other_method = None;
        }
        // That flag in base64.
        [b'A', ..] => {}
        _ => refute_claim(call, Protocol::Http2),
    }
}

/// Settles a claim by the response's headers. `framing` is `None` if they have no such content type.
pub(crate) fn judge_claim(call: &mut Call, status: u16, framing: Option<Framing>, code: Option<u16>, http: Protocol) {
    match (framing, code) {
        (Some(_), _) if code != Some(UNIMPLEMENTED) => believe_claim(call),
        // A proxy answers for a gRPC server only with an error, so this is a route of another server.
        (None, None) if status < 400 => refute_claim(call, http),
        _ => {}
    }
}

pub(crate) fn parse_code(text: &[u8]) -> Option<u16> {
    decimal(text.trim_ascii())?.try_into().ok()
}

/// From trailers that are written as HTTP/1 writes them.
pub(crate) fn code_in_lines(text: &[u8]) -> Option<u16> {
    let text = text.to_ascii_lowercase();
    parse_code(text.split(|byte| *byte == b'\n').find_map(|line| line.strip_prefix(b"grpc-status:"))?)
}

pub(crate) fn set_code(call: &mut Call, code: u16) {
    call.set_web_status(code, is_failure(code));
}

/// How long after its request a client may give up, by its `grpc-timeout`. Clients round that up by a few percent,
/// and the request leaves a little after they have worked it out.
pub(crate) fn patience_ns(timeout: &[u8]) -> Option<i64> {
    let (unit, amount) = timeout.split_last()?;
    let unit_ns = match unit {
        b'H' => 3600 * SECOND_NS,
        b'M' => 60 * SECOND_NS,
        b'S' => SECOND_NS,
        b'm' => MILLISECOND_NS,
        b'u' => 1000,
        b'n' => 1,
        _ => return None,
    };
    let timeout_ns = i64::try_from(decimal(amount)?).ok()?.checked_mul(unit_ns)?;
    Some(timeout_ns - timeout_ns / 20 - MILLISECOND_NS)
}

/// The codes with which a server fails, by OpenTelemetry's conventions. The others are answers, as HTTP's 4xx are.
fn is_failure(code: u16) -> bool {
    matches!(code, UNKNOWN | DEADLINE_EXCEEDED | UNIMPLEMENTED | INTERNAL | UNAVAILABLE | DATA_LOSS)
}

/// What a client makes of a proxy's response that has no code (gRPC's `doc/http-grpc-status-mapping.md`).
pub(crate) fn code_for_http(status: u16) -> u16 {
    match status {
        400 => INTERNAL,
        401 => UNAUTHENTICATED,
        403 => PERMISSION_DENIED,
        404 => UNIMPLEMENTED,
        429 | 502..=504 => UNAVAILABLE,
        _ => UNKNOWN,
    }
}
