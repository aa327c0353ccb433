//! Whose the ends of a live connection are.
//!
//! A server is known by its listening socket, which stays. A client is known by the connection's own socket, which
//! may be gone within a millisecond, long before the ring shows its packets. So a second thread wakes on each outgoing
//! SYN and looks at once; and where even that is too late, the last program known to call that server is taken.

use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use reqpath_records::Endpoint;
use socket2::Socket;

use super::census::Census;
use super::clock::thread_time;
use super::programs::Program;
use super::ring;
use super::sockets::Sockets;
use crate::Options;
use crate::identity::{Identity, Owners};
use crate::packet::{Link, Packet};

const REMEMBERED_MAX: usize = 16_384;
/// A restarted server's first connections may go to its old instance for this long.
const LISTENER_PERIOD: Duration = Duration::from_millis(250);
/// The share of the budget that is kept for connections whose owner cannot be guessed.
const RESERVE: f64 = 0.5;
/// Of asking the kernel for one socket, roughly. Timing each would cost a good part of that.
const LOOK_UP_TIME: Duration = Duration::from_micros(4);
const SPENT_PAUSE: Duration = Duration::from_millis(100);

struct State {
    census: Census,
    sockets: Sockets,
    listeners: HashMap<Endpoint, (Program, Instant)>,
    /// By client and server, as found at their SYN.
    dialled: HashMap<(Endpoint, Endpoint), Program>,
    last_callers: HashMap<Endpoint, Program>,
    guessed_connections: u64,
}

pub(super) struct HostOwners {
    state: Arc<Mutex<State>>,
    /// The furthest that any connection on each has come.
    interfaces: HashMap<u32, Handshake>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Handshake {
    Begun,
    Answered,
}

fn remember<Key: Eq + std::hash::Hash, Value>(map: &mut HashMap<Key, Value>, key: Key, value: Value) {
    if map.len() >= REMEMBERED_MAX {
        map.clear();
    }
    map.insert(key, value);
}

impl HostOwners {
    pub fn start(options: &Options, syns: Socket) -> io::Result<Self> {
        let (listeners, dialled, last_callers) = Default::default();
        let (census, sockets) = (Census::new(options), Sockets::open()?);
        let state =
            Arc::new(Mutex::new(State { census, sockets, listeners, dialled, last_callers, guessed_connections: 0 }));
        let watched = Arc::downgrade(&state);
        // A short queue, since a SYN that has waited is of no use.
        syns.set_recv_buffer_size(32 << 10)?;
        std::thread::Builder::new().name("connects".into()).spawn(move || watch_connects(&syns, &watched))?;
        Ok(HostOwners { state, interfaces: HashMap::default() })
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

    pub fn take_guessed(&self) -> u64 {
        std::mem::take(&mut self.state.lock().guessed_connections)
    }
}

fn watch_connects(mut syns: &Socket, state: &Weak<Mutex<State>>) {
    let mut bytes = [0; 256];
    while let Some(state) = state.upgrade() {
        if !ring::wait(syns, 500) {
            continue;
        }
        let started = thread_time();
        let length = syns.read(&mut bytes).unwrap_or(0);
        let packet = Packet { link: Link::Raw, bytes: &bytes[..length], cut_bytes: 0, interface: 0, time_ns: 0 };
        let mut state = state.lock();
        let syn = packet.segment().ok().filter(|syn| state.census.is_own_address(syn.source.ip()));
        let inode = syn.and_then(|syn| state.sockets.connection(syn.source, syn.destination));
        state.census.budget.spend(thread_time() - started);
        if let Some((syn, inode)) = syn.zip(inode)
            && let Some(program) = state.census.holder(inode, RESERVE)
        {
            remember(&mut state.dialled, (syn.source, syn.destination), program);
            remember(&mut state.last_callers, syn.destination, program);
        }
        if state.census.budget.share_left() <= RESERVE {
            drop(state);
            std::thread::sleep(SPENT_PAUSE);
        }
    }
}

impl State {
    /// The program at one end if that is on this host, and whether it is certain.
    fn end(
        &mut self,
        end: Endpoint,
        find: impl FnOnce(&mut Self) -> (Option<Program>, bool),
    ) -> (Option<Program>, bool) {
        if !self.census.is_own_address(end.ip()) {
            return (self.census.containers.get(&end.ip()).copied(), true);
        }
        let (program, certain) = find(self);
        self.guessed_connections += u64::from(!certain);
        (program.or(Some(Program::Service(self.census.programs.unknown()))), certain)
    }

    fn client(&mut self, client: Endpoint, server: Endpoint) -> (Option<Program>, bool) {
        let guess = self.last_callers.get(&server).copied();
        let is_worth_a_look = guess.is_none() || self.census.budget.share_left() > RESERVE;
        let mut found = self.dialled.remove(&(client, server));
        if found.is_none() && is_worth_a_look {
            self.census.budget.spend(LOOK_UP_TIME);
            found = self.holder(client, server);
        }
        found.into_iter().for_each(|program| remember(&mut self.last_callers, server, program));
        (found.or(guess), found.is_some())
    }

    fn server(&mut self, client: Endpoint, server: Endpoint) -> (Option<Program>, bool) {
        let known = self.listeners.get(&server).copied();
        if let Some((program, _)) = known.filter(|(_, found_at)| found_at.elapsed() < LISTENER_PERIOD) {
            return (Some(program), true);
        }
        let found = self.sockets.listener(server).and_then(|inode| self.census.holder(inode, 0.0));
        found.into_iter().for_each(|program| remember(&mut self.listeners, server, (program, Instant::now())));
        let program = found.or_else(|| self.holder(server, client)).or(known.map(|(program, _)| program));
        (program, program.is_some())
    }

    fn holder(&mut self, local: Endpoint, remote: Endpoint) -> Option<Program> {
        self.census.holder(self.sockets.connection(local, remote)?, 0.0)
    }
}

impl Identity for HostOwners {
    fn owners(&mut self, client: Endpoint, server: Endpoint) -> Owners {
        let state = &mut *self.state.lock();
        let (caller, caller_is_certain) = state.end(client, |state| state.client(client, server));
        let (callee, callee_is_certain) = state.end(server, |state| state.server(client, server));
        let is_tracing = [caller, callee].contains(&Some(Program::Tracer));
        let [client, server] = [caller, callee].map(|program| match program {
            Some(Program::Service(instance)) if !is_tracing => Some(instance),
            _ => None,
        });
        // An address that is not known yet may be that of a container that has just started.
        let is_new = caller.or(callee).is_none() || (state.census.adopts_containers && caller.and(callee).is_none());
        Owners { client, server, provisional: !caller_is_certain || !callee_is_certain || is_new }
    }

    fn listens(&mut self, endpoint: Endpoint) -> bool {
        let state = self.state.lock();
        state.census.is_own_address(endpoint.ip()) && state.sockets.listener(endpoint).is_some()
    }
}
