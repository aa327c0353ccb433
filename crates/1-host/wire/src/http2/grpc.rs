//! What gRPC's status codes say about a call.

use crate::Call;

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

/// Whether a path is spelled as `/package.Service/Method` is, for when its content type is unknown.
pub(super) fn looks_like_method(path: &[u8]) -> bool {
    let parts = path.rsplitn(3, |byte| matches!(byte, b'/' | b'.'));
    let is_capitalised = |part: &[u8]| part.first().is_some_and(u8::is_ascii_uppercase);
    let has_dotted_service = path.split(|byte| *byte == b'/').map(|part| part.contains(&b'.')).eq([false, true, false]);
    has_dotted_service && parts.take(2).all(is_capitalised)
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
