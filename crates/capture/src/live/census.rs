//! Which process holds which socket, and which container has which address. Finding out means walking `/proc`,
//! so it is done only when something is not known, and within a budget.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::clock::thread_time;
use super::processes;
use super::programs::{Program, Programs};
use crate::Options;

/// Of one core, with this much saved up for a burst of new connections.
const BUDGET_SHARE: f64 = 0.01;
const BUDGET_SECONDS_MAX: f64 = 0.5;
const SOCKETS_MAX: usize = 100_000;
const RECOUNT_PERIOD: Duration = Duration::from_secs(5);

/// These hold a namespace open for the program that really uses it.
const STAND_INS: [&str; 7] = ["systemd", "pause", "tini", "dumb-init", "docker-init", "sh", "bash"];

pub(super) struct Budget {
    seconds: f64,
    counted_at: Instant,
}

impl Budget {
    /// From 1 when nothing has been spent lately to 0 or less when all has.
    pub fn share_left(&mut self) -> f64 {
        let elapsed = std::mem::replace(&mut self.counted_at, Instant::now()).elapsed();
        self.seconds = (self.seconds + elapsed.as_secs_f64() * BUDGET_SHARE).min(BUDGET_SECONDS_MAX);
        self.seconds / BUDGET_SECONDS_MAX
    }

    pub fn spend(&mut self, time: Duration) {
        self.seconds -= time.as_secs_f64();
    }
}

pub(super) struct Census {
    pub budget: Budget,
    pub programs: Programs,
    /// Of the watched namespace itself, in order.
    pub addresses: Vec<IpAddr>,
    pub containers: BTreeMap<IpAddr, Program>,
    network: Option<u64>,
    /// Only the agent of the machine's first namespace speaks for the others.
    pub adopts_containers: bool,
    /// The processes of the watched namespace. The last to be found holding a socket stands first.
    pids: Vec<i32>,
    holders: HashMap<u64, i32>,
    counted_at: Instant,
}

impl Census {
    pub fn new(options: &Options) -> Self {
        let network = processes::network_of("thread-self");
        let mut census = Census {
            budget: Budget { seconds: BUDGET_SECONDS_MAX, counted_at: Instant::now() },
            programs: Programs::new(options),
            addresses: Vec::new(),
            containers: BTreeMap::new(),
            network,
            adopts_containers: network.is_some() && network == processes::network_of(1),
            pids: Vec::new(),
            holders: HashMap::new(),
            counted_at: Instant::now(),
        };
        census.recount();
        census
    }

    pub fn is_own_address(&self, address: IpAddr) -> bool {
        address.is_loopback() || self.addresses.binary_search(&address).is_ok()
    }

    /// `at_once` is for a sign of a new container or address.
    pub fn recount_if_due(&mut self, at_once: bool) {
        if (at_once || self.counted_at.elapsed() > RECOUNT_PERIOD) && self.budget.share_left() > 0.0 {
            let started = thread_time();
            self.recount();
            self.budget.spend(thread_time() - started);
        }
    }

    fn recount(&mut self) {
        let interfaces = nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|interface| {
            let address = interface.address?;
            let ipv4 = address.as_sockaddr_in().map(|ipv4| IpAddr::from(ipv4.ip()));
            ipv4.or(address.as_sockaddr_in6().map(|ipv6| ipv6.ip().into()))
        });
        self.addresses = interfaces.collect();
        self.addresses.sort_unstable();
        let others = self.list_processes();
        self.containers.clear();
        for pids in others.into_values().filter(|_| self.adopts_containers) {
            let is_stand_in = |pid: &i32| STAND_INS.contains(&processes::short_name(*pid).as_str());
            let Some(pid) = pids.into_iter().find(|pid| !is_stand_in(pid)) else { continue };
            let addresses = processes::addresses_of(pid);
            if let Some(program) = self.programs.of(pid, &addresses, true) {
                self.containers.extend(addresses.into_iter().map(|address| (address, program)));
            }
        }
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

    /// The program that holds a socket, if it can be found while more than `reserve` of the budget is left.
    pub fn holder(&mut self, inode: u64, reserve: f64) -> Option<Program> {
        if !self.holders.contains_key(&inode) && self.budget.share_left() > reserve {
            let started = thread_time();
            let searched: HashSet<_> = self.pids.iter().copied().collect();
            if !self.search(inode, |_| true) {
                self.list_processes();
                self.search(inode, |pid| !searched.contains(&pid));
            }
            self.budget.spend(thread_time() - started);
        }
        self.programs.of(*self.holders.get(&inode)?, &self.addresses, false)
    }

    fn search(&mut self, inode: u64, is_wanted: impl Fn(i32) -> bool) -> bool {
        if self.holders.len() > SOCKETS_MAX {
            self.holders.clear();
        }
        for index in 0..self.pids.len() {
            let pid = self.pids[index];
            if !is_wanted(pid) {
                continue;
            }
            let inodes: Vec<_> = processes::socket_inodes(pid).take(SOCKETS_MAX).collect();
            // With socket activation, systemd keeps a copy of the service's socket.
            if inodes.is_empty() || processes::short_name(pid) == "systemd" {
                continue;
            }
            self.holders.extend(inodes.iter().map(|inode| (*inode, pid)));
            if inodes.contains(&inode) {
                self.pids[..=index].rotate_right(1);
                return true;
            }
        }
        false
    }
}
