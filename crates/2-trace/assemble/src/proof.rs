//! Whether an address that no host has can be trusted to have no agent behind it.
//!
//! It may be a virtual IP or a NAT in front of any host, and leads each connection to a peer of its own. So a span that
//! met nobody proves only its own connection, and only once no host can have missed it or still hold its other side.
//! Enough such connections prove the address.

use reqpath_records::Span;
use serde::{Deserialize, Serialize};

use crate::connections::Connection;

/// By then each host that gets a fair share of the address's connections has shown up.
const CONNECTIONS_TO_PROVE: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Proof {
    /// Those that are proven, until there are enough.
    #[serde(skip)]
    connections: Vec<Connection>,
    pub is_whole: bool,
    /// The cluster time of the first span that met nobody, proven or not.
    pub first_ns: Option<i64>,
    /// The cluster time of the first span that this process has seen proven. A host that came later may be behind the address.
    #[serde(skip)]
    pub proven_ns: Option<i64>,
    /// A span turned out to have been given up too soon, and the proof began again.
    was_wrong: bool,
}

impl Proof {
    pub const NONE: &Proof =
        &Proof { connections: Vec::new(), is_whole: false, first_ns: None, proven_ns: None, was_wrong: false };

    pub fn refute(&mut self) {
        *self = Proof { was_wrong: true, ..Proof::default() };
    }

    pub fn merge(&mut self, told: &Proof) {
        if !self.was_wrong {
            self.first_ns = self.first_ns.into_iter().chain(told.first_ns).min();
            self.is_whole |= told.is_whole;
        }
    }

    pub fn note_miss(&mut self, time_ns: i64) {
        self.first_ns = self.first_ns.into_iter().chain([time_ns]).min();
    }

    pub fn prove(&mut self, connection: Connection, time_ns: i64) {
        self.proven_ns.get_or_insert(time_ns);
        match self.connections.iter_mut().find(|known| known.goes_on_in(connection)) {
            Some(known) => *known = connection,
            None if self.is_whole => {}
            None => {
                // A busy connection that was lost sight of must not count twice.
                self.connections.retain(|known| known.ends != connection.ends);
                self.connections.push(connection);
            }
        }
        if self.connections.len() == CONNECTIONS_TO_PROVE {
            (self.is_whole, self.connections) = (true, Vec::new());
        }
    }

    pub fn covers(&self, span: &Span) -> bool {
        self.is_whole || self.connections.iter().any(|known| known.goes_on_in(Connection::of(span)))
    }
}
