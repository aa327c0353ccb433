//! Whose the ends of a live connection are.
//!
//! A connection's socket may be gone long before the ring shows its packets. So two more threads wake on the packets of
//! each handshake and look at once: one for the process that connects, and one for the worker that accepts.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use reqpath_records::{Endpoint, Instance};
use socket2::Socket;

use super::census::Census;
use super::clients::Clients;
use super::clock::thread_time;
use super::holders::{LOOK_UP_TIME, RESERVE};
use super::programs::{Member, Program};
use super::senders::Senders;
use super::servers::Servers;
use super::sockets::Found;
use super::{remember, ring};
use crate::identity::{Identity, Owners, Pair, Queue};
use crate::packet::{Link, Packet};

const FIRST_ANSWER_RESERVE: f64 = 0.9;
const SPENT_PAUSE: Duration = Duration::from_millis(100);
/// Between looks at a connection that is not yet accepted. The pause grows with its wait.
const ACCEPT_PAUSE_MIN: Duration = Duration::from_micros(150);
const ACCEPT_PAUSE_MAX: Duration = Duration::from_millis(1);

struct State {
    census: Census,
    clients: Clients,
    servers: Servers,
    guessed_connections: u64,
}

pub(super) struct HostOwners {
    state: Arc<Mutex<State>>,
    /// The furthest that any connection on each has come.
    interfaces: HashMap<u32, Handshake>,
    senders: Option<Senders>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Handshake {
    Begun,
    Answered,
}

impl HostOwners {
    /// The sockets receive the first and the second packet of each handshake.
    pub fn start(mut census: Census, syns: Socket, syn_acks: Socket) -> io::Result<Self> {
        let senders = Senders::open().inspect_err(|cause| {
            tracing::warn!("threads are not told apart, which needs the capability CAP_BPF and Linux 6.10: {cause}");
        });
        let clients = Clients::new(&mut census);
        let state =
            Arc::new(Mutex::new(State { census, clients, servers: Servers::default(), guessed_connections: 0 }));
        type Watch = fn(&Socket, &Weak<Mutex<State>>);
        for (name, socket, watch) in [("connects", syns, watch_connects as Watch), ("accepts", syn_acks, watch_accepts)]
        {
            // A short queue, since a packet that has waited is of no use.
            socket.set_recv_buffer_size(32 << 10)?;
            socket.set_nonblocking(true)?;
            let state = Arc::downgrade(&state);
            std::thread::Builder::new().name(name.into()).spawn(move || watch(&socket, &state))?;
        }
        Ok(HostOwners { state, interfaces: HashMap::default(), senders: senders.ok() })
    }

    /// The addresses that this agent speaks for.
    pub fn addresses(&self) -> Vec<IpAddr> {
        let census = &mut self.state.lock().census;
        census.recount_if_due(false);
        census.addresses.iter().chain(census.containers.keys()).copied().collect()
    }

    /// A container comes with a new interface, so it can be found before its first packet is handled. Its program may
    /// start only after the interface has carried IPv6 chatter or a refused probe, but it runs once a SYN is answered.
    pub fn see_interface(&mut self, packet: &Packet) {
        let known = self.interfaces.get(&packet.interface).copied();
        if known != Some(Handshake::Answered)
            && let Some(syn) = packet.segment().ok().filter(|segment| segment.syn)
            && let seen = if syn.opens() { Handshake::Begun } else { Handshake::Answered }
            && known != Some(seen)
        {
            remember(&mut self.interfaces, packet.interface, seen);
            self.state.lock().census.recount_if_due(true);
        }
    }

    pub fn speaks_for(&self, address: IpAddr) -> bool {
        let census = &self.state.lock().census;
        census.is_own_address(address) || census.containers.contains_key(&address)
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
        let note = move || {
            for server in servers() {
                state.lock().clients.note_caller(Endpoint::new(server.ip(), server.port()), agent);
            }
        };
        std::thread::Builder::new().name("resolve".into()).spawn(note).map(drop)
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

fn watch_connects(syns: &Socket, state: &Weak<Mutex<State>>) {
    let mut used = thread_time();
    while let Some(state) = state.upgrade() {
        let Some(pair) = ring::wait(syns, 500).then(|| next_handshake(syns)).flatten() else { continue };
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
    fn owners(&mut self, pair: Pair, opened: bool) -> Owners {
        let State { census, clients, servers, guessed_connections } = &mut *self.state.lock();
        let unknown = Program::Service(census.programs.unknown());
        let mut owners = Owners::default();
        let mut note_certainty = |is_certain: bool| {
            *guessed_connections += u64::from(!is_certain);
            owners.provisional |= !is_certain;
        };
        let mut callee = census.container(pair.server).map(|container| container.program);
        if opened && census.can_see(pair.server.ip()) {
            servers.holders.budget.note_connection();
            let served = servers.find(pair, census);
            note_certainty(served.is_some());
            owners.awaits_instance = served.as_ref().is_some_and(|served| served.is_guess);
            callee = Some(served.as_ref().map_or(unknown, |served| served.program));
            let worker = served.map_or(Some(0), |served| served.worker);
            (owners.server_worker, owners.awaits_worker) = (worker.unwrap_or(0), worker.is_none());
        }
        if !opened {
            callee = callee.or(servers.former(pair.server).filter(|_| census.is_own_address(pair.server.ip())));
        }
        let mut caller = census.container(pair.client).map(|container| container.program);
        if census.can_see(pair.client.ip()) {
            census.budget().note_connection();
            let running =
                self.senders.as_ref().zip(pair.syn_seq).and_then(|(senders, seq)| senders.process_at_syn(seq));
            let found = clients.find(pair, opened, running, census);
            note_certainty(found.as_ref().is_some_and(|found| found.is_certain));
            caller = Some(found.as_ref().map_or(unknown, |found| found.program));
            owners.client_worker = found.map_or(0, |found| found.worker);
        }
        let is_tracing = [caller, callee].contains(&Some(Program::Tracer));
        let [client, server] = [caller, callee].map(|program| program?.instance().filter(|_| !is_tracing));
        // An address that is not known yet may be that of a container that has just started.
        let is_new = caller.or(callee).is_none() || (census.adopts_containers && caller.and(callee).is_none());
        Owners { client, server, provisional: owners.provisional || owners.awaits_instance || is_new, ..owners }
    }

    fn acceptor(&mut self, pair: Pair, answers: u8) -> Option<(Option<Instance>, u32)> {
        let State { census, servers, guessed_connections, .. } = &mut *self.state.lock();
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
        Some(member.map_or((None, 0), |member| (member.program.instance(), member.worker())))
    }

    fn sending_thread(&self, seq: u32) -> u32 {
        self.senders.as_ref().map_or(0, |senders| senders.thread_of(seq))
    }

    fn is_dialling(&mut self, pair: Pair) -> Option<bool> {
        let census = &mut self.state.lock().census;
        Some(census.spare_look(pair.client)?.connection(pair.client, pair.server) != Found::Gone)
    }

    fn has_left_unheard(&mut self, pair: Pair) -> bool {
        let census = &mut self.state.lock().census;
        census.spare_look(pair.client).is_some_and(|sockets| sockets.is_left_unheard(pair.client, pair.server))
    }

    fn queue(&mut self, pair: Pair) -> Option<Queue> {
        self.state.lock().census.idle_look(pair.client)?.queue(pair.client, pair.server)
    }

    fn take_renamed(&mut self) -> Vec<Instance> {
        std::mem::take(&mut self.state.lock().census.programs.renamed)
    }

    fn listens(&mut self, endpoint: Endpoint) -> bool {
        let census = &self.state.lock().census;
        census.is_own_address(endpoint.ip()) && census.sockets.listener(endpoint, 0).is_some()
    }
}
