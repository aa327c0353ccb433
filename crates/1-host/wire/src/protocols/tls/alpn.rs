//! Whether a TLS connection carries HTTP/2, from its hellos and the sizes of its records.
//!
//! The client's offer of protocols is in the clear, and in TLS 1.2 so is the server's choice. TLS 1.3 hides the choice.

use crate::{Role, big_endian};

const CLIENT_HELLO: u8 = 1;
const SERVER_HELLO: u8 = 2;
const PROTOCOLS_EXTENSION: u32 = 16;
const PRE_SHARED_KEY_EXTENSION: u32 = 41;
const VERSIONS_EXTENSION: u32 = 43;
const RESUMPTION_MODES_EXTENSION: u32 = 45;
const AES_256_SUITE: &[u8] = &[0x13, 0x02];

/// A TLS 1.3 server's first hidden message has 6 bytes, 4 more if it was asked for by name, and 7 more than the name of
/// the protocol that it chose. Servers that add extensions or send it with the next message give other sizes.
const CHOSE_HTTP2_BYTES: [usize; 2] = [15, 19];
const CHOSE_OTHERWISE_BYTES: [usize; 4] = [6, 10, 21, 25];

/// A settings acknowledgement, a window update, a ping and the preface. An HTTP/1 body may be as short.
const CONTROL_BYTES: [usize; 4] = [9, 13, 17, 24];
/// Those that are too short to begin an HTTP/1 message.
const TINY_CONTROL_BYTES: [usize; 2] = [9, 13];
/// Both ends acknowledge the other's settings within this many turns of the two together.
const OPENING_TURNS: u8 = 6;
/// Java adds this to every record.
pub(crate) const PADDING_BYTES: usize = 16;
/// What OpenSSL's message holds besides its ticket, without and with early data, and the block that a ticket grows by.
const TICKET_WRAPPING_BYTES: [usize; 2] = [25, 33];
const TICKET_BLOCK_BYTES: usize = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Http2 {
    /// The connection is older than the capture.
    #[default]
    Unseen,
    NotOffered,
    Unlikely,
    Possible,
    Certain,
}

#[derive(Default)]
pub(crate) struct Alpn {
    pub http2: Http2,
    pub offers_http1: bool,
    /// The server of TLS 1.3 has taken up an earlier session.
    pub is_resumed: bool,
    /// The client has said that it would use a ticket.
    pub takes_tickets: bool,
    /// The size of the ticket that the client offered for that.
    ticket_bytes: usize,
    finished_bytes: usize,
    client_padding_bytes: usize,
    has_spoken: [bool; 2],
    has_sent_tiny: [bool; 2],
    speaker: Option<Role>,
    turns: u8,
}

impl Alpn {
    /// Takes a handshake message that is in the clear.
    pub fn read_handshake(&mut self, role: Role, message: &[u8]) {
        match (role, message.first(), Hello::parse(message)) {
            (Role::Client, Some(&CLIENT_HELLO), Some(hello)) => {
                let first_identity = hello.extension(PRE_SHARED_KEY_EXTENSION).and_then(|body| body.get(2..4));
                (self.http2, self.ticket_bytes) = (hello.http2(), first_identity.map_or(0, big_endian) as usize);
                self.offers_http1 = hello.protocols().any(|name| name.starts_with(b"http/1"));
                self.takes_tickets = hello.extension(RESUMPTION_MODES_EXTENSION).is_some();
            }
            (Role::Server, Some(&SERVER_HELLO), Some(hello)) if hello.extension(VERSIONS_EXTENSION).is_none() => {
                self.http2 = hello.http2();
            }
            (Role::Server, Some(&SERVER_HELLO), Some(hello)) => {
                self.is_resumed = hello.extension(PRE_SHARED_KEY_EXTENSION).is_some();
                self.finished_bytes = 4 + if hello.suites == AES_256_SUITE { 48 } else { 32 };
            }
            _ => {}
        }
    }

    /// Whether a hidden message has the size of the ticket with which OpenSSL replaces a used one (RFC 8446, C.4).
    pub fn fits_new_ticket(&self, bytes: usize) -> bool {
        let fits = |wrapping: &usize| [0, TICKET_BLOCK_BYTES].contains(&bytes.abs_diff(self.ticket_bytes + wrapping));
        self.is_resumed && TICKET_WRAPPING_BYTES.iter().any(fits)
    }

    /// Whether a hidden message has the size of Java's Finished.
    pub fn is_padded_finished(&self, bytes: usize) -> bool {
        self.finished_bytes > 0 && bytes == self.finished_bytes + PADDING_BYTES
    }

    /// Whether a server whose Finished hides this much is Java's, which goes on to send one ticket of any size.
    pub fn promises_ticket(&self, finished_bytes: usize) -> bool {
        self.takes_tickets && self.is_padded_finished(finished_bytes)
    }

    /// Takes the size of what a TLS 1.3 record hides.
    pub fn read_hidden(&mut self, role: Role, bytes: usize) {
        let is_first = !std::mem::replace(&mut self.has_spoken[role as usize], true);
        let begins_turn = self.speaker.replace(role) != Some(role);
        self.turns = self.turns.saturating_add(begins_turn.into());
        if is_first && role == Role::Client && self.is_padded_finished(bytes) {
            self.client_padding_bytes = PADDING_BYTES;
        }
        let bytes = bytes.saturating_sub(if role == Role::Client { self.client_padding_bytes } else { 0 });
        let is_choice = is_first && role == Role::Server;
        let is_tiny = TINY_CONTROL_BYTES.contains(&bytes);
        self.has_sent_tiny[role as usize] |= is_tiny;
        self.http2 = match self.http2 {
            // A database's commands or its replies may be as short, but hardly both.
            Http2::Unseen if begins_turn && is_tiny && self.has_sent_tiny == [true; 2] => Http2::Certain,
            Http2::Possible if is_choice && CHOSE_HTTP2_BYTES.contains(&bytes) => Http2::Certain,
            Http2::Possible if is_choice && CHOSE_OTHERWISE_BYTES.contains(&bytes) => Http2::Unlikely,
            Http2::Possible if CONTROL_BYTES.contains(&bytes) => Http2::Certain,
            Http2::Possible if self.turns > OPENING_TURNS => Http2::Unlikely,
            Http2::Unlikely if begins_turn && is_tiny => Http2::Certain,
            unchanged => unchanged,
        };
    }
}

/// RFC 8446, 4.1.2 and 4.1.3. The extensions may be cut short.
struct Hello<'a> {
    suites: &'a [u8],
    extensions: &'a [u8],
}

impl<'a> Hello<'a> {
    fn parse(message: &'a [u8]) -> Option<Self> {
        // Its type, length, version and random bytes.
        let mut rest = message.get(38..)?;
        take_counted(&mut rest, 1)?;
        let suites = if message[0] == CLIENT_HELLO {
            let suites = take_counted(&mut rest, 2)?;
            take_counted(&mut rest, 1)?;
            suites
        } else {
            &rest.split_off(..3)?[..2]
        };
        let extensions = if 4 + big_endian(&message[1..4]) as usize > message.len() - rest.len() {
            let bytes = big_endian(rest.split_off(..2)?) as usize;
            &rest[..bytes.min(rest.len())]
        } else {
            &[]
        };
        Some(Hello { suites, extensions })
    }

    fn extension(&self, wanted: u32) -> Option<&'a [u8]> {
        let mut rest = self.extensions;
        let next = || Some((big_endian(rest.split_off(..2)?), take_counted(&mut rest, 2)?));
        std::iter::from_fn(next).find(|&(kind, _)| kind == wanted).map(|(_, body)| body)
    }

    fn protocols(&self) -> impl Iterator<Item = &'a [u8]> {
        let mut list = self.extension(PROTOCOLS_EXTENSION).and_then(|body| body.get(2..)).unwrap_or_default();
        std::iter::from_fn(move || take_counted(&mut list, 1))
    }

    fn http2(&self) -> Http2 {
        match (self.protocols().any(|name| name == b"h2"), self.protocols().any(|name| name.starts_with(b"http/1"))) {
            (false, _) => Http2::NotOffered,
            (true, true) => Http2::Possible,
            (true, false) => Http2::Certain,
        }
    }
}

/// Takes a length of this many bytes, then as many bytes as it says.
fn take_counted<'a>(rest: &mut &'a [u8], length_bytes: usize) -> Option<&'a [u8]> {
    let length = big_endian(rest.split_off(..length_bytes)?) as usize;
    rest.split_off(..length)
}
