//! Finds a segment's connection: by its addresses or, where a host has translated those, by its sequence numbers.

use reqpath_wire::Side;

use super::Tracker;
use crate::closed::Numbers;
use crate::connection::{Connection, ends_and_sender};
use crate::copies::{Place, Sighting};
use crate::identity::Identity;
use crate::packet::Segment;

const FIRST_PACKETS_MAX: usize = 16_384;

impl<I: Identity> Tracker<I> {
    /// Opens one if the segment can begin one.
    pub(super) fn locate(&mut self, segment: &Segment) -> Option<Place> {
        let (ends, sender) = ends_and_sender(segment);
        let fits = |place: &Place| self.connections[&place.ends].numbers().fit(segment, place.sender);
        let known = self.place_of(segment).filter(fits);
        if known.is_some_and(|known| known.ends == ends) {
            return known;
        }
        if let Some(place) = self.answered_attempt(segment).filter(|it| known.is_none_or(|known| known.ends != it.ends))
        {
            return self.add_alias(segment, place, false);
        }
        let may_begin = || {
            (segment.syn || (segment.wire_bytes() > 0 && !segment.reset))
                && !self.closed.holds(ends, segment, sender)
                && !(segment.opens() && self.has_ended_attempt(segment))
        };
        if known.is_some() || !may_begin() {
            return known;
        }
        match (self.original(segment).filter(fits), self.answered_request(segment)) {
            (Some(place), _) => self.add_alias(segment, place, true),
            (None, Some(place)) => self.add_alias(segment, place, false),
            (None, None) => Some(self.open(segment)),
        }
    }

    /// By its addresses alone.
    pub(super) fn place_of(&self, segment: &Segment) -> Option<Place> {
        let (ends, sender) = ends_and_sender(segment);
        if self.connections.contains_key(&ends) {
            return Some(Place { ends, sender });
        }
        let &of_first = self.aliases.get(&ends)?;
        Some(if sender == Side::First { of_first } else { Place { sender: of_first.sender.other(), ..of_first } })
    }

    /// Where the same packet has shown under other addresses.
    fn original(&self, segment: &Segment) -> Option<Place> {
        let sighting = match segment.opens() {
            true => self.first_packets.get(&(true, segment.seq)).copied().filter(|it| it.is_elsewhere(segment)),
            false => self.sightings.earlier_copy(segment),
        };
        Some(sighting?.place).filter(|place| self.connections.contains_key(&place.ends))
    }

    fn answered_attempt(&self, answer: &Segment) -> Option<Place> {
        let ack = answer.ack.filter(|_| answer.syn || answer.reset)?;
        self.answered(answer, (true, ack.wrapping_sub(1)), |connection, _| connection.awaits(ack))
    }

    /// On a connection that was joined midway, and whose other side has not shown.
    fn answered_request(&self, answer: &Segment) -> Option<Place> {
        self.answered(answer, (false, answer.seq), |connection, asker| {
            !connection.copies.has_heard(asker.other()) && connection.numbers().next[asker as usize] == answer.ack
        })
    }

    fn answered(&self, answer: &Segment, key: (bool, u32), fits: impl Fn(&Connection, Side) -> bool) -> Option<Place> {
        let Place { ends, sender } = self.first_packets.get(&key).filter(|it| it.interface == answer.interface)?.place;
        fits(self.connections.get(&ends)?, sender).then_some(Place { ends, sender: sender.other() })
    }

    fn add_alias(&mut self, segment: &Segment, place: Place, is_copy: bool) -> Option<Place> {
        let (ends, sender) = ends_and_sender(segment);
        self.make_way(segment);
        let connection = self.connections.get_mut(&place.ends)?;
        self.load.remove(connection);
        let is_added = connection.copies.add(segment, place.sender, is_copy);
        connection.forget_owners();
        self.load.add(connection);
        let of_first = if sender == Side::First { place.sender } else { place.sender.other() };
        is_added.then(|| self.aliases.insert(ends, Place { sender: of_first, ..place })).and(Some(place))
    }

    pub(super) fn open(&mut self, first: &Segment) -> Place {
        let (ends, sender) = ends_and_sender(first);
        self.make_way(first);
        if self.first_packets.len() >= FIRST_PACKETS_MAX {
            self.first_packets.clear();
        }
        let key = (first.opens(), first.ack.unwrap_or(first.seq));
        self.first_packets.insert(key, Sighting::new(first, Place { ends, sender }));
        let connection = Box::new(Connection::new(first, &mut self.identity));
        self.load.add(&connection);
        self.connections.insert(ends, connection);
        Place { ends, sender }
    }

    /// Ends the earlier connection that had the segment's addresses.
    fn make_way(&mut self, segment: &Segment) {
        let Some(Place { ends, .. }) = self.place_of(segment) else { return };
        if segment.opens() && !self.connections[&ends].has_opened() {
            self.update(ends, |connection, _, harvest| connection.supersede(&mut harvest.findings));
        }
        self.remove(ends);
    }

    /// Late packets of one that has closed must begin no other, under any of its addresses.
    pub(super) fn forget_addresses(&mut self, connection: &Connection) {
        for mut ends in connection.copies.aliases().chain([connection.ends]) {
            let Numbers { syn_seq, mut next } = connection.numbers();
            if ends[0] > ends[1] {
                ends.reverse();
                next.reverse();
            }
            self.aliases.remove(&ends);
            if connection.is_closed() {
                self.closed.add(ends, Numbers { syn_seq, next });
            }
        }
    }
}
