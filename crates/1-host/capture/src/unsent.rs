//! Attempts to connect that are known only from their sockets, and so have a made-up sequence number. Their SYN shows
//! later: on the wire if its machine answers after all, or else inside the kernel's ICMP message.

use std::net::IpAddr;

use foldhash::{HashMap, HashSet};
use reqpath_records::Endpoint;

use crate::connection::{Ends, UNSENT_NS_MAX};
use crate::packet::Segment;

pub(crate) const ATTEMPTS_MAX: usize = 16_384;

#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub(crate) struct Attempt {
    pub client: Endpoint,
    pub server: Endpoint,
    pub inode: u64,
    pub since_ns: i64,
}

impl Attempt {
    pub fn syn(&self) -> Segment<'static> {
        Segment { syn: true, ..Segment::of_socket([self.client, self.server], self.inode as u32, self.since_ns) }
    }
}

#[derive(Default)]
pub(crate) struct Unsent {
    /// The made-up number of each whose SYN has not shown yet, and when it began.
    attempts: HashMap<Ends, (u32, i64)>,
    /// When each of their machines first answered again.
    machines: HashMap<IpAddr, Option<i64>>,
}

impl Unsent {
    /// False if it is known already, or there is no room.
    pub fn add(&mut self, ends: Ends, syn: &Segment) -> bool {
        let is_new =
            self.attempts.len() < ATTEMPTS_MAX && self.attempts.get(&ends).is_none_or(|&(seq, _)| seq != syn.seq);
        if is_new {
            self.attempts.insert(ends, (syn.seq, syn.time_ns));
            self.machines.insert(syn.destination.ip(), None);
        }
        is_new
    }

    pub fn remove(&mut self, ends: Ends) -> bool {
        !self.attempts.is_empty() && self.attempts.remove(&ends).is_some()
    }

    /// For the answer to any SYN.
    pub fn hear(&mut self, answer: &Segment) {
        if let Some(heard_ns) = self.machines.get_mut(&answer.source.ip()) {
            heard_ns.get_or_insert(answer.time_ns);
        }
    }

    pub fn back_since_ns(&self, server: Endpoint) -> Option<i64> {
        *self.machines.get(&server.ip())?
    }

    pub fn forget_old(&mut self, now_ns: i64) {
        self.attempts.retain(|_, (_, since_ns)| now_ns - *since_ns < UNSENT_NS_MAX);
        if !self.machines.is_empty() {
            let awaited: HashSet<_> = self.attempts.keys().flatten().map(|end| end.ip()).collect();
            self.machines.retain(|machine, _| awaited.contains(machine));
        }
    }
}
