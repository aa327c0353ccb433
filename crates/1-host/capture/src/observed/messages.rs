//! Which requests and responses a read or a write held, by their sequence numbers, and what that tells of their spans.

use std::collections::VecDeque;

use reqpath_probe::{Action, Event, Runtime};
use reqpath_records::{Chance, Exchange, Instance, Kin, Kind, Name, Rule, Span, SpanId};
use reqpath_wire::Call;

use super::parents::{Act, Link};
use crate::recent::Recent;

/// Of one socket, between two batches. More are a bulk pipeline, or its events do not come.
const MESSAGES_MAX: usize = 4096;
const NOTES_KEPT: usize = 57_000;
/// Below this a span says in a word that it is unproven, which is stored, and which older nodes go by.
const PROVEN_MIN: Chance = Chance::of_percent(90);

/// A span's request or response.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Message {
    pub id: SpanId,
    pub instance: Instance,
    pub method: Name,
    /// The peer's.
    pub port: u16,
    /// Of a request's first byte, or a response's last.
    pub seq: u32,
    /// In HTTP/2, and otherwise zero.
    pub stream: u32,
    pub is_send: bool,
    pub follows_in_batch: bool,
    /// It stands for a `connect`, so its socket's first call may be yet to come.
    pub is_attempt: bool,
    /// Known only of a response.
    pub has_failed: bool,
    /// The start of the millisecond in which its producer stamped it.
    pub made_ns: Option<i64>,
    /// When it was read or written, once an event has passed it.
    pub passed_ns: i64,
    /// Of the event loop in its process's first thread, if that did so. Otherwise zero.
    pub round: u32,
}

impl Message {
    pub(super) fn passed_by(self, event: &Event) -> Self {
        let is_loop = event.thread == event.pid && !shares_threads(event);
        Message { passed_ns: event.time_ns, round: if is_loop { event.round } else { 0 }, ..self }
    }

    #[cfg(test)]
    pub(super) fn named(id: SpanId, method: Name) -> Self {
        let (port, seq, stream, is_send, follows_in_batch, is_attempt, made_ns, passed_ns, round) = Default::default();
        let instance = Instance::named("host", "web", "web-1");
        Message {
            id,
            instance,
            method,
            port,
            seq,
            stream,
            is_send,
            follows_in_batch,
            is_attempt,
            has_failed: false,
            made_ns,
            passed_ns,
            round,
        }
    }

    pub(super) fn of(span: &Span) -> Self {
        Message {
            id: span.id,
            instance: span.instance,
            method: span.method,
            port: span.peer.port,
            seq: span.seq,
            stream: 0,
            is_send: span.facts.exchange == Some(Exchange::Send),
            follows_in_batch: false,
            is_attempt: false,
            has_failed: span.error == Some(true),
            made_ns: span.facts.made_lag_us.map(|lag_us| (span.start_ns / 1000 + i64::from(lag_us)) * 1000),
            passed_ns: 0,
            round: 0,
        }
    }
}

/// Those of one socket that no event has passed yet, each kind in order.
#[derive(Default)]
pub(crate) struct Messages {
    kind: Option<Kind>,
    requests: VecDeque<Message>,
    responses: VecDeque<Message>,
    /// The latest request that was passed.
    latest: Option<Message>,
}

/// Whether its runtime runs any request on any thread.
fn shares_threads(event: &Event) -> bool {
    matches!(event.runtime, Runtime::Go | Runtime::Tokio | Runtime::Erlang)
}

pub(super) fn is_before(seq: u32, other: u32) -> bool {
    (seq.wrapping_sub(other) as i32) < 0
}

impl Messages {
    /// A span may be placed while it is open, and again once its response has ended before `response_end`.
    pub fn place(&mut self, span: &Span, call: &Call, response_end: Option<u32>) {
        let request = Message { stream: call.stream(), follows_in_batch: call.follows_in_batch, ..Message::of(span) };
        self.kind = Some(span.kind);
        let index = self.requests.partition_point(|earlier| is_before(earlier.seq, span.seq));
        let is_new = self.latest.is_none_or(|latest| is_before(latest.seq, span.seq))
            && self.requests.get(index).is_none_or(|same| same.seq != span.seq);
        if is_new && self.requests.len() < MESSAGES_MAX {
            self.requests.insert(index, request);
        }
        if let Some(end) = response_end.filter(|_| self.responses.len() < MESSAGES_MAX) {
            self.responses.push_back(Message { seq: end.wrapping_sub(1), ..request });
        }
    }

    /// Adds the messages of a read or a write to `passed`.
    pub(super) fn pass(&mut self, event: &Event, passed: &mut Vec<Message>, notes: &mut Notes) -> Act {
        let Some(kind) = self.kind else { return Act::Other };
        let is_read = event.action == Action::Read;
        let holds_requests = is_read == (kind == Kind::Server);
        let queue = if holds_requests { &mut self.requests } else { &mut self.responses };
        while let Some(message) = queue.pop_front_if(|it| is_before(it.seq, event.seq.wrapping_add(event.len))) {
            if !is_before(message.seq, event.seq) {
                notes.handle(message.id, holds_requests, event);
                passed.push(message);
            }
            self.latest = if holds_requests { Some(message) } else { self.latest };
        }
        match (kind, is_read) {
            (Kind::Server, false) => Act::Respond,
            (Kind::Client, false) => Act::Call,
            (Kind::Server, true) => {
                passed.extend(self.latest.filter(|_| passed.is_empty()));
                Act::TakeRequests
            }
            (Kind::Client, true) => {
                let are_whole = !passed.is_empty();
                passed.extend(self.responses.front().copied().or(self.latest).filter(|_| !are_whole));
                Act::TakeReplies { are_whole }
            }
        }
    }
}

#[derive(Default)]
struct Note {
    /// When the request was read or written, and when the response. Zero if unknown.
    handled_ns: [i64; 2],
    /// The thread that wrote its message. Zero for a process's first, which says no more than the process does.
    writer: u32,
    is_background: bool,
    link: Option<Link>,
}

/// What events have told of the spans that are not reported yet.
#[derive(Default)]
pub(super) struct Notes(Recent<SpanId, Note, NOTES_KEPT>);

impl Notes {
    /// A busy process reads a reply after its span has been reported, and that must leave nothing behind.
    pub fn handle(&mut self, id: SpanId, is_request: bool, event: &Event) {
        let note = if is_request { Some(self.0.get_or_insert_with(id, Note::default)) } else { self.0.get_mut(id) };
        let Some(note) = note else { return };
        note.handled_ns[usize::from(!is_request)] = event.time_ns;
        if event.action == Action::Write && !shares_threads(event) && event.thread != event.pid {
            note.writer = event.thread;
        }
    }

    pub fn begin(&mut self, id: SpanId) {
        self.0.get_or_insert_with(id, Note::default);
    }

    /// The first link holds, unless its rule comes to doubt it, or a task is found: any thread may write for that.
    pub fn link(&mut self, id: SpanId, link: Link) {
        let Some(known) = self.0.get_mut(id).map(|note| note.link.get_or_insert(link)) else { return };
        let is_of_task = link.rule == Rule::Task && known.rule != Rule::Task && link.first != id;
        if is_of_task || known.rule == link.rule && known.chance.is_none() && link.chance.is_some() {
            *known = link;
        }
    }

    /// This outweighs any link but one to a request.
    pub fn mark_background(&mut self, id: SpanId) {
        self.0.get_mut(id).into_iter().for_each(|note| note.is_background = true);
    }

    pub fn apply(&mut self, span: &mut Span) {
        let Some(&mut Note { handled_ns: [request_ns, response_ns], writer, is_background, link }) =
            self.0.get_mut(span.id)
        else {
            return;
        };
        let lag_us = |at_ns: i64, wire_ns: i64| i32::try_from((at_ns - wire_ns) / 1000).ok().filter(|_| at_ns != 0);
        span.facts.start_lag_us = lag_us(request_ns, span.start_ns);
        span.facts.end_lag_us = span.end_ns.and_then(|end_ns| lag_us(response_ns, end_ns));
        let link = link
            .filter(|it| !is_background || !matches!(it.kin, Some(Kin::Chain | Kin::Doubtful)) && it.first != span.id);
        span.facts.observed = link.map(|it| it.first).filter(|&first| first != span.id);
        span.facts.observed_by = match link {
            Some(Link { chance: Some(chance), .. }) if chance < PROVEN_MIN => Some(Rule::Unproven),
            _ => link.filter(|it| it.first != span.id).map(|it| it.rule),
        };
        span.facts.observed_chance = link.and_then(|it| it.chance);
        span.facts.observed_as =
            link.map_or(is_background.then_some(Kin::Background), |it| it.kin).filter(|_| span.kind == Kind::Client);
        // The other of the two goes on naming the worker.
        if writer != 0 {
            *if span.kind == Kind::Client { &mut span.thread } else { &mut span.end_thread } = writer;
        }
    }

    pub fn forget(&mut self, id: SpanId) {
        self.0.remove(id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runtime_whose_threads_all_requests_share_names_none() {
        let writer = |runtime| {
            let mut notes = Notes::default();
            notes.handle(SpanId(1), true, &Event { pid: 1, thread: 2, runtime, ..Event::default() });
            notes.0.get(SpanId(1)).map(|note| note.writer)
        };
        assert_eq!([Runtime::Unknown, Runtime::Go, Runtime::Tokio].map(writer), [Some(2), Some(0), Some(0)]);
    }
}
