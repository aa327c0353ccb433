//! Runs tasks on this node, for itself or for a peer.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use reqpath_blobs::{BlobId, Blobs, Registry};
use reqpath_platform::{Disk, Handler, Priority, Reservation, owned, tagged};
use reqpath_records::Fingerprint;
use reqpath_store::{BlockStamp, Effort, Outcome, RunStamp, Segment, Source, Task};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Node;
use crate::lane::{Lane, priority_of};
use crate::listing::{Listing, OUTDATED};
use crate::saved::{BLOCKS, DIGESTS, LOCATORS};

/// Segments that are still unread after this long are reported so.
pub(crate) const TASK_LIMIT: Duration = Duration::from_secs(4);
/// A task's segments are dealt out to lanes that run at once.
pub(crate) const LANES_MAX: usize = 4;
const LANE_SEGMENTS_MIN: usize = 8;
/// Each of a metric's lanes has tallies of its own. So it gets more lanes than cores only if each can have this much.
const SPARE_LANE_BYTES: usize = 256 << 20;
pub(crate) const FAILED: &str = "the query met a fault in reqpath, which a node's log describes";

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered with an `Outcome`. A task that the previous release would misread needs a name that it refuses.
    #[serde(alias = "RunAtLevel5")]
    Run(Box<Task>, Listing),
    Ping,
    /// Answered with the saved digests of the run of this number, or with nothing.
    Digests(u64),
    /// Answered with a `Located` for each run.
    Locate(Vec<Fingerprint>, Vec<RunStamp>),
    /// Answered with a `Summed`.
    SumBlocks(Box<Task>, Vec<BlockStamp>),
}

const _: () =
    assert!(reqpath_catalog::LEVEL == 6, "does a task of the new level need a name that the last one refuses?");

impl Request {
    pub fn run(task: &Task, listing: Listing) -> Self {
        Request::Run(Box::new(task.clone()), listing)
    }
}

pub(crate) struct Server(pub Weak<Node>);

#[async_trait]
impl Handler for Server {
    async fn handle(&self, request: Bytes) -> Result<Bytes, String> {
        let node = self.0.upgrade().ok_or("the node is stopping")?;
        let (mut answering, runtime) = (JoinSet::new(), |priority| node.platform.machine.query_runtime(priority));
        match tagged::decode(&request).map_err(|cause| cause.to_string())? {
            Request::Run(task, listing) => {
                let runtime = runtime(priority_of(&task));
                answering.spawn_on(owned(node.answer(task, listing)), &runtime)
            }
            Request::Locate(keys, runs) => {
                let runtime = runtime(Priority::Usual);
                let answer = async move { Ok(tagged::encode_compressed(&node.locate_here(&keys, &runs).await).into()) };
                answering.spawn_on(owned(answer), &runtime)
            }
            Request::SumBlocks(task, blocks) => {
                let runtime = runtime(priority_of(&task));
                let answer =
                    async move { Ok(tagged::encode_compressed(&node.sum_blocks_here(task, blocks).await?).into()) };
                answering.spawn_on(owned(answer), &runtime)
            }
            Request::Ping => return Ok(Bytes::new()),
            Request::Digests(run) => {
                return Ok(node.platform.disk.read(&DIGESTS.path(run)).await.unwrap_or_default());
            }
        };
        answering.join_next().await.expect("a task was started").map_err(|_| FAILED)?
    }

    fn is_cancellable(&self) -> bool {
        true
    }
}

pub(crate) struct BlobSource(pub Blobs, pub Arc<dyn Disk>);

#[async_trait]
impl Source for BlobSource {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        self.0.read(blob, range).await.map_err(|cause| cause.to_string())
    }

    async fn read_digests(&self, run: u64) -> Option<Bytes> {
        self.1.read(&DIGESTS.path(run)).await.ok()
    }

    async fn read_locator(&self, run: u64, range: Range<u64>) -> Option<Bytes> {
        self.1.read_range(&LOCATORS.path(run), range).await.ok()
    }

    async fn read_block_digest(&self, block: u64, range: Range<u64>) -> Option<Bytes> {
        self.1.read_range(&BLOCKS.path(block), range).await.ok()
    }
}

impl Node {
    async fn answer(self: Arc<Self>, mut task: Box<Task>, listing: Listing) -> Result<Bytes, String> {
        task.lower_members_max(self.members_max());
        let outcome = self.run(&task, &self.segments_of(&listing).await?, &self.reservation()).await?;
        Ok(tagged::encode_compressed(&outcome).into())
    }

    async fn segments_of(&self, listing: &Listing) -> Result<Vec<Segment>, String> {
        let find = || self.catalog.read(|state| listing.segments(&state.segments));
        if let Some(segments) = find() {
            return Ok(segments);
        }
        Registry::barrier(&self.catalog).await?;
        find().ok_or_else(|| OUTDATED.into())
    }

    fn lanes_max(&self, task: &Task) -> usize {
        let useful =
            || self.platform.machine.cores().div_ceil(2).max(self.memory.request_bytes_max() / SPARE_LANE_BYTES);
        if task.effort() == Effort::Metric { useful().min(LANES_MAX) } else { LANES_MAX }
    }

    /// Reads from other nodes whatever it has no sound copy of.
    pub(crate) async fn run(
        self: &Arc<Self>,
        task: &Task,
        segments: &[Segment],
        memory: &Reservation,
    ) -> Result<Outcome, String> {
        let is_short = matches!(task.effort(), Effort::LookUp | Effort::ShortSum);
        let Ok(_slot) = if is_short { &self.short_task_slots } else { &self.task_slots }.try_acquire() else {
            self.count("query_tasks_refused", 1);
            return Err("too many queries are running".into());
        };
        let deadline = Instant::now() + TASK_LIMIT;
        let segments = task.sift(&self.reader, segments);
        let batches = task.batches(&segments);
        let lanes = (segments.len() / LANE_SEGMENTS_MIN).clamp(1, self.lanes_max(task));
        let share = |lane| batches.iter().skip(lane).step_by(lanes).flat_map(|batch| batch.iter().copied()).collect();
        let (mut running, mut outcome) = (JoinSet::new(), Outcome::default());
        for lane in 0..lanes {
            Lane::new(self.clone(), task.clone(), share(lane), deadline, memory.sibling())
                .start(priority_of(task), &mut running);
        }
        while let Some(lane) = running.join_next().await {
            match lane.map_err(|_| FAILED)?.finish() {
                Ok(more) => outcome.merge(more),
                Err(unfinished) => {
                    self.count("query_lanes_lowered", 1);
                    unfinished.start(Priority::Low, &mut running);
                }
            }
            task.keep_within_limit(&mut outcome);
        }
        Ok(outcome)
    }
}
