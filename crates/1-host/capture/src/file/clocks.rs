//! Takes a clock's steps back out of a file's times.
//!
//! Time also falls back where `mergecap -a` has joined two recordings, with no other sign. So a fall is a step only if a
//! connection's next bytes after it are dated before its last ones.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use reqpath_records::MILLISECOND_NS;

use super::packets::Recorded;

/// One interface's packets are never this far out of order within one recording.
const CLOCK_STEP_NS: i64 = 50 * MILLISECOND_NS;

/// A section and an interface, since a file may hold each one's packets in runs.
type Source = (u32, u32);

/// The packets of a source since its time last fell.
#[derive(Clone, Copy, Default)]
struct Stretch {
    first_packet: u64,
    fell_from_ns: i64,
    latest_ns: i64,
}

impl Stretch {
    fn follow(&mut self, packet: &Recorded) {
        if self.latest_ns - packet.time_ns > CLOCK_STEP_NS {
            *self = Stretch { first_packet: packet.number, fell_from_ns: self.latest_ns, latest_ns: packet.time_ns };
        }
        self.latest_ns = self.latest_ns.max(packet.time_ns);
    }
}

#[derive(Default)]
pub(super) struct StepSearch {
    stretches: HashMap<Source, Stretch>,
    /// By a connection's hash, the number and time of the packet that last moved it, and its sequence numbers' sum.
    connections: HashMap<u64, (u64, i64, u32)>,
    /// The number of the first packet after each.
    pub steps: BTreeSet<u64>,
}

impl StepSearch {
    pub fn see(&mut self, packet: &Recorded) {
        let source = (packet.section, packet.interface);
        let stretch = self.stretches.entry(source).or_default();
        stretch.follow(packet);
        let view = packet.view();
        let Some((ack, segment)) = view.segment().ok().and_then(|it| Some((it.ack?, it))) else { return };
        let hash = |end| FixedState::default().hash_one((source, end));
        let bytes = segment.wire_bytes() + u32::from(segment.syn || segment.fin);
        let position = segment.seq.wrapping_add(bytes).wrapping_add(ack);
        let connection = hash(segment.source).wrapping_add(hash(segment.destination));
        let moved = (packet.number, packet.time_ns, position);
        let last = self.connections.entry(connection).or_insert(moved);
        if last.2 == position {
            return;
        }
        let (number, time_ns, earlier) = std::mem::replace(last, moved);
        let goes_on = position.wrapping_sub(earlier) <= bytes && !segment.syn;
        if goes_on && number < stretch.first_packet && packet.time_ns < time_ns {
            self.steps.insert(stretch.first_packet);
        }
    }
}

#[derive(Default)]
pub(super) struct Clocks(HashMap<Source, (Stretch, i64)>);

impl Clocks {
    /// Also gives the latest time on its interface, by which a sort keeps each interface's own order.
    pub fn correct(&mut self, packet: &mut Recorded, steps: &BTreeSet<u64>) -> i64 {
        let (stretch, stepped_ns) = self.0.entry((packet.section, packet.interface)).or_default();
        stretch.follow(packet);
        if steps.contains(&packet.number) {
            *stepped_ns += stretch.fell_from_ns - packet.time_ns;
        }
        packet.time_ns += *stepped_ns;
        stretch.latest_ns + *stepped_ns
    }
}
