//! The stubs that wait at a shard, by sequence number.
//!
//! It is a chained hash table of its own so that each step of a look-up can be asked for ahead of time.

use std::ops::{Index, IndexMut};

use super::alarms::Alarms;
use crate::mail::{SeqHash, Stub};
use crate::warm::warm;
use crate::wire::PlainStub;

const BUCKETS_PER_STUB_MIN: usize = 4;
const FREE_SLOTS_AHEAD: usize = 3;
const BUCKETS_MIN: usize = 64;
/// In place of a slot: the end of a chain, and the mark of a slot that is in none.
const END: Slot = Slot::MAX;
const FREE: Slot = Slot::MAX - 1;
const NOT_FULL: &str = "a stub is unpacked before it is examined or has company";

pub(super) type Slot = u32;

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    pub stub: Stub,
    /// In horizon time. For an answered stub it is when the stub is forgotten.
    pub deadline_ns: i64,
    /// By the clock. One that came past its deadline waits until then too.
    pub grace_ns: i64,
    /// Set while one of the two is in no fragment yet.
    pub partner: Option<Slot>,
    /// It has had its verdict, and stays so that a late partner can name it.
    pub answered: bool,
    /// That verdict was that its peer has no agent.
    pub unobserved: bool,
    /// Its route has been told that it met nobody.
    pub has_taught: bool,
    /// Some other stub has had its sequence number, so a search may find something.
    pub has_company: bool,
}

/// One that no other stub has shared a sequence number with, and that has no grace.
#[derive(Clone, Copy)]
pub(super) struct PlainWaiting {
    pub stub: PlainStub,
    pub end_hashes: [u64; 2],
    pub deadline_ns: i64,
}

pub(super) enum Row {
    Plain(PlainWaiting),
    /// Only these can be indexed.
    Full(Box<Waiting>),
    Free,
}

impl Waiting {
    pub fn new(stub: Stub, deadline_ns: i64, has_company: bool) -> Box<Self> {
        let (partner, answered, unobserved, has_taught) = Default::default();
        Box::new(Waiting {
            stub,
            deadline_ns,
            grace_ns: i64::MIN,
            partner,
            answered,
            unobserved,
            has_taught,
            has_company,
        })
    }

    pub fn is_open(&self) -> bool {
        self.stub.spot.is_none() && !self.answered
    }
}

#[derive(Clone, Copy)]
struct Link {
    seq: u32,
    /// An older stub in the same bucket.
    next: Slot,
}

/// A slab that knows its next free slots, and so need not wait for memory at each insertion.
pub(super) struct Table {
    /// The newest stub of each. The length is a power of two.
    buckets: Vec<Slot>,
    /// By slot, like `stubs`.
    links: Vec<Link>,
    stubs: Vec<Row>,
    free: Vec<Slot>,
    pub alarms: Alarms,
}

impl Default for Table {
    fn default() -> Self {
        let (links, stubs, free, alarms) = Default::default();
        Table { buckets: vec![END; BUCKETS_MIN], links, stubs, free, alarms }
    }
}

impl Table {
    pub fn len(&self) -> usize {
        self.stubs.len() - self.free.len()
    }

    pub fn insert(&mut self, stub: &Stub, deadline_ns: i64, has_company: bool) -> Slot {
        self.insert_row(stub.span.seq, Row::Full(Waiting::new(*stub, deadline_ns, has_company)))
    }

    #[inline]
    pub fn insert_row(&mut self, seq: u32, row: Row) -> Slot {
        let bucket = self.bucket(seq);
        let slot = self.free.pop().unwrap_or(self.stubs.len() as Slot);
        if let Some(&soon) = self.free.iter().nth_back(FREE_SLOTS_AHEAD) {
            self.warm(soon);
        }
        let link = Link { seq, next: std::mem::replace(&mut self.buckets[bucket], slot) };
        if slot as usize == self.stubs.len() {
            self.stubs.push(row);
            self.links.push(link);
            if self.stubs.len() * BUCKETS_PER_STUB_MIN > self.buckets.len() {
                self.grow();
            }
        } else {
            (self.stubs[slot as usize], self.links[slot as usize]) = (row, link);
        }
        slot
    }

    #[cold]
    fn grow(&mut self) {
        let (larger, mut chain) = (vec![END; 2 * self.buckets.len()], Vec::new());
        for newest in std::mem::replace(&mut self.buckets, larger) {
            chain.extend(self.chain(newest));
            while let Some(slot) = chain.pop() {
                let bucket = self.bucket(self.links[slot as usize].seq);
                self.links[slot as usize].next = std::mem::replace(&mut self.buckets[bucket], slot);
            }
        }
    }

    #[inline]
    pub fn remove(&mut self, slot: Slot) {
        let Link { seq, next } = self.links[slot as usize];
        let bucket = self.bucket(seq);
        if self.buckets[bucket] == slot {
            self.buckets[bucket] = next;
        } else {
            let newer = self.chain(self.buckets[bucket]).find(|&newer| self.links[newer as usize].next == slot);
            self.links[newer.expect("a stub is in its bucket's chain") as usize].next = next;
        }
        if let Row::Full(waiting) = std::mem::replace(&mut self.stubs[slot as usize], Row::Free)
            && let Some(partner) = waiting.partner
        {
            self[partner].partner = None;
        }
        self.links[slot as usize].next = FREE;
        self.alarms.cancel(slot);
        self.free.push(slot);
    }

    /// Newest first.
    #[inline]
    pub fn slots_with(&self, seq: u32) -> impl Iterator<Item = Slot> {
        self.chain(self.buckets[self.bucket(seq)]).filter(move |&slot| self.links[slot as usize].seq == seq)
    }

    /// None may be plain.
    #[inline]
    pub fn with_seq(&self, seq: u32) -> impl Iterator<Item = (Slot, &Waiting)> {
        self.slots_with(seq).map(|slot| (slot, &self[slot]))
    }

    #[inline]
    pub fn row(&self, slot: Slot) -> &Row {
        &self.stubs[slot as usize]
    }

    /// Gives a plain stub its full form.
    #[inline]
    pub fn unpack(&mut self, slot: Slot, unpack: impl FnOnce(&PlainStub) -> Stub) {
        if let Row::Plain(plain) = self.row(slot) {
            self.stubs[slot as usize] = Row::Full(Waiting::new(unpack(&plain.stub), plain.deadline_ns, false));
        }
    }

    #[inline]
    fn chain(&self, mut next: Slot) -> impl Iterator<Item = Slot> {
        std::iter::from_fn(move || self.links.get(next as usize).map(|link| std::mem::replace(&mut next, link.next)))
    }

    #[inline]
    fn bucket(&self, seq: u32) -> usize {
        SeqHash::of(seq).bucket() & (self.buckets.len() - 1)
    }

    pub fn slots(&self) -> Vec<Slot> {
        (0..self.stubs.len() as Slot).filter(|&slot| self.holds(slot)).collect()
    }

    pub fn holds(&self, slot: Slot) -> bool {
        self.links[slot as usize].next != FREE
    }

    /// The first step of a look-up.
    #[inline]
    pub fn warm_bucket(&self, seq: u32) {
        warm(&self.buckets[self.bucket(seq)]);
    }

    /// The second step.
    #[inline]
    pub fn warm_newest(&self, seq: u32) {
        self.warm(self.buckets[self.bucket(seq)]);
    }

    /// The third.
    #[inline]
    pub fn warm_full(&self, slot: Slot) {
        if let Row::Full(waiting) = self.row(slot) {
            warm(&**waiting);
        }
    }

    /// An empty bucket warms the last slot, since a branch here could not be predicted.
    #[inline]
    pub fn warm(&self, slot: Slot) {
        if let Some(last) = self.stubs.len().checked_sub(1) {
            warm(&self.links[last.min(slot as usize)]);
            warm(&self.stubs[last.min(slot as usize)]);
        }
    }
}

impl Index<Slot> for Table {
    type Output = Waiting;

    fn index(&self, slot: Slot) -> &Waiting {
        let Row::Full(waiting) = self.row(slot) else { unreachable!("{NOT_FULL}") };
        waiting
    }
}

impl IndexMut<Slot> for Table {
    fn index_mut(&mut self, slot: Slot) -> &mut Waiting {
        let Row::Full(waiting) = &mut self.stubs[slot as usize] else { unreachable!("{NOT_FULL}") };
        waiting
    }
}
