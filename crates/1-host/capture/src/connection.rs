//! One TCP connection, from its opening or from wherever the capture joined it, to its close.

use reqpath_records::{Breakdown, Endpoint, Instance, Kind, MILLISECOND_NS, SECOND_NS, Span, Unproven};
use reqpath_wire::{Call, Chunk, Conversation, Ending, Findings, SLOW_CONNECT_NS, Side, UNDECIDED_NS_MAX};

use crate::backlog::Backlog;
use crate::closed::Numbers;
use crate::copies::Copies;
use crate::identity::{Actor, End, Identity, Owners, Pair};
use crate::inbox::Inbox;
use crate::late_answer::LateAnswer;
use crate::marks::Exchange;
use crate::observed::{SocketId, Sought};
use crate::packet::Segment;
use crate::reassembly::Reassembly;

const UNOWNED_IDLE_NS_MAX: i64 = 2 * SECOND_NS;
const IDLE_NS_MAX: i64 = 3 * 3600 * SECOND_NS;
const PROVISIONAL_OWNERS_NS: i64 = SECOND_NS;
/// A first SYN is repeated after a second, on a timer that may be late by an eighth.
const REPEAT_NS_MIN: i64 = 500 * MILLISECOND_NS;
/// Half of Linux's shortest time-out.
const RETRANSMITTED_AFTER_NS: i64 = reqpath_records::SECOND_NS / 10;
const REPEAT_NS_MAX: i64 = 1200 * MILLISECOND_NS;
/// Linux first repeats data after this long. From then on it sends nothing else, not even a FIN, until it hears back.
const FIRST_TIMEOUT_NS: i64 = 200 * MILLISECOND_NS;
/// The kernel waits 3 s for a neighbour, unless it is told otherwise.
pub(crate) const UNSENT_NS_MAX: i64 = 10 * SECOND_NS;

/// A client that leaves sooner than this after it has spoken has not waited for an answer.
pub(crate) const WAITED_NS_MIN: i64 = 50 * MILLISECOND_NS;

/// The lower endpoint is [`Side::First`].
pub(crate) type Ends = [Endpoint; 2];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Connecting { since_ns: i64, has_span: bool },
    Open,
    Closed,
}

/// What reading a segment adds to.
#[derive(Default)]
pub(crate) struct Harvest {
    pub findings: Findings,
    /// Sent, but in no captured packet.
    pub missed_bytes: u64,
    /// None of those was sent before this.
    pub missed_since_ns: Option<i64>,
}

/// The times up to which packets, and the probes' events, have been lost.
#[derive(Clone, Copy)]
pub(crate) struct LossEnds {
    pub packets_ns: i64,
    pub events_ns: i64,
}

pub(crate) struct Connection {
    pub ends: Ends,
    pub conversation: Conversation,
    began_ns: i64,
    pub active_ns: i64,
    /// When the last bytes that were read in order were seen.
    read_ns: i64,
    /// Packets have shown it, and not only probes.
    pub is_captured: bool,
    /// When either end last sent data or a SYN, and when that last was a repeat after a time-out.
    sent_ns: i64,
    pub retransmitted_ns: i64,
    /// Up to this time its server is known to have sent nothing that was missed unnoticed.
    pub confirmed_ns: i64,
    pub copies: Copies,
    /// By side, where events have shown them. Such a socket needs no looks.
    pub sockets: [Option<(SocketId, Actor)>; 2],
    /// By side, where its latest run of bytes began.
    turns: [Option<u32>; 2],
    last_speaker: Option<Side>,
    pub late_answer: LateAnswer,
    /// A probe has given only the length of some of its client's bytes.
    pub has_cut_request: bool,
    /// When and how its attempt to connect seems to have failed, which holds unless the SYN is repeated or answered.
    /// Linux passes over an ICMP error that comes while `connect` still runs, as that of the host's own firewall does.
    failure: Option<(i64, Breakdown)>,
    /// The time of the last report, if the client's socket was still trying then.
    dialling_ns: Option<i64>,
    /// When the socket was found to have gone, if `failure` rests on that.
    abandoned_ns: Option<i64>,
    /// While the client has sent data and the server nothing since, when the client is last known to have waited.
    unheard_ns: Option<i64>,
    backlog: Backlog,
    /// By side, of those that have been sent a message which awaits nothing.
    inboxes: [Option<Box<Inbox>>; 2],
    /// It is known only from its socket, and `syn_seq` is made up.
    is_unsent: bool,
    phase: Phase,
    syn_seq: Option<u32>,
    /// The number of its server's first byte, if the handshake was seen.
    server_seq: Option<u32>,
    /// It has come further than an attempt to connect.
    opened: bool,
    /// How often calls have ended on it, up to a point.
    answers: u8,
    directions: [Reassembly; 2],
    told_ended: [bool; 2],
    exchange: Exchange,
    /// With the client that they were found for, and when.
    owners: Option<(Owners, Side, i64)>,
    /// When they were first dropped as stale.
    reviewed_ns: Option<i64>,
}

pub(crate) fn ends_and_sender(segment: &Segment) -> (Ends, Side) {
    let (source, destination) = (segment.source, segment.destination);
    if source <= destination { ([source, destination], Side::First) } else { ([destination, source], Side::Second) }
}

/// For a connection that is joined midway. A listener is the surest sign, and the ports are only a guess.
fn is_from_client(&Segment { source, destination, .. }: &Segment, identity: &mut dyn Identity) -> bool {
    match [[source, destination], [destination, source]].map(|ends| identity.role(ends)) {
        [_, Some(Kind::Server)] | [Some(Kind::Client), None] => true,
        [Some(Kind::Server), _] | [None, Some(Kind::Client)] => false,
        _ => source.port > destination.port,
    }
}

impl Connection {
    pub fn new(first: &Segment, identity: &mut dyn Identity) -> Self {
        let (ends, sender) = ends_and_sender(first);
        let from_client = if first.syn { first.opens() } else { is_from_client(first, identity) };
        let client = if from_client { sender } else { sender.other() };
        let connecting = Phase::Connecting { since_ns: first.time_ns, has_span: false };
        Connection {
            ends,
            conversation: Conversation::new(client, ends, first.syn),
            began_ns: first.time_ns,
            active_ns: first.time_ns,
            read_ns: first.time_ns,
            is_captured: false,
            sent_ns: i64::MAX,
            retransmitted_ns: i64::MIN,
            confirmed_ns: first.time_ns,
            copies: Copies::default(),
            sockets: [None; 2],
            turns: [None; 2],
            last_speaker: None,
            late_answer: LateAnswer::default(),
            has_cut_request: false,
            failure: None,
            dialling_ns: None,
            abandoned_ns: None,
            unheard_ns: None,
            backlog: Backlog::default(),
            inboxes: [None, None],
            is_unsent: false,
            phase: if first.opens() { connecting } else { Phase::Open },
            syn_seq: first.opens().then_some(first.seq),
            server_seq: None,
            opened: !first.opens(),
            answers: 0,
            directions: Default::default(),
            told_ended: [false; 2],
            exchange: Exchange::default(),
            owners: None,
            reviewed_ns: None,
        }
    }

    pub fn numbers(&self) -> Numbers {
        Numbers { syn_seq: self.syn_seq, next: self.directions.each_ref().map(Reassembly::next) }
    }

    /// For an attempt that is known only from its socket, which may not last until the span ends.
    pub fn await_syn(&mut self, identity: &mut dyn Identity) {
        (self.is_unsent, self.dialling_ns) = (true, Some(self.active_ns));
        self.owners(identity);
    }

    /// The server, while its SYN has not shown.
    pub fn unsent_to(&self) -> Option<Endpoint> {
        self.is_unsent.then(|| self.pair().server)
    }

    /// Its machine answers, so its SYN has left under a translated address, as a connection of its own. It has failed
    /// only if it had been given up by `back_ns`.
    pub fn withdraw(&mut self, back_ns: i64, harvest: &mut Harvest) {
        if self.abandoned_ns.is_none_or(|abandoned_ns| abandoned_ns > back_ns) {
            self.failure = None;
        }
        self.close(Ending::Unwatched, harvest);
    }

    pub fn take_number(&mut self, syn_seq: u32) {
        if std::mem::take(&mut self.is_unsent) {
            self.syn_seq = Some(syn_seq);
        }
    }

    /// When the socket of this SYN's attempt was found to have gone.
    pub fn abandoned_ns(&self, syn: &Segment) -> Option<i64> {
        self.abandoned_ns.filter(|_| self.failure.is_some() && self.syn_seq == Some(syn.seq))
    }

    /// The mark that a segment of an unreadable connection gives, if any.
    pub fn blind_mark(&mut self, segment: &Segment, sender: Side, findings: &mut Findings) -> Option<Call> {
        let is_asking = sender == self.conversation.client();
        self.conversation
            .is_unreadable()
            .then(|| self.exchange.mark(segment, is_asking, self.conversation.is_tls(), findings))
            .flatten()
    }

    /// Whether this is a SYN that comes again, because nothing has answered it.
    pub fn is_repeating_syn(&self, segment: &Segment) -> bool {
        segment.opens()
            && matches!(self.phase, Phase::Connecting { since_ns, .. } if segment.time_ns - since_ns > REPEAT_NS_MIN)
    }

    pub fn connecting_since_ns(&self) -> Option<i64> {
        if let Phase::Connecting { since_ns, .. } = self.phase { Some(since_ns) } else { None }
    }

    pub fn has_opened(&self) -> bool {
        self.opened
    }

    /// Whether it is an attempt to connect whose answer would bear this acknowledgement number.
    pub fn awaits(&self, ack: u32) -> bool {
        !self.opened && self.syn_seq == Some(ack.wrapping_sub(1))
    }

    /// A server that still remembers an earlier connection between these ports answers a SYN with that one's numbers.
    /// The client resets those, and repeats its SYN (RFC 9293, 3.5.1).
    fn clears_earlier_connection(&self, segment: &Segment, sender: Side) -> bool {
        if self.opened || segment.syn || segment.wire_bytes() > 0 {
            return false;
        }
        match sender == self.conversation.client() {
            true => segment.reset && !self.awaits(segment.seq),
            false => !segment.reset && segment.ack.is_some_and(|ack| !self.awaits(ack)),
        }
    }

    /// For a segment that is about to be handled, whether it is a captured FIN with which the client closes first.
    pub fn is_departure(&self, segment: &Segment, sender: Side) -> bool {
        segment.fin && segment.window.is_some() && sender == self.conversation.client() && self.told_ended == [false; 2]
    }

    /// Whether it has been open for long, with no byte from either end and no span for that.
    pub fn has_been_silent(&self, now_ns: i64, findings: &Findings) -> bool {
        let is_unused = self.syn_seq.is_some() && self.last_speaker.is_none();
        is_unused && now_ns - self.began_ns > SLOW_CONNECT_NS && !self.conversation.expects_greeting(findings)
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    pub fn memory_bytes(&self) -> usize {
        let table_slot = 2 * size_of::<(Ends, Box<Self>)>();
        let inboxes = self.inboxes.iter().flatten().map(|_| size_of::<Inbox>());
        let held: usize = self.directions.iter().map(Reassembly::heap_bytes).chain(inboxes).sum();
        // Each batch lists every open call, and a few batches may be waiting.
        let listed = self.conversation.open_calls().len() * 4 * size_of::<Span>();
        size_of::<Self>() + table_slot + held + listed + self.copies.heap_bytes() + self.conversation.heap_bytes()
    }

    /// At most, as a call may lack the span of one side.
    pub fn open_spans(&self) -> usize {
        let sides = self.owners.map_or(0, |(owners, ..)| owners.client.iter().chain(&owners.server).count());
        sides * self.conversation.open_calls().len()
    }

    /// A side's own endpoint and its peer's, as they were seen nearest to it.
    pub fn view(&self, side: Side) -> [Endpoint; 2] {
        let ends = self.copies.view(side).unwrap_or(self.ends);
        [ends[side as usize], ends[side.other() as usize]]
    }

    /// As its client has it.
    pub fn pair(&self) -> Pair {
        self.end(self.conversation.client()).pair
    }

    fn end(&self, side: Side) -> End {
        let (ends, client) = (self.copies.view(side).unwrap_or(self.ends), self.conversation.client());
        End {
            pair: Pair { client: ends[client as usize], server: ends[client.other() as usize], syn_seq: self.syn_seq },
            actor: self.sockets[side as usize].map(|(_, actor)| actor),
            begins_here: self.copies.begins_here(side),
            has_lasted: self.reviewed_ns.is_some_and(|reviewed_ns| self.read_ns > reviewed_ns)
                && self.told_ended == [false; 2],
        }
    }

    /// For a segment that is about to be handled.
    pub fn note_turn(&mut self, segment: &Segment, sender: Side) {
        if segment.wire_bytes() > 0 && self.last_speaker.replace(sender) != Some(sender) {
            self.turns[sender as usize] = Some(segment.seq);
        }
    }

    /// Unless its socket is known, or that end is another host's.
    pub fn sought(&self, side: Side) -> Option<Sought> {
        let is_client = side == self.conversation.client();
        let is_owned = |(owners, ..): (Owners, _, _)| if is_client { owners.client } else { owners.server }.is_some();
        let may_be_here = self.owners.is_none_or(is_owned) || self.copies.begins_here(side);
        let sides = [side as usize, side.other() as usize];
        (self.sockets[side as usize].is_none() && may_be_here).then(|| Sought {
            place: (self.ends, side),
            ends: self.view(side),
            syn_seq: self.syn_seq.filter(|_| is_client),
            turns: sides.map(|side| self.turns[side]),
            next: sides.map(|side| self.directions[side].next().or(self.turns[side])),
        })
    }

    /// A span that has been reported as open must keep its instance.
    pub fn take_socket(&mut self, side: Side, socket: (SocketId, Actor), reported_ns: i64) {
        self.sockets[side as usize] = Some(socket);
        match &mut self.owners {
            Some((owners, ..)) if self.conversation.open_calls().next().is_some_and(|it| it.start_ns < reported_ns) => {
                owners.provisional = true;
            }
            _ => self.forget_owners(),
        }
    }

    pub fn forget_owners(&mut self) {
        self.owners = None;
    }

    pub fn is_client_probed(&self) -> bool {
        self.sockets[self.conversation.client() as usize].is_some()
    }

    /// Whether a reset would now make the client's next write fail unseen. Probes report that on a socket that has had a call.
    pub fn hides_failed_write(&self) -> bool {
        self.opened
            && self.told_ended == [false; 2]
            && self.conversation.open_calls().next().is_none()
            && (self.answers == 0 || !self.is_client_probed())
    }

    /// Also asks for the server's worker, which is not known before it has accepted the connection.
    pub fn owners_with_workers(&mut self, identity: &mut dyn Identity, answered: bool) -> Owners {
        self.answers = self.answers.saturating_add(answered.into());
        if self.owners(identity).awaits_worker
            && let Some((instance, worker)) =
                identity.acceptor(self.end(self.conversation.client().other()), self.answers)
            && let Some((owners, ..)) = &mut self.owners
        {
            owners.server = owners.server.map(|guess| instance.filter(|_| owners.awaits_instance).unwrap_or(guess));
            owners.guesses_server &= instance.is_none();
            (owners.server_worker, owners.awaits_worker, owners.awaits_instance) = (worker, false, false);
        }
        self.owners(identity)
    }

    pub fn owners(&mut self, identity: &mut dyn Identity) -> Owners {
        let client = self.conversation.client();
        match self.owners {
            Some((owners, found_for, _)) if found_for == client => owners,
            _ => {
                let owners = identity.owners(self.end(client), self.end(client.other()), self.opened);
                self.owners.insert((owners, client, self.active_ns)).0
            }
        }
    }

    fn is_watched(&mut self, identity: &mut dyn Identity) -> bool {
        let owners = self.owners(identity);
        self.conversation.set_owners(owners.client, owners.server);
        owners.client.or(owners.server).is_some()
    }

    /// A packet's copies, and a fast retransmission, come too soon to count. A keep-alive may repeat one byte.
    fn note_retransmission(&mut self, segment: &Segment, sender: Side) {
        if segment.syn || segment.wire_bytes() > 1 && !segment.reset {
            let quiet_ns = segment.time_ns.saturating_sub(std::mem::replace(&mut self.sent_ns, segment.time_ns));
            if quiet_ns >= RETRANSMITTED_AFTER_NS && self.directions[sender as usize].is_beyond(segment.seq) {
                self.retransmitted_ns = segment.time_ns;
            }
        }
    }

    pub fn handle(&mut self, segment: &Segment, sender: Side, identity: &mut dyn Identity, harvest: &mut Harvest) {
        if self.clears_earlier_connection(segment, sender) {
            return;
        }
        self.active_ns = segment.time_ns;
        self.is_captured |= segment.window.is_some();
        self.note_retransmission(segment, sender);
        if let Phase::Connecting { since_ns, .. } = self.phase {
            if segment.syn || segment.reset || segment.icmp_error.is_some() {
                self.confirm(segment.time_ns);
            }
            self.failure.take_if(|(at_ns, _)| segment.time_ns - *at_ns > REPEAT_NS_MIN);
            if let Some(breakdown) = segment.icmp_error.filter(|_| segment.time_ns - since_ns < REPEAT_NS_MIN) {
                self.failure.get_or_insert((segment.time_ns, breakdown));
                // Its process may not last until the span ends.
                self.owners(identity);
                return self.open_connect_span(&mut harvest.findings);
            }
            // The error is captured before the host's firewall, which may keep it from the socket.
            if segment.icmp_error.is_some() && identity.is_dialling(self.pair()) == Some(true) {
                self.dialling_ns = Some(segment.time_ns);
                return;
            }
        }
        if !segment.opens() {
            if !self.opened && !segment.reset {
                (self.opened, self.owners) = (true, None);
                if segment.syn && self.conversation.expects_greeting(&harvest.findings) && self.is_watched(identity) {
                    self.conversation.await_greeting(segment.ack.unwrap_or(0), segment.time_ns);
                }
            }
            let breakdown = segment.icmp_error.or(segment.reset.then_some(Breakdown::Refused));
            self.end_connecting(Some(segment.time_ns), breakdown, &mut harvest.findings);
        }
        let seq = segment.seq.wrapping_add(segment.syn.into());
        let (from, to) = (sender as usize, sender.other() as usize);
        if segment.syn {
            self.server_seq = self.server_seq.or(segment.ack.map(|_| seq));
            self.directions[from].start_at(seq);
            segment.ack.into_iter().for_each(|ack| self.directions[to].start_at(ack));
        }
        // A bare acknowledgement may have overtaken its data on the way into a merged file, so it proves no loss.
        let has_data = segment.wire_bytes() > 0 && !segment.reset;
        if has_data && sender == self.conversation.client() && !self.is_client_probed() {
            let is_overdue = self
                .conversation
                .open_calls()
                .next()
                .is_some_and(|it| segment.time_ns - it.start_ns >= FIRST_TIMEOUT_NS);
            let is_repeat = self.directions[from].is_beyond(seq);
            self.late_answer.see_request(is_overdue, is_repeat, self.backlog.is_large(), segment.time_ns);
        }
        if sender != self.conversation.client() {
            self.unheard_ns = None;
            self.late_answer.see_server();
        } else if has_data {
            self.unheard_ns.get_or_insert(segment.time_ns + FIRST_TIMEOUT_NS);
        }
        if has_data {
            self.backlog.handle_data(sender == self.conversation.client(), segment.wire_bytes());
        }
        self.inboxes[from].iter_mut().for_each(|inbox| inbox.see_sent(segment));
        self.inboxes[to].iter_mut().for_each(|inbox| inbox.see_received(segment));
        let proves_loss = has_data || segment.fin || segment.reset || self.directions[to].waiting_since_ns().is_some();
        if proves_loss && (self.owners.is_some() || has_data) && self.is_watched(identity) {
            if let Some(ack) = segment.ack {
                // The bytes that it shows to be lost may answer a request that waits behind a hole. Were that read after
                // them, it would take the next one's answer.
                if self.directions[from].waiting_since_ns().is_some() && self.directions[to].is_short_of(ack) {
                    let deliver = &mut deliverer(&mut self.conversation, sender, &mut self.read_ns, harvest);
                    self.directions[from].flush_before(seq, deliver);
                }
                let deliver = &mut deliverer(&mut self.conversation, sender.other(), &mut self.read_ns, harvest);
                self.directions[to].acknowledge(ack, segment.time_ns, deliver);
            }
            if has_data {
                let (ack, time_ns) = (segment.ack.unwrap_or(0), segment.time_ns);
                let crossed = self.directions[to].is_beyond(ack);
                let (bytes, missing) = (segment.payload, segment.missing);
                let chunk = Chunk { bytes, missing, seen: true, is_copy: false, seq, ack, crossed, time_ns };
                self.directions[from]
                    .push(chunk, &mut deliverer(&mut self.conversation, sender, &mut self.read_ns, harvest));
            }
        }
        let answers = &self.directions[self.conversation.client().other() as usize];
        let shown = if sender == self.conversation.client() { segment.ack } else { Some(seq) };
        if shown.is_some_and(|shown| !answers.is_short_of(shown) && (answers.next().is_some() || proves_loss)) {
            self.confirm(segment.time_ns);
        }
        if segment.reset {
            if segment.ack.is_none() {
                self.conversation.note_forgotten(sender);
            }
            return self.close(Ending::Reset(sender), harvest);
        }
        if segment.fin {
            self.directions[from].end_at(seq.wrapping_add(segment.wire_bytes()));
        }
        self.tell_endings(&mut harvest.findings);
    }

    pub fn confirm(&mut self, time_ns: i64) {
        self.confirmed_ns = self.confirmed_ns.max(time_ns);
    }

    /// What is unproven of a call that has had no whole answer by `now_ns`, if that may have been in a loss.
    pub fn doubt_of(&self, call: &Call, losses: LossEnds, now_ns: i64) -> Unproven {
        let lost_ns = if self.is_captured { losses.packets_ns } else { losses.events_ns };
        match (call.end_ns, call.error) {
            _ if lost_ns.min(call.end_ns.unwrap_or(now_ns)) <= call.start_ns.max(self.confirmed_ns) => Unproven::NONE,
            (_, Some(true)) => Unproven::END | Unproven::OUTCOME,
            (Some(_), _) if call.resp_bytes > 0 || !call.awaits_answer() => Unproven::NONE,
            _ => Unproven::END,
        }
    }

    fn tell_endings(&mut self, findings: &mut Findings) {
        for side in [Side::First, Side::Second] {
            if self.directions[side as usize].has_ended()
                && !std::mem::replace(&mut self.told_ended[side as usize], true)
            {
                self.conversation.end(Ending::Closed(side), self.active_ns, findings);
            }
        }
        if self.told_ended == [true; 2] {
            self.phase = Phase::Closed;
        }
    }

    /// An attempt that was refused or slow gives a span.
    fn end_connecting(&mut self, end_ns: Option<i64>, breakdown: Option<Breakdown>, findings: &mut Findings) {
        self.failure = None;
        if breakdown.is_some() {
            self.open_connect_span(findings);
        }
        if let Phase::Connecting { has_span, .. } = self.phase {
            if has_span {
                self.conversation.end_connect(end_ns, breakdown, findings);
            }
            self.phase = Phase::Open;
        }
    }

    fn open_connect_span(&mut self, findings: &mut Findings) {
        if let Phase::Connecting { since_ns, has_span: has_span @ false } = &mut self.phase {
            *has_span = true;
            self.conversation.begin_connect(self.syn_seq.unwrap_or(0), *since_ns, findings);
        }
    }

    /// Its ports have been taken again, so an attempt that is still unanswered has been given up.
    pub fn supersede(&mut self, findings: &mut Findings) {
        if self.failure.is_none() {
            self.end_connecting(None, Some(Breakdown::TimedOut), findings);
        }
    }

    /// Its client was seen to leave. After a moment only, it may have had its answer first.
    pub fn abandon(&mut self, time_ns: i64, harvest: &mut Harvest) {
        let Some(since_ns) = self.connecting_since_ns() else { return };
        let is_final = self.failure.is_some() || time_ns - since_ns >= WAITED_NS_MIN;
        self.failure.get_or_insert((time_ns, Breakdown::TimedOut));
        self.abandoned_ns = Some(time_ns);
        self.confirm(time_ns);
        if is_final {
            self.close(Ending::Unwatched, harvest);
        }
    }

    /// Its socket has connected. If no packet has shown that, its packets take a path that is not in view.
    pub fn lose_sight(&mut self, harvest: &mut Harvest) {
        if self.connecting_since_ns().is_some() {
            self.failure = None;
            self.close(Ending::Unwatched, harvest);
        }
    }

    /// For a close whose FIN waits behind other bytes.
    pub fn leave(&mut self, side: Side, time_ns: i64, findings: &mut Findings) {
        if side == self.conversation.client() && self.is_client_waiting() {
            self.confirm(time_ns);
            self.conversation.leave_unread(time_ns, findings);
        }
    }

    /// For a side that will read nothing beyond `ack`. It may have read an answer whose write is still to be reported.
    pub fn note_gone(&mut self, side: Side, ack: u32, time_ns: i64) {
        let answers = &self.directions[side.other() as usize];
        let is_up_to_date = answers.next().is_none_or(|next| next == ack) || answers.is_beyond(ack);
        if side == self.conversation.client() && is_up_to_date {
            self.conversation.note_client_gone();
            self.confirm(time_ns);
        }
    }

    pub fn close(&mut self, ending: Ending, harvest: &mut Harvest) {
        if let Some((at_ns, breakdown)) = self.failure {
            self.end_connecting(Some(at_ns), Some(breakdown), &mut harvest.findings);
        }
        self.expire_holes(i64::MAX, harvest);
        self.conversation.end(ending, self.active_ns, &mut harvest.findings);
        self.phase = Phase::Closed;
    }

    fn expire_holes(&mut self, now_ns: i64, harvest: &mut Harvest) {
        for side in [Side::First, Side::Second] {
            self.directions[side as usize]
                .expire(now_ns, &mut deliverer(&mut self.conversation, side, &mut self.read_ns, harvest));
        }
    }

    /// A client that gives up an attempt to connect sends nothing, but its socket goes. The attempt ends when that was
    /// last seen, and so within the request that made it.
    pub fn watch_attempt(&mut self, now_ns: i64, identity: &mut dyn Identity) {
        // A repeated SYN does not show while it waits for a neighbour.
        if self.is_failure_due(now_ns) && self.abandoned_ns.is_none() && identity.is_dialling(self.pair()) == Some(true)
        {
            self.failure = None;
        }
        if matches!(self.phase, Phase::Connecting { .. }) && self.failure.is_none() {
            let is_dialling = self.is_client_probed().then_some(true).or_else(|| identity.is_dialling(self.pair()));
            let seen_ns = std::mem::replace(&mut self.dialling_ns, (is_dialling == Some(true)).then_some(now_ns));
            if is_dialling == Some(true) && !self.is_client_probed() {
                self.confirm(now_ns);
            }
            let end_ns = seen_ns.filter(|_| is_dialling == Some(false)).map(|seen_ns| seen_ns.max(self.active_ns));
            self.failure = end_ns.map(|end_ns| (end_ns, Breakdown::TimedOut));
            self.abandoned_ns = end_ns.map(|_| now_ns);
        }
    }

    /// No packet shows that a client gives up a call while the path is cut, but its socket does. The call ends when the
    /// client was last seen to wait, as an attempt does.
    pub fn watch_unheard_call(&mut self, now_ns: i64, identity: &mut dyn Identity, findings: &mut Findings) {
        let Some(waited_ns) = self.unheard_ns.filter(|waited_ns| *waited_ns < now_ns) else { return };
        self.unheard_ns = Some(now_ns);
        let wants_look = !self.is_client_probed() && self.is_client_waiting();
        let has_left = wants_look.then(|| identity.has_left_unheard(self.pair())).flatten();
        self.late_answer.is_socket_in_view = has_left.is_some();
        if has_left == Some(true) {
            self.confirm(now_ns);
            self.conversation.note_client_closing(false);
            self.conversation.end(Ending::Closed(self.conversation.client()), waited_ns, findings);
        }
    }

    /// Nor does one while the server's window is shut.
    pub fn watch_backlog(
        &mut self,
        [reported_ns, now_ns]: [i64; 2],
        identity: &mut dyn Identity,
        findings: &mut Findings,
    ) {
        if !self.backlog.wants_look() || self.is_client_probed() || !self.is_client_waiting() {
            return;
        }
        let (queue, is_opaque) = (identity.queue(self.pair()), self.conversation.open_calls().any(|call| call.opaque));
        if let Some(waited_ns) = self.backlog.handle_look(queue, is_opaque, now_ns) {
            self.conversation.leave_unread(waited_ns, findings);
        } else if queue.is_some_and(|queue| !queue.is_held && queue.is_stalled) {
            self.conversation.lose_client(reported_ns, findings);
        }
    }

    /// For a call that has ended.
    pub fn see_message(&mut self, call: &Call) {
        let client = self.conversation.client();
        if let Some(end) = call.unanswering_receiver() {
            let side = if end == Kind::Client { client } else { client.other() };
            self.inboxes[side as usize].get_or_insert_default();
        }
    }

    /// For how long its client, and its server, have left such messages unread.
    pub fn watch_inboxes(&mut self, now_ns: i64, identity: &mut dyn Identity) -> [i64; 2] {
        let (client, owners) = (self.conversation.client(), self.owners.map(|it| it.0).unwrap_or_default());
        [(client, owners.client), (client.other(), owners.server)].map(|(side, owner)| {
            let Some(mut inbox) = self.inboxes[side as usize].take() else { return 0 };
            inbox.look(owner.and_then(|_| identity.unread_bytes(self.view(side))), now_ns);
            self.inboxes[side as usize].insert(inbox).stalled_ns(now_ns)
        })
    }

    /// The client of a channel whose path is cut. It goes on making calls, which no packet shows until the path is back.
    pub fn client_with_unseen_calls(&self) -> Option<Instance> {
        let is_channel = || self.conversation.open_calls().any(|call| call.stream() != 0);
        self.owners.filter(|_| self.late_answer.is_cut() && is_channel())?.0.client
    }

    /// When its last bytes were seen, if a call is open.
    #[cfg(target_os = "linux")]
    pub fn awaiting_since_ns(&self) -> Option<i64> {
        let is_awaiting = self.conversation.open_calls().any(|call| call.for_client || call.for_server);
        (self.phase == Phase::Open && is_awaiting).then_some(self.read_ns)
    }

    /// How many bytes its server is known to have sent, on the circle of sequence numbers.
    #[cfg(target_os = "linux")]
    pub fn server_bytes(&self) -> Option<u32> {
        Some(self.directions[self.conversation.client().other() as usize].next()?.wrapping_sub(self.server_seq?))
    }

    /// The number of its server's next byte.
    #[cfg(target_os = "linux")]
    pub fn server_position(&self) -> Option<u32> {
        self.directions[self.conversation.client().other() as usize].position()
    }

    /// Those that events have shown, and that have not been seen to close.
    #[cfg(target_os = "linux")]
    pub fn open_sockets(&self) -> Vec<(SocketId, Actor)> {
        self.sockets
            .iter()
            .zip(self.told_ended)
            .filter_map(|(socket, has_ended)| socket.filter(|_| !has_ended))
            .collect()
    }

    fn is_client_waiting(&self) -> bool {
        !self.told_ended[self.conversation.client() as usize]
            && self.conversation.open_calls().any(|call| call.for_client)
    }

    /// Does what the passing of time calls for, and says whether the connection is still worth keeping.
    pub fn tick(&mut self, now_ns: i64, harvest: &mut Harvest) -> bool {
        let idle_ns = now_ns - self.active_ns;
        match self.phase {
            _ if self.is_failure_due(now_ns) => {
                self.close(Ending::Unwatched, harvest);
                return false;
            }
            // The only other sign that a client has given up is that its next SYN, due at twice the wait, never comes.
            Phase::Connecting { since_ns, .. }
                if self.failure.is_none()
                    && !(self.dialling_ns.is_some() && idle_ns < UNSENT_NS_MAX)
                    && idle_ns > (self.active_ns - since_ns) / 8 * 9 + SECOND_NS + SLOW_CONNECT_NS =>
            {
                self.end_connecting(None, Some(Breakdown::TimedOut), &mut harvest.findings);
                // A router's ICMP error may yet quote its SYN.
                self.phase = Phase::Closed;
                return false;
            }
            Phase::Connecting { since_ns, .. } if now_ns - since_ns > SLOW_CONNECT_NS => {
                self.open_connect_span(&mut harvest.findings);
            }
            _ => {}
        }
        self.expire_holes(now_ns, harvest);
        self.tell_endings(&mut harvest.findings);
        self.conversation.tick(now_ns, &mut harvest.findings);
        // One that is passed over is forgotten, so that it is joined afresh should it turn out to have an owner.
        let unowned = self.owners.is_some_and(|(owners, ..)| owners.client.or(owners.server).is_none());
        idle_ns < IDLE_NS_MAX && !(unowned && (idle_ns > UNOWNED_IDLE_NS_MAX || self.has_stale_owners(now_ns)))
    }

    fn has_stale_owners(&self, now_ns: i64) -> bool {
        self.owners.is_some_and(|(owners, _, found_ns)| owners.provisional && now_ns - found_ns > PROVISIONAL_OWNERS_NS)
    }

    /// Has its owners looked up again, if one of them is among these.
    pub fn doubt_owners(&mut self, renamed: &[Instance]) {
        if let Some((owners, ..)) = &mut self.owners {
            owners.provisional |= [owners.client, owners.server].iter().flatten().any(|owner| renamed.contains(owner));
        }
    }

    /// An open span must keep its instance, so a guess is dropped only between calls.
    pub fn review_owners(&mut self, now_ns: i64) {
        if self.has_stale_owners(now_ns) && self.conversation.open_calls().next().is_none() {
            self.owners = None;
            self.reviewed_ns.get_or_insert(now_ns);
        }
        if self.unplaced_since_ns().is_some_and(|since_ns| now_ns - since_ns > UNDECIDED_NS_MAX)
            && let Some((owners, ..)) = &mut self.owners
        {
            owners.awaits_instance = false;
        }
    }

    /// The start of a request whose instance is not known yet.
    fn unplaced_since_ns(&self) -> Option<i64> {
        self.owners.filter(|(owners, ..)| owners.awaits_instance)?;
        self.conversation.open_calls().next().map(|call| call.start_ns)
    }

    /// When its attempt to connect ended, unless that turns out to go on.
    pub fn failed_ns(&self) -> Option<i64> {
        self.failure.map(|(at_ns, _)| at_ns)
    }

    fn is_failure_due(&self, now_ns: i64) -> bool {
        self.failed_ns().is_some_and(|at_ns| now_ns - at_ns > REPEAT_NS_MAX)
    }

    pub fn undecided_since_ns(&self) -> Option<i64> {
        let connecting = match self.phase {
            Phase::Connecting { since_ns, has_span: false } => Some(since_ns),
            _ => None,
        };
        let waiting = self.directions.iter().filter_map(Reassembly::waiting_since_ns);
        waiting.chain(connecting).chain(self.unplaced_since_ns()).chain(self.conversation.undecided_since_ns()).min()
    }
}

fn deliverer<'a>(
    conversation: &'a mut Conversation,
    from: Side,
    read_ns: &'a mut i64,
    harvest: &'a mut Harvest,
) -> impl FnMut(&Chunk) + 'a {
    move |chunk| {
        if chunk.seen {
            *read_ns = chunk.time_ns;
        } else {
            harvest.missed_bytes += u64::from(chunk.missing);
            harvest.missed_since_ns = harvest.missed_since_ns.into_iter().chain([*read_ns]).min();
        }
        conversation.feed(from, chunk, &mut harvest.findings);
    }
}
