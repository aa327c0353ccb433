//! Connections, their pools, and the ports that they take.

use std::collections::VecDeque;
use std::ops::Range;

use crate::events::CallRef;

pub const EPHEMERAL_PORTS: Range<u16> = 32768..61000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Connection {
    pub port: u16,
    pub callee: u32,
    /// The sequence number of the next byte that the caller sends.
    pub next_seq: u32,
    /// In a connected fleet, how many cells further on its callee is.
    pub shift: u32,
}

/// From one process to one address.
#[derive(Default)]
pub struct Pool {
    pub idle: VecDeque<Connection>,
    pub open: u32,
    /// Calls that found the pool at its limit.
    pub waiting: VecDeque<CallRef>,
    /// The one connection, where calls share it, and when its latest request and reply arrive.
    pub shared: Option<Connection>,
    pub last_arrivals_ns: [i64; 2],
}

/// One host's ephemeral ports. A closed port is used again only after all the others.
#[derive(Default)]
pub struct Ports {
    taken: u32,
    closed: VecDeque<u16>,
}

impl Ports {
    pub fn take(&mut self) -> u16 {
        let count = EPHEMERAL_PORTS.len() as u32;
        if self.taken >= count
            && let Some(port) = self.closed.pop_front()
        {
            return port;
        }
        self.taken += 1;
        // A stride with no factor in common with the range visits every port, in a scattered order.
        EPHEMERAL_PORTS.start + (u64::from(self.taken) * 7919 % u64::from(count)) as u16
    }

    pub fn close(&mut self, port: u16) {
        self.closed.push_back(port);
    }
}
