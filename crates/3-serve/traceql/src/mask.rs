//! Some of a trace's spans, as a bit for each.

use smallvec::{SmallVec, smallvec};

/// Nearly every trace fits without an allocation.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Mask(SmallVec<[u64; 4]>);

impl Mask {
    pub fn none(spans: usize) -> Self {
        Mask(smallvec![0; spans.div_ceil(64)])
    }

    pub fn all(spans: usize) -> Self {
        Mask((0..spans.div_ceil(64)).map(|word| u64::MAX >> (64 * word + 64).saturating_sub(spans)).collect())
    }

    #[inline]
    pub fn has(&self, index: usize) -> bool {
        self.0[index / 64] >> (index % 64) & 1 == 1
    }

    #[inline]
    pub fn add_if(&mut self, index: usize, is_added: bool) {
        self.0[index / 64] |= u64::from(is_added) << (index % 64);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn add_all(&mut self, other: &Mask) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    pub fn remove_all(&mut self, other: &Mask) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= !other);
    }

    pub fn keep_all(&mut self, other: &Mask) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= other);
    }

    #[inline]
    pub fn retain(&mut self, mut is_kept: impl FnMut(usize) -> bool) {
        for (first, word) in (0..).step_by(64).zip(&mut self.0) {
            *word = bits(*word).fold(0, |kept, bit| kept | u64::from(is_kept(first + bit)) << bit);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..).step_by(64).zip(&self.0).flat_map(|(first, &word)| bits(word).map(move |bit| first + bit))
    }
}

#[inline]
fn bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}
