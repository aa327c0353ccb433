//! Ties DNS queries to the events of their sending, by their ports and times.

use std::collections::VecDeque;

use reqpath_probe::Event;
use reqpath_records::{SECOND_NS, Span};

use super::messages::Message;
use crate::identity::Actor;
use crate::recent::Recent;

const WAITING_MAX: usize = 256;

struct Asker {
    actor: Actor,
    socket: u32,
    asked_ns: i64,
    /// Those whose events are still to be replayed.
    queries: VecDeque<Message>,
}

#[derive(Default)]
pub(crate) struct Queries(Recent<u16, Asker, 7000>);

impl Queries {
    pub(super) fn handle(&mut self, event: &Event) {
        let queries = self.0.remove(event.ports[0]).filter(|asker| asker.socket == event.socket).map(|it| it.queries);
        let (actor, queries) = (Actor { pid: event.pid, network: event.network }, queries.unwrap_or_default());
        self.0.insert(event.ports[0], Asker { actor, socket: event.socket, asked_ns: event.time_ns, queries });
    }

    /// Events run ahead of packets, so one that is much older was of another socket.
    pub fn asker(&self, port: u16, time_ns: i64) -> Option<Actor> {
        self.0.get(port).filter(|asker| time_ns - asker.asked_ns < SECOND_NS / 10).map(|asker| asker.actor)
    }

    pub fn place(&mut self, query: &Span) {
        if let Some(asker) = self.0.get_mut(query.local.port).filter(|asker| asker.queries.len() < WAITING_MAX) {
            asker.queries.push_back(Message::of(query, 0));
        }
    }

    pub(super) fn pass(&mut self, event: &Event) -> Option<Message> {
        self.0.get_mut(event.ports[0]).filter(|asker| asker.socket == event.socket)?.queries.pop_front()
    }
}
