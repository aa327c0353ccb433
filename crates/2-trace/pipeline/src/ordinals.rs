//! A set of one host's spans, by their ordinals.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A window of bits. All ordinals below the window are in the set, and none above it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ordinals {
    first_word: u64,
    /// A set bit is an ordinal that is missing, since most words then store as one byte.
    gaps: VecDeque<u64>,
}

/// The first word's place, and each word with how often it stands in a row.
type Runs = (u64, Vec<(u64, usize)>);

impl Ordinals {
    pub fn runs(&self) -> Runs {
        let (front, back) = self.gaps.as_slices();
        let runs = [front, back].into_iter().flat_map(|words| words.chunk_by(|one, next| one == next));
        (self.first_word, runs.map(|run| (run[0], run.len())).collect())
    }

    pub fn from_runs((first_word, runs): Runs) -> Self {
        Ordinals {
            first_word,
            gaps: runs.into_iter().flat_map(|(word, count)| std::iter::repeat_n(word, count)).collect(),
        }
    }

    /// Everything below `end` but the exceptions.
    pub fn below(end: u64, except: impl Iterator<Item = u64> + Clone) -> Self {
        let first_word = except.clone().min().unwrap_or(end) / 64;
        let mut gaps: VecDeque<u64> = (first_word..end / 64).map(|_| 0).collect();
        gaps.push_back(u64::MAX << (end % 64));
        except.for_each(|ordinal| gaps[(ordinal / 64 - first_word) as usize] |= 1 << (ordinal % 64));
        Ordinals { first_word, gaps }
    }

    #[inline]
    pub fn insert(&mut self, ordinal: u64) {
        let Some(index) = (ordinal / 64).checked_sub(self.first_word) else { return };
        if index as usize >= self.gaps.len() {
            self.gaps.resize(index as usize + 1, u64::MAX);
        }
        self.gaps[index as usize] &= !(1 << (ordinal % 64));
    }

    /// Takes no room if the range begins where a full set ends, however long it is.
    pub fn insert_all(&mut self, ordinals: Range<u64>) {
        if self.count_missing(0..ordinals.start) == 0 && self.end() <= ordinals.start {
            *self = Ordinals::below(ordinals.end, std::iter::empty());
        } else {
            ordinals.for_each(|ordinal| self.insert(ordinal));
        }
    }

    /// Adds the other set's members in the range, and perhaps a few of those beside it.
    pub fn add_from(&mut self, other: &Ordinals, ordinals: Range<u64>) {
        for word in (ordinals.start / 64).max(self.first_word)..ordinals.end.min(other.end()).div_ceil(64) {
            let index = (word - self.first_word) as usize;
            self.gaps.resize(self.gaps.len().max(index + 1), u64::MAX);
            self.gaps[index] &= other.gaps_in(word);
        }
    }

    #[inline]
    pub fn contains(&self, ordinal: u64) -> bool {
        self.gaps_in(ordinal / 64) >> (ordinal % 64) & 1 == 0
    }

    pub fn missing(&self, ordinals: Range<u64>) -> impl Iterator<Item = u64> {
        (ordinals.start.max(self.first_word * 64)..ordinals.end).filter(|&ordinal| !self.contains(ordinal))
    }

    pub fn count_missing(&self, Range { start, end }: Range<u64>) -> u64 {
        let from = |word: u64, ordinal: u64| u64::MAX.unbounded_shl(ordinal.saturating_sub(word * 64).min(64) as u32);
        // All beyond the window are missing, and a backlog has millions there.
        let window_end = ((self.first_word + self.gaps.len() as u64) * 64).min(end);
        let words = (start / 64).max(self.first_word)..window_end.div_ceil(64);
        let count = |word| u64::from((self.gaps_in(word) & from(word, start) & !from(word, end)).count_ones());
        words.map(count).sum::<u64>() + end.saturating_sub(window_end.max(start))
    }

    /// No ordinal from here on is in the set.
    pub fn end(&self) -> u64 {
        let last = self.gaps.back().map_or(0, |word| word.leading_ones());
        (self.first_word + self.gaps.len() as u64) * 64 - u64::from(last)
    }

    pub fn shrink(&mut self) {
        while self.gaps.pop_front_if(|word| *word == 0).is_some() {
            self.first_word += 1;
        }
    }

    #[inline]
    fn gaps_in(&self, word: u64) -> u64 {
        word.checked_sub(self.first_word).map_or(0, |index| self.gaps.get(index as usize).copied().unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceptions_stay_missing_until_inserted() {
        let mut set = Ordinals::below(200, [70, 199].into_iter());
        assert_eq!(Vec::from_iter(set.missing(0..201)), [70, 199, 200]);
        assert_eq!([0..200, 71..199, 70..71, 190..330].map(|range| set.count_missing(range)), [2, 0, 1, 131]);
        [70, 70, 3, 500].into_iter().for_each(|ordinal| set.insert(ordinal));
        set.shrink();
        assert_eq!((set.count_missing(0..501), set.end()), (301, 501));
        assert!(set.contains(70) && set.contains(500) && !set.contains(499));
    }

    #[test]
    fn a_long_range_after_a_full_set_takes_no_room() {
        let mut set = Ordinals::below(10, std::iter::empty());
        set.insert_all(10..1 << 50);
        assert_eq!((set.gaps.len(), set.end(), set.count_missing(0..(1 << 50) + 3)), (1, 1 << 50, 3));
    }
}
