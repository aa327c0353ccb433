//! Six nodes in one process. Each has its own cache and its share of the work, and sends its results as a real one does.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::join_all;
use reqpath_platform::tagged;
use reqpath_records::{Fingerprint, SECOND_NS};
use reqpath_store::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;

use crate::segment_file::{START_NS, SegmentFile};

const NODES: u64 = 6;
const CACHE_BYTES: usize = 512 << 20;
const LANES: usize = 4;
const REQUEST_BLOCKS_MAX: usize = 12;

pub struct Nodes {
    pub segment_file: Arc<SegmentFile>,
    readers: Vec<Arc<Reader>>,
    threads: Handle,
    /// Makes and saves each digest that is asked for. Making all of 14 days' would take hours.
    is_preparing: bool,
}

impl Nodes {
    pub fn new(segment_file: &Arc<SegmentFile>, is_preparing: bool) -> Self {
        let readers = (0..NODES).map(|_| Arc::new(Reader::new(segment_file.clone(), CACHE_BYTES))).collect();
        Nodes { segment_file: segment_file.clone(), readers, threads: Handle::current(), is_preparing }
    }

    pub fn reader(&self, number: u64) -> Arc<Reader> {
        self.readers[(number % NODES) as usize].clone()
    }

    async fn call<T: Serialize + DeserializeOwned>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        let message = self.threads.spawn(async { tagged::encode_compressed(&work.await) });
        tagged::decode(&message.await.expect("no task panics")).expect("it was just encoded")
    }
}

#[async_trait]
impl Backend for Nodes {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&self.segment_file.table))
    }

    fn lanes(&self) -> usize {
        LANES
    }

    async fn locate(&self, keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        join_all(runs.iter().map(async |&run| self.reader(run.number).locate(run, keys).await)).await
    }

    async fn sum_blocks(&self, task: &Task, blocks: &[BlockStamp]) -> Summed {
        let (mut calls, mut sum) = (Vec::new(), Summed::default());
        for node in 0..NODES {
            for share in
                Vec::from_iter(blocks.iter().copied().filter(|it| it.number % NODES == node)).chunks(REQUEST_BLOCKS_MAX)
            {
                let (task, share, reader) = (task.clone(), share.to_vec(), self.reader(node));
                let preparing = self.is_preparing.then(|| self.segment_file.clone());
                calls.push(self.call(async move {
                    let mut sum = Summed::default();
                    for block in share {
                        if let Some(segment_file) = &preparing {
                            save_block_digest(segment_file, block).await;
                        }
                        task.sum_block(&reader, block, &mut sum).await.expect("digests are sound");
                    }
                    sum
                }));
            }
        }
        join_all(calls).await.into_iter().for_each(|part| sum.merge(part));
        sum
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        let (mut shares, mut calls) = (BTreeMap::<u64, Vec<Segment>>::new(), Vec::new());
        for batch in task.batches(&segments) {
            let number = if let [segment] = batch { segment.first_sequence } else { digest_number(batch) };
            shares.entry(number % NODES).or_default().extend(batch);
        }
        // A TraceQL query keeps every node's lanes busy, so only one node's share of it is run.
        shares.retain(|&node, _| node == 0 || !matches!(task.effort(), Effort::Query | Effort::Metric));
        for (node, share) in shares {
            let (share, mut lanes) = (task.sift(&self.reader(node), &share), Vec::new());
            for lane in 0..LANES {
                let batches = Vec::from_iter(task.batches(&share).into_iter().skip(lane).step_by(LANES).map(Vec::from));
                let (task, reader) = (task.clone(), self.reader(node));
                let preparing = self.is_preparing.then(|| self.segment_file.clone());
                lanes.push(self.threads.spawn(async move {
                    let mut outcome = Outcome::default();
                    for batch in batches {
                        if let Some(segment_file) = &preparing
                            && let Ok(Warmed::Made(Some(digests))) = reader.warm(&batch).await
                        {
                            std::fs::write(segment_file.path("digests", batch[0].run()), digests)
                                .expect("there is room");
                        }
                        task.run(&reader, &batch, &mut outcome).await;
                    }
                    outcome
                }));
            }
            calls.push(
                self.call(async { merged(join_all(lanes).await.into_iter().map(|it| it.expect("no task panics"))) }),
            );
        }
        merged(join_all(calls).await)
    }
}

fn merged(parts: impl IntoIterator<Item = Outcome>) -> Outcome {
    let mut outcome = Outcome::default();
    parts.into_iter().for_each(|part| outcome.merge(part));
    outcome
}

/// Gives one segment in place of all of a block's parts. Its digest then has the cells that theirs would give it.
struct StandIn(Arc<SegmentFile>, Segment);

#[async_trait]
impl Backend for StandIn {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&self.0.table))
    }

    async fn sum_blocks(&self, task: &Task, blocks: &[BlockStamp]) -> Summed {
        let outcome = if blocks.is_empty() { Outcome::default() } else { self.run(task, Vec::new()).await };
        Summed { outcome, blocks: blocks.iter().map(|block| block.number).collect() }
    }

    async fn run(&self, task: &Task, _: Vec<Segment>) -> Outcome {
        task.run_all(&Reader::new(self.0.clone(), 0), &[self.1]).await
    }
}

async fn save_block_digest(segment_file: &Arc<SegmentFile>, block: BlockStamp) {
    let path = segment_file.path("block", block.number);
    if !path.exists() {
        let runs = segment_file.table.runs().filter(|run| block.runs().contains(&run.number));
        let end_ns = runs.fold(Bounds::default(), |all, run| all.union(run.coverage.end_ns));
        let [first_s, last_s] = [end_ns.min, end_ns.max].map(|time_ns| (time_ns - START_NS).div_euclid(SECOND_NS));
        let stand_in = StandIn(
            segment_file.clone(),
            segment_file.past.thinned(first_s..last_s + 1, block.least_grain_ns() / SECOND_NS),
        );
        let digest = Engine::over(stand_in).make_block_digest(block).await.expect("the block is settled");
        std::fs::write(path, digest).expect("there is room");
    }
}
