//! A set of values that last as long as the process, so that each is known by its address.
//!
//! All values are in a trie by hash, which never moves or visits an old value as it grows. A hash table in front of it
//! holds those that are in use, so the pages of the others stay untouched.

use once_cell::race::OnceRef;
use parking_lot::RwLock;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::storage::keep;

const SHARD_BITS: u32 = 6;
const BRANCH_BITS: u32 = 2;
/// A full table is emptied, and fills again with what is still in use. All shards together hold ten fleets' pods.
const IN_USE_MAX: usize = 14_000;

pub(crate) struct Interner<T: 'static>([RwLock<Shard<T>>; 1 << SHARD_BITS]);

struct Shard<T: 'static> {
    in_use: FxHashMap<u64, &'static T>,
    root: Link<T>,
}

type Link<T> = OnceRef<'static, Node<T>>;

struct Node<T: 'static> {
    hash: u64,
    value: T,
    children: [Link<T>; 1 << BRANCH_BITS],
}

impl<T: Sync> Interner<T> {
    pub const fn new() -> Self {
        Interner([const { RwLock::new(Shard { in_use: FxHashMap::with_hasher(FxBuildHasher), root: Link::new() }) }; _])
    }

    pub fn find(&self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<&'static T> {
        let shard = self.shard(hash).read();
        if let Some(&value) = shard.in_use.get(&hash).filter(|value| is_it(value)) {
            return Some(value);
        }
        let value = &shard.link_to(hash, is_it).get()?.value;
        drop(shard);
        Some(self.shard(hash).write().note_use(hash, value))
    }

    pub fn find_or_add(&self, hash: u64, is_it: impl Fn(&T) -> bool, make: impl FnOnce() -> T) -> &'static T {
        self.find(hash, &is_it).unwrap_or_else(|| {
            let mut shard = self.shard(hash).write();
            let node = || keep(Node { hash, value: make(), children: Default::default() });
            let value = &shard.link_to(hash, is_it).get_or_init(node).value;
            shard.note_use(hash, value)
        })
    }

    fn shard(&self, hash: u64) -> &RwLock<Shard<T>> {
        &self.0[hash as usize % self.0.len()]
    }
}

impl<T> Shard<T> {
    /// Where the value is, or belongs.
    fn link_to(&self, hash: u64, is_it: impl Fn(&T) -> bool) -> &Link<T> {
        let (mut link, mut path) = (&self.root, hash >> SHARD_BITS);
        while let Some(node) = link.get().filter(|node| node.hash != hash || !is_it(&node.value)) {
            (link, path) = (&node.children[path as usize % node.children.len()], path >> BRANCH_BITS);
        }
        link
    }

    fn note_use(&mut self, hash: u64, value: &'static T) -> &'static T {
        if self.in_use.len() >= IN_USE_MAX {
            self.in_use.clear();
        }
        self.in_use.insert(hash, value);
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_keeps_its_address_when_it_is_long_unused_or_shares_its_hash() {
        let interner = Interner::new();
        // All fall into one shard, and each two share a hash.
        let hash = |value: u64| (value / 2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> SHARD_BITS << SHARD_BITS;
        let values = 0..5 * IN_USE_MAX as u64;
        let kept = Vec::from_iter(values.map(|value| interner.find_or_add(hash(value), |&it| it == value, || value)));
        for (value, kept) in (0..).zip(kept) {
            assert!(*kept == value && std::ptr::eq(interner.find(hash(value), |&it| it == value).unwrap(), kept));
        }
        assert_eq!(interner.find(hash(0), |&it| it == u64::MAX), None);
        assert!(interner.shard(0).read().in_use.len() <= IN_USE_MAX);
    }
}
