//! One budget of memory for the tables of all processes.
//!
//! Each table is sized for a process that has a host to itself, and many fill up with entries whose end no event shows.
//! So once they pass the budget together, all keep the same smaller share of their size. The tables lie deep in the
//! rules and never leave their thread, so they keep their account in it.

use std::cell::Cell;

use reqpath_records::SECOND_NS;

use crate::recent::{self, Limit};

const BYTES_MAX: usize = 32 << 20;
/// Beyond this the tables have not shrunk in time, as those of idle processes never do. Like workers' tables double at
/// once, so it is over twice the budget.
const OVERDRAWN_BYTES: usize = BYTES_MAX * 5 / 2;
/// The share changes by these factors at each batch. Tables take seconds to follow, so it rises slowly.
const SHARE_STEPS: [f32; 2] = [0.7, 1.02];
const ENTRIES_MIN: usize = 32;
/// However small its share, a table keeps what was used this lately: a pool's threads, or a crowd's open requests.
const KEPT_NS_MIN: i64 = SECOND_NS;

pub(super) type Recent<Key, Value, const KEPT: usize> = recent::Recent<Key, Value, KEPT, Charge>;

thread_local! {
    static BUDGET: Cell<Budget> = const { Cell::new(Budget { bytes: 0, share: 1.0, now_ns: 0 }) };
}

#[derive(Clone, Copy)]
pub(super) struct Budget {
    pub bytes: usize,
    share: f32,
    /// Of the last review.
    now_ns: i64,
}

impl Budget {
    pub fn current() -> Budget {
        BUDGET.get()
    }

    /// Once for each batch.
    pub fn review(now_ns: i64) {
        let Budget { bytes, share, .. } = BUDGET.get();
        let share = share * SHARE_STEPS[usize::from(bytes <= BYTES_MAX)];
        BUDGET.set(Budget { bytes, share: share.clamp(1e-3, 1.0), now_ns });
    }

    pub fn is_overdrawn(self) -> bool {
        self.bytes > OVERDRAWN_BYTES
    }

    pub fn has_room(self) -> bool {
        self.bytes <= BYTES_MAX
    }
}

/// Bytes that count toward the budget until it is dropped.
#[derive(Default)]
pub(super) struct Charge {
    bytes: usize,
    /// When its table last began a generation.
    turned_ns: i64,
}

impl Limit for Charge {
    fn is_reached(&self, entries: usize, kept: usize) -> bool {
        let Budget { share, now_ns, .. } = BUDGET.get();
        let is_over_share = entries >= ENTRIES_MIN.max((share * kept as f32) as usize);
        entries >= kept || is_over_share && now_ns.abs_diff(self.turned_ns) >= KEPT_NS_MIN as u64
    }

    fn turn(&mut self) {
        self.turned_ns = BUDGET.get().now_ns;
    }

    fn weigh(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if before != bytes {
            BUDGET.with(|it| it.update(|budget| Budget { bytes: budget.bytes + bytes - before, ..budget }));
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.weigh(0);
    }
}
