//! What is at the far end of a connection, as its calls have shown. A connection keeps its peer, whoever else is behind the address.

use std::hash::Hasher;

use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};

use crate::dense_map::DenseMap;
use crate::side::Side;
use crate::warm::Depth;

/// Of each of two generations. What is forgotten is learned again from the next calls.
const CONNECTIONS_MAX: usize = 1 << 19;
/// A port is used again, but then begins at a random sequence number.
const SEQ_DISTANCE_MAX: u32 = 1 << 22;

/// One side's view of a connection, at one of its calls.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Connection {
    /// Hashed.
    ends: u64,
    seq: u32,
}

impl Connection {
    #[inline]
    pub fn of(span: &Side) -> Self {
        let mut hasher = FxHasher::default();
        [span.local, span.peer].into_iter().for_each(|end| hasher.write_u128(u128::from_ne_bytes(end.octets)));
        hasher.write_u32(u32::from(span.local.port) << 16 | u32::from(span.peer.port));
        Connection { ends: hasher.finish(), seq: span.seq }
    }

    fn goes_on_in(self, other: Connection) -> bool {
        self.ends == other.ends && other.seq.wrapping_sub(self.seq).cast_signed().unsigned_abs() < SEQ_DISTANCE_MAX
    }
}

/// The newer generation first. Each value is with the sequence number of its latest call.
#[derive(Clone)]
pub(crate) struct Connections<T>([DenseMap<u64, (T, u32)>; 2]);

impl<T> Default for Connections<T> {
    fn default() -> Self {
        Connections(Default::default())
    }
}

impl<T: Copy> Connections<T> {
    pub fn learn(&mut self, connection: Connection, value: T) {
        if self.0[0].len() >= CONNECTIONS_MAX {
            self.age();
        }
        self.0[0].insert(connection.ends, (value, connection.seq));
    }

    pub fn forget(&mut self, connection: Connection) {
        self.0.iter_mut().for_each(|generation| _ = generation.remove(connection.ends));
    }

    /// Forgets those that have not been learned since it was last called.
    pub fn age(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    /// If it would outlast the next [`age`](Self::age).
    pub fn fresh(&self, connection: Connection) -> Option<T> {
        Self::find(&self.0[..1], connection)
    }

    pub fn get(&self, span: &Side) -> Option<T> {
        self.of(Connection::of(span))
    }

    pub fn of(&self, connection: Connection) -> Option<T> {
        Self::find(&self.0, connection)
    }

    #[inline(always)]
    pub fn warm(&self, span: &Side, depth: Depth) {
        let ([newer, older], ends) = (&self.0, Connection::of(span).ends);
        _ = (newer.warm(ends, depth), older.warm(ends, depth));
    }

    fn find(generations: &[DenseMap<u64, (T, u32)>], connection: Connection) -> Option<T> {
        let &(value, seq) = generations.iter().find_map(|generation| generation.get(connection.ends))?;
        Connection { seq, ..connection }.goes_on_in(connection).then_some(value)
    }
}
