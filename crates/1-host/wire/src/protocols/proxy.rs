//! The header that a load balancer sends first to pass on its client's address (HAProxy's PROXY protocol).

use crate::big_endian;

const V1_SIGNATURE: &[u8] = b"PROXY ";
const V2_SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

pub(crate) fn begins(bytes: &[u8]) -> bool {
    bytes.starts_with(V1_SIGNATURE) || bytes.starts_with(V2_SIGNATURE)
}

/// Its sender must write it at once.
pub(crate) fn header_bytes(bytes: &[u8]) -> Option<usize> {
    if bytes.starts_with(V1_SIGNATURE) {
        return memchr::memchr(b'\n', bytes).map(|end| end + 1);
    }
    let length = 16 + big_endian(bytes.strip_prefix(V2_SIGNATURE)?.get(2..4)?) as usize;
    (length <= bytes.len()).then_some(length)
}
