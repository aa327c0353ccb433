//! How long traces are kept, and how much disk they may take.

use std::collections::BTreeMap;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use reqpath_blobs::{BUCKET, Peer, Registry};
use reqpath_platform::{NodeId, Service};
use reqpath_store::Limits;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::worker::Request;

const COPIES: u64 = 3;
const ASK_LIMIT: Duration = Duration::from_secs(1);

/// Give every node the same values: each applies its own to its share of the work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    #[serde(with = "humantime_serde")]
    pub all: Duration,
    #[serde(with = "humantime_serde")]
    pub failed: Duration,
    /// For all copies together. The default is half of what the nodes' disks offer, and no limit in a bucket.
    pub disk_budget: Option<ByteSize>,
}

impl Default for Retention {
    fn default() -> Self {
        Retention { all: Duration::from_hours(6), failed: Duration::from_hours(14 * 24), disk_budget: None }
    }
}

/// What each node's disk offered when it last answered.
#[derive(Default)]
pub(crate) struct Capacities(BTreeMap<NodeId, u64>);

impl Capacities {
    pub async fn refresh(&mut self, node: &Node) {
        let peers = node.catalog.peers();
        let ask = async |peer: &Peer| match peer.id == node.catalog.node_id() {
            true => node.capacity_bytes().await,
            false => node.platform.network.ask(&peer.address, Service::Query, &Request::Capacity, ASK_LIMIT).await.ok(),
        };
        let answers = join_all(peers.iter().map(ask)).await;
        let known = |(peer, bytes): (&Peer, Option<u64>)| Some((peer.id, bytes.or(self.0.get(&peer.id).copied())?));
        self.0 = peers.iter().zip(answers).filter_map(known).collect();
    }

    /// A node that is down still counts, so that an outage deletes nothing. One never heard is taken to be average.
    pub fn limits(&self, retention: &Retention, node: &Node) -> Limits {
        let nodes = node.catalog.peers().len() as u64;
        let newest = node.catalog.read(|state| state.segments.visible().next_back().map(|segment| segment.blob));
        let in_bucket = newest.is_some_and(|blob| node.blobs.holders(blob).contains(&BUCKET));
        let mean_bytes =
            self.0.values().fold(0, |sum: u64, &bytes| sum.saturating_add(bytes)).checked_div(self.0.len() as u64);
        let default_bytes =
            mean_bytes.filter(|_| !in_bucket).map_or(u64::MAX, |bytes| (bytes / 2).saturating_mul(nodes));
        let nanoseconds = |time: Duration| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
        Limits {
            all_ns: nanoseconds(retention.all),
            failed_ns: nanoseconds(retention.failed),
            bytes: retention.disk_budget.map_or(default_bytes, |budget| budget.0)
                / if in_bucket { 1 } else { nodes.clamp(1, COPIES) },
        }
    }
}

impl Node {
    /// At least a tenth of the disk, so that another program that fills it for a while cannot wipe the store.
    pub(crate) async fn capacity_bytes(&self) -> Option<u64> {
        let space = self.blobs.space().await.ok()?;
        Some(space.available_bytes.saturating_add(space.blob_bytes).max(space.total_bytes / 10))
    }
}
