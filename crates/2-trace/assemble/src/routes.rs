//! What has been met behind each address that spans talk to: which hosts, and how often nobody.

use std::hash::Hash;

use reqpath_records::{Endpoint, Instance, Kind, Name, SECOND_NS};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::WAIT_NS;
use crate::addresses::peer_of;
use crate::connections::{Connection, Connections};
use crate::dense_map::{DenseMap, Key};
use crate::proofs::{ProofNews, Proofs};
use crate::retractions::{Meeting, Retraction, Retractions};
use crate::side::Side;
use crate::warm::Depth;

/// A route that is not learned costs time but no answer: its spans wait for every host.
const ROUTES_MAX: usize = 1 << 20;
const HOSTS_MAX: usize = 256;
const SERVICES_MAX: usize = 16;
/// Every checkpoint holds these.
const ASSEMBLER_CHECKPOINT_ROUTES_MAX: usize = 10_000;
const ROUTE_KEPT_NS: i64 = 3600 * SECOND_NS;
/// A host that has not answered on a route for this long has left it, unless its agent is silent.
const HOST_KEPT_NS: i64 = 300 * SECOND_NS;
/// Counts are halved here, so that a route follows a change behind it.
const COUNT_MAX: u32 = 512;
/// Below this count every call teaches, not only the sampled ones.
const COUNT_MATURE: u32 = 32;
/// One miss may be a lost record.
const MISSES_TO_BELIEVE: u32 = 2;
/// More than one miss to this many joins is not loss, but peers with no agent.
const JOINS_PER_LOSS: u32 = 20;
/// After this many joins in a row, a route has no such peers.
const JOINS_TO_EXPECT: u32 = 128;
/// A monitored host's agent should see all its traffic. Only misses that go on for this long are taken for a process
/// that the agent does not cover or, where all calls used to join, for a new peer with no agent.
const PATIENCE_NS: i64 = 30 * SECOND_NS;
/// By then each host that gets a fair share of an address's connections has shown up.
pub(crate) const CONNECTIONS_TO_PROVE: u32 = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum RouteKey {
    /// Loopback addresses mean something else on each host.
    Callee {
        peer: Endpoint,
        loopback_of: Option<Name>,
    },
    Caller {
        service: Name,
        address: [u8; 16],
    },
}

impl Key for RouteKey {
    fn identity(self) -> impl Hash {
        let rest = match self {
            RouteKey::Callee { peer, loopback_of } => (peer.port, loopback_of.map(Name::as_ptr)),
            RouteKey::Caller { service, .. } => (0, Some(service.as_ptr())),
        };
        (self.address().identity(), rest)
    }
}

impl RouteKey {
    fn callee_address(&self) -> Option<[u8; 16]> {
        if let RouteKey::Callee { peer, .. } = self { Some(peer.octets) } else { None }
    }

    fn address(&self) -> [u8; 16] {
        let (RouteKey::Callee { peer: Endpoint { octets, .. }, .. } | RouteKey::Caller { address: octets, .. }) = self;
        *octets
    }

    #[inline]
    pub fn of_call(caller: Instance, peer: Endpoint) -> Self {
        let address = u128::from_be_bytes(peer.octets);
        // ::1, or 127.0.0.0/8 in its mapped form.
        let is_loopback = address == 1 || address >> 24 == 0xff_ff7f;
        RouteKey::Callee { peer, loopback_of: is_loopback.then(|| caller.host()) }
    }

    #[inline]
    pub fn of(span: &Side) -> Self {
        let peer = peer_of(span);
        match span.kind {
            Kind::Client => RouteKey::of_call(span.instance, peer),
            Kind::Server => RouteKey::Caller { service: span.instance.service(), address: peer.octets },
        }
    }
}

pub(crate) struct RouteLesson {
    pub key: RouteKey,
    pub connection: Connection,
    pub outcome: Outcome,
}

/// A join on a connection that some worker may hold a proof of. Unlike a route's lessons, none may be left out.
pub(crate) struct ConnectionLesson {
    pub connection: Connection,
    pub meeting: Meeting,
    /// The span had been told that its peer has no agent.
    pub is_mistaken: bool,
}

pub(crate) enum Outcome {
    Joined(Meeting),
    Missed {
        /// It is among the sample by which joins and misses are compared.
        is_counted: bool,
        /// A monitored host has the address.
        is_claimed: bool,
        /// The span's cluster time, if its connection leads to no agent.
        proven_ns: Option<i64>,
        /// Some host is newer than the connection's last proof.
        has_newcomers: bool,
    },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Route {
    pub seen: Sightings,
    /// How many of its connections have led to no agent.
    pub proven: u32,
    pub taught_ns: i64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sightings {
    /// The hosts that were on the other side, each with when it last was.
    hosts: FxHashMap<Name, i64>,
    /// What ran there.
    pub services: Vec<Name>,
    joins: u32,
    misses: u32,
    /// Since the last miss, and when the first of them came.
    joins_in_a_row: (u32, i64),
    /// For a while it had no miss at all, so misses that begin are more likely a loss than a peer with no agent.
    pub always_joined: bool,
    /// The other side saw a different address: there is a virtual IP or NAT in between.
    pub translated: bool,
    /// And it saw another address for this side.
    pub hides_callers: bool,
    first_miss_ns: Option<i64>,
}

fn note_service(services: &mut Vec<Name>, service: Name) {
    if services.len() < SERVICES_MAX && !services.contains(&service) {
        services.push(service);
    }
}

impl Sightings {
    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.hosts.keys().copied()
    }

    pub fn has_met(&self, host: Name) -> bool {
        self.hosts.contains_key(&host)
    }

    fn knows_all_hosts(&self) -> bool {
        self.hosts.len() < HOSTS_MAX
    }

    pub fn has_joined(&self) -> bool {
        self.joins > 0
    }

    /// All or some of its peers have no agent.
    pub fn often_misses(&self) -> bool {
        self.misses >= MISSES_TO_BELIEVE && self.misses * JOINS_PER_LOSS > self.joins
    }

    /// Its misses have not gone on for long.
    pub fn is_patient(&self, horizon_ns: i64) -> bool {
        self.first_miss_ns.is_none_or(|first_ns| horizon_ns.saturating_sub(first_ns) < PATIENCE_NS)
    }

    pub fn is_mature(&self) -> bool {
        self.joins + self.misses >= COUNT_MATURE
    }

    pub fn would_learn_from(&self, host: Name) -> bool {
        !self.is_mature() || self.knows_all_hosts() && !self.hosts.contains_key(&host)
    }

    fn note_meeting(&mut self, Meeting { other, translated, hidden, .. }: Meeting, time_ns: i64) {
        (self.translated, self.hides_callers) = (self.translated | translated, self.hides_callers | hidden);
        self.joins = self.joins.max(1);
        note_service(&mut self.services, other.service());
        if self.knows_all_hosts() || self.hosts.contains_key(&other.host()) {
            self.hosts.insert(other.host(), time_ns);
        }
    }

    fn note_join(&mut self, time_ns: i64) {
        let (in_a_row, since_ns) = if self.joins_in_a_row.0 == 0 { (0, time_ns) } else { self.joins_in_a_row };
        (self.joins, self.joins_in_a_row) = (self.joins + 1, (in_a_row.saturating_add(1), since_ns));
        // A miss may be known only at its deadline.
        if in_a_row >= if self.misses == 0 { COUNT_MATURE } else { JOINS_TO_EXPECT }
            && time_ns.saturating_sub(since_ns) > WAIT_NS + SECOND_NS
        {
            (self.always_joined, self.misses, self.first_miss_ns) = (true, 0, None);
        }
        self.fade();
    }

    fn note_miss(&mut self, time_ns: i64) {
        (self.misses, self.joins_in_a_row.0) = (self.misses + 1, 0);
        self.first_miss_ns.get_or_insert(time_ns);
        self.fade();
    }

    fn fade(&mut self) {
        if self.joins + self.misses > COUNT_MAX {
            (self.joins, self.misses) = (self.joins / 2, self.misses / 2);
        }
    }

    fn merge(&mut self, told: Sightings) {
        self.translated |= told.translated;
        self.hides_callers |= told.hides_callers;
        told.services.iter().for_each(|&service| note_service(&mut self.services, service));
        if !self.is_mature() && told.is_mature() {
            (self.joins, self.misses) = (self.joins + told.joins, self.misses + told.misses);
            (self.always_joined, self.first_miss_ns) = (told.always_joined, told.first_miss_ns);
        }
        let room = HOSTS_MAX.saturating_sub(self.hosts.len());
        told.hosts.into_iter().take(room).for_each(|(host, time_ns)| _ = self.hosts.entry(host).or_insert(time_ns));
    }
}

/// A service's callers from addresses that have no route. Those of outside users are endless, so they count as one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Strangers {
    /// As in [`Route`].
    pub proven: u32,
    /// The services that have called it from addresses that are not their own.
    pub behind_nat: Vec<Name>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Routes {
    routes: DenseMap<RouteKey, Route>,
    strangers: DenseMap<Name, Strangers>,
    /// The addresses of the callees' routes.
    #[serde(skip)]
    called: DenseMap<[u8; 16], ()>,
    /// The addresses that have led to another host's agent.
    #[serde(skip)]
    fronts: DenseMap<[u8; 16], ()>,
    /// Those through a virtual IP or a NAT, with the host at the far end.
    #[serde(skip)]
    pub connected: Connections<Name>,
    #[serde(skip)]
    pub proven: Proofs,
    #[serde(skip)]
    pub retractions: Retractions,
    /// The hosts at the far ends of connections that others have proven since the last [lessons](Self::learn_connections).
    #[serde(skip)]
    contradicted: FxHashSet<Name>,
}

impl Routes {
    pub fn of(routes: DenseMap<RouteKey, Route>, strangers: DenseMap<Name, Strangers>) -> Self {
        Routes { routes, strangers, ..Routes::default() }
    }

    pub fn get(&self, key: &RouteKey) -> Option<&Sightings> {
        self.routes.get(*key).map(|route| &route.seen)
    }

    #[inline(always)]
    pub fn warm(&self, key: RouteKey, depth: Depth) {
        self.routes.warm(key, depth);
    }

    /// Whether many connections like this one have led to no agent.
    pub fn is_proven(&self, key: &RouteKey) -> bool {
        let of_address = self.routes.get(*key).map(|route| route.proven);
        of_address.or_else(|| Some(self.strangers(key)?.proven)) >= Some(CONNECTIONS_TO_PROVE)
    }

    /// Whether any connection like this one has.
    pub fn has_proofs(&self, key: &RouteKey) -> bool {
        self.routes.get(*key).is_some_and(|it| it.proven > 0) || self.strangers(key).is_some_and(|it| it.proven > 0)
    }

    pub fn strangers(&self, key: &RouteKey) -> Option<&Strangers> {
        if let RouteKey::Caller { service, .. } = key { self.strangers.get(*service) } else { None }
    }

    /// A caller's address that the fleet calls too is no user's. A proxy there may pass on calls from any host.
    pub fn is_proxy(&self, key: &RouteKey) -> bool {
        matches!(key, RouteKey::Caller { address, .. } if self.called.get(*address).is_some())
    }

    #[inline]
    pub fn is_front(&self, at: Endpoint) -> bool {
        self.fronts.get(at.octets).is_some()
    }

    fn route_mut(&mut self, key: RouteKey, time_ns: i64) -> Option<&mut Route> {
        if self.routes.len() >= ROUTES_MAX && self.routes.get(key).is_none() {
            return None;
        }
        key.callee_address().into_iter().for_each(|address| self.called.insert(address, ()));
        let route = self.routes.get_or_default(key);
        route.taught_ns = time_ns;
        Some(route)
    }

    /// For one that is in use, though its calls teach nothing.
    pub fn keep(&mut self, key: RouteKey, time_ns: i64) {
        self.routes.get_mut(key).into_iter().for_each(|route| route.taught_ns = time_ns);
    }

    /// What the hosts' own addresses do not tell, for a worker that starts with nothing.
    pub fn assembler_checkpoint(&self, silent_servers: &FxHashMap<Name, i64>) -> Routes {
        let has_silent =
            |seen: &Sightings| !silent_servers.is_empty() && seen.hosts().any(|it| silent_servers.contains_key(&it));
        let needed = self
            .routes
            .iter()
            .filter(|(_, Route { seen, .. })| seen.translated || seen.often_misses() || has_silent(seen));
        let routes = needed.take(ASSEMBLER_CHECKPOINT_ROUTES_MAX).map(|(key, route)| (key, route.clone())).collect();
        Routes::of(routes, self.strangers.clone())
    }

    pub fn take_assembler_checkpoint(&mut self, assembler_checkpoint: Routes) {
        for (service, told) in assembler_checkpoint.strangers.iter() {
            let strangers = self.strangers.get_or_default(service);
            strangers.proven = strangers.proven.max(told.proven);
            told.behind_nat.iter().for_each(|&caller| note_service(&mut strangers.behind_nat, caller));
        }
        for (key, told) in assembler_checkpoint.routes.iter() {
            key.callee_address().into_iter().for_each(|address| self.called.insert(address, ()));
            let route = self.routes.get_or_insert_with(key, || told.clone());
            route.proven = route.proven.max(told.proven);
            route.seen.merge(told.seen.clone());
        }
    }

    /// Returns the route, if there is room for it.
    fn meet(&mut self, meeting @ Meeting { key, other, translated, .. }: Meeting, time_ns: i64) -> Option<&Sightings> {
        if translated {
            self.fronts.insert(key.address(), ());
        }
        if let (RouteKey::Caller { service, .. }, true) = (key, translated) {
            note_service(&mut self.strangers.get_or_default(service).behind_nat, other.service());
        }
        let seen = &mut self.route_mut(key, time_ns)?.seen;
        seen.note_meeting(meeting, time_ns);
        Some(seen)
    }

    pub fn learn_connections(&mut self, lessons: &mut Vec<ConnectionLesson>, horizon_ns: i64, now_ns: i64) {
        for ConnectionLesson { connection, meeting, is_mistaken } in lessons.drain(..) {
            let host = meeting.other.host();
            if meeting.translated {
                self.connected.learn(connection, host);
            }
            let is_listed = self.meet(meeting, horizon_ns).is_some_and(|route| route.has_met(host));
            if self.proven.forget(connection)
                || is_mistaken
                || is_listed && !self.retractions.has_joined(&meeting.key, host)
            {
                self.retractions.retract(Retraction { meeting, time_ns: now_ns, is_joined: true });
            }
        }
        self.retractions.retract_again(&std::mem::take(&mut self.contradicted), now_ns);
    }

    pub fn hear_proofs(&mut self, news: ProofNews) {
        for (connection, proof) in news {
            match self.connected.of(connection) {
                Some(host) => _ = self.contradicted.insert(host),
                None => self.proven.hear(connection, proof),
            }
        }
    }

    pub fn hear_retractions(&mut self, news: Vec<Retraction>, horizon_ns: i64) {
        for retraction in news {
            if self.retractions.note(retraction) && retraction.is_joined {
                self.meet(retraction.meeting, retraction.time_ns.max(horizon_ns));
            }
        }
    }

    /// Returns whether the connection is new to this worker's routes.
    fn prove(&mut self, key: RouteKey, connection: Connection, latest_ns: i64, has_newcomers: bool) -> bool {
        let retracted = |proven_ns| self.retractions.hosts_since(&key, proven_ns).count();
        let is_restored = self.proven.of(connection).is_some_and(|it| retracted(it.latest_ns) > retracted(latest_ns));
        self.connected.of(connection).is_none() && self.proven.learn(connection, latest_ns, has_newcomers, is_restored)
    }

    pub fn learn(&mut self, RouteLesson { key, connection, outcome }: RouteLesson, time_ns: i64) {
        match outcome {
            Outcome::Joined(meeting) => {
                if meeting.translated {
                    self.connected.learn(connection, meeting.other.host());
                }
                self.route_mut(key, time_ns).into_iter().for_each(|route| route.seen.note_join(time_ns));
                self.meet(meeting, time_ns);
            }
            Outcome::Missed { is_counted, is_claimed, proven_ns, has_newcomers } => {
                let is_new = proven_ns.is_some_and(|latest_ns| self.prove(key, connection, latest_ns, has_newcomers));
                let count = |proven: &mut u32| *proven = CONNECTIONS_TO_PROVE.min(*proven + u32::from(is_new));
                if let RouteKey::Caller { service, .. } = key
                    && !(is_claimed || self.is_proxy(&key) || self.routes.get(key).is_some())
                {
                    count(&mut self.strangers.get_or_default(service).proven);
                } else if let Some(route) = self.route_mut(key, time_ns) {
                    count(&mut route.proven);
                    if is_counted {
                        route.seen.note_miss(time_ns);
                    }
                }
            }
        }
    }

    /// After an outage or a leap of the clocks. That is a reason to forget only proofs, whose retractions it may have missed.
    pub fn renew(&mut self, time_ns: i64) {
        self.proven = Proofs::default();
        for route in self.routes.values_mut() {
            route.taught_ns = time_ns;
            route.seen.hosts.values_mut().for_each(|joined_ns| *joined_ns = time_ns);
        }
    }

    pub fn tidy(&mut self, time_ns: i64, is_silent: impl Fn(Name) -> bool) {
        self.routes.retain(|_, route| {
            // A host's own address may lead to it for as long as its agent is down.
            let silent_kept_ns = if route.seen.translated { ROUTE_KEPT_NS } else { i64::MAX };
            route.seen.hosts.retain(|&host, joined_ns| {
                joined_ns.saturating_add(if is_silent(host) { silent_kept_ns } else { HOST_KEPT_NS }) > route.taught_ns
            });
            route.taught_ns.saturating_add(ROUTE_KEPT_NS) > time_ns
        });
        self.retractions.tidy(time_ns, |key, host| self.routes.get(*key).is_some_and(|it| it.seen.has_met(host)));
        self.connected.age();
        self.proven.age();
        let translated = self.routes.iter().filter(|(_, route)| route.seen.translated);
        self.fronts = translated.map(|(key, _)| (key.address(), ())).collect();
        self.called = self.routes.keys().filter_map(|key| Some((key.callee_address()?, ()))).collect();
    }
}
