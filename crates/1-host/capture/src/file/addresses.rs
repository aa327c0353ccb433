//! A file shows no processes, so each address stands for an instance, named after the ports that it listens on.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use reqpath_records::{Endpoint, Instance, Kind, Name};

use crate::Options;
use crate::identity::{Actor, End, Identity, Owners, Pair};
use crate::rules::Subject;

/// Clients past this number share one instance, and so do servers past twice this number.
const ADDRESSES_MAX: usize = 4096;
const PORTS_MAX: usize = 64;
const PORTS_IN_NAME_MAX: usize = 4;

pub(super) struct Addresses {
    options: Options,
    local: Vec<IpAddr>,
    /// Each address's listening ports, in order.
    ports: BTreeMap<IpAddr, Vec<u16>>,
    instances: HashMap<IpAddr, Instance>,
    other: Instance,
}

impl Addresses {
    pub fn new(options: &Options, local: &[IpAddr]) -> Self {
        let other = Instance::new(options.host, "other".into(), "other".into());
        let local = local.iter().map(IpAddr::to_canonical).collect();
        Addresses { options: options.clone(), local, ports: BTreeMap::new(), instances: HashMap::new(), other }
    }

    /// For the first reading, which needs no names.
    pub fn surveyor(&self) -> Self {
        Addresses::new(&self.options, &self.local)
    }

    pub fn note(&mut self, endpoint: Endpoint, listens: bool) {
        let room = if listens { 2 * ADDRESSES_MAX } else { ADDRESSES_MAX };
        if self.ports.len() < room || self.ports.contains_key(&endpoint.ip()) {
            let ports = self.ports.entry(endpoint.ip()).or_default();
            if let (true, Err(index)) = (listens && ports.len() < PORTS_MAX, ports.binary_search(&endpoint.port)) {
                ports.insert(index, endpoint.port);
            }
        }
    }

    pub fn listed(&self) -> Vec<IpAddr> {
        self.ports.keys().copied().collect()
    }

    fn instance(&mut self, address: IpAddr) -> Option<Instance> {
        if !self.local.is_empty() && !self.local.contains(&address) {
            return None;
        }
        let Some(ports) = self.ports.get(&address) else { return Some(self.other) };
        Some(*self.instances.entry(address).or_insert_with(|| {
            let subject = Subject { addresses: &[address], listening_ports: ports, ..Subject::default() };
            let service = self.options.rules.service(&subject).unwrap_or_else(|| default_name(address, ports));
            Instance::new(self.options.host, service, Name::new(&address.to_string()))
        }))
    }
}

/// Such as `10.0.0.5:80,443`, or the bare address of a mere client.
fn default_name(address: IpAddr, ports: &[u16]) -> Name {
    let Some((first, others)) = ports.split_first() else { return Name::new(&address.to_string()) };
    let others: String = others.iter().take(PORTS_IN_NAME_MAX - 1).map(|port| format!(",{port}")).collect();
    Name::new(&format!("{}{others}", Endpoint::new(address, *first)))
}

impl Identity for Addresses {
    fn owners(&mut self, client: End, server: End, opened: bool) -> Owners {
        Owners {
            client: self.instance(client.pair.client.ip()),
            server: self.instance(server.pair.server.ip()).filter(|_| opened),
            ..Owners::default()
        }
    }

    fn datagram_owners(&mut self, Pair { client, server, .. }: Pair, _: Option<Actor>) -> Owners {
        Owners { client: self.instance(client.ip()), server: self.instance(server.ip()), ..Owners::default() }
    }

    fn role(&mut self, [own, _]: [Endpoint; 2]) -> Option<Kind> {
        self.ports.get(&own.ip())?.contains(&own.port).then_some(Kind::Server)
    }
}
