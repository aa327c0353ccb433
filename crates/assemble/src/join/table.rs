//! The stubs that wait at a shard, by sequence number and by when to look at them again.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use reqpath_records::{MILLISECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::mail::Stub;
use crate::warm::touch;

const TICK_NS: i64 = 50 * MILLISECOND_NS;

const FREE: i64 = i64::MAX;

pub(super) type Slot = u32;

pub(super) struct Waiting {
    pub stub: Stub,
    /// In horizon time. For an answered stub it is when the stub is forgotten.
    pub deadline_ns: i64,
    /// Set while one of the two is in no fragment yet.
    pub partner: Option<Slot>,
    /// It has had its verdict, and stays so that a late partner can name it.
    pub answered: bool,
    /// Some other stub has had its sequence number, so a search may find something.
    pub has_company: bool,
    /// The next stub with the same sequence number.
    next: Option<Slot>,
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

/// A slab that never reads a free slot, which would be a wait for memory at each insertion.
#[derive(Default)]
pub(super) struct Table {
    stubs: Vec<Waiting>,
    /// By slot, or `FREE`. Most alarms are for stubs that have left, and need look no further than here.
    wake_ticks: Vec<i64>,
    free: Vec<Slot>,
    newest_by_seq: FxHashMap<u32, Slot>,
    alarms: BTreeMap<i64, Vec<Slot>>,
}

impl Table {
    pub fn len(&self) -> usize {
        self.stubs.len() - self.free.len()
    }

    pub fn insert(&mut self, stub: &Stub, deadline_ns: i64) -> Slot {
        let slot = self.free.pop().unwrap_or(self.stubs.len() as Slot);
        let next = self.newest_by_seq.insert(stub.span.seq, slot);
        let has_company = next.inspect(|&older| self[older].has_company = true).is_some();
        let waiting = Waiting { stub: *stub, deadline_ns, partner: None, answered: false, has_company, next };
        if slot as usize == self.stubs.len() {
            self.stubs.push(waiting);
            self.wake_ticks.push(i64::MIN);
        } else {
            (self[slot], self.wake_ticks[slot as usize]) = (waiting, i64::MIN);
        }
        slot
    }

    pub fn remove(&mut self, slot: Slot) {
        let Waiting { stub: Stub { span: Span { seq, .. }, .. }, partner, next, has_company, .. } = self[slot];
        let newer = has_company.then(|| self.with_seq(seq).find(|(_, stub)| stub.next == Some(slot))).flatten();
        match (newer.map(|(newer, _)| newer), next) {
            (Some(newer), _) => self[newer].next = next,
            (None, Some(next)) => _ = self.newest_by_seq.insert(seq, next),
            (None, None) => _ = self.newest_by_seq.remove(&seq),
        }
        if let Some(partner) = partner {
            self[partner].partner = None;
        }
        self.wake_ticks[slot as usize] = FREE;
        self.free.push(slot);
    }

    /// Newest first.
    pub fn with_seq(&self, seq: u32) -> impl Iterator<Item = (Slot, &Waiting)> {
        let slots = std::iter::successors(self.newest_by_seq.get(&seq).copied(), |&slot| self[slot].next);
        slots.map(|slot| (slot, &self[slot]))
    }

    /// Replaces the stub's earlier alarm.
    pub fn wake_at(&mut self, slot: Slot, horizon_ns: i64) {
        let tick = horizon_ns.div_euclid(TICK_NS) + 1;
        self.wake_ticks[slot as usize] = tick;
        self.alarms.entry(tick).or_default().push(slot);
    }

    pub fn take_due(&mut self, horizon_ns: i64, due: &mut Vec<Slot>) {
        for (tick, slots) in self.alarms.extract_if(..=horizon_ns.div_euclid(TICK_NS), |_, _| true) {
            for slot in slots {
                let wake_tick = &mut self.wake_ticks[slot as usize];
                if *wake_tick == tick {
                    *wake_tick = i64::MIN;
                    due.push(slot);
                }
            }
        }
    }

    pub fn due_count(&self, horizon_ns: i64) -> usize {
        self.alarms.range(..=horizon_ns.div_euclid(TICK_NS)).map(|(_, slots)| slots.len()).sum()
    }

    pub fn get(&self, slot: Slot) -> Option<&Waiting> {
        (self.wake_ticks[slot as usize] != FREE).then(|| &self[slot])
    }
}

impl Index<Slot> for Table {
    type Output = Waiting;

    fn index(&self, slot: Slot) -> &Waiting {
        &self.stubs[slot as usize]
    }
}

impl IndexMut<Slot> for Table {
    fn index_mut(&mut self, slot: Slot) -> &mut Waiting {
        &mut self.stubs[slot as usize]
    }
}
