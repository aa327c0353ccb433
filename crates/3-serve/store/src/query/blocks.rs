//! Roll-ups of hours and days. Runs form a tree of blocks, 16 to each, and a block's digest has coarse steps.
//!
//! A query takes the largest blocks in which none of its own steps begins inside one of the digest's. Elsewhere, and
//! where a digest is missing, it goes down to the block's parts. So its answer is exact, and round steps make it quick.

use std::ops::Range;

use futures::future::join;
use reqpath_records::SECOND_NS;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::task::Work;
use super::{Backend, Engine, Outcome, Task, block_digest, digest, unavailable};
use crate::rollup::{Detail, Window};
use crate::{Bounds, QueryError, Run, SegmentTable};

const PARTS_BITS: u32 = 4;
/// With six busy nodes, blocks last 2 minutes, 36 minutes, 10 hours and 6 days.
const TIERS: u32 = 4;
const TIER_SHIFT: u32 = 60;
/// Each divides the next.
const GRAINS_S: [i64; 10] = [10, 30, 60, 300, 600, 1_800, 3_600, 10_800, 21_600, 86_400];
/// Raise it when the form or meaning of blocks' digests changes, and older ones are made again.
const VERSION: u8 = 1;

/// Steps of at least this length are quickest if they begin at multiples of the result.
pub fn round_grain_ns(step_ns: i64) -> i64 {
    GRAINS_S.into_iter().rfind(|grain_s| grain_s * SECOND_NS <= step_ns).unwrap_or(GRAINS_S[0]) * SECOND_NS
}

/// One state of a block. Merging and thinning change no roll-up, and within a block they do not change this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockStamp {
    /// Its tier, above its place in that.
    pub number: u64,
    pub(super) state: u64,
    length_ns: i64,
}

impl BlockStamp {
    /// Their numbers.
    pub fn runs(&self) -> Range<u64> {
        runs_of((self.number >> TIER_SHIFT) as u32, self.number % (1 << TIER_SHIFT))
    }

    /// What is charted has few cells, and is asked for in many steps.
    pub(super) fn grain_ns(&self, detail: Detail) -> i64 {
        round_grain_ns(self.length_ns / if matches!(detail, Detail::Requests | Detail::Versions) { 4 } else { 1 })
    }

    /// The finest step that its digest has.
    pub fn least_grain_ns(&self) -> i64 {
        self.grain_ns(Detail::Requests)
    }
}

fn runs_of(tier: u32, place: u64) -> Range<u64> {
    place << (tier * PARTS_BITS)..(place + 1) << (tier * PARTS_BITS)
}

#[derive(Default, Serialize, Deserialize)]
pub struct Summed {
    pub outcome: Outcome,
    /// The numbers of the blocks that are in it.
    pub blocks: Vec<u64>,
}

impl Summed {
    pub fn merge(&mut self, other: Summed) {
        self.outcome.merge(other.outcome);
        self.blocks.extend(other.blocks);
    }
}

/// Runs of the table, oldest first, in whole blocks.
pub(super) struct Tree {
    runs: Vec<Run>,
    /// The runs whose blocks get digests. Retention keeps changing the oldest, and commits the newest.
    settled: Range<u64>,
    first_fresh_run: u64,
}

/// At tier zero it is one run.
#[derive(Clone, Copy)]
struct Block<'a> {
    tier: u32,
    runs: &'a [Run],
}

fn blocks_of(runs: &[Run], tier: u32) -> Vec<Block<'_>> {
    let place = |run: &Run| run.number >> (tier * PARTS_BITS);
    runs.chunk_by(|run, next| place(run) == place(next)).map(|runs| Block { tier, runs }).collect()
}

impl<'a> Block<'a> {
    fn parts(self) -> Vec<Block<'a>> {
        blocks_of(self.runs, self.tier - 1)
    }

    fn bounds(self, of: fn(&Run) -> Bounds) -> Bounds {
        self.runs.iter().map(of).fold(Bounds::default(), Bounds::union)
    }

    fn start_ns(self) -> Bounds {
        self.bounds(|run| run.coverage.start_ns)
    }
}

impl Tree {
    /// It has every run that overlaps these times. A block that is mostly outside them is left to its parts.
    pub fn around(table: &SegmentTable, start_ns: Bounds) -> Self {
        let mut numbers = table.runs().filter(|run| run.coverage.start_ns.overlaps(start_ns)).map(|run| run.number);
        let first = numbers.next().unwrap_or(0);
        let count = numbers.next_back().unwrap_or(first) + 1 - first;
        Self::of(table, first.saturating_sub(count)..first + 2 * count)
    }

    fn of(table: &SegmentTable, wanted: Range<u64>) -> Self {
        let [oldest, newest] = [table.runs().next(), table.runs().next_back()].map(|it| it.map_or(0, |it| it.number));
        let first_fresh_run = digest::first_fresh_run(table);
        Tree {
            runs: table.runs().filter(|run| wanted.contains(&run.number)).cloned().collect(),
            settled: wanted.start.max(oldest + 1)..wanted.end.min(newest).min(first_fresh_run),
            first_fresh_run,
        }
    }

    /// `None` for a block that gets no digest.
    fn stamp(&self, block: Block) -> Option<BlockStamp> {
        let (first, last) = (block.runs.first()?, block.runs.last()?);
        let place = first.number >> (block.tier * PARTS_BITS);
        let runs = runs_of(block.tier, place);
        (block.tier > 0 && self.settled.start <= runs.start && runs.end <= self.settled.end).then_some(())?;
        let ends = (first.segments().next()?.first_sequence, last.segments().next_back()?.last_sequence);
        let (commits, sealed_ns) = (block.runs.iter().map(Run::commits).sum::<u64>(), block.bounds(|it| it.sealed_ns));
        let state = postcard::to_stdvec(&(VERSION, ends, commits, sealed_ns, block.start_ns()));
        Some(BlockStamp {
            number: u64::from(block.tier) << TIER_SHIFT | place,
            state: xxh3_64(&state.expect("numbers serialize")),
            length_ns: sealed_ns.max.saturating_sub(sealed_ns.min),
        })
    }

    /// Parts these into blocks whose digests serve the window, and runs.
    fn choose<'a>(&self, mut open: Vec<Block<'a>>, window: &Window) -> (Vec<(BlockStamp, Block<'a>)>, Vec<Run>) {
        let (mut blocks, mut runs) = (Vec::new(), Vec::new());
        while let Some(block) = open.pop() {
            let start_ns = block.start_ns();
            let serves =
                |stamp: &BlockStamp| window.details().iter().all(|&it| !window.cuts(start_ns, stamp.grain_ns(it)));
            if !start_ns.overlaps(window.start_ns()) {
                continue;
            } else if block.tier == 0 {
                runs.extend_from_slice(block.runs);
            } else if let Some(stamp) = self.stamp(block).filter(serves) {
                blocks.push((stamp, block));
            } else {
                open.extend(block.parts());
            }
        }
        runs.sort_by_key(|run| run.number);
        (blocks, runs)
    }
}

impl<B: Backend> Engine<B> {
    pub(super) async fn sum_tree(&self, tree: &Tree, window: &Window) -> Outcome {
        let (mut open, mut outcome) = (blocks_of(&tree.runs, TIERS), Outcome::default());
        while !open.is_empty() && !outcome.is_too_large {
            let missing = self.sum_once(tree, open, window, &mut outcome).await;
            open = missing.into_iter().flat_map(Block::parts).collect();
        }
        outcome
    }

    /// Returns the blocks whose digests no node had.
    async fn sum_once<'a>(
        &self,
        tree: &Tree,
        open: Vec<Block<'a>>,
        window: &Window,
        sum: &mut Outcome,
    ) -> Vec<Block<'a>> {
        let task = Task(Work::Rollup(Window { first_fresh_run: tree.first_fresh_run, ..window.clone() }));
        let (blocks, runs) = tree.choose(open, window);
        let stamps = Vec::from_iter(blocks.iter().map(|&(stamp, _)| stamp));
        let (mut summed, rest) = join(self.backend.sum_blocks(&task, &stamps), self.run_in_rounds(&task, runs)).await;
        sum.merge(summed.outcome);
        sum.merge(rest);
        summed.blocks.sort_unstable();
        blocks.into_iter().filter(|(it, _)| summed.blocks.binary_search(&it.number).is_err()).map(|it| it.1).collect()
    }

    /// The file to save. It fails until the block's parts have theirs, and if the block has changed.
    pub async fn make_block_digest(&self, stamp: BlockStamp) -> Result<Vec<u8>, QueryError> {
        let tree = self.backend.table(|table| Tree::of(table, stamp.runs())).await?;
        let block = Block { tier: (stamp.number >> TIER_SHIFT) as u32, runs: &tree.runs };
        if tree.stamp(block) != Some(stamp) {
            return Err(QueryError::Unavailable("the block has changed".into()));
        }
        let mut sum = Outcome::default();
        for detail in Detail::ALL {
            let window = Window::for_digest(detail, stamp.grain_ns(detail));
            if !self.sum_once(&tree, block.parts(), &window, &mut sum).await.is_empty() {
                return Err(QueryError::Unavailable("a part has no digest yet".into()));
            } else if sum.partial().is_some() {
                return Err(unavailable(sum));
            }
        }
        let mut cells = sum.sum.into_cells()?;
        cells.bound_addresses();
        Ok(block_digest::encode(stamp, &cells))
    }
}

/// Those that should have digests: the lowest tier first, and in each the newest.
pub fn settled_blocks(table: &SegmentTable) -> Vec<BlockStamp> {
    let tree = Tree::of(table, 0..u64::MAX);
    let blocks = (1..=TIERS).flat_map(|tier| blocks_of(&tree.runs, tier).into_iter().rev());
    blocks.filter_map(|block| tree.stamp(block)).collect()
}
