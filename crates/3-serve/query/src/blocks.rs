//! The digests of blocks, which make hours and days quick to add up. A digester and its deputy each make and keep one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use reqpath_blobs::{Peer, Registry};
use reqpath_platform::{Service, owned};
use reqpath_store::{BlockStamp, Summed, Task, settled_blocks};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::lane::priority_of;
use crate::saved::{BLOCKS, Saved};
use crate::warm::{is_keeper, keeper_of};
use crate::worker::{Request, TASK_LIMIT};
use crate::{ClusterTraces, Node};

const INTERVAL: Duration = Duration::from_secs(5);
/// By then the other nodes should have made its parts.
const RETRY_PAUSE: Duration = Duration::from_secs(20);
/// With days to catch up on, it rests this many times as long as it works, and more while linking is behind.
const REST_FACTOR: u32 = 2;
const BEHIND_REST_FACTOR: u32 = 15;
/// A node's share is cut into requests of so many, which run side by side.
const REQUEST_BLOCKS_MAX: usize = 12;

impl Node {
    pub(crate) async fn sum_blocks(self: &Arc<Self>, task: &Task, blocks: &[BlockStamp]) -> Summed {
        let (peers, mut sum) = (self.catalog.peers(), Summed::default());
        for is_deputy in [false, true] {
            let mut shares = BTreeMap::<usize, Vec<BlockStamp>>::new();
            sum.blocks.sort_unstable();
            for block in blocks.iter().filter(|block| sum.blocks.binary_search(&block.number).is_err()) {
                let keeper = keeper_of(block.number, &peers, is_deputy);
                keeper.into_iter().for_each(|place| shares.entry(place).or_default().push(*block));
            }
            let mut asked = Vec::new();
            for (&place, share) in &shares {
                asked.extend(share.chunks(REQUEST_BLOCKS_MAX).map(|it| self.sum_blocks_at(&peers[place], task, it)));
            }
            join_all(asked).await.into_iter().flatten().for_each(|part| sum.merge(part));
        }
        self.count("blocks_summed", sum.blocks.len() as u64);
        sum
    }

    async fn sum_blocks_at(self: &Arc<Self>, peer: &Peer, task: &Task, blocks: &[BlockStamp]) -> Option<Summed> {
        let (task, blocks) = (Box::new(task.clone()), blocks.to_vec());
        if peer.id == self.catalog.node_id() {
            let (mut summing, runtime) = (JoinSet::new(), self.platform.machine.query_runtime(priority_of(&task)));
            summing.spawn_on(owned(self.clone().sum_blocks_here(task, blocks)), &runtime);
            return summing.join_next().await?.ok()?.ok();
        } else if self.blobs.health().is_silent(peer.id) {
            return None;
        }
        let request = Request::SumBlocks(task, blocks);
        tokio::select! {
            biased;
            sum = self.platform.network.ask(&peer.address, Service::Query, &request, TASK_LIMIT) => sum.ok(),
            () = self.falls_silent(peer) => None,
        }
    }

    pub(crate) async fn sum_blocks_here(
        self: Arc<Self>,
        mut task: Box<Task>,
        blocks: Vec<BlockStamp>,
    ) -> Result<Summed, String> {
        task.lower_members_max(self.members_max());
        let mut sum = Summed::default();
        for block in blocks {
            let slot = self.slot_for(&task).await;
            task.sum_block(&self.reader, block, &mut sum).await?;
            drop(slot);
            if sum.blocks.last() != Some(&block.number) {
                self.lacking_blocks.lock().insert(block.number, block);
            }
            tokio::task::yield_now().await;
        }
        Ok(sum)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Saved,
    /// It is to be made from this time on, whatever its file says of itself.
    Lacking(Instant),
}

struct Keeper {
    traces: Arc<ClusterTraces>,
    files: Saved,
    known: BTreeMap<u64, (BlockStamp, Standing)>,
}

pub(crate) async fn keep_digests(traces: Arc<ClusterTraces>) {
    let node = traces.backend().0.clone();
    let blocks = || settled_blocks(&node.catalog.read(|state| state.segments.clone()));
    while blocks().is_empty() {
        sleep(INTERVAL).await;
    }
    let mut keeper = Keeper { traces, files: Saved::list(&*node.platform.disk, BLOCKS).await, known: BTreeMap::new() };
    loop {
        let (next_turn, peers) = (Instant::now() + INTERVAL, node.catalog.peers());
        // A catalog that is still catching up may lack blocks that it will list.
        if node.catalog.readiness().is_ok() {
            let blocks = blocks();
            keeper.keep_only(&node, &blocks).await;
            for &block in blocks.iter().filter(|block| is_keeper(node.catalog.id(), block.number, &peers)) {
                keeper.tend(&node, block).await;
                if Instant::now() >= next_turn {
                    break;
                }
            }
        }
        tokio::time::sleep_until(next_turn).await;
    }
}

impl Keeper {
    async fn keep_only(&mut self, node: &Node, blocks: &[BlockStamp]) {
        let listed = BTreeMap::from_iter(blocks.iter().map(|block| (block.number, block)));
        self.known.retain(|number, (block, _)| listed.get(number) == Some(&&*block));
        for (number, block) in std::mem::take(&mut *node.lacking_blocks.lock()) {
            if self.known.get(&number) == Some(&(block, Standing::Saved)) {
                self.known.insert(number, (block, Standing::Lacking(Instant::now())));
            }
        }
        self.files.retain(&*node.platform.disk, |number| listed.contains_key(&number)).await;
    }

    async fn tend(&mut self, node: &Node, block: BlockStamp) {
        let is_saved = match self.known.get(&block.number) {
            None => node.reader.has_block_digest(block).await || self.make(node, block).await,
            Some(&(_, Standing::Lacking(due))) if due <= Instant::now() => self.make(node, block).await,
            Some(_) => return,
        };
        let standing = if is_saved { Standing::Saved } else { Standing::Lacking(Instant::now() + RETRY_PAUSE) };
        self.known.insert(block.number, (block, standing));
    }

    async fn make(&mut self, node: &Node, block: BlockStamp) -> bool {
        let began = Instant::now();
        let is_made = match self.traces.make_block_digest(block).await {
            Ok(bytes) => self.files.save(&*node.platform.disk, block.number, bytes.into()).await.is_ok(),
            Err(_) => false,
        };
        node.count(if is_made { "block_digests_made" } else { "block_digests_put_off" }, 1);
        sleep(began.elapsed() * if node.catalog.is_behind() { BEHIND_REST_FACTOR } else { REST_FACTOR }).await;
        is_made
    }
}
