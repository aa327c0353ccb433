//! What a seat knows of all hosts. Shards only read it, and hand in lessons between passes.

use reqpath_records::{Endpoint, HostProgress, KnownHost, MILLISECOND_NS, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::addresses::Addresses;
use crate::reasons::Gap;
use crate::renumbering::{End, Renumbering};
use crate::routes::{RouteLesson, Routes};
use crate::services::Services;
use crate::unreported::Unreported;
use crate::{ClockSample, Clocks, WAIT_NS};

/// Added to the clocks' uncertainty wherever a time decides that something will not come. It covers a clock step
/// that has not been noticed yet.
pub(crate) const MARGIN_NS: i64 = 250 * MILLISECOND_NS;
const FORGET_AFTER_NS: i64 = 3600 * SECOND_NS;
/// A host that is silent this long is not waited for to tell what is behind an address.
const GIVEN_UP_AFTER_NS: i64 = 120 * SECOND_NS;
/// A late agent still ships every quarter of a second.
const QUIET_NS: i64 = SECOND_NS;
const LAGGARD_EVERY_NS: i64 = 100 * MILLISECOND_NS;
const STEP_NS_MAX: i64 = 2 * SECOND_NS;
const TIDY_EVERY_NS: i64 = 30 * SECOND_NS;
/// From each shard in each step. Only the first step after a start or a backlog has more.
const ROUTE_LESSONS_MAX: usize = 4096;

pub(crate) struct Fleet {
    pub now_ns: i64,
    /// The least of all seats' horizons. It stands still until each has been heard in a new view.
    pub horizon_ns: i64,
    /// Every seat has been heard in the present view, so all stubs that are sent again have come.
    pub is_settled: bool,
    /// How far every host that is still heard had reported, when last found.
    pub all_reported_ns: i64,
    /// The host that has come least far, with how far: of those that report or have yet to, and of those that have
    /// fallen silent.
    pub latest: Option<(i64, Name)>,
    pub longest_silent: Option<(i64, Name)>,
    /// When those were found. Uptime is the same less any leap of the clocks, which makes no host silent.
    laggard_found_ns: i64,
    uptime_ns: i64,
    pub clocks: Clocks,
    pub routes: Routes,
    pub services: Services,
    pub unreported: Unreported,
    pub renumbering: Renumbering,
    addresses: Addresses,
    hosts: FxHashMap<Name, Host>,
    /// Known since the last look for laggards, each with its first contact.
    newcomers: Vec<(Name, i64)>,
    tidy_ns: i64,
}

struct Host {
    /// On the host's clock.
    linked_ns: i64,
    heard_ns: i64,
    /// The furthest that it has reported in any view, or else its first contact. In cluster time.
    reached_ns: i64,
    /// The uptime at its last sign of life.
    seen_ns: i64,
    /// When it was last heard to have lost data.
    lossy_ns: i64,
    /// On the host's clock, the last time when its agent did not run.
    paused_ns: Option<(i64, i64)>,
    stopped: bool,
}

impl Host {
    const UNHEARD: Host = Host {
        linked_ns: i64::MIN,
        heard_ns: i64::MIN,
        reached_ns: i64::MIN,
        seen_ns: i64::MIN,
        lossy_ns: i64::MIN,
        paused_ns: None,
        stopped: false,
    };
}

/// What a new seat would not hear from anyone.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lore {
    routes: Routes,
    /// Each with how far it had come.
    silent_hosts: Vec<(Name, i64)>,
}

#[derive(Default)]
pub(crate) struct Lessons {
    pub clocks: Vec<ClockSample>,
    pub routes: Vec<RouteLesson>,
    /// The services on the two sides of joined calls.
    pub services: Vec<[Name; 2]>,
    /// Requests that a monitored host sent and did not record, with their cluster times.
    pub missing_calls: Vec<(Name, i64)>,
    pub unjoined_ends: Vec<End>,
}

impl Fleet {
    pub fn new() -> Self {
        let (clocks, routes, services, unreported, addresses, hosts) = Default::default();
        let never = i64::MIN;
        Fleet {
            now_ns: never,
            horizon_ns: never,
            is_settled: false,
            all_reported_ns: never,
            latest: None,
            longest_silent: None,
            laggard_found_ns: never,
            uptime_ns: 0,
            clocks,
            routes,
            services,
            unreported,
            renumbering: Renumbering::default(),
            addresses,
            hosts,
            newcomers: Vec::new(),
            tidy_ns: never,
        }
    }

    /// Progress says that stubs have been sent, and in a new view some must be sent again.
    pub fn forget_progress(&mut self) {
        self.all_reported_ns = i64::MIN;
        for host in self.hosts.values_mut() {
            (host.linked_ns, host.stopped) = (i64::MIN, false);
        }
    }

    pub fn know(&mut self, KnownHost { name, since_ns, addresses }: KnownHost) {
        self.addresses.know(name, &addresses);
        let host = self.hosts.entry(name).or_insert(Host::UNHEARD);
        host.reached_ns = host.reached_ns.max(since_ns);
        self.newcomers.push((name, since_ns));
    }

    pub fn lore(&self) -> Lore {
        let silent = self.hosts.iter().filter(|(_, host)| self.is_quiet(host));
        Lore { routes: self.routes.lore(), silent_hosts: silent.map(|(&name, host)| (name, host.reached_ns)).collect() }
    }

    pub fn take_lore(&mut self, Lore { routes, silent_hosts }: Lore) {
        self.routes.take_lore(routes);
        for (name, reached_ns) in silent_hosts {
            let host = self.hosts.entry(name).or_insert(Host::UNHEARD);
            (host.reached_ns, host.heard_ns) = (host.reached_ns.max(reached_ns), host.heard_ns.max(reached_ns));
        }
    }

    /// It has been heard, but not just now.
    fn is_quiet(&self, host: &Host) -> bool {
        (i64::MIN + 1..self.horizon_ns.saturating_sub(QUIET_NS)).contains(&host.heard_ns)
    }

    pub fn hear(&mut self, progress: &HostProgress) {
        let &HostProgress { host: name, linked_ns, anchor, lossy_ns, paused_ns, last, .. } = progress;
        if let Some(anchor) = anchor {
            self.clocks.anchor(name, anchor, self.now_ns);
        }
        let host = self.hosts.entry(name).or_insert(Host::UNHEARD);
        (host.linked_ns, host.heard_ns, host.stopped) = (linked_ns, self.now_ns, last);
        (host.seen_ns, host.paused_ns) = (self.uptime_ns, paused_ns.or(host.paused_ns));
        host.lossy_ns = lossy_ns.map_or(host.lossy_ns, |_| self.now_ns);
        let linked_ns = linked_ns.saturating_sub(anchor.map_or(0, |anchor| anchor.offset_ns));
        host.reached_ns = host.reached_ns.max(if last { self.now_ns } else { linked_ns.min(self.now_ns) });
    }

    pub fn find_laggards(&mut self) {
        let passed_ns = self.now_ns.saturating_sub(self.laggard_found_ns);
        if passed_ns < LAGGARD_EVERY_NS {
            return;
        }
        (self.laggard_found_ns, self.uptime_ns) = (self.now_ns, self.uptime_ns + passed_ns.min(STEP_NS_MAX));
        for (name, since_ns) in self.newcomers.drain(..) {
            // The hosts of a file are known before they begin.
            let seen_ns = self.uptime_ns.saturating_add(since_ns.saturating_sub(self.now_ns).max(0));
            self.hosts.entry(name).and_modify(|host| host.seen_ns = host.seen_ns.max(seen_ns));
        }
        let expected =
            self.hosts.iter().filter(|(_, it)| !it.stopped && it.seen_ns > self.uptime_ns - GIVEN_UP_AFTER_NS);
        let mut least = [None, None];
        for (&name, host) in expected {
            let least = &mut least[usize::from(self.is_quiet(host))];
            *least = (*least).into_iter().chain([(host.reached_ns, name)]).min();
        }
        [self.latest, self.longest_silent] = least;
    }

    pub fn learn(&mut self, lessons: &mut Lessons) {
        lessons.clocks.drain(..).for_each(|sample| self.clocks.observe(sample));
        let stride = lessons.routes.len() / ROUTE_LESSONS_MAX + 1;
        lessons.routes.drain(..).step_by(stride).for_each(|lesson| self.routes.learn(lesson, self.horizon_ns));
        lessons.services.drain(..).step_by(stride).for_each(|sides| self.services.learn(sides, self.now_ns));
        lessons.unjoined_ends.drain(..).for_each(|end| self.renumbering.note_lone(end));
        for (name, time_ns) in lessons.missing_calls.drain(..) {
            // A loss that the agent owns up to is marked more exactly where its requests are held.
            if self.hosts.get(&name).is_some_and(|host| host.lossy_ns < time_ns.saturating_sub(WAIT_NS)) {
                self.unreported.find_missing_call(name, time_ns);
            }
        }
    }

    pub fn tidy(&mut self) {
        if self.horizon_ns < self.tidy_ns {
            return;
        }
        if self.horizon_ns.saturating_sub(self.tidy_ns) > GIVEN_UP_AFTER_NS {
            self.routes.renew(self.horizon_ns);
        }
        self.tidy_ns = self.horizon_ns.saturating_add(TIDY_EVERY_NS);
        let stale_ns = self.horizon_ns.saturating_sub(FORGET_AFTER_NS);
        // A newcomer has no sign of life until the next look for laggards.
        self.hosts
            .extract_if(|_, host| (i64::MIN + 1..self.uptime_ns - FORGET_AFTER_NS).contains(&host.seen_ns))
            .for_each(|(name, _)| self.clocks.forget(name));
        self.addresses.tidy();
        self.services.forget_before(stale_ns);
        let silent_ns = self.horizon_ns.saturating_sub(WAIT_NS);
        let is_silent = |name| self.hosts.get(&name).is_some_and(|host| !host.stopped && host.heard_ns < silent_ns);
        self.routes.tidy(self.horizon_ns, is_silent);
        self.unreported.tidy(self.horizon_ns);
    }

    pub fn may_be_monitored(&self, endpoint: Endpoint) -> bool {
        self.addresses.may_be_known(endpoint)
    }

    /// The monitored host that had the address of a span's peer while the span was open.
    pub fn peer_owner(&self, span: &Span) -> Option<Name> {
        let host = span.instance.host();
        let offset_ns = self.clocks.offset_ns(host, span.start_ns);
        let from_ns = span.start_ns.saturating_sub(offset_ns).saturating_sub(MARGIN_NS);
        let until_ns = span.last_ns().saturating_sub(offset_ns).saturating_add(MARGIN_NS);
        let owner = self.addresses.owner(span.peer, from_ns, until_ns, |host| !self.has_stalled(host));
        owner.or_else(|| (span.peer.octets == span.local.octets).then_some(host))
    }

    /// The cluster time before which every span that began on the host has surely sent a stub.
    pub fn reported_until_ns(&self, name: Name) -> i64 {
        match self.hosts.get(&name) {
            Some(host) if host.stopped => i64::MAX,
            Some(host) => self.clocks.correct(name, host.linked_ns).saturating_sub(self.clocks.uncertainty_ns(name)),
            None => i64::MIN,
        }
    }

    pub fn find_all_reported(&mut self) {
        let heard = self.hosts.iter().filter(|(_, host)| !self.is_silent(host));
        self.all_reported_ns = heard.map(|(&name, _)| self.reported_until_ns(name)).min().unwrap_or(i64::MIN);
    }

    /// Like `reported_until_ns`, on the host's own clock.
    pub fn linked_ns(&self, name: Name) -> i64 {
        self.hosts.get(&name).map_or(i64::MIN, |host| host.linked_ns)
    }

    /// Whether the host's agent was not running at some moment between two cluster times.
    pub fn was_paused(&self, name: Name, from_ns: i64, until_ns: i64) -> bool {
        self.hosts.get(&name).and_then(|host| host.paused_ns).is_some_and(|(paused_ns, resumed_ns)| {
            self.clocks.correct(name, paused_ns) - MARGIN_NS <= until_ns
                && from_ns <= self.clocks.correct(name, resumed_ns).saturating_add(MARGIN_NS)
        })
    }

    /// Whether it is pointless to wait for the host's unfinished spans.
    pub fn has_stalled(&self, name: Name) -> bool {
        self.hosts.get(&name).is_none_or(|host| host.stopped || self.is_silent(host))
    }

    fn is_silent(&self, host: &Host) -> bool {
        host.heard_ns.saturating_add(WAIT_NS) < self.horizon_ns
    }

    /// Why a host has not reported something.
    pub fn blame(&self, name: Name) -> Gap {
        let heard_lately = |host: &Host| !host.stopped && host.heard_ns > self.horizon_ns.saturating_sub(WAIT_NS / 2);
        if self.hosts.get(&name).is_some_and(heard_lately) { Gap::AgentLate(name) } else { Gap::AgentSilent(name) }
    }
}
