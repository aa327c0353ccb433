//! The sockets that events have shown, and which connection each is an end of.
//!
//! Translation changes a connection's addresses between its socket and the wire, but not its sequence numbers.

use reqpath_probe::{Action, Event};
use reqpath_records::Endpoint;
use reqpath_wire::Side;

use super::messages::Messages;
use crate::connection::Ends;
use crate::identity::Actor;
use crate::reassembly::is_foreign;
use crate::recent::Recent;

const SOCKETS_KEPT: usize = 28_000;
/// How far a socket's other direction may be from the packets', for a shared number to be no chance.
const IN_FLIGHT_BYTES_MAX: u32 = 1 << 20;

/// Its inode.
pub(crate) type SocketId = u32;

pub(super) struct Socket {
    /// Its own, then its peer's.
    pub ends: [Endpoint; 2],
    pub is_hidden: bool,
    /// Its connection, and its side of that.
    pub place: Option<(Ends, Side)>,
    /// Its SYN's number and time, until it is known to have connected or an attempt stands for it.
    pub dialling: Option<(u32, i64)>,
    /// An attempt stands for it, which no packet may ever end.
    pub has_attempt: bool,
    pub wrote_ns: Option<i64>,
    pub read_ns: Option<i64>,
    pub has_spliced: bool,
    /// The end of the bytes that were last copied as it read them.
    pub received_seq: Option<u32>,
    actor: Actor,
    /// The first byte that it was seen to have yet to write.
    first_seq: u32,
    first_start: Option<Start>,
    messages: Messages,
}

/// The number at which a socket began an action.
type Start = (u8, u32);

/// What the packets have shown of one end of a connection.
pub(crate) struct Sought {
    pub place: (Ends, Side),
    /// Its own, then its peer's.
    pub ends: [Endpoint; 2],
    pub syn_seq: Option<u32>,
    /// Where the latest run of bytes began that it sent, and that it was sent.
    pub turns: [Option<u32>; 2],
    /// The next byte that it sends, and that it is sent.
    pub next: [Option<u32>; 2],
}

#[derive(Default)]
pub(crate) struct Sockets {
    all: Recent<SocketId, Box<Socket>, SOCKETS_KEPT>,
    by_ends: Recent<[Endpoint; 2], SocketId, SOCKETS_KEPT>,
    /// Of those that had no connection then, with the number of their other direction.
    by_start: Recent<Start, (SocketId, u32), SOCKETS_KEPT>,
    /// Since the last replay, and since the one before, which may have stopped short of their last events.
    retired: [Vec<SocketId>; 2],
}

impl Sockets {
    /// The two ends of a connection that is redirected within a container have different ports. Both get those of the
    /// first event, which is the SYN's unless the connection is older than the agent.
    pub(super) fn agreed_ports(&self, event: &Event) -> Option<[u16; 2]> {
        (event.is_hidden && !event.is_unix).then_some(())?;
        if let Some(socket) = self.get(event.socket) {
            return socket.is_hidden.then(|| socket.ends.map(|end| end.port));
        }
        let &(writer, ack) = self.by_start.get((Action::Write as u8, event.seq))?;
        let [own, peer] = self.get(writer).filter(|writer| writer.is_hidden)?.ends;
        (event.action == Action::Read && ack == event.ack).then_some([peer.port, own.port])
    }

    pub(super) fn handle(&mut self, event: &Event) {
        let is_last = matches!(event.action, Action::Close | Action::Abandon);
        if is_last && self.all.get(event.socket).is_none() {
            return;
        }
        let socket = self.all.get_or_insert_with(event.socket, || {
            let ends = [0, 1].map(|end| Endpoint { octets: event.addresses[end], port: event.ports[end] });
            self.by_ends.insert(ends, event.socket);
            Box::new(Socket {
                ends,
                is_hidden: event.is_hidden,
                place: None,
                dialling: None,
                has_attempt: false,
                wrote_ns: None,
                read_ns: None,
                has_spliced: false,
                received_seq: None,
                actor: Actor::of(event),
                first_seq: if matches!(event.action, Action::Read | Action::End) { event.ack } else { event.seq },
                first_start: None,
                messages: Messages::default(),
            })
        });
        match event.action {
            // A socket may try again after a failure.
            Action::Connect => (socket.dialling, socket.place) = (Some((event.seq, event.time_ns)), None),
            Action::Write => socket.wrote_ns = Some(event.time_ns),
            Action::Read => socket.read_ns = Some(event.time_ns),
            Action::Splice => return socket.has_spliced = true,
            Action::Received => return socket.received_seq = Some(event.seq.wrapping_add(event.len)),
            _ => return,
        }
        if socket.place.is_none() {
            let start = (event.action as u8, event.seq);
            socket.first_start.get_or_insert(start);
            self.by_start.insert(start, (event.socket, event.ack));
        }
    }

    /// Finds the socket at one end of a connection, and ties it to that.
    pub fn join(&mut self, sought: &Sought) -> Option<(SocketId, Actor)> {
        let is_free = |id: &SocketId| self.all.get(*id).is_some_and(|socket| socket.place.is_none());
        let by_start = |action: Action, seq: Option<u32>, other: Option<u32>| {
            let &(id, ack) = self.by_start.get((action as u8, seq?))?;
            let is_near = |other: u32| (other.wrapping_sub(ack) as i32).unsigned_abs() < IN_FLIGHT_BYTES_MAX;
            other.is_none_or(is_near).then_some(id).filter(is_free)
        };
        // An earlier connection between the same ports has left its socket there until that is forgotten.
        let by_ends = || {
            let id = self.by_ends.get(sought.ends).copied().filter(is_free)?;
            let (first_seq, next) = (self.all.get(id)?.first_seq, sought.next[0]?);
            (!is_foreign(first_seq, Some(next)) && sought.turns != [None; 2]).then_some(id)
        };
        let id = by_start(Action::Connect, sought.syn_seq, None)
            .or_else(|| by_start(Action::Write, sought.turns[0], sought.next[1]))
            .or_else(|| by_start(Action::Read, sought.turns[1], sought.next[0]))
            .or_else(by_ends)?;
        let socket = self.all.get_mut(id)?;
        socket.place = Some(sought.place);
        socket.first_start.take().and_then(|start| self.by_start.remove(start));
        Some((id, socket.actor))
    }

    pub(super) fn get(&self, id: SocketId) -> Option<&Socket> {
        self.all.get(id).map(Box::as_ref)
    }

    pub(super) fn get_mut(&mut self, id: SocketId) -> Option<&mut Socket> {
        self.all.get_mut(id).map(Box::as_mut)
    }

    pub(super) fn peer_of(&self, socket: &Socket) -> Option<SocketId> {
        self.by_ends.get([socket.ends[1], socket.ends[0]]).copied()
    }

    pub fn messages(&mut self, id: SocketId) -> Option<&mut Messages> {
        self.all.get_mut(id).map(|socket| &mut socket.messages)
    }

    /// For a connection that is no longer tracked. Unless it has closed, it may be found again.
    pub fn release(&mut self, id: SocketId, is_closed: bool) {
        if is_closed {
            self.retired[0].push(id);
        } else if let Some(socket) = self.get_mut(id) {
            socket.place = None;
        }
    }

    pub(super) fn retire_unless_joined(&mut self, id: SocketId) {
        self.retired[0].extend(self.all.get(id).filter(|socket| socket.place.is_none()).map(|_| id));
    }

    pub(super) fn forget_retired(&mut self) {
        self.retired.swap(0, 1);
        for id in self.retired[0].drain(..) {
            if let Some(socket) = self.all.remove(id).filter(|socket| self.by_ends.get(socket.ends) == Some(&id)) {
                self.by_ends.remove(socket.ends);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ends_of_an_old_redirected_connection_agree_on_its_ports() {
        let mut sockets = Sockets::default();
        let write = Event { socket: 1, ports: [40_000, 80], seq: 7, ack: 90, is_hidden: true, ..Event::default() };
        sockets.handle(&write);
        let read = Event { action: Action::Read, socket: 2, ports: [15_001, 40_000], ..write };
        assert_eq!(sockets.agreed_ports(&read), Some([80, 40_000]));
        assert_eq!(sockets.agreed_ports(&Event { ack: 91, ..read }), None);
    }
}
