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
/// After one node has failed, the next may be the dead one, or a machine that is off. It gets this part of the time.
const RETRY_PATIENCE_DIVISOR: u32 = 3;
/// Enough for a dead node, one that is off, and a sound one. It bounds what an agent adds to an overload.
const REQUESTS_AT_ONCE: usize = 3;
/// A cluster survives the loss of a zone, which beside a witness holds up to one in this many of its nodes.
const ZONES_MIN: usize = 2;
/// Longer than the cluster takes to move a dead node's hosts, so an agent does not stall on it twice.
const SHUN_MIN: Duration = Duration::from_secs(5);
const SHUN_MAX: Duration = Duration::from_secs(120);

/// A node's place in the user's list.
pub(crate) type Place = usize;

pub(crate) struct Nodes {
    nodes: Vec<Node>,
    preferred: Place,
    /// Until it has been asked again. The owner that it named may be lost already.
    last_to_answer: Option<Place>,
    /// The nodes that have a request, oldest first.
    asked: Vec<Place>,
    /// Requests since the last answer.
    attempts: usize,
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
        let (preferred, asked) = (random.random_range(..nodes.len()), Vec::new());
        let (patience, last_to_answer) = (PATIENCE_MIN, None);
        Nodes { preferred, last_to_answer, nodes, asked, attempts: 0, patience, failures_in_a_row: 0 }
    }

    pub fn url(&self, place: Place) -> &str {
        &self.nodes[place].url
    }

    /// All who are silent may be in one lost zone, unless answers have been slow before.
    pub fn can_ask_another(&self) -> bool {
        self.asked.len() < self.requests_at_once()
            || self.patience == PATIENCE_MIN
                && self.asked.len() <= self.nodes.len().div_ceil(ZONES_MIN).min(self.nodes.len() - 1)
    }

    fn requests_at_once(&self) -> usize {
        self.nodes.len().min(REQUESTS_AT_ONCE)
    }

    /// Each further request goes to the node that answered last, or else to a random one, so that a dead node's agents
    /// spread evenly.
    pub fn ask_another(&mut self, random: &mut impl Rng) -> Place {
        if self.attempts > 0 {
            let in_turn = (1..=self.nodes.len()).map(|step| (self.preferred + step) % self.nodes.len());
            let mut free = in_turn.filter(|place| !self.asked.contains(place));
            let usable = || free.clone().filter(|&place| self.nodes[place].is_usable()).choose(random);
            self.preferred = self.last_to_answer.or_else(usable).or(free.next()).unwrap_or(self.preferred);
        }
        self.last_to_answer.take_if(|place| *place == self.preferred);
        self.attempts += 1;
        self.asked.push(self.preferred);
        self.preferred
    }

    /// How long the latest request is left alone before another node is asked too.
    pub fn head_start(&self, bytes: usize) -> Duration {
        self.patience_for(bytes) / if self.attempts > 1 { RETRY_PATIENCE_DIVISOR } else { 1 }
    }

    pub fn time_limit(&self, bytes: usize) -> Duration {
        self.patience_for(bytes) * self.requests_at_once() as u32
    }

    fn patience_for(&self, bytes: usize) -> Duration {
        self.patience.mul_f64(1.0 + bytes as f64 / PATIENCE_BYTES)
    }

    pub fn all_are_failing(&self) -> bool {
        self.failures_in_a_row >= self.nodes.len()
    }

    /// Ends all requests. Moves to the host's owner only if the user listed it: a node cannot send an agent anywhere else.
    pub fn answered(&mut self, place: Place, took: Duration, owner_url: Option<&str>) {
        // One slow answer does not show that waiting longer beats asking another node.
        let patience_max = if self.attempts > 1 { PATIENCE_MAX } else { self.patience };
        self.patience = (2 * took).clamp(PATIENCE_MIN, patience_max);
        for overtaken in self.asked.drain(..).take_while(|&other| other != place) {
            self.nodes[overtaken].shun(true);
        }
        (self.attempts, self.failures_in_a_row, self.preferred) = (0, 0, place);
        (self.nodes[place].next_shun, self.last_to_answer) = (SHUN_MIN, Some(place));
        if let Some(Ok(owner_url)) = owner_url.filter(|&url| url != self.url(place)).map(parse_url) {
            let owner = self.nodes.iter().position(|node| node.url == owner_url && node.is_usable());
            self.preferred = owner.unwrap_or(place);
        }
    }

    pub fn failed(&mut self, place: Place, took: Duration) {
        self.asked.retain(|&other| other != place);
        self.failures_in_a_row += 1;
        let whole_cluster = self.all_are_failing();
        if whole_cluster && took >= self.patience {
            self.patience = self.patience.mul_f64(1.5).min(PATIENCE_MAX);
        }
        self.nodes[place].shun(!whole_cluster);
    }
}

impl Node {
    fn is_usable(&self) -> bool {
        self.shunned_until <= Instant::now()
    }

    fn shun(&mut self, is_to_blame: bool) {
        self.shunned_until = Instant::now() + self.next_shun;
        if is_to_blame {
            self.next_shun = (2 * self.next_shun).min(SHUN_MAX);
        }
    }
}

#[test]
fn more_nodes_are_asked_at_once_than_a_lost_zone_holds() {
    for count in [1usize, 2, 3, 6, 9, 60] {
        let urls = Vec::from_iter((0..count).map(|port| format!("http://127.0.0.1:{}", 1 + port))).join(",");
        let mut random = <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(1);
        let mut nodes = Nodes::new(&urls.parse().unwrap(), &mut random);
        let asked = std::iter::from_fn(|| nodes.can_ask_another().then(|| nodes.ask_another(&mut random)));
        assert_eq!(std::collections::BTreeSet::from_iter(asked).len(), (count.div_ceil(2) + 1).max(3).min(count));
    }
}

/// An election makes an answer slow, and its agent patient. Three silent nodes would then hold it for three times as long.
#[test]
fn the_node_that_named_a_silent_owner_is_asked_next() {
    let urls = Vec::from_iter((1..=6).map(|port| format!("http://127.0.0.1:{port}"))).join(",");
    for seed in 0..20 {
        let mut random = <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(seed);
        let mut nodes = Nodes::new(&urls.parse().unwrap(), &mut random);
        let [silent, sound] = [(); 2].map(|()| nodes.ask_another(&mut random));
        let owner = (0..6).find(|place| ![silent, sound].contains(place)).unwrap();
        nodes.answered(sound, PATIENCE_MIN, urls.split(',').nth(owner));
        assert_eq!([(); 2].map(|()| nodes.ask_another(&mut random)), [owner, sound]);
    }
}
