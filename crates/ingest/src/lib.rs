//! Takes agents' shipments, and answers each only when its batches have two synced copies and are in the catalog.
//!
//! A node that is behind or cannot write says so. It never takes a batch and then drops it.

mod pack;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use reqpath_blobs::{Blobs, NewBlob};
use reqpath_catalog::{Catalog, Command, Reply, State};
use reqpath_platform::Platform;
use reqpath_records::{Ack, Batch, DecodeError, EncodedBatch, Name, SECOND_NS, Shipment};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::pack::{Pack, Parcel};

/// Fewer, larger blobs cost less to sync and to commit; each agent waits half of this on average. Every node
/// applies every commit, so in a large cluster each node makes fewer.
const PACK_INTERVAL_MIN: Duration = Duration::from_millis(80);
const PACK_INTERVAL_MAX: Duration = Duration::from_millis(200);
const PACK_INTERVAL_PER_NODE: Duration = Duration::from_millis(8);
const PACKS_AT_ONCE: usize = 8;
const WRITE_LIMIT: Duration = Duration::from_secs(2);
/// A large blob gets a millisecond more for each of these.
const BYTES_PER_MILLISECOND_MIN: usize = 10_000;
const WAITING_BYTES_MAX: usize = 128 << 20;
/// What a shipment counts for against that limit besides its bytes, so that their number is bounded too.
const SHIPMENT_OVERHEAD_BYTES: usize = 4096;

/// Batches cut more than this after the time that linking has reached stay in their agents' spools. That bounds the
/// cluster's memory, and makes all agents catch up together, so that the parts of a trace still arrive together.
const AHEAD_OF_LINKING_NS_MAX: i64 = 12 * SECOND_NS;

#[derive(Clone, Debug, thiserror::Error)]
pub enum IngestError {
    #[error("unreadable shipment: {0}")]
    Unreadable(#[from] DecodeError),
    #[error("too many shipments are waiting on this node")]
    Busy,
    #[error("this node cannot commit: {0}")]
    Unavailable(String),
}

#[derive(Debug, Default)]
pub struct Counters {
    pub shipments: AtomicU64,
    pub unreadable: AtomicU64,
    pub busy: AtomicU64,
    pub failed: AtomicU64,
    pub pushed_back: AtomicU64,
}

struct Waiting {
    shipment: Shipment,
    answer: oneshot::Sender<Result<u64, IngestError>>,
    room: OwnedSemaphorePermit,
}

pub struct Ingest {
    platform: Platform,
    catalog: Catalog,
    blobs: Blobs,
    room: Arc<Semaphore>,
    waiting: mpsc::UnboundedSender<Waiting>,
    pub counters: Counters,
}

impl Ingest {
    /// Shipments are answered while the returned future runs.
    pub fn new(platform: Platform, catalog: Catalog, blobs: Blobs) -> (Arc<Self>, impl Future<Output = ()> + Send) {
        let (waiting, queue) = mpsc::unbounded_channel();
        let (room, counters) = (Arc::new(Semaphore::new(WAITING_BYTES_MAX)), Counters::default());
        let ingest = Arc::new(Ingest { platform, catalog, blobs, room, waiting, counters });
        (ingest.clone(), ingest.run(queue))
    }

    pub async fn receive(&self, request: Bytes) -> Result<Ack, IngestError> {
        let answer = self.answer(request).await;
        let counter = match answer {
            Ok(_) => &self.counters.shipments,
            Err(IngestError::Unreadable(_)) => &self.counters.unreadable,
            Err(IngestError::Busy) => &self.counters.busy,
            Err(IngestError::Unavailable(_)) => &self.counters.failed,
        };
        counter.fetch_add(1, Relaxed);
        answer
    }

    async fn answer(&self, request: Bytes) -> Result<Ack, IngestError> {
        let (received, received_ns) = (Instant::now(), self.catalog.now_ns());
        let shipment = Shipment::decode(&request)?;
        let host = shipment.host;
        let newest = shipment.batches.last().cloned();
        let weight = (request.len() + SHIPMENT_OVERHEAD_BYTES) as u32;
        let room = self.room.clone().try_acquire_many_owned(weight).map_err(|_| IngestError::Busy)?;
        let (answer, answered) = oneshot::channel();
        let stopped = || IngestError::Unavailable("it is stopping".into());
        self.waiting.send(Waiting { shipment, answer, room }).map_err(|_| stopped())?;
        let next_number = answered.await.map_err(|_| stopped())??;
        // Before the answer, which would replace what the agent knows of the time.
        newest.into_iter().for_each(|batch| self.learn_time(host, &batch, received));
        let owner_url = self.catalog.read(|state| owner_url(state, host));
        Ok(Ack { next_number, received_ns, replied_ns: self.catalog.now_ns(), owner_url })
    }

    /// An agent that ran through an unmeasured outage has carried cluster time on its own monotonic clock. If its
    /// batch seems to come from the future, the nodes' clocks were set back meanwhile.
    fn learn_time(&self, host: Name, batch: &EncodedBatch, received: Instant) {
        let time_ns = || batch.cut_ns.saturating_add(received.elapsed().as_nanos() as i64);
        if time_ns() > self.catalog.now_ns()
            && self.catalog.read(|state| state.doubts.may_vouch(host, &state.hosts, time_ns()))
            && let Ok(Batch { anchor: Some(anchor), .. }) = Batch::decode(&batch.body)
        {
            self.catalog.note_time_reached(time_ns().saturating_sub(anchor.uncertainty_ns.max(0)));
        }
    }

    async fn run(self: Arc<Self>, queue: mpsc::UnboundedReceiver<Waiting>) {
        let groups = futures::stream::unfold(queue, async |mut queue| {
            tokio::time::sleep(self.pack_interval()).await;
            let mut group = Vec::new();
            (queue.recv_many(&mut group, usize::MAX).await > 0).then_some((group, queue))
        });
        groups.for_each_concurrent(PACKS_AT_ONCE, |group| self.answer_group(group)).await;
    }

    fn pack_interval(&self) -> Duration {
        let nodes = self.catalog.read(|state| state.roster.nodes().len());
        (PACK_INTERVAL_PER_NODE * nodes as u32).clamp(PACK_INTERVAL_MIN, PACK_INTERVAL_MAX)
    }

    async fn answer_group(&self, group: Vec<Waiting>) {
        let (shipments, answers): (Vec<_>, Vec<_>) =
            group.into_iter().map(|waiting| (waiting.shipment, (waiting.answer, waiting.room))).unzip();
        let outcome = self.commit(shipments).await.map_err(IngestError::Unavailable);
        for (index, (answer, _room)) in answers.into_iter().enumerate() {
            // An agent that gave up sends the same batches again, and the catalog drops them as repeats.
            let _ = answer.send(outcome.as_ref().map(|next_numbers| next_numbers[index]).map_err(Clone::clone));
        }
    }

    async fn commit(&self, shipments: Vec<Shipment>) -> Result<Vec<u64>, String> {
        let now_ns = self.catalog.now_ns();
        let (parcels, limit_ns) = self.catalog.read(|state| {
            let parcel = |shipment: Shipment| Parcel::new(state.hosts.get(shipment.host), shipment);
            (shipments.into_iter().map(parcel).collect(), state.roster.linked_ns() + AHEAD_OF_LINKING_NS_MAX)
        });
        let cut_ns_max = if limit_ns < now_ns { limit_ns } else { i64::MAX };
        let mut pack = self.platform.compute(move || Pack::new(parcels, cut_ns_max)).await;
        self.counters.pushed_back.fetch_add(pack.pushed_back, Relaxed);
        let written = self.write(std::mem::take(&mut pack.bodies)).await;
        // Even so the catalog hears who is waiting, and holds its deadlines for them.
        let ingest = match &written {
            Ok(blob) => pack.into_command(blob.clone()),
            Err(_) => pack.into_reports(),
        };
        match self.catalog.propose(Command::Ingest(ingest)).await.map_err(|cause| cause.to_string())? {
            Reply::Ingested(next_numbers) => written.map(|_| next_numbers),
            _ => unreachable!("an ingest is answered with numbers"),
        }
    }

    async fn write(&self, bodies: Vec<Bytes>) -> Result<Option<NewBlob>, String> {
        if bodies.is_empty() {
            return Ok(None);
        }
        let bytes: usize = bodies.iter().map(Bytes::len).sum();
        let limit = WRITE_LIMIT + Duration::from_millis((bytes / BYTES_PER_MILLISECOND_MIN) as u64);
        let written = tokio::time::timeout(limit, self.blobs.put(bodies)).await;
        written.map_err(|_| "storage is stalled".to_owned())?.map(Some).map_err(|cause| cause.to_string())
    }
}

fn owner_url(state: &State, host: Name) -> Option<String> {
    Some(state.roster.nodes().get(&state.hosts.get(host)?.owner?)?.url.clone())
}
