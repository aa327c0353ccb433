//! What is kept of closed connections, so that late copies of their packets are not taken for new ones.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use reqpath_records::SECOND_NS;
use reqpath_wire::Side;

use crate::connection::Ends;
use crate::packet::Segment;
use crate::reassembly::is_foreign;

const GENERATION_ENTRIES_MAX: usize = 50_000;

/// A connection's sequence numbers.
#[derive(Clone, Copy)]
pub(crate) struct Numbers {
    pub syn_seq: Option<u32>,
    /// By side.
    pub next: [Option<u32>; 2],
}

impl Numbers {
    pub fn after_syn(syn: &Segment, client: Side) -> Self {
        let next = [Side::First, Side::Second].map(|side| (side == client).then_some(syn.seq.wrapping_add(1)));
        Numbers { syn_seq: Some(syn.seq), next }
    }

    /// False if the segment belongs to a later connection between the same ports.
    pub fn fit(self, segment: &Segment, sender: Side) -> bool {
        if segment.opens() {
            return self.syn_seq == Some(segment.seq);
        }
        segment.wire_bytes() == 0 || !is_foreign(segment.seq, self.next[sender as usize])
    }
}

/// Each is kept for one to two generations of so many seconds.
#[derive(Default)]
pub(crate) struct Closed<const GENERATION_S: i64> {
    /// By the hash of their ends, the newer generation first.
    generations: [HashMap<u64, Numbers>; 2],
    hasher: RandomState,
    turned_ns: i64,
}

impl<const GENERATION_S: i64> Closed<GENERATION_S> {
    pub fn add(&mut self, ends: Ends, numbers: Numbers) {
        if self.generations[0].len() >= GENERATION_ENTRIES_MAX {
            self.turn();
        }
        self.generations[0].insert(self.hasher.hash_one(ends), numbers);
    }

    fn get(&self, ends: Ends) -> Option<&Numbers> {
        let key = self.hasher.hash_one(ends);
        self.generations.iter().find_map(|all| all.get(&key))
    }

    pub fn knows(&self, ends: Ends) -> bool {
        self.get(ends).is_some()
    }

    pub fn holds(&self, ends: Ends, segment: &Segment, sender: Side) -> bool {
        let Some(numbers) = self.get(ends) else { return false };
        // A client may repeat a SYN that was rejected, and be accepted after all.
        let is_first_acceptance = segment.syn && numbers.next[sender as usize].is_none();
        numbers.fit(segment, sender) && !is_first_acceptance
    }

    pub fn forget_old(&mut self, now_ns: i64) {
        if now_ns.saturating_sub(self.turned_ns) >= GENERATION_S * SECOND_NS {
            self.turned_ns = now_ns;
            self.turn();
        }
    }

    fn turn(&mut self) {
        self.generations.swap(0, 1);
        self.generations[0].clear();
    }
}
