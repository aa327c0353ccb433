//! Finds the attempts to connect whose SYNs wait in the kernel for a machine on the same subnet, or a gateway, to answer
//! for its address. No packet shows those until the kernel gives up, up to 3 s later.

use std::io;
use std::net::IpAddr;

use foldhash::{HashMap, HashSet};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use socket2::Socket;

use super::clock::{SteadyClock, thread_time, tick_ns};
use super::holders::{Budget, RESERVE};
use super::netlink::{self, HEADER_BYTES};
use super::ring::word;
use super::sockets::Sockets;
use crate::unsent::Attempt;

/// After this long Linux repeats a first SYN, so that timer tells an attempt's age.
const FIRST_TIMER_NS: i64 = SECOND_NS;
/// While a neighbour is silent. An attempt that begins after the last look is dated at the kernel's message.
pub(super) const LOOKS_APART_NS: i64 = 40 * MILLISECOND_NS;
/// Offsets into an answer: a header, `struct ndmsg` or `struct rtmsg`, and then the attributes.
const ANSWER_INTERFACE: usize = HEADER_BYTES + 4;
const ANSWER_STATE: usize = HEADER_BYTES + 8;
const ANSWER_ATTRIBUTES: usize = HEADER_BYTES + 12;
const RTA_VIA: u16 = 18;

pub(super) struct Neighbours {
    table: Socket,
    sockets: Sockets,
    budget: Budget,
    /// Of the last look, if that found a silent neighbour.
    pub silent_ns: Option<i64>,
}

impl Neighbours {
    pub fn open() -> io::Result<Self> {
        let (table, sockets) = (netlink::open(libc::NETLINK_ROUTE)?, Sockets::open()?);
        Ok(Neighbours { table, sockets, budget: Budget::default(), silent_ns: None })
    }

    /// Whether a look between two reports is worth its cost.
    pub fn is_due(&mut self, now_ns: i64) -> bool {
        self.silent_ns.is_some_and(|silent_ns| now_ns - silent_ns > LOOKS_APART_NS)
            && self.budget.share_left() > RESERVE
    }

    /// On these interfaces, or on all if there are none. Each comes with the neighbour that it waits for.
    pub fn waiting_attempts(&mut self, interfaces: &[u32], clock: SteadyClock) -> Vec<(Attempt, IpAddr)> {
        if self.budget.share_left() <= 0.0 {
            return Vec::new();
        }
        let (started, mut attempts) = (thread_time(), Vec::new());
        let silent = self.unresolved(interfaces);
        self.silent_ns = (!silent.is_empty()).then(|| clock.now_ns());
        if !silent.is_empty() {
            // A start that is too early would lie outside the request that made the attempt.
            let slack_ns = tick_ns() + MILLISECOND_NS;
            let mut next_hops = HashMap::default();
            self.sockets.first_attempts(|socket, timer_ms| {
                let server = socket.remote.ip();
                let gateway = || (!silent.contains(&server)).then(|| self.gateway(server)).flatten();
                let next_hop = next_hops.entry(server).or_insert_with(|| gateway().unwrap_or(server));
                let age_ns = FIRST_TIMER_NS - i64::from(timer_ms) * MILLISECOND_NS - slack_ns;
                if silent.contains(next_hop) && age_ns > 0 {
                    let since_ns = clock.now_ns() - age_ns;
                    let attempt =
                        Attempt { client: socket.local, server: socket.remote, inode: socket.inode, since_ns };
                    attempts.push((attempt, *next_hop));
                }
            });
        }
        self.budget.spend(thread_time() - started);
        attempts
    }

    fn unresolved(&self, interfaces: &[u32]) -> HashSet<IpAddr> {
        let (mut addresses, any) = (HashSet::default(), [0; ANSWER_ATTRIBUTES - HEADER_BYTES]);
        netlink::dump(&self.table, &netlink::request(libc::RTM_GETNEIGH, libc::NLM_F_DUMP, &[&any]), |answer| {
            if netlink::is_of_kind(answer, libc::RTM_NEWNEIGH)
                && answer.get(ANSWER_STATE..ANSWER_STATE + 2) == Some(&libc::NUD_INCOMPLETE.to_ne_bytes())
                && (interfaces.is_empty() || interfaces.contains(&word(answer, ANSWER_INTERFACE)))
            {
                addresses.extend(address(answer, libc::NDA_DST));
            }
        });
        addresses
    }

    fn gateway(&self, server: IpAddr) -> Option<IpAddr> {
        let (family, octets) = match server {
            IpAddr::V4(server) => (libc::AF_INET, server.octets().to_vec()),
            IpAddr::V6(server) => (libc::AF_INET6, server.octets().to_vec()),
        };
        let mut route = [0; ANSWER_ATTRIBUTES - HEADER_BYTES];
        (route[0], route[1]) = (family as u8, 8 * octets.len() as u8);
        let parts: [&[u8]; _] = [&route, &netlink::attribute(libc::RTA_DST, &octets)];
        let mut gateway = None;
        netlink::dump(&self.table, &netlink::request(libc::RTM_GETROUTE, 0, &parts), |answer| {
            if netlink::is_of_kind(answer, libc::RTM_NEWROUTE) {
                gateway = address(answer, libc::RTA_GATEWAY).or_else(|| gateway_of_other_family(answer));
            }
        });
        gateway
    }
}

fn address(answer: &[u8], kind: u16) -> Option<IpAddr> {
    let octets = attribute(answer, kind)?;
    address_of_family(answer[HEADER_BYTES].into(), octets)
}

/// A route of IPv4 may lead through a gateway of IPv6, which a `struct rtvia` names.
fn gateway_of_other_family(answer: &[u8]) -> Option<IpAddr> {
    let (family, octets) = attribute(answer, RTA_VIA)?.split_first_chunk()?;
    address_of_family(u16::from_ne_bytes(*family).into(), octets)
}

fn attribute(answer: &[u8], kind: u16) -> Option<&[u8]> {
    netlink::value(answer.get(ANSWER_ATTRIBUTES..)?, kind)
}

fn address_of_family(family: i32, octets: &[u8]) -> Option<IpAddr> {
    match family {
        libc::AF_INET => octets.first_chunk::<4>().copied().map(IpAddr::from),
        libc::AF_INET6 => octets.first_chunk::<16>().copied().map(IpAddr::from),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::process::Command;
    use std::time::Duration;

    use nix::sched::{CloneFlags, unshare};
    use socket2::{Domain, Type};

    use super::*;

    /// The neighbours that one attempt is found to wait for, in a new network whose gateways are dead.
    fn awaited(gateway: &'static str, is_given_up: bool) -> Option<Vec<String>> {
        let in_new_network = move || {
            unshare(CloneFlags::CLONE_NEWNET).ok()?;
            let setup = format!(
                "ip link add near type veth peer name far; ip link set near up; ip link set far up
                 ip address add 198.18.0.1/24 dev near; ip route add 198.19.0.0/24 via {gateway} dev near"
            );
            Command::new("sh").args(["-ec", &setup]).status().ok().filter(|status| status.success())?;
            let mut neighbours = Neighbours::open().unwrap();
            let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
            socket.connect(&SocketAddr::from(([198, 19, 0, 9], 80)).into()).unwrap_err();
            std::thread::sleep(Duration::from_millis(50));
            let _open = (!is_given_up).then_some(socket);
            let attempts = neighbours.waiting_attempts(&[], SteadyClock::start());
            Some(attempts.iter().map(|(_, neighbour)| neighbour.to_string()).collect())
        };
        std::thread::spawn(in_new_network).join().unwrap()
    }

    #[test]
    fn an_attempt_is_found_behind_a_gateway_of_either_family() {
        for (gateway, address) in [("198.18.0.2", "198.18.0.2"), ("inet6 fe80::2", "fe80::2")] {
            let Some(found) = awaited(gateway, false) else { return eprintln!("skipped: this needs root and `ip`") };
            assert_eq!(found, [address]);
        }
    }

    /// Without root it fails for want of a network.
    #[test]
    #[should_panic(expected = "it is not counted")]
    fn known_issue_an_attempt_that_is_given_up_between_two_looks_is_not_found() {
        assert_eq!(awaited("198.18.0.2", true).map(|found| found.len()), Some(1), "it is not counted");
    }
}
