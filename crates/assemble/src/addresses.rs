//! Which monitored host had an address at which time.

use std::net::IpAddr;

use reqpath_records::{Endpoint, Name};
use rustc_hash::{FxHashMap, FxHashSet};

/// Past this many hosts, an address such as a container bridge's says nothing about who is behind it.
const TENURES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Addresses {
    tenures: FxHashMap<[u8; 16], Vec<Tenure>>,
    /// Of the same addresses. Every other stub asks, and this is small enough to stay in the cache.
    digests: FxHashSet<u32>,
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

fn digest(octets: [u8; 16]) -> u32 {
    octets.as_chunks().0.iter().fold(0, |digest, &word| digest.rotate_left(9) ^ u32::from_le_bytes(word))
}

impl Addresses {
    pub fn gain(&mut self, host: Name, ip: IpAddr, from_ns: i64) {
        self.digests.insert(digest(octets(ip)));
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

    /// Exact for IPv4, and very seldom wrong for IPv6.
    #[inline]
    pub fn may_be_known(&self, endpoint: Endpoint) -> bool {
        self.digests.contains(&digest(endpoint.octets))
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
        self.digests = self.tenures.keys().copied().map(digest).collect();
    }
}
