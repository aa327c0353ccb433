//! All connections in view, within a fixed amount of memory, and their spans.

mod attempts;
#[cfg(target_os = "linux")]
mod drops;
mod events;
mod routing;
#[cfg(test)]
mod tests;

use foldhash::{HashMap, HashSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{
    Blindness, Breakdown, Endpoint, Exchange, Facts, Kind, MILLISECOND_NS, Span, Strain, Strains, Unproven,
};
use reqpath_wire::{Call, Ending, Findings, LateOutcome, Losses, Names, SLOW_CONNECT_NS, Side, UNDECIDED_NS_MAX};

use self::events::{CLOCK_ERROR_NS, FORESIGHT_NS};
use crate::blind_spots::{BlindSpots, EVEN};
use crate::closed::Closed;
use crate::connection::{Connection, Ends, Harvest, LossEnds, UNSENT_NS_MAX};
use crate::consumers::Consumers;
use crate::copies::{Place, Sighting, Sightings};
use crate::cutter::Cutter;
use crate::departures::Departures;
use crate::doubts::Doubts;
use crate::identity::{Guess, Identity, Owners};
use crate::lookups::{DNS_PORT, Lookups};
use crate::marks::Marks;
use crate::observed::Observer;
use crate::packet::{Datagram, Packet, Segment, Skipped};
use crate::recent::Recent;
use crate::spans::{id_of, number_of, span_of};
use crate::stranded::Stranded;
use crate::udp_flows::UdpFlows;
use crate::unsent::{ATTEMPTS_MAX, Unsent};
use crate::{Options, Report, late_answer};

/// For the connections and all that they hold: about 50,000 ordinary ones.
const MEMORY_BYTES_MAX: usize = 40 << 20;
const WARNED_SERVERS_MAX: usize = 100;
/// A look at a socket is up to about this far ahead of the packets.
pub(crate) const RING_LAG_NS: i64 = 100 * MILLISECOND_NS;
/// A busy broker may be found with more unread bytes at a few looks in a row, but not at a dozen.
const BROKER_STALLED_NS_MIN: i64 = 3000 * MILLISECOND_NS;

pub(crate) struct Tracker<I> {
    pub identity: I,
    pub cutter: Cutter,
    /// Only with probes.
    pub observer: Option<Observer>,
    pub doubts: Doubts,
    pub blind_spots: BlindSpots,
    udp_flows: UdpFlows,
    ports: Vec<u16>,
    marks_unknown_callers: bool,
    first_id: u64,
    /// Remote peers choose the keys, so the hash is seeded.
    connections: HashMap<Ends, Box<Connection>>,
    /// The other addresses that connections are seen under, each with the place of its lower endpoint.
    aliases: HashMap<Ends, Place>,
    load: Load,
    closed: Closed<2>,
    /// The attempts that an ICMP error has quoted. A SYN that was repeated just then is quoted again seconds later, and
    /// a socket that passes over the error repeats its SYN up to about a minute apart.
    rejected: Closed<70>,
    unsent: Unsent,
    stranded: Stranded,
    departures: Departures,
    #[cfg(target_os = "linux")]
    drops: drops::Drops,
    /// Some packets before this time were dropped.
    dropped_until_ns: i64,
    /// When the attempts with these numbers were left. Their SYNs may still be waiting for a neighbour.
    abandoned: Recent<u32, i64, ATTEMPTS_MAX>,
    /// What began the connections whose other side has not shown: a SYN, by its number, or else data, by the number
    /// that it acknowledged.
    first_packets: HashMap<(bool, u32), Sighting>,
    sightings: Sightings,
    harvest: Harvest,
    marks: Marks,
    consumers: Consumers,
    lookups: Lookups,
    warned_servers: HashSet<Endpoint>,
    warnings_max: usize,
}

macro_rules! loss_ends {
    ($tracker:ident) => {
        LossEnds {
            packets_ns: $tracker.dropped_until_ns,
            events_ns: $tracker.observer.as_ref().map_or(i64::MIN, |observer| observer.lost_until_ns),
        }
    };
}

macro_rules! collector {
    ($tracker:ident) => {
        Collector {
            losses: loss_ends!($tracker),
            marks: &mut $tracker.marks,
            findings: &mut $tracker.harvest.findings,
            identity: &mut $tracker.identity,
            observer: &mut $tracker.observer,
            doubts: &mut $tracker.doubts,
            blind_spots: &mut $tracker.blind_spots,
            cutter: &mut $tracker.cutter,
            first_id: $tracker.first_id,
        }
    };
}

/// Sums over all connections. One is taken out while it changes.
#[derive(Default)]
struct Load {
    memory_bytes: usize,
    open_spans: usize,
}

impl Load {
    fn add(&mut self, connection: &Connection) {
        self.memory_bytes += connection.memory_bytes();
        self.open_spans += connection.open_spans();
    }

    fn remove(&mut self, connection: &Connection) {
        self.memory_bytes -= connection.memory_bytes();
        self.open_spans -= connection.open_spans();
    }
}

impl<I: Identity> Tracker<I> {
    pub fn new(options: &Options, identity: I, names: Names, first_id: u64) -> Self {
        Tracker {
            identity,
            cutter: Cutter::new(options.host),
            observer: None,
            doubts: Doubts::default(),
            blind_spots: BlindSpots::default(),
            udp_flows: UdpFlows::default(),
            ports: options.ports.clone(),
            marks_unknown_callers: options.marks_unknown_callers,
            first_id,
            connections: HashMap::default(),
            aliases: HashMap::default(),
            load: Load::default(),
            closed: Closed::default(),
            rejected: Closed::default(),
            unsent: Unsent::default(),
            stranded: Stranded::default(),
            departures: Departures::default(),
            #[cfg(target_os = "linux")]
            drops: Default::default(),
            dropped_until_ns: i64::MIN,
            abandoned: Recent::default(),
            first_packets: HashMap::default(),
            sightings: Sightings::default(),
            harvest: Harvest {
                findings: Findings::new(names.with_words(options.word_rules()), options.hash_key, options.rules.ids()),
                missed_bytes: 0,
                missed_since_ns: None,
            },
            marks: Marks::default(),
            consumers: Consumers::default(),
            lookups: Lookups::new(first_id),
            warned_servers: HashSet::default(),
            warnings_max: WARNED_SERVERS_MAX,
        }
    }

    /// For a first reading, whose spans are not kept.
    pub fn surveying(mut self) -> Self {
        self.harvest.findings.skip_values();
        Tracker { warnings_max: 0, ..self }
    }

    #[cfg(target_os = "linux")]
    pub fn names(&mut self) -> &mut Names {
        &mut self.harvest.findings.names
    }

    #[cfg(target_os = "linux")]
    pub fn set_rules(&mut self, options: &Options) {
        self.harvest.findings.names.set_rules(options.rules.routes(), options.word_rules());
        self.harvest.findings.id_rules = options.rules.ids();
    }

    pub fn into_names(self) -> Names {
        self.harvest.findings.names
    }

    /// So that copies of a machine part ways. Calls that have begun keep their ids, and numbers their order.
    pub fn draw_new_ids(&mut self, now_ns: i64) {
        // A generator's state would be the same in every copy.
        self.harvest.findings.skip_numbers(SmallRng::seed_from_u64(now_ns as u64).random::<u64>() >> 18);
    }

    #[cfg(target_os = "linux")]
    pub fn begun_spans(&self) -> usize {
        self.cutter.ended_spans() + self.load.open_spans + self.consumers.held()
    }

    pub fn handle(&mut self, packet: &Packet) {
        self.cutter.advance(packet.time_ns);
        self.follow_signals(packet.time_ns - CLOCK_ERROR_NS);
        match packet.segment() {
            Ok(segment) => {
                if segment.opens() {
                    self.claim_unsent(&segment);
                } else if segment.syn || segment.reset {
                    self.unsent.hear(&segment);
                }
                if self.is_wanted(&segment) {
                    self.handle_segment(&segment);
                }
            }
            Err(Skipped::NotTcp) if let Some(datagram) = packet.datagram() => self.handle_datagram(&datagram),
            Err(Skipped::NotTcp) => match packet.rejected_segment() {
                Some((syn, how)) if syn.opens() => self.reject(&syn, how),
                Some((data, Breakdown::TimedOut)) if data.wire_bytes() > 0 && self.is_wanted(&data) => {
                    self.cutter.count("undelivered_packets", 1);
                    self.handle_undelivered(&data);
                }
                _ => {}
            },
            Err(Skipped::Wrapped) => self.cutter.count("unknown_wrapping_packets", 1),
            Err(Skipped::Unreadable) => self.cutter.count("unreadable_packets", 1),
            Err(Skipped::Encrypted) => self.cutter.count("encrypted_tunnel_packets", 1),
        }
    }

    fn handle_datagram(&mut self, datagram: &Datagram) {
        let ports = [datagram.source.port, datagram.destination.port];
        if !self.ports.is_empty() && !ports.iter().any(|port| self.ports.contains(port)) {
            return;
        }
        if ports.contains(&DNS_PORT) {
            let findings = &mut self.harvest.findings;
            self.lookups.handle(datagram, &mut self.identity, &mut self.observer, findings, &mut self.cutter);
        } else if datagram.rejection.is_none() && !UdpFlows::is_housekeeping(datagram) {
            self.cutter.count("unread_udp_packets", 1);
            self.udp_flows.handle(datagram, &mut self.identity, &mut self.blind_spots);
        }
    }

    fn is_wanted(&self, segment: &Segment) -> bool {
        self.ports.is_empty() || [segment.source, segment.destination].iter().any(|end| self.ports.contains(&end.port))
    }

    fn handle_segment(&mut self, segment: &Segment) {
        self.harvest.findings.watched_since_ns.get_or_insert(segment.time_ns);
        self.departures.handle(segment, &mut self.cutter.waiting);
        let Some(place @ Place { ends, sender }) = self.locate(segment) else { return };
        self.sightings.add(segment, place);
        let connection = self.connections.get_mut(&ends).expect("it was just located");
        if !connection.copies.see(segment, sender) {
            return;
        }
        let multiplexed = self.harvest.findings.losses.multiplexed_connections;
        self.load.remove(connection);
        if segment.syn || segment.wire_bytes() > 0 {
            connection.note_turn(segment, sender);
            events::join(connection, &mut self.observer, self.cutter.watermark_ns());
        }
        if sender == connection.conversation.client()
            && let Some(span) = connection.late_answer.see_client(segment, &mut self.cutter.waiting)
        {
            self.doubts.add([span.instance], span.start_ns, span.last_ns());
        }
        if segment.reset
            && sender != connection.conversation.client()
            && connection.hides_failed_write()
            && let Some(client) = connection.owners(&mut self.identity).client
        {
            self.blind_spots.note_reset(client, segment.time_ns);
        }
        self.harvest.findings.is_handshake_broken = false;
        events::reveal(connection, &mut self.observer, &mut self.identity, &mut self.harvest.findings);
        let (is_departure, ended_spans) = (connection.is_departure(segment, sender), self.cutter.waiting.len());
        connection.handle(segment, sender, &mut self.identity, &mut self.harvest);
        if let Some(mark) = mark_of(segment, sender, connection, &mut self.harvest.findings)
            && (mark.for_server || self.marks_unknown_callers || connection.conversation.is_recognised())
        {
            let owners = connection.owners(&mut self.identity);
            let spans = spans_of(&mark, connection, owners, self.first_id);
            self.cutter.extend(spans.filter(|span| self.marks.admit(span)));
        }
        collector!(self).collect(connection);
        if is_departure && !connection.conversation.is_request_unfinished() {
            for span in self.cutter.waiting[ended_spans..].iter_mut().filter(|span| span.kind == Kind::Client) {
                self.departures.see_span(segment, span, || self.identity.queue(connection.pair()));
            }
            if connection.has_been_silent(segment.time_ns, &self.harvest.findings)
                && let Some(client) = connection.owners(&mut self.identity).client
            {
                self.departures.see_silence(segment, client);
            }
        }
        for stream in self.harvest.findings.late_resets.drain(..) {
            if let Some(span) = connection.late_answer.see_reset(stream, &mut self.cutter.waiting) {
                self.doubts.add([span.instance], span.start_ns, span.last_ns());
            }
        }
        for (number, status) in self.harvest.findings.late_refusals.drain(..) {
            late_answer::refuse(id_of(number, Kind::Client, self.first_id), status, &mut self.cutter.waiting);
        }
        self.load.add(connection);
        if self.harvest.findings.losses.multiplexed_connections > multiplexed {
            let server = connection.pair().server;
            if self.warned_servers.len() < self.warnings_max && self.warned_servers.insert(server) {
                tracing::warn!(
                    "a connection to {server} is multiplexed and cannot be read, so its calls give no spans"
                );
            }
        }
        if connection.is_closed() {
            self.remove(ends);
        }
        if self.load.memory_bytes > MEMORY_BYTES_MAX {
            self.evict();
        }
    }

    /// For a change that no segment brings.
    fn update(&mut self, ends: Ends, change: impl FnOnce(&mut Connection, &mut I, &mut Harvest)) {
        let Some(connection) = self.connections.get_mut(&ends) else { return };
        self.load.remove(connection);
        change(connection, &mut self.identity, &mut self.harvest);
        collector!(self).collect(connection);
        self.load.add(connection);
        if connection.is_closed() {
            self.remove(ends);
        }
    }

    /// Says whether a call was open on it.
    fn remove(&mut self, ends: Ends) -> bool {
        let Some(mut connection) = self.connections.remove(&ends) else { return false };
        self.load.remove(&connection);
        self.forget_addresses(&connection);
        let (was_closed, was_busy) = (connection.is_closed(), connection.conversation.open_calls().next().is_some());
        if was_busy && !was_closed {
            // Its next bytes will not break a silence.
            self.harvest.findings.watched_since_ns =
                self.harvest.findings.watched_since_ns.max(Some(connection.active_ns));
        }
        connection.close(Ending::Unwatched, &mut self.harvest);
        collector!(self).collect(&mut connection);
        if let Some(observer) = &mut self.observer {
            connection.sockets.iter().flatten().for_each(|&(socket, _)| observer.sockets.release(socket, was_closed));
        }
        was_busy
    }

    /// Frees an eighth of the memory. Waiting plain text goes first, then hoarders, then those with no call open.
    fn evict(&mut self) {
        for connection in self.connections.values_mut() {
            self.load.remove(connection);
            connection.conversation.shed_plaintext();
            self.load.add(connection);
        }
        let rank = |connection: &Connection| {
            let is_modest = connection.memory_bytes() < MEMORY_BYTES_MAX / 32;
            let is_busy = connection.conversation.open_calls().next().is_some();
            (is_modest, is_busy, connection.active_ns, connection.ends)
        };
        let mut ranked: Vec<_> = self.connections.values().map(|connection| rank(connection)).collect();
        ranked.sort_unstable();
        for (.., ends) in ranked {
            if self.load.memory_bytes <= MEMORY_BYTES_MAX / 8 * 7 {
                break;
            }
            match self.remove(ends) {
                true => self.cutter.count_loss("evicted_connections", 1),
                false => self.cutter.count("evicted_connections", 1),
            }
        }
    }

    /// Every packet before `now_ns` must have been handled.
    pub fn cut(&mut self, now_ns: i64) -> Report {
        self.follow_signals(now_ns + FORESIGHT_NS);
        self.harvest.findings.watched_since_ns.get_or_insert(now_ns);
        // It can be tens of megabytes, and growing it would leave as much again behind.
        let mut open = Vec::with_capacity(self.load.open_spans);
        let (mut undecided_ns, mut ended, mut stalls) = (now_ns, Vec::new(), Vec::new());
        let renamed = self.identity.take_renamed();
        for connection in self.connections.values_mut() {
            let back_since_ns = connection.unsent_to().and_then(|server| self.unsent.back_since_ns(server));
            if let Some(since_ns) = back_since_ns.filter(|since_ns| now_ns - since_ns > RING_LAG_NS) {
                connection.withdraw(since_ns - RING_LAG_NS, &mut self.harvest);
            }
            events::reveal(connection, &mut self.observer, &mut self.identity, &mut self.harvest.findings);
            connection.watch_attempt(now_ns, &mut self.identity);
            connection.watch_unheard_call(now_ns, &mut self.identity, &mut self.harvest.findings);
            connection.watch_backlog(
                [self.cutter.watermark_ns(), now_ns],
                &mut self.identity,
                &mut self.harvest.findings,
            );
            self.doubts.add(connection.client_with_unseen_calls(), self.cutter.watermark_ns(), now_ns);
            let is_kept = connection.tick(now_ns, &mut self.harvest);
            collector!(self).collect(connection);
            if !is_kept || connection.is_closed() {
                ended.push(connection.ends);
                continue;
            }
            let [consumer_ns, broker_ns] = connection.watch_inboxes(now_ns, &mut self.identity);
            if consumer_ns > 0
                && let Some(consumer) = connection.owners(&mut self.identity).client
            {
                stalls.push((consumer, consumer_ns));
            }
            if broker_ns >= BROKER_STALLED_NS_MIN {
                let owners = connection.owners(&mut self.identity);
                let marks = [Kind::Client, Kind::Server].map(|end| self.harvest.findings.stall_mark(end, now_ns));
                let spans = marks.iter().flat_map(|mark| spans_of(mark, connection, owners, self.first_id));
                self.cutter.extend(spans.filter(|span| self.marks.admit(span)));
            }
            connection.doubt_owners(&renamed);
            connection.review_owners(now_ns);
            // What has been undecided for too long no longer holds up the rest, and will come late.
            let since_ns = connection.undecided_since_ns().filter(|since_ns| now_ns - since_ns <= UNDECIDED_NS_MAX);
            undecided_ns = undecided_ns.min(since_ns.into_iter().chain(connection.failed_ns()).min().unwrap_or(now_ns));
            if connection.conversation.open_calls().next().is_some() {
                events::join(connection, &mut self.observer, self.cutter.watermark_ns());
                let owners = connection.owners_with_workers(&mut self.identity, false);
                for call in connection.conversation.open_calls() {
                    let doubt = connection.doubt_of(call, loss_ends!(self), now_ns);
                    let spans = spans_of(call, connection, owners, self.first_id);
                    let spans = spans.map(|span| Span {
                        facts: Facts { unproven: span.facts.unproven | doubt, ..span.facts },
                        ..span
                    });
                    open.extend(spans.inspect(|span| events::place(call, span, connection, &mut self.observer)));
                }
            }
        }
        self.load = Load::default();
        self.connections.values().for_each(|connection| self.load.add(connection));
        ended.into_iter().for_each(|ends| _ = self.remove(ends));
        self.first_packets.retain(|_, Sighting { place, .. }| {
            self.connections.get(&place.ends).is_some_and(|it| !it.copies.has_heard(place.sender.other()))
        });
        self.lookups.tick(now_ns, &mut self.cutter, &mut open);
        self.marks.forget_old(now_ns);
        self.udp_flows.forget_old(now_ns);
        self.closed.forget_old(now_ns);
        self.rejected.forget_old(now_ns);
        self.unsent.forget_old(now_ns);
        self.annotate(now_ns + FORESIGHT_NS, &mut open);
        self.count_losses(now_ns);
        undecided_ns = undecided_ns.min(self.departures.undecided_since_ns().unwrap_or(now_ns));
        let signal_ns = self.observer.as_ref().and_then(Observer::undecided_since_ns);
        self.consumers.note_stalls(&stalls);
        let settled_ns = self.follow_consumers(undecided_ns.min(signal_ns.unwrap_or(now_ns)), &mut open);
        let mut report = self.cutter.cut(now_ns, settled_ns, open);
        self.blind_spots.declare(&mut report.batch);
        if let Some(observer) = &mut self.observer {
            report.batch.spans.iter().for_each(|span| observer.forget(span));
        }
        self.vouched(report)
    }

    /// The last report, in which calls that are still open have no end.
    pub fn finish(&mut self, now_ns: i64) -> Report {
        self.follow_signals(now_ns + FORESIGHT_NS);
        let all: Vec<_> = self.connections.keys().copied().collect();
        all.into_iter().for_each(|ends| _ = self.remove(ends));
        self.lookups.finish(&mut self.cutter);
        self.annotate(i64::MAX, &mut []);
        self.count_losses(now_ns + UNSENT_NS_MAX);
        self.follow_consumers(i64::MAX, &mut Vec::new());
        let mut report = self.cutter.finish(now_ns);
        self.blind_spots.declare(&mut report.batch);
        self.vouched(report)
    }

    fn vouched(&self, mut report: Report) -> Report {
        self.harvest.findings.hash_key.into_iter().for_each(|key| key.vouch_for(&mut report.batch));
        report
    }

    /// Gives the time up to which every span has ended or is open.
    fn follow_consumers(&mut self, settled_ns: i64, open: &mut Vec<Span>) -> i64 {
        let settled_ns = self.consumers.follow(&mut self.cutter.waiting, open, settled_ns);
        for id in self.consumers.ended.drain(..) {
            self.harvest.findings.release_message(number_of(id, self.first_id));
        }
        settled_ns
    }

    fn count_losses(&mut self, now_ns: i64) {
        let Losses {
            unparsed_bytes,
            stray_responses,
            multiplexed_connections,
            overfull_connections,
            unrecorded_messages,
        } = std::mem::take(&mut self.harvest.findings.losses);
        let missed_bytes = std::mem::take(&mut self.harvest.missed_bytes);
        let unnamed_calls = self.harvest.findings.names.take_refused();
        let stranded = self.stranded.take_lost(now_ns);
        for (client, left_ns) in self.departures.take_ungreeted(now_ns) {
            self.doubts.add([client], left_ns - SLOW_CONNECT_NS, left_ns + 1);
            self.cutter.count("ungreeted_connections", 1);
        }
        self.doubts.take().into_iter().for_each(|loss| self.cutter.declare(loss));
        self.cutter.count("attempts_behind_silent_gateway", stranded);
        self.cutter.count("unparsed_bytes", unparsed_bytes);
        self.cutter.count("stray_responses", stray_responses);
        self.cutter.count("multiplexed_connections", multiplexed_connections);
        self.cutter.count("unrecorded_messages", unrecorded_messages);
        self.cutter.count("calls_past_name_limit", unnamed_calls);
        self.cutter.count_loss("evicted_connections", overfull_connections);
        self.cutter.count_loss_since("missed_bytes", missed_bytes, self.harvest.missed_since_ns.take());
    }
}

/// The sign that a segment gives of a refusal, a broken handshake or traffic that cannot be read.
fn mark_of(segment: &Segment, sender: Side, connection: &mut Connection, findings: &mut Findings) -> Option<Call> {
    let is_refusal = segment.reset && segment.icmp_error.is_none_or(|error| error == Breakdown::Refused);
    match connection.numbers().syn_seq {
        Some(seq) if is_refusal && !connection.has_opened() && sender != connection.conversation.client() => {
            Some(findings.refusal_mark(seq, segment.time_ns))
        }
        // No call has the number before the SYN's, so these are joined to none.
        Some(seq) if findings.is_handshake_broken || connection.is_repeating_syn(segment) => {
            let how = if segment.syn { Breakdown::TimedOut } else { Breakdown::Closed };
            Some(findings.handshake_mark(seq.wrapping_sub(1), segment.time_ns, how))
        }
        _ => connection.blind_mark(segment, sender, findings),
    }
}

/// The parts of a tracker that turn calls into spans, while one of its connections is borrowed.
struct Collector<'a> {
    losses: LossEnds,
    marks: &'a mut Marks,
    findings: &'a mut Findings,
    identity: &'a mut dyn Identity,
    observer: &'a mut Option<Observer>,
    doubts: &'a mut Doubts,
    blind_spots: &'a mut BlindSpots,
    cutter: &'a mut Cutter,
    first_id: u64,
}

impl Collector<'_> {
    /// Takes the calls that have just finished on this connection.
    fn collect(mut self, connection: &mut Connection) {
        if let Some(at_ns) = self.findings.unrecorded_ns.take() {
            self.doubts.add(connection.owners(self.identity).client, at_ns, at_ns + 1);
        }
        if !self.findings.finished.is_empty() {
            self.add_spans(connection);
        }
        if !self.findings.late_outcomes.is_empty() {
            let ids = |late: LateOutcome| {
                [Kind::Client, Kind::Server].map(|end| (id_of(late.number, end, self.first_id), late.outcome))
            };
            late_answer::conclude(
                &self.findings.late_outcomes.drain(..).flat_map(ids).collect(),
                &mut self.cutter.waiting,
            );
        }
    }

    fn add_spans(&mut self, connection: &mut Connection) {
        let owners = connection.owners_with_workers(self.identity, true);
        for mut call in self.findings.take_finished() {
            call.unproven |= connection.doubt_of(&call, self.losses, i64::MAX);
            connection.see_message(&call);
            for mut span in spans_of(&call, connection, owners, self.first_id) {
                if span.exchange() == Exchange::Unread && !self.marks.admit(&span) {
                    continue;
                }
                allow_for_guess(&mut span, owners, self.identity, self.blind_spots);
                events::place(&call, &span, connection, self.observer);
                if let Some(&since_ns) = self.observer.as_ref().and_then(|it| it.watched_since_ns.get(span.local.ip()))
                    && span.start_ns < since_ns
                {
                    self.doubts.add([span.instance], span.start_ns, since_ns);
                }
                if call.stands_for_more {
                    let made_ns = span.start_ns + 1000 * i64::from(span.facts.made_lag_us.unwrap_or(0));
                    self.doubts.add([span.instance], made_ns, span.last_ns() + 1);
                }
                if span.kind == Kind::Client {
                    connection.late_answer.see_span(&span, call.stream());
                    if owners.guesses_client {
                        self.doubts.add(self.identity.rival_callers(&span), span.start_ns, span.last_ns());
                    }
                }
                self.cutter.extend([span]);
            }
        }
    }
}

/// Declares the blind spots of a span whose process is only a guess.
fn allow_for_guess(span: &mut Span, owners: Owners, identity: &mut dyn Identity, spots: &mut BlindSpots) {
    let guess = match span.kind {
        Kind::Client if owners.guesses_client => identity.weigh_guess(span),
        Kind::Server if owners.guesses_server => Some(Guess { chance_of_error: EVEN, rivals: Vec::new() }),
        _ => None,
    };
    let may_be_launchers = span.kind == Kind::Client && span.end_ns.is_some_and(|it| it < owners.client_seen_ns);
    let guess = guess.or_else(|| may_be_launchers.then(|| Guess { chance_of_error: EVEN, rivals: Vec::new() }));
    let Some(Guess { chance_of_error, rivals }) = guess else { return };
    span.facts.unproven |= Unproven::OWNER;
    spots.add(Blindness::GuessedOwner, Some(span.instance), [span.start_ns, span.last_ns()], chance_of_error);
    for (rival, chance) in rivals {
        spots.add(Blindness::MisnamedCall, Some(rival), [span.start_ns; 2], chance);
    }
}

fn spans_of(call: &Call, connection: &Connection, owners: Owners, first_id: u64) -> impl Iterator<Item = Span> + use<> {
    let client = connection.conversation.client();
    let worker = |kind| if kind == Kind::Client { owners.client_worker } else { owners.server_worker };
    let views = [Side::First, Side::Second].map(|side| connection.view(side));
    let real_peer = |side: Side| Some(views[side.other() as usize][0]).filter(|real| *real != views[side as usize][1]);
    let span = |instance, kind, side: Side| {
        let mut span = span_of(call, instance, kind, views[side as usize], first_id);
        if connection.retransmitted_ns > call.start_ns {
            span.facts.strain = Strains::of(Strain::Retransmitted);
        }
        (span.thread, span.end_thread, span.facts.real_peer) = (worker(kind), worker(kind), real_peer(side));
        span
    };
    let of_client = owners.client.filter(|_| call.for_client).map(|instance| span(instance, Kind::Client, client));
    let of_server =
        owners.server.filter(|_| call.for_server).map(|instance| span(instance, Kind::Server, client.other()));
    of_client.into_iter().chain(of_server)
}
