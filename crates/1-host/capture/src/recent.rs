//! A map that forgets what has not been used for longest, in two generations.

use std::hash::Hash;

use foldhash::HashMap;

/// What a value that owns memory is taken to hold beyond its own size.
const OWNED_BYTES: usize = 128;

/// Says when the young generation becomes the old one.
pub(crate) trait Limit: Default {
    fn is_reached(&self, entries: usize, kept: usize) -> bool;

    /// A generation begins.
    fn turn(&mut self) {}

    /// It is told the map's size whenever that may have changed.
    fn weigh(&mut self, _bytes: usize) {}
}

/// The map keeps at least the latest `KEPT` entries, and at most twice as many.
#[derive(Default)]
pub(crate) struct Fixed;

impl Limit for Fixed {
    fn is_reached(&self, entries: usize, kept: usize) -> bool {
        entries >= kept
    }
}

pub(crate) struct Recent<Key, Value, const KEPT: usize, L = Fixed> {
    young: HashMap<Key, Value>,
    old: HashMap<Key, Value>,
    limit: L,
}

impl<Key, Value, const KEPT: usize, L: Limit> Default for Recent<Key, Value, KEPT, L> {
    fn default() -> Self {
        Recent { young: HashMap::default(), old: HashMap::default(), limit: L::default() }
    }
}

impl<Key: Copy + Eq + Hash, Value, const KEPT: usize, L: Limit> Recent<Key, Value, KEPT, L> {
    pub fn get(&self, key: Key) -> Option<&Value> {
        self.young.get(&key).or_else(|| self.old.get(&key))
    }

    pub fn is_empty(&self) -> bool {
        self.young.is_empty() && self.old.is_empty()
    }

    /// Counts as a use.
    pub fn get_mut(&mut self, key: Key) -> Option<&mut Value> {
        self.refresh(key);
        self.young.get_mut(&key)
    }

    pub fn get_or_insert_with(&mut self, key: Key, make: impl FnOnce() -> Value) -> &mut Value {
        self.refresh(key);
        self.young.entry(key).or_insert_with(make)
    }

    pub fn insert(&mut self, key: Key, value: Value) {
        self.refresh(key);
        self.young.insert(key, value);
    }

    pub fn remove(&mut self, key: Key) -> Option<Value> {
        self.young.remove(&key).or_else(|| self.old.remove(&key))
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Value) -> bool) {
        self.extract_if(|value| !is_kept(value), |_, _| {});
    }

    pub fn extract_if(&mut self, leaves: impl Fn(&Value) -> bool, mut take: impl FnMut(Key, Value)) {
        for generation in [&mut self.old, &mut self.young] {
            generation.shrink_to(2 * generation.len());
            generation.extract_if(|_, value| leaves(value)).for_each(|(key, value)| take(key, value));
        }
        self.weigh();
    }

    /// Forgets what has not been used since the last time.
    pub fn age(&mut self) {
        self.old = std::mem::take(&mut self.young);
        self.weigh();
    }

    fn weigh(&mut self) {
        let entry_bytes = size_of::<(Key, Value)>() + if std::mem::needs_drop::<Value>() { OWNED_BYTES } else { 0 };
        self.limit.weigh((self.young.capacity() + self.old.capacity()) * entry_bytes);
    }

    fn refresh(&mut self, key: Key) {
        if self.limit.is_reached(self.young.len(), KEPT) && !self.young.contains_key(&key) {
            self.limit.turn();
            let kept = self.old.remove_entry(&key);
            self.old = std::mem::replace(&mut self.young, kept.into_iter().collect());
        } else if !self.old.is_empty() {
            self.young.extend(self.old.remove_entry(&key));
        }
        self.weigh();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_stays_for_as_long_as_it_is_used() {
        let mut recent = Recent::<u32, u32, 4>::default();
        for key in 0..100 {
            recent.insert(key, key);
            assert!(recent.get_mut(0).is_some() && recent.young.len() + recent.old.len() <= 8);
        }
        assert_eq!([1, 98].map(|key| recent.get(key)), [None, Some(&98)]);
    }
}
