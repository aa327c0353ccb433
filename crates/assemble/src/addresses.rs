//! Which monitored host had an address at which time.

use std::net::IpAddr;

use reqpath_records::{Endpoint, Name};
use rustc_hash::FxHashMap;

/// Past this many hosts, an address such as a container bridge's says nothing about who is behind it.
const TENURES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Addresses {
    tenures: FxHashMap<[u8; 16], Vec<Tenure>>,
}

/// In cluster time.
struct Tenure {
    host: Name,
    from_ns: i64,
    until_ns: i64,
}

fn octets(ip: IpAddr) -> [u8; 16] {
    Endpoint::new(ip, 0).octets
}

impl Addresses {
    pub fn gain(&mut self, host: Name, ip: IpAddr, from_ns: i64) {
        let tenures = self.tenures.entry(octets(ip)).or_default();
        if tenures.len() == TENURES_MAX {
            tenures.remove(0);
        }
        tenures.push(Tenure { host, from_ns, until_ns: i64::MAX });
    }

    pub fn lose(&mut self, host: Name, ip: IpAddr, until_ns: i64) {
        let tenures = self.tenures.get_mut(&octets(ip)).into_iter().flatten();
        for tenure in tenures.filter(|tenure| tenure.host == host && tenure.until_ns == i64::MAX) {
            tenure.until_ns = until_ns;
        }
    }

    pub fn is_known(&self, endpoint: Endpoint) -> bool {
        self.tenures.contains_key(&endpoint.octets)
    }

    /// The host that had the address all through a period. An address that several had belongs to none of them.
    pub fn owner(&self, endpoint: Endpoint, from_ns: i64, until_ns: i64) -> Option<Name> {
        let tenures = self.tenures.get(&endpoint.octets)?.iter();
        let mut overlapping = tenures.filter(|tenure| tenure.from_ns <= until_ns && from_ns <= tenure.until_ns);
        let only = overlapping.next().filter(|_| overlapping.next().is_none())?;
        (only.from_ns <= from_ns && until_ns <= only.until_ns).then_some(only.host)
    }

    pub fn forget_before(&mut self, time_ns: i64) {
        self.tenures.retain(|_, tenures| {
            tenures.retain(|tenure| tenure.until_ns >= time_ns);
            !tenures.is_empty()
        });
    }
}
