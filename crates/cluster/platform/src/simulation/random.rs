//! Each link, disk and node draws from a stream of its own, so that one more message or write shifts no other's draws.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A run's random streams. Each depends only on the run's seed and on its name.
#[derive(Clone)]
pub struct Streams {
    seed: u64,
    by_name: Arc<Mutex<BTreeMap<String, SharedRng>>>,
}

impl Streams {
    pub(super) fn new(seed: u64) -> Self {
        Streams { seed, by_name: Arc::default() }
    }

    /// The stream goes on where the last user of its name left it.
    pub fn named(&self, name: impl Into<String>) -> SharedRng {
        let start = |name: &String| {
            let seed = xxh3_64_with_seed(name.as_bytes(), self.seed);
            SharedRng(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
        };
        self.by_name.lock().entry(name.into()).or_insert_with_key(start).clone()
    }
}

/// One random stream, which its clones share.
#[derive(Clone)]
pub struct SharedRng(Arc<Mutex<SmallRng>>);

impl SharedRng {
    pub fn random(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn below(&self, count: usize) -> usize {
        self.0.lock().random_range(0..count)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    pub fn duration(&self, range: RangeInclusive<Duration>) -> Duration {
        self.0.lock().random_range(range)
    }
}
