//! The stubs that wait at a shard, by sequence number and by when to look at them again.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::{Index, IndexMut};

use reqpath_records::MILLISECOND_NS;
use rustc_hash::FxHashMap;
use slotmap::{DefaultKey, Key, SlotMap};

use crate::mail::Stub;
use crate::warm::touch;

const TICK_NS: i64 = 50 * MILLISECOND_NS;

pub(super) struct Waiting {
    pub stub: Stub,
    /// In horizon time. For an answered stub it is when the stub is forgotten.
    pub deadline_ns: i64,
    /// Set while one of the two is in no fragment yet.
    pub partner: Option<DefaultKey>,
    /// It has had its verdict, and stays so that a late partner can name it.
    pub answered: bool,
    /// Some other stub has had its sequence number, so a search may find something.
    pub has_company: bool,
    /// The next stub with the same sequence number, or the null key.
    next: DefaultKey,
    wake_tick: i64,
}

impl Waiting {
    /// Reads each of its cache lines, for [`warm`](crate::warm::warm).
    pub fn touch(&self) -> u64 {
        touch(&self.stub.span) ^ self.deadline_ns as u64 ^ u64::from(self.is_open()) ^ u64::from(self.answered)
    }

    pub fn is_open(&self) -> bool {
        self.stub.spot.is_none()
    }
}

#[derive(Default)]
pub(super) struct Table {
    stubs: SlotMap<DefaultKey, Waiting>,
    newest_by_seq: FxHashMap<u32, DefaultKey>,
    alarms: BTreeMap<i64, Vec<DefaultKey>>,
}

impl Table {
    pub fn len(&self) -> usize {
        self.stubs.len()
    }

    pub fn insert(&mut self, stub: &Stub, deadline_ns: i64) -> DefaultKey {
        let newest = self.newest_by_seq.entry(stub.span.seq).or_default();
        let (next, wake_tick) = (*newest, i64::MIN);
        let has_company = self.stubs.get_mut(next).map(|older| older.has_company = true).is_some();
        let (stub, partner, answered) = (*stub, None, false);
        *newest = self.stubs.insert(Waiting { stub, deadline_ns, partner, answered, has_company, next, wake_tick });
        *newest
    }

    pub fn remove(&mut self, key: DefaultKey) {
        let &Waiting { stub: Stub { ref span, .. }, partner, next, .. } = &self.stubs[key];
        match self.newest_by_seq.entry(span.seq) {
            Entry::Occupied(newest) if *newest.get() == key && next.is_null() => drop(newest.remove()),
            Entry::Occupied(mut newest) if *newest.get() == key => drop(newest.insert(next)),
            _ => {
                let (newer, _) = self.with_seq(span.seq).find(|(_, stub)| stub.next == key).expect("stubs are chained");
                self.stubs[newer].next = next;
            }
        }
        if let Some(partner) = partner {
            self.stubs[partner].partner = None;
        }
        self.stubs.remove(key);
    }

    /// Newest first.
    pub fn with_seq(&self, seq: u32) -> impl Iterator<Item = (DefaultKey, &Waiting)> {
        let with_key = |key: DefaultKey| Some((key, self.stubs.get(key)?));
        std::iter::successors(self.newest_by_seq.get(&seq).copied().and_then(with_key), move |(_, stub)| {
            with_key(stub.next)
        })
    }

    /// Replaces the stub's earlier alarm.
    pub fn wake_at(&mut self, key: DefaultKey, horizon_ns: i64) {
        let tick = horizon_ns.div_euclid(TICK_NS) + 1;
        if std::mem::replace(&mut self.stubs[key].wake_tick, tick) != tick {
            self.alarms.entry(tick).or_default().push(key);
        }
    }

    pub fn take_due(&mut self, horizon_ns: i64) -> Vec<DefaultKey> {
        let mut due = Vec::new();
        while let Some(alarms) =
            self.alarms.first_entry().filter(|first| *first.key() <= horizon_ns.div_euclid(TICK_NS))
        {
            let (tick, keys) = alarms.remove_entry();
            due.extend(keys.into_iter().filter(|&key| self.stubs.get(key).is_some_and(|stub| stub.wake_tick == tick)));
        }
        due
    }

    pub fn due_count(&self, horizon_ns: i64) -> usize {
        self.alarms.range(..=horizon_ns.div_euclid(TICK_NS)).map(|(_, keys)| keys.len()).sum()
    }

    pub fn get(&self, key: DefaultKey) -> Option<&Waiting> {
        self.stubs.get(key)
    }
}

impl Index<DefaultKey> for Table {
    type Output = Waiting;

    fn index(&self, key: DefaultKey) -> &Waiting {
        &self.stubs[key]
    }
}

impl IndexMut<DefaultKey> for Table {
    fn index_mut(&mut self, key: DefaultKey) -> &mut Waiting {
        &mut self.stubs[key]
    }
}
