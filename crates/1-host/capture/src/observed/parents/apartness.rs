//! Whether the tasks that stem from an answered request keep out of later ones.
//!
//! A connection's first request is no test of that. In TLS it is often read with the end of the handshake. The connection's
//! own task is then made right after it, passes for that request's, and goes on to serve the connection's next requests.

use reqpath_probe::Event;
use reqpath_records::SpanId;

use super::proof::Credit;
use super::{KEPT, LINGERING_KEPT, Message};
use crate::recent::Recent;

/// The task that writes a response.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Writer {
    /// It was made for that request.
    Own,
    /// It stems from an answered one.
    Outlived,
    Other,
}

#[derive(Default)]
pub(super) struct Apartness {
    of_all: Credit,
    /// That successors get tasks of their own, once one has been answered.
    of_successors: Option<Credit>,
    /// By socket, the last request that was read.
    latest: Recent<u32, SpanId, KEPT>,
    /// The open requests that follow another on their connection, and are not known to have a task of their own.
    successors: Recent<SpanId, (), LINGERING_KEPT>,
}

impl Apartness {
    pub fn on_trust() -> Self {
        Apartness { of_all: Credit::TRUST, ..Apartness::default() }
    }

    pub fn read(&mut self, event: &Event, request: &Message) {
        if self.latest.get(event.socket).is_some_and(|&before| before != request.id) {
            self.successors.insert(request.id, ());
        }
        self.latest.insert(event.socket, request.id);
    }

    pub fn note_own_task(&mut self, request: SpanId) {
        self.successors.remove(request);
    }

    /// `writer` is `None` if nothing is known of that task.
    pub fn respond(&mut self, response: &Message, writer: Option<Writer>) {
        let is_successor = self.successors.remove(response.id).is_some();
        let Some(writer) = writer else { return };
        self.of_all.record(writer != Writer::Outlived);
        if is_successor {
            self.of_successors.get_or_insert(Credit::TRUST).record(writer == Writer::Own);
        }
    }

    /// `None` while the first successors are open.
    pub fn holds(&self) -> Option<bool> {
        match self.of_all.holds() {
            true if !self.successors.is_empty() => self.of_successors.map(Credit::holds),
            holds => Some(holds),
        }
    }
}
