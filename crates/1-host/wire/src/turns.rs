//! Calls from the turns alone: the client speaks, then the server, until the client speaks again or all is quiet.

use reqpath_records::Name;

use crate::calls::{Calls, Handover, QUIET_NS};
use crate::{Chunk, Position, Role};

/// Ends that take turns never talk over each other, but a TLS session ticket or a goodbye may cross a request.
const CROSSINGS_MAX: u8 = 3;

/// How much of two messages' beginnings is compared, and how much must agree for both to be requests. Headers differ
/// in a length and an id, while the parts of one request, such as FastCGI's records, agree in half at most.
const OPENING_BYTES: usize = 12;
const ALIKE_BYTES_MIN: usize = 8;
/// What follows a packet of this size is likely to be more of the same message.
pub(crate) const FULL_PACKET_BYTES: u64 = 1200;
/// The longest last word of PostgreSQL, MySQL, memcached, SMTP, MQTT, LDAP and WebSocket.
pub(crate) const LAST_WORD_BYTES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Turns {
    crossings: u8,
    is_counted: bool,
}

impl Turns {
    pub fn request(&mut self, method: Name, at: Position, bytes: u64, may_be_last_word: bool, calls: &mut Calls) {
        if calls.open.front().is_none_or(|call| call.is_settling()) {
            self.crossings = self.crossings.saturating_add(calls.crossed.into());
            if self.crossings >= CROSSINGS_MAX {
                return self.give_up(calls);
            }
            calls.begin(method, at).opaque = true;
        }
        calls.add_bytes(Role::Client, bytes);
        calls.open.back_mut().into_iter().for_each(|call| call.is_no_last_word |= !may_be_last_word);
    }

    /// Notes a sign that a second request was sent before the first was answered.
    pub fn note_overlap(&mut self) {
        self.crossings = self.crossings.saturating_add(1);
    }

    pub fn response(&mut self, bytes: u64, quiet_ns: i64, calls: &mut Calls) {
        let Some(call) = calls.open.front_mut() else { return calls.count_unparsed(bytes) };
        call.add_bytes(Role::Server, bytes);
        call.settle(calls.now_ns, quiet_ns);
    }

    /// Forgets the open calls, which overlap. One that a report has listed stays.
    pub fn take_back(&mut self, calls: &mut Calls) {
        match calls.probation.take() {
            Some(_) => calls.open.clear(),
            None => calls.take_back(|_| true),
        }
        calls.findings.losses.multiplexed_connections += u64::from(!std::mem::replace(&mut self.is_counted, true));
    }

    pub fn give_up(&mut self, calls: &mut Calls) {
        self.take_back(calls);
        calls.handover = Some(Handover::GiveUp);
    }
}

/// Traffic that no parser knows. It gives calls only once it has been answered and is plainly not noise.
#[derive(Default)]
pub(crate) struct UnknownProtocol {
    sampled_bytes: u32,
    high_bytes: u32,
    trusted: bool,
    /// A second request was sent before the first was answered.
    overlapped: bool,
    /// A request that awaits that proof, and its size.
    unproven: Option<(Position, u64)>,
    /// How the request that awaits its answer began, unless its last packet was full.
    opening: Option<[u8; OPENING_BYTES]>,
    turns: Turns,
}

impl UnknownProtocol {
    pub fn undecided_since_ns(&self) -> Option<i64> {
        self.unproven.map(|(at, _)| at.time_ns)
    }

    pub fn feed(&mut self, role: Role, chunk: &Chunk, begins_turn: bool, calls: &mut Calls) {
        let bytes = chunk.wire_bytes();
        if !self.trusted {
            self.sample(chunk.bytes);
        }
        if self.overlaps(role, chunk, begins_turn) {
            self.unproven = None;
            self.overlapped = true;
        }
        if !self.trusted {
            match (role, self.unproven.take()) {
                (Role::Client, _) if begins_turn => self.unproven = Some((chunk.start(), bytes)),
                (Role::Client, unproven) => self.unproven = unproven.map(|(at, earlier)| (at, earlier + bytes)),
                (Role::Server, Some((at, asked))) if self.is_structured() => {
                    self.trusted = true;
                    self.turns.request("TCP".into(), at, asked, false, calls);
                }
                (Role::Server, _) => {}
            }
        }
        match role {
            // Which answer is whose cannot be told. A stream that is never answered is not worth a warning.
            Role::Server if self.overlapped && (self.trusted || self.is_structured()) => self.turns.give_up(calls),
            _ if !self.trusted => calls.count_unparsed(bytes),
            Role::Client => {
                self.turns.request("TCP".into(), chunk.start(), bytes, bytes <= LAST_WORD_BYTES_MAX as u64, calls);
            }
            Role::Server => self.turns.response(bytes, QUIET_NS, calls),
        }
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
