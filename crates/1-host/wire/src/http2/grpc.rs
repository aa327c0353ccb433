//! What makes a stream a gRPC call, and what its deadline and status code say about it.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use super::hpack::Fields;
use crate::{Call, decimal};

const UNKNOWN: u16 = 2;
const DEADLINE_EXCEEDED: u16 = 4;
const PERMISSION_DENIED: u16 = 7;
const UNIMPLEMENTED: u16 = 12;
const INTERNAL: u16 = 13;
const UNAVAILABLE: u16 = 14;
const DATA_LOSS: u16 = 15;
const UNAUTHENTICATED: u16 = 16;

/// Other names begin with an HTTP method.
pub(super) fn is_rpc(call: &Call) -> bool {
    call.method.as_str().starts_with('/')
}

/// Whether a path is spelled as `/package.Service/Method` is.
pub(super) fn looks_like_method(path: &[u8]) -> bool {
    let parts = path.rsplitn(3, |byte| matches!(byte, b'/' | b'.'));
    let is_capitalised = |part: &[u8]| part.first().is_some_and(u8::is_ascii_uppercase);
    let has_dotted_service = path.split(|byte| *byte == b'/').map(|part| part.contains(&b'.')).eq([false, true, false]);
    has_dotted_service && parts.take(2).all(is_capitalised)
}

/// A message begins with a flag that says whether it is compressed.
pub(super) fn may_begin_message(data: &[u8]) -> bool {
    matches!(data, [0 | 1, ..])
}

/// Whether a response comes from a gRPC server that knows the method.
pub(super) fn is_from_method(response: &Fields) -> bool {
    response.is_grpc == Some(true) && response.grpc_status != Some(UNIMPLEMENTED)
}

pub(super) fn believe_claim(call: &mut Call) {
    if let Some(method) = call.claimed_method.take() {
        (call.method, call.ticket) = (method, None);
    }
}

/// How long after its request a client may give up, by its `grpc-timeout`. Clients round that up by a few percent,
/// and the request leaves a little after they have worked it out.
pub(super) fn patience_ns(timeout: &[u8]) -> Option<i64> {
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
pub(super) fn is_failure(code: u16) -> bool {
    matches!(code, UNKNOWN | DEADLINE_EXCEEDED | UNIMPLEMENTED | INTERNAL | UNAVAILABLE | DATA_LOSS)
}

/// What a client makes of a proxy's response that has no code (gRPC's `doc/http-grpc-status-mapping.md`).
pub(super) fn code_for_http(status: u16) -> u16 {
    match status {
        400 => INTERNAL,
        401 => UNAUTHENTICATED,
        403 => PERMISSION_DENIED,
        404 => UNIMPLEMENTED,
        429 | 502..=504 => UNAVAILABLE,
        _ => UNKNOWN,
    }
}
