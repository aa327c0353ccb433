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
const LOOKS_APART_NS: i64 = 40 * MILLISECOND_NS;
/// Offsets into an answer: a header, `struct ndmsg`, and then the attributes.
const ANSWER_INTERFACE: usize = HEADER_BYTES + 4;
const ANSWER_STATE: usize = HEADER_BYTES + 8;
const ANSWER_ATTRIBUTES: usize = HEADER_BYTES + 12;
/// `struct rtmsg` is as long as `struct ndmsg`. An attribute begins with its length and its kind.
const ATTRIBUTE_HEADER_BYTES: usize = 4;

pub(super) struct Neighbours {
    table: Socket,
    sockets: Sockets,
    budget: Budget,
    /// Of the last look, if that found a silent neighbour.
    silent_ns: Option<i64>,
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
        let length = (ATTRIBUTE_HEADER_BYTES + octets.len()) as u16;
        let parts: [&[u8]; _] = [&route, &length.to_ne_bytes(), &libc::RTA_DST.to_ne_bytes(), &octets];
        let mut gateway = None;
        netlink::dump(&self.table, &netlink::request(libc::RTM_GETROUTE, 0, &parts), |answer| {
            if netlink::is_of_kind(answer, libc::RTM_NEWROUTE) {
                gateway = address(answer, libc::RTA_GATEWAY);
            }
        });
        gateway
    }
}

/// The attribute of this kind in an answer about a neighbour or a route.
fn address(answer: &[u8], kind: u16) -> Option<IpAddr> {
    let mut rest = answer.get(ANSWER_ATTRIBUTES..)?;
    while rest.get(2..ATTRIBUTE_HEADER_BYTES)? != kind.to_ne_bytes() {
        let length = usize::from(u16::from_ne_bytes([rest[0], rest[1]]));
        rest = rest.get(length.max(ATTRIBUTE_HEADER_BYTES).next_multiple_of(4)..)?;
    }
    let octets = &rest[ATTRIBUTE_HEADER_BYTES..];
    match i32::from(answer[HEADER_BYTES]) {
        libc::AF_INET => octets.first_chunk::<4>().copied().map(IpAddr::from),
        libc::AF_INET6 => octets.first_chunk::<16>().copied().map(IpAddr::from),
        _ => None,
    }
}
