//! Finds the attempts to connect whose SYNs wait in the kernel for a machine on the same subnet to answer for its
//! address. No packet shows those until the kernel gives up, up to 3 s later.

use std::io;
use std::net::IpAddr;

use foldhash::HashSet;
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
/// Offsets into an answer: a header, `struct ndmsg`, and then the attributes, of which the address is the first.
const ANSWER_INTERFACE: usize = HEADER_BYTES + 4;
const ANSWER_STATE: usize = HEADER_BYTES + 8;
const ANSWER_ATTRIBUTES: usize = HEADER_BYTES + 12;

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

    /// On these interfaces, or on all if there are none.
    pub fn waiting_attempts(&mut self, interfaces: &[u32], clock: SteadyClock) -> Vec<Attempt> {
        if self.budget.share_left() <= 0.0 {
            return Vec::new();
        }
        let (started, mut attempts) = (thread_time(), Vec::new());
        let silent = self.unresolved(interfaces);
        self.silent_ns = (!silent.is_empty()).then(|| clock.now_ns());
        if !silent.is_empty() {
            // A start that is too early would lie outside the request that made the attempt.
            let slack_ns = tick_ns() + MILLISECOND_NS;
            self.sockets.first_attempts(|socket, timer_ms| {
                let age_ns = FIRST_TIMER_NS - i64::from(timer_ms) * MILLISECOND_NS - slack_ns;
                if silent.contains(&socket.remote.ip()) && age_ns > 0 {
                    let since_ns = clock.now_ns() - age_ns;
                    attempts.push(Attempt {
                        client: socket.local,
                        server: socket.remote,
                        inode: socket.inode,
                        since_ns,
                    });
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
                addresses.extend(address(answer));
            }
        });
        addresses
    }
}

fn address(answer: &[u8]) -> Option<IpAddr> {
    let octets = answer.get(ANSWER_ATTRIBUTES + 4..)?;
    match i32::from(answer[HEADER_BYTES]) {
        libc::AF_INET => octets.first_chunk::<4>().copied().map(IpAddr::from),
        libc::AF_INET6 => octets.first_chunk::<16>().copied().map(IpAddr::from),
        _ => None,
    }
}
