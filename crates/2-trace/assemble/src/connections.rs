//! Which host is at the far end of a connection through a virtual IP or a NAT, as its calls have shown.
//!
//! Such a connection keeps its peer, so a later call on it that meets nobody is a gap, whoever else is behind the address.

use std::hash::BuildHasher;

use reqpath_records::{Name, Span};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Of each of two generations. What is forgotten is learned again from the next calls.
const CONNECTIONS_MAX: usize = 1 << 17;
/// A port is used again, but then begins at a random sequence number.
const SEQ_DISTANCE_MAX: u32 = 1 << 22;

/// One side's view of a connection, at one of its calls.
#[derive(Clone, Copy)]
pub(crate) struct Connection {
    /// Hashed.
    pub ends: u64,
    seq: u32,
}

impl Connection {
    #[inline]
    pub fn of(span: &Span) -> Self {
        Connection { ends: FxBuildHasher.hash_one((span.local, span.peer)), seq: span.seq }
    }

    pub fn goes_on_in(self, other: Connection) -> bool {
        self.ends == other.ends && other.seq.wrapping_sub(self.seq).cast_signed().unsigned_abs() < SEQ_DISTANCE_MAX
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Peer {
    Host(Name),
    /// A call on the connection met nobody, though every host had reported past it.
    Unmonitored,
}

/// The newer generation first. Each peer is with the sequence number of its latest call.
#[derive(Default)]
pub(crate) struct Connections([FxHashMap<u64, (Peer, u32)>; 2]);

impl Connections {
    pub fn learn(&mut self, Connection { ends, seq }: Connection, peer: Peer) {
        if self.0[0].len() >= CONNECTIONS_MAX {
            self.age();
        }
        self.0[0].insert(ends, (peer, seq));
    }

    /// Forgets those that have not been learned since it was last called.
    pub fn age(&mut self) {
        self.0.swap(0, 1);
        self.0[0].clear();
    }

    /// Whether it would outlast the next [`age`](Self::age).
    pub fn is_fresh(&self, span: &Span) -> bool {
        let connection = Connection::of(span);
        self.0[0].get(&connection.ends).is_some_and(|&(_, seq)| Connection { seq, ..connection }.goes_on_in(connection))
    }

    pub fn peer(&self, span: &Span) -> Option<Peer> {
        let connection = Connection::of(span);
        let &(peer, seq) = self.0.iter().find_map(|generation| generation.get(&connection.ends))?;
        Connection { seq, ..connection }.goes_on_in(connection).then_some(peer)
    }
}
