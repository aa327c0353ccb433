//! Which of one host's spans are in committed traces.

use std::collections::VecDeque;
use std::ops::Range;

/// A window of bits over ordinals. All ordinals below the window are sealed.
#[derive(Debug)]
pub(crate) struct SealedSet {
    first_word: u64,
    words: VecDeque<u64>,
}

impl SealedSet {
    /// Everything below `end` but the exceptions.
    pub fn below(end: u64, except: impl Iterator<Item = u64> + Clone) -> Self {
        let first_word = except.clone().min().unwrap_or(end) / 64;
        let mut words: VecDeque<u64> = (first_word..end / 64).map(|_| u64::MAX).collect();
        words.push_back((1 << (end % 64)) - 1);
        except.for_each(|ordinal| words[(ordinal / 64 - first_word) as usize] &= !(1 << (ordinal % 64)));
        SealedSet { first_word, words }
    }

    pub fn insert(&mut self, ordinal: u64) {
        let Some(index) = (ordinal / 64).checked_sub(self.first_word) else { return };
        if index as usize >= self.words.len() {
            self.words.resize(index as usize + 1, 0);
        }
        self.words[index as usize] |= 1 << (ordinal % 64);
    }

    pub fn contains(&self, ordinal: u64) -> bool {
        self.word(ordinal / 64) >> (ordinal % 64) & 1 == 1
    }

    pub fn contains_all(&self, mut ordinals: Range<u64>) -> bool {
        ordinals.all(|ordinal| self.contains(ordinal))
    }

    /// No ordinal from here on is sealed.
    pub fn end(&self) -> u64 {
        let last = self.words.back().map_or(0, |word| word.leading_zeros());
        (self.first_word + self.words.len() as u64) * 64 - u64::from(last)
    }

    pub fn count(&self) -> u64 {
        self.first_word * 64 + self.words.iter().map(|word| u64::from(word.count_ones())).sum::<u64>()
    }

    pub fn shrink(&mut self) {
        while self.words.pop_front_if(|word| *word == u64::MAX).is_some() {
            self.first_word += 1;
        }
    }

    fn word(&self, number: u64) -> u64 {
        number
            .checked_sub(self.first_word)
            .map_or(u64::MAX, |index| self.words.get(index as usize).copied().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceptions_stay_unsealed_until_inserted() {
        let mut sealed = SealedSet::below(200, [70, 199].into_iter());
        assert_eq!((0..260).filter(|&ordinal| !sealed.contains(ordinal)).take(3).collect::<Vec<_>>(), [70, 199, 200]);
        assert_eq!(sealed.count(), 198);
        [70, 70, 3, 500].into_iter().for_each(|ordinal| sealed.insert(ordinal));
        sealed.shrink();
        assert_eq!((sealed.count(), sealed.end()), (200, 501));
        assert!(sealed.contains_all(0..199) && sealed.contains(500) && !sealed.contains_all(190..200));
    }
}
