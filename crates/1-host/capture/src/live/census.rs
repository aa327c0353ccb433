//! The processes of the watched namespace, and which container has which address. Finding out means walking `/proc`,
//! so it is done only when something is not known, and within a budget.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqpath_records::{Endpoint, Instance, Kind};

use super::clock::thread_time;
use super::holders::{Budget, Holders, LOOK_UP_TIME};
use super::naming::is_sidecar;
use super::programs::{Member, Program, Programs};
use super::sockets::{Found, Sockets};
use super::{conntrack, interfaces, processes, remember};
use crate::Options;
use crate::identity::Pair;

const RECOUNT_PERIOD: Duration = Duration::from_secs(5);
/// A walk of the kernel's table takes milliseconds, so it leaves this share of the budget to all else.
const WALK_RESERVE: f64 = 0.75;
/// The share of the budget for waiting clients that uploads leave to the others.
const WATCH_RESERVE: f64 = 0.8;
/// Of reading which program a process runs, roughly.
const IMAGE_TIME: Duration = Duration::from_micros(15);
/// Of opening a container's sockets, roughly.
const VISIT_TIME: Duration = Duration::from_micros(200);

/// These hold a namespace open for the program that really uses it.
const STAND_INS: [&str; 16] = [
    "systemd",
    "pause",
    "tini",
    "dumb-init",
    "docker-init",
    "sh",
    "bash",
    "dash",
    "ash",
    "sleep",
    "supervisord",
    "s6-svscan",
    "s6-supervise",
    "runsvdir",
    "runsv",
    "catatonit",
];

const CAP_NET_ADMIN: u32 = 12;
const CAP_SYS_ADMIN: u32 = 21;

#[derive(Clone)]
pub(super) struct Container {
    pub program: Program,
    pub founder: i32,
    pub network: u64,
    /// Only if it has workers to tell apart.
    sockets: Option<Arc<Sockets>>,
    /// It can be entered and has one process, so no sidecar's redirect hides its sockets.
    is_plain: bool,
}

pub(super) struct Census {
    pub sockets: Sockets,
    pub programs: Programs,
    /// Of the watched namespace itself, in order.
    pub addresses: Vec<IpAddr>,
    pub containers: BTreeMap<IpAddr, Container>,
    /// The only program of the watched namespace, if it has but one.
    pub sole_program: Option<Program>,
    network: Option<u64>,
    /// Only the agent of the machine's first namespace speaks for the others.
    pub adopts_containers: bool,
    pub enters_containers: bool,
    asks_conntrack: bool,
    /// The processes of the watched namespace. The last to be found holding a socket stands first.
    pids: Vec<i32>,
    holders: Holders,
    /// For looks at clients that wait. The search for owners would leave them too little.
    watch_budget: Budget,
    /// By network, the sockets of plain containers that were asked since the last count. They keep it alive.
    visited: HashMap<u64, Option<Sockets>>,
    /// When a walk last found no socket of a connection to each server.
    walked_in_vain: foldhash::HashMap<(Kind, Endpoint), Instant>,
    counted_at: Instant,
}

impl Census {
    pub fn new(options: &Options) -> io::Result<Self> {
        let network = processes::network_of("thread-self");
        let adopts_containers = network.is_some() && network == processes::network_of(1);
        let mut census = Census {
            sockets: Sockets::open()?,
            sole_program: None,
            programs: Programs::new(options),
            addresses: Vec::new(),
            containers: BTreeMap::new(),
            network,
            adopts_containers,
            enters_containers: adopts_containers && processes::has_capability(CAP_SYS_ADMIN),
            asks_conntrack: processes::has_capability(CAP_NET_ADMIN),
            pids: Vec::new(),
            holders: Holders::default(),
            watch_budget: Budget::default(),
            visited: HashMap::new(),
            walked_in_vain: Default::default(),
            counted_at: Instant::now(),
        };
        census.recount();
        Ok(census)
    }

    pub fn budget(&mut self) -> &mut Budget {
        &mut self.holders.budget
    }

    pub fn is_own_address(&self, address: IpAddr) -> bool {
        address.is_loopback() || self.addresses.binary_search(&address).is_ok()
    }

    /// Whether the sockets at this address can be looked up.
    pub fn can_see(&self, address: IpAddr) -> bool {
        self.is_own_address(address)
            || self.containers.get(&address).is_some_and(|container| container.sockets.is_some())
    }

    pub fn container(&self, end: Endpoint) -> Option<&Container> {
        self.containers.get(&end.ip()).filter(|_| !self.is_own_address(end.ip()))
    }

    fn sockets_at(&self, local: Endpoint) -> Option<&Sockets> {
        self.container(local).map_or(Some(&self.sockets), |container| container.sockets.as_deref())
    }

    pub fn connection(&self, local: Endpoint, remote: Endpoint) -> Found {
        self.sockets_at(local).map_or(Found::Gone, |sockets| sockets.connection(local, remote))
    }

    /// For a look at a client's socket that can be done without.
    pub fn spare_look(&mut self, client: Endpoint) -> Option<&Sockets> {
        if !self.can_see(client.ip()) || self.watch_budget.share_left() <= 0.0 {
            return None;
        }
        self.watch_budget.spend(LOOK_UP_TIME);
        self.sockets_at(client)
    }

    /// The same for a look that healthy uploads ask for, which must not starve those of calls in trouble.
    pub fn idle_look(&mut self, client: Endpoint) -> Option<&Sockets> {
        (self.watch_budget.share_left() > WATCH_RESERVE).then(|| self.spare_look(client))?
    }

    /// The same for a look after dropped packets, which is rare enough to be worth entering a container for.
    pub fn look_after_drop(&mut self, end: Endpoint) -> Option<&Sockets> {
        if !self.container(end).is_some_and(|container| container.is_plain) {
            return self.spare_look(end);
        }
        (self.watch_budget.share_left() > 0.0).then(|| self.enter(end))?
    }

    /// The sockets at an end, even if that takes a visit to its container.
    fn enter(&mut self, end: Endpoint) -> Option<&Sockets> {
        let Some(&Container { founder, network, sockets: None, .. }) = self.container(end) else {
            return self.sockets_at(end);
        };
        self.watch_budget.spend(if self.visited.contains_key(&network) { LOOK_UP_TIME } else { VISIT_TIME });
        let open = || Sockets::open_beside(founder).ok().filter(|_| processes::network_of(founder) == Some(network));
        self.visited.entry(network).or_insert_with(open).as_ref()
    }

    /// It is asked once for a connection, and a wrong guess would last as long, so no budget stands in its way.
    pub fn role(&mut self, own: Endpoint, peer: Endpoint) -> Option<Kind> {
        let is_here = self.is_own_address(own.ip()) || self.enters_containers && self.container(own).is_some();
        is_here.then(|| self.enter(own)?.role(own, peer))?
    }

    /// A connection as the socket at one end has it, if this host translates it.
    pub fn translated(&mut self, pair: Pair, end: Kind) -> Option<Pair> {
        let seen = if end == Kind::Client { [pair.client, pair.server] } else { [pair.server, pair.client] };
        let is_due = self.walked_in_vain.get(&(end, pair.server)).is_none_or(|at| at.elapsed() > RECOUNT_PERIOD);
        let (may_walk, started) = (is_due && self.budget().share_left() > WALK_RESERVE, thread_time());
        if self.container(seen[0]).is_some() || self.budget().share_left() <= 0.0 || !(may_walk || self.asks_conntrack)
        {
            return None;
        }
        let found = match self.asks_conntrack {
            true => conntrack::look_up([seen[1], seen[0]]),
            false => conntrack::search([seen[1], seen[0]]),
        };
        let found = found.or_else(|| may_walk.then(|| self.walk_by_client(pair, end))?);
        self.budget().spend(thread_time() - started);
        let [local, remote] = found.filter(|found| *found != seen)?;
        let (client, server) = if end == Kind::Client { (local, remote) } else { (remote, local) };
        Some(Pair { client, server, ..pair })
    }

    /// Where only the server's address is translated, the client's finds the socket.
    fn walk_by_client(&mut self, pair: Pair, end: Kind) -> Option<[Endpoint; 2]> {
        let port = pair.client.port;
        let mut found = if end == Kind::Client { self.sockets.list(port, 0) } else { self.sockets.list(0, port) };
        found.retain(|socket| pair.client == if end == Kind::Client { socket.local } else { socket.remote });
        // One port may have connections to several servers.
        let ends = found.pop().map(|socket| [socket.local, socket.remote]);
        let ends = ends.filter(|ends| found.is_empty() && !ends.contains(&pair.server));
        if ends.is_none() {
            remember(&mut self.walked_in_vain, (end, pair.server), Instant::now());
        }
        ends
    }

    /// Those of the watched namespace itself.
    pub fn instances(&self) -> Vec<Instance> {
        Vec::from_iter(HashSet::<_>::from_iter(self.pids.iter().filter_map(|&pid| self.programs.known(pid))))
    }

    /// `at_once` is for a sign of a new container or address.
    pub fn recount_if_due(&mut self, at_once: bool) {
        if (at_once || self.counted_at.elapsed() > RECOUNT_PERIOD) && self.budget().share_left() > 0.0 {
            let started = thread_time();
            if at_once {
                self.containers.values().for_each(|container| self.programs.review_ports(container.founder));
            }
            self.recount();
            self.budget().spend(thread_time() - started);
        }
    }

    pub fn set_rules(&mut self, options: &Options) {
        if self.programs.set_rules(options) {
            self.recount();
        }
    }

    /// A container's first program may have been a launcher, which has since become the service.
    pub fn review_container(&mut self, network: u64) {
        let founder = self.containers.values().find(|it| it.network == network).map(|container| container.founder);
        if founder.is_some_and(|founder| self.programs.forget_if_replaced(founder)) {
            self.recount_if_due(true);
        }
    }

    /// The same for a connection of which no probe has told, as far as the budget goes.
    pub fn review_container_at(&mut self, end: Endpoint) {
        if let Some(network) = self.container(end).map(|container| container.network)
            && self.budget().share_left() > WALK_RESERVE
        {
            self.budget().spend(IMAGE_TIME);
            self.review_container(network);
        }
    }

    /// Those that have gone stay, as their last packets may still be in the ring.
    pub fn add_new_addresses(&mut self) {
        self.sockets.interfaces = interfaces::indexed_addresses();
        self.addresses.extend(self.sockets.interfaces.iter().map(|(address, _)| *address));
        self.addresses.sort_unstable();
        self.addresses.dedup();
    }

    pub fn read_addresses(&mut self) {
        self.addresses.clear();
        self.add_new_addresses();
    }

    fn recount(&mut self) {
        self.read_addresses();
        let others = self.list_processes();
        self.programs.forget_replaced();
        self.visited.clear();
        let earlier = std::mem::take(&mut self.containers);
        for (network, pids) in others.into_iter().filter(|_| self.adopts_containers) {
            let Some(pid) = main_process(&pids) else {
                // Its program may be back at any moment, and nothing would announce that.
                let own = earlier.iter().filter(|(_, container)| container.network == network);
                let own = own.filter(|(address, _)| processes::addresses_of(pids[0]).contains(address));
                self.containers
                    .extend(own.map(|(address, it)| (*address, Container { sockets: None, is_plain: false, ..*it })));
                continue;
            };
            let addresses = processes::addresses_of(pid);
            if let Some(Member { program, founder, .. }) = self.programs.of(pid, &addresses, true) {
                let has_workers = self.enters_containers && processes::descendants(founder).next().is_some();
                let sockets = has_workers.then(|| Sockets::open_beside(pid).ok()).flatten().map(Arc::new);
                let is_alone = || pids.iter().all(|&other| other == pid || is_stand_in(other));
                let is_plain = self.enters_containers && !has_workers && is_alone();
                let container = Container { program, founder, network, sockets, is_plain };
                let before = addresses.first().and_then(|address| earlier.get(address));
                let before = before.filter(|before| before.network == network && before.program != program);
                self.programs.renamed.extend(before.and_then(|before| before.program.instance()));
                self.containers.extend(addresses.into_iter().map(|address| (address, container.clone())));
            }
        }
        let members = self.pids.iter().filter(|&&pid| !is_stand_in(pid));
        // The agent knows its own calls, but another `reqpath` command beside it makes others.
        let members = members.filter(|&&pid| pid != std::process::id() as i32);
        let mut programs = members.filter_map(|&pid| Some(self.programs.of(pid, &self.addresses, false)?.program));
        self.sole_program =
            programs.next().filter(|first| *first != Program::Tracer && programs.all(|program| program == *first));
        self.counted_at = Instant::now();
    }

    /// Brings `pids` up to date, with new processes first, and gives the processes of each other namespace.
    fn list_processes(&mut self) -> HashMap<u64, Vec<i32>> {
        let mut by_network: HashMap<u64, Vec<i32>> = HashMap::new();
        for (pid, network) in processes::pids().filter_map(|pid| Some((pid, processes::network_of(pid)?))) {
            by_network.entry(network).or_default().push(pid);
        }
        let living: HashSet<_> = by_network.values().flatten().copied().collect();
        self.programs.forget_unless(|pid| living.contains(&pid));
        let places: HashMap<_, _> = self.pids.iter().copied().zip(0..).collect();
        self.pids = self.network.and_then(|network| by_network.remove(&network)).unwrap_or_default();
        self.pids.sort_by_key(|pid| places.get(pid).copied().unwrap_or(-1));
        by_network
    }

    /// Those with a TCP socket, in the watched namespace and its containers.
    pub fn networked_processes(&mut self) -> Vec<(Instance, i32)> {
        let (others, mut found) = (self.list_processes(), Vec::new());
        let own =
            Vec::from_iter(self.pids.clone().into_iter().filter_map(|pid| Some((self.member(pid)?.program, pid))));
        let containers = BTreeMap::from_iter(self.containers.values().map(|it| (it.network, it.program)));
        let within = |(network, program)| Some(Vec::from_iter(others.get(&network)?.iter().map(|&pid| (program, pid))));
        for members in containers.into_iter().filter_map(within).chain([own]) {
            let table = members.first().map(|(_, pid)| processes::tcp_table(pid)).unwrap_or_default();
            let inodes = HashSet::<u64>::from_iter(table.iter().map(|socket| socket.inode));
            let networked =
                members.into_iter().filter(|(_, pid)| processes::sockets(*pid).any(|it| inodes.contains(&it.1)));
            found.extend(networked.filter_map(|(program, pid)| Some((program.instance()?, pid))));
        }
        found
    }

    fn member(&mut self, pid: i32) -> Option<Member> {
        self.programs.of(pid, &self.addresses, false)
    }

    /// The eldest process that has a socket under the same descriptor as its known holder. A command that a server
    /// runs inherits it so, while a supervisor most often hands it over under another.
    pub fn first_holder(&mut self, inode: u64) -> Option<Member> {
        let found = self.socket_holder(inode, 0.0)?;
        let started = thread_time();
        let descriptor = processes::sockets(found.pid).find(|(_, held)| *held == inode).map(|(number, _)| number);
        let holds = |pid: &i32| descriptor.and_then(|number| processes::socket_at(*pid, number)) == Some(inode);
        let holders = self.pids.iter().copied().filter(holds).filter(|&pid| processes::short_name(pid) != "systemd");
        let eldest = holders.min_by_key(|&pid| processes::seniority(pid));
        self.budget().spend(thread_time() - started);
        eldest.into_iter().for_each(|pid| self.holders.note(inode, pid));
        eldest.and_then(|pid| self.member(pid)).or(Some(found))
    }

    /// Of a process that holds a socket at this end. All of a container's are one program.
    pub fn member_at(&mut self, end: Endpoint, pid: i32) -> Option<Member> {
        match self.container(end) {
            Some(&Container { program, founder, .. }) => Some(Member { program, pid, founder }),
            None => self.member(pid),
        }
    }

    /// The process at the local end of a connection, if it can be found while more than `reserve` of the budget is left.
    pub fn holder(&mut self, local: Endpoint, remote: Endpoint, reserve: f64) -> Option<Member> {
        let Found::Held(inode) = self.connection(local, remote) else { return None };
        let Some(founder) = self.container(local).map(|container| container.founder) else {
            return self.socket_holder(inode, reserve);
        };
        let may_search = self.budget().share_left() > reserve;
        let pids = std::iter::once(founder).chain(processes::descendants(founder));
        let pid =
            self.holders.known(inode).or_else(|| may_search.then(|| self.holders.search(inode, pids)).flatten())?;
        self.member_at(local, pid)
    }

    pub fn socket_holder(&mut self, inode: u64, reserve: f64) -> Option<Member> {
        if let Some(member) = self.holders.known(inode).and_then(|pid| self.member(pid)) {
            return Some(member);
        }
        // A socket outlives the worker that it was found in.
        self.holders.forget(inode);
        if self.budget().share_left() <= reserve {
            return None;
        }
        let pid = self.holders.search(inode, self.pids.iter().copied()).or_else(|| {
            let (started, searched) = (thread_time(), self.pids.iter().copied().collect::<HashSet<_>>());
            self.list_processes();
            self.budget().spend(thread_time() - started);
            self.holders.search(inode, self.pids.iter().copied().filter(|pid| !searched.contains(pid)))
        })?;
        let place = self.pids.iter().position(|&known| known == pid);
        place.into_iter().for_each(|place| self.pids[..=place].rotate_right(1));
        self.member(pid)
    }

    /// Whether a worker's master holds the connection too.
    pub fn founder_holds(&mut self, member: Member, local: Endpoint, remote: Endpoint) -> bool {
        member.worker() != 0 && {
            let (started, socket) = (thread_time(), self.connection(local, remote));
            let holds = processes::sockets(member.founder).any(|(_, inode)| socket == Found::Held(inode));
            self.budget().spend(thread_time() - started);
            holds
        }
    }
}

fn is_stand_in(pid: i32) -> bool {
    STAND_INS.contains(&processes::short_name(pid).as_str())
}

/// Of a container's processes, the oldest that is there for its own sake.
fn main_process(pids: &[i32]) -> Option<i32> {
    let named = pids.iter().map(|&pid| (pid, processes::short_name(pid)));
    let mut named: Vec<_> = named.filter(|(_, name)| !STAND_INS.contains(&name.as_str())).collect();
    named.sort_by_cached_key(|(pid, _)| processes::seniority(*pid));
    let (mut sidecar, mut script) = (None, None);
    for (pid, name) in named {
        if is_sidecar(&name) || is_sidecar(&processes::executable_name(pid)) {
            sidecar.get_or_insert(pid);
        } else if STAND_INS.contains(&processes::executable_name(pid).as_str()) {
            // A shell that runs a script has the script's short name.
            script.get_or_insert(pid);
        } else {
            return Some(pid);
        }
    }
    sidecar.or(script)
}
