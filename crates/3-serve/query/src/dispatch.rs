//! Sends each segment's share of a query to a node that holds it, and to the other holders if that one is slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use reqpath_blobs::{Peer, Registry};
use reqpath_platform::hedge::Hedge;
use reqpath_platform::{Class, MemoryBudget, NetError, NodeId, Reservation, Service, tagged};
use reqpath_records::Fingerprint;
use reqpath_store::{
    Backend, BlockStamp, Effort, Located, Outcome, QueryError, RunStamp, Segment, SegmentTable, Summed, Task,
    digest_number,
};
use tokio::time::{sleep, timeout};

use crate::listing::{Listing, OUTDATED};
use crate::warm::digester_of;
use crate::worker::{LANES_MAX, Request, TASK_LIMIT};
use crate::{Node, pick};

/// How long a peer has before others do the same work from their copies.
const LOOK_UP_PATIENCE: Duration = Duration::from_millis(100);
const SCAN_PATIENCE: Duration = Duration::from_millis(300);
const PATIENCE_PER_SEGMENT: Duration = Duration::from_millis(10);
const PATIENCE_MAX: Duration = Duration::from_secs(2);
/// A peer with long work is asked for a sign of life meanwhile, and has this long to give it.
const PING_PAUSE: Duration = Duration::from_millis(100);
const PING_LIMIT: Duration = Duration::from_millis(200);
/// After so many nodes have let a share down, this one does it.
const PASSED_OVER_MAX: usize = 3;
/// Outlasts an election.
const CATCH_UP_LIMIT: Duration = Duration::from_millis(1500);

pub struct Cluster(pub(crate) Arc<Node>);

#[async_trait]
impl Backend for Cluster {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        let barrier = || Registry::barrier(&self.0.catalog);
        let twice = timeout(CATCH_UP_LIMIT, async { if barrier().await.is_ok() { Ok(()) } else { barrier().await } });
        let why_not = |_| self.0.catalog.readiness().err().unwrap_or("the catalog did not answer in time".into());
        twice.await.map_err(why_not).flatten().map_err(QueryError::Unavailable)?;
        Ok(self.0.catalog.read(|state| read(&state.segments)))
    }

    fn table_at_hand<T>(&self, read: impl FnOnce(&SegmentTable) -> T) -> Option<T> {
        Some(self.0.catalog.read(|state| read(&state.segments)))
    }

    fn cut_off(&self) -> Option<String> {
        self.0.catalog.staleness()
    }

    fn cluster(&self) -> u64 {
        self.0.cluster_id
    }

    fn lanes(&self) -> usize {
        self.0.peers_up().len().max(1) * self.0.platform.machine.cores().div_ceil(2).min(LANES_MAX)
    }

    fn memory_budget(&self) -> MemoryBudget {
        self.0.memory.clone()
    }

    fn members_max(&self) -> Option<usize> {
        Some(self.0.members_max())
    }

    async fn locate(&self, keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        self.0.locate(keys, runs).await
    }

    async fn sum_blocks(&self, task: &Task, blocks: &[BlockStamp]) -> Summed {
        self.0.sum_blocks(task, blocks).await
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        let outcome = self.share_out(task, &segments, Vec::new(), &self.0.reservation()).await;
        self.0.count("query_segments_unread", outcome.segments_unread() as u64);
        outcome
    }
}

impl Node {
    pub(crate) async fn falls_silent(&self, peer: &Peer) {
        let ping = || vec![tagged::encode(&Request::Ping).into()];
        loop {
            sleep(PING_PAUSE).await;
            let network = &self.platform.network;
            if network.call_as(Class::Control, &peer.address, Service::Query, ping(), PING_LIMIT).await.is_err() {
                return;
            }
        }
    }

    /// Always the same node for a segment, whose cache and skip index then serve all. A writer has a copy unless it
    /// lost it.
    pub(crate) fn reader_of(&self, segment: &Segment, peers: &[Peer]) -> Option<usize> {
        let writer = peers.binary_search_by_key(&segment.blob.writer, |peer| peer.id).ok();
        writer.filter(|&place| peers[place].up).or_else(|| {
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
    fn share_out<'a>(
        &'a self,
        task: &'a Task,
        segments: &'a [Segment],
        passed_over: Vec<NodeId>,
        memory: &'a Reservation,
    ) -> BoxFuture<'a, Outcome> {
        Box::pin(async move {
            let (mut peers, own_id) = (self.0.catalog.peers(), self.0.catalog.node_id());
            for peer in peers.iter_mut().filter(|peer| peer.id != own_id) {
                peer.up &= !passed_over.contains(&peer.id) && !self.0.blobs.health().is_silent(peer.id);
            }
            let mut shares: BTreeMap<Option<usize>, Vec<Segment>> = BTreeMap::new();
            for batch in task.batches(segments) {
                let place = match batch {
                    _ if task.gives_all() || passed_over.len() >= PASSED_OVER_MAX => None,
                    [segment] => self.0.reader_of(segment, &peers),
                    run => digester_of(digest_number(run), &peers, None),
                };
                shares.entry(place.filter(|&place| peers[place].id != own_id)).or_default().extend(batch);
            }
            // This node's own share starts last, so that it does not hold up the requests to the others.
            let run = |(place, share): (&Option<usize>, _)| {
                self.run_share(place.map(|it| &peers[it]), task, share, &passed_over, memory)
            };
            let mut outcome = Outcome::default();
            let mut runs =
                FuturesUnordered::from_iter(shares.iter().rev().map(|(place, share)| run((place, &share[..]))));
            // Shares overlap, so their sum takes less memory than they do.
            while let Some(share) = runs.next().await {
                outcome.merge(share);
            }
            outcome
        })
    }

    async fn run_share(
        &self,
        peer: Option<&Peer>,
        task: &Task,
        segments: &[Segment],
        passed_over: &[NodeId],
        memory: &Reservation,
    ) -> Outcome {
        let outcome = match peer {
            Some(peer) => self.run_there_or_elsewhere(peer, task, segments, passed_over, memory).await,
            None => self.0.run(task, segments, memory).await,
        };
        outcome.unwrap_or_else(|cause| {
            let mut outcome = Outcome::default();
            segments.iter().for_each(|segment| outcome.add_unread(segment, &cause));
            outcome
        })
    }

    async fn run_there_or_elsewhere(
        &self,
        peer: &Peer,
        task: &Task,
        segments: &[Segment],
        passed_over: &[NodeId],
        memory: &Reservation,
    ) -> Result<Outcome, String> {
        let (node, scan_patience) = (&self.0, SCAN_PATIENCE + PATIENCE_PER_SEGMENT * segments.len() as u32);
        let (patience, budget) = match task.effort() {
            Effort::LookUp => (LOOK_UP_PATIENCE, &node.look_up_budget),
            _ => (PATIENCE_MAX.min(scan_patience), &node.scan_budget),
        };
        // This node's id stands for all the others.
        let ask = |id| match id == peer.id {
            true => self.run_there(peer, task, segments, memory).boxed(),
            false => {
                node.count("query_tasks_taken_back", 1);
                self.share_out(task, segments, [passed_over, &[peer.id]].concat(), memory).map(Ok).boxed()
            }
        };
        let mut hedge = Hedge::new((node.blobs.health(), budget), [peer.id, node.catalog.node_id()], patience, ask);
        let answer = loop {
            tokio::select! {
                biased;
                answer = hedge.next_success() => break answer,
                () = node.falls_silent(peer) => hedge.lose_patience(),
            }
        };
        answer.map(|(_, outcome)| outcome).map_err(|mut failures| failures.remove(0).1.to_string())
    }

    /// Replaced segments stay readable for a few seconds, so the peer is told of them in full.
    async fn run_there(
        &self,
        peer: &Peer,
        task: &Task,
        segments: &[Segment],
        memory: &Reservation,
    ) -> Result<Outcome, NetError> {
        let ask = async |listing| {
            let request = vec![tagged::encode(&Request::run(task, listing)).into()];
            let answer = self.0.platform.network.call(&peer.address, Service::Query, request, TASK_LIMIT * 2).await?;
            let outcome =
                task.receive(segments, tagged::plain_bytes(&answer), memory.sibling(), || tagged::decode(&answer));
            outcome.map_err(|cause| NetError::Refused(format!("unreadable answer: {cause}")))
        };
        match ask(Listing::of(segments)).await {
            Err(NetError::Refused(cause)) if cause == OUTDATED => {
                self.0.count("query_listings_outdated", 1);
                ask(Listing::Whole(segments.to_vec())).await
            }
            answer => answer,
        }
    }
}
