//! Runs the probes beside a capture: feeds their events to the tracker, and tells them what to watch.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use reqpath_probe::{Error, Event, Events, Lost, Network, Probes};
use reqpath_records::{Endpoint, Instance, Loss, Name};

use super::clock::SteadyClock;
use super::owners::{HostOwners, Networks};
use super::runtimes::Runtimes;
use super::tls::TlsReading;
use super::unix_streams::UnixStreams;
use super::{Scope, evidence};
use crate::connection::Connection;
use crate::identity::Speech;
use crate::tracker::Tracker;

pub(super) struct Probing {
    probes: Arc<Mutex<Probes>>,
    runtimes: Runtimes,
    pub tls: TlsReading,
    events: Events,
    /// Unix sockets count as loopback, and so are left out if only other interfaces are named.
    with_loopback: bool,
    networks: Networks,
    /// Events have been lost since this time, if at all.
    counted_ns: Option<i64>,
}

impl Probing {
    pub fn start(owners: &HostOwners, scope: &Scope) -> Result<Probing, Error> {
        let (probes, events, newcomers) = Probes::load()?;
        let (probes, failed) = (Arc::new(Mutex::new(probes)), |cause: std::io::Error| Error::Failed(cause.to_string()));
        let runtimes = Runtimes::start(probes.clone()).map_err(failed)?;
        owners.watch_newcomers(newcomers, runtimes.orders.clone()).map_err(failed)?;
        let tls = TlsReading::start(probes.clone(), owners.namer(), owners.muted.clone(), !scope.without_tls_probes)
            .map_err(failed)?;
        let with_loopback = scope.interfaces.is_empty() || scope.interfaces.iter().any(|name| name == "lo");
        let mut probing =
            Probing { probes, runtimes, tls, events, with_loopback, networks: Networks::new(), counted_ns: None };
        probing.list_networks(owners);
        Ok(probing)
    }

    /// Follows the containers that have come and gone. A new one may have served requests already.
    pub fn watch(&mut self, tracker: &mut Tracker<HostOwners>, clock: SteadyClock) {
        for network in self.list_networks(&tracker.identity) {
            for address in tracker.identity.addresses_in(network) {
                tracker.observer.get_or_insert_default().watched_since_ns.insert(address, clock.now_ns());
            }
        }
    }

    /// Watches just the namespaces that the agent speaks for, and gives the new ones.
    fn list_networks(&mut self, owners: &HostOwners) -> Vec<u32> {
        let earlier = std::mem::replace(&mut self.networks, owners.networks());
        if earlier == self.networks {
            return Vec::new();
        }
        let network = |is_container| Network {
            hides_loopback: is_container && self.with_loopback,
            with_unix_sockets: self.with_loopback,
        };
        let watched = self.networks.iter().map(|(inode, address)| (*inode, network(address.is_some())));
        if let Err(cause) = self.probes.lock().watch(&BTreeMap::from_iter(watched)) {
            tracing::warn!("some containers are known from packets alone, as probing them {cause}");
        }
        self.networks.keys().copied().filter(|inode| !earlier.contains_key(inode)).collect()
    }

    /// Has each relay's runtime followed, and says what its instance's parents rest on.
    pub fn follow_relays(&self, tracker: &Tracker<HostOwners>) -> HashMap<Instance, Name> {
        let mut parents = HashMap::default();
        let relays = tracker.observer.iter().flat_map(|observer| observer.relays());
        for relay in relays.filter(|relay| !tracker.identity.muted.contains(relay.instance.service())) {
            match (relay.rule, self.runtimes.follow(&relay)) {
                (Some(rule), _) => _ = parents.insert(relay.instance, rule.word().into()),
                (None, Some(why)) => {
                    _ = parents.entry(relay.instance).or_insert(evidence::state(&format!("timing, as {why}")))
                }
                (None, None) => {}
            }
        }
        parents
    }

    /// Call it before each block of packets, so that their events are known.
    pub fn read(&mut self, tracker: &mut Tracker<HostOwners>, clock: SteadyClock) {
        let observer = tracker.observer.get_or_insert_default();
        self.tls.update(&mut observer.plaintexts);
        if observer.is_full() {
            return;
        }
        self.events.drain(|event, payload| {
            let mut event = Event { time_ns: clock.at_boot_ns(event.time_ns), ..*event };
            // All containers' loopbacks have the same addresses, so each container's own stands in for those.
            if event.is_hidden
                && !event.is_unix
                && let Some(&Some(own)) = self.networks.get(&event.network)
            {
                event.addresses = [Endpoint::new(own, 0).octets; 2];
            }
            observer.handle(&event, payload);
            !observer.is_full()
        });
    }

    /// For a connection that has no packets. One on a container's loopback is out of view.
    pub fn look_at(&self, connection: &Connection, streams: &mut UnixStreams) -> Option<Speech> {
        streams.look(connection.pair().client, &connection.open_sockets(), &self.probes.lock())
    }

    /// A lost event may have held a call on a socket that has no packets. Returns whether any was lost.
    pub fn count_lost(&mut self, tracker: &mut Tracker<HostOwners>, now_ns: i64) -> Result<bool, Error> {
        let [lost, cut] = [self.events.take_lost(Lost::Event)?, self.events.take_lost(Lost::Bytes)?];
        let cut = cut + std::mem::take(&mut tracker.observer.get_or_insert_default().plaintexts.cut_texts);
        let from_ns = self.counted_ns.replace(now_ns).unwrap_or(now_ns);
        tracker.cutter.count("lost_probe_events", lost);
        tracker.cutter.count("cut_probe_events", cut);
        if lost + cut > 0 {
            tracker.cutter.declare(Loss::of_host(from_ns, now_ns));
        }
        if lost > 0 {
            tracker.note_lost_events(from_ns..now_ns);
        }
        Ok(lost > 0)
    }
}
