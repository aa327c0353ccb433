//! The stubs that wait at a shard, by sequence number.
//!
//! It is a hash table of its own so that both steps of a look-up can be asked for ahead of time. A stub that finds
//! nobody reads only the index.

use std::ops::{Index, IndexMut};

use super::alarms::Alarms;
use crate::inbox::{SeqHash, Stub};
use crate::warm::warm;

const ENTRIES_PER_STUB_MIN: usize = 3;
const ENTRIES_MIN: usize = 64;
const FREE_SLOTS_AHEAD: usize = 3;
/// Fewer free rows than this are not worth giving back.
const FREE_ROWS_KEPT: usize = 1 << 14;
const EMPTY: Entry = Entry { seq: 0, slot: Slot::MAX };

pub(super) type Slot = u32;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Waiting {
    pub stub: Stub,
    /// In horizon time. For an answered stub it is when the stub is forgotten.
    pub deadline_ns: i64,
    /// By the clock. One that came past its deadline waits until then too.
    pub grace_ns: i64,
    /// How far all hosts must report, if it was last found to wait only for that. Otherwise `i64::MIN`.
    pub awaits_all_ns: i64,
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
    is_free: bool,
}

const _: () = assert!(size_of::<Waiting>() <= 192, "each further cache line is read for every call");

impl Waiting {
    #[inline]
    pub fn is_open(&self) -> bool {
        self.stub.spot.is_none() && !self.answered
    }
}

#[derive(Clone, Copy)]
struct Entry {
    seq: u32,
    slot: Slot,
}

impl Entry {
    #[inline(always)]
    fn is_empty(self) -> bool {
        self.slot == EMPTY.slot
    }
}

pub(super) struct Table {
    /// Probed linearly. The length is a power of two.
    index: Vec<Entry>,
    rows: Vec<Waiting>,
    /// The latest are still in the cache.
    free: Vec<Slot>,
    pub alarms: Alarms,
}

impl Default for Table {
    fn default() -> Self {
        Table { index: vec![EMPTY; ENTRIES_MIN], rows: Vec::new(), free: Vec::new(), alarms: Alarms::default() }
    }
}

impl Table {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len() - self.free.len()
    }

    #[inline(always)]
    pub fn insert(&mut self, stub: &Stub, [deadline_ns, grace_ns]: [i64; 2], has_company: bool) -> Slot {
        if self.len() * ENTRIES_PER_STUB_MIN >= self.index.len() {
            self.index_in(2 * self.index.len());
        }
        let waiting = || Waiting {
            stub: *stub,
            deadline_ns,
            grace_ns,
            awaits_all_ns: i64::MIN,
            partner: None,
            answered: false,
            unobserved: false,
            has_taught: false,
            has_company,
            is_free: false,
        };
        let slot = self.free.pop().unwrap_or(self.rows.len() as Slot);
        match self.rows.get_mut(slot as usize) {
            Some(row) => *row = waiting(),
            None => self.rows.push(waiting()),
        }
        if let Some(&soon) = self.free.iter().nth_back(FREE_SLOTS_AHEAD) {
            self.warm(soon);
        }
        self.enter(Entry { seq: stub.span.seq, slot });
        slot
    }

    #[inline(always)]
    fn enter(&mut self, entry: Entry) {
        let mut at = self.home(entry.seq);
        while !self.index[at].is_empty() {
            at = self.after(at);
        }
        self.index[at] = entry;
    }

    #[cold]
    fn index_in(&mut self, length: usize) {
        let old = std::mem::replace(&mut self.index, vec![EMPTY; length]);
        // From a gap on, so that the stubs of one sequence number keep their order.
        let (before, onward) = old.split_at(old.iter().position(|it| it.is_empty()).unwrap_or(0));
        onward.iter().chain(before).filter(|it| !it.is_empty()).for_each(|&entry| self.enter(entry));
    }

    /// Its row can still be read until the next insertion.
    #[inline]
    pub fn remove(&mut self, slot: Slot) {
        let row = &mut self.rows[slot as usize];
        assert!(!std::mem::replace(&mut row.is_free, true), "a stub is removed once");
        let (seq, partner, mask) = (row.stub.span.seq, row.partner, self.index.len() - 1);
        let mut hole = self.home(seq);
        while self.index[hole].slot != slot {
            hole = self.after(hole);
        }
        let mut next = self.after(hole);
        while !self.index[next].is_empty() {
            if next.wrapping_sub(self.home(self.index[next].seq)) & mask >= next.wrapping_sub(hole) & mask {
                (self.index[hole], hole) = (self.index[next], next);
            }
            next = self.after(next);
        }
        self.index[hole] = EMPTY;
        if let Some(partner) = partner {
            self[partner].partner = None;
        }
        self.alarms.cancel(slot);
        self.free.push(slot);
    }

    /// Oldest first.
    #[inline(always)]
    pub fn slots_with(&self, seq: u32) -> impl Iterator<Item = Slot> {
        let mut at = self.home(seq);
        std::iter::from_fn(move || {
            loop {
                let entry = Some(self.index[at]).filter(|entry| !entry.is_empty())?;
                at = self.after(at);
                if entry.seq == seq {
                    return Some(entry.slot);
                }
            }
        })
    }

    #[inline]
    pub fn with_seq(&self, seq: u32) -> impl Iterator<Item = (Slot, &Waiting)> {
        self.slots_with(seq).map(|slot| (slot, &self[slot]))
    }

    #[inline(always)]
    fn home(&self, seq: u32) -> usize {
        SeqHash::of(seq).bucket() & (self.index.len() - 1)
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.index.len() - 1)
    }

    pub fn slots(&self) -> Vec<Slot> {
        (0..self.rows.len() as Slot).filter(|&slot| self.get(slot).is_some()).collect()
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&Waiting> {
        self.rows.get(slot as usize).filter(|row| !row.is_free)
    }

    /// Gives back the rows that a backlog has left free. Those that remain are used from the first on, so that the next
    /// call finds more.
    pub fn shrink(&mut self) {
        if self.free.len() > FREE_ROWS_KEPT + 2 * self.len() {
            while self.rows.pop_if(|row| row.is_free).is_some() {}
            self.rows.shrink_to(2 * self.rows.len());
            self.free.retain(|&slot| (slot as usize) < self.rows.len());
            self.free.sort_unstable_by_key(|&slot| std::cmp::Reverse(slot));
            self.index_in((2 * ENTRIES_PER_STUB_MIN * self.len()).next_power_of_two().max(ENTRIES_MIN));
        }
    }

    /// The first step of a look-up.
    #[inline(always)]
    pub fn warm_index(&self, seq: u32) {
        warm(&self.index[self.home(seq)].slot);
    }

    /// The second step. Returns whether any stub has the number.
    #[inline(always)]
    pub fn warm_rows(&self, seq: u32) -> bool {
        self.slots_with(seq).fold(false, |_, slot| {
            self.warm(slot);
            true
        })
    }

    #[inline(always)]
    pub fn warm(&self, slot: Slot) {
        if let Some(row) = self.rows.get(slot as usize) {
            warm(row);
        }
    }
}

impl Index<Slot> for Table {
    type Output = Waiting;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &Waiting {
        &self.rows[slot as usize]
    }
}

impl IndexMut<Slot> for Table {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut Waiting {
        &mut self.rows[slot as usize]
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use reqpath_records::{Instance, Kind, Span, SpanId};

    use super::*;
    use crate::side::Side;

    #[test]
    fn stubs_are_found_in_order_while_the_table_grows_and_shrinks() {
        let (random, mut table) = (&mut SmallRng::seed_from_u64(1), Table::default());
        let span = Side::of(&Span::new(SpanId(0), Instance::named("a", "a", "a"), Kind::Client, "GET".into(), 0));
        let mut by_seq = vec![Vec::<Slot>::new(); 20_000];
        for (steps, inserted_share) in [(60_000, 0.9), (300_000, 0.001), (20_000, 0.5), (300_000, 0.0)] {
            for _ in 0..steps {
                let seq = random.random_range(0..by_seq.len() as u32);
                let slots = &mut by_seq[seq as usize];
                if random.random_bool(inserted_share) {
                    let stub = Stub { span: Side { seq, ..span }, spot: None, fragment_end_ns: 0 };
                    slots.push(table.insert(&stub, [0; 2], false));
                } else if !slots.is_empty() {
                    table.remove(slots.remove(random.random_range(0..slots.len())));
                }
                assert_eq!(&Vec::from_iter(table.slots_with(seq)), slots);
            }
            table.shrink();
            assert_eq!(table.slots().len(), by_seq.iter().map(Vec::len).sum::<usize>());
        }
        assert!(table.rows.len() < 2 * FREE_ROWS_KEPT);
    }
}
