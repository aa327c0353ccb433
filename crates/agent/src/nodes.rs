//! Which node to ship to, and how long to give it.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use crate::{Urls, parse_url};

/// Half of the 3 s in which acknowledgements must resume after a node falls silent.
const PATIENCE_MIN: Duration = Duration::from_millis(1500);
const PATIENCE_MAX: Duration = Duration::from_secs(6);
/// A request of this size is given twice the time.
const PATIENCE_BYTES: f64 = 4e6;
/// Longer than the cluster takes to move a dead node's hosts, so an agent does not stall on it twice.
const SHUN_MIN: Duration = Duration::from_secs(5);
const SHUN_MAX: Duration = Duration::from_secs(120);

pub(crate) struct Nodes {
    nodes: Vec<Node>,
    current: usize,
    patience: Duration,
    failures_in_a_row: usize,
}

struct Node {
    url: String,
    shunned_until: Instant,
    next_shun: Duration,
}

impl Nodes {
    pub fn new(urls: &Urls, random: &mut impl Rng) -> Self {
        let node = |url: &String| Node { url: url.clone(), shunned_until: Instant::now(), next_shun: SHUN_MIN };
        let nodes: Vec<_> = urls.as_slice().iter().map(node).collect();
        Nodes { current: random.random_range(..nodes.len()), nodes, patience: PATIENCE_MIN, failures_in_a_row: 0 }
    }

    pub fn url(&self) -> &str {
        &self.nodes[self.current].url
    }

    pub fn time_limit(&self, bytes: usize) -> Duration {
        self.patience.mul_f64(1.0 + bytes as f64 / PATIENCE_BYTES)
    }

    pub fn all_are_failing(&self) -> bool {
        self.failures_in_a_row >= self.nodes.len()
    }

    /// Moves to the host's owner only if the user listed it: a node cannot send an agent anywhere else.
    pub fn answered(&mut self, took: Duration, owner_url: Option<&str>) {
        self.patience = (2 * took).clamp(PATIENCE_MIN, PATIENCE_MAX);
        self.failures_in_a_row = 0;
        self.nodes[self.current].next_shun = SHUN_MIN;
        if let Some(Ok(owner_url)) = owner_url.filter(|&url| url != self.url()).map(parse_url) {
            let owner = self.nodes.iter().position(|node| node.url == owner_url && node.is_usable());
            self.current = owner.unwrap_or(self.current);
        }
    }

    /// Moves to a random other node, so that a dead node's agents spread evenly.
    pub fn failed(&mut self, took: Duration, random: &mut impl Rng) {
        self.failures_in_a_row += 1;
        let whole_cluster = self.all_are_failing();
        if whole_cluster && took >= self.patience {
            self.patience = self.patience.mul_f64(1.5).min(PATIENCE_MAX);
        }
        let node = &mut self.nodes[self.current];
        node.shunned_until = Instant::now() + node.next_shun;
        if !whole_cluster {
            node.next_shun = (2 * node.next_shun).min(SHUN_MAX);
        }
        let usable = (0..self.nodes.len()).filter(|&place| self.nodes[place].is_usable());
        self.current = usable.choose(random).unwrap_or((self.current + 1) % self.nodes.len());
    }
}

impl Node {
    fn is_usable(&self) -> bool {
        self.shunned_until <= Instant::now()
    }
}
