//! All connections in view, within a fixed amount of memory, and their spans.

use foldhash::{HashMap, HashSet};
use reqpath_records::{Breakdown, Endpoint, Kind, MILLISECOND_NS, Span, SpanId};
use reqpath_wire::{Call, Ending, Findings, Losses, Names, Side, UNDECIDED_NS_MAX};

use crate::closed::{Closed, Numbers};
use crate::connection::{Connection, Ends, Harvest, UNSENT_NS_MAX, ends_and_sender};
use crate::copies::{Sighting, Sightings};
use crate::cutter::Cutter;
use crate::identity::{Identity, Owners};
use crate::marks::Marks;
use crate::packet::{Packet, Segment, Skipped};
use crate::stranded::Stranded;
use crate::unsent::{Attempt, Unsent};
use crate::{Options, Report};

/// For the connections and all that they hold: about 50,000 ordinary ones.
const MEMORY_BYTES_MAX: usize = 40 << 20;
const FIRST_PACKETS_MAX: usize = 16_384;
const WARNED_SERVERS_MAX: usize = 100;
/// A look at a socket is up to about this far ahead of the packets.
const RING_LAG_NS: i64 = 100 * MILLISECOND_NS;
/// A new socket that waits for a neighbour is seen sooner.
const FOUND_WITHIN_NS: i64 = 450 * MILLISECOND_NS;

pub(crate) struct Tracker<I> {
    pub identity: I,
    pub cutter: Cutter,
    ports: Vec<u16>,
    marks_unknown_callers: bool,
    first_id: u64,
    /// Remote peers choose the keys, so the hash is seeded.
    connections: HashMap<Ends, Box<Connection>>,
    closed: Closed<2>,
    /// The attempts that an ICMP error has quoted. A SYN that was repeated just then is quoted again seconds later, and
    /// a socket that passes over the error repeats its SYN up to about a minute apart.
    rejected: Closed<70>,
    unsent: Unsent,
    stranded: Stranded,
    memory_bytes: usize,
    /// The sequence and acknowledgement numbers that began recent connections.
    first_packets: HashMap<(u32, Option<u32>), Sighting>,
    sightings: Sightings,
    /// The source and destination of a server's packets, as seen and as its connection has them, where those differ.
    translated_replies: HashMap<[Endpoint; 2], [Endpoint; 2]>,
    harvest: Harvest,
    marks: Marks,
    /// Those of calls that are open now.
    open_spans: usize,
    warned_servers: HashSet<Endpoint>,
    warnings_max: usize,
}

impl<I: Identity> Tracker<I> {
    pub fn new(options: &Options, identity: I, names: Names, first_id: u64) -> Self {
        Tracker {
            identity,
            cutter: Cutter::new(options.host),
            ports: options.ports.clone(),
            marks_unknown_callers: options.marks_unknown_callers,
            first_id,
            connections: HashMap::default(),
            closed: Closed::default(),
            rejected: Closed::default(),
            unsent: Unsent::default(),
            stranded: Stranded::default(),
            memory_bytes: 0,
            first_packets: HashMap::default(),
            sightings: Sightings::default(),
            translated_replies: HashMap::default(),
            harvest: Harvest {
                findings: Findings::new(names, options.message_secret),
                missed_bytes: 0,
                missed_since_ns: None,
            },
            marks: Marks::default(),
            open_spans: 0,
            warned_servers: HashSet::default(),
            warnings_max: WARNED_SERVERS_MAX,
        }
    }

    /// For a first reading, whose spans are not kept.
    pub fn surveying(mut self) -> Self {
        self.harvest.findings.skip_values();
        Tracker { warnings_max: 0, ..self }
    }

    pub fn into_names(self) -> Names {
        self.harvest.findings.names
    }

    #[cfg(target_os = "linux")]
    pub fn begun_spans(&self) -> usize {
        self.cutter.ended_spans() + self.open_spans
    }

    pub fn handle(&mut self, packet: &Packet) {
        self.cutter.advance(packet.time_ns);
        match packet.segment() {
            Ok(mut segment) => {
                self.undo_translation(&mut segment);
                if segment.opens() {
                    self.claim_unsent(&segment);
                } else if segment.syn || segment.reset {
                    self.unsent.hear(&segment);
                }
                if self.is_wanted(&segment) {
                    self.handle_segment(&segment);
                }
            }
            Err(Skipped::NotTcp) => match packet.rejected_segment() {
                Some((syn, how)) if syn.opens() => self.reject(&syn, how),
                // It may have waited for a dead neighbour, and so be on no wire. When it was sent is unknown.
                Some((data, Breakdown::TimedOut)) if data.wire_bytes() > 0 && self.is_wanted(&data) => {
                    self.cutter.count("undelivered_packets", 1);
                }
                _ => {}
            },
            Err(Skipped::Unreadable) => self.cutter.count("unreadable_packets", 1),
            Err(Skipped::Encrypted) => self.cutter.count("encrypted_tunnel_packets", 1),
        }
        if self.memory_bytes > MEMORY_BYTES_MAX {
            self.evict();
        }
    }

    fn is_wanted(&self, segment: &Segment) -> bool {
        self.ports.is_empty() || [segment.source, segment.destination].iter().any(|end| self.ports.contains(&end.port))
    }

    /// On loopback, a translated connection's requests are seen with the server's real address, and its replies with
    /// the one that was dialled. The number that the answer to a SYN acknowledges pairs the two.
    fn undo_translation(&mut self, segment: &mut Segment) {
        let seen = [segment.source, segment.destination];
        if let Some(ack) = segment.ack.filter(|_| segment.syn || segment.reset)
            && let Some(&Sighting { ends, sender: client, interface, .. }) =
                self.first_packets.get(&(ack.wrapping_sub(1), None))
            && interface == segment.interface
            && !self.connections.contains_key(&ends_and_sender(segment).0)
            && let Some(connection) = self.connections.get_mut(&ends).filter(|connection| connection.awaits(ack))
        {
            if let Some(earlier) = connection.replies_seen_as.replace(seen) {
                self.translated_replies.remove(&earlier);
            }
            self.translated_replies.insert(seen, [ends[client.other() as usize], ends[client as usize]]);
        }
        if segment.opens() {
            self.translated_replies.remove(&[segment.destination, segment.source]);
        }
        if let Some(&real) = self.translated_replies.get(&seen) {
            [segment.source, segment.destination] = real;
        }
    }

    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    pub fn see_unsent(&mut self, attempt: &Attempt, now_ns: i64) {
        let syn = Segment { time_ns: attempt.since_ns.max(self.cutter.watermark_ns()), ..attempt.syn() };
        let (ends, _) = ends_and_sender(&syn);
        // A socket that passed over its ICMP error goes on trying, and has had its span.
        let has_ended = now_ns - attempt.since_ns > FOUND_WITHIN_NS && self.closed.knows(ends);
        if self.is_wanted(&syn) && !self.connections.contains_key(&ends) && self.unsent.add(ends, &syn) && !has_ended {
            self.open(&syn);
            self.connections.get_mut(&ends).expect("it was just opened").await_syn(&mut self.identity);
        }
    }

    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    pub fn see_stranded(&mut self, attempt: &Attempt) {
        let (ends, _) = ends_and_sender(&attempt.syn());
        if self.is_wanted(&attempt.syn()) {
            self.stranded.add(attempt, self.connections.contains_key(&ends));
        }
    }

    /// Gives an attempt that was known only from its socket its true number. Its SYN waits for the neighbour even if
    /// the client has given up, and whatever becomes of it then is no second attempt.
    fn claim_unsent(&mut self, syn: &Segment) {
        let (ends, client) = ends_and_sender(syn);
        self.stranded.see_syn(syn.source);
        if !self.unsent.remove(ends) {
            return;
        }
        if let Some(connection) = self.connections.get_mut(&ends) {
            connection.take_number(syn.seq);
            if connection.abandoned_ns(syn).is_none_or(|abandoned_ns| syn.time_ns - abandoned_ns < RING_LAG_NS) {
                return;
            }
            self.remove(ends);
        }
        self.closed.add(ends, Numbers::after_syn(syn, client));
    }

    /// A SYN that its own host rejects, or cannot deliver, is seen nowhere but in the rejection.
    fn reject(&mut self, syn: &Segment, breakdown: Breakdown) {
        let (ends, client) = ends_and_sender(syn);
        self.claim_unsent(syn);
        // That nobody was found may be told seconds after the client has given up.
        let is_abandoned = self.connections.get(&ends).is_some_and(|it| it.abandoned_ns(syn).is_some());
        let is_late = is_abandoned && breakdown == Breakdown::TimedOut;
        if self.is_wanted(syn) && !is_late {
            self.handle_segment(syn);
            if self.connections.get(&ends).is_some_and(|connection| !connection.has_opened()) {
                let (source, destination, icmp_error) = (syn.destination, syn.source, Some(breakdown));
                self.handle_segment(&Segment { source, destination, syn: false, reset: true, icmp_error, ..*syn });
            }
        }
        self.rejected.add(ends, Numbers::after_syn(syn, client));
    }

    fn handle_segment(&mut self, segment: &Segment) {
        let (ends, sender) = ends_and_sender(segment);
        let connection = match self.connections.get_mut(&ends) {
            Some(connection) if connection.numbers().fit(segment, sender) => connection,
            _ if (segment.syn || (segment.wire_bytes() > 0 && !segment.reset))
                && !self.closed.holds(ends, segment, sender)
                && !(segment.opens() && self.rejected.holds(ends, segment, sender)) =>
            {
                self.open(segment);
                self.connections.get_mut(&ends).expect("it was just opened")
            }
            _ => return,
        };
        self.sightings.add(segment, Sighting::new(segment, ends, sender));
        let multiplexed = self.harvest.findings.losses.multiplexed_connections;
        self.memory_bytes -= connection.memory_bytes();
        self.open_spans -= connection.open_spans();
        self.harvest.findings.is_handshake_broken = false;
        connection.handle(segment, sender, &mut self.identity, &mut self.harvest);
        self.memory_bytes += connection.memory_bytes();
        let findings = &mut self.harvest.findings;
        let is_refusal = segment.reset && segment.icmp_error.is_none_or(|error| error == Breakdown::Refused);
        let mark = match connection.numbers().syn_seq {
            Some(seq) if is_refusal && !connection.has_opened() && sender != connection.conversation.client() => {
                Some(findings.refusal_mark(seq, segment.time_ns))
            }
            // No call has the number before the SYN's, so these are joined to none.
            Some(seq) if findings.is_handshake_broken || connection.is_repeating_syn(segment) => {
                let how = if segment.syn { Breakdown::TimedOut } else { Breakdown::Closed };
                Some(findings.handshake_mark(seq.wrapping_sub(1), segment.time_ns, how))
            }
            _ => connection.blind_mark(segment, sender, findings).filter(|mark| {
                mark.for_server || self.marks_unknown_callers || connection.conversation.is_recognised()
            }),
        };
        if let Some(mark) = mark {
            let owners = connection.owners(&mut self.identity);
            self.cutter
                .extend(spans_of(&mark, connection, owners, self.first_id).filter(|span| self.marks.admit(span)));
        }
        collect(connection, &mut self.harvest, &mut self.identity, self.first_id, &mut self.cutter);
        self.open_spans += connection.open_spans();
        if self.harvest.findings.losses.multiplexed_connections > multiplexed {
            let server = ends[connection.conversation.client().other() as usize];
            if self.warned_servers.len() < self.warnings_max && self.warned_servers.insert(server) {
                tracing::warn!(
                    "a connection to {server} is multiplexed and cannot be read, so its calls give no spans"
                );
            }
        }
        if connection.is_closed() {
            self.remove(ends);
        }
    }

    fn open(&mut self, first: &Segment) {
        let (ends, sender) = ends_and_sender(first);
        if let Some(earlier) = self.connections.get_mut(&ends).filter(|it| first.opens() && !it.has_opened()) {
            self.memory_bytes -= earlier.memory_bytes();
            self.open_spans -= earlier.open_spans();
            earlier.supersede(&mut self.harvest.findings);
            self.memory_bytes += earlier.memory_bytes();
            self.open_spans += earlier.open_spans();
        }
        self.remove(ends);
        let mut connection = Box::new(Connection::new(first, &mut self.identity));
        if self.first_packets.len() >= FIRST_PACKETS_MAX {
            self.first_packets.clear();
        }
        let earlier = self.first_packets.insert((first.seq, first.ack), Sighting::new(first, ends, sender));
        let [for_sender, for_receiver] = if let Some(earlier) = earlier.filter(|it| it.is_elsewhere(first))
            && let Some(twin) = self.connections.get(&earlier.ends)
        {
            // Of copies that begin together, the first is the nearest to the sender, and the last to the receiver.
            let foremost = twin.nearer[earlier.sender as usize].unwrap_or((earlier.ends, earlier.sender));
            let beyond = twin.nearer[earlier.sender.other() as usize];
            for (copy, its_sender) in [foremost, (earlier.ends, earlier.sender)] {
                if let Some(copy) = self.connections.get_mut(&copy) {
                    self.open_spans -= copy.open_spans();
                    copy.nearer[its_sender.other() as usize] = beyond.or(Some((ends, sender.other())));
                    self.open_spans += copy.open_spans();
                }
            }
            [Some(foremost), beyond]
        } else if let Some(earlier) = self.sightings.earlier_copy(first) {
            // One that begins later may show one direction only, as a bridge does of a masqueraded connection.
            [earlier.sender, earlier.sender.other()].map(|end| self.speaker(earlier.ends, end))
        } else {
            [None; 2]
        };
        (connection.nearer[sender as usize], connection.nearer[sender.other() as usize]) = (for_sender, for_receiver);
        self.memory_bytes += connection.memory_bytes();
        self.connections.insert(ends, connection);
    }

    /// The copy that gives the spans of a connection's end.
    fn speaker(&mut self, ends: Ends, end: Side) -> Option<(Ends, Side)> {
        let (ends, end) = self.connections.get(&ends)?.nearer[end as usize].unwrap_or((ends, end));
        let connection = self.connections.get_mut(&ends)?;
        self.open_spans -= connection.open_spans();
        let speaks = connection.speaks_for(end, &mut self.identity);
        self.open_spans += connection.open_spans();
        speaks.then_some((ends, end))
    }

    /// Says whether a call was open on it.
    fn remove(&mut self, ends: Ends) -> bool {
        let Some(mut connection) = self.connections.remove(&ends) else { return false };
        self.memory_bytes -= connection.memory_bytes();
        self.open_spans -= connection.open_spans();
        if let Some(seen) = connection.replies_seen_as {
            self.translated_replies.remove(&seen);
        }
        if connection.is_closed() {
            self.closed.add(ends, connection.numbers());
        }
        let was_busy = connection.conversation.open_calls().next().is_some();
        connection.close(Ending::Unwatched, &mut self.harvest);
        collect(&mut connection, &mut self.harvest, &mut self.identity, self.first_id, &mut self.cutter);
        was_busy
    }

    /// Frees an eighth of the memory. Hoarders go first, then those with no call open.
    fn evict(&mut self) {
        let rank = |connection: &Connection| {
            let is_modest = connection.memory_bytes() < MEMORY_BYTES_MAX / 32;
            let is_busy = connection.conversation.open_calls().next().is_some();
            (is_modest, is_busy, connection.active_ns, connection.ends)
        };
        let mut ranked: Vec<_> = self.connections.values().map(|connection| rank(connection)).collect();
        ranked.sort_unstable();
        for (.., ends) in ranked {
            if self.memory_bytes <= MEMORY_BYTES_MAX / 8 * 7 {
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
        // It can be tens of megabytes, and growing it would leave as much again behind.
        let mut open = Vec::with_capacity(self.open_spans);
        let (mut undecided_ns, mut ended) = (now_ns, Vec::new());
        let renamed = self.identity.take_renamed();
        self.memory_bytes = 0;
        for connection in self.connections.values_mut() {
            let back_since_ns = connection.unsent_to().and_then(|server| self.unsent.back_since_ns(server));
            if let Some(since_ns) = back_since_ns.filter(|since_ns| now_ns - since_ns > RING_LAG_NS) {
                connection.withdraw(since_ns - RING_LAG_NS, &mut self.harvest);
            }
            connection.watch_attempt(now_ns, &mut self.identity);
            connection.watch_unheard_call(now_ns, &mut self.identity, &mut self.harvest.findings);
            connection.watch_backlog(now_ns, &mut self.identity, &mut self.harvest.findings);
            let is_kept = connection.tick(now_ns, &mut self.harvest);
            collect(connection, &mut self.harvest, &mut self.identity, self.first_id, &mut self.cutter);
            self.memory_bytes += connection.memory_bytes();
            if !is_kept || connection.is_closed() || connection.is_spent_copy(now_ns, &mut self.identity) {
                ended.push(connection.ends);
                continue;
            }
            connection.doubt_owners(&renamed);
            connection.review_owners(now_ns);
            // What has been undecided for too long no longer holds up the rest, and will come late.
            let since_ns = connection.undecided_since_ns().filter(|since_ns| now_ns - since_ns <= UNDECIDED_NS_MAX);
            undecided_ns = undecided_ns.min(since_ns.into_iter().chain(connection.failed_ns()).min().unwrap_or(now_ns));
            if connection.conversation.open_calls().next().is_some() {
                let owners = connection.owners_with_workers(&mut self.identity, false);
                let calls = connection.conversation.open_calls();
                open.extend(calls.flat_map(|call| spans_of(call, connection, owners, self.first_id)));
            }
        }
        self.open_spans = self.connections.values().map(|connection| connection.open_spans()).sum();
        ended.into_iter().for_each(|ends| _ = self.remove(ends));
        self.first_packets.retain(|_, seen| self.connections.get(&seen.ends).is_some_and(|it| !it.has_opened()));
        self.marks.forget_old(now_ns);
        self.closed.forget_old(now_ns);
        self.rejected.forget_old(now_ns);
        self.unsent.forget_old(now_ns);
        self.count_losses(now_ns);
        self.cutter.cut(now_ns, undecided_ns, open)
    }

    /// The last report, in which calls that are still open have no end.
    pub fn finish(&mut self, now_ns: i64) -> Report {
        let all: Vec<_> = self.connections.keys().copied().collect();
        all.into_iter().for_each(|ends| _ = self.remove(ends));
        self.count_losses(now_ns + UNSENT_NS_MAX);
        self.cutter.finish(now_ns)
    }

    fn count_losses(&mut self, now_ns: i64) {
        let Losses { unparsed_bytes, stray_responses, multiplexed_connections, overfull_connections } =
            std::mem::take(&mut self.harvest.findings.losses);
        let missed_bytes = std::mem::take(&mut self.harvest.missed_bytes);
        let unnamed_calls = self.harvest.findings.names.take_refused();
        let stranded = self.stranded.take_lost(now_ns);
        self.cutter.count("attempts_behind_silent_gateway", stranded);
        self.cutter.count("unparsed_bytes", unparsed_bytes);
        self.cutter.count("stray_responses", stray_responses);
        self.cutter.count("multiplexed_connections", multiplexed_connections);
        self.cutter.count("calls_past_name_limit", unnamed_calls);
        self.cutter.count_loss("evicted_connections", overfull_connections);
        self.cutter.count_loss_since("missed_bytes", missed_bytes, self.harvest.missed_since_ns.take());
    }
}

/// Turns the calls that have just finished on this connection into spans.
fn collect(
    connection: &mut Connection,
    harvest: &mut Harvest,
    identity: &mut dyn Identity,
    first_id: u64,
    spans: &mut Cutter,
) {
    if !harvest.findings.finished.is_empty() {
        let owners = connection.owners_with_workers(identity, true);
        spans.extend(harvest.findings.take_finished().flat_map(|call| spans_of(&call, connection, owners, first_id)));
    }
}

fn spans_of(call: &Call, connection: &Connection, owners: Owners, first_id: u64) -> impl Iterator<Item = Span> + use<> {
    let client = connection.conversation.client();
    let worker = |kind| if kind == Kind::Client { owners.client_worker } else { owners.server_worker };
    // Only a message's sender shows, so the receiver is taken to be the worker.
    let sender = |kind, own, thread| if kind == own && thread != 0 { thread } else { worker(kind) };
    let id = |number: u64, kind| SpanId(first_id.wrapping_add(2 * number + u64::from(kind == Kind::Server)));
    let span = |instance, kind, side: Side| Span {
        id: id(call.number, call.kind_at(kind)),
        ordinal: 0,
        instance,
        kind: call.kind_at(kind),
        method: call.method,
        start_ns: call.start_ns,
        end_ns: call.end_ns.map(|end_ns| end_ns.max(call.start_ns)),
        local: connection.ends[side as usize],
        peer: connection.ends[side.other() as usize],
        seq: call.seq,
        status: call.status,
        error: call.error,
        opaque: call.opaque,
        req_bytes: call.req_bytes,
        resp_bytes: call.resp_bytes,
        thread: sender(kind, Kind::Client, call.asking_thread),
        end_thread: sender(kind, Kind::Server, call.answering_thread),
        shares: call.shares.filter(|_| kind == Kind::Client).map(|shared| id(shared.number, shared.kind)),
        facts: call.facts(),
    };
    let of_client = owners.client.filter(|_| call.for_client).map(|instance| span(instance, Kind::Client, client));
    let of_server =
        owners.server.filter(|_| call.for_server).map(|instance| span(instance, Kind::Server, client.other()));
    of_client.into_iter().chain(of_server)
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Instance, SECOND_NS};

    use super::*;
    use crate::identity::Pair;

    /// Every client is this host's, and its socket has gone.
    struct Clients;

    impl Identity for Clients {
        fn owners(&mut self, _: Pair, _: bool) -> Owners {
            Owners { client: Some(Instance::named("host", "shop", "shop-1")), ..Owners::default() }
        }

        fn is_dialling(&mut self, _: Pair) -> Option<bool> {
            Some(false)
        }

        fn listens(&mut self, _: Endpoint) -> bool {
            false
        }
    }

    /// Of one attempt whose SYN left from this address just before its neighbour was lost.
    fn spans_of_attempt(source: [u8; 4]) -> usize {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let (client, server) = (Endpoint::new([10, 0, 0, 1].into(), 40_000), Endpoint::new([10, 0, 0, 9].into(), 80));
        let attempt = Attempt { client, server, inode: 1, since_ns: SECOND_NS };
        tracker.handle_segment(&Segment { source: Endpoint::new(source.into(), 40_000), seq: 7, ..attempt.syn() });
        tracker.see_unsent(&attempt, SECOND_NS);
        (2..200).map(|second| tracker.cut(second * SECOND_NS).batch.spans.len()).sum()
    }

    /// As the copy of a container's call that leaves under its host's address.
    #[test]
    fn a_copy_that_speaks_for_nobody_does_not_outlive_its_connection() {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        for (interface, address) in [(1, [172, 17, 0, 2]), (2, [10, 0, 0, 1])] {
            let (client, server) = (Endpoint::new(address.into(), 40_000), Endpoint::new([10, 0, 0, 9].into(), 80));
            let syn = Segment { interface, ..Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn() };
            tracker.handle_segment(&syn);
        }
        for [first, second] in Vec::from_iter(tracker.connections.keys().copied()) {
            let (client, server) = if first.port == 80 { (second, first) } else { (first, second) };
            let syn = Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn();
            let back = Segment { source: server, destination: client, seq: 50, ack: Some(2), ..syn };
            tracker.handle_segment(&back);
            tracker.handle_segment(&Segment { seq: 2, ack: Some(51), syn: false, fin: true, payload: b"hi", ..syn });
            tracker.handle_segment(&Segment { seq: 51, ack: Some(5), syn: false, fin: true, ..back });
        }
        tracker.cut(5 * SECOND_NS);
        assert_eq!(tracker.connections.len(), 0);
    }

    /// It would be joined afresh by the pool's next call, and would then speak for the server too.
    #[test]
    fn the_copy_that_first_sees_a_pools_calls_outlives_the_servers_close() {
        struct Servers;
        impl Identity for Servers {
            fn owners(&mut self, _: Pair, _: bool) -> Owners {
                Owners { server: Some(Instance::named("host", "shop", "shop-1")), ..Owners::default() }
            }

            fn listens(&mut self, _: Endpoint) -> bool {
                false
            }
        }
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Servers, Names::new(&options.rules.routes()), 0);
        let syns = [(1, [10, 0, 0, 1]), (2, [172, 17, 0, 2])].map(|(interface, address)| {
            let (client, server) = (Endpoint::new([10, 0, 0, 9].into(), 40_000), Endpoint::new(address.into(), 80));
            Segment { interface, ..Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn() }
        });
        syns.iter().for_each(|syn| tracker.handle_segment(syn));
        for syn in syns.iter().rev() {
            let back = Segment { source: syn.destination, destination: syn.source, seq: 50, ack: Some(2), ..*syn };
            tracker.handle_segment(&back);
            tracker.handle_segment(&Segment { seq: 51, syn: false, fin: true, ..back });
        }
        tracker.cut(5 * SECOND_NS);
        assert_eq!(tracker.connections.len(), 2);
    }

    #[test]
    fn an_attempt_behind_a_silent_gateway_is_counted_once_unless_its_syn_shows() {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let server = Endpoint::new([10, 9, 0, 9].into(), 80);
        let attempts = [40_000, 40_001, 40_002].map(|port| Attempt {
            client: Endpoint::new([10, 0, 0, 1].into(), port),
            server,
            inode: port.into(),
            since_ns: SECOND_NS,
        });
        attempts.iter().chain(&attempts).for_each(|attempt| tracker.see_stranded(attempt));
        // The server is a virtual IP.
        tracker.claim_unsent(&Segment { destination: Endpoint::new([10, 9, 1, 1].into(), 80), ..attempts[0].syn() });
        let reports = Vec::from_iter((2..30).map(|second| tracker.cut(second * SECOND_NS)));
        assert!(reports.iter().all(|report| report.batch.spans.is_empty()));
        assert_eq!(reports.iter().flat_map(|it| it.unseen.get("attempts_behind_silent_gateway")).sum::<u64>(), 2);
    }

    #[test]
    fn an_attempt_that_shows_on_the_wire_and_in_its_socket_has_one_span() {
        assert_eq!(spans_of_attempt([10, 0, 0, 1]), 1);
    }

    #[test]
    #[should_panic(expected = "it has two")]
    fn known_issue_so_has_one_behind_its_hosts_source_nat() {
        assert_ne!(spans_of_attempt([10, 0, 0, 2]), 2, "it has two");
    }
}
