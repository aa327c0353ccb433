//! A set of words in one byte.

use std::marker::PhantomData;
use std::ops::{BitOr, BitOrAssign};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A word whose code is its bit, and so at most 7.
pub trait Flag: Copy + From<u8> + std::fmt::Debug + Serialize + DeserializeOwned {
    fn code(self) -> u8;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Word>", into = "Vec<Word>", bound = "")]
pub struct Flags<Word: Flag>(pub(crate) u8, PhantomData<Word>);

impl<Word: Flag> Flags<Word> {
    pub const NONE: Self = Self::of_bits(0);

    pub(crate) const fn of_bits(bits: u8) -> Self {
        Flags(bits, PhantomData)
    }

    pub fn of(word: Word) -> Self {
        Self::of_bits(1 << word.code())
    }

    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }

    pub fn has(self, word: Word) -> bool {
        self.intersects(Self::of(word))
    }

    /// Whether the two have a word in common.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn without(self, other: Self) -> Self {
        Self::of_bits(self.0 & !other.0)
    }

    pub fn words(self) -> impl Iterator<Item = Word> {
        (0..u8::BITS as u8).filter(move |code| self.0 >> code & 1 == 1).map(Word::from)
    }
}

impl<Word: Flag> Default for Flags<Word> {
    fn default() -> Self {
        Self::NONE
    }
}

impl<Word: Flag> BitOr for Flags<Word> {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self::of_bits(self.0 | other.0)
    }
}

impl<Word: Flag> BitOrAssign for Flags<Word> {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl<Word: Flag> From<Vec<Word>> for Flags<Word> {
    fn from(words: Vec<Word>) -> Self {
        words.into_iter().map(Self::of).fold(Self::NONE, BitOr::bitor)
    }
}

impl<Word: Flag> From<Flags<Word>> for Vec<Word> {
    fn from(flags: Flags<Word>) -> Self {
        flags.words().collect()
    }
}

impl<Word: Flag> std::fmt::Debug for Flags<Word> {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_set().entries(self.words()).finish()
    }
}
