//! A list that drops its oldest items, and keeps the numbers of the others.

use std::ops::{Index, IndexMut};

/// Stands for no item.
pub const NONE: u32 = u32::MAX;

pub struct Ring<T> {
    items: Vec<T>,
    first: u32,
}

impl<T> Default for Ring<T> {
    fn default() -> Self {
        Ring { items: Vec::new(), first: 0 }
    }
}

impl<T> Ring<T> {
    pub fn first(&self) -> u32 {
        self.first
    }

    /// The number that the next item will get.
    pub fn end(&self) -> u32 {
        self.first + self.items.len() as u32
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// For a table that lies beside it.
    #[inline]
    pub fn place(&self, id: u32) -> usize {
        id.wrapping_sub(self.first) as usize
    }

    pub fn push(&mut self, item: T) -> u32 {
        self.items.push(item);
        self.end() - 1
    }

    #[inline]
    pub fn get(&self, id: u32) -> Option<&T> {
        self.items.get(self.place(id))
    }

    #[inline]
    pub fn get_mut(&mut self, id: u32) -> Option<&mut T> {
        let place = self.place(id);
        self.items.get_mut(place)
    }

    /// The items from this one on, with their numbers.
    #[inline]
    pub fn from(&self, id: u32) -> impl Iterator<Item = (u32, &T)> {
        let id = id.max(self.first);
        self.items[self.place(id)..].iter().enumerate().map(move |(place, item)| (id + place as u32, item))
    }

    /// They are dropped only once that is worth moving the rest.
    pub fn drop_before(&mut self, id: u32) {
        let count = id.saturating_sub(self.first) as usize;
        if 2 * count >= self.items.len() {
            self.items.drain(..count);
            self.first += count as u32;
        }
    }
}

impl<T> Index<u32> for Ring<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: u32) -> &T {
        &self.items[self.place(id)]
    }
}

impl<T> IndexMut<u32> for Ring<T> {
    #[inline]
    fn index_mut(&mut self, id: u32) -> &mut T {
        let place = self.place(id);
        &mut self.items[place]
    }
}
