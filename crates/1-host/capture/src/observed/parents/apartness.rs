//! Whether the tasks that stem from an answered request keep out of later ones.
//!
//! A connection's first request is no test of that. In TLS it is often read with the end of the handshake. The connection's
//! own task is then made right after it, passes for that request's, and goes on to serve its *successors* on the connection.

use reqpath_probe::Event;
use reqpath_records::SpanId;

use super::budget::Recent;
use super::ledger::Work;
use super::proof::Credit;
use super::{KEPT, LINGERING_KEPT, Message};

/// The task that writes a response.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Writer {
    /// It was made for that request.
    Own,
    /// It stems from an answered one.
    Outlived,
    Other,
    Unknown,
}

#[derive(Default)]
pub(super) struct Apartness {
    of_all: Credit,
    /// That successors get tasks of their own.
    of_successors: Credit,
    /// By socket.
    first_requests: Recent<u32, SpanId, KEPT>,
    /// Those of them that have a successor.
    succeeded: Recent<SpanId, (), LINGERING_KEPT>,
}

impl Apartness {
    pub fn on_trust() -> Self {
        Apartness { of_all: Credit::TRUST, ..Apartness::default() }
    }

    pub fn read(&mut self, event: &Event, request: &Message) {
        let first = *self.first_requests.get_or_insert_with(event.socket, || request.id);
        if first != request.id {
            self.succeeded.insert(first, ());
        }
    }

    pub fn respond(&mut self, event: &Event, response: &Message, writer: Writer) {
        if writer != Writer::Unknown {
            self.of_all.record(writer != Writer::Outlived);
        }
        if self.first_requests.get(event.socket).is_some_and(|&first| first != response.id) {
            self.of_successors.record(writer == Writer::Own);
        }
    }

    /// `None` if too few successors have been answered to tell.
    pub fn holds_for(&self, work: &Work) -> Option<bool> {
        if !self.of_all.holds() || self.succeeded.get(work.first).is_none() || self.of_successors.holds() {
            return Some(self.of_all.holds());
        }
        (self.of_successors < Credit::default()).then_some(false)
    }
}
