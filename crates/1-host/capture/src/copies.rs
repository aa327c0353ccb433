//! A host that translates addresses shows each packet of a connection several times, under other addresses but with
//! the same numbers. Each pair of addresses is a connection of its own, and one of those speaks for each end.

use std::collections::VecDeque;

use reqpath_wire::Side;

use crate::connection::Ends;
use crate::packet::Segment;

/// A packet's copies are microseconds apart, so only other cores' packets come between them.
const SIGHTINGS_MAX: usize = 256;

/// Where a packet was seen.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub ends: Ends,
    pub sender: Side,
    pub interface: u32,
    is_outgoing: bool,
}

impl Sighting {
    pub fn new(segment: &Segment, ends: Ends, sender: Side) -> Self {
        Sighting { ends, sender, interface: segment.interface, is_outgoing: segment.is_outgoing }
    }

    /// A container that calls itself through its host has both copies on one interface.
    pub fn is_elsewhere(&self, segment: &Segment) -> bool {
        (self.interface, self.is_outgoing) != (segment.interface, segment.is_outgoing)
    }
}

/// The latest packets, by their sequence and acknowledgement numbers.
#[derive(Default)]
pub(crate) struct Sightings(VecDeque<((u32, u32), Sighting)>);

impl Sightings {
    pub fn add(&mut self, segment: &Segment, sighting: Sighting) {
        if let Some(ack) = segment.ack.filter(|_| segment.syn || segment.wire_bytes() > 0) {
            self.0.truncate(SIGHTINGS_MAX - 1);
            self.0.push_front(((segment.seq, ack), sighting));
        }
    }

    pub fn earlier_copy(&self, segment: &Segment) -> Option<Sighting> {
        let numbers = (segment.seq, segment.ack?);
        self.0.iter().find(|(seen, sighting)| *seen == numbers && sighting.is_elsewhere(segment)).map(|(_, it)| *it)
    }
}
