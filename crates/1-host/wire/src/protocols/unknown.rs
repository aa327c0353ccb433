//! Traffic that no parser knows. It gives calls only once it has been answered and is plainly not noise.

use reqpath_records::Unproven;

use crate::calls::{Calls, QUIET_NS};
use crate::protocols::tls::record_bytes;
use crate::turns::{DOUBTED_PAUSE_NS, FULL_PACKET_BYTES, HANDOVER_NS_MIN, PARTS_APART_NS_MAX, Part, Reply, Turns};
use crate::{Chunk, Position, Role};

/// How much of two messages' beginnings is compared, and how much must agree for both to be requests. Headers differ
/// in a length and an id, while the parts of one request, such as FastCGI's records, agree in half at most.
const OPENING_BYTES: usize = 12;
const ALIKE_BYTES_MIN: usize = 8;
/// Messages of a few bytes may need nearly as many to show that they are no noise.
const NOISY_TURNS_MIN: u8 = 3;

#[derive(Clone, Copy)]
struct FirstRequest {
    at: Position,
    bytes: u64,
    /// When its latest packet passed.
    until_ns: i64,
    /// The longest pause within it, which may have followed a message that gets no answer.
    pause_ns: i64,
}

#[derive(Default)]
pub(crate) struct UnknownProtocol {
    sampled_bytes: u32,
    high_bytes: u32,
    trusted: bool,
    /// How often the client was answered before that.
    unread_turns: u8,
    has_server_spoken: bool,
    /// A second request was sent before the first was answered.
    overlapped: bool,
    /// A request that awaits that proof.
    unproven: Option<FirstRequest>,
    /// How the request that awaits its answer began, unless its last packet was full.
    opening: Option<[u8; OPENING_BYTES]>,
    /// The server's latest turn began as a record of TLS does.
    pub has_answered_in_tls: bool,
    turns: Turns,
}

impl UnknownProtocol {
    /// Ends that take turns with what looks like noise may be making encrypted calls.
    pub fn is_passing_over(&self) -> bool {
        !self.trusted && self.unread_turns >= NOISY_TURNS_MIN
    }

    pub fn is_trusted(&self) -> bool {
        self.trusted
    }

    pub fn undecided_since_ns(&self) -> Option<i64> {
        self.unproven.map(|request| request.at.time_ns)
    }

    pub fn feed(&mut self, role: Role, chunk: &Chunk, begins_turn: bool, calls: &mut Calls) {
        let bytes = chunk.wire_bytes();
        if !self.trusted {
            self.sample(chunk.bytes);
        }
        if role == Role::Server && begins_turn {
            self.has_server_spoken = true;
            self.has_answered_in_tls = record_bytes(chunk.bytes).is_some();
        }
        if self.overlaps(role, chunk, begins_turn) {
            self.unproven = None;
            self.overlapped = true;
        }
        if !self.trusted {
            let first = FirstRequest { at: chunk.start(), bytes, until_ns: chunk.time_ns, pause_ns: 0 };
            match (role, self.unproven.take()) {
                (Role::Client, _) if begins_turn => self.unproven = Some(first),
                (Role::Client, Some(earlier)) if chunk.time_ns - earlier.until_ns <= PARTS_APART_NS_MAX => {
                    let pause_ns = earlier.pause_ns.max(chunk.time_ns - earlier.until_ns);
                    self.unproven =
                        Some(FirstRequest { at: earlier.at, bytes: earlier.bytes + bytes, pause_ns, ..first });
                }
                // One long pause follows a message that gets no answer. With more it is a stream, as a log is.
                (Role::Client, Some(earlier)) if self.has_server_spoken && earlier.pause_ns <= PARTS_APART_NS_MAX => {
                    self.unproven = Some(FirstRequest { pause_ns: chunk.time_ns - earlier.until_ns, ..first });
                }
                (Role::Client, _) => {}
                (Role::Server, Some(request)) if self.is_structured() => {
                    (self.trusted, calls.has_unread) = (true, request.pause_ns > DOUBTED_PAUSE_NS);
                    let part = Part { may_be_last_word: false, ..Part::plain(request.at, request.bytes) };
                    self.turns.request("TCP".into(), part, calls);
                    if let Some(call) = calls.open.back_mut().filter(|_| request.pause_ns > HANDOVER_NS_MIN) {
                        call.unproven |= Unproven::PAIRING;
                    }
                }
                (Role::Server, asked) => self.unread_turns = self.unread_turns.saturating_add(asked.is_some().into()),
            }
        }
        match role {
            // Which answer is whose cannot be told. A stream that is never answered is not worth a warning.
            Role::Server if self.overlapped && (self.trusted || self.is_structured()) => self.turns.give_up(calls),
            Role::Client if !self.trusted => self.turns.pass_request(bytes, calls),
            Role::Client => self.turns.request("TCP".into(), Part::plain(chunk.start(), bytes), calls),
            Role::Server => self
                .turns
                .response(Reply { began_ns: chunk.time_ns, bytes, quiet_ns: QUIET_NS, may_be_control: false }, calls),
        }
        // An unreadable connection's marks will stand for those.
        calls.has_unread &= !self.overlapped;
        calls.search(role, |scanner| scanner.text(chunk.bytes));
    }

    fn overlaps(&mut self, role: Role, chunk: &Chunk, begins_turn: bool) -> bool {
        let opening = chunk.bytes.first_chunk().copied().filter(|_| role == Role::Client);
        let earlier = self.opening.filter(|_| !begins_turn);
        let may_be_whole = role == Role::Client && chunk.wire_bytes() < FULL_PACKET_BYTES;
        self.opening = if begins_turn { opening } else { earlier }.filter(|_| may_be_whole);
        let alike = |(first, second): ([u8; _], [u8; _])| first.iter().zip(second).filter(|(a, b)| *a == b).count();
        earlier.zip(opening).map_or(0, alike) >= ALIKE_BYTES_MIN
    }

    fn sample(&mut self, bytes: &[u8]) {
        if self.sampled_bytes < 4096 {
            let sample = &bytes[..bytes.len().min(64)];
            self.sampled_bytes += sample.len() as u32;
            self.high_bytes += sample.iter().filter(|byte| !byte.is_ascii()).count() as u32;
        }
    }

    /// Half of all random bytes have their top bit set, and few in text or in binary headers.
    /// This asks for a shortfall of five standard deviations.
    fn is_structured(&self) -> bool {
        let shortfall = self.sampled_bytes.saturating_sub(2 * self.high_bytes);
        shortfall > 0 && shortfall * shortfall >= 25 * self.sampled_bytes
    }
}
