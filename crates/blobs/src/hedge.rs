//! Asks nodes in order of preference, and brings in the next one whenever one fails or is slow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqpath_platform::NodeId;
use tokio::time::{Instant, timeout};

use crate::node::Node;
use crate::{BUCKET, Peer};

/// Long enough for the cluster to notice a dead node, so that only the first request waits for it.
const LAGGARD_FOR: Duration = Duration::from_secs(3);
/// A healthy peer moves data at least this fast, and one that is a fifth as fast is given up on.
const BYTES_PER_SECOND: f64 = 50e6;
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

/// The nodes that were lately slow.
#[derive(Default)]
pub(crate) struct Laggards(Mutex<BTreeMap<NodeId, Instant>>);

impl Laggards {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|since| since.elapsed() < LAGGARD_FOR)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().values().all(|since| since.elapsed() >= LAGGARD_FOR)
    }
}

pub(crate) fn time_limit(bytes: u64) -> Duration {
    GIVE_UP_AFTER + 5 * transfer_time(bytes)
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

pub(crate) struct Hedge<'a, T, Ask> {
    node: &'a Node,
    pub untried: VecDeque<Peer>,
    ask: Ask,
    pub patience: Duration,
    limit: Duration,
    running: FuturesUnordered<BoxFuture<'a, (NodeId, Result<T, String>)>>,
    waiting_for: Vec<NodeId>,
    failures: Vec<String>,
}

impl<'a, T: 'a, Ask: Fn(Peer) -> BoxFuture<'a, Result<T, String>>> Hedge<'a, T, Ask> {
    /// A node counts as slow after `patience`, plus the time to move `bytes`.
    pub fn new(node: &'a Node, peers: Vec<Peer>, patience: Duration, bytes: u64, ask: Ask) -> Self {
        let (patience, limit) = (patience + transfer_time(bytes), time_limit(bytes));
        let (running, waiting_for, failures) = Default::default();
        Hedge { node, untried: peers.into(), ask, patience, limit, running, waiting_for, failures }
    }

    pub fn ask_another(&mut self) {
        if let Some(peer) = self.untried.pop_front() {
            let (id, answer) = (peer.id, timeout(self.limit, (self.ask)(peer)));
            self.waiting_for.push(id);
            self.running.push(Box::pin(async move { (id, answer.await.unwrap_or_else(|_| Err("no answer".into()))) }));
        }
    }

    /// Fails, with every node's reason, once no node is left to wait for.
    pub async fn next_success(&mut self) -> Result<(NodeId, T), String> {
        loop {
            match timeout(self.patience, self.running.next()).await {
                Ok(Some((id, answer))) => {
                    self.waiting_for.retain(|&other| other != id);
                    match answer {
                        Ok(value) => return Ok((id, value)),
                        Err(cause) if id == BUCKET => self.failures.push(format!("S3: {cause}")),
                        Err(cause) => self.failures.push(format!("node {id}: {cause}")),
                    }
                }
                Ok(None) if self.untried.is_empty() => return Err(self.failures.join("; ")),
                Ok(None) => {}
                Err(_) => {
                    self.node.count("slow_requests", 1);
                    self.node.laggards.0.lock().extend(self.waiting_for.iter().map(|&id| (id, Instant::now())));
                    // If all nodes are slow, asking more of them only adds to the load.
                    self.patience *= 2;
                }
            }
            self.ask_another();
        }
    }
}
