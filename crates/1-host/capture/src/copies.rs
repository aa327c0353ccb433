//! A host that translates addresses shows each packet of a connection several times, under other addresses but with
//! the same numbers. All those copies feed one connection, and each end's span has the addresses nearest to that end.

use std::collections::VecDeque;

use reqpath_wire::Side;

use crate::connection::Ends;
use crate::packet::Segment;

/// A packet's copies are microseconds apart, so only other cores' packets come between them.
const SIGHTINGS_MAX: usize = 256;
const ALIASES_MAX: usize = 8;

/// Whose a packet is.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    /// The connection's own, which are those of its first packet.
    pub ends: Ends,
    pub sender: Side,
}

/// Other addresses than the connection's own.
struct Alias {
    /// By side, and so not in order.
    ends: Ends,
    /// The side whose packets were first copied to it. `None` if packets bear it that show nowhere else, as on
    /// loopback, where requests have the server's real address and replies the one that was dialled.
    copied_from: Option<Side>,
}

/// Where a side's packets first show.
#[derive(Clone, Copy)]
struct Origin {
    alias: Option<u8>,
    is_outgoing: bool,
}

/// The addresses that one connection is seen under.
#[derive(Default)]
pub(crate) struct Copies {
    aliases: Vec<Alias>,
    /// By side.
    origins: [Option<Origin>; 2],
}

impl Copies {
    /// False if there is no room.
    pub fn add(&mut self, segment: &Segment, sender: Side, is_copy: bool) -> bool {
        let has_room = self.aliases.len() < ALIASES_MAX;
        if has_room {
            self.aliases.reserve_exact(1);
            self.aliases.push(Alias { ends: by_side(segment, sender), copied_from: is_copy.then_some(sender) });
        }
        has_room
    }

    /// Each by side.
    pub fn aliases(&self) -> impl ExactSizeIterator<Item = Ends> {
        self.aliases.iter().map(|alias| alias.ends)
    }

    /// Says whether the packet is as its sender sent it, or as its receiver gets it. Any other is halfway there, or a
    /// stray that a bridge has let through.
    pub fn see(&mut self, segment: &Segment, sender: Side) -> bool {
        let is_it = |alias: &Alias| alias.copied_from.is_some() && alias.ends == by_side(segment, sender);
        let alias = self.aliases.iter().position(is_it).map(|index| index as u8);
        let origin = *self.origins[sender as usize].get_or_insert(Origin { alias, is_outgoing: segment.is_outgoing });
        alias == origin.alias || alias == self.nearest(sender.other())
    }

    /// By side. `None` stands for the connection's own.
    pub fn view(&self, of: Side) -> Option<Ends> {
        self.nearest(of).map(|index| self.aliases[usize::from(index)].ends)
    }

    /// Its own packets show it, unless they are translated back before they are first seen.
    fn nearest(&self, to: Side) -> Option<u8> {
        let [own, other] = [to, to.other()].map(|side| self.origins[side as usize].map(|origin| origin.alias));
        let received = || self.aliases.iter().rposition(|alias| alias.copied_from == Some(to.other()));
        own.filter(|_| own != other).unwrap_or_else(|| received().map(|index| index as u8).or(own.flatten()))
    }

    pub fn has_heard(&self, side: Side) -> bool {
        self.origins[side as usize].is_some()
    }

    /// Whether its packets leave without having come in.
    pub fn begins_here(&self, side: Side) -> bool {
        self.origins[side as usize].is_some_and(|origin| origin.is_outgoing)
    }

    pub fn heap_bytes(&self) -> usize {
        self.aliases.len() * (size_of::<Alias>() + 2 * size_of::<(Ends, Place)>())
    }
}

fn by_side(segment: &Segment, sender: Side) -> Ends {
    if sender == Side::First { [segment.source, segment.destination] } else { [segment.destination, segment.source] }
}

/// Where a packet was seen.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub place: Place,
    pub interface: u32,
    is_outgoing: bool,
}

impl Sighting {
    pub fn new(segment: &Segment, place: Place) -> Self {
        Sighting { place, interface: segment.interface, is_outgoing: segment.is_outgoing }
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
    pub fn add(&mut self, segment: &Segment, place: Place) {
        if let Some(ack) = segment.ack.filter(|_| segment.syn || segment.wire_bytes() > 0) {
            self.0.truncate(SIGHTINGS_MAX - 1);
            self.0.push_front(((segment.seq, ack), Sighting::new(segment, place)));
        }
    }

    pub fn earlier_copy(&self, segment: &Segment) -> Option<Sighting> {
        let numbers = (segment.seq, segment.ack?);
        self.0.iter().find(|(seen, sighting)| *seen == numbers && sighting.is_elsewhere(segment)).map(|(_, it)| *it)
    }
}
