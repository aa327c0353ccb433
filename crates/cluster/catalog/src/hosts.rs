//! What every node must know of each host whose agent has made contact. It changes only when the host does.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;

use reqpath_records::status::Ledger;
use reqpath_records::{BATCH_ADDRESSES_MAX, KnownHost, Name, SECOND_NS, StreamId, StreamReport};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Account;

/// An address that a host has lost is remembered for this long, and older batches tell nothing of addresses.
const HISTORY_NS: i64 = 600 * SECOND_NS;
/// An agent that said that it was stopping is expected back for this long. Then its host counts as having none.
const RETURN_NS: i64 = 3600 * SECOND_NS;
/// A host with more changes than this has the rest taken from its later batches.
const CHANGES_MAX: usize = 512;
/// Machines that run under one name each list only their own addresses, so those come and go with every batch. One that
/// has been lost so often in this time is such a *shared* one.
const FLICKERS_MIN: usize = 3;
const FLICKERS_WITHIN_NS: i64 = 5 * SECOND_NS;
/// It is news again after the first of these, and is lost only if no batch has listed it for the second.
const SHARED_RENEWED_NS: i64 = 30 * SECOND_NS;
const SHARED_KEPT_NS: i64 = 150 * SECOND_NS;
/// How far agents can move cluster time past the end of an outage, which bounds the harm that a wrong one does.
const HIDDEN_NS_MAX: i64 = 24 * 3600 * SECOND_NS;
const CHANGED_MAX: usize = 1024;

/// The map's order differs between nodes, so nothing that is applied may depend on it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Hosts {
    by_name: FxHashMap<Name, Host>,
    /// Counts changes of address.
    changes: u64,
    /// The hosts of the latest changes, which spare their readers a look through the fleet.
    #[serde(skip)]
    changed: VecDeque<Name>,
    /// The end of the last outage that no monotonic clock measured.
    pub(crate) resumed_ns: i64,
    /// The last time before such an outage or a restore. Hosts that came after it may have been forgotten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) broke_off_ns: Option<i64>,
    /// The intake of the hosts that the first release had forgotten.
    pub(crate) forgotten: Ledger,
}

/// Times are cluster time.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Host {
    since_ns: i64,
    /// When the cluster first heard of it, which may be long after that. Zero if an earlier release did.
    #[serde(default)]
    pub contact_ns: i64,
    /// In order, each with when the host got it and lost it.
    addresses: Vec<(IpAddr, i64, i64)>,
    /// Each with when it was last renewed.
    #[serde(default)]
    shared: BTreeMap<IpAddr, i64>,
    stopped_ns: Option<i64>,
    change: u64,
    /// The last reports of its streams that have ended or fallen quiet, which no agent would send again if its host
    /// states were lost.
    pub ended: Account,
    pub(crate) expired: u64,
    /// It may still go by a time from before that outage.
    pub(crate) is_doubted: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HostNews {
    Addresses { time_ns: i64, gained: Vec<IpAddr>, lost: Vec<IpAddr>, is_stopping: bool },
    Ended(StreamId, StreamReport),
}

impl Host {
    /// Retiring a host takes all its addresses.
    fn gone_ns(&self) -> Option<i64> {
        let retired_ns = self.addresses.iter().map(|tenure| tenure.2).max().filter(|&until_ns| until_ns < i64::MAX);
        self.stopped_ns.or(retired_ns.filter(|_| self.ended.retired))
    }

    fn addresses_at(&self, time_ns: i64) -> impl Iterator<Item = IpAddr> {
        self.addresses.iter().filter(move |it| (it.1..it.2).contains(&time_ns)).map(|&(address, ..)| address)
    }

    /// Those that only some of the machines under its name list, each with a recent time at which one did.
    pub fn shared_addresses(&self) -> impl Iterator<Item = (IpAddr, i64)> {
        self.shared.iter().map(|(&address, &renewed_ns)| (address, renewed_ns))
    }

    /// How long before then a shared address was renewed.
    fn shared_age_ns(&self, address: IpAddr, time_ns: i64) -> Option<i64> {
        self.shared.get(&address).map(|&renewed_ns| time_ns.saturating_sub(renewed_ns))
    }

    fn can_lose(&self, address: IpAddr, time_ns: i64) -> bool {
        self.shared_age_ns(address, time_ns).is_none_or(|age_ns| age_ns > SHARED_KEPT_NS)
    }

    /// For an address that it has just gained. One that turns out to be shared was never lost.
    fn renew_if_shared(&mut self, address: IpAddr, time_ns: i64) {
        let first =
            self.addresses.partition_point(|it| (it.0, it.2) < (address, time_ns.saturating_sub(FLICKERS_WITHIN_NS)));
        let present = self.addresses.partition_point(|it| (it.0, it.2) < (address, i64::MAX));
        let is_then = |it: &(IpAddr, i64, i64)| it.0 == address && it.1 <= time_ns.saturating_add(FLICKERS_WITHIN_NS);
        if present - first >= FLICKERS_MIN && self.addresses.get(present).is_some_and(is_then) {
            self.addresses[present].1 = self.addresses[first].1;
            self.addresses.drain(first..present);
            self.shared.entry(address).or_insert(time_ns);
        }
        self.shared.entry(address).and_modify(|renewed_ns| *renewed_ns = time_ns.max(*renewed_ns));
    }

    fn change_addresses(&mut self, time_ns: i64, gained: Vec<IpAddr>, mut lost: Vec<IpAddr>, now_ns: i64) {
        lost.retain(|&address| self.can_lose(address, time_ns));
        self.shared.retain(|address, _| lost.binary_search(address).is_err());
        // Calls that were under way at its first contact were to this host too.
        let from_ns = if self.change == 0 { i64::MIN } else { time_ns };
        self.addresses.retain(|&(_, _, until_ns)| until_ns > now_ns - HISTORY_NS);
        let held = self.addresses.iter_mut().filter(|it| (it.1..it.2).contains(&time_ns));
        held.filter(|it| lost.binary_search(&it.0).is_ok()).for_each(|it| it.2 = time_ns);
        for address in gained {
            // The same news may come from two nodes, and a backlog's comes after the news of the agent's start.
            let later = self.addresses.partition_point(|it| (it.0, it.2) <= (address, time_ns));
            let has_room = self.addresses.len() < 2 * BATCH_ADDRESSES_MAX;
            match self.addresses.get_mut(later).filter(|it| it.0 == address) {
                Some(tenure) => tenure.1 = tenure.1.min(from_ns),
                None if has_room => self.addresses.insert(later, (address, from_ns, i64::MAX)),
                None => {}
            }
            self.renew_if_shared(address, time_ns);
        }
    }
}

impl Hosts {
    pub fn get(&self, name: Name) -> Option<&Host> {
        self.by_name.get(&name)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Name, &Host)> {
        self.by_name.iter().map(|(&name, host)| (name, host))
    }

    /// Those of all hosts with agents.
    pub fn addresses_at(&self, time_ns: i64) -> impl Iterator<Item = IpAddr> {
        self.by_name.values().flat_map(move |host| host.addresses_at(time_ns))
    }

    /// What is new in a batch of that time. `addresses` must be in order.
    pub fn news(
        &self,
        name: Name,
        time_ns: i64,
        addresses: &[IpAddr],
        is_stopping: bool,
        now_ns: i64,
    ) -> Option<HostNews> {
        let host = self.get(name).filter(|host| host.change > 0);
        let has_returned = host.is_none_or(|host| host.stopped_ns.is_some_and(|stopped_ns| stopped_ns < time_ns));
        let known = host.into_iter().flat_map(|host| host.addresses_at(time_ns));
        let is_usual = !is_stopping && !has_returned;
        let is_same = host.is_none_or(|host| host.shared.is_empty()) && known.eq(addresses.iter().copied());
        if is_usual && (time_ns < now_ns - HISTORY_NS || is_same) {
            return None;
        }
        let known = Vec::from_iter(host.into_iter().flat_map(|host| host.addresses_at(time_ns)));
        let is_gained = |&address: &IpAddr| {
            let age_ns = host.and_then(|host| host.shared_age_ns(address, time_ns));
            known.binary_search(&address).is_err() || age_ns > Some(SHARED_RENEWED_NS)
        };
        // An agent's last batch may be an empty one.
        let is_lost = |&address: &IpAddr| {
            !is_stopping
                && addresses.binary_search(&address).is_err()
                && host.is_some_and(|it| it.can_lose(address, time_ns))
        };
        let gained = Vec::from_iter(addresses.iter().copied().filter(is_gained).take(CHANGES_MAX));
        let lost = Vec::from_iter(known.iter().copied().filter(is_lost).take(CHANGES_MAX));
        let is_news = !is_usual || !gained.is_empty() || !lost.is_empty();
        is_news.then_some(HostNews::Addresses { time_ns, gained, lost, is_stopping })
    }

    /// Those whose addresses have changed since `seen` was last passed to this. The first call gives all, also the
    /// hosts of the first release, which kept no addresses.
    pub fn changed_since(&self, seen: &mut Option<u64>) -> Vec<KnownHost> {
        let seen = seen.replace(self.changes);
        let known = |(name, host): (Name, &Host)| {
            let end_ns = host.stopped_ns.map_or(i64::MAX, |stopped_ns| stopped_ns + RETURN_NS);
            let addresses =
                host.addresses.iter().map(|&(address, from_ns, until_ns)| (address, from_ns, until_ns.min(end_ns)));
            KnownHost { name, since_ns: host.since_ns, gone_ns: host.gone_ns(), addresses: addresses.collect() }
        };
        let latest = (0..=self.changes).rev().zip(self.changed.iter().rev()).take_while(|it| Some(it.0) > seen);
        let by_its_last = |(change, &name)| Some((name, self.get(name).filter(|host| host.change == change)?));
        match seen {
            Some(seen) if seen + self.changed.len() as u64 >= self.changes => {
                latest.filter_map(by_its_last).map(known).collect()
            }
            _ => self.iter().filter(|(_, it)| Some(it.change) > seen).map(known).collect(),
        }
    }

    fn note_change(&mut self, name: Name) {
        self.changes += 1;
        self.add(name).change = self.changes;
        self.changed.drain(..self.changed.len().saturating_sub(CHANGED_MAX - 1));
        self.changed.push_back(name);
    }

    /// From when a host may have shipped spans before its host state first heard of it, if anything tells.
    pub fn unknown_since_ns(&self, name: Name, first_heard_ns: i64) -> Option<i64> {
        let known_earlier = self.get(name).filter(|host| (1..first_heard_ns).contains(&host.contact_ns));
        known_earlier.map(|host| host.since_ns).or(self.broke_off_ns)
    }

    pub fn doubted(&self) -> Vec<Name> {
        self.iter().filter(|(_, host)| host.is_doubted).map(|(name, _)| name).collect()
    }

    /// Whether the host may be believed that cluster time has come this far.
    pub fn may_vouch(&self, name: Name, time_ns: i64) -> bool {
        self.get(name).is_some_and(|host| host.is_doubted) && time_ns < self.resumed_ns + HIDDEN_NS_MAX
    }

    pub(crate) fn get_mut(&mut self, name: Name) -> Option<&mut Host> {
        self.by_name.get_mut(&name)
    }

    pub(crate) fn add(&mut self, name: Name) -> &mut Host {
        self.by_name.entry(name).or_default()
    }

    pub(crate) fn hear(&mut self, name: Name, news: HostNews, now_ns: i64) {
        let host = self.by_name.entry(name).or_default();
        match news {
            HostNews::Ended(stream, report) => _ = host.ended.hear(stream, report, now_ns),
            HostNews::Addresses { time_ns, gained, lost, is_stopping } => {
                if host.change == 0 {
                    (host.since_ns, host.contact_ns) = (time_ns, now_ns);
                }
                host.change_addresses(time_ns, gained, lost, now_ns);
                host.stopped_ns = if is_stopping { Some(time_ns) } else { host.stopped_ns.filter(|&it| it >= time_ns) };
                self.note_change(name);
            }
        }
    }

    /// Returns whether the host is known.
    pub(crate) fn retire(&mut self, name: Name, now_ns: i64) -> bool {
        let Some(host) = self.by_name.get_mut(&name) else { return false };
        host.addresses.iter_mut().for_each(|tenure| tenure.2 = tenure.2.min(now_ns));
        host.shared.clear();
        host.ended.retire();
        self.note_change(name);
        true
    }

    pub(crate) fn forget(&mut self, name: Name) {
        self.by_name.remove(&name);
    }

    pub(crate) fn doubt_all(&mut self, resumed_ns: i64) {
        self.resumed_ns = resumed_ns;
        self.by_name.values_mut().for_each(|host| host.is_doubted = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_changed_host_is_given_once_however_long_ago_its_reader_asked() {
        let (mut hosts, mut seen) = (Hosts::default(), None);
        for changes in [5, 0, 1, CHANGED_MAX, CHANGED_MAX + 1, 7] {
            for number in 0..changes {
                let news = HostNews::Addresses { time_ns: 0, gained: Vec::new(), lost: Vec::new(), is_stopping: false };
                hosts.hear(Name::new(&format!("h{}", (changes - 1 - number) / 2)), news, 0);
            }
            assert_eq!(hosts.changed_since(&mut seen).len(), changes.div_ceil(2));
        }
    }
}
