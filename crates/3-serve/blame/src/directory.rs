//! Who is behind a call whose other side is not in its trace.

use std::collections::BTreeMap;
use std::fmt;

use reqpath_records::{Endpoint, Kind, Name};
use reqpath_store::Rollup;
use reqpath_store::figures::{Beyond, Listener, Sheet, Site};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Steps;
use crate::change::largest;
use crate::evidence::add_to;
use crate::purpose::is_connect;
use crate::scale::*;

/// Who can be blamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Party {
    Service(Name),
    /// No service was ever seen to answer there.
    Address(Endpoint),
    /// Some callee of this service, of which not even the address was kept.
    CalleeOf(Name),
}

impl Party {
    pub fn service(self) -> Option<Name> {
        if let Party::Service(service) = self { Some(service) } else { None }
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Party::Service(service) => service.fmt(f),
            Party::Address(address) => address.fmt(f),
            Party::CalleeOf(caller) => write!(f, "a callee of {caller}"),
        }
    }
}

/// Counts, without the steps that have none.
type ByStep = BTreeMap<i64, f64>;

#[derive(Default)]
pub struct Directory {
    listeners: FxHashMap<Endpoint, BTreeMap<Listener, ByStep>>,
    /// Those that went to an address.
    calls: FxHashMap<Site, ByStep>,
    /// Of the roll-ups that it has learned.
    steps: i64,
    /// Where an address has changed hands, the calls of these steps say whose it is.
    pub(crate) asked: Steps,
    /// By caller and method: the busiest callee, with its calls.
    usual: FxHashMap<[Name; 2], (Name, f64)>,
    /// Those on which each service has had requests.
    ports: FxHashMap<Name, FxHashSet<u16>>,
}

impl Directory {
    /// One that was last seen so long before the first roll-up, in any unit.
    pub fn remember(&mut self, listener: Listener, age: i64) {
        self.sightings(listener).insert(-1 - age, 1.0);
    }

    fn sightings(&mut self, listener: Listener) -> &mut ByStep {
        self.listeners.entry(listener.address).or_default().entry(listener).or_default()
    }

    /// Its steps follow those of the last one.
    pub fn learn(&mut self, Rollup { sheet, steps, .. }: &Rollup) {
        let first = self.steps;
        self.steps += steps.len() as i64;
        for (listener, counts) in sheet.listeners.iter().chain(&sheet.failed_connections) {
            self.sightings(*listener).extend((first..).zip(counts.iter().copied()).filter(|it| it.1 > 0.0));
        }
        for (site, steps) in sheet.sites.iter().filter(|(site, _)| site.address().is_some()) {
            let counts = (first..).zip(steps.iter().map(|figures| figures.spans));
            self.calls.entry(*site).or_default().extend(counts.filter(|it| it.1 > 0.0));
        }
        for (listener, _) in &sheet.listeners {
            self.ports.entry(listener.service).or_default().insert(listener.address.port);
        }
        for (site, steps) in &sheet.sites {
            if let Beyond::Service(callee) = site.beyond
                && !is_connect(site.method)
            {
                let calls = steps.iter().map(|figures| figures.spans).sum();
                let usual = self.usual.entry([site.service, site.method]).or_insert((callee, calls));
                *usual = if calls > usual.1 { (callee, calls) } else { *usual };
            }
        }
    }

    /// Whoever had the address when most of the site's calls were made.
    fn listener(&self, site: &Site, address: Endpoint) -> Option<Name> {
        let most = largest(self.owners(site, address), |it| it.1);
        most.map(|it| it.0).or_else(|| self.listener_at(site.service, address, self.steps))
    }

    /// Who else had its address while more than a few of the site's calls were made.
    pub(crate) fn other_owner(&self, site: &Site) -> Option<Party> {
        let mut owners = self.owners(site, site.address()?);
        let (first, most) = largest(owners.clone(), |it| it.1)?;
        owners.remove(&first);
        largest(owners, |it| it.1).filter(|it| it.1 >= SEVERAL.max(SLIGHT * most)).map(|it| Party::Service(it.0))
    }

    /// Each with the site's calls that were made while it had the address.
    fn owners(&self, site: &Site, address: Endpoint) -> BTreeMap<Name, f64> {
        let all = self.calls.get(site).into_iter().flatten();
        let is_asked = |step: i64| self.asked.holds(step as usize);
        let has_asked = all.clone().any(|(&step, _)| is_asked(step));
        let mut calls = BTreeMap::<Name, f64>::new();
        for (&step, count) in all.filter(|it| is_asked(*it.0) || !has_asked) {
            self.listener_at(site.service, address, step)
                .into_iter()
                .for_each(|it| *calls.entry(it).or_default() += count);
        }
        calls
    }

    /// A loopback address means something else on each host. So may a container's, so only one that was not there at the same
    /// time takes an address over.
    fn listener_at(&self, caller: Name, address: Endpoint, step: i64) -> Option<Name> {
        let known = self.listeners.get(&address)?;
        let any = known.keys().next()?.service;
        if known.keys().all(|it| it.service == any) {
            return Some(any);
        }
        let known = known.iter().filter(|(it, _)| it.seen_by == caller || !address.ip().is_loopback());
        let is_there = |listener: &Listener, seen: &ByStep| {
            let Some(((&first, _), (&last, _))) = seen.first_key_value().zip(seen.range(..=step).next_back()) else {
                return false;
            };
            let follows =
                |it: &ByStep| it.range(first..last).next().is_none() && it.range(last..=step).any(|it| *it.0 > last);
            !known.clone().any(|(other, seen)| other.service != listener.service && follows(seen))
        };
        let rank = |&(it, seen): &(&Listener, &ByStep)| {
            (is_there(it, seen), it.seen_by == caller, seen.values().sum::<f64>() as u64)
        };
        known.clone().max_by_key(rank).map(|(best, _)| best.service)
    }

    /// By step: the connections to a service that failed on a port where it has requests, or may have. A scan of a container
    /// leaves such marks on all its ports, though no user is lost.
    pub(crate) fn failed_on_served_ports(&self, sheet: &Sheet, service: Name, steps: usize) -> Vec<f64> {
        let marks = Vec::from_iter(sheet.failed_connections.iter().filter(|(it, _)| it.service == service));
        let Some(ports) = self.ports.get(&service).filter(|_| !marks.is_empty()) else { return vec![f64::MAX; steps] };
        let mut sums = vec![0.0; steps];
        for (_, more) in marks.into_iter().filter(|(it, _)| ports.contains(&it.address.port)) {
            add_to(&mut sums, more.iter().copied());
        }
        sums
    }

    /// Whether it has been seen at this address's host.
    pub(crate) fn is_beside(&self, party: Party, address: Endpoint) -> bool {
        let mut near = self.listeners.iter().filter(|it| it.0.ip() == address.ip()).flat_map(|it| it.1.keys());
        matches!(party, Party::Address(own) if own.ip() == address.ip())
            || near.any(|it| party.service() == Some(it.service))
    }

    pub fn party(&self, site: &Site) -> Party {
        let usual = || self.usual.get(&[site.service, site.method]).map(|&(callee, _)| Party::Service(callee));
        match site.beyond {
            _ if site.kind == Kind::Server => Party::Service(site.service),
            Beyond::Service(callee) | Beyond::MissingIn(callee) => Party::Service(callee),
            Beyond::MissingAt(address) => {
                self.listener(site, address).map(Party::Service).or_else(usual).unwrap_or(Party::Address(address))
            }
            Beyond::UnobservedAt(address) => {
                self.listener(site, address).map_or(Party::Address(address), Party::Service)
            }
            Beyond::Missing => usual().unwrap_or(Party::CalleeOf(site.service)),
            Beyond::Nothing => Party::CalleeOf(site.service),
        }
    }
}
