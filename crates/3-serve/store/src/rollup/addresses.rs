//! Bounds the addresses in a sum. Each is a place of its own in a verdict, and a crawler or a fleet of pods has no end of them.
//!
//! Calls to the addresses that are left out still count, for their caller and method.

use std::hash::Hash;

use reqpath_records::{Endpoint, Name};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Cells, Fact, Group, Tally};
use crate::figures::{Beyond, Listener, Site};

/// For each caller: of peers with no agent, of watched hosts where no service is known to listen, and of each callee.
/// A service that is dead listens nowhere, and only its addresses tell whose those calls are.
const UNOBSERVED_MAX: usize = 256;
const MISSING_MAX: usize = 1_024;
const OF_CALLEE_MAX: usize = 16;
/// For each service at one IP address.
const PORTS_MAX: usize = 64;
/// Who saw a listener matters only where services share an address, so more callers than this count as one.
const OBSERVERS_MAX: usize = 8;

/// Each with its counts by step.
pub(super) type Listeners = FxHashMap<Listener, Vec<f64>>;

/// An address's calls, their time and their troubles.
type Weights = [f64; 3];

impl Fact {
    fn site_mut(&mut self) -> Option<&mut Site> {
        use Fact::*;
        match self {
            Failure(site, _) | Trouble(site, _) | Status(site, _) => Some(site),
            Reaches(site) | Spans(site) | Hidden(site) | Answers(site) => Some(site),
            Traces | Incomplete | Listens(_) | HiddenRequests | Gap(_) => None,
            Member(_) | Version(..) | KeyCheck(_) | Process(..) | Team(..) => None,
        }
    }

    #[inline]
    pub(super) fn has_address(mut self) -> bool {
        self.site_mut().is_some_and(|site| site.address().is_some())
    }

    fn weights(&self, tally: &Tally) -> Weights {
        match self {
            Fact::Spans(_) => [tally.count as f64, tally.latency.sum_us as f64, 0.0],
            Fact::Trouble(..) | Fact::Failure(..) => [0.0, 0.0, tally.count as f64],
            _ => [0.0; 3],
        }
    }
}

/// Those beyond the limit of their set. An address stays if it has a large share of any of the set's weights.
fn lightest<Set: Copy + Eq + Hash>(
    sets: FxHashMap<Set, FxHashMap<Endpoint, Weights>>,
    limit: impl Fn(&Set) -> usize,
) -> FxHashSet<(Set, Endpoint)> {
    let mut lightest = FxHashSet::default();
    for (set, addresses) in sets.iter().filter(|(set, addresses)| addresses.len() > limit(set)) {
        let totals: Weights = std::array::from_fn(|at| addresses.values().map(|it| it[at]).sum::<f64>().max(1.0));
        let share = |weights: &Weights| weights.iter().zip(totals).map(|(own, all)| own / all).sum::<f64>();
        let mut shares = Vec::from_iter(addresses.iter().map(|(&address, weights)| (share(weights), address)));
        shares.select_nth_unstable_by(limit(set), |a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        lightest.extend(shares[limit(set)..].iter().map(|&(_, address)| (*set, address)));
    }
    lightest
}

impl Cells {
    pub(super) fn add(&mut self, group: Group, fact: Fact, tally: &Tally) {
        self.groups.entry(group).or_default().entry(fact).or_default().merge(tally);
    }

    /// What is left can be stored.
    pub fn bound_addresses(&mut self) {
        self.bound_addresses_by(|_, _| None);
    }

    /// `owner` gives the service that had an address at a group's time, if there is no doubt of it.
    pub(super) fn bound_addresses_by(&mut self, owner: impl Fn(Endpoint, &Group) -> Option<Name>) {
        // A set is a caller, and what lies beyond its calls once their address is left out.
        let place = |group: &Group, mut fact: Fact| {
            let site = *fact.site_mut()?;
            let address = site.address()?;
            let unknown = if site.beyond == Beyond::MissingAt(address) { Beyond::Missing } else { Beyond::Nothing };
            Some(((site.service, owner(address, group).map_or(unknown, Beyond::MissingIn)), address))
        };
        let mut sets = FxHashMap::<_, FxHashMap<_, Weights>>::default();
        for (group, facts) in &self.groups {
            for (fact, tally) in facts {
                let Some((set, address)) = place(group, *fact) else { continue };
                let sums = sets.entry(set).or_default().entry(address).or_default();
                sums.iter_mut().zip(fact.weights(tally)).for_each(|(sum, more)| *sum += more);
            }
        }
        let left_out = lightest(sets, |(_, beyond)| match beyond {
            Beyond::MissingIn(_) => OF_CALLEE_MAX,
            Beyond::Missing => MISSING_MAX,
            _ => UNOBSERVED_MAX,
        });
        for (group, facts) in self.groups.iter_mut().filter(|_| !left_out.is_empty()) {
            let is_left_out = |fact: &Fact, _: &mut Tally| place(group, *fact).is_some_and(|it| left_out.contains(&it));
            for (mut fact, tally) in Vec::from_iter(facts.extract_if(is_left_out)) {
                if let (Some(((_, beyond), _)), Some(site)) = (place(group, fact), fact.site_mut()) {
                    site.beyond = beyond;
                }
                facts.entry(fact).or_default().merge(&tally);
            }
        }
    }
}

/// The addresses at which only one service was seen, each with that and with the first step in which it was.
pub(super) fn sole_owners(listeners: [&Listeners; 2]) -> FxHashMap<Endpoint, (Name, usize)> {
    let mut owners = FxHashMap::<_, Option<(Name, usize)>>::default();
    for (&Listener { address, service, .. }, steps) in listeners.into_iter().flatten() {
        let step = steps.iter().position(|&count| count > 0.0).unwrap_or(steps.len());
        let owner = owners.entry(address).or_insert(Some((service, step)));
        *owner = owner.filter(|it| it.0 == service).map(|(_, first)| (service, first.min(step)));
    }
    owners.into_iter().filter_map(|(address, owner)| Some((address, owner?))).collect()
}

/// Leaves a service's busiest ports, and one entry for an address that many callers have seen.
pub(super) fn bound_listeners(listeners: &mut Listeners, owners: &FxHashMap<Endpoint, (Name, usize)>) {
    let (mut ports, mut observers) =
        (FxHashMap::<_, FxHashMap<_, Weights>>::default(), FxHashMap::<_, usize>::default());
    for (&Listener { address, service, .. }, steps) in &*listeners {
        ports.entry((service, address.octets)).or_default().entry(address).or_default()[0] += steps.iter().sum::<f64>();
        *observers.entry(address).or_default() += 1;
    }
    let left_out = lightest(ports, |_| PORTS_MAX);
    listeners.retain(|it, _| !left_out.contains(&((it.service, it.address.octets), it.address)));
    let is_well_known = |&Listener { address, .. }: &Listener, _: &mut Vec<f64>| {
        observers[&address] > OBSERVERS_MAX && owners.contains_key(&address) && !address.ip().is_loopback()
    };
    for (listener, steps) in Vec::from_iter(listeners.extract_if(is_well_known)) {
        let sums = listeners.entry(Listener { seen_by: listener.service, ..listener }).or_default();
        sums.resize(steps.len(), 0.0);
        sums.iter_mut().zip(steps).for_each(|(sum, more)| *sum += more);
    }
}
