//! One connection: learns its protocol from its content, then hands each direction to that protocol.

mod audit;
mod ending;
mod inside;

use std::collections::VecDeque;

use reqpath_records::{Breakdown, Endpoint, Exchange, Instance, Protocol, REQUEST_NS_MAX, Unproven};

use self::audit::{ClientTurn, Tally};
pub use self::ending::Ending;
use self::inside::Inside;
pub use self::inside::Plaintext;
use crate::call::{Lapse, Stage};
use crate::calls::{Calls, Handover, QUIET_NS};
use crate::framer::Framer;
use crate::initiative::Pushers;
use crate::opening::{Opening, SLOW_CONNECT_NS};
use crate::pairing::Pairing;
use crate::parser::{Parser, Place, Sample};
use crate::probation::Probation;
use crate::protocols::http2::Http2;
use crate::protocols::unknown::UnknownProtocol;
use crate::protocols::{self, Reader, Sniffed, proxy};
use crate::{Call, Chunk, Findings, Position, Role, Side, UNDECIDED_NS_MAX};

/// A protocol's own state and its box, roughly.
const PROTOCOL_BYTES: usize = 256;

/// Any bytes can pass for a protocol by chance. A parser that has not read this many calls is dropped once an end
/// has had that many turns in a row that do not fit it.
const PROVING_CALLS: u8 = 2;
const MISFITS_MAX: u8 = 3;

enum State {
    /// The bytes are too few to tell their protocol, and come from the side that spoke last.
    Sniffing {
        prefix: Vec<u8>,
        prefix_at: Position,
        /// Who spoke before them.
        prefix_follows: Option<Side>,
        unknown: Box<UnknownProtocol>,
    },
    Reading {
        parser: Box<dyn Parser>,
        framers: [Framer; 2],
        /// Counts down.
        unproven_calls: u8,
        misfits: [u8; 2],
    },
    Ignoring,
}

impl State {
    fn reading(parser: Box<dyn Parser>, in_step: [bool; 2]) -> Self {
        State::Reading { parser, framers: in_step.map(Framer::new), unproven_calls: PROVING_CALLS, misfits: [0; 2] }
    }

    fn sniffing() -> Self {
        let (prefix, prefix_at, prefix_follows, unknown) = Default::default();
        State::Sniffing { prefix, prefix_at, prefix_follows, unknown }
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
    /// Its parser took the other end for the client.
    was_turned: bool,
    pairing: Pairing,
    may_be_shifted: bool,
    /// The client will send no more. Unless it has left too, it may still read.
    client_closed: bool,
    client_left: bool,
    /// Whether its FIN shut only its sending half, if a probe has shown that.
    client_only_shut: Option<bool>,
    /// Its socket can read no answer.
    client_gone: bool,
    /// The server will send no more, so no call can be answered.
    server_left: bool,
    /// The server had no such connection when the client last spoke.
    was_forgotten: bool,
    unreadable: bool,
    protocol: Protocol,
    is_client_led: bool,
    /// One after its own bytes, while the connection was unread.
    has_server_broken_silence: bool,
    client_has_spoken: bool,
    /// It has given a mark for something that it could not read.
    is_marked: bool,
    last_speaker: Option<Side>,
    last_request_ns: i64,
    client_turn: Option<ClientTurn>,
    /// When the client last sent bytes that could not be read.
    unframed_ns: Option<i64>,
    /// Where its unanswered bytes began and how many they are, if a probe gave no more. The watermark waits for it.
    blank_request: Option<(Position, u32)>,
    state: State,
    open: VecDeque<Call>,
    probation: Option<Box<Probation>>,
    opening: Option<Opening>,
    /// Where an end's TLS is probed. It is taken out while it feeds the rest.
    inside: Option<Box<Inside>>,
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
            was_turned: false,
            pairing: Pairing::new(from_start),
            may_be_shifted: false,
            client_closed: false,
            client_left: false,
            client_only_shut: None,
            client_gone: false,
            server_left: false,
            was_forgotten: false,
            unreadable: false,
            protocol: Protocol::Tcp,
            is_client_led: false,
            has_server_broken_silence: false,
            client_has_spoken: false,
            is_marked: false,
            last_speaker: None,
            last_request_ns: 0,
            client_turn: None,
            unframed_ns: None,
            blank_request: None,
            state,
            open,
            probation: None,
            opening: None,
            inside: None,
        }
    }

    /// Values are compared among the calls of one owner.
    pub fn set_owners(&mut self, client: Option<Instance>, server: Option<Instance>) {
        self.owners = if self.client == Side::First { [client, server] } else { [server, client] };
    }

    pub fn client(&self) -> Side {
        self.client
    }

    /// Whether it may carry calls that give no spans.
    pub fn is_unreadable(&self) -> bool {
        self.is_unread_inside().unwrap_or_else(|| self.is_passed_over())
    }

    fn is_passed_over(&self) -> bool {
        self.unreadable
            || match &self.state {
                State::Sniffing { unknown, .. } => unknown.is_passing_over(),
                State::Reading { parser, .. } => parser.is_passing_over(),
                State::Ignoring => false,
            }
    }

    pub fn is_tls(&self) -> bool {
        self.protocol == Protocol::Tls || self.inside.as_ref().is_some_and(|inside| inside.is_reading)
    }

    /// Whether its protocol is known, if only as TLS.
    pub fn is_recognised(&self) -> bool {
        self.protocol != Protocol::Tcp
    }

    pub fn open_calls(&self) -> impl ExactSizeIterator<Item = &Call> {
        let is_hidden = self.probation.is_some() || self.open.front().is_some_and(Call::is_hidden);
        self.open.range(..if is_hidden { 0 } else { self.open.len() })
    }

    pub fn heap_bytes(&self) -> usize {
        let state = match &self.state {
            State::Sniffing { prefix, .. } => prefix.capacity(),
            State::Reading { parser, framers: [client, server], .. } => {
                PROTOCOL_BYTES + parser.heap_bytes() + client.heap_bytes() + server.heap_bytes()
            }
            State::Ignoring => 0,
        };
        let held = self.probation.as_ref().map_or(0, |probation| probation.finished.capacity());
        state
            + self.inside.as_ref().map_or(0, |inside| inside.heap_bytes())
            + (self.open.capacity() + held) * size_of::<Call>()
    }

    /// The earliest time at which a call may yet turn out to have begun or ended.
    pub fn undecided_since_ns(&self) -> Option<i64> {
        let unread = match &self.state {
            State::Sniffing { prefix, prefix_at, unknown, .. } => {
                unknown.undecided_since_ns().or((!prefix.is_empty()).then_some(prefix_at.time_ns))
            }
            State::Reading { parser, framers: [client, server], .. } => {
                // A broker's message may be a delivery.
                let delivered_ns = server.held_since_ns().filter(|since_ns| *since_ns > self.last_request_ns);
                parser.undecided_since_ns().or(client.held_since_ns()).or(delivered_ns)
            }
            State::Ignoring => None,
        };
        let doubted = self.probation.as_ref().map(|probation| probation.since_ns);
        let awaited = match self.opening {
            Some(Opening::Awaited(at)) => Some(at.time_ns),
            _ => None,
        };
        let oldest = |call: &Call| if call.is_hidden() { Some(call.start_ns) } else { call.earliest_end_ns() };
        unread
            .into_iter()
            .chain(self.unread_since_ns())
            .chain(doubted)
            .chain(awaited)
            .chain(self.blank_request.map(|(at, _)| at.time_ns))
            .chain(self.open.front().and_then(oldest))
            .min()
    }

    pub fn feed(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        if let Some(inside) = self.inside.take() {
            return self.feed_records(inside, from, chunk, findings);
        }
        if from == self.client && !std::mem::replace(&mut self.client_has_spoken, true) {
            match proxy::header_bytes(chunk.bytes).map(|length| chunk.after(length)) {
                Some(rest) if rest.wire_bytes() > 0 => return self.feed(from, &rest, findings),
                Some(_) => return,
                // A request may be behind the cut.
                None if chunk.missing > 0 && proxy::begins(chunk.bytes) => self.mark_unread(chunk.start(), findings),
                None => {}
            }
        }
        self.review_protocol(from, chunk, findings);
        self.whole &= chunk.missing == 0;
        // A client that speaks first was not waiting for a greeting.
        if (from != self.client || self.last_speaker.is_none())
            && let Some(Opening::Slow) = self.opening.take()
        {
            self.end_connect(Some(chunk.time_ns), None, findings);
        }
        let is_unread = |protocol| matches!(protocol, Protocol::Tcp | Protocol::Tls);
        let earlier = self.protocol;
        self.has_server_broken_silence |=
            from != self.client && is_unread(earlier) && self.pairing.server_pause_ns(chunk.time_ns) > QUIET_NS;
        match self.state {
            State::Sniffing { .. } => self.sniff(from, chunk, findings),
            _ => self.read(from, chunk, findings),
        }
        // A new reader does not know of the pushes that the last one took for records of TLS, or was yet to confirm.
        if self.has_server_broken_silence && self.protocol != earlier && is_unread(self.protocol) {
            findings.shared::<Pushers>().note(self.server_end(), chunk.time_ns);
        }
    }

    /// For a client's write that has been fed by its length alone. It is a call if its answer can be read.
    pub fn note_blank_request(&mut self, seq: u32, bytes: u32, time_ns: i64) {
        if self.open.is_empty() && !self.is_tls() && !self.unreadable {
            let (_, total) = self.blank_request.get_or_insert((Position { seq, time_ns }, 0));
            *total = total.saturating_add(bytes);
        }
    }

    /// Drops a parser that was chosen by a chance match.
    fn review_protocol(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        let State::Reading { parser, framers, unproven_calls: 1.., misfits } = &mut self.state else { return };
        let last = if from == self.client { Role::Server } else { Role::Client } as usize;
        if chunk.missing > 0 {
            *misfits = [0; 2];
        } else if self.last_speaker == Some(from.other()) {
            // Both ends may speak at once, so one that is in the middle of a sound message has not finished its turn.
            let fits =
                if parser.checks_heads() { framers[last].is_in_step() } else { framers[last].is_between_units() };
            misfits[last] = if fits { 0 } else { misfits[last] + 1 };
        }
        if misfits[last] >= MISFITS_MAX && self.protocol != Protocol::Tls {
            let mut calls = calls_at(&mut self.open, &mut self.probation, findings, chunk.time_ns);
            calls.take_back(|_| true);
            calls.open.iter_mut().for_each(|listed| listed.unproven |= Unproven::END);
            calls.abandon_from(0);
            if std::mem::take(&mut self.was_turned) {
                self.client = self.client.other();
            }
            self.mark_unread(chunk.start(), findings);
            (self.state, self.protocol, self.reversed) = (State::sniffing(), Protocol::Tcp, false);
        }
    }

    /// The caller keeps one a second of those that a process has for one server.
    fn mark_unread(&mut self, at: Position, findings: &mut Findings) {
        self.is_marked = true;
        mark_both_ends(Position { time_ns: at.time_ns.max(findings.reported_ns), ..at }, self.protocol, findings);
    }

    fn sniff(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        let State::Sniffing { prefix, prefix_at, prefix_follows, unknown } = &mut self.state else { return };
        let (earlier, earlier_at) = (std::mem::take(prefix), *prefix_at);
        let (gives_calls, has_answered_in_tls) =
            (unknown.is_trusted() && !self.unreadable, unknown.has_answered_in_tls);
        let is_awaited = from != self.client && self.client_turn.is_some();
        // A prefix has not been read, so its turn is yet to begin.
        let speaker =
            (!earlier.is_empty()).then(|| std::mem::replace(&mut self.last_speaker, *prefix_follows)).flatten();
        let earlier_chunk = Chunk {
            bytes: &earlier,
            missing: 0,
            seen: true,
            seq: earlier_at.seq,
            time_ns: earlier_at.time_ns,
            ..*chunk
        };
        if let Some(speaker) = speaker.filter(|&speaker| speaker != from) {
            if self.is_first_turn_of_client(speaker)
                && let Some(reader) = protocols::sniff_exchange(&earlier, chunk.bytes)
            {
                self.adopt(reader, speaker, Some(Role::Client), findings);
            }
            self.read(speaker, &earlier_chunk, findings);
            return self.feed(from, chunk, findings);
        }
        let joined = if earlier.is_empty() { Vec::new() } else { [&earlier, chunk.bytes].concat() };
        let bytes = if earlier.is_empty() { chunk.bytes } else { &joined };
        let place = match self.whole {
            true if self.is_first_turn_of_client(from) => Place::Opening,
            true if !self.at_start => Place::Later,
            _ => Place::Unknown,
        };
        match protocols::sniff(&Sample { bytes, wire_bytes: bytes.len() + chunk.missing as usize, place }) {
            // A short answer that was held back would leave its call open.
            Sniffed::TooShort if gives_calls || is_awaited => {}
            Sniffed::TooShort => {
                if let State::Sniffing { prefix, prefix_at, prefix_follows, .. } = &mut self.state {
                    *prefix_at = if earlier.is_empty() { chunk.start() } else { earlier_at };
                    (*prefix, *prefix_follows) = (bytes.to_vec(), self.last_speaker.replace(from));
                }
                return;
            }
            // One record shows nothing: SQL Server may encrypt only its login.
            Sniffed::Found { reader: (Protocol::Tls, _), sender: None }
                if gives_calls && !(has_answered_in_tls && from == self.client) => {}
            Sniffed::Found { reader, sender } => self.adopt(reader, from, sender, findings),
            Sniffed::Unknown => {}
        }
        if !earlier.is_empty() {
            self.read(from, &earlier_chunk, findings);
        }
        self.read(from, chunk, findings);
    }

    fn is_first_turn_of_client(&self, speaker: Side) -> bool {
        self.at_start && speaker == self.client
    }

    fn adopt(&mut self, (protocol, parser): Reader, from: Side, sender: Option<Role>, findings: &mut Findings) {
        let client = sender.map_or(self.client, |role| if role == Role::Client { from } else { from.other() });
        let cut_off = |call: Call| {
            if call.end_ns.is_some() { call } else { Call { unproven: call.unproven | Unproven::END, ..call } }
        };
        findings.finished.extend(self.open.drain(..).map(cut_off));
        if self.at_start {
            findings.greeters.note(self.server_end(), from != self.client && parser.greets());
        }
        // Unless it says who sends it, it may be from the middle of an exchange.
        self.pairing.is_proved &= self.at_start || sender.is_some();
        self.whole &= self.at_start;
        (self.unreadable, self.protocol) = (false, protocol);
        // One that has been silent since before the first report has no pipeline under way.
        self.may_be_shifted = !self.whole && findings.reported_ns == 0;
        self.was_turned = std::mem::replace(&mut self.client, client) != client;
        self.client_turn.take_if(|_| self.was_turned);
        self.reversed = self.was_turned && !self.whole;
        self.state = State::reading(parser, [client, client.other()].map(|side| self.at_start || side == from));
    }

    fn read(&mut self, from: Side, chunk: &Chunk, findings: &mut Findings) {
        let role = if from == self.client { Role::Client } else { Role::Server };
        let turned = self.last_speaker.replace(from) == Some(from.other());
        let is_silent = |since_ns: i64| chunk.time_ns - since_ns >= QUIET_NS;
        let breaks_silence =
            !self.at_start && self.pairing.is_fresh() && findings.watched_since_ns.is_some_and(is_silent);
        if role == Role::Client {
            self.last_request_ns = chunk.time_ns;
            self.pairing.is_proved |= breaks_silence;
            self.pairing.see_request(chunk.time_ns, self.open.iter().all(Call::is_settling));
        } else {
            self.pairing.see_answer(chunk.time_ns);
        }
        let before = Tally::of(findings);
        let mut calls = calls_at(&mut self.open, &mut self.probation, findings, chunk.time_ns);
        (calls.is_in_step, calls.breaks_silence) = (self.pairing.is_proved, breaks_silence);
        (calls.protocol, calls.is_client_led) = (self.protocol, self.is_client_led);
        calls.ends = [self.client, self.client.other()].map(|side| self.ends[side as usize]);
        calls.doubted_ack = (!self.whole).then_some(chunk.ack);
        calls.owners = [self.client, self.client.other()].map(|side| self.owners[side as usize]);
        calls.owners[Role::Server as usize].take_if(|_| self.server_left);
        (calls.crossed, calls.reversed) = (chunk.crossed, self.reversed);
        (calls.may_be_shifted, calls.is_unheard) = (self.may_be_shifted, role == Role::Server && self.client_left);
        let blank_request = self.blank_request.take_if(|_| role == Role::Server);
        calls.blank_request = blank_request.filter(|(at, _)| chunk.time_ns - at.time_ns <= UNDECIDED_NS_MAX);
        let mut rest: &[u8] = &[];
        match &mut self.state {
            State::Sniffing { unknown, .. } if !self.unreadable => {
                unknown.feed(role, chunk, self.at_start || turned, &mut calls);
                self.pairing.is_proved &= !chunk.is_blank();
            }
            State::Reading { parser, framers, unproven_calls, .. } => {
                let framer = &mut framers[role as usize];
                calls.is_in_step |= parser.pairs_by_id();
                rest = framer.feed(parser.as_mut(), role, chunk, turned, &mut calls);
                *unproven_calls = unproven_calls.saturating_sub(calls.finished);
                self.pairing.is_proved &= framer.is_in_step();
                // With a call open, they may be the rest of its request. Streams begin at any time.
                let may_hold_calls = calls.open.is_empty() || self.protocol == Protocol::Http2;
                if role == Role::Client && chunk.seen && !framer.is_in_step() {
                    calls.has_unread |= may_hold_calls;
                    self.unframed_ns = (!may_hold_calls).then_some(chunk.time_ns);
                } else if calls.findings.losses.stray_responses > before.losses.stray_responses {
                    calls.findings.unrecorded_ns = self.unframed_ns.take().or(calls.findings.unrecorded_ns);
                }
            }
            State::Sniffing { .. } | State::Ignoring => calls.count_unparsed(chunk.wire_bytes()),
        }
        (self.at_start, self.may_be_shifted) = (false, calls.may_be_shifted);
        if let Some(call) = calls.answering().filter(|_| role == Role::Server) {
            call.heard_ns = chunk.time_ns;
        }
        if self.opening.is_none() && calls.open.is_empty() {
            self.opening = calls.opening.map(Opening::Awaited);
        }
        if let Some(at) = calls.unread_since {
            self.is_marked = true;
            mark_both_ends(at, self.protocol, calls.findings);
        }
        let Some(handover) = calls.handover else {
            if calls.has_unread {
                self.mark_unread(chunk.start(), findings);
            }
            return self.audit(role, chunk, before, findings);
        };
        if handover == Handover::Http2 {
            self.state = State::reading(Box::new(Http2::upgraded(&mut calls)), [true; 2]);
            self.protocol = Protocol::Http2;
            return self.read(from, &chunk.after(chunk.bytes.len() - rest.len()), findings);
        }
        if handover == Handover::Sniff && !rest.is_empty() && turned {
            // The next reader must see the turn begin.
            self.last_speaker = Some(from.other());
        }
        self.unreadable = handover == Handover::GiveUp;
        // The next reader has not seen the last turn, so it cannot tell a request from a message that only trails an answer.
        self.pairing.is_proved &= self.protocol != Protocol::Tls || self.is_client_led;
        self.is_client_led |=
            matches!(self.protocol, Protocol::Smtp | Protocol::Mysql | Protocol::Postgres | Protocol::Tds);
        calls.end_probation();
        calls.abandon_from(0);
        match &mut self.state {
            // On a connection that was joined midway, a later packet may yet show a protocol that can be read.
            State::Sniffing { .. } if !self.whole => {}
            state if handover == Handover::Sniff => (*state, self.protocol) = (State::sniffing(), Protocol::Tcp),
            state => *state = State::Ignoring,
        }
        if !rest.is_empty() {
            self.feed(from, &chunk.after(chunk.bytes.len() - rest.len()), findings);
        }
    }

    /// Ends what only the passing of time can end, before a report of all that began up to `now_ns`.
    pub fn tick(&mut self, now_ns: i64, findings: &mut Findings) {
        self.tick_inside(now_ns, findings);
        self.show_opening_after(SLOW_CONNECT_NS, now_ns, findings);
        self.fail_late_calls(findings);
        findings.reported_ns = findings.reported_ns.max(now_ns);
        if self.probation.as_ref().is_some_and(|probation| !probation.is_over(now_ns)) {
            return;
        }
        calls_at(&mut self.open, &mut self.probation, findings, now_ns).end_probation();
        self.lapse(now_ns, findings);
        let settled = |call: &mut Call| matches!(call.stage, Stage::Settling { until_ns } if until_ns <= now_ns);
        if self.is_server_amid_record() {
            self.open
                .front_mut()
                .filter(|call| call.is_settling())
                .into_iter()
                .for_each(|call| call.settle(now_ns.max(call.end_ns.unwrap_or(now_ns)), QUIET_NS));
        }
        let ended = |call: Call| match call.may_be_unanswered {
            true => Call { end_ns: None, unproven: call.unproven | Unproven::END, ..call },
            false => call,
        };
        findings.finished.extend(self.open.pop_front_if(settled).map(ended));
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

    /// Then its response goes on however long it pauses, as for a client that is slow to read.
    fn is_server_amid_record(&self) -> bool {
        let State::Reading { framers: [_, server], .. } = &self.state else { return false };
        self.protocol == Protocol::Tls && server.is_in_step() && !server.is_between_units()
    }

    fn lapse(&mut self, now_ns: i64, findings: &mut Findings) {
        let due = |call: &Call| call.lapse.filter(|(at_ns, _)| *at_ns <= now_ns).map(|(_, lapse)| lapse);
        if self.open.iter().any(|call| due(call).is_some()) {
            let mut calls = calls_at(&mut self.open, &mut self.probation, findings, now_ns);
            calls.take_back(|call| due(call) == Some(Lapse::Forgotten));
            calls.abandon_where(|call| due(call) == Some(Lapse::Abandoned));
            calls.open.iter_mut().filter(|call| due(call).is_some()).for_each(|call| call.lapse = None);
        }
    }

    /// Opens a call that stands for an attempt to connect, which the server's program never sees.
    pub fn begin_connect(&mut self, seq: u32, time_ns: i64, findings: &mut Findings) {
        let mut calls = calls_at(&mut self.open, &mut self.probation, findings, time_ns);
        let call = calls.begin("connect".into(), Position { seq, time_ns });
        (call.exchange, call.for_server) = (Exchange::Connect, false);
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
}

fn mark_both_ends(at: Position, protocol: Protocol, findings: &mut Findings) {
    // Their numbers are no call's nor each other's, so that they are joined to nothing.
    for (offset, for_client) in [(1, true), (2, false)] {
        let mark = findings.blind_mark(at.seq.wrapping_add(offset), at.time_ns);
        findings.finished.push(Call { protocol, for_client, for_server: !for_client, ..mark });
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
        protocol: Protocol::Tcp,
        ends: [Endpoint { octets: [0; 16], port: 0 }; 2],
        owners: [None; 2],
        now_ns,
        doubted_ack: None,
        is_in_step: false,
        may_be_shifted: false,
        breaks_silence: false,
        is_client_led: false,
        crossed: false,
        reversed: false,
        is_unheard: false,
        handover: None,
        opening: None,
        blank_request: None,
        has_unread: false,
        unread_since: None,
        finished: 0,
    }
}
