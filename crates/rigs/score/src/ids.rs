//! A table of spans that is quick when their ids come in runs, as an agent's do.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, Hasher};

use reqpath_records::SpanId;
use rustc_hash::FxBuildHasher;

const NEIGHBOURS: u64 = 16;

pub type BySpan<T> = HashMap<SpanId, T, BuildHasherDefault<NeighbourHasher>>;

/// Puts neighbouring ids in neighbouring slots, so that they share a cache miss.
#[derive(Default)]
pub struct NeighbourHasher(u64);

impl Hasher for NeighbourHasher {
    fn write_u64(&mut self, id: u64) {
        let place = id % NEIGHBOURS;
        // The table tells the slots of a group apart by the hash's top bits.
        self.0 = FxBuildHasher.hash_one(id / NEIGHBOURS).wrapping_add(place) ^ place.rotate_right(NEIGHBOURS.ilog2());
    }

    fn write(&mut self, _: &[u8]) {
        unreachable!("an id is one number");
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
