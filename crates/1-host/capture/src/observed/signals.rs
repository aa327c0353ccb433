//! What a socket did that no captured packet shows, in the order of time.
//!
//! A Unix socket or a container's loopback has no packets in view at all. Any other shows none while they wait in the
//! host, for a dead neighbour or behind earlier bytes. And a client that gives up may send nothing.

use std::collections::VecDeque;

use reqpath_probe::{Action, Event};
use reqpath_records::{Endpoint, MILLISECOND_NS};
use reqpath_wire::Side;

use super::sockets::{Socket, Sockets};
use crate::connection::{Ends, WAITED_NS_MIN};
use crate::packet::Segment;

/// By then a SYN that can leave has left, and a write has been reported that was read before it returned.
const PATIENCE_NS: i64 = 50 * MILLISECOND_NS;
const WAITING_BYTES_MAX: usize = 16 << 20;
/// How far back a payload's answer is sought, which may have been reported first.
const OVERTAKERS_MAX: usize = 64;

pub(crate) enum Signal {
    /// As its socket sent it, with that socket's place if it has one.
    Sent {
        segment: Segment<'static>,
        payload: Box<[u8]>,
        place: Option<(Ends, Side)>,
    },
    /// An attempt to connect has succeeded, at an unknown time.
    Connected(Ends),
    Abandoned(Ends, i64),
    /// This side waited, and then closed its socket with bytes still in it.
    Left(Ends, Side, i64),
}

#[derive(Default)]
pub(super) struct Signals {
    prompt: VecDeque<(Event, Box<[u8]>)>,
    prompt_bytes: usize,
    /// Those that matter only if nothing else comes within `PATIENCE_NS`.
    patient: VecDeque<Event>,
    ready: VecDeque<Signal>,
}

impl Signals {
    pub fn is_full(&self) -> bool {
        self.prompt_bytes >= WAITING_BYTES_MAX
    }

    pub fn handle(&mut self, event: &Event, payload: &[u8], sockets: &Sockets) {
        let Some(socket) = sockets.get(event.socket) else { return };
        match event.action {
            Action::Connect if !socket.is_hidden => return self.patient.push_back(*event),
            Action::Read if socket.is_hidden && sockets.peer_of(socket).is_none() => {
                return self.patient.push_back(*event);
            }
            Action::Read | Action::Write if !socket.has_attempt => return,
            Action::Connect => return,
            // Its reads come first.
            Action::End | Action::Close if socket.is_hidden && sockets.peer_of(socket).is_none() => {
                return self.patient.push_back(*event);
            }
            Action::Payload if socket.is_hidden && socket.read_ns.is_some() && sockets.peer_of(socket).is_none() => {
                let reads = Vec::from_iter(self.patient.iter().copied().filter(|read| read.socket == event.socket));
                self.patient.retain(|read| read.socket != event.socket);
                reads.iter().for_each(|read| self.insert(read, &[]));
            }
            _ => {}
        }
        self.insert(event, payload);
    }

    /// A write is reported as it returns, and by then another core may have read it and answered.
    fn insert(&mut self, event: &Event, payload: &[u8]) {
        let answers = |later: &Event| {
            later.ports == [event.ports[1], event.ports[0]]
                && later.addresses[0] == event.addresses[1]
                && later.action != Action::End
                && later.ack.wrapping_sub(event.seq) as i32 > 0
        };
        let looks = if event.action == Action::Payload { OVERTAKERS_MAX } else { 0 };
        let index =
            (self.prompt.len().saturating_sub(looks)..self.prompt.len()).find(|&at| answers(&self.prompt[at].0));
        let time_ns = index.map_or(event.time_ns, |at| self.prompt[at].0.time_ns.min(event.time_ns));
        self.prompt_bytes += size_of::<Event>() + payload.len();
        self.prompt.insert(index.unwrap_or(self.prompt.len()), (Event { time_ns, ..*event }, payload.into()));
    }

    pub fn undecided_since_ns(&self, sockets: &Sockets) -> Option<i64> {
        let matters = |event: &&Event| event.is_hidden || sockets.get(event.socket).is_some_and(is_unseen_attempt);
        self.patient.iter().find(matters).map(|event| event.time_ns)
    }

    pub fn next(&mut self, now_ns: i64, sockets: &mut Sockets) -> Option<Signal> {
        while self.ready.is_empty() {
            if let Some((event, payload)) = self.prompt.pop_front_if(|(event, _)| event.time_ns <= now_ns) {
                self.prompt_bytes -= size_of::<Event>() + payload.len();
                self.interpret(&event, payload, sockets);
            } else {
                let event = self.patient.pop_front_if(|event| event.time_ns <= now_ns - PATIENCE_NS)?;
                self.interpret(&event, Box::default(), sockets);
            }
        }
        self.ready.pop_front()
    }

    fn interpret(&mut self, event: &Event, payload: Box<[u8]>, sockets: &mut Sockets) -> Option<()> {
        match sockets.get(event.socket)?.is_hidden {
            true => self.interpret_hidden(event, payload, sockets),
            false => self.interpret_visible(event, payload, sockets.get_mut(event.socket)?),
        }
    }

    fn interpret_visible(&mut self, event: &Event, payload: Box<[u8]>, socket: &mut Socket) -> Option<()> {
        if matches!(event.action, Action::Connect | Action::Abandon) && is_unseen_attempt(socket) {
            let (seq, time_ns) = socket.dialling?;
            self.send(Segment { syn: true, ..Segment::of_socket(socket.ends, seq, time_ns) });
            socket.has_attempt = true;
        }
        socket.dialling = None;
        let [own, peer] = socket.ends;
        let ends = socket.place.map(|(ends, _)| ends).or(socket.has_attempt.then(|| [own.min(peer), own.max(peer)]));
        match event.action {
            Action::Connect => return None,
            Action::Abandon => self.ready.push_back(Signal::Abandoned(ends?, event.time_ns)),
            _ if socket.has_attempt => self.ready.push_back(Signal::Connected(ends?)),
            _ => {}
        }
        socket.has_attempt = false;
        if event.action == Action::Payload && socket.read_ns < Some(event.time_ns) {
            let segment = data(socket.ends, event, &payload);
            self.ready.push_back(Signal::Sent { segment, payload, place: socket.place });
        } else if event.action == Action::Close && event.len > 0 && event.time_ns - socket.wrote_ns? >= WAITED_NS_MIN {
            self.ready.push_back(Signal::Left(ends?, socket.place?.1, event.time_ns));
        }
        Some(())
    }

    fn interpret_hidden(&mut self, event: &Event, payload: Box<[u8]>, sockets: &mut Sockets) -> Option<()> {
        let peer = sockets.peer_of(sockets.get(event.socket)?);
        let ends = sockets.get(event.socket)?.ends;
        let [from_it, from_peer] =
            [ends, [ends[1], ends[0]]].map(|ends| Segment::of_socket(ends, event.seq, event.time_ns));
        match event.action {
            Action::Payload => {
                // The server's first number shows only now, so the handshake has waited for the first bytes.
                let sides =
                    [(Some(event.socket), from_it, from_peer, event.ack), (peer, from_peer, from_it, event.seq)];
                for (id, from_client, from_server, first_seq) in sides {
                    if let Some((seq, _)) = id.and_then(|id| sockets.get_mut(id)?.dialling.take()) {
                        self.send(Segment { syn: true, seq, ..from_client });
                        let (seq, ack) = (first_seq.wrapping_sub(1), Some(seq.wrapping_add(1)));
                        self.send(Segment { syn: true, seq, ack, ..from_server });
                    }
                }
                self.ready.push_back(Signal::Sent { segment: data(ends, event, &payload), payload, place: None });
            }
            // Its peer is not watched, so only the size of its bytes is known.
            Action::Read if peer.is_none() => self.send(data([ends[1], ends[0]], event, &[])),
            Action::End => self.send(Segment { fin: true, ..from_peer }),
            Action::Close => self.send(Segment { fin: true, ..from_it }),
            Action::Abandon => {
                let (seq, time_ns) = sockets.get_mut(event.socket)?.dialling.take()?;
                self.send(Segment { syn: true, seq, time_ns, ..from_it });
                self.send(Segment { reset: true, seq: 0, ack: Some(seq.wrapping_add(1)), ..from_peer });
            }
            _ => {}
        }
        Some(())
    }

    fn send(&mut self, segment: Segment<'static>) {
        self.ready.push_back(Signal::Sent { segment, payload: Box::default(), place: None });
    }
}

fn is_unseen_attempt(socket: &Socket) -> bool {
    socket.dialling.is_some() && socket.place.is_none() && socket.wrote_ns.or(socket.read_ns).is_none()
}

/// Its payload is still to be put in.
fn data(ends: [Endpoint; 2], event: &Event, payload: &[u8]) -> Segment<'static> {
    let missing = event.len.saturating_sub(payload.len() as u32);
    Segment { ack: Some(event.ack), missing, ..Segment::of_socket(ends, event.seq, event.time_ns) }
}
