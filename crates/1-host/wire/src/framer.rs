//! Cuts one direction into a protocol's units. Only a unit's head is ever held; the rest is skipped by its length,
//! so a large body costs nothing and may even be missing from the capture.

use crate::calls::{Calls, QUIET_NS};
use crate::{Chunk, Position, Role};

const HEAD_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    NeedMore,
    /// The unit is this long, which may be more than is in view. Never zero.
    Unit(u64),
    Invalid,
}

/// The start of a unit, and whatever follows it.
pub(crate) struct Head<'a> {
    pub bytes: &'a [u8],
    /// No more will come into view.
    pub cut: bool,
    pub at: Position,
}

impl<'a> Head<'a> {
    /// As much of a unit of this length as is in view.
    pub fn up_to(&self, length: u64) -> &'a [u8] {
        &self.bytes[..length.min(self.bytes.len() as u64) as usize]
    }
}

pub(crate) trait Protocol: Send {
    /// Whether a packet's bytes look like the start of a message. `turned` says that the other end spoke last.
    fn resumes(&self, role: Role, bytes: &[u8], turned: bool) -> bool;

    fn head(&mut self, role: Role, head: &Head, calls: &mut Calls) -> Step;

    /// More of the unit, from a later packet than its head.
    fn body(&mut self, _role: Role, _bytes: &[u8], _calls: &mut Calls) {}

    /// The unit's last byte has passed.
    fn tail(&mut self, role: Role, calls: &mut Calls);

    /// The framing is lost until a packet resumes it.
    fn lose(&mut self, role: Role, packet_seen: bool, calls: &mut Calls);

    /// Whether its server speaks first.
    fn greets(&self) -> bool {
        false
    }

    /// Whether it makes no calls for the time being, because they overlap.
    fn is_passing_over(&self) -> bool {
        false
    }

    /// What it holds beyond a small fixed size.
    fn heap_bytes(&self) -> usize {
        0
    }
}

#[derive(Default)]
pub(crate) struct Framer {
    in_step: bool,
    /// What remains of the current unit.
    skip: u64,
    held: Vec<u8>,
    held_at: Position,
}

impl Framer {
    pub fn new(in_step: bool) -> Self {
        Framer { in_step, ..Framer::default() }
    }

    pub fn heap_bytes(&self) -> usize {
        self.held.capacity()
    }

    pub fn held_bytes(&self) -> u64 {
        self.held.len() as u64
    }

    /// When a message began whose head is still incomplete.
    pub fn held_since_ns(&self) -> Option<i64> {
        (!self.held.is_empty()).then_some(self.held_at.time_ns)
    }

    /// Returns the bytes that follow a handover.
    pub fn feed<'a>(
        &mut self,
        protocol: &mut dyn Protocol,
        role: Role,
        chunk: &Chunk<'a>,
        turned: bool,
        calls: &mut Calls,
    ) -> &'a [u8] {
        self.in_step = self.in_step || protocol.resumes(role, chunk.bytes, turned);
        if !self.in_step {
            pass_unframed(protocol, role, chunk, calls);
            return &[];
        }
        let mut rest = chunk.bytes;
        while calls.handover.is_none() && (!rest.is_empty() || (chunk.missing > 0 && !self.held.is_empty())) {
            if self.skip == 0 {
                let seq = chunk.seq.wrapping_add((chunk.bytes.len() - rest.len()) as u32);
                let head = Head { bytes: rest, cut: chunk.missing > 0, at: Position { seq, time_ns: chunk.time_ns } };
                match self.read_head(protocol, role, head, calls) {
                    Step::Unit(remaining) => self.skip = remaining,
                    Step::NeedMore => return &[],
                    Step::Invalid => {
                        calls.count_unparsed(rest.len() as u64 + u64::from(chunk.missing));
                        self.lose(protocol, role, chunk, calls);
                        return &[];
                    }
                }
            } else {
                protocol.body(role, &rest[..self.skip.min(rest.len() as u64) as usize], calls);
            }
            rest = &rest[self.pass(protocol, role, rest.len() as u64, calls) as usize..];
        }
        if calls.handover.is_some() {
            return rest;
        }
        let mut unread = rest.len() as u64 + u64::from(chunk.missing);
        if unread > 0 && self.skip > 0 {
            unread -= self.pass(protocol, role, unread, calls);
        }
        if unread > 0 {
            calls.count_unparsed(unread);
            self.lose(protocol, role, chunk, calls);
        }
        &[]
    }

    /// A unit's length comes back less the bytes that were held from earlier chunks.
    fn read_head(&mut self, protocol: &mut dyn Protocol, role: Role, head: Head, calls: &mut Calls) -> Step {
        let mut head: Head<'_> = head;
        let earlier = self.held.len();
        if earlier > 0 {
            self.held.extend_from_slice(&head.bytes[..head.bytes.len().min(HEAD_BYTES_MAX - earlier)]);
            head = Head { bytes: &self.held, at: self.held_at, ..head };
        }
        head.cut |= head.bytes.len() >= HEAD_BYTES_MAX;
        let step = match protocol.head(role, &head, calls) {
            Step::NeedMore if !head.cut => {
                if earlier == 0 {
                    self.held_at = head.at;
                    self.held = head.bytes.to_vec();
                }
                return Step::NeedMore;
            }
            Step::Unit(length) if length >= earlier.max(1) as u64 => Step::Unit(length - earlier as u64),
            _ => {
                calls.count_unparsed(earlier as u64);
                Step::Invalid
            }
        };
        self.held = Vec::new();
        step
    }

    /// Skips up to `available` bytes of the current unit, and says how many.
    fn pass(&mut self, protocol: &mut dyn Protocol, role: Role, available: u64, calls: &mut Calls) -> u64 {
        let passed = self.skip.min(available);
        self.skip -= passed;
        if self.skip == 0 {
            protocol.tail(role, calls);
        }
        passed
    }

    fn lose(&mut self, protocol: &mut dyn Protocol, role: Role, chunk: &Chunk, calls: &mut Calls) {
        *self = Framer::new(false);
        calls.may_be_shifted |= !chunk.seen;
        protocol.lose(role, chunk.seen, calls);
    }
}

fn pass_unframed(protocol: &mut dyn Protocol, role: Role, chunk: &Chunk, calls: &mut Calls) {
    calls.count_unparsed(chunk.wire_bytes());
    match calls.open.front_mut() {
        Some(call) if role == Role::Server && call.is_settling() => call.settle(chunk.time_ns, QUIET_NS),
        // A whole response may have been in a lost packet.
        _ if !chunk.seen => protocol.lose(role, false, calls),
        _ => {}
    }
}
