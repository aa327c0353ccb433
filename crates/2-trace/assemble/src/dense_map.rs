//! The map for what a worker knows of each host, process and address.
//!
//! In a large fleet none of that is in the cache when it is next needed. A look-up in a standard map then waits for the
//! name's hash, the control bytes and the entry in turn. Here names are hashed by address, and both steps of a look-up
//! can be [asked for ahead](crate::warm). The entries' order depends on the calls alone, so a seed still replays.

use std::hash::{Hash, Hasher};

use reqpath_records::{Instance, Name};
use rustc_hash::FxHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::warm::{Depth, warm, warm_from};

const SLOTS_MIN: usize = 8;
const EMPTY: u32 = u32::MAX;

pub(crate) trait Key: Copy + Eq {
    /// What is hashed. It should follow no pointer.
    fn identity(self) -> impl Hash;
}

impl Key for Name {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        self.as_ptr()
    }
}

impl Key for Instance {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        self.as_ptr()
    }
}

impl Key for [Name; 2] {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        (self[0].as_ptr(), self[1].as_ptr())
    }
}

impl Key for [u8; 16] {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        u128::from_be_bytes(self)
    }
}

impl Key for u64 {
    #[inline(always)]
    fn identity(self) -> impl Hash {
        self
    }
}

#[inline(always)]
fn hash_of(key: impl Key) -> u32 {
    let mut hasher = FxHasher::default();
    key.identity().hash(&mut hasher);
    let hash = hasher.finish();
    // Linear probing needs better mixing than that hash has.
    ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

#[derive(Clone)]
pub(crate) struct DenseMap<K, V> {
    /// Probed linearly, and at most half full. The length is a power of two. Each has an entry's place in the bits below
    /// that, and the rest of its hash above.
    slots: Vec<u32>,
    entries: Vec<Entry<K, V>>,
}

/// A value's first fields share a cache line with its key.
#[derive(Clone)]
#[repr(C)]
struct Entry<K, V> {
    key: K,
    value: V,
}

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        DenseMap { slots: vec![EMPTY; SLOTS_MIN], entries: Vec::new() }
    }
}

impl<K: Key, V> DenseMap<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline(always)]
    fn mask(&self) -> u32 {
        self.slots.len() as u32 - 1
    }

    /// The slot and the place of the first entry that has this hash and passes, or else the free slot after them.
    #[inline(always)]
    fn probe(&self, hash: u32, passes: impl Fn(usize) -> bool) -> Result<(usize, usize), usize> {
        let (mask, mut at) = (self.mask(), hash);
        loop {
            let position = (at & mask) as usize;
            match self.slots[position] {
                EMPTY => return Err(position),
                slot if slot ^ hash <= mask && passes((slot & mask) as usize) => {
                    return Ok((position, (slot & mask) as usize));
                }
                _ => at = at.wrapping_add(1),
            }
        }
    }

    #[inline(always)]
    fn find(&self, key: K) -> Option<(usize, usize)> {
        self.probe(hash_of(key), |place| self.entries[place].key == key).ok()
    }

    /// Reads no entry, and so is wrong for an absent key that shares 32 bits of hash with a present one.
    #[inline]
    pub fn may_contain(&self, key: K) -> bool {
        self.probe(hash_of(key), |_| true).is_ok()
    }

    /// It holds until an entry is removed.
    #[inline(always)]
    pub fn place_of(&self, key: K) -> Option<usize> {
        self.find(key).map(|(_, place)| place)
    }

    #[inline(always)]
    pub fn at(&mut self, place: usize) -> &mut V {
        &mut self.entries[place].value
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        self.place_of(key).map(|place| &self.entries[place].value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.place_of(key).map(|place| self.at(place))
    }

    #[inline(always)]
    pub fn get_or_insert_with(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        let place = self.place_or_insert_with(key, make);
        self.at(place)
    }

    #[inline(always)]
    pub fn place_or_insert_with(&mut self, key: K, make: impl FnOnce() -> V) -> usize {
        match self.place_of(key) {
            Some(place) => place,
            None => self.push(key, make()),
        }
    }

    #[inline]
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_insert_with(key, V::default)
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.get_mut(key) {
            Some(known) => *known = value,
            None => _ = self.push(key, value),
        }
    }

    #[cold]
    fn push(&mut self, key: K, value: V) -> usize {
        self.entries.push(Entry { key, value });
        if 2 * self.len() > self.slots.len() {
            self.index_all()
        } else {
            self.index(self.len() - 1)
        }
        self.len() - 1
    }

    fn index(&mut self, place: usize) {
        let hash = hash_of(self.entries[place].key);
        let free = self.probe(hash, |_| false).expect_err("nothing passes");
        self.slots[free] = hash & !self.mask() | place as u32;
    }

    fn index_all(&mut self) {
        self.slots = vec![EMPTY; (2 * self.len()).next_power_of_two().max(SLOTS_MIN)];
        (0..self.len()).for_each(|place| self.index(place));
    }

    /// The last entry takes its place.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let ((mut hole, place), mask) = (self.find(key)?, self.mask() as usize);
        let (of_last, _) = self.find(self.entries.last()?.key)?;
        self.slots[of_last] = self.slots[of_last] & !self.mask() | place as u32;
        let removed = self.entries.swap_remove(place);
        let mut next = (hole + 1) & mask;
        while self.slots[next] != EMPTY {
            let wanted = hash_of(self.entries[self.slots[next] as usize & mask].key) as usize;
            if next.wrapping_sub(wanted) & mask >= next.wrapping_sub(hole) & mask {
                (self.slots[hole], hole) = (self.slots[next], next);
            }
            next = (next + 1) & mask;
        }
        self.slots[hole] = EMPTY;
        Some(removed.value)
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(K, &mut V) -> bool) {
        let before = self.len();
        self.entries.retain_mut(|entry| is_kept(entry.key, &mut entry.value));
        if self.len() < before {
            self.entries.shrink_to(2 * self.len());
            self.index_all();
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.entries.iter().map(|entry| (entry.key, &entry.value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (K, &mut V)> {
        self.entries.iter_mut().map(|entry| (entry.key, &mut entry.value))
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }

    /// Asks for the key's slot at depth 0, and for its entry at depth 1.
    #[inline(always)]
    pub fn warm(&self, key: K, depth: Depth) {
        self.warm_first(key, depth, size_of::<V>());
    }

    /// The same for so many bytes of its value.
    #[inline(always)]
    pub fn warm_first(&self, key: K, depth: Depth, bytes: usize) {
        if depth == 0 {
            warm(&self.slots[(hash_of(key) & self.mask()) as usize]);
        } else if depth == 1
            && let Ok((_, place)) = self.probe(hash_of(key), |_| true)
        {
            warm_from(&self.entries[place], size_of::<K>() + bytes);
        }
    }

    /// Warms the key, and gives its value at depth 2, so that what it points to can be warmed.
    #[inline(always)]
    pub fn warm_through(&self, key: K, depth: Depth) -> Option<&V> {
        self.warm(key, depth);
        if depth == 2 { self.get(key) } else { None }
    }
}

impl<K: Key, V> FromIterator<(K, V)> for DenseMap<K, V> {
    fn from_iter<All: IntoIterator<Item = (K, V)>>(all: All) -> Self {
        let mut map = DenseMap::default();
        all.into_iter().for_each(|(key, value)| map.insert(key, value));
        map
    }
}

/// As a list of pairs, which in postcard is also the form of a map.
impl<K: Key + Serialize, V: Serialize> Serialize for DenseMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, K: Key + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for DenseMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(K, V)>::deserialize(deserializer).map(DenseMap::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_has_the_entries_of_a_plain_list_in_the_same_order() {
        let (random, mut map, mut list) =
            (&mut SmallRng::seed_from_u64(1), DenseMap::default(), Vec::<(u64, u64)>::new());
        for value in 0..20_000 {
            let key: u64 = random.random_range(0..=value / 50);
            let place = list.iter().position(|&(known, _)| known == key);
            assert_eq!(map.get(key), place.map(|place| &list[place].1));
            match (random.random_range(0..1000), place) {
                (0, _) => {
                    map.retain(|key, _| key % 3 == 0);
                    list.retain(|(key, _)| key % 3 == 0);
                }
                (1..400, _) => assert_eq!(map.remove(key), place.map(|place| list.swap_remove(place).1)),
                (_, Some(place)) => {
                    map.insert(key, value);
                    list[place].1 = value;
                }
                (_, None) => list.push((key, *map.get_or_insert_with(key, || value))),
            }
            assert!(map.iter().eq(list.iter().map(|(key, value)| (*key, value))));
        }
    }
}
