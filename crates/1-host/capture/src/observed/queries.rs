//! Ties DNS queries to the events of their sending, by their ports and times.

use std::collections::VecDeque;

use reqpath_probe::Event;
use reqpath_records::{SECOND_NS, Span};

use super::messages::Message;
use crate::identity::Actor;
use crate::recent::Recent;

const WAITING_MAX: usize = 256;
/// A port may be drawn again while its last socket's packets and events still wait.
const SOCKETS_MAX: usize = 4;

struct Asker {
    actor: Actor,
    socket: u32,
    asked_ns: i64,
    /// Those whose events are still to be replayed.
    queries: VecDeque<Message>,
}

#[derive(Default)]
pub(crate) struct Queries(Recent<u16, Vec<Asker>, 7000>);

impl Queries {
    pub(super) fn handle(&mut self, event: &Event) {
        let askers = self.0.get_or_insert_with(event.ports[0], || Vec::with_capacity(1));
        let queries = askers.pop_if(|asker| asker.socket == event.socket).map(|it| it.queries);
        let (actor, queries) = (Actor::of(event), queries.unwrap_or_default());
        askers.drain(..usize::from(askers.len() >= SOCKETS_MAX));
        askers.push(Asker { actor, socket: event.socket, asked_ns: event.time_ns, queries });
    }

    /// Events run ahead of packets, so one that is much older was of another socket.
    pub fn asker(&self, port: u16, time_ns: i64) -> Option<Actor> {
        let nearest = self.0.get(port)?.iter().min_by_key(|asker| asker.asked_ns.abs_diff(time_ns));
        nearest.filter(|asker| time_ns - asker.asked_ns < SECOND_NS / 10).map(|asker| asker.actor)
    }

    pub fn place(&mut self, query: &Span) {
        let askers = self.0.get_mut(query.local.port).into_iter().flatten();
        let nearest = askers.min_by_key(|asker| asker.asked_ns.abs_diff(query.start_ns));
        if let Some(asker) = nearest.filter(|asker| asker.queries.len() < WAITING_MAX) {
            asker.queries.push_back(Message::of(query));
        }
    }

    pub(super) fn pass(&mut self, event: &Event) -> Option<Message> {
        self.0.get_mut(event.ports[0])?.iter_mut().rfind(|asker| asker.socket == event.socket)?.queries.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_is_drawn_again_keeps_its_earlier_asker() {
        let mut queries = Queries::default();
        for pid in [1, 2] {
            queries.handle(&Event {
                pid,
                socket: pid,
                ports: [9, 53],
                time_ns: 1000 * i64::from(pid),
                ..Event::default()
            });
        }
        assert_eq!([990, 1990].map(|time_ns| queries.asker(9, time_ns).unwrap().pid), [1, 2]);
    }
}
