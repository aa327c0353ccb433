//! The few things that are read from `/proc` often enough to be worth reading directly.

use std::fs;
use std::net::{IpAddr, Ipv6Addr};
use std::path::Path;

/// The number in a link such as `socket:[1234]`.
fn inode_in(link: &Path, kind: &str) -> Option<u64> {
    fs::read_link(link).ok()?.to_str()?.strip_prefix(kind)?.strip_prefix(":[")?.strip_suffix(']')?.parse().ok()
}

pub(super) fn pids() -> impl Iterator<Item = i32> {
    fs::read_dir("/proc").into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

/// Of a process id, or of `thread-self`.
pub(super) fn network_of(process: impl std::fmt::Display) -> Option<u64> {
    inode_in(Path::new(&format!("/proc/{process}/ns/net")), "net")
}

pub(super) fn socket_inodes(pid: i32) -> impl Iterator<Item = u64> {
    fs::read_dir(format!("/proc/{pid}/fd"))
        .into_iter()
        .flatten()
        .filter_map(|entry| inode_in(&entry.ok()?.path(), "socket"))
}

pub(super) fn short_name(pid: i32) -> String {
    fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default().trim_end().to_owned()
}

/// The addresses of a process's network namespace, loopback aside.
pub(super) fn addresses_of(pid: i32) -> Vec<IpAddr> {
    let read = |name| fs::read_to_string(format!("/proc/{pid}/net/{name}")).unwrap_or_default();
    let (routes, ipv6) = (read("fib_trie"), read("if_inet6"));
    let pairs = routes.lines().zip(routes.lines().skip(1));
    let ipv4 = pairs
        .filter(|(_, kind)| kind.ends_with("/32 host LOCAL"))
        .filter_map(|(line, _)| line.rsplit(' ').next()?.parse().ok());
    let ipv6 =
        ipv6.lines().filter_map(|line| Some(Ipv6Addr::from(u128::from_str_radix(line.get(..32)?, 16).ok()?).into()));
    let mut addresses: Vec<IpAddr> = ipv4.chain(ipv6).filter(|address: &IpAddr| !address.is_loopback()).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}
