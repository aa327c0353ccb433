//! Which monitored host had an address at which time.

use std::cmp::Reverse;
use std::net::IpAddr;

use reqpath_records::{Endpoint, Name, SECOND_NS};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::dense_map::DenseMap;
use crate::side::Side;
use crate::warm::Depth;

/// The latest are kept. With this many hosts at once, an address such as a container bridge's says nothing about who is behind it.
const TENURES_MAX: usize = 8;
/// A few batches. A host really keeps an address for longer.
const GLIMPSE_NS_MAX: i64 = SECOND_NS;

#[derive(Clone, Default)]
pub(crate) struct Addresses {
    /// An address that has lost its hosts stays until the next [tidying](Self::forget_before).
    tenures: DenseMap<[u8; 16], SmallVec<[Tenure; 1]>>,
    by_host: FxHashMap<Name, Vec<[u8; 16]>>,
    /// The hosts under whose names another machine has only greeted, each with when one first and last did.
    greetings: FxHashMap<Name, [i64; 2]>,
}

/// In cluster time.
#[derive(Clone)]
struct Tenure {
    host: Name,
    from_ns: i64,
    until_ns: i64,
    /// As `from_ns`, or the host's first contact if that is later.
    claimed_ns: i64,
}

impl Tenure {
    fn recency(&self) -> impl Ord + use<> {
        (self.until_ns, self.claimed_ns, self.host)
    }
}

/// Beyond any translation that the span's own host made.
#[inline]
pub(crate) fn peer_of(span: &Side) -> Endpoint {
    span.real_peer.unwrap_or(span.peer)
}

fn octets(ip: IpAddr) -> [u8; 16] {
    Endpoint::new(ip, 0).octets
}

impl Addresses {
    /// Replaces all that was known of the host.
    pub fn know(&mut self, host: Name, since_ns: i64, addresses: &[(IpAddr, i64, i64)]) {
        let had = self.by_host.insert(host, addresses.iter().map(|&(ip, ..)| octets(ip)).collect());
        for address in had.into_iter().flatten() {
            self.tenures.get_mut(address).into_iter().for_each(|tenures| tenures.retain(|it| it.host != host));
        }
        for &(ip, from_ns, until_ns) in addresses {
            let tenures = self.tenures.get_or_default(octets(ip));
            tenures.push(Tenure { host, from_ns, until_ns, claimed_ns: from_ns.max(since_ns) });
            // A new process is told of hosts in any order.
            tenures.sort_unstable_by_key(|tenure| Reverse(tenure.recency()));
            tenures.truncate(TENURES_MAX);
            // A greeting takes the place of the host's other addresses, which the next batch brings back.
            let is_displaced = |&(other, _, lost_ns): &(IpAddr, i64, i64)| {
                lost_ns == from_ns && addresses.iter().any(|it| (it.0, it.1) == (other, until_ns))
            };
            let claimed_ns = from_ns.max(since_ns);
            if until_ns.saturating_sub(claimed_ns) < GLIMPSE_NS_MAX
                && (from_ns == i64::MIN || addresses.iter().any(is_displaced))
            {
                let [first_ns, last_ns] = self.greetings.entry(host).or_insert([claimed_ns; 2]);
                (*first_ns, *last_ns) = (claimed_ns.min(*first_ns), claimed_ns.max(*last_ns));
            }
        }
    }

    /// The hosts under whose names a machine greeted within this period, and had no batch to keep its addresses with.
    pub fn greeted_within(&self, from_ns: i64, until_ns: i64) -> impl Iterator<Item = Name> {
        self.greetings.iter().filter(move |(_, ns)| ns[0] <= until_ns && from_ns <= ns[1]).map(|(&host, _)| host)
    }

    pub fn has_greetings(&self) -> bool {
        !self.greetings.is_empty()
    }

    pub fn forget_greetings_before(&mut self, time_ns: i64) {
        self.greetings.retain(|_, [_, last_ns]| *last_ns >= time_ns);
    }

    /// Very seldom wrong.
    #[inline]
    pub fn may_be_known(&self, endpoint: Endpoint) -> bool {
        self.tenures.may_contain(endpoint.octets)
    }

    #[inline]
    pub fn is_known(&self, endpoint: Endpoint) -> bool {
        self.tenures.get(endpoint.octets).is_some()
    }

    /// Gives the address's latest host at depths 2 and 3.
    #[inline(always)]
    pub fn warm(&self, at: Endpoint, depth: Depth) -> Option<Name> {
        self.tenures.warm(at.octets, depth);
        if matches!(depth, 2 | 3) { Some(self.tenures.get(at.octets)?.first()?.host) } else { None }
    }

    /// The host that had the address all through a period. An address that several had belongs to none of them,
    /// unless only the last to get it is still heard: a dead agent cannot say that its host has lost the address.
    /// For the same reason it stays with the last when none is heard, unless that has stopped and another has not.
    pub fn owner(&self, at: Endpoint, from_ns: i64, until_ns: i64, is_heard: impl Fn(Name) -> bool) -> Option<Name> {
        let tenures = self.tenures.get(at.octets)?.iter();
        let overlapping = tenures.filter(|tenure| tenure.from_ns <= until_ns && from_ns <= tenure.until_ns);
        let tenure = only(overlapping.clone()).or_else(|| {
            let heard = overlapping.clone().filter(|tenure| is_heard(tenure.host));
            match heard.clone().next() {
                Some(_) => only(heard).filter(|heard| overlapping.clone().all(|other| other.from_ns <= heard.from_ns)),
                None => overlapping.clone().max_by_key(|tenure| tenure.recency()),
            }
        })?;
        (tenure.from_ns <= from_ns && until_ns <= tenure.until_ns).then_some(tenure.host)
    }

    /// Whether a few hosts other than this one had the address at that time, so that it is monitored whoever owns it.
    pub fn is_contested(&self, at: Endpoint, time_ns: i64, asker: Name, has_gone: impl Fn(Name) -> bool) -> bool {
        let mut holders = self.holders(at, time_ns).filter(|&host| !has_gone(host));
        (2..TENURES_MAX).contains(&holders.clone().count()) && holders.all(|host| host != asker)
    }

    /// The hosts that claim the address at that time, the latest first.
    pub fn holders(&self, at: Endpoint, time_ns: i64) -> impl Iterator<Item = Name> + Clone {
        let tenures = self.tenures.get(at.octets).into_iter().flatten();
        tenures.filter(move |tenure| (tenure.from_ns..=tenure.until_ns).contains(&time_ns)).map(|tenure| tenure.host)
    }

    /// Whether the host has never given the address up, by stopping or otherwise.
    pub fn is_claimed_by(&self, host: Name, at: Endpoint) -> bool {
        self.holders(at, i64::MAX).any(|holder| holder == host)
    }

    pub fn has_claim(&self, host: Name) -> bool {
        let mut addresses = self.by_host.get(&host).into_iter().flatten();
        addresses.any(|&octets| self.is_claimed_by(host, Endpoint { octets, port: 0 }))
    }

    /// Whether a host claimed the address within a period, and lost it at once.
    pub fn was_only_glimpsed(&self, at: Endpoint, from_ns: i64, until_ns: i64) -> bool {
        let is_glimpse = |it: &Tenure| {
            (from_ns..=until_ns).contains(&it.claimed_ns) && it.until_ns.saturating_sub(it.claimed_ns) < GLIMPSE_NS_MAX
        };
        self.tenures.get(at.octets).is_some_and(|tenures| tenures.iter().any(is_glimpse))
    }

    pub fn forget_before(&mut self, time_ns: i64) {
        let mut losers = FxHashSet::default();
        self.tenures.retain(|_, tenures| {
            losers.extend(tenures.iter().filter(|tenure| tenure.until_ns < time_ns).map(|tenure| tenure.host));
            tenures.retain(|tenure| tenure.until_ns >= time_ns);
            !tenures.is_empty()
        });
        let has = |host, address| self.tenures.get(address).is_some_and(|all| all.iter().any(|it| it.host == host));
        self.by_host.retain(|&host, had| !losers.contains(&host) || had.iter().any(|&address| has(host, address)));
    }
}

fn only<T>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|_| items.next().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_address_stays_with_its_last_host_while_that_is_silent() {
        let (mut addresses, at) = (Addresses::default(), Endpoint::new([192, 0, 2, 1].into(), 80));
        addresses.know("new".into(), 200, &[(at.ip(), i64::MIN, i64::MAX)]);
        addresses.know("old".into(), 100, &[(at.ip(), i64::MIN, i64::MAX)]);
        assert_eq!(addresses.owner(at, 300, 301, |_| false), Some("new".into()));
        assert_eq!(addresses.owner(at, 300, 301, |_| true), None);
        addresses.know("new".into(), 200, &[(at.ip(), i64::MIN, 1000)]);
        assert_eq!(addresses.owner(at, 300, 301, |_| false), Some("old".into()));
    }

    #[test]
    fn an_address_that_many_hosts_have_had_stays_with_the_running_ones_in_any_order() {
        let at = Endpoint::new([192, 0, 2, 1].into(), 80);
        // The earlier hosts stopped, or died and never gave the address up.
        for (have_died, place) in [(false, 0), (false, 12), (true, 0), (true, 12)] {
            let (mut addresses, mut hosts) = (Addresses::default(), Vec::from_iter(0..24));
            hosts.insert(place, 100);
            for since_ns in hosts {
                let until_ns = if have_died || since_ns == 100 { i64::MAX } else { since_ns + 1 };
                addresses.know(Name::new(&format!("h{since_ns}")), since_ns, &[(at.ip(), i64::MIN, until_ns)]);
            }
            assert_eq!(addresses.owner(at, 300, 301, |host| host.as_str() == "h100"), Some("h100".into()));
            addresses.know("rival".into(), 200, &[(at.ip(), i64::MIN, i64::MAX)]);
            assert!(have_died || addresses.is_contested(at, 300, "asker".into(), |_| false));
        }
    }
}
