//! What is behind each address that spans talk to, learned from which calls found their other side.

use reqpath_records::{Endpoint, Kind, Name, SECOND_NS, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::proof::Proof;

/// A route that is not learned costs time but no answer: its spans wait out their deadline.
const ROUTES_MAX: usize = 1 << 20;
const HOSTS_MAX: usize = 256;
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
    pub outcome: Outcome,
}

pub(crate) enum Outcome {
    /// `given_up` says that the span had already been told that nothing would come.
    Joined { host: Name, translated: bool, given_up: bool },
    /// `stranger` says that no monitored host has the address.
    Missed { stranger: bool, time_ns: i64 },
    /// The span of this time met nobody, but some host had not reported that far.
    Unproven { time_ns: i64 },
}

impl Outcome {
    fn teach(&self, proof: &mut Proof) {
        match *self {
            Outcome::Joined { given_up: true, .. } => *proof = Proof::REFUTED,
            Outcome::Joined { .. } => {}
            Outcome::Missed { time_ns, .. } | Outcome::Unproven { time_ns } => proof.note_miss(time_ns),
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Route {
    /// The hosts that were on the other side, each with when it last was.
    hosts: FxHashMap<Name, i64>,
    joins: u32,
    misses: u32,
    /// The other side saw a different address: there is a virtual IP or NAT in between.
    pub translated: bool,
    pub first_miss_ns: Option<i64>,
    proof: Proof,
    taught_ns: i64,
}

impl Route {
    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.hosts.keys().copied()
    }

    pub fn knows_all_hosts(&self) -> bool {
        self.hosts.len() < HOSTS_MAX
    }

    pub fn has_joined(&self) -> bool {
        self.joins > 0
    }

    /// All or some of its peers have no agent.
    pub fn often_misses(&self) -> bool {
        self.misses >= MISSES_TO_BELIEVE && self.misses * JOINS_PER_LOSS > self.joins
    }

    pub fn is_mature(&self) -> bool {
        self.joins + self.misses >= COUNT_MATURE
    }

    pub fn would_learn_from(&self, host: Name) -> bool {
        !self.is_mature() || self.knows_all_hosts() && !self.hosts.contains_key(&host)
    }

    fn learn(&mut self, outcome: Outcome, time_ns: i64) {
        self.taught_ns = time_ns;
        outcome.teach(&mut self.proof);
        match outcome {
            Outcome::Joined { host, translated, .. } => {
                self.joins += 1;
                self.translated |= translated;
                if self.knows_all_hosts() || self.hosts.contains_key(&host) {
                    self.hosts.insert(host, time_ns);
                }
            }
            Outcome::Missed { .. } => {
                self.misses += 1;
                self.first_miss_ns.get_or_insert(time_ns);
            }
            Outcome::Unproven { .. } => {}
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

    fn route_mut(&mut self, key: RouteKey) -> &mut Route {
        self.called.extend(key.callee_address());
        self.routes.entry(key).or_default()
    }

    /// A caller from a new address goes by its service's other strangers.
    pub fn proof(&self, key: &RouteKey) -> Proof {
        match (self.routes.get(key), key) {
            (None, RouteKey::Caller { service, address }) if !self.called.contains(address) => {
                self.strangers.get(service).map(|strangers| strangers.proof)
            }
            (route, _) => route.map(|route| route.proof),
        }
        .unwrap_or_default()
    }

    /// What the hosts' own addresses do not tell, for a seat that starts with nothing.
    pub fn lore(&self) -> Routes {
        let indirect = self.routes.iter().filter(|(_, route)| route.translated || route.often_misses());
        let routes = indirect.take(LORE_ROUTES_MAX).map(|(&key, route)| (key, route.clone())).collect();
        Routes { routes, strangers: self.strangers.clone(), called: FxHashSet::default() }
    }

    pub fn take_lore(&mut self, lore: Routes) {
        for (service, told) in lore.strangers {
            let strangers = self.strangers.entry(service).or_insert_with(|| told.clone());
            strangers.is_behind_nat |= told.is_behind_nat;
            strangers.proof.merge(told.proof);
        }
        for (key, told) in lore.routes {
            self.called.extend(key.callee_address());
            let route = self.routes.entry(key).or_insert_with(|| told.clone());
            route.translated |= told.translated;
            route.proof.merge(told.proof);
            if !route.is_mature() && told.is_mature() {
                (route.joins, route.misses) = (route.joins + told.joins, route.misses + told.misses);
            }
            let room = HOSTS_MAX.saturating_sub(route.hosts.len());
            told.hosts
                .into_iter()
                .take(room)
                .for_each(|(host, time_ns)| _ = route.hosts.entry(host).or_insert(time_ns));
        }
    }

    pub fn learn(&mut self, RouteLesson { key, outcome }: RouteLesson, time_ns: i64) {
        if let Some(route) = self.routes.get_mut(&key) {
            return route.learn(outcome, time_ns);
        }
        // The addresses of outside users are endless, so they are not kept once they have made their point.
        let is_proxy = matches!(key, RouteKey::Caller { address, .. } if self.called.contains(&address));
        let is_user =
            matches!(outcome, Outcome::Missed { stranger: true, .. }) && self.faces_outside(&key) && !is_proxy;
        if let RouteKey::Caller { service, .. } = key
            && (!is_proxy || matches!(outcome, Outcome::Joined { .. }))
        {
            let strangers = self.strangers.entry(service).or_default();
            outcome.teach(&mut strangers.proof);
            strangers.is_behind_nat |= matches!(outcome, Outcome::Joined { translated: true, .. });
            if let Outcome::Unproven { .. } = outcome {
                return;
            }
            strangers.outside += u32::from(matches!(outcome, Outcome::Missed { stranger: true, .. }));
            strangers.mistaken += u32::from(matches!(outcome, Outcome::Joined { given_up: true, .. }));
            if strangers.outside + strangers.mistaken > COUNT_MAX {
                (strangers.outside, strangers.mistaken) = (strangers.outside / 2, strangers.mistaken / 2);
            }
        }
        if !is_user && self.routes.len() < ROUTES_MAX {
            self.route_mut(key).learn(outcome, time_ns);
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
        self.called = self.routes.keys().filter_map(RouteKey::callee_address).collect();
    }
}
