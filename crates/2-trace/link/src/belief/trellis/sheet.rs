//! A weight for each call of a strand, most of them zero, in blocks that the processor handles at once.

pub const BLOCK: usize = 8;
pub type Block = [f32; BLOCK];

/// Weights for a run of whole blocks.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub first: usize,
    pub blocks: &'a [Block],
}

#[derive(Default)]
pub struct Sheet {
    blocks: Vec<Block>,
    /// A bit for each block that may not be zero.
    used: Vec<u64>,
}

#[inline(always)]
pub fn product(one: &Block, other: &Block) -> Block {
    let mut product = *one;
    for lane in 0..BLOCK {
        product[lane] *= other[lane];
    }
    product
}

#[inline(always)]
fn add_to(sums: &mut Block, block: &Block, factor: f32) {
    let block = *block;
    for lane in 0..BLOCK {
        sums[lane] += factor * block[lane];
    }
}

/// Adds up blocks lane by lane first, which a plain sum of floats is not free to do.
#[inline(always)]
pub fn total(blocks: impl Iterator<Item = Block>) -> f32 {
    let mut sums = [0.0; BLOCK];
    for block in blocks {
        add_to(&mut sums, &block, 1.0);
    }
    let [a, b, c, d, e, f, g, h] = sums;
    ((a + e) + (c + g)) + ((b + f) + (d + h))
}

/// The lanes of a block that exceed a weight.
#[inline(always)]
pub fn lanes_above(block: &Block, weight_min: f32) -> impl Iterator<Item = usize> + use<> {
    let mut bits = 0_u32;
    for (lane, &weight) in block.iter().enumerate() {
        bits |= if weight > weight_min { 1 << lane } else { 0 };
    }
    set_bits(bits.into())
}

fn set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}

impl Sheet {
    pub fn resize(&mut self, calls: usize) {
        self.clear();
        self.blocks.resize(calls.div_ceil(BLOCK), [0.0; BLOCK]);
        self.used.resize(self.blocks.len().div_ceil(64), 0);
    }

    #[inline]
    pub fn get(&self, place: usize) -> f32 {
        self.blocks[place / BLOCK][place % BLOCK]
    }

    #[inline]
    pub fn set(&mut self, place: usize, weight: f32) {
        self.blocks[place / BLOCK][place % BLOCK] = weight;
        self.used[place / BLOCK / 64] |= 1 << (place / BLOCK % 64);
    }

    #[inline(always)]
    pub fn add(&mut self, run: Run, factor: f32) {
        let end = run.first + run.blocks.len();
        for (sums, block) in self.blocks[run.first..end].iter_mut().zip(run.blocks) {
            add_to(sums, block, factor);
        }
        let mut first = run.first;
        while first < end {
            let count = (end - first).min(64 - first % 64);
            self.used[first / 64] |= u64::MAX >> (64 - count) << (first % 64);
            first += count;
        }
    }

    /// Each block of a run times this sheet's.
    #[inline]
    pub fn times(&self, run: Run) -> impl Iterator<Item = Block> {
        self.blocks[run.first..].iter().zip(run.blocks).map(|(own, block)| product(own, block))
    }

    /// The blocks that may not be zero, with their numbers.
    pub fn used_blocks(&self) -> impl Iterator<Item = (usize, &Block)> {
        let numbers =
            self.used.iter().enumerate().flat_map(|(word, &bits)| set_bits(bits).map(move |bit| 64 * word + bit));
        numbers.map(|number| (number, &self.blocks[number]))
    }

    pub fn clear(&mut self) {
        for (word, bits) in self.used.iter_mut().enumerate() {
            set_bits(std::mem::take(bits)).for_each(|bit| self.blocks[64 * word + bit] = [0.0; BLOCK]);
        }
    }
}
