//! Where a shard keeps its fragments: encoded, side by side in small blocks that are freed whole.
//!
//! Most fragments wait for seconds, so each visit to one is a wait for memory. All of a fragment therefore lies in one
//! run of bytes, and its serial number is its address. One that stays long keeps its block, which is why blocks are small.

use bytemuck::{Pod, Zeroable};

use crate::inbox::{Beyond, Home, Verdict};
use crate::warm::{warm_ahead, warm_from};
use crate::wire::{ROOM, Sheet};

const BLOCK_BYTES: usize = 4 << 10;
/// Fragments begin at multiples of this.
const UNIT_BYTES: usize = 8;
const BLOCK_UNITS: u32 = (BLOCK_BYTES / UNIT_BYTES) as u32;
/// A block with less room left than this is closed, so that it seldom has to grow.
const FRAGMENT_BYTES_TYPICAL_MAX: usize = 256;

pub(crate) struct Arena {
    /// A block's position is its number modulo the length, which is a power of two. At most half are in use.
    blocks: Vec<Block>,
    in_use: usize,
    /// Of the block that is being filled.
    first_serial: u32,
}

#[derive(Default)]
struct Block {
    first_serial: u32,
    /// Its fragments, and one more while it is being filled.
    users: u32,
    bytes: Sheet,
    /// The first sweep that saw it.
    swept_ns: Option<i64>,
}

/// Opens a fragment. An [`Answer`] for each call follows, and then the spans.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Label {
    calls: u32,
    span_bytes: u32,
    /// Calls that have no verdict yet.
    pub unanswered: u32,
    /// The place and slot of the root that claimed it.
    pub root: [u32; 2],
    /// The place of its caller, and once that has claimed it, the serial number.
    pub caller: [u32; 2],
    /// How many times it has been sent before, and the same of its caller when that last claimed it.
    pub round: u8,
    pub callers_round: u8,
    /// How many of the spans' first bytes say what a twin caller knows too.
    pub shared_bytes: u8,
    pub marks: Marks,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Marks(u8);

bitflags::bitflags! {
    impl Marks: u8 {
        /// If not, its head is its only call.
        const HAS_REQUEST = 1;
        const HAS_NOTES = 1 << 1;
        const ROOT = 1 << 2;
        const CLAIMED = 1 << 3;
        const TWIN = 1 << 4;
        const GONE = 1 << 5;
        /// It has left for its root, and is kept in case that tree is never committed.
        const SENT = 1 << 6;
        const HAS_CALLER = 1 << 7;
    }
}

/// A call's verdict.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Answer {
    pub beyond: [u32; 2],
    /// Zero until the verdict has come.
    state: u8,
}

impl Answer {
    pub const NONE: Answer = Answer { beyond: [0; 2], state: 0 };

    #[inline]
    pub fn of(verdict: &Verdict) -> Self {
        Answer { beyond: verdict.beyond.pack(), state: 1 + u8::from(verdict.is_twin) }
    }

    #[inline]
    pub fn has_come(&self) -> bool {
        self.state != 0
    }

    #[inline]
    pub fn is_twin(&self) -> bool {
        self.state == 2
    }

    #[inline]
    pub fn callee(&self) -> Option<Home> {
        Beyond::unpack(self.beyond).partner()
    }
}

pub(crate) struct Held<'a> {
    pub label: &'a mut Label,
    pub answers: &'a mut [Answer],
    pub spans: &'a [u8],
}

impl Label {
    /// Of a fragment that waits for its caller to claim it again.
    pub const NO_ROOT: [u32; 2] = [u32::MAX; 2];

    #[inline]
    pub fn is_ready_to_leave(&self) -> bool {
        let knows_where =
            self.marks.contains(Marks::ROOT) || self.marks.contains(Marks::CLAIMED) && { self.root } != Self::NO_ROOT;
        self.unanswered == 0 && knows_where && !self.marks.contains(Marks::SENT)
    }

    #[inline]
    pub fn is_unclaimed(&self) -> bool {
        !self.marks.intersects(Marks::ROOT | Marks::CLAIMED)
    }

    #[inline]
    pub fn span_count(&self) -> usize {
        usize::from(self.marks.contains(Marks::HAS_REQUEST)) + self.calls as usize
    }

    #[inline]
    fn answer_bytes(&self) -> usize {
        self.calls as usize * size_of::<Answer>()
    }

    #[inline]
    fn total_bytes(&self) -> usize {
        (size_of::<Label>() + self.answer_bytes() + self.span_bytes as usize).next_multiple_of(UNIT_BYTES)
    }
}

impl Default for Arena {
    fn default() -> Self {
        let mut arena = Arena { blocks: vec![Block::default()], in_use: 0, first_serial: 0 };
        arena.open_block();
        arena
    }
}

impl Arena {
    #[inline]
    pub fn next_serial(&self) -> u32 {
        self.first_serial + (self.blocks[self.position(self.first_serial)].bytes.len() / UNIT_BYTES) as u32
    }

    /// `write` adds the fragment's spans, and returns its label's `shared_bytes`.
    #[inline(always)]
    pub fn add(&mut self, calls: usize, marks: Marks, write: impl FnOnce(&mut Sheet) -> u8) {
        let position = self.position(self.first_serial);
        let Block { users, bytes, .. } = &mut self.blocks[position];
        let start = bytes.len();
        let spans_start = start + size_of::<Label>() + calls * size_of::<Answer>();
        bytes.skip(spans_start - start);
        let shared_bytes = write(bytes);
        let (calls, span_bytes) = (calls as u32, (bytes.len() - spans_start) as u32);
        let label = Label {
            calls,
            span_bytes,
            unanswered: calls,
            root: [0; 2],
            caller: [0; 2],
            round: 0,
            callers_round: 0,
            shared_bytes,
            marks,
        };
        let (label_bytes, answers) = bytes.content_mut()[start..spans_start].split_at_mut(size_of::<Label>());
        *bytemuck::from_bytes_mut(label_bytes) = label;
        if calls > 0 {
            bytemuck::cast_slice_mut(answers).fill(Answer::NONE);
        }
        bytes.skip(start + label.total_bytes() - bytes.len());
        warm_ahead(bytes.end());
        *users += 1;
        if bytes.len() + FRAGMENT_BYTES_TYPICAL_MAX > BLOCK_BYTES {
            self.close_block();
        }
    }

    #[inline(always)]
    pub fn get(&mut self, home: Home) -> Option<Held<'_>> {
        let (position, offset) = (self.position(home.serial), offset(home.serial));
        let block = &mut self.blocks[position];
        if block.first_serial != home.serial - home.serial % BLOCK_UNITS {
            return None;
        }
        let (label, rest) = block.bytes.content_mut().get_mut(offset..)?.split_at_mut_checked(size_of::<Label>())?;
        let label: &mut Label = bytemuck::from_bytes_mut(label);
        let (answers, rest) = rest.split_at_mut(label.answer_bytes());
        let spans = &rest[..label.span_bytes as usize];
        (!label.marks.contains(Marks::GONE)).then(|| Held { label, answers: bytemuck::cast_slice_mut(answers), spans })
    }

    #[inline]
    pub fn warm(&self, home: Home, bytes: usize) {
        if let Some(first) = self.blocks[self.position(home.serial)].bytes.content().get(offset(home.serial)) {
            warm_from(first, bytes);
        }
    }

    /// For a fragment that has been marked as gone.
    #[inline]
    pub fn release(&mut self, serial: u32) {
        let position = self.position(serial);
        let block = &mut self.blocks[position];
        block.users -= 1;
        if block.users == 0 {
            *block = Block::default();
            self.in_use -= 1;
        }
    }

    /// The serial numbers of the fragments that an earlier sweep saw more than `age_ns` ago. Some may be gone.
    pub fn sweep(&mut self, now_ns: i64, age_ns: i64) -> Vec<u32> {
        self.close_block();
        let mut serials = Vec::new();
        for block in self.blocks.iter_mut().filter(|block| !block.bytes.is_empty()) {
            let is_old = now_ns.saturating_sub(*block.swept_ns.get_or_insert(now_ns)) > age_ns;
            let mut offset = 0;
            while let Some(label) = block.bytes.content().get(offset..offset + size_of::<Label>()).filter(|_| is_old) {
                serials.push(block.first_serial + (offset / UNIT_BYTES) as u32);
                offset += bytemuck::from_bytes::<Label>(label).total_bytes();
            }
        }
        serials
    }

    /// The first sweep that saw any fragment which is still here.
    pub fn first_swept_ns(&self) -> Option<i64> {
        self.blocks.iter().filter_map(|block| block.swept_ns).min()
    }

    #[inline]
    fn position(&self, serial: u32) -> usize {
        (serial / BLOCK_UNITS) as usize & (self.blocks.len() - 1)
    }

    fn close_block(&mut self) {
        self.release(self.first_serial);
        self.open_block();
    }

    fn open_block(&mut self) {
        self.in_use += 1;
        if 2 * self.in_use > self.blocks.len() {
            let larger = (0..2 * self.blocks.len()).map(|_| Block::default()).collect();
            for block in std::mem::replace(&mut self.blocks, larger).into_iter().filter(|block| block.users > 0) {
                let position = self.position(block.first_serial);
                self.blocks[position] = block;
            }
        }
        loop {
            self.first_serial = self.first_serial.wrapping_add(BLOCK_UNITS);
            let (first_serial, position) = (self.first_serial, self.position(self.first_serial));
            if self.blocks[position].users == 0 {
                let bytes = Sheet::of_bytes(BLOCK_BYTES + 2 * ROOM);
                return self.blocks[position] = Block { first_serial, users: 1, bytes, swept_ns: None };
            }
        }
    }
}

#[inline]
fn offset(serial: u32) -> usize {
    (serial % BLOCK_UNITS) as usize * UNIT_BYTES
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    fn add(arena: &mut Arena, spans: &[u8]) -> Home {
        let home = Home { place: 0, serial: arena.next_serial() };
        arena.add(spans.len() % 3, Marks::empty(), |out| {
            out.extend(spans);
            0
        });
        home
    }

    #[test]
    fn fragments_of_any_size_are_found_while_the_arena_grows_and_its_numbers_wrap() {
        let mut arena = Arena::default();
        arena.release(arena.first_serial);
        arena.first_serial = 0u32.wrapping_sub(100 * BLOCK_UNITS);
        arena.open_block();
        let (stayer, mut passing) = (add(&mut arena, b"stays"), VecDeque::new());
        for number in 0..20_000 {
            let spans = vec![number as u8; if number % 500 == 0 { 3 * BLOCK_BYTES } else { number % 200 }];
            passing.push_back((add(&mut arena, &spans), spans));
            if passing.len() > 1000 {
                let (home, spans) = passing.pop_front().unwrap();
                let held = arena.get(home).unwrap();
                assert_eq!((held.spans, held.answers.len()), (&spans[..], spans.len() % 3));
                held.label.marks |= Marks::GONE;
                arena.release(home.serial);
                assert!(arena.get(home).is_none());
            }
        }
        assert!(arena.next_serial() < stayer.serial && arena.in_use < 50);
        assert_eq!(arena.get(stayer).unwrap().spans, b"stays");
    }
}
