//! Whose the ends of a live connection are.
//!
//! A connection's socket, and its process too, may be gone long before the ring shows its packets. With probes the
//! events name the process, and one more thread wakes to look at each new one. Without, two threads wake on the packets
//! of each handshake and look at once: one for the process that connects, and one for the worker that accepts.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use reqpath_probe::{Newcomers, UNIX_SERVER};
use reqpath_records::{Endpoint, Instance, Kind, Name, Span};
use socket2::Socket;

use super::actors::Actors;
use super::census::Census;
use super::clients::Clients;
use super::clock::{SteadyClock, thread_time};
use super::holders::{LOOK_UP_TIME, RESERVE};
use super::muting::MutedServices;
use super::programs::{Member, Program};
use super::resolvers::Resolvers;
use super::runtimes::Order;
use super::servers::Servers;
use super::sockets::Found;
use super::{processes, remember, ring};
use crate::Options;
use crate::identity::{Actor, End, Guess, Identity, Owners, Pair, Queue, Speech};
use crate::packet::{Link, Packet};

const FIRST_ANSWER_RESERVE: f64 = 0.9;
/// Most launchers are done within this time.
const LAUNCH_NS: i64 = reqpath_records::SECOND_NS / 10;
/// For one hold of the lock.
const NEWCOMERS_MAX: usize = 256;
const RESOLVE_WAIT: Duration = Duration::from_millis(200);
const SPENT_PAUSE: Duration = Duration::from_millis(100);
/// Between looks at a connection that is not yet accepted. The pause grows with its wait.
const ACCEPT_PAUSE_MIN: Duration = Duration::from_micros(150);
const ACCEPT_PAUSE_MAX: Duration = Duration::from_millis(1);

/// Network namespaces by their inodes. A container's comes with its address.
pub(super) type Networks = BTreeMap<u32, Option<IpAddr>>;

struct State {
    actors: Actors,
    census: Census,
    clients: Clients,
    servers: Servers,
    guessed_connections: u64,
    newcomers: Option<Newcomers>,
}

impl State {
    fn name_newcomers(&mut self) {
        for event in self.newcomers.iter_mut().flatten().take(NEWCOMERS_MAX) {
            if let Some(member) = self.actors.member(Actor::of(&event), &mut self.census) {
                self.census.programs.date_by_stack(member.founder, event.task, event.time_ns);
            }
        }
    }
}

pub(super) struct HostOwners {
    state: Arc<Mutex<State>>,
    /// The furthest that any connection on each has come.
    interfaces: HashMap<u32, Handshake>,
    /// The inode of the watched network namespace.
    network: u32,
    /// If interfaces are named, their addresses.
    pub scope: Option<Vec<IpAddr>>,
    pub muted: MutedServices,
    resolvers: Resolvers,
    clock: SteadyClock,
    /// When the capture began.
    opened_ns: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Handshake {
    Begun,
    Answered,
}

impl HostOwners {
    pub fn new(mut census: Census, clock: SteadyClock, opened_ns: i64) -> io::Result<Self> {
        let muted = census.programs.muted.clone();
        let (clients, (actors, servers)) = (Clients::new(&mut census), Default::default());
        let state =
            Arc::new(Mutex::new(State { actors, census, clients, servers, guessed_connections: 0, newcomers: None }));
        let network = std::fs::metadata("/proc/thread-self/ns/net")?.ino() as u32;
        let (interfaces, resolvers) = Default::default();
        Ok(HostOwners { state, interfaces, resolvers, muted, network, scope: None, clock, opened_ns })
    }

    pub fn set_rules(&self, options: &Options) {
        let State { actors, census, .. } = &mut *self.state.lock();
        census.set_rules(options);
        actors.review(census);
    }

    /// Gives the instance that an actor's process is part of by now, in any thread.
    pub fn namer(&self) -> impl Fn(Actor) -> Option<Instance> + Send + use<> {
        let state = Arc::downgrade(&self.state);
        move |actor| {
            let state = state.upgrade()?;
            let State { actors, census, .. } = &mut *state.lock();
            actors.successor(actor, census)?.program.instance()
        }
    }

    /// Names each new process at once. A process is muted whenever it gets a name that the rules say so of.
    pub fn watch_newcomers(&self, newcomers: Newcomers, orders: Sender<(u32, Order)>) -> io::Result<()> {
        self.state.lock().actors.muting = Some((self.muted.clone(), orders));
        let (state, ring) = (Arc::downgrade(&self.state), newcomers.as_fd().try_clone_to_owned()?);
        self.state.lock().newcomers = Some(newcomers);
        let watch = move || watch_newcomers(&ring, &state);
        std::thread::Builder::new().name("newcomers".into()).spawn(watch).map(drop)
    }

    /// The sockets receive the first and the second packet of each handshake.
    pub fn watch_handshakes(&self, [syns, syn_acks]: &[Socket; 2]) -> io::Result<()> {
        type Watch = fn(&Socket, &Weak<Mutex<State>>);
        for (name, socket, watch) in [("connects", syns, watch_connects as Watch), ("accepts", syn_acks, watch_accepts)]
        {
            // A short queue, since a packet that has waited is of no use.
            socket.set_recv_buffer_size(32 << 10)?;
            socket.set_nonblocking(true)?;
            let (state, socket) = (Arc::downgrade(&self.state), socket.try_clone()?);
            std::thread::Builder::new().name(name.into()).spawn(move || watch(&socket, &state))?;
        }
        Ok(())
    }

    /// Those that this agent speaks for.
    pub fn networks(&self) -> Networks {
        let census = &self.state.lock().census;
        let containers = census.containers.iter().rev().filter(|(_, it)| it.program != Program::Tracer);
        let containers = containers.map(|(address, container)| (container.network as u32, Some(*address)));
        containers.filter(|_| processes::sees_namespaces()).chain([(self.network, None)]).collect()
    }

    pub fn addresses_in(&self, network: u32) -> Vec<IpAddr> {
        let containers = &self.state.lock().census.containers;
        containers.iter().filter(|(_, it)| it.network as u32 == network).map(|(address, _)| *address).collect()
    }

    /// The addresses that this agent speaks for.
    pub fn addresses(&self) -> Vec<IpAddr> {
        let census = &mut self.state.lock().census;
        census.recount_if_due(false);
        census.addresses.iter().chain(census.containers.keys()).copied().collect()
    }

    /// A container comes with a new interface, so it can be found before its first packet is handled. Its program may
    /// start only after the interface has carried IPv6 chatter or a refused probe, but it runs once a SYN is answered.
    /// Says whether it has looked.
    pub fn see_interface(&mut self, packet: &Packet) -> bool {
        let known = self.interfaces.get(&packet.interface).copied();
        if known != Some(Handshake::Answered)
            && let Some(syn) = packet.segment().ok().filter(|segment| segment.syn)
            && let seen = if syn.opens() { Handshake::Begun } else { Handshake::Answered }
            && known != Some(seen)
        {
            remember(&mut self.interfaces, packet.interface, seen);
            self.state.lock().census.recount_if_due(true);
            return true;
        }
        false
    }

    pub fn speaks_for(&self, address: IpAddr) -> bool {
        let census = &self.state.lock().census;
        census.is_own_address(address) || census.containers.contains_key(&address)
    }

    pub fn unknown(&self) -> Instance {
        self.state.lock().census.programs.unknown()
    }

    pub fn labels(&self, instance: Instance) -> Vec<(Name, Name)> {
        self.state.lock().census.programs.labels(instance)
    }

    pub fn started_ns(&self, instance: Instance) -> Option<i64> {
        self.state.lock().census.programs.started_ns(instance)
    }

    pub fn eldest(&self, instance: Instance) -> Option<i32> {
        self.state.lock().census.programs.eldest(instance)
    }

    pub fn holder_of(&self, socket: u64) -> Option<Instance> {
        self.state.lock().census.socket_holder(socket, RESERVE)?.program.instance()
    }

    pub fn container_at(&self, address: IpAddr) -> Option<Instance> {
        self.state.lock().census.container(Endpoint::new(address, 0))?.program.instance()
    }

    pub fn see_new_addresses(&self) {
        self.state.lock().census.add_new_addresses();
    }

    pub fn forget_departed_addresses(&self) {
        self.state.lock().census.read_addresses();
    }

    pub fn note_own_servers(&self, servers: impl FnOnce() -> Vec<SocketAddr> + Send + 'static) -> io::Result<()> {
        let (state, pid) = (self.state.clone(), std::process::id() as i32);
        let agent = Member { program: Program::Tracer, pid, founder: pid };
        let (running, ended) = std::sync::mpsc::channel::<()>();
        let note = move || {
            let _running = running;
            for server in servers() {
                state.lock().clients.note_caller(Endpoint::new(server.ip(), server.port()), agent);
            }
        };
        std::thread::Builder::new().name("resolve".into()).spawn(note)?;
        // The first attempt may be in the ring already.
        _ = ended.recv_timeout(RESOLVE_WAIT);
        Ok(())
    }

    pub fn take_cluster_domain(&self) -> Option<String> {
        self.state.lock().census.programs.labelling.cluster_domain.take()
    }

    pub fn take_unnamed(&self) -> u64 {
        std::mem::take(&mut self.state.lock().census.programs.names.refused)
    }

    pub fn take_guessed(&self) -> u64 {
        std::mem::take(&mut self.state.lock().guessed_connections)
    }
}

/// The connection of the next packet of a handshake, if one is waiting.
fn next_handshake(mut socket: &Socket) -> Option<Pair> {
    let mut bytes = [0; 256];
    let length = socket.read(&mut bytes).ok()?;
    let packet =
        Packet { link: Link::Raw, bytes: &bytes[..length], cut_bytes: 0, interface: 0, is_outgoing: false, time_ns: 0 };
    let syn = packet.segment().ok()?;
    Some(match syn.ack {
        None => Pair { client: syn.source, server: syn.destination, syn_seq: Some(syn.seq) },
        Some(ack) => Pair { client: syn.destination, server: syn.source, syn_seq: Some(ack.wrapping_sub(1)) },
    })
}

fn watch_newcomers(ring: &OwnedFd, state: &Weak<Mutex<State>>) {
    while let Some(state) = state.upgrade() {
        ring::wait(ring, 500);
        state.lock().name_newcomers();
    }
}

/// It does not hold the state while it waits, or this thread and the next would keep each other alive after their capture.
fn watch_connects(syns: &Socket, state: &Weak<Mutex<State>>) {
    let mut used = thread_time();
    while state.strong_count() > 0 {
        let Some(pair) = ring::wait(syns, 500).then(|| next_handshake(syns)).flatten() else { continue };
        let Some(state) = state.upgrade() else { return };
        let is_spent = {
            let State { census, clients, .. } = &mut *state.lock();
            census.budget().spend(thread_time() - used + LOOK_UP_TIME);
            if census.can_see(pair.client.ip()) {
                clients.see_syn(pair, census);
            }
            used = thread_time();
            census.budget().share_left() <= RESERVE
        };
        if is_spent {
            drop(state);
            std::thread::sleep(SPENT_PAUSE);
        }
    }
}

fn watch_accepts(syn_acks: &Socket, state: &Weak<Mutex<State>>) {
    let (mut used, mut pause) = (thread_time(), None);
    while let Some(state) = state.upgrade() {
        match pause {
            Some(pause) => std::thread::sleep(pause),
            None if ring::wait(syn_acks, 500) => {}
            None => continue,
        }
        let pairs: Vec<_> = std::iter::from_fn(|| next_handshake(syn_acks)).take(256).collect();
        let State { census, servers, .. } = &mut *state.lock();
        servers.holders.budget.spend(thread_time() - used);
        for &pair in &pairs {
            if census.can_see(pair.server.ip()) {
                servers.expect(pair, census);
            }
        }
        pause = servers.poll(census).map(|waited| (waited / 2).clamp(ACCEPT_PAUSE_MIN, ACCEPT_PAUSE_MAX));
        if servers.holders.budget.share_left() <= RESERVE
            || (pause.is_none() && !pairs.is_empty() && !servers.have_workers())
        {
            servers.stop_waiting();
            pause = Some(SPENT_PAUSE);
        }
        used = thread_time();
    }
}

impl Identity for HostOwners {
    fn owners(&mut self, client: End, server: End, opened: bool) -> Owners {
        let mut state = self.state.lock();
        // Their own thread may be behind.
        state.name_newcomers();
        let State { actors, census, clients, servers, guessed_connections, .. } = &mut *state;
        let unknown = Program::Service(census.programs.unknown());
        let mut owners = Owners::default();
        let mut note_certainty = |is_certain: bool| {
            *guessed_connections += u64::from(!is_certain);
            owners.provisional |= !is_certain;
        };
        let pair = server.pair;
        for (end, actor) in [(client.pair.client, client.actor), (pair.server, server.actor)] {
            if actor.is_none() {
                census.review_container_at(end);
            }
        }
        let mut callee = census.container(pair.server).map(|container| container.program);
        let (is_in_view, mut is_shared) = (census.can_see(pair.server.ip()), false);
        let mut reader = server.actor.and_then(|actor| actors.member(actor, census));
        if let Some(member) = reader.filter(|member| servers.former(pair.server) != Some(member.program)) {
            census.programs.review_ports(member.founder);
            reader = server.actor.and_then(|actor| actors.member(actor, census));
        }
        if let Some(member) = reader {
            (callee, owners.server_worker) = (Some(member.program), member.worker());
            servers.note_reader(pair.server, member.program, census);
        } else if opened && (is_in_view || (server.begins_here && callee.is_none())) {
            servers.holders.budget.note_connection();
            let served = servers.find(pair, census);
            if served.is_some() || is_in_view {
                note_certainty(served.is_some());
                is_shared = served.as_ref().is_some_and(|served| served.is_guess);
                owners.awaits_instance = is_shared || served.as_ref().is_some_and(|it| it.is_untried || it.is_unproven);
                owners.guesses_server = served.as_ref().map_or(servers.is_contested(pair.server), |it| it.is_unproven);
                callee = served.as_ref().map(|served| served.program).or(servers.former(pair.server)).or(Some(unknown));
                let worker = served.map_or(Some(0), |served| served.worker);
                (owners.server_worker, owners.awaits_worker) = (worker.unwrap_or(0), worker.is_none());
            }
        }
        if !opened {
            callee = callee.or(servers.former(pair.server).filter(|_| census.is_own_address(pair.server.ip())));
        }
        let mut caller = census.container(client.pair.client).map(|container| container.program);
        let (is_container, mut founder) = (caller.is_some(), None);
        if let Some(member) = client.actor.and_then(|actor| actors.member(actor, census)) {
            (caller, owners.client_worker, founder) = (Some(member.program), member.worker(), Some(member.founder));
        } else if census.can_see(client.pair.client.ip()) {
            census.budget().note_connection();
            let found = clients.find(client, opened, census);
            owners.guesses_client = found.as_ref().is_none_or(|found| !found.is_certain);
            note_certainty(!owners.guesses_client);
            caller = Some(found.as_ref().map_or(unknown, |found| found.program));
            (owners.client_worker, founder) = found.map_or((0, None), |found| (found.worker, found.founder));
        }
        // A container is one service from its start, and a process that is older than the capture has long been launched.
        // One that a probe saw, and that has gone, has become no service.
        let may_be_launched = !is_container && (client.actor.is_none() || founder.is_some());
        let unseen =
            caller.filter(|_| may_be_launched).and_then(|it| census.programs.unseen_period_ns(it.instance()?, founder));
        let unseen = unseen.map(|period| period.map(|uptime_ns| self.clock.at_boot_ns(uptime_ns)));
        let is_young = |[started_ns, _]: &[i64; 2]| *started_ns > self.opened_ns - LAUNCH_NS;
        owners.client_seen_ns = unseen.filter(is_young).map_or(0, |[_, seen_ns]| seen_ns);
        let is_tracing = [caller, callee].contains(&Some(Program::Tracer));
        let [client, server] = [caller, callee].map(|program| program?.instance().filter(|_| !is_tracing));
        // An address that is not known yet may be that of a container that has just started.
        let is_new = caller.or(callee).is_none() || (census.adopts_containers && caller.and(callee).is_none());
        Owners { client, server, provisional: owners.provisional || is_shared || is_new, ..owners }
    }

    fn acceptor(&mut self, End { pair, actor, .. }: End, answers: u8) -> Option<(Option<Instance>, u32)> {
        let State { actors, census, servers, guessed_connections, .. } = &mut *self.state.lock();
        if let Some(member) = actor.and_then(|actor| actors.member(actor, census)) {
            return Some((member.program.instance(), member.worker()));
        }
        // A connection that has served one call has most often closed by now, so that look is the first to be saved.
        let reserve = match answers {
            0 => None,
            1 => Some(FIRST_ANSWER_RESERVE),
            _ => Some(0.0),
        };
        let member = servers.acceptor(pair, reserve, census);
        let is_guess = answers == 1 && member.flatten().is_none() && servers.is_mixed(pair.server);
        *guessed_connections += u64::from(is_guess);
        let member = member?;
        let confirmed = member.and_then(|member| servers.confirm(member, pair.server, answers > 0, census));
        if answers == 0 && confirmed.is_none() && member.is_some() {
            return None;
        }
        Some((confirmed.and_then(|member| member.program.instance()), confirmed.or(member).map_or(0, Member::worker)))
    }

    fn rival_callers(&mut self, call: &Span) -> Vec<Instance> {
        let State { census, clients, .. } = &*self.state.lock();
        clients.rivals(call, census)
    }

    fn weigh_guess(&mut self, call: &Span) -> Option<Guess> {
        let State { census, clients, .. } = &*self.state.lock();
        clients.weigh_guess(call, census.instances())
    }

    fn is_in_scope(&self, source: Endpoint) -> bool {
        let covers = |address: &IpAddr| *address == source.ip() || (address.is_loopback() && source.ip().is_loopback());
        self.scope.as_ref().is_none_or(|addresses| addresses.iter().any(covers))
    }

    fn is_dialling(&mut self, pair: Pair) -> Option<bool> {
        let census = &mut self.state.lock().census;
        Some(census.spare_look(pair.client)?.connection(pair.client, pair.server) != Found::Gone)
    }

    fn has_left_unheard(&mut self, pair: Pair) -> Option<bool> {
        let census = &mut self.state.lock().census;
        census.spare_look(pair.client).map(|sockets| sockets.is_left_unheard(pair.client, pair.server))
    }

    fn queue(&mut self, pair: Pair) -> Option<Queue> {
        self.state.lock().census.idle_look(pair.client)?.queue(pair.client, pair.server)
    }

    fn unread_bytes(&mut self, [own, peer]: [Endpoint; 2]) -> Option<u32> {
        self.state.lock().census.idle_look(own)?.unread_bytes(own, peer)
    }

    fn server_speech(&mut self, [own, peer]: [Endpoint; 2], end: Kind) -> Option<Speech> {
        self.state.lock().census.look_after_drop(own)?.server_speech(own, peer, end)
    }

    fn datagram_owners(&mut self, pair: Pair, asker: Option<Actor>) -> Owners {
        let State { actors, census, .. } = &mut *self.state.lock();
        let network = census.container(pair.client).map_or(self.network, |container| container.network as u32);
        let asker = asker.filter(|asker| asker.network == network).and_then(|asker| actors.member(asker, census));
        self.resolvers.owners(pair, asker.map(|asker| asker.program), census)
    }

    fn take_renamed(&mut self) -> Vec<Instance> {
        std::mem::take(&mut self.state.lock().census.programs.renamed)
    }

    fn role(&mut self, [own, peer]: [Endpoint; 2]) -> Option<Kind> {
        match own.ip() == IpAddr::from(UNIX_SERVER) {
            true => Some(Kind::Server),
            false => self.state.lock().census.role(own, peer),
        }
    }
}
