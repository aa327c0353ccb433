//! One connection: learns its protocol from its content, then hands each direction to that protocol.

use std::collections::VecDeque;

use reqpath_records::{Breakdown, Endpoint, Instance, MILLISECOND_NS, REQUEST_NS_MAX};

use crate::calls::{Calls, Handover, Stage};
use crate::framer::{Framer, Protocol};
use crate::http2::Http2;
use crate::opening::{Opening, SLOW_CONNECT_NS};
use crate::probation::Probation;
use crate::sniff::{self, Place, Sniffed};
use crate::turns::UnknownProtocol;
use crate::{Call, Chunk, Findings, Position, Role, Side, WATERMARK_LAG_NS};

/// A client that closes this soon after asking has only shut its sending half, and still reads the answer.
const HALF_CLOSE_NS: i64 = 5 * MILLISECOND_NS;

/// A small opaque message just before a close is a goodbye, such as PostgreSQL's, or Java's two padded TLS alerts.
const GOODBYE_BYTES_MAX: u32 = 80;
/// Java's database drivers send both, padded. The server may close before the second alert.
const JAVA_GOODBYES_BYTES: [u32; 2] = [43 + 40, 43 + 2 * 40];

/// A protocol's own state and its box, roughly.
const PROTOCOL_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// This side will send no more.
    Closed(Side),
    Reset(Side),
    /// The connection may go on, but it is no longer watched.
    Unwatched,
}

impl Ending {
    fn is_by(self, side: Side) -> bool {
        self == Ending::Closed(side) || self == Ending::Reset(side)
    }
}

enum State {
    /// The bytes are too few to tell their protocol, and come from the side that spoke last.
    Sniffing {
        prefix: Vec<u8>,
        prefix_at: Position,
        unknown: UnknownProtocol,
    },
    Reading {
        protocol: Box<dyn Protocol>,
        framers: [Framer; 2],
    },
    Ignoring,
}

impl State {
    fn sniffing() -> Self {
        State::Sniffing { prefix: Vec::new(), prefix_at: Position::default(), unknown: UnknownProtocol::default() }
    }
}

pub struct Conversation {
    client: Side,
    ends: [Endpoint; 2],
    /// By side.
    owners: [Option<Instance>; 2],
    /// Every byte since the connection opened was seen.
    whole: bool,
    /// No byte has been passed over, so both directions stand at the start of a message.
    at_start: bool,
    reversed: bool,
    may_be_shifted: bool,
    client_left: bool,
    /// The server will send no more, so no call can be answered.
    server_left: bool,
    /// The server had no such connection when the client last spoke.
    was_forgotten: bool,
    unreadable: bool,
    is_recognised: bool,
    last_speaker: Option<Side>,
    last_request_ns: i64,
    state: State,
    open: VecDeque<Call>,
    probation: Option<Box<Probation>>,
    opening: Option<Opening>,
}

impl Conversation {
    /// Unless the connection is seen `from_start`, `client` is a guess that its content may correct.
    pub fn new(client: Side, ends: [Endpoint; 2], from_start: bool) -> Self {
        let (state, open) = (State::sniffing(), VecDeque::new());
        let (whole, at_start) = (from_start, from_start);
        Conversation {
            client,
            ends,
            owners: [None; 2],
            whole,
            at_start,
            reversed: false,
            may_be_shifted: false,
            client_left: false,
            server_left: false,
            was_forgotten: false,
            unreadable: false,
            is_recognised: false,
            last_speaker: None,
            last_request_ns: 0,
            state,
            open,
            probation: None,
            opening: None,
        }
    }

    /// Values are compared among the calls of one owner.
    pub fn set_owners(&mut self, client: Option<Instance>, server: Option<Instance>) {
        self.owners = if self.client == Side::First { [client, server] } else { [server, client] };
    }

    pub fn client(&self) -> Side {
        self.client
    }

    /// Whether it carries calls that give no spans, because they overlap or are too many.
    pub fn is_unreadable(&self) -> bool {
        self.unreadable || matches!(&self.state, State::Reading { protocol, .. } if protocol.is_passing_over())
    }

    /// Whether its protocol is known, if only as TLS.
    pub fn is_recognised(&self) -> bool {
        self.is_recognised
    }

    pub fn open_calls(&self) -> impl ExactSizeIterator<Item = &Call> {
        self.open.range(..if self.probation.is_some() { 0 } else { self.open.len() })
    }

    pub fn heap_bytes(&self) -> usize {
        let state = match &self.state {
            State::Sniffing { prefix, .. } => prefix.capacity(),
            State::Reading { protocol, framers: [client, server] } => {
                PROTOCOL_BYTES + protocol.heap_bytes() + client.heap_bytes() + server.heap_bytes()
            }
            State::Ignoring => 0,
        };
        let held = self.probation.as_ref().map_or(0, |probation| probation.finished.capacity());
        state + (self.open.capacity() + held) * size_of::<Call>()
    }

    /// The earliest time at which a call may yet turn out to have begun or ended.
    pub fn undecided_since_ns(&self) -> Option<i64> {
        let unread = match &self.state {
            State::Sniffing { prefix, prefix_at, .. } if !prefix.is_empty() => Some(prefix_at.time_ns),
            State::Sniffing { unknown, .. } => unknown.undecided_since_ns(),
            State::Reading { framers, .. } => framers[Role::Client as usize].held_since_ns(),
            State::Ignoring => None,
        };
        let doubted = self.probation.as_ref().map(|probation| probation.since_ns);
        let awaited = match self.opening {
            Some(Opening::Awaited(at)) => Some(at.time_ns),
            _ => None,
        };
        unread.into_iter().chain(doubted).chain(awaited).chain(self.open.front().and_then(Call::earliest_end_ns)).min()
    }

    pub fn feed(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        self.whole &= chunk.missing == 0;
        // A client that speaks first was not waiting for a greeting.
        if (from != self.client || self.last_speaker.is_none())
            && let Some(Opening::Slow) = self.opening.take()
        {
            self.end_connect(Some(chunk.time_ns), None, findings);
        }
        match self.state {
            State::Sniffing { .. } => self.sniff(from, chunk, findings),
            _ => self.read(from, chunk, findings),
        }
    }

    fn sniff(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        let State::Sniffing { prefix, prefix_at, .. } = &mut self.state else { return };
        let (earlier, earlier_at) = (std::mem::take(prefix), *prefix_at);
        let earlier_chunk = Chunk {
            bytes: &earlier,
            missing: 0,
            seen: true,
            seq: earlier_at.seq,
            time_ns: earlier_at.time_ns,
            ..*chunk
        };
        if let Some(speaker) = self.last_speaker.filter(|&speaker| speaker != from && !earlier.is_empty()) {
            if self.is_first_turn_of_client(speaker)
                && let Some(protocol) = sniff::sniff_exchange(&earlier, chunk.bytes)
            {
                self.adopt(protocol, speaker, Some(Role::Client), findings);
            }
            self.read(speaker, &Chunk { thread: 0, ..earlier_chunk }, findings);
            return self.feed(from, chunk, findings);
        }
        let joined = if earlier.is_empty() { Vec::new() } else { [&earlier, chunk.bytes].concat() };
        let bytes = if earlier.is_empty() { chunk.bytes } else { &joined };
        let place = match self.whole {
            true if self.is_first_turn_of_client(from) => Place::Opening,
            true if !self.at_start => Place::Later,
            _ => Place::Unknown,
        };
        match sniff::sniff(bytes, chunk.missing, place) {
            Sniffed::TooShort => {
                if let State::Sniffing { prefix, prefix_at, .. } = &mut self.state {
                    *prefix_at = if earlier.is_empty() { chunk.start() } else { earlier_at };
                    *prefix = bytes.to_vec();
                }
                self.last_speaker = Some(from);
                return;
            }
            Sniffed::Preamble(length) if earlier.is_empty() && self.last_speaker.is_none() => {
                self.last_speaker = Some(from);
                let rest = Chunk { bytes: &bytes[length..], seq: chunk.seq.wrapping_add(length as u32), ..*chunk };
                return self.sniff(from, &rest, findings);
            }
            Sniffed::Found { protocol, sender } => self.adopt(protocol, from, sender, findings),
            Sniffed::Preamble(_) | Sniffed::Unknown => {}
        }
        if !earlier.is_empty() {
            self.read(from, &earlier_chunk, findings);
        }
        self.read(from, chunk, findings);
    }

    fn is_first_turn_of_client(&self, speaker: Side) -> bool {
        self.at_start && speaker == self.client
    }

    fn adopt(&mut self, protocol: Box<dyn Protocol>, from: Side, sender: Option<Role>, findings: &mut Findings) {
        let client = sender.map_or(self.client, |role| if role == Role::Client { from } else { from.other() });
        findings.finished.extend(self.open.drain(..));
        if self.at_start {
            findings.greeters.note(self.server_end(), from != self.client && protocol.greets());
        }
        self.whole &= self.at_start;
        (self.unreadable, self.is_recognised) = (false, true);
        // One that has been silent since before the first report has no pipeline under way.
        self.may_be_shifted = !self.whole && findings.reported_ns == 0;
        self.reversed = std::mem::replace(&mut self.client, client) != client && !self.whole;
        let framers = [client, client.other()].map(|side| Framer::new(self.at_start || side == from));
        self.state = State::Reading { protocol, framers };
    }

    fn read(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        let role = if from == self.client { Role::Client } else { Role::Server };
        let turned = self.last_speaker.replace(from) == Some(from.other());
        if role == Role::Client {
            self.last_request_ns = chunk.time_ns;
        }
        let mut calls = calls_at(&mut self.open, &mut self.probation, findings, chunk.time_ns);
        calls.ends = [self.client, self.client.other()].map(|side| self.ends[side as usize]);
        calls.doubted_ack = (!self.whole).then_some(chunk.ack);
        calls.owners = [self.client, self.client.other()].map(|side| self.owners[side as usize]);
        calls.owners[Role::Server as usize].take_if(|_| self.server_left);
        (calls.crossed, calls.reversed) = (chunk.crossed, self.reversed);
        calls.may_be_shifted = self.may_be_shifted;
        calls.threads[role as usize] = chunk.thread;
        let mut rest: &[u8] = &[];
        match &mut self.state {
            State::Sniffing { unknown, .. } if !self.unreadable => {
                unknown.feed(role, chunk, self.at_start || turned, &mut calls)
            }
            State::Reading { protocol, framers } => {
                rest = framers[role as usize].feed(protocol.as_mut(), role, chunk, turned, &mut calls);
            }
            State::Sniffing { .. } | State::Ignoring => calls.count_unparsed(chunk.wire_bytes()),
        }
        (self.at_start, self.may_be_shifted) = (false, calls.may_be_shifted);
        if let Some(call) = calls.answering().filter(|_| role == Role::Server) {
            call.heard_ns = chunk.time_ns;
            call.hear_from(chunk.thread);
        }
        if self.opening.is_none() && calls.open.is_empty() {
            self.opening = calls.opening.map(Opening::Awaited);
        }
        let Some(handover) = calls.handover else { return };
        if handover == Handover::Http2 {
            let protocol = Box::new(Http2::upgraded(&mut calls));
            self.state = State::Reading { protocol, framers: [Framer::new(true), Framer::new(true)] };
            let seq = chunk.seq.wrapping_add((chunk.bytes.len() - rest.len()) as u32);
            return self.read(from, &Chunk { bytes: rest, seq, ..*chunk }, findings);
        }
        self.unreadable = handover == Handover::GiveUp;
        calls.count_unparsed(rest.len() as u64);
        calls.end_probation();
        calls.abandon_from(0);
        match &mut self.state {
            // On a connection that was joined midway, a later packet may yet show a protocol that can be read.
            State::Sniffing { .. } if !self.whole => {}
            state => *state = if handover == Handover::Sniff { State::sniffing() } else { State::Ignoring },
        }
    }

    /// Ends what only the passing of time can end, before a report of all that began up to `now_ns`.
    pub fn tick(&mut self, now_ns: i64, findings: &mut Findings) {
        self.show_opening_after(SLOW_CONNECT_NS, now_ns, findings);
        self.fail_late_calls(findings);
        findings.reported_ns = findings.reported_ns.max(now_ns);
        if self.probation.as_ref().is_some_and(|probation| !probation.is_over(now_ns)) {
            return;
        }
        calls_at(&mut self.open, &mut self.probation, findings, now_ns).end_probation();
        let settled = |call: &mut Call| matches!(call.stage, Stage::Settling { until_ns } if until_ns <= now_ns);
        findings.finished.extend(self.open.pop_front_if(settled));
        for call in self.open.iter_mut().take_while(|call| now_ns - call.start_ns > REQUEST_NS_MAX) {
            if call.for_client || call.for_server {
                findings.finished.push(Call { end_ns: None, error: None, ..*call });
            }
            // It keeps its place in the line, so that its answer goes to no other call.
            (call.for_client, call.for_server) = (false, false);
        }
        if self.open.is_empty() && self.open.capacity() > 1 {
            self.open = VecDeque::new();
        }
    }

    /// Opens a call that stands for an attempt to connect, which the server's program never sees.
    pub fn begin_connect(&mut self, seq: u32, time_ns: i64, findings: &mut Findings) {
        calls_at(&mut self.open, &mut self.probation, findings, time_ns)
            .begin("connect".into(), Position { seq, time_ns })
            .for_server = false;
    }

    fn server_end(&self) -> Endpoint {
        self.ends[self.client.other() as usize]
    }

    /// Whether the server is one that speaks first.
    pub fn expects_greeting(&self, findings: &Findings) -> bool {
        findings.greeters.holds(self.server_end())
    }

    pub fn await_greeting(&mut self, seq: u32, time_ns: i64) {
        self.opening = Some(Opening::Awaited(Position { seq, time_ns }));
    }

    /// Gives an unanswered opening its span, once it has waited this long.
    fn show_opening_after(&mut self, wait_ns: i64, now_ns: i64, findings: &mut Findings) {
        if let Some(Opening::Awaited(at)) = self.opening
            && now_ns - at.time_ns > wait_ns
        {
            self.opening = self.open.is_empty().then_some(Opening::Slow);
            if self.opening.is_some() {
                self.begin_connect(at.seq, at.time_ns, findings);
            }
        }
    }

    pub fn end_connect(&mut self, end_ns: Option<i64>, breakdown: Option<Breakdown>, findings: &mut Findings) {
        let (status, error) = (breakdown.map_or(0, Breakdown::status), Some(breakdown.is_some()));
        findings.finished.extend(self.open.pop_front().map(|call| Call { end_ns, status, error, ..call }));
    }

    /// Ends the calls that were made after the server closed. Its program never saw them.
    fn fail_late_calls(&mut self, findings: &mut Findings) {
        if self.server_left && !self.open.is_empty() {
            self.open.iter_mut().for_each(|call| call.for_server = false);
            self.end_calls(Ending::Closed(self.client.other()), self.last_request_ns, findings);
        }
    }

    /// An opening that is still unanswered gets its span if the server broke it off, or its client has waited long.
    fn end_opening(&mut self, ending: Ending, now_ns: i64, findings: &mut Findings) {
        let is_broken = ending.is_by(self.client.other());
        self.show_opening_after(if is_broken { 0 } else { SLOW_CONNECT_NS }, now_ns, findings);
        // A health check leaves without a word. One that leaves a hello early has a short limit or, like Go's client,
        // has found another connection, so its outcome is unknown.
        if matches!(self.opening, Some(Opening::Awaited(_))) && self.last_speaker.is_some() {
            self.show_opening_after(HALF_CLOSE_NS, now_ns, findings);
            if let Some(Opening::Slow) = self.opening.take() {
                let end_ns = (ending != Ending::Unwatched).then_some(now_ns);
                findings.finished.extend(self.open.pop_front().map(|call| Call { end_ns, ..call }));
            }
        }
        self.opening.take_if(|opening| matches!(opening, Opening::Awaited(_)));
    }

    /// For a reset that acknowledges nothing, which is how a host answers for a socket that it does not have.
    pub fn note_forgotten(&mut self, by: Side) {
        self.was_forgotten = by != self.client;
    }

    pub fn end(&mut self, ending: Ending, now_ns: i64, findings: &mut Findings) {
        if ending.is_by(self.client.other()) {
            self.open.front_mut().into_iter().for_each(|call| call.take_back_goodbye(now_ns));
        }
        self.end_opening(ending, now_ns, findings);
        self.fail_late_calls(findings);
        self.end_calls(ending, now_ns, findings);
        self.opening.take_if(|_| self.open.is_empty());
        if let Ending::Closed(side) = ending {
            // A pool's client learns of the close only from its next call.
            self.server_left |= side != self.client;
            return;
        }
        findings.losses.unparsed_bytes += match std::mem::replace(&mut self.state, State::Ignoring) {
            State::Sniffing { prefix, .. } => prefix.len() as u64,
            State::Reading { framers, .. } => framers.iter().map(Framer::held_bytes).sum(),
            State::Ignoring => 0,
        };
    }

    fn end_calls(&mut self, ending: Ending, now_ns: i64, findings: &mut Findings) {
        let mut calls = calls_at(&mut self.open, &mut self.probation, findings, now_ns);
        calls.end_probation();
        calls.finish_settling();
        if ending != Ending::Unwatched {
            // What the server never got cannot be why it closed, so only the sizes of known goodbyes pass for one.
            let was_unheard = self.server_left || self.was_forgotten;
            let is_small = |call: &Call| {
                let fits = match call.is_no_last_word {
                    true => call.req_bytes <= GOODBYE_BYTES_MAX && !was_unheard,
                    false => call.req_bytes <= GOODBYE_BYTES_MAX || JAVA_GOODBYES_BYTES.contains(&call.req_bytes),
                };
                call.opaque && fits
            };
            calls.take_back(|call| is_small(call) && now_ns - call.start_ns < WATERMARK_LAG_NS);
        }
        if ending == Ending::Closed(self.client) {
            let has_waited = now_ns - self.last_request_ns > HALF_CLOSE_NS || self.opening.is_some();
            self.client_left = has_waited || calls.answering().is_some();
            if has_waited {
                self.give_up(now_ns, findings);
            }
            return;
        }
        if ending == Ending::Reset(self.client) || (self.client_left && ending != Ending::Unwatched) {
            (0..calls.open.len()).for_each(|_| calls.leave(0));
        } else if ending != Ending::Unwatched {
            let breakdown = if matches!(ending, Ending::Reset(_)) { Breakdown::Reset } else { Breakdown::Closed };
            for call in calls.open.iter_mut() {
                call.end_ns = Some(now_ns);
                if call.stage != Stage::AnsweringUntilClose || matches!(ending, Ending::Reset(_)) {
                    if call.status == 0 && call.error != Some(true) {
                        call.status = breakdown.status();
                    }
                    call.error = call.outcome_if_cut();
                }
            }
        }
        calls.abandon_from(0);
    }

    /// The client's spans end now. The server's go on, as the server may still answer.
    fn give_up(&mut self, now_ns: i64, findings: &mut Findings) {
        for call in self.open.iter_mut().filter(|call| call.for_client) {
            let error = call.outcome_if_left(Role::Client, now_ns);
            findings.finished.push(Call { end_ns: Some(now_ns), error, for_server: false, ..*call });
            call.for_client = false;
        }
    }
}

fn calls_at<'a>(
    open: &'a mut VecDeque<Call>,
    probation: &'a mut Option<Box<Probation>>,
    findings: &'a mut Findings,
    now_ns: i64,
) -> Calls<'a> {
    Calls {
        open,
        probation,
        findings,
        ends: [Endpoint { octets: [0; 16], port: 0 }; 2],
        owners: [None; 2],
        now_ns,
        threads: [0; 2],
        doubted_ack: None,
        may_be_shifted: false,
        crossed: false,
        reversed: false,
        handover: None,
        opening: None,
    }
}
