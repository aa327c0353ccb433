//! A connection's open calls, and the ways in which a protocol begins and ends them.

use std::collections::VecDeque;

use reqpath_records::{Endpoint, Exchange, Instance, MILLISECOND_NS, Name, Outcome, Protocol, Unproven};

use crate::call::Stage;
use crate::names::UNKNOWN;
use crate::probation::Probation;
use crate::routes::{Caller, Ticket, Visit};
use crate::values::Scanner;
use crate::{Call, Findings, Position, Role};

/// Deep enough for a bulk pipeline. A connection that passes it is no longer read.
const OPEN_CALLS_MAX: usize = 16_384;

/// How long a response with no visible end must pause to count as over. Longer is safer, but delays every trace.
pub(crate) const QUIET_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Handover {
    /// Another protocol follows, as after a TLS request.
    Sniff,
    /// HTTP/2 follows, and answers the open call on its first stream.
    Http2,
    /// What follows is known to hold no calls, as a replica's stream.
    Ignore,
    /// What follows may hold calls, but they cannot be read.
    GiveUp,
}

/// A protocol's view of one connection while it reads one chunk.
pub(crate) struct Calls<'a> {
    /// In order of start.
    pub open: &'a mut VecDeque<Call>,
    pub probation: &'a mut Option<Box<Probation>>,
    pub findings: &'a mut Findings,
    pub protocol: Protocol,
    /// The client's, then the server's.
    pub ends: [Endpoint; 2],
    pub owners: [Option<Instance>; 2],
    pub now_ns: i64,
    /// The chunk's acknowledgement number, if requests may have been missed.
    pub doubted_ack: Option<u32>,
    /// A call that begins now will get its own answer.
    pub is_in_step: bool,
    /// Bytes were missed just ahead of a pipeline, so that its answers are likely to be those of unseen requests.
    pub may_be_shifted: bool,
    /// The chunk is the first that was seen of an old connection, which had been silent for a while.
    pub breaks_silence: bool,
    /// The connection opened in a protocol whose server only answers, and has gone on in TLS or compressed.
    pub is_client_led: bool,
    pub crossed: bool,
    /// The connection was joined midway, and the end that sends requests seemed to be the listening one.
    pub reversed: bool,
    /// The server speaks or closes after its client has left. A call that this begins is none of the client's.
    pub is_unheard: bool,
    pub handover: Option<Handover>,
    /// A message that is no call, but that the server must answer before the client can make one.
    pub opening: Option<Position>,
    /// A request of which only the place and size are known, if the chunk may be its answer.
    pub blank_request: Option<(Position, u32)>,
    /// The chunk may hold a call that gets no span, or a wrong one.
    pub has_unread: bool,
    /// The start of the first call that it has shown to be unreadable, and that has no span after all.
    pub unread_since: Option<Position>,
    /// How many calls the chunk has ended.
    pub finished: u8,
}

impl Calls<'_> {
    pub fn begin(&mut self, method: Name, at: Position) -> &mut Call {
        self.finish_settling();
        if self.open.len() >= OPEN_CALLS_MAX {
            self.give_up_as_overfull();
        }
        if self.open.capacity() == 0 {
            // Most connections never have a second call open.
            self.open.reserve_exact(1);
        }
        let mut call = self.findings.new_call(method, at);
        (call.protocol, call.for_client, call.is_in_step) = (self.protocol, !self.is_unheard, self.is_in_step);
        if let Some(Call { number, seq, start_ns, for_client, for_server, .. }) = self.findings.heir.take() {
            call = Call { number, seq, start_ns, for_client, for_server, ..call };
        }
        self.open.push_back_mut(call)
    }

    pub fn give_up_as_overfull(&mut self) {
        if self.handover.replace(Handover::GiveUp).is_none() {
            self.findings.losses.overfull_connections += 1;
        }
    }

    /// `cut` says that the target may go on beyond what is in view. `header` looks one up by its name in lower case.
    pub fn name_route<'h>(
        &mut self,
        method: &[u8],
        target: &[u8],
        cut: bool,
        header: impl Fn(&str) -> Option<&'h [u8]>,
    ) -> (Name, Option<Ticket>) {
        let [client, server] = self.ends;
        let visit =
            Visit { server_port: server.port, time_ns: self.now_ns, cut, caller: &|| Caller::new(client, &header) };
        self.findings.names.http(method, target, visit)
    }

    /// Begins a request that gets no response. Nothing shows when its server is done, so only its client has a span.
    pub fn begin_one_way(&mut self, method: Name, at: Position) -> &mut Call {
        let call = self.begin(method, at);
        (call.exchange, call.for_server) = (Exchange::OneWay, false);
        call
    }

    pub fn index_of(&self, tag: u64) -> Option<usize> {
        let newest = self.open.back().filter(|call| call.tag == tag).map(|_| self.open.len() - 1);
        newest.or_else(|| self.open.iter().position(|call| call.tag == tag))
    }

    pub fn finish_tagged(&mut self, tag: Option<u64>) {
        tag.and_then(|tag| self.index_of(tag)).into_iter().for_each(|index| self.finish(index));
    }

    /// For a tag that is used again, so that its earlier call's end must have been missed.
    pub fn abandon_tagged(&mut self, tag: u64) {
        self.findings.finished.extend(self.index_of(tag).and_then(|index| self.open.remove(index)));
    }

    /// Ends each call of which this says so.
    pub fn finish_where(&mut self, mut is_over: impl FnMut(&mut Call) -> bool) {
        let mut index = 0;
        while let Some(call) = self.open.get_mut(index) {
            if is_over(call) { self.finish(index) } else { index += 1 }
        }
    }

    /// Gives the response that now begins to the oldest call. A server cannot answer what it has not acknowledged,
    /// which shows up a response to a request that the capture missed.
    pub fn begin_answer(&mut self) -> Option<&mut Call> {
        self.finish_settling();
        if let Some((at, bytes)) = self.blank_request.take().filter(|_| self.open.is_empty()) {
            self.begin(UNKNOWN.into(), at).req_bytes = bytes;
        }
        let received = |call: &&mut Call| call.was_received(self.doubted_ack);
        let Some(call) = self.open.front_mut().filter(received) else {
            self.findings.losses.stray_responses += 1;
            return None;
        };
        call.stage = Stage::Answering;
        Some(call)
    }

    /// For a part of a response that may be its first.
    pub fn continue_answer(&mut self) -> Option<&mut Call> {
        let has_begun = self.open.front().is_some_and(|call| call.stage == Stage::Answering);
        if has_begun { self.answering() } else { self.begin_answer() }
    }

    /// The call whose response is passing, unless that response is a stray.
    pub fn answering(&mut self) -> Option<&mut Call> {
        self.open.front_mut().filter(|call| call.stage != Stage::Asked)
    }

    /// The index of the newest request, or of the call whose response is passing.
    pub fn passing(&mut self, role: Role) -> Option<usize> {
        if role == Role::Client { self.open.len().checked_sub(1) } else { self.answering().map(|_| 0) }
    }

    /// Counts a part of the newest request or of the passing response.
    pub fn add_bytes(&mut self, role: Role, bytes: u64) {
        let call = if role == Role::Client { self.open.back_mut() } else { self.answering() };
        if let Some(call) = call {
            call.add_bytes(role, bytes);
        }
    }

    /// Looks for values in a part of the newest request or of the passing response.
    pub fn search(&mut self, role: Role, scan: impl FnOnce(&mut Scanner)) {
        if let Some(index) = self.passing(role) {
            self.search_in(index, role, scan);
        }
    }

    pub fn search_in(&mut self, index: usize, role: Role, scan: impl FnOnce(&mut Scanner)) {
        let (call, [client, server]) = (&mut self.open[index], self.owners);
        let owners = [client.filter(|_| call.for_client), server.filter(|_| call.for_server)];
        match call.exchange {
            Exchange::Process => self.findings.values.search(call, Role::Client, [None, owners[0]], self.now_ns, scan),
            _ => self.findings.values.search(call, role, owners, self.now_ns, scan),
        }
    }

    /// Ends the call whose response has passed, with those that share it.
    pub fn finish_answer(&mut self) {
        if self.answering().is_none() {
            return;
        }
        let sharing = self.open.iter().skip(1).take_while(|call| call.shares_answer).count();
        let sharing = Vec::from_iter(self.open.drain(1..=sharing));
        self.finish_oldest();
        let Some(&Call { end_ns, status, error, outcome, resp_bytes, .. }) = self.findings.finished.last() else {
            return;
        };
        let answered = |call| Call { end_ns, status, error, outcome, resp_bytes, ..call };
        self.findings.finished.extend(sharing.into_iter().map(answered));
    }

    /// A shift ends when the server has answered all that it has received. Until then no call's response is known.
    fn finish_oldest(&mut self) {
        if !self.may_be_shifted {
            return self.finish(0);
        }
        self.may_be_shifted = self.open.get(1).is_some_and(|next| next.was_received(self.doubted_ack));
        if self.may_be_shifted || self.open[0].is_behind_shifted {
            self.open.get_mut(1).into_iter().for_each(|next| next.is_behind_shifted = self.may_be_shifted);
            self.findings.losses.stray_responses += 1;
            let unknown = |call| Call { status: 0, error: None, unproven: Unproven::END, ..call };
            self.findings.finished.extend(self.open.pop_front().map(unknown));
        } else {
            self.finish(0);
        }
    }

    pub fn finish(&mut self, index: usize) {
        let Some(call) = self.open.remove(index) else { return };
        if let Some(ticket) = call.ticket {
            self.findings.names.routes.trials.conclude(ticket, call.status, self.now_ns);
        }
        self.finished = self.finished.saturating_add(1);
        self.findings.finished.push(Call { end_ns: Some(self.now_ns), ..call });
    }

    /// Ends the newest call at the end of its request, if it gets no response.
    pub fn finish_one_way(&mut self) {
        if self.open.back().is_some_and(|call| call.exchange == Exchange::OneWay) {
            self.finish(self.open.len() - 1);
        }
    }

    /// Ends a call that its client has left.
    pub fn leave(&mut self, index: usize) {
        let Some(call) = self.open.get_mut(index) else { return };
        let [of_client, of_server] = [Role::Client, Role::Server].map(|role| call.outcome_if_left(role, self.now_ns));
        if call.for_client && of_client != of_server {
            let left = self.findings.finished.push_mut(Call { end_ns: Some(self.now_ns), for_server: false, ..*call });
            left.break_off(of_client, Outcome::GaveUp);
            call.for_client = false;
        }
        call.break_off(of_server, Outcome::GaveUp);
        self.finish(index);
    }

    pub fn finish_settling(&mut self) {
        let finished = self.probation.as_mut().map_or(&mut self.findings.finished, |held| &mut held.finished);
        finished.extend(self.open.pop_front_if(|call| call.is_settling()));
    }

    pub fn end_probation(&mut self) {
        self.findings.finished.extend(self.probation.take().into_iter().flat_map(|held| held.finished));
    }

    /// Ends the calls from this index on, with no end unless one was seen.
    pub fn abandon_from(&mut self, index: usize) {
        self.findings.finished.extend(self.open.drain(index.min(self.open.len())..));
    }

    pub fn abandon_where(&mut self, is_lost: impl Fn(&Call) -> bool) {
        self.findings.finished.extend(self.open.iter().filter(|call| is_lost(call)));
        self.open.retain(|call| !is_lost(call));
    }

    /// Responses that come in order lost their framing. The passing one is taken to last until the server pauses,
    /// and later ones can no longer be told apart. Its unread parts may report a failure, or lack their end.
    pub fn lose_answers(&mut self, packet_seen: bool) {
        let now_ns = self.now_ns;
        match self.open.front_mut() {
            Some(call) if packet_seen || call.stage != Stage::Asked => {
                call.doubt_success();
                call.settle(now_ns, QUIET_NS);
                self.abandon_from(1);
            }
            _ => self.abandon_from(0),
        }
    }

    /// Forgets what turned out to be no call, if it is too new to have been in a batch.
    pub fn take_back(&mut self, is_false: impl Fn(&Call) -> bool) {
        self.open.retain(|call| {
            let is_kept = !is_false(call)
                || (call.start_ns < self.findings.reported_ns && !call.is_hidden() && self.probation.is_none());
            if !is_kept {
                self.findings.losses.unparsed_bytes += u64::from(call.req_bytes);
                self.findings.values.release(call);
            }
            is_kept
        });
    }

    /// For messages that get no span, behind the newest call.
    pub fn pass_over(&mut self, messages: u64) {
        self.findings.losses.unrecorded_messages += messages;
        self.open.back_mut().into_iter().for_each(|call| call.stands_for_more |= messages > 0);
    }

    /// For bytes that cannot be read and hold any number of messages, which count as one. A lost packet has its own count.
    pub fn lose_messages(&mut self, packet_seen: bool) {
        if packet_seen {
            self.findings.losses.unrecorded_messages += 1;
            self.findings.unrecorded_ns = Some(self.now_ns);
        }
    }

    pub fn count_unparsed(&mut self, bytes: u64) {
        self.findings.losses.unparsed_bytes += bytes;
    }
}
