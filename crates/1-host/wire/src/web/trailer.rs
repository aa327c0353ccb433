//! The last frame of a response's body, which holds the call's code in gRPC-Web and in Connect's streams.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use super::grpc;
use crate::big_endian;

/// The usual limit on gRPC's metadata.
const FRAME_BYTES_MAX: usize = 8192;
const HEADER_BYTES: usize = 5;
const GRPC_WEB_TRAILER: u8 = 0x80;
const CONNECT_END: u8 = 0x02;

/// By number.
const CONNECT_CODES: &str = "ok canceled unknown invalid_argument deadline_exceeded not_found already_exists \
    permission_denied resource_exhausted failed_precondition aborted out_of_range unimplemented internal unavailable \
    data_loss unauthenticated";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Framing {
    /// Its code is in HTTP's own trailers.
    Grpc,
    GrpcWeb,
    /// In base64, which may be padded after any part.
    GrpcWebText,
    Connect,
}

impl Framing {
    pub fn of(content_type: &[u8]) -> Option<Framing> {
        let kind = content_type.strip_prefix(b"application/")?;
        let kinds = [
            ("grpc-web-text", Self::GrpcWebText),
            ("grpc-web", Self::GrpcWeb),
            ("grpc", Self::Grpc),
            ("connect+", Self::Connect),
        ];
        kinds.into_iter().find(|(prefix, _)| kind.starts_with(prefix.as_bytes())).map(|(_, framing)| framing)
    }
}

/// Keeps a body's end, so that bytes which the capture lacks before that do no harm.
pub(super) struct Trailer {
    framing: Framing,
    end: Vec<u8>,
}

impl Trailer {
    pub fn new(framing: Framing) -> Self {
        Trailer { framing, end: Vec::new() }
    }

    /// Says how much memory it now takes.
    pub fn read(&mut self, bytes: &[u8]) -> usize {
        if self.end.len() + bytes.len() > 2 * FRAME_BYTES_MAX {
            self.end.drain(..self.end.len() - FRAME_BYTES_MAX.saturating_sub(bytes.len()));
        }
        self.end.extend_from_slice(&bytes[bytes.len().saturating_sub(2 * FRAME_BYTES_MAX)..]);
        self.end.capacity()
    }

    pub fn code(self) -> Option<u16> {
        let end = match self.framing {
            Framing::GrpcWebText => {
                self.end.rchunks_exact(4).rev().flat_map(|it| BASE64_STANDARD.decode(it)).flatten().collect()
            }
            _ => self.end,
        };
        let flag = if self.framing == Framing::Connect { CONNECT_END } else { GRPC_WEB_TRAILER };
        let text = memchr::memrchr_iter(flag, &end).find_map(|start| {
            let (header, text) = end[start..].split_at_checked(HEADER_BYTES)?;
            (big_endian(&header[1..]) as usize == text.len()).then_some(text)
        })?;
        if self.framing != Framing::Connect {
            return grpc::code_in_lines(text);
        }
        let mut strings = text.split(|byte| *byte == b'"').skip_while(|string| *string != b"error").peekable();
        if strings.peek().is_none() {
            return Some(0);
        }
        let name = strings.skip_while(|string| *string != b"code").nth(2)?;
        Some(
            CONNECT_CODES.split(' ').position(|code| code.as_bytes() == name).map_or(grpc::UNKNOWN, |code| code as u16),
        )
    }
}
