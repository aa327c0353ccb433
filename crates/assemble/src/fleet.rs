//! What a member knows of all hosts. Shards only read it, and hand in lessons between passes.

use std::net::IpAddr;

use reqpath_records::{Endpoint, HostProgress, MILLISECOND_NS, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::addresses::Addresses;
use crate::reasons::Gap;
use crate::routes::{RouteLesson, Routes};
use crate::services::Services;
use crate::unreported::Unreported;
use crate::{ClockSample, Clocks, WAIT_NS};

/// Added to the clocks' uncertainty wherever a time decides that something will not come. It covers a clock step
/// that has not been noticed yet.
pub(crate) const MARGIN_NS: i64 = 250 * MILLISECOND_NS;
const FORGET_AFTER_NS: i64 = 3600 * SECOND_NS;
const TIDY_EVERY_NS: i64 = 30 * SECOND_NS;
/// From each shard in each step. Only the first step after a start or a backlog has more.
const ROUTE_LESSONS_MAX: usize = 4096;

pub(crate) struct Fleet {
    pub now_ns: i64,
    /// The least of all members' horizons.
    pub horizon_ns: i64,
    /// How far every host that is still heard had reported, when last found.
    pub all_reported_ns: i64,
    pub clocks: Clocks,
    pub routes: Routes,
    pub services: Services,
    pub unreported: Unreported,
    addresses: Addresses,
    hosts: FxHashMap<Name, Host>,
    tidy_ns: i64,
}

struct Host {
    /// On the host's clock, like `watermark_ns`.
    linked_ns: i64,
    watermark_ns: i64,
    heard_ns: i64,
    /// When it was last heard to have lost data.
    lossy_ns: i64,
    addresses: Vec<IpAddr>,
    stopped: bool,
}

#[derive(Default)]
pub(crate) struct Lessons {
    pub clocks: Vec<ClockSample>,
    pub routes: Vec<RouteLesson>,
    /// The services on the two sides of joined calls.
    pub services: Vec<[Name; 2]>,
    /// Requests that a monitored host sent and did not record, with their cluster times.
    pub missing_calls: Vec<(Name, i64)>,
}

impl Fleet {
    pub fn new() -> Self {
        let (clocks, routes, services, unreported, addresses, hosts) = Default::default();
        let never = i64::MIN;
        Fleet {
            now_ns: never,
            horizon_ns: never,
            all_reported_ns: never,
            clocks,
            routes,
            services,
            unreported,
            addresses,
            hosts,
            tidy_ns: never,
        }
    }

    /// Progress speaks of fragments, which a new view drops.
    pub fn forget_progress(&mut self) {
        (self.horizon_ns, self.all_reported_ns) = (i64::MIN, i64::MIN);
        for host in self.hosts.values_mut() {
            (host.linked_ns, host.stopped) = (i64::MIN, false);
        }
    }

    pub fn hear(&mut self, progress: HostProgress) {
        let HostProgress { host: name, linked_ns, watermark_ns, addresses, anchor, lossy_ns, last, .. } = progress;
        if let Some(anchor) = anchor {
            self.clocks.anchor(name, anchor, self.now_ns);
        }
        let heard_ns = self.now_ns;
        let lossy_ns = lossy_ns.map(|_| heard_ns).or_else(|| Some(self.hosts.get(&name)?.lossy_ns)).unwrap_or(i64::MIN);
        let heard = Host { linked_ns, watermark_ns, heard_ns, lossy_ns, addresses: Vec::new(), stopped: last };
        let before = self.hosts.insert(name, heard);
        let (since_ns, had) = before.map_or((i64::MIN, Vec::new()), |host| (host.watermark_ns, host.addresses));
        self.change_addresses(name, &had, &addresses, since_ns);
        if last {
            self.change_addresses(name, &addresses, &[], watermark_ns);
        } else if let Some(host) = self.hosts.get_mut(&name) {
            host.addresses = addresses;
        }
    }

    fn change_addresses(&mut self, host: Name, had: &[IpAddr], has: &[IpAddr], host_ns: i64) {
        if had == has {
            return;
        }
        let time_ns = self.clocks.correct(host, host_ns);
        had.iter().filter(|ip| !has.contains(ip)).for_each(|&ip| self.addresses.lose(host, ip, time_ns));
        has.iter().filter(|ip| !had.contains(ip)).for_each(|&ip| self.addresses.gain(host, ip, time_ns));
    }

    pub fn learn(&mut self, lessons: &mut Lessons) {
        lessons.clocks.drain(..).for_each(|sample| self.clocks.observe(sample));
        let stride = lessons.routes.len() / ROUTE_LESSONS_MAX + 1;
        lessons.routes.drain(..).step_by(stride).for_each(|lesson| self.routes.learn(lesson, self.horizon_ns));
        lessons.services.drain(..).step_by(stride).for_each(|sides| self.services.learn(sides, self.now_ns));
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
        self.tidy_ns = self.horizon_ns.saturating_add(TIDY_EVERY_NS);
        let stale_ns = self.horizon_ns.saturating_sub(FORGET_AFTER_NS);
        for (name, host) in self.hosts.extract_if(|_, host| host.heard_ns < stale_ns) {
            host.addresses.iter().for_each(|&ip| self.addresses.lose(name, ip, host.heard_ns));
            self.clocks.forget(name);
        }
        self.addresses.forget_before(stale_ns);
        self.services.forget_before(stale_ns);
        self.routes.tidy(self.horizon_ns);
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
        let owner = self.addresses.owner(span.peer, from_ns, until_ns);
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
