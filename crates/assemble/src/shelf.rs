//! Where a shard keeps its fragments: encoded, side by side in small blocks that are freed whole.
//!
//! Most fragments wait for seconds, so their cost is in the memory that they take and in allocating it. One that
//! stays long keeps its block, which is why blocks are small.

use std::ops::Range;

use reqpath_records::Reason;
use reqpath_records::wire::Writer;
use rustc_hash::FxHashMap;

use crate::mail::{Beyond, Home};
use crate::wire::PieceParts;

const BLOCK_FRAGMENTS: u32 = 32;
const BLOCK_BYTES: usize = 3 << 10;
/// A block with less room left than this is closed, so that it seldom has to grow.
const FRAGMENT_BYTES_TYPICAL_MAX: usize = 256;

pub(crate) struct Shelf<Role> {
    /// By the serial number of their first fragment.
    blocks: FxHashMap<u32, Block<Role>>,
    next_serial: u32,
}

pub(crate) struct Block<Role> {
    held: Vec<Option<Held<Role>>>,
    remaining: usize,
    pub spans: Writer,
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
        Shelf { blocks: FxHashMap::default(), next_serial: 0 }
    }
}

impl<Role> Shelf<Role> {
    /// `fill` gets the fragment's block and serial number, and adds its spans and calls to the block.
    pub fn add(&mut self, fill: impl FnOnce(&mut Block<Role>, u32) -> Held<Role>) {
        let (first, index) = locate(self.next_serial);
        let block = self.blocks.entry(first).or_insert_with(|| Block {
            held: Vec::with_capacity(BLOCK_FRAGMENTS as usize),
            remaining: 0,
            spans: Writer(Vec::with_capacity(BLOCK_BYTES)),
            beyonds: Vec::with_capacity(2 * BLOCK_FRAGMENTS as usize),
        });
        let held = fill(block, self.next_serial);
        block.held.resize_with(index, || None);
        block.held.push(Some(held));
        block.remaining += 1;
        let is_full = block.spans.0.len() + FRAGMENT_BYTES_TYPICAL_MAX > BLOCK_BYTES;
        self.next_serial = if is_full { first.wrapping_add(BLOCK_FRAGMENTS) } else { self.next_serial.wrapping_add(1) };
    }

    pub fn get(&self, home: Home) -> Option<(&Held<Role>, PieceParts<'_>)> {
        let (first, index) = locate(home.serial);
        let block = self.blocks.get(&first)?;
        let held = block.held.get(index)?.as_ref()?;
        let (spans, beyonds) = (&block.spans.0[wide(&held.bytes)], &block.beyonds[wide(&held.calls)]);
        Some((held, PieceParts { home, has_request: held.has_request, gaps: &held.gaps, beyonds, spans }))
    }

    /// With what lies beyond each of its calls.
    pub fn get_mut(&mut self, home: Home) -> Option<(&mut Held<Role>, &mut [Beyond])> {
        let (first, index) = locate(home.serial);
        let block = self.blocks.get_mut(&first)?;
        let held = block.held.get_mut(index)?.as_mut()?;
        let calls = wide(&held.calls);
        Some((held, &mut block.beyonds[calls]))
    }

    /// Reads both ends of a fragment, for [`warm`](crate::warm::warm).
    pub fn touch(&self, home: Home) -> Option<u64> {
        let (_, PieceParts { beyonds, spans, .. }) = self.get(home)?;
        Some(u64::from(spans.first()? ^ spans.last()?) + u64::from(beyonds.first() == Some(&Beyond::Nothing)))
    }

    pub fn remove(&mut self, home: Home) {
        let (first, index) = locate(home.serial);
        let Some(block) = self.blocks.get_mut(&first) else { return };
        block.held[index] = None;
        block.remaining -= 1;
        if block.remaining == 0 {
            self.blocks.remove(&first);
        }
    }

    /// Each fragment with its serial number.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u32, &mut Held<Role>)> {
        self.blocks.iter_mut().flat_map(|(&first, block)| {
            (0..).zip(&mut block.held).filter_map(move |(index, held)| Some((first + index, held.as_mut()?)))
        })
    }
}

/// A serial number's block, and its index there.
fn locate(serial: u32) -> (u32, usize) {
    (serial - serial % BLOCK_FRAGMENTS, (serial % BLOCK_FRAGMENTS) as usize)
}

impl<Role> Held<Role> {
    pub fn add_gap(&mut self, gap: Reason) {
        if !self.gaps.contains(&gap) {
            self.gaps = self.gaps.iter().copied().chain([gap]).collect();
        }
    }
}
