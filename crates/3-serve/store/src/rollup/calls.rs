//! A range's calls, which become edges once it is known who is behind those whose other side is missing.

use std::collections::BTreeMap;

use crate::figures::{Beyond, Site};
use reqpath_records::Name;

use super::Tally;
use crate::Edge;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Calls {
    pub(super) sites: BTreeMap<Site, Tally>,
    /// By caller and method, how often each service was seen to answer.
    pub(super) callees: BTreeMap<[Name; 2], BTreeMap<Name, u64>>,
}

impl Calls {
    /// By caller and callee, sorted. A call whose other side is missing goes to the service that `listener` knows at
    /// its address, or else to the one that most often answers that caller and method.
    pub fn edges(&self, listener: impl Fn(&Site) -> Option<Name>) -> Vec<Edge> {
        let mut edges = BTreeMap::<_, Tally>::new();
        for (site, tally) in &self.sites {
            let usual = || Some(*self.callees.get(&[site.service, site.method])?.iter().max_by_key(|it| *it.1)?.0);
            let callee = match site.beyond {
                Beyond::Service(callee) => Some(callee),
                Beyond::MissingAt(_) => listener(site).or_else(usual),
                Beyond::Missing => usual(),
                Beyond::Nothing | Beyond::UnobservedAt(_) => None,
            };
            edges.entry((site.service, callee)).or_default().merge(tally);
        }
        edges.into_iter().map(|((caller, callee), all)| Edge { caller, callee, load: all.load() }).collect()
    }
}
