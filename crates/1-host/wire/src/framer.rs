//! Cuts one direction into a protocol's units. Only a unit's head is ever held; the rest is skipped by its length,
//! so a large body costs nothing and may even be missing from the capture.

use crate::calls::{Calls, QUIET_NS};
use crate::parser::{Head, Parser, Step};
use crate::{Chunk, Position, Role};

const HEAD_BYTES_MAX: usize = 64 << 10;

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

    pub fn is_in_step(&self) -> bool {
        self.in_step
    }

    pub fn is_between_units(&self) -> bool {
        self.in_step && self.skip == 0 && self.held.is_empty()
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
        parser: &mut dyn Parser,
        role: Role,
        chunk: &Chunk<'a>,
        turned: bool,
        calls: &mut Calls,
    ) -> &'a [u8] {
        self.in_step = self.in_step || parser.resumes(role, chunk.bytes, turned);
        if !self.in_step {
            pass_unframed(parser, role, chunk, calls);
            return &[];
        }
        let mut rest = chunk.bytes;
        while calls.handover.is_none() && (!rest.is_empty() || (chunk.missing > 0 && !self.held.is_empty())) {
            if self.skip == 0 {
                let seq = chunk.seq.wrapping_add((chunk.bytes.len() - rest.len()) as u32);
                let head = Head { bytes: rest, cut: chunk.missing > 0, at: Position { seq, time_ns: chunk.time_ns } };
                match self.read_head(parser, role, head, calls) {
                    Step::Unit(remaining) => self.skip = remaining,
                    Step::NeedMore => return &[],
                    Step::Handover => return rest,
                    Step::Invalid => {
                        calls.count_unparsed(rest.len() as u64 + u64::from(chunk.missing));
                        self.lose(parser, role, chunk, calls);
                        return &[];
                    }
                }
            } else {
                parser.body(role, &rest[..self.skip.min(rest.len() as u64) as usize], calls);
            }
            rest = &rest[self.pass(parser, role, rest.len() as u64, calls) as usize..];
        }
        if calls.handover.is_some() {
            return rest;
        }
        let mut unread = rest.len() as u64 + u64::from(chunk.missing);
        if unread > 0 && self.skip > 0 {
            parser.miss(role, calls);
            unread -= self.pass(parser, role, unread, calls);
        }
        if unread > 0 {
            calls.count_unparsed(unread);
            self.lose(parser, role, chunk, calls);
        }
        &[]
    }

    /// A unit's length comes back less the bytes that were held from earlier chunks.
    fn read_head(&mut self, parser: &mut dyn Parser, role: Role, head: Head, calls: &mut Calls) -> Step {
        let mut head: Head<'_> = head;
        let earlier = self.held.len();
        if earlier > 0 {
            self.held.extend_from_slice(&head.bytes[..head.bytes.len().min(HEAD_BYTES_MAX - earlier)]);
            head = Head { bytes: &self.held, at: self.held_at, ..head };
        }
        head.cut |= head.bytes.len() >= HEAD_BYTES_MAX;
        let step = match parser.head(role, &head, calls) {
            Step::NeedMore if !head.cut => {
                if earlier == 0 {
                    self.held_at = head.at;
                    self.held = head.bytes.to_vec();
                }
                return Step::NeedMore;
            }
            // The parser looked ahead, so what is held beyond the unit is read again.
            Step::Unit(length @ 1..) if length < earlier as u64 => {
                self.held.truncate(earlier);
                self.held.drain(..length as usize);
                self.held_at.seq = self.held_at.seq.wrapping_add(length as u32);
                return Step::Unit(0);
            }
            Step::Handover => Step::Handover,
            Step::Unit(length @ 1..) => Step::Unit(length - earlier as u64),
            _ => {
                calls.count_unparsed(earlier as u64);
                Step::Invalid
            }
        };
        self.held = Vec::new();
        step
    }

    /// Skips up to `available` bytes of the current unit, and says how many.
    fn pass(&mut self, parser: &mut dyn Parser, role: Role, available: u64, calls: &mut Calls) -> u64 {
        let passed = self.skip.min(available);
        self.skip -= passed;
        if self.skip == 0 {
            parser.tail(role, calls);
        }
        passed
    }

    fn lose(&mut self, parser: &mut dyn Parser, role: Role, chunk: &Chunk, calls: &mut Calls) {
        *self = Framer::new(false);
        // Whole messages may be in the rest of a long write, as in a lost packet. A snap length cuts too often to assume so.
        calls.may_be_shifted |= chunk.is_blank() || (chunk.is_copy && chunk.missing > 0);
        parser.lose(role, !chunk.is_blank(), calls);
    }
}

fn pass_unframed(parser: &mut dyn Parser, role: Role, chunk: &Chunk, calls: &mut Calls) {
    calls.count_unparsed(chunk.wire_bytes());
    match calls.open.front_mut() {
        Some(call) if role == Role::Server && call.is_settling() => call.settle(chunk.time_ns, QUIET_NS),
        // A whole response may have been in a lost packet.
        _ if chunk.is_blank() => parser.lose(role, false, calls),
        _ => {}
    }
}
