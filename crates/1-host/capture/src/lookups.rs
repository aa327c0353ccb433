//! DNS over UDP. There is no connection, so a query is known by its id and question, wherever it is seen.

use foldhash::HashMap;
use reqpath_records::{Endpoint, Instance, Kind, MILLISECOND_NS, Outcome, SECOND_NS, Span};
use reqpath_wire::{Call, DnsMessage, Findings};

use crate::cutter::Cutter;
use crate::identity::{Identity, Pair};
use crate::observed::Observer;
use crate::packet::Datagram;
use crate::spans::span_of;

pub(crate) const DNS_PORT: u16 = 53;
const QUERIES_MAX: usize = 8192;
/// glibc asks again after 5 s.
const UNANSWERED_NS: i64 = 6 * SECOND_NS;
/// A packet crosses a host's interfaces sooner, and no resolver asks again so soon.
const COPY_NS: i64 = 20 * MILLISECOND_NS;

struct Query {
    call: Call,
    /// Each side's owner, with its own end and then its peer's as it sees them.
    client: Option<(Instance, [Endpoint; 2])>,
    server: Option<(Instance, [Endpoint; 2])>,
    /// A report may have listed its spans as open, so both must end.
    is_listed: bool,
}

impl Query {
    fn spans(&self, first_id: u64) -> impl Iterator<Item = Span> + use<> {
        let sides = [(Kind::Client, self.client), (Kind::Server, self.server)];
        let spans =
            sides.map(|(kind, side)| side.map(|(owner, ends)| span_of(&self.call, owner, kind, ends, first_id)));
        spans.into_iter().flatten()
    }

    /// That it has no end says that nothing showed when.
    fn given_up(mut self, end_ns: Option<i64>) -> Self {
        self.call.end_ns = end_ns;
        self.call.fail(0, Outcome::GaveUp);
        self
    }
}

pub(crate) struct Lookups {
    first_id: u64,
    queries: HashMap<u32, Query>,
}

impl Lookups {
    pub fn new(first_id: u64) -> Self {
        Lookups { first_id, queries: HashMap::default() }
    }

    pub fn handle(
        &mut self,
        datagram: &Datagram,
        identity: &mut dyn Identity,
        observer: &mut Option<Observer>,
        findings: &mut Findings,
        cutter: &mut Cutter,
    ) {
        let &Datagram { source, destination, payload, wire_bytes, rejection, time_ns } = datagram;
        let Some(message) = DnsMessage::from_datagram(payload).or_else(|| self.bare_refusal(datagram)) else {
            return cutter.count("unparsed_bytes", wire_bytes.into());
        };
        let mut earlier = self.queries.remove(&message.key);
        if message.is_response || rejection.is_some() {
            let Some(mut query) = earlier else { return };
            match rejection {
                Some(breakdown) => query.call.fail(breakdown.status(), breakdown.outcome()),
                None => message.conclude(&mut query.call),
            }
            query.server.take_if(|_| rejection.is_some() && !query.is_listed);
            (query.call.end_ns, query.call.resp_bytes) = (Some(time_ns), rejection.map_or(wire_bytes, |_| 0));
            return cutter.extend(query.spans(self.first_id));
        }
        if let Some(repeated) = earlier.take_if(|query| time_ns - query.call.start_ns > COPY_NS) {
            cutter.extend(repeated.given_up(Some(time_ns)).spans(self.first_id));
        }
        let is_new = earlier.is_none();
        let asker =
            observer.as_ref().and_then(|observer| observer.queries.asker(source.port, time_ns)).filter(|_| is_new);
        let owners = identity.datagram_owners(Pair { client: source, server: destination, syn_seq: None }, asker);
        let mut query = earlier.unwrap_or_else(|| Query {
            call: message.begin(wire_bytes, time_ns, findings),
            client: None,
            server: None,
            is_listed: false,
        });
        // The first copy is the nearest to the client, and the last to the server.
        query.client = query.client.or(owners.client.map(|owner| (owner, [source, destination])));
        query.server = owners.server.map(|owner| (owner, [destination, source])).or(query.server);
        if let Some(observer) = observer.as_mut().filter(|_| asker.is_some()) {
            query
                .spans(self.first_id)
                .filter(|span| span.kind == Kind::Client)
                .for_each(|it| observer.queries.place(&it));
        }
        match query.client.or(query.server) {
            Some(_) if self.queries.len() >= QUERIES_MAX => cutter.count_loss("evicted_connections", 1),
            Some(_) => _ = self.queries.insert(message.key, query),
            None => {}
        }
    }

    /// With the key of the query that came from its port.
    fn bare_refusal(&self, datagram: &Datagram) -> Option<DnsMessage> {
        let mut refusal = DnsMessage::from_bare_refusal(datagram.payload)?;
        let is_asker = |query: &Query| {
            query.client.iter().chain(&query.server).any(|(_, ends)| ends.contains(&datagram.destination))
        };
        refusal.key = *self.queries.iter().find(|(key, query)| refusal.has_id_of(**key) && is_asker(query))?.0;
        Some(refusal)
    }

    /// Ends the queries that have waited too long, and lists the others.
    pub fn tick(&mut self, now_ns: i64, cutter: &mut Cutter, open: &mut Vec<Span>) {
        let unanswered = self.queries.extract_if(|_, query| now_ns - query.call.start_ns > UNANSWERED_NS);
        cutter.extend(unanswered.flat_map(|(_, query)| query.given_up(None).spans(self.first_id)));
        self.queries.values_mut().for_each(|query| query.is_listed |= query.call.start_ns < now_ns);
        open.extend(self.queries.values().flat_map(|query| query.spans(self.first_id)));
    }

    pub fn finish(&mut self, cutter: &mut Cutter) {
        cutter.extend(self.queries.drain().flat_map(|(_, query)| query.spans(self.first_id)));
    }
}
