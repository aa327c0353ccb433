//! Sends each segment's share of a query to a node that holds it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join_all, select_ok};
use futures::{FutureExt, TryFutureExt};
use reqpath_blobs::{Peer, Registry};
use reqpath_platform::{NetError, Service};
use reqpath_store::{Backend, Effort, Outcome, QueryError, Segment, SegmentTable, Task};
use tokio::time::timeout;

use crate::listing::{Listing, OUTDATED};
use crate::warm::digester_of;
use crate::worker::{Request, TASK_LIMIT};
use crate::{Node, pick};

/// How long a peer has before this node does the same work from other copies.
const LOOK_UP_PATIENCE: Duration = Duration::from_millis(100);
const SCAN_PATIENCE: Duration = Duration::from_millis(300);
const PATIENCE_PER_SEGMENT: Duration = Duration::from_millis(10);
const PATIENCE_MAX: Duration = Duration::from_secs(2);

pub struct Cluster(pub(crate) Arc<Node>);

#[async_trait]
impl Backend for Cluster {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Registry::barrier(&self.0.catalog).await.map_err(QueryError::Unavailable)?;
        Ok(self.0.catalog.read(|state| read(&state.segments)))
    }

    fn table_at_hand<T>(&self, read: impl FnOnce(&SegmentTable) -> T) -> Option<T> {
        self.0.catalog.readiness().ok().map(|()| self.0.catalog.read(|state| read(&state.segments)))
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        let peers = self.0.catalog.peers();
        let mut shares: BTreeMap<Option<usize>, Vec<Segment>> = BTreeMap::new();
        for batch in task.batches(&segments) {
            let place = match batch {
                _ if task.gives_all() => None,
                [segment] => self.0.reader_of(segment, &peers),
                run => digester_of(run, &peers),
            };
            let place = place.filter(|&place| peers[place].id != self.0.catalog.node_id());
            shares.entry(place).or_default().extend(batch);
        }
        // This node's own share starts last, so that it does not hold up the requests to the others.
        let runs =
            shares.iter().rev().map(|(place, share)| self.run_share(place.map(|place| &peers[place]), task, share));
        let mut outcome = Outcome::default();
        join_all(runs).await.into_iter().for_each(|share| outcome.merge(share));
        self.0.count("query_segments_unread", outcome.segments_unread() as u64);
        outcome
    }
}

impl Node {
    /// Always the same node for a segment, whose cache and sieve then serve all. A writer has a copy unless it lost it.
    pub(crate) fn reader_of(&self, segment: &Segment, peers: &[Peer]) -> Option<usize> {
        peers.iter().position(|peer| peer.up && peer.id == segment.blob.writer).or_else(|| {
            let holders = self.blobs.holders(segment.blob);
            let mut able: Vec<usize> = (0..peers.len()).filter(|&place| peers[place].up).collect();
            if able.iter().any(|&place| holders.contains(&peers[place].id)) {
                able.retain(|&place| holders.contains(&peers[place].id));
            }
            able.get(pick(segment.first_sequence, 0, able.len())?).copied()
        })
    }
}

impl Cluster {
    async fn run_share(&self, peer: Option<&Peer>, task: &Task, segments: &[Segment]) -> Outcome {
        let outcome = match peer {
            Some(peer) => self.run_there_or_here(peer, task, segments).await,
            None => self.0.run(task, segments).await,
        };
        outcome.unwrap_or_else(|cause| {
            let mut outcome = Outcome::default();
            segments.iter().for_each(|segment| outcome.add_unread(segment, &cause));
            outcome
        })
    }

    /// Replaced segments stay readable for a few seconds, so the peer is told of them in full. Here the share would
    /// take thousands of reads from other nodes, for lack of its sieves.
    async fn run_there(&self, peer: &Peer, task: &Task, segments: &[Segment]) -> Result<Outcome, NetError> {
        let ask = async |listing| {
            let request = Request::Run(Box::new(task.clone()), listing);
            self.0.platform.network.ask(&peer.address, Service::Query, &request, TASK_LIMIT * 2).await
        };
        match ask(Listing::of(segments)).await {
            Err(NetError::Refused(cause)) if cause == OUTDATED => {
                self.0.count("query_listings_outdated", 1);
                ask(Listing::Whole(segments.to_vec())).await
            }
            answer => answer,
        }
    }

    async fn run_there_or_here(&self, peer: &Peer, task: &Task, segments: &[Segment]) -> Result<Outcome, String> {
        let node = &self.0;
        let mut there = pin!(self.run_there(peer, task, segments).map_err(|cause| cause.to_string()));
        let patience = match task.effort() {
            Effort::LookUp => LOOK_UP_PATIENCE,
            Effort::Scan | Effort::Sum => {
                PATIENCE_MAX.min(SCAN_PATIENCE + PATIENCE_PER_SEGMENT * segments.len() as u32)
            }
        };
        let answer = timeout(patience, &mut there).await;
        if let Ok(Ok(outcome)) = answer {
            return Ok(outcome);
        }
        node.count("query_tasks_taken_back", 1);
        let here = node.run(task, segments);
        if answer.is_ok() {
            return here.await;
        }
        select_ok([there.boxed(), here.boxed()]).await.map(|(outcome, _)| outcome)
    }
}
