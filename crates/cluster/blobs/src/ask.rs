//! How long a node has for a request about a blob, before another is asked too and before it is given up on.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use reqpath_platform::NodeId;
use reqpath_platform::hedge::{Budget, Hedge};
use tokio::time::timeout;

use crate::node::Node;
use crate::{BUCKET, Peer};

/// A healthy peer moves data at least this fast, and one that is a fifth as fast is given up on.
const BYTES_PER_SECOND: f64 = 50e6;
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

pub(crate) fn time_limit(bytes: u64) -> Duration {
    GIVE_UP_AFTER + 5 * transfer_time(bytes)
}

fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

impl Node {
    /// A node counts as slow after `patience`, plus the time to move `bytes`.
    pub fn hedge<'a, T: 'a>(
        &'a self,
        budget: &'a Budget,
        peers: &'a [Peer],
        (patience, bytes): (Duration, u64),
        ask: impl Fn(&'a Peer) -> BoxFuture<'a, Result<T, String>> + Send + Sync + 'a,
    ) -> Hedge<'a, NodeId, T, String> {
        let ask = move |id| {
            let peer = peers.iter().find(|peer| peer.id == id).expect("only these are asked");
            timeout(time_limit(bytes), ask(peer))
                .map(|answer| answer.unwrap_or_else(|_| Err("no answer".into())))
                .boxed()
        };
        Hedge::new((&self.health, budget), peers.iter().map(|peer| peer.id), patience + transfer_time(bytes), ask)
    }
}

pub(crate) fn describe(failures: Vec<(NodeId, String)>) -> String {
    let describe = |(id, cause)| if id == BUCKET { format!("S3: {cause}") } else { format!("node {id}: {cause}") };
    failures.into_iter().map(describe).collect::<Vec<_>>().join("; ")
}
