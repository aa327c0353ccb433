//! A queue whose items keep their ids for life.

use std::ops::{Index, IndexMut, Range};

/// Counts from one, in order of arrival.
pub type Id = u32;
/// No ring holds it, so it reads as an item that has long gone.
pub const NONE: Id = 0;

/// Numbering starts afresh from here. No round adds as many again, and a request still fits in a label.
pub const ID_MAX: Id = 1 << 28;

const SIZE_MIN: usize = 16;

pub struct Ring<T> {
    /// Its length is a power of two.
    items: Vec<T>,
    first: Id,
    end: Id,
}

impl<T> Default for Ring<T> {
    fn default() -> Self {
        Ring::from(1)
    }
}

impl<T: Copy + Default> Ring<T> {
    #[inline(always)]
    pub fn push(&mut self, item: T) -> Id {
        if (self.end - self.first) as usize == self.items.len() {
            self.grow();
        }
        let id = self.end;
        self.end += 1;
        self[id] = item;
        id
    }

    pub fn drop_before(&mut self, id: Id) {
        self.first = id.clamp(self.first, self.end);
        if self.items.len() > 8 * self.ids().len().max(SIZE_MIN) {
            self.shrink();
        }
    }

    /// With both halves alike, each item is at its place whichever that now is.
    #[cold]
    fn grow(&mut self) {
        match self.items.len() {
            0 => self.items.resize(SIZE_MIN, T::default()),
            _ => self.items.extend_from_within(..),
        }
    }

    #[cold]
    fn shrink(&mut self) {
        let size = self.items.len() / 2;
        for id in self.ids() {
            self.items[id as usize & (size - 1)] = self[id];
        }
        self.items.truncate(size);
        self.items.shrink_to_fit();
    }
}

impl<T> Ring<T> {
    pub fn from(first: Id) -> Self {
        Ring { items: Vec::new(), first, end: first }
    }

    #[inline]
    pub fn ids(&self) -> Range<Id> {
        self.first..self.end
    }

    #[inline]
    pub fn next_id(&self) -> Id {
        self.end
    }

    #[inline]
    pub fn has(&self, id: Id) -> bool {
        id.wrapping_sub(self.first) < self.end - self.first
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<&T> {
        self.has(id).then(|| &self[id])
    }
}

impl<T> Index<Id> for Ring<T> {
    type Output = T;

    #[inline]
    #[track_caller]
    fn index(&self, id: Id) -> &T {
        debug_assert!(self.has(id));
        &self.items[id as usize & self.items.len().wrapping_sub(1)]
    }
}

impl<T> IndexMut<Id> for Ring<T> {
    #[inline]
    #[track_caller]
    fn index_mut(&mut self, id: Id) -> &mut T {
        debug_assert!(self.has(id));
        let place = id as usize & self.items.len().wrapping_sub(1);
        &mut self.items[place]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_ids_as_it_grows_and_shrinks() {
        let mut ring = Ring::default();
        assert!((1..=1000).all(|item| ring.push(item) == item));
        for first in 900..=1001 {
            ring.drop_before(first);
            assert!(ring.ids().all(|id| ring[id] == id) && ring.get(first - 1).is_none());
        }
        assert!(ring.items.len() <= 128 && !ring.has(NONE));
    }
}
