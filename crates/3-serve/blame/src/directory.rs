//! Who is behind a call whose other side is not in its trace.

use reqpath_records::{Endpoint, Kind, Name};
use rustc_hash::FxHashMap;

use crate::{Beyond, Listener, Party, Sheet, Site};

#[derive(Default)]
pub struct Directory {
    listeners: FxHashMap<Endpoint, Vec<(Listener, u64)>>,
    /// By caller and method: the busiest callee, with its calls.
    usual: FxHashMap<[Name; 2], (Name, f64)>,
}

impl Directory {
    pub fn learn(&mut self, sheet: &Sheet) {
        let marked =
            sheet.failed_connections.iter().map(|(listener, marks)| (*listener, marks.iter().sum::<f64>() as u64));
        for (listener, count) in sheet.listeners.iter().copied().chain(marked) {
            self.listeners.entry(listener.address).or_default().push((listener, count));
        }
        for (site, steps) in &sheet.sites {
            if let Beyond::Service(callee) = site.beyond {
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

    /// The service that was seen to answer at a call's address.
    pub fn callee(&self, call: &Site) -> Option<Name> {
        self.listener(call.service, call.address()?)
    }

    pub(crate) fn party(&self, site: &Site) -> Party {
        let usual = || self.usual.get(&[site.service, site.method]).map(|&(callee, _)| Party::Service(callee));
        match site.beyond {
            _ if site.kind == Kind::Server => Party::Service(site.service),
            Beyond::Service(callee) => Party::Service(callee),
            Beyond::MissingAt(address) | Beyond::UnobservedAt(address) => {
                self.listener(site.service, address).map_or(Party::Address(address), Party::Service)
            }
            Beyond::Missing => usual().unwrap_or(Party::CalleeOf(site.service)),
            Beyond::Nothing => Party::CalleeOf(site.service),
        }
    }
}
