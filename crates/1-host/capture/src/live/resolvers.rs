//! Whose the ends of a DNS query are. A resolver's socket is gone with the answer, so without probes a look finds only that
//! of a query that is slow, or of a server.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use procfs::FromReadSI;
use procfs::net::UdpNetEntries;
use reqpath_records::{Endpoint, Exchange, Instance, Kind, Loss, Protocol, Span};

use super::census::Census;
use super::clock::thread_time;
use super::holders::RESERVE;
use super::programs::Program;
use crate::doubts::Doubts;
use crate::identity::{Owners, Pair};

/// The kernel walks all its sockets for each reading.
const READINGS_APART: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Resolvers {
    /// The address and inode of the host's UDP sockets, by their port.
    sockets: HashMap<u16, Vec<(Endpoint, u64)>>,
    read_at: Option<Instant>,
}

impl Resolvers {
    pub fn owners(&mut self, Pair { client, server, .. }: Pair, asker: Option<Program>, census: &mut Census) -> Owners {
        let unknown = Program::Service(census.programs.unknown());
        let guess = census.is_own_address(client.ip()).then_some(census.sole_program.unwrap_or(unknown));
        let programs = [asker.or_else(|| self.holder(client, census)).or(guess), self.holder(server, census)];
        let [client, server] =
            programs.map(|program| program?.instance().filter(|_| !programs.contains(&Some(Program::Tracer))));
        Owners { client, server, ..Owners::default() }
    }

    fn holder(&mut self, end: Endpoint, census: &mut Census) -> Option<Program> {
        if !census.is_own_address(end.ip()) {
            return census.container(end).map(|container| container.program);
        }
        self.listed_holder(end, census).or_else(|| self.read(census).then(|| self.listed_holder(end, census))?)
    }

    fn listed_holder(&mut self, end: Endpoint, census: &mut Census) -> Option<Program> {
        let (_, inode) =
            self.sockets.get(&end.port)?.iter().find(|(own, _)| *own == end || own.ip().is_unspecified())?;
        let member = census.socket_holder(*inode, RESERVE);
        if member.is_none() {
            self.sockets.remove(&end.port);
        }
        member.map(|member| member.program)
    }

    fn read(&mut self, census: &mut Census) -> bool {
        if self.read_at.is_some_and(|at| at.elapsed() < READINGS_APART) || census.budget().share_left() <= RESERVE {
            return false;
        }
        let started = thread_time();
        let table =
            |name| UdpNetEntries::from_file(format!("/proc/thread-self/net/{name}"), procfs::current_system_info());
        self.sockets.clear();
        for socket in ["udp", "udp6"].into_iter().flat_map(table).flat_map(|entries| entries.0) {
            let own = Endpoint::new(socket.local_address.ip(), socket.local_address.port());
            self.sockets.entry(own.port).or_default().push((own, socket.inode));
        }
        census.budget().spend(thread_time() - started);
        self.read_at = Some(Instant::now());
        true
    }
}

/// A query whose socket was not found may be missing from any request that was open, so those must not pass as complete.
pub(super) fn losses<'a>(spans: impl Iterator<Item = &'a Span> + Clone, unknown: Instance) -> Vec<Loss> {
    let is_lost =
        |it: &&Span| (it.instance, it.kind, it.facts.protocol) == (unknown, Kind::Client, Some(Protocol::Dns));
    let mut asked_ns = Vec::from_iter(spans.clone().filter(is_lost).map(|query| query.start_ns));
    asked_ns.sort_unstable();
    let is_request =
        |it: &&Span| it.kind == Kind::Server && matches!(it.exchange(), Exchange::Call | Exchange::Process);
    let mut suspects = Vec::from_iter(spans.filter(is_request).filter_map(|request| {
        let at_ns = *asked_ns.get(asked_ns.partition_point(|at_ns| *at_ns <= request.start_ns))?;
        request.end_ns.is_none_or(|end_ns| at_ns < end_ns).then_some((at_ns, request.instance))
    }));
    suspects.sort_unstable_by_key(|(at_ns, _)| *at_ns);
    let mut doubts = Doubts::default();
    suspects.into_iter().for_each(|(at_ns, instance)| doubts.add([instance], at_ns, at_ns + 1));
    doubts.take()
}

#[cfg(test)]
mod tests {
    use reqpath_wire::{DnsMessage, Findings};

    use super::*;
    use crate::spans::span_of;

    #[test]
    fn a_query_of_nobodys_is_declared_for_the_requests_that_were_open() {
        let [unknown, busy, idle] = ["unknown", "busy", "idle"].map(|name| Instance::named("host", name, name));
        let message = DnsMessage::from_datagram(b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x04shop\0\0\x01\0\x01").unwrap();
        let ends = [Endpoint::new([10, 0, 0, 1].into(), 53); 2];
        let query = span_of(&message.begin(22, 50, &mut Findings::default()), unknown, Kind::Client, ends, 0);
        let request =
            |instance, end_ns| Span { instance, kind: Kind::Server, start_ns: 10, end_ns: Some(end_ns), ..query };
        let declared = |asker| {
            let spans = [Span { instance: asker, ..query }, request(busy, 90), request(idle, 40)];
            Vec::from_iter(losses(spans.iter(), unknown).iter().map(|loss| (loss.instance, loss.from_ns)))
        };
        assert_eq!([declared(unknown), declared(busy)], [vec![(Some(busy), 50)], vec![]]);
    }
}
