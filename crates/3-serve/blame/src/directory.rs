//! Who is behind a call whose other side is not in its trace.

use std::fmt;

use reqpath_records::{Endpoint, Kind, Name};
use reqpath_store::figures::{Beyond, Listener, Sheet, Site};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::evidence::add_to;
use crate::purpose::is_connect;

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

#[derive(Default)]
pub struct Directory {
    listeners: FxHashMap<Endpoint, Vec<(Listener, u64)>>,
    /// By caller and method: the busiest callee, with its calls.
    usual: FxHashMap<[Name; 2], (Name, f64)>,
    /// Those on which each service has had requests.
    ports: FxHashMap<Name, FxHashSet<u16>>,
}

impl Directory {
    pub fn learn(&mut self, sheet: &Sheet) {
        let marked =
            sheet.failed_connections.iter().map(|(listener, marks)| (*listener, marks.iter().sum::<f64>() as u64));
        for (listener, count) in sheet.listeners.iter().copied().chain(marked) {
            self.listeners.entry(listener.address).or_default().push((listener, count));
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

    /// A loopback address means something else on each host.
    fn listener(&self, caller: Name, address: Endpoint) -> Option<Name> {
        let known = self.listeners.get(&address)?;
        let (best, _) = known.iter().max_by_key(|(listener, count)| (listener.seen_by == caller, count))?;
        let is_only = known.iter().all(|(other, _)| other.service == best.service);
        (best.seen_by == caller || is_only || !address.ip().is_loopback()).then_some(best.service)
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

    pub fn party(&self, site: &Site) -> Party {
        let usual = || self.usual.get(&[site.service, site.method]).map(|&(callee, _)| Party::Service(callee));
        match site.beyond {
            _ if site.kind == Kind::Server => Party::Service(site.service),
            Beyond::Service(callee) => Party::Service(callee),
            Beyond::MissingAt(address) => self
                .listener(site.service, address)
                .map(Party::Service)
                .or_else(usual)
                .unwrap_or(Party::Address(address)),
            Beyond::UnobservedAt(address) => {
                self.listener(site.service, address).map_or(Party::Address(address), Party::Service)
            }
            Beyond::Missing => usual().unwrap_or(Party::CalleeOf(site.service)),
            Beyond::Nothing => Party::CalleeOf(site.service),
        }
    }
}
