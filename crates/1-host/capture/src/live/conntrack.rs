//! Asks the kernel's connection tracking how this host has translated a connection.
//!
//! A host's own packets are captured after their translation, so one that has changed both of a connection's ends
//! leaves nothing to find its socket by. Probes know the socket by its sequence numbers, and need none of this.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::IpAddr;

use reqpath_records::Endpoint;

use super::netlink::{self, HEADER_BYTES};

/// From linux/netfilter/nfnetlink_conntrack.h.
const ENTRY: u16 = 0x100;
const GET_ENTRY: u16 = 0x101;
const DIRECTIONS: [u16; 2] = [1, 2];
const ADDRESSES: u16 = 1;
const TRANSPORT: u16 = 2;
const IPV4_ADDRESSES: [u16; 2] = [1, 2];
const IPV6_ADDRESSES: [u16; 2] = [3, 4];
const PROTOCOL: u16 = 1;
const PORTS: [u16; 2] = [2, 3];
const NESTED: u16 = 0x8000;
/// A `struct nfgenmsg` comes first.
const ANSWER_ATTRIBUTES: usize = HEADER_BYTES + 4;

/// A source and a destination.
type Direction = [Endpoint; 2];

/// What the packets that answer these bear on the other side of the translation. It needs `CAP_NET_ADMIN`.
pub(super) fn look_up(known: Direction) -> Option<Direction> {
    let octets = |end: Endpoint| end.octets[if end.ip().is_ipv4() { 12 } else { 0 }..].to_vec();
    let (family, kinds) =
        if known[0].ip().is_ipv4() { (libc::AF_INET, IPV4_ADDRESSES) } else { (libc::AF_INET6, IPV6_ADDRESSES) };
    let addresses = [0, 1].map(|end| netlink::attribute(kinds[end], &octets(known[end]))).concat();
    let ports = [0, 1].map(|end| netlink::attribute(PORTS[end], &known[end].port.to_be_bytes())).concat();
    let transport = [netlink::attribute(PROTOCOL, &[libc::IPPROTO_TCP as u8]), ports].concat();
    let tuple =
        [netlink::attribute(NESTED | ADDRESSES, &addresses), netlink::attribute(NESTED | TRANSPORT, &transport)];
    let tuple = netlink::attribute(NESTED | DIRECTIONS[0], &tuple.concat());
    let (request, mut found) = (netlink::request(GET_ENTRY, 0, &[&[family as u8, 0, 0, 0], &tuple]), None);
    netlink::dump(&netlink::open(libc::NETLINK_NETFILTER).ok()?, &request, |answer| {
        if netlink::is_of_kind(answer, ENTRY) {
            found = DIRECTIONS.iter().filter_map(|kind| direction_in(answer, *kind)).find(|other| *other != known);
        }
    });
    found
}

fn direction_in(answer: &[u8], kind: u16) -> Option<Direction> {
    let tuple = netlink::value(answer.get(ANSWER_ATTRIBUTES..)?, kind)?;
    let (addresses, transport) = (netlink::value(tuple, ADDRESSES)?, netlink::value(tuple, TRANSPORT)?);
    let end = |end: usize| {
        let address = match netlink::value(addresses, IPV4_ADDRESSES[end]) {
            Some(octets) => IpAddr::from(*octets.first_chunk::<4>()?),
            None => IpAddr::from(*netlink::value(addresses, IPV6_ADDRESSES[end])?.first_chunk::<16>()?),
        };
        Some(Endpoint::new(address, u16::from_be_bytes(*netlink::value(transport, PORTS[end])?.first_chunk()?)))
    };
    Some([end(0)?, end(1)?])
}

/// The same without that capability, where the kernel has this file. It walks the whole table.
pub(super) fn search(known: Direction) -> Option<Direction> {
    let lines = BufReader::new(File::open("/proc/thread-self/net/nf_conntrack").ok()?).lines();
    let ports = format!("sport={} dport={} ", known[0].port, known[1].port);
    lines.map_while(Result::ok).filter(|line| line.contains(&ports)).find_map(|line| other_direction(&line, known))
}

fn other_direction(line: &str, known: Direction) -> Option<Direction> {
    let mut words = line.split_whitespace().skip_while(|word| *word != "tcp");
    let mut direction = || {
        let [source, destination, from, to] =
            ["src=", "dst=", "sport=", "dport="].map(|key| words.find_map(|word| word.strip_prefix(key)));
        let end = |address: &str, port: &str| Some(Endpoint::new(address.parse().ok()?, port.parse().ok()?));
        Some([end(source?, from?)?, end(destination?, to?)?])
    };
    let directions = [direction()?, direction()?];
    directions.iter().position(|direction| *direction == known).map(|index| directions[1 - index])
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINE: &str = "ipv4     2 tcp      6 431999 ESTABLISHED src=198.18.0.1 dst=10.96.0.9 sport=40000 dport=80 \
                        src=10.244.0.5 dst=10.244.0.1 sport=8080 dport=1234 [ASSURED] mark=0 zone=0 use=2";

    #[test]
    fn either_direction_of_an_entry_gives_the_other() {
        let [there, back] = [["198.18.0.1:40000", "10.96.0.9:80"], ["10.244.0.5:8080", "10.244.0.1:1234"]]
            .map(|direction| direction.map(|end| end.parse().unwrap()));
        assert_eq!([there, back].map(|known| other_direction(LINE, known)), [Some(back), Some(there)]);
        assert_eq!(other_direction(LINE, [there[0], back[0]]), None);
        assert_eq!(other_direction(&LINE.replace("tcp", "udp"), there), None);
        let cut = LINE.find("dport=1234").unwrap();
        assert!((0..cut).all(|end| other_direction(&LINE[..end], there).is_none()));
    }
}
