//! Whose the ends of a DNS query are. A resolver's socket is gone with the answer, so without probes a look finds only that
//! of a query that is slow, or of a server.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use procfs::FromReadSI;
use procfs::net::UdpNetEntries;
use reqpath_records::Endpoint;

use super::census::Census;
use super::clock::thread_time;
use super::holders::RESERVE;
use super::programs::Program;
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
