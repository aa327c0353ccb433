//! Who took a connection. The listening socket names a program, and it stays. Which of the program's workers accepted
//! the connection shows only in the connection's own socket, and only from its acceptance to its close.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use reqpath_records::{Endpoint, Kind};

use super::census::Census;
use super::holders::{Holders, LOOK_UP_TIME};
use super::programs::{Member, Program};
use super::sockets::Found;
use super::{processes, remember};
use crate::identity::Pair;

/// A restarted server's first connections may go to its old instance for this long.
const LISTENER_PERIOD: Duration = Duration::from_millis(250);
/// For this long, a new listener's children may turn out to be other programs, as the apps of PM2 are.
const TRIAL_TIME: Duration = Duration::from_secs(2);
const WAITING_MAX: usize = 8192;
/// Sockets that share a port each have a queue, and nothing shows which of them a connection is in.
const SHARED_QUEUE_LOOKS: usize = 32;
/// How long a handshake may take, and how long a master may hold a connection before it hands it to a worker.
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(1);
const HANDOVER_TIME_MAX: Duration = Duration::from_millis(100);

struct Listener {
    /// Several if they share the port, with `SO_REUSEPORT`.
    inodes: Vec<u64>,
    /// Of the process that last accepted a connection, or else of the one that listens.
    program: Program,
    founders: Vec<i32>,
    has_workers: bool,
    /// Its connections go to several programs.
    is_mixed: bool,
    /// When it was first found, until a process has been seen to take one of its connections.
    untried_since: Option<Instant>,
    found_at: Instant,
}

impl Listener {
    fn note_taker(&mut self, program: Program) {
        self.is_mixed |= std::mem::replace(&mut self.program, program) != program;
        self.untried_since = None;
    }
}

struct Waiting {
    pair: Pair,
    since: Instant,
    /// When it was first seen to be accepted, and when to look for its worker again.
    handover: Option<(Instant, Instant)>,
}

pub(super) struct Served {
    pub program: Program,
    /// `None` while a worker may yet accept the connection.
    pub worker: Option<u32>,
    /// The program may be another, as they share the port.
    pub is_guess: bool,
    /// Or as nothing has shown yet whether they do.
    pub is_untried: bool,
}

#[derive(Default)]
pub(super) struct Servers {
    pub holders: Holders,
    listeners: HashMap<Endpoint, Listener>,
    /// Each listener's connections that no worker has been seen to hold, oldest first.
    waiting: HashMap<Endpoint, VecDeque<Waiting>>,
    accepted: HashMap<Pair, Member>,
    /// The program that a probe last saw serve each endpoint.
    readers: HashMap<Endpoint, Program>,
    /// Where this host sends connections to an endpoint on which nothing listens.
    redirects: HashMap<Endpoint, Endpoint>,
}

impl Servers {
    pub fn find(&mut self, pair: Pair, census: &mut Census) -> Option<Served> {
        self.follow_redirect(pair, census);
        let pair = self.redirected(pair);
        let Some(listener) = self.listener(pair.server, census) else {
            let member = census.holder(pair.server, pair.client, 0.0)?;
            return Some(Served {
                program: member.program,
                worker: Some(member.worker()),
                is_guess: false,
                is_untried: false,
            });
        };
        let (program, has_workers, is_mixed) = (listener.program, listener.has_workers, listener.is_mixed);
        let is_untried = listener.untried_since.is_some_and(|since| since.elapsed() < TRIAL_TIME);
        if !has_workers {
            return Some(Served { program, worker: Some(0), is_guess: false, is_untried: false });
        }
        let member = self.acceptor(pair, pair.syn_seq.is_none().then_some(0.0), census).flatten();
        Some(Served {
            program: member.map_or(program, |member| member.program),
            worker: member.map(Member::worker),
            is_guess: member.is_none() && is_mixed,
            is_untried: member.is_none() && is_untried,
        })
    }

    fn follow_redirect(&mut self, pair: Pair, census: &mut Census) {
        if self.listener(pair.server, census).is_some() {
            self.redirects.remove(&pair.server);
        } else if census.connection(self.redirected(pair).server, pair.client) == Found::Gone
            && let Some(real) = census.translated(pair, Kind::Server)
        {
            remember(&mut self.redirects, pair.server, real.server);
        }
    }

    /// As the server's socket has it.
    fn redirected(&self, pair: Pair) -> Pair {
        Pair { server: self.redirects.get(&pair.server).copied().unwrap_or(pair.server), ..pair }
    }

    /// Who last listened there.
    pub fn former(&self, server: Endpoint) -> Option<Program> {
        self.readers.get(&server).copied().or(self.listeners.get(&server).map(|listener| listener.program))
    }

    pub fn note_reader(&mut self, server: Endpoint, program: Program, census: &mut Census) {
        let is_mixed = self.listeners.get(&server).is_some_and(|listener| listener.is_mixed);
        if self.readers.get(&server) != Some(&program) && !is_mixed {
            self.listener(server, census);
        }
        self.listeners.get_mut(&server).into_iter().for_each(|listener| listener.note_taker(program));
        remember(&mut self.readers, server, program);
    }

    pub fn is_mixed(&self, server: Endpoint) -> bool {
        self.listeners.get(self.redirects.get(&server).unwrap_or(&server)).is_some_and(|listener| listener.is_mixed)
    }

    /// `None` if it is not known yet, and no look is wanted or no more than `reserve` of the budget is left.
    pub fn acceptor(&mut self, pair: Pair, reserve: Option<f64>, census: &mut Census) -> Option<Option<Member>> {
        let pair = self.redirected(pair);
        if let Some(member) = self.accepted.remove(&pair) {
            return Some(Some(member));
        }
        (self.holders.budget.share_left() > reserve?).then(|| match self.socket(pair, census) {
            Found::Held(inode) => self.holder(inode, pair.server, census),
            _ => None,
        })
    }

    fn socket(&mut self, pair: Pair, census: &Census) -> Found {
        self.holders.budget.spend(LOOK_UP_TIME);
        census.connection(pair.server, pair.client)
    }

    /// A lone master is not searched, as it may hold the connection only to hand it on.
    fn holder(&mut self, inode: u64, server: Endpoint, census: &mut Census) -> Option<Member> {
        let listener = self.listeners.get_mut(&server)?;
        let founders = &listener.founders;
        let equals = founders.iter().copied().filter(|_| founders.len() > 1);
        let pids = equals.chain(founders.iter().flat_map(|&founder| processes::descendants(founder)));
        let member =
            census.member_at(server, self.holders.known(inode).or_else(|| self.holders.search(inode, pids))?)?;
        listener.note_taker(member.program);
        Some(member)
    }

    fn listener(&mut self, server: Endpoint, census: &mut Census) -> Option<&Listener> {
        if self.listeners.get(&server).is_none_or(|known| known.found_at.elapsed() >= LISTENER_PERIOD) {
            let inodes = if census.is_own_address(server.ip()) { census.sockets.listeners(server) } else { Vec::new() };
            let members: Vec<_> = match census.container(server).map(|container| container.founder) {
                Some(founder) => census.member_at(server, founder).into_iter().collect(),
                None => self.listening_members(server, &inodes, census),
            };
            let mut founders: Vec<_> = members.iter().map(|member| member.founder).collect();
            founders.sort_unstable();
            founders.dedup();
            if let Some(first) = members.first() {
                let known = self.listeners.get(&server).filter(|known| known.inodes == inodes);
                let listener = Listener {
                    inodes,
                    program: known.filter(|known| known.is_mixed).map_or(first.program, |known| known.program),
                    has_workers: founders.len() > 1 || processes::descendants(first.founder).next().is_some(),
                    is_mixed: founders.len() > 1 || known.is_some_and(|known| known.is_mixed),
                    untried_since: known.map_or(Some(Instant::now()), |known| known.untried_since),
                    founders,
                    found_at: Instant::now(),
                };
                remember(&mut self.listeners, server, listener);
            }
        }
        self.listeners.get(&server)
    }

    fn listening_members(&self, server: Endpoint, inodes: &[u64], census: &mut Census) -> Vec<Member> {
        let holders = |census: &mut Census| -> Vec<_> {
            inodes.iter().filter_map(|&inode| census.socket_holder(inode, 0.0)).collect()
        };
        let first_holders =
            |census: &mut Census| -> Vec<_> { inodes.iter().filter_map(|&inode| census.first_holder(inode)).collect() };
        let Some(known) = self.listeners.get(&server).filter(|known| known.inodes == inodes) else {
            let found = first_holders(census);
            found.iter().for_each(|member| census.programs.review_ports(member.founder));
            return found.iter().filter_map(|member| census.member_at(server, member.pid)).collect();
        };
        // A command that the server runs may inherit the socket, and be found holding it.
        let found = holders(census);
        let is_known = found.iter().all(|member| known.founders.contains(&member.founder));
        if is_known { found } else { first_holders(census) }
    }

    /// Takes note of a handshake, if the listener has workers.
    pub fn expect(&mut self, pair: Pair, census: &mut Census) {
        let pair = self.redirected(pair);
        if self.listener(pair.server, census).is_some_and(|listener| listener.has_workers) {
            let waiting = self.waiting.entry(pair.server).or_default();
            // A packet may be seen on several interfaces.
            if waiting.len() < WAITING_MAX && waiting.back().is_none_or(|last| last.pair != pair) {
                waiting.push_back(Waiting { pair, since: Instant::now(), handover: None });
            }
        }
    }

    pub fn have_workers(&self) -> bool {
        self.listeners.values().any(|listener| listener.has_workers)
    }

    pub fn stop_waiting(&mut self) {
        self.waiting.clear();
    }

    /// Finds the workers that have accepted connections, and says how long the oldest of the rest has waited in the
    /// queue that has waited least.
    pub fn poll(&mut self, census: &mut Census) -> Option<Duration> {
        let mut queues = std::mem::take(&mut self.waiting);
        queues.retain(|server, queue| {
            // Connections are accepted in order, so a long backlog costs one look.
            let has_one_queue = self.listeners.get(server).is_none_or(|listener| listener.inodes.len() <= 1);
            let (mut index, mut looks) = (0, if has_one_queue { 1 } else { SHARED_QUEUE_LOOKS });
            while let Some(waiting) = queue.get_mut(index).filter(|_| looks > 0) {
                match self.follow(waiting, census) {
                    Progress::Queued => (index, looks) = (index + 1, looks - 1),
                    Progress::UnderWay => index += 1,
                    Progress::Over => drop(queue.remove(index)),
                }
            }
            !queue.is_empty()
        });
        self.waiting = queues;
        self.waiting.values().map(|queue| queue[0].since.elapsed()).min()
    }

    fn follow(&mut self, waiting: &mut Waiting, census: &mut Census) -> Progress {
        let now = Instant::now();
        if waiting.handover.is_some_and(|(_, due)| now < due) {
            return Progress::UnderWay;
        }
        match self.socket(waiting.pair, census) {
            Found::Queued => Progress::Queued,
            Found::Opening if now - waiting.since < HANDSHAKE_TIME_MAX => Progress::UnderWay,
            Found::Opening | Found::Gone => Progress::Over,
            Found::Held(inode) => {
                if let Some(member) = self.holder(inode, waiting.pair.server, census) {
                    remember(&mut self.accepted, waiting.pair, member);
                    return Progress::Over;
                }
                let held_since = waiting.handover.map_or(now, |(since, _)| since);
                waiting.handover = Some((held_since, now + (now - held_since)));
                if now - held_since < HANDOVER_TIME_MAX { Progress::UnderWay } else { Progress::Over }
            }
        }
    }
}

enum Progress {
    Queued,
    UnderWay,
    Over,
}
