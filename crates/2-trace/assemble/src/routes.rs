//! What is behind each address that spans talk to, learned from which calls found their other side.

use reqpath_records::{Endpoint, Instance, Kind, Name, SECOND_NS, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::WAIT_NS;
use crate::addresses::digest;
use crate::connections::{Connection, Connections, Peer};
use crate::proof::Proof;

/// A route that is not learned costs time but no answer: its spans wait out their deadline.
const ROUTES_MAX: usize = 1 << 20;
const HOSTS_MAX: usize = 256;
const SERVICES_MAX: usize = 16;
/// Every checkpoint holds these.
const LORE_ROUTES_MAX: usize = 10_000;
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
/// After this many different callers with no agent, a service is taken to face the outside.
const STRANGERS_TO_BELIEVE: u32 = 8;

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

impl RouteKey {
    fn callee_address(&self) -> Option<[u8; 16]> {
        if let RouteKey::Callee { peer, .. } = self { Some(peer.octets) } else { None }
    }

    fn address(&self) -> [u8; 16] {
        let (RouteKey::Callee { peer: Endpoint { octets, .. }, .. } | RouteKey::Caller { address: octets, .. }) = self;
        *octets
    }

    pub fn of(span: &Span) -> Self {
        match span.kind {
            Kind::Client => {
                let loopback_of = span.peer.ip().is_loopback().then(|| span.instance.host());
                RouteKey::Callee { peer: span.peer, loopback_of }
            }
            Kind::Server => RouteKey::Caller { service: span.instance.service(), address: span.peer.octets },
        }
    }
}

pub(crate) struct RouteLesson {
    pub key: RouteKey,
    pub connection: Connection,
    pub outcome: Outcome,
}

pub(crate) enum Outcome {
    /// `hidden` says that the other side saw another address for this one, and `mistaken` that the span had been told that its peer has no agent.
    Joined { other: Instance, translated: bool, hidden: bool, mistaken: bool },
    /// `stranger` says that no monitored host has the address, and `proven` that none can be at the connection's end.
    Missed { stranger: bool, proven: bool, time_ns: i64 },
    /// The span of this time met nobody, but some host had not reported that far.
    Unproven { time_ns: i64 },
    /// Its address has agents behind it, and its connection is proven to lead to none.
    Unmonitored,
    /// It is a user's or its address is proven, and it has waited for all hosts.
    Tried,
}

impl Outcome {
    fn teach(&self, connection: Connection, proof: &mut Proof) {
        match *self {
            Outcome::Joined { mistaken: true, .. } => proof.refute(),
            Outcome::Joined { .. } | Outcome::Unmonitored | Outcome::Tried => {}
            Outcome::Missed { time_ns, .. } | Outcome::Unproven { time_ns } => proof.note_miss(time_ns),
        }
        if let Outcome::Missed { proven: true, time_ns, .. } = *self {
            proof.prove(connection, time_ns);
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Route {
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
    pub proof: Proof,
    taught_ns: i64,
}

impl Route {
    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.hosts.keys().copied()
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

    pub fn has_both_kinds_of_peer(&self) -> bool {
        self.has_joined() && self.often_misses() && !self.always_joined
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

    fn note_service(&mut self, service: Name) {
        if self.services.len() < SERVICES_MAX && !self.services.contains(&service) {
            self.services.push(service);
        }
    }

    fn learn(&mut self, connection: Connection, outcome: Outcome, time_ns: i64) {
        self.taught_ns = time_ns;
        outcome.teach(connection, &mut self.proof);
        match outcome {
            Outcome::Joined { other, translated, hidden, .. } => {
                let (in_a_row, since_ns) = if self.joins_in_a_row.0 == 0 { (0, time_ns) } else { self.joins_in_a_row };
                (self.joins, self.joins_in_a_row) = (self.joins + 1, (in_a_row.saturating_add(1), since_ns));
                // A miss is known only at its deadline.
                if in_a_row >= if self.misses == 0 { COUNT_MATURE } else { JOINS_TO_EXPECT }
                    && time_ns.saturating_sub(since_ns) > WAIT_NS + SECOND_NS
                {
                    (self.always_joined, self.misses, self.first_miss_ns) = (true, 0, None);
                }
                self.note_service(other.service());
                let host = other.host();
                self.translated |= translated;
                self.hides_callers |= hidden;
                if self.knows_all_hosts() || self.hosts.contains_key(&host) {
                    self.hosts.insert(host, time_ns);
                }
            }
            Outcome::Missed { .. } => {
                (self.misses, self.joins_in_a_row.0) = (self.misses + 1, 0);
                self.first_miss_ns.get_or_insert(time_ns);
            }
            Outcome::Unproven { .. } | Outcome::Unmonitored | Outcome::Tried => {}
        }
        if self.joins + self.misses > COUNT_MAX {
            (self.joins, self.misses) = (self.joins / 2, self.misses / 2);
        }
    }
}

/// How a service's callers from addresses never seen before turned out.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Strangers {
    outside: u32,
    mistaken: u32,
    /// Monitored hosts reach it too, from addresses that are not their own.
    is_behind_nat: bool,
    proof: Proof,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Routes {
    routes: FxHashMap<RouteKey, Route>,
    strangers: FxHashMap<Name, Strangers>,
    /// The addresses of the callees' routes.
    #[serde(skip)]
    called: FxHashSet<[u8; 16]>,
    /// Digests of the addresses that have led to another host's agent.
    #[serde(skip)]
    fronts: FxHashSet<u32>,
    #[serde(skip)]
    pub connections: Connections,
    /// Of users and of proven addresses: those on which a span has waited for all hosts, and met nobody.
    #[serde(skip)]
    pub tried: Connections,
}

impl Routes {
    pub fn get(&self, key: &RouteKey) -> Option<&Route> {
        self.routes.get(key)
    }

    /// Whether a caller from a new address can be taken to have no agent.
    pub fn faces_outside(&self, key: &RouteKey) -> bool {
        let RouteKey::Caller { service, .. } = key else { return false };
        self.strangers.get(service).is_some_and(|strangers| {
            strangers.outside >= STRANGERS_TO_BELIEVE && strangers.outside > strangers.mistaken * JOINS_PER_LOSS
        })
    }

    pub fn is_behind_nat(&self, key: &RouteKey) -> bool {
        matches!(key, RouteKey::Caller { service, .. } if self.strangers.get(service).is_some_and(|it| it.is_behind_nat))
    }

    /// An address that the fleet calls is no user's. A proxy there may pass on calls from any host.
    pub fn is_called(&self, at: Endpoint) -> bool {
        self.called.contains(&at.octets)
    }

    #[inline]
    pub fn is_front(&self, at: Endpoint) -> bool {
        self.fronts.contains(&digest(at.octets))
    }

    fn route_mut(&mut self, key: RouteKey) -> &mut Route {
        self.called.extend(key.callee_address());
        self.routes.entry(key).or_default()
    }

    /// A caller from a new address goes by its service's other strangers.
    pub fn strangers_proof(&self, key: &RouteKey) -> &Proof {
        match key {
            RouteKey::Caller { service, address } if !self.called.contains(address) => {
                self.strangers.get(service).map_or(Proof::NONE, |strangers| &strangers.proof)
            }
            _ => Proof::NONE,
        }
    }

    /// What the hosts' own addresses do not tell, for a seat that starts with nothing.
    pub fn lore(&self) -> Routes {
        let indirect = self.routes.iter().filter(|(_, route)| route.translated || route.often_misses());
        let routes = indirect.take(LORE_ROUTES_MAX).map(|(&key, route)| (key, route.clone())).collect();
        Routes { routes, strangers: self.strangers.clone(), ..Routes::default() }
    }

    pub fn take_lore(&mut self, lore: Routes) {
        for (service, told) in lore.strangers {
            let strangers = self.strangers.entry(service).or_insert_with(|| told.clone());
            strangers.is_behind_nat |= told.is_behind_nat;
            strangers.proof.merge(&told.proof);
        }
        for (key, told) in lore.routes {
            self.called.extend(key.callee_address());
            let route = self.routes.entry(key).or_insert_with(|| told.clone());
            route.translated |= told.translated;
            route.hides_callers |= told.hides_callers;
            route.proof.merge(&told.proof);
            told.services.iter().for_each(|&service| route.note_service(service));
            if !route.is_mature() && told.is_mature() {
                (route.joins, route.misses) = (route.joins + told.joins, route.misses + told.misses);
                (route.always_joined, route.first_miss_ns) = (told.always_joined, told.first_miss_ns);
            }
            let room = HOSTS_MAX.saturating_sub(route.hosts.len());
            told.hosts
                .into_iter()
                .take(room)
                .for_each(|(host, time_ns)| _ = route.hosts.entry(host).or_insert(time_ns));
        }
    }

    pub fn learn(&mut self, RouteLesson { key, connection, outcome }: RouteLesson, time_ns: i64) {
        if let Outcome::Unmonitored = outcome {
            return self.connections.learn(connection, Peer::Unmonitored);
        }
        if let Outcome::Tried = outcome {
            return self.tried.learn(connection, Peer::Unmonitored);
        }
        if let Outcome::Joined { other, translated: true, .. } = outcome {
            self.connections.learn(connection, Peer::Host(other.host()));
            self.fronts.insert(digest(key.address()));
        }
        if let Some(route) = self.routes.get_mut(&key) {
            return route.learn(connection, outcome, time_ns);
        }
        // The addresses of outside users are endless, so they are not kept once they have made their point.
        let is_proxy = matches!(key, RouteKey::Caller { address, .. } if self.called.contains(&address));
        let is_user =
            matches!(outcome, Outcome::Missed { stranger: true, .. }) && self.faces_outside(&key) && !is_proxy;
        if let RouteKey::Caller { service, .. } = key
            && (!is_proxy || matches!(outcome, Outcome::Joined { .. }))
        {
            let strangers = self.strangers.entry(service).or_default();
            outcome.teach(connection, &mut strangers.proof);
            strangers.is_behind_nat |= matches!(outcome, Outcome::Joined { translated: true, .. });
            // It stays a stranger, to be counted once it is proven.
            if let Outcome::Unproven { .. } | Outcome::Missed { proven: false, .. } = outcome {
                return;
            }
            strangers.outside += u32::from(matches!(outcome, Outcome::Missed { stranger: true, proven: true, .. }));
            strangers.mistaken += u32::from(matches!(outcome, Outcome::Joined { mistaken: true, .. }));
            if strangers.outside + strangers.mistaken > COUNT_MAX {
                (strangers.outside, strangers.mistaken) = (strangers.outside / 2, strangers.mistaken / 2);
            }
        }
        if !is_user && self.routes.len() < ROUTES_MAX {
            self.route_mut(key).learn(connection, outcome, time_ns);
        }
    }

    /// After an outage or a leap of the clocks, which is no reason to forget anything.
    pub fn renew(&mut self, time_ns: i64) {
        for route in self.routes.values_mut() {
            route.taught_ns = time_ns;
            route.hosts.values_mut().for_each(|joined_ns| *joined_ns = time_ns);
        }
    }

    pub fn tidy(&mut self, time_ns: i64, is_silent: impl Fn(Name) -> bool) {
        self.routes.retain(|_, route| {
            route.hosts.retain(|&host, joined_ns| {
                joined_ns.saturating_add(if is_silent(host) { ROUTE_KEPT_NS } else { HOST_KEPT_NS }) > route.taught_ns
            });
            route.taught_ns.saturating_add(ROUTE_KEPT_NS) > time_ns
        });
        self.connections.age();
        self.tried.age();
        self.fronts =
            self.routes.iter().filter(|(_, it)| it.translated).map(|(key, _)| digest(key.address())).collect();
        self.called = self.routes.keys().filter_map(RouteKey::callee_address).collect();
    }
}
