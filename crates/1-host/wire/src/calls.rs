//! A connection's open calls, and the ways in which a protocol begins and ends them.

use std::collections::VecDeque;

use reqpath_records::{Breakdown, Endpoint, Instance, MILLISECOND_NS, Name};

use crate::opening::Greeters;
use crate::probation::Probation;
use crate::routes::{Caller, Ticket, Visit};
use crate::tickets::Tickets;
use crate::values::{Scanner, Searched, Shared, Values};
use crate::{Names, Position, Role, WATERMARK_LAG_NS};

/// Deep enough for a bulk pipeline. A connection that passes it is no longer read.
const OPEN_CALLS_MAX: usize = 16_384;

/// How long a response with no visible end must pause to count as over. Longer is safer, but delays every trace.
pub(crate) const QUIET_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Call {
    /// Counts the calls of all connections as they begin.
    pub number: u64,
    pub method: Name,
    pub seq: u32,
    pub start_ns: i64,
    pub end_ns: Option<i64>,
    pub status: u16,
    pub error: Option<bool>,
    pub opaque: bool,
    pub req_bytes: u32,
    pub resp_bytes: u32,
    /// Whose span this is. The two part when a caller gives up and its callee works on.
    pub for_client: bool,
    pub for_server: bool,
    /// For the client's span.
    pub shares: Option<Shared>,
    /// The threads that sent the first packets of its request and its response, or zero. TCP may hold later ones back.
    pub asking_thread: u32,
    pub answering_thread: u32,
    pub(crate) searched: Searched,
    /// The protocol's own mark, such as a stream id.
    pub(crate) tag: u32,
    pub(crate) stage: Stage,
    /// When the latest part of its response passed.
    pub(crate) heard_ns: i64,
    /// A stream has delivered data, or a login has been accepted. Both give their status only at the end, so this is
    /// their one sign of health.
    pub(crate) has_streamed: bool,
    /// From then on its client leaves because its time is up.
    pub(crate) deadline_ns: i64,
    /// Its name if it proves to be gRPC, as its content type says.
    pub(crate) claimed_method: Option<Name>,
    /// A login has been asked for a password, and has not sent one.
    pub(crate) is_challenged: bool,
    /// An opaque request has a size that no known goodbye has.
    pub(crate) is_no_last_word: bool,
    /// Its `end_ns` and `resp_bytes` before the latest part of its response, if that may be the server's goodbye.
    pub(crate) before_goodbye: Option<(i64, u32)>,
    pub(crate) is_behind_shifted: bool,
    pub(crate) ticket: Option<Ticket>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Stage {
    Asked,
    Answering,
    /// The response has not said how long it will be.
    Streaming,
    AnsweringUntilClose,
    /// `end_ns` holds unless more of the response comes before this time.
    Settling {
        until_ns: i64,
    },
}

impl Call {
    pub(crate) fn add_bytes(&mut self, role: Role, bytes: u64) {
        let total = if role == Role::Client { &mut self.req_bytes } else { &mut self.resp_bytes };
        *total = total.saturating_add(u32::try_from(bytes).unwrap_or(u32::MAX));
    }

    pub(crate) fn hear_from(&mut self, thread: u32) {
        self.answering_thread = if self.answering_thread == 0 { thread } else { self.answering_thread };
    }

    pub(crate) fn set_http_status(&mut self, status: u16) {
        self.status = status;
        self.error = Some(status >= 500);
    }

    /// The outcome if the connection or stream ends now. An opaque message may have been a goodbye that needs no answer.
    pub(crate) fn outcome_if_cut(&self) -> Option<bool> {
        (!self.opaque).then_some(true)
    }

    /// The outcome for one end if the client leaves now. To leave a response that is flowing is no failure, but a
    /// client that has waited for the rest has given up, unless the response may never have been meant to end.
    pub(crate) fn outcome_if_left(&self, role: Role, now_ns: i64) -> Option<bool> {
        let has_waited = role == Role::Client && now_ns - self.heard_ns > QUIET_NS;
        let is_flowing = self.has_streamed && now_ns < self.deadline_ns;
        match (self.error.or(is_flowing.then_some(false)), self.stage) {
            // A probe such as `pg_isready` leaves there, and so does a client that has no password.
            (None, _) if self.is_challenged && !has_waited => None,
            (None, _) => self.outcome_if_cut(),
            (Some(false), Stage::Answering) if has_waited => Some(true),
            (Some(false), _) if has_waited => None,
            (outcome, _) => outcome,
        }
    }

    fn was_received(&self, doubted_ack: Option<u32>) -> bool {
        doubted_ack.is_none_or(|ack| ack.wrapping_sub(self.seq) as i32 > 0)
    }

    pub(crate) fn settle(&mut self, now_ns: i64, quiet_ns: i64) {
        (self.end_ns, self.before_goodbye) = (Some(now_ns), None);
        self.stage = Stage::Settling { until_ns: now_ns + quiet_ns };
    }

    /// For the server's close, which follows its goodbye at once.
    pub(crate) fn take_back_goodbye(&mut self, closed_ns: i64) {
        let is_prompt = self.end_ns.is_some_and(|end_ns| closed_ns - end_ns < WATERMARK_LAG_NS);
        if let Some((end_ns, bytes)) = self.before_goodbye.take().filter(|_| is_prompt) {
            (self.end_ns, self.resp_bytes) = (Some(end_ns), bytes);
        }
    }

    pub(crate) fn earliest_end_ns(&self) -> Option<i64> {
        self.end_ns.map(|end_ns| self.before_goodbye.map_or(end_ns, |(earlier_ns, _)| earlier_ns))
    }

    pub(crate) fn is_settling(&self) -> bool {
        matches!(self.stage, Stage::Settling { .. })
    }
}

/// What could not be turned into calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    pub unparsed_bytes: u64,
    pub stray_responses: u64,
    pub multiplexed_connections: u64,
    pub overfull_connections: u64,
}

/// What all connections share and add to.
#[derive(Default)]
pub struct Findings {
    pub names: Names,
    pub finished: Vec<Call>,
    pub losses: Losses,
    /// Set as an alert ends a TLS handshake.
    pub is_handshake_broken: bool,
    /// Calls that began before this time may have been reported as open.
    pub(crate) reported_ns: i64,
    pub(crate) greeters: Greeters,
    pub(crate) tickets: Tickets,
    values: Values,
    begun: u64,
}

impl Findings {
    pub fn new(names: Names) -> Self {
        Findings { names, ..Findings::default() }
    }

    /// For a reading whose calls are not kept.
    pub fn skip_values(&mut self) {
        self.values.is_off = true;
    }

    pub fn take_finished(&mut self) -> impl Iterator<Item = Call> {
        self.finished.iter().filter(|call| call.for_server).for_each(|call| self.values.release(call));
        self.finished.drain(..)
    }

    /// Stands for whatever an unreadable connection's client asks at this moment.
    pub fn blind_mark(&mut self, seq: u32, time_ns: i64) -> Call {
        let call = self.new_call("unreadable".into(), Position { seq, time_ns });
        Call { end_ns: Some(time_ns), opaque: true, ..call }
    }

    /// The server's span of an attempt to connect that its host refused.
    pub fn refusal_mark(&mut self, seq: u32, time_ns: i64) -> Call {
        let (call, status) = (self.new_call("connect".into(), Position { seq, time_ns }), Breakdown::Refused.status());
        Call { end_ns: Some(time_ns), status, error: Some(true), for_client: false, ..call }
    }

    /// The server's sign that a connection failed in TCP's or TLS's handshake.
    pub fn handshake_mark(&mut self, seq: u32, time_ns: i64, how: Breakdown) -> Call {
        let call = self.new_call("handshake".into(), Position { seq, time_ns });
        Call { end_ns: Some(time_ns), status: how.status(), opaque: true, for_client: false, ..call }
    }

    fn new_call(&mut self, method: Name, at: Position) -> Call {
        self.begun += 1;
        Call {
            number: self.begun,
            method,
            seq: at.seq,
            start_ns: at.time_ns,
            end_ns: None,
            status: 0,
            error: None,
            opaque: false,
            req_bytes: 0,
            resp_bytes: 0,
            for_client: true,
            for_server: true,
            shares: None,
            asking_thread: 0,
            answering_thread: 0,
            searched: Searched::default(),
            tag: 0,
            stage: Stage::Asked,
            heard_ns: 0,
            has_streamed: false,
            deadline_ns: i64::MAX,
            claimed_method: None,
            is_challenged: false,
            is_no_last_word: false,
            before_goodbye: None,
            is_behind_shifted: false,
            ticket: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Handover {
    /// Another protocol follows, as after a TLS request.
    Sniff,
    /// HTTP/2 follows, and answers the open call on its first stream.
    Http2,
    /// What follows holds no calls that can be read.
    Ignore,
    /// What follows holds calls, but they cannot be told apart.
    GiveUp,
}

/// A protocol's view of one connection while it reads one chunk.
pub(crate) struct Calls<'a> {
    /// In order of start.
    pub open: &'a mut VecDeque<Call>,
    pub probation: &'a mut Option<Box<Probation>>,
    pub findings: &'a mut Findings,
    /// The client's, then the server's.
    pub ends: [Endpoint; 2],
    pub owners: [Option<Instance>; 2],
    pub now_ns: i64,
    /// The chunk's thread, under its sender's role.
    pub threads: [u32; 2],
    /// The chunk's acknowledgement number, if requests may have been missed.
    pub doubted_ack: Option<u32>,
    /// Unseen requests may be ahead in the line, so a response may be for an earlier request than it seems.
    pub may_be_shifted: bool,
    pub crossed: bool,
    /// The connection was joined midway, and the end that sends requests seemed to be the listening one.
    pub reversed: bool,
    pub handover: Option<Handover>,
    /// A message that is no call, but that the server must answer before the client can make one.
    pub opening: Option<Position>,
}

impl Calls<'_> {
    pub fn begin(&mut self, method: Name, at: Position) -> &mut Call {
        self.finish_settling();
        if self.open.len() >= OPEN_CALLS_MAX && self.handover.replace(Handover::GiveUp).is_none() {
            self.findings.losses.overfull_connections += 1;
        }
        if self.open.capacity() == 0 {
            // Most connections never have a second call open.
            self.open.reserve_exact(1);
        }
        let asking_thread = self.threads[Role::Client as usize];
        self.open.push_back_mut(Call { asking_thread, ..self.findings.new_call(method, at) })
    }

    /// `cut` says that the target may go on beyond what is in view. `header` looks one up by its name in lower case.
    pub fn begin_http<'h>(
        &mut self,
        method: &[u8],
        target: &[u8],
        cut: bool,
        header: impl Fn(&str) -> Option<&'h [u8]>,
        at: Position,
    ) -> &mut Call {
        let [client, server] = self.ends;
        let visit =
            Visit { server_port: server.port, time_ns: self.now_ns, cut, caller: &|| Caller::new(client, &header) };
        let (name, ticket) = self.findings.names.http(method, target, visit);
        let call = self.begin(name, at);
        call.ticket = ticket;
        call
    }

    /// Gives the response that now begins to the oldest call. A server cannot answer what it has not acknowledged,
    /// which shows up a response to a request that the capture missed.
    pub fn begin_answer(&mut self) -> Option<&mut Call> {
        self.finish_settling();
        let received = |call: &&mut Call| call.was_received(self.doubted_ack);
        let Some(call) = self.open.front_mut().filter(received) else {
            self.findings.losses.stray_responses += 1;
            return None;
        };
        call.stage = Stage::Answering;
        Some(call)
    }

    /// The call whose response is passing, unless that response is a stray.
    pub fn answering(&mut self) -> Option<&mut Call> {
        self.open.front_mut().filter(|call| call.stage != Stage::Asked)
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
        let index = if role == Role::Client { self.open.len().checked_sub(1) } else { self.answering().map(|_| 0) };
        if let Some(index) = index {
            self.search_in(index, role, scan);
        }
    }

    pub fn search_in(&mut self, index: usize, role: Role, scan: impl FnOnce(&mut Scanner)) {
        let (call, [client, server]) = (&mut self.open[index], self.owners);
        let owners = [client.filter(|_| call.for_client), server.filter(|_| call.for_server)];
        self.findings.values.search(call, role, owners, self.now_ns, scan);
    }

    /// A shift ends when the server has answered all that it has received. Until then no call's response is known.
    pub fn finish_answer(&mut self) {
        if self.answering().is_none() {
            return;
        }
        if !self.may_be_shifted {
            return self.finish(0);
        }
        self.may_be_shifted = self.open.get(1).is_some_and(|next| next.was_received(self.doubted_ack));
        if self.may_be_shifted || self.open[0].is_behind_shifted {
            self.open.get_mut(1).into_iter().for_each(|next| next.is_behind_shifted = self.may_be_shifted);
            self.findings.losses.stray_responses += 1;
            self.findings.finished.extend(self.open.pop_front().map(|call| Call { status: 0, error: None, ..call }));
        } else {
            self.finish(0);
        }
    }

    pub fn finish(&mut self, index: usize) {
        let Some(mut call) = self.open.remove(index) else { return };
        if let Some(ticket) = call.ticket {
            self.findings.names.routes.trials.conclude(ticket, call.status, self.now_ns);
        }
        call.hear_from(self.threads[Role::Server as usize]);
        self.findings.finished.push(Call { end_ns: Some(self.now_ns), ..call });
    }

    /// Ends a call that its client has left.
    pub fn leave(&mut self, index: usize) {
        let Some(call) = self.open.get_mut(index) else { return };
        let [of_client, of_server] = [Role::Client, Role::Server].map(|role| call.outcome_if_left(role, self.now_ns));
        if call.for_client && of_client != of_server {
            let end_ns = Some(self.now_ns);
            self.findings.finished.push(Call { end_ns, error: of_client, for_server: false, ..*call });
            call.for_client = false;
        }
        call.error = of_server;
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

    /// Responses that come in order lost their framing. The passing one is taken to last until the server pauses,
    /// and later ones can no longer be told apart.
    pub fn lose_answers(&mut self, packet_seen: bool) {
        let now_ns = self.now_ns;
        match self.open.front_mut() {
            Some(call) if packet_seen || call.stage != Stage::Asked => {
                call.settle(now_ns, QUIET_NS);
                self.abandon_from(1);
            }
            _ => self.abandon_from(0),
        }
    }

    /// Forgets what turned out to be no call, if it is too new to have been in a batch.
    pub fn take_back(&mut self, is_false: impl Fn(&Call) -> bool) {
        self.open.retain(|call| {
            let is_kept = !is_false(call) || call.start_ns < self.findings.reported_ns;
            if !is_kept {
                self.findings.losses.unparsed_bytes += u64::from(call.req_bytes);
                self.findings.values.release(call);
            }
            is_kept
        });
    }

    pub fn count_unparsed(&mut self, bytes: u64) {
        self.findings.losses.unparsed_bytes += bytes;
    }
}
