//! Where a shard keeps its fragments: encoded, side by side in small blocks that are freed whole.
//!
//! Most fragments wait for seconds, so their cost is in the memory that they take and in allocating it. One that
//! stays long keeps its block, which is why blocks are small.

use std::ops::Range;

use reqpath_records::Reason;
use slotmap::{DefaultKey, SlotMap};

use crate::mail::{Beyond, Home};
use crate::wire::PieceParts;

const BLOCK_FRAGMENTS: usize = 32;
const BLOCK_BYTES: usize = 5 << 10;
/// A block with less room left than this is closed, so that it seldom has to grow.
const FRAGMENT_BYTES_TYPICAL_MAX: usize = 512;
const CACHE_LINE_BYTES: usize = 64;

pub(crate) struct Shelf<Role> {
    blocks: SlotMap<DefaultKey, Block<Role>>,
    filling: DefaultKey,
}

pub(crate) struct Block<Role> {
    held: Vec<Option<Held<Role>>>,
    remaining: usize,
    pub spans: Vec<u8>,
    /// One for each call.
    pub beyonds: Vec<Beyond>,
}

pub(crate) struct Held<Role> {
    /// In its block's `spans`.
    pub bytes: Range<u32>,
    /// In its block's `beyonds`.
    pub calls: Range<u32>,
    pub has_request: bool,
    /// Calls that have no verdict yet.
    pub unanswered: u32,
    pub gaps: Box<[Reason]>,
    pub role: Role,
}

fn wide(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

impl<Role> Default for Shelf<Role> {
    fn default() -> Self {
        Shelf { blocks: SlotMap::new(), filling: DefaultKey::default() }
    }
}

impl<Role> Shelf<Role> {
    /// `fill` gets the block, with its key and the fragment's index in it, and adds the fragment's spans and calls.
    pub fn add(&mut self, fill: impl FnOnce(&mut Block<Role>, DefaultKey, u16) -> Held<Role>) {
        let has_room = |block: &Block<Role>| {
            block.held.len() < BLOCK_FRAGMENTS && block.spans.len() + FRAGMENT_BYTES_TYPICAL_MAX < BLOCK_BYTES
        };
        if !self.blocks.get(self.filling).is_some_and(has_room) {
            let (held, spans) = (Vec::with_capacity(BLOCK_FRAGMENTS), Vec::with_capacity(BLOCK_BYTES));
            self.filling = self.blocks.insert(Block {
                held,
                remaining: 0,
                spans,
                beyonds: Vec::with_capacity(2 * BLOCK_FRAGMENTS),
            });
        }
        let block = &mut self.blocks[self.filling];
        let held = fill(block, self.filling, block.held.len() as u16);
        block.held.push(Some(held));
        block.remaining += 1;
    }

    pub fn get(&self, home: Home) -> Option<(&Held<Role>, PieceParts<'_>)> {
        let block = self.blocks.get(home.block)?;
        let held = block.held.get(usize::from(home.index))?.as_ref()?;
        let (spans, beyonds) = (&block.spans[wide(&held.bytes)], &block.beyonds[wide(&held.calls)]);
        Some((held, PieceParts { home, has_request: held.has_request, gaps: &held.gaps, beyonds, spans }))
    }

    /// With what lies beyond each of its calls.
    pub fn get_mut(&mut self, home: Home) -> Option<(&mut Held<Role>, &mut [Beyond])> {
        let block = self.blocks.get_mut(home.block)?;
        let held = block.held.get_mut(usize::from(home.index))?.as_mut()?;
        let calls = wide(&held.calls);
        Some((held, &mut block.beyonds[calls]))
    }

    /// Reads the start of a fragment, for [`warm`](crate::warm::warm).
    pub fn touch(&self, home: Home) -> Option<u64> {
        let (_, PieceParts { beyonds, spans, .. }) = self.get(home)?;
        let lines = [0, CACHE_LINE_BYTES, 2 * CACHE_LINE_BYTES].map(|at| spans[at.min(spans.len() - 1)]);
        Some(u64::from(lines[0] ^ lines[1] ^ lines[2]) + u64::from(beyonds.first() == Some(&Beyond::Nothing)))
    }

    pub fn remove(&mut self, home: Home) {
        let block = &mut self.blocks[home.block];
        block.held[usize::from(home.index)] = None;
        block.remaining -= 1;
        if block.remaining == 0 {
            self.blocks.remove(home.block);
        }
    }

    /// Each fragment with its block's key and its index there.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (DefaultKey, u16, &mut Held<Role>)> {
        self.blocks.iter_mut().flat_map(|(key, block)| {
            (0..).zip(&mut block.held).filter_map(move |(index, held)| Some((key, index, held.as_mut()?)))
        })
    }
}

impl<Role> Held<Role> {
    pub fn add_gap(&mut self, gap: Reason) {
        if !self.gaps.contains(&gap) {
            self.gaps = self.gaps.iter().copied().chain([gap]).collect();
        }
    }
}
