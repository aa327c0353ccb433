//! Follows the watched namespace's interfaces and addresses as they come and go (see rtnetlink(7)).

use std::io::{self, Read};
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use anyhow::{Context, Result, bail, ensure};
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::Socket;

use super::filter::INTERFACES_MAX;
use super::netlink;
use crate::packet::Packet;

/// No interface has this index.
const ABSENT: u32 = 0;

pub(super) struct Interfaces {
    names: Vec<String>,
    /// One for each name. An interface that is made again gets a new one.
    pub indexes: Vec<u32>,
    addresses: Vec<IpAddr>,
    notices: Socket,
}

impl Interfaces {
    pub fn open(names: &[String]) -> Result<Self> {
        ensure!(names.len() <= INTERFACES_MAX, "at most {INTERFACES_MAX} interfaces can be named");
        let notices = subscribe().context("cannot follow the interfaces")?;
        let mut interfaces = Interfaces { names: names.to_vec(), indexes: Vec::new(), addresses: Vec::new(), notices };
        interfaces.look_up();
        if let Some(place) = interfaces.indexes.iter().position(|index| *index == ABSENT) {
            bail!("there is no interface {:?}", names[place]);
        }
        Ok(interfaces)
    }

    /// Whether any interface or address has changed since the last time. Notices that were lost show as an error.
    pub fn take_notices(&mut self) -> bool {
        let mut has_next = || match self.notices.read(&mut [0]) {
            Ok(_) => true,
            Err(cause) => cause.raw_os_error() == Some(libc::ENOBUFS),
        };
        std::iter::from_fn(|| has_next().then_some(())).count() > 0
    }

    /// Says how many of the names stand for a new interface.
    pub fn look_up(&mut self) -> u64 {
        let indexes = self.names.iter().map(|name| if_nametoindex(name.as_str()).unwrap_or(ABSENT)).collect();
        self.addresses = addresses_on(|name| self.names.iter().any(|named| named == name));
        let earlier = std::mem::replace(&mut self.indexes, indexes);
        self.indexes.iter().filter(|index| **index != ABSENT && !earlier.contains(index)).count() as u64
    }

    /// Their addresses, if any are named.
    pub fn scope(&self) -> Option<Vec<IpAddr>> {
        (!self.names.is_empty()).then(|| self.addresses.clone())
    }

    /// False for the host's own rejection of a segment that was to leave by another interface.
    pub fn cover(&self, packet: &Packet) -> bool {
        // The filter lets no other TCP through, and the ring may hold packets of an interface that has gone since.
        self.indexes.is_empty()
            || self.indexes.contains(&packet.interface)
            || packet.rejected_segment().is_none_or(|(segment, _)| self.addresses.contains(&segment.source.ip()))
    }
}

pub(super) fn addresses_on(is_wanted: impl Fn(&str) -> bool) -> Vec<IpAddr> {
    named_addresses().filter(|(_, name)| is_wanted(name)).map(|(address, _)| address).collect()
}

/// Each with its interface's index.
pub(super) fn indexed_addresses() -> Vec<(IpAddr, u32)> {
    named_addresses().filter_map(|(address, name)| Some((address, if_nametoindex(name.as_str()).ok()?))).collect()
}

fn named_addresses() -> impl Iterator<Item = (IpAddr, String)> {
    nix::ifaddrs::getifaddrs().into_iter().flatten().filter_map(|entry| {
        let address = entry.address?;
        let ipv4 = address.as_sockaddr_in().map(|ipv4| IpAddr::from(ipv4.ip()));
        Some((ipv4.or(address.as_sockaddr_in6().map(|ipv6| ipv6.ip().into()))?, entry.interface_name))
    })
}

fn subscribe() -> io::Result<Socket> {
    let socket = netlink::open(libc::NETLINK_ROUTE)?;
    let groups = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, groups as u32))?;
    Ok(socket)
}
