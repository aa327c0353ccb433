//! Decides which times' traces are split, when a backlog's busiest seconds do not fit in some worker's memory.
//!
//! Holding work back frees nothing that waits for later batches. In a split period no span waits, so all that a worker
//! holds leaves by itself, and its credit bounds its memory however dense the traffic was.

use std::ops::Range;

use reqpath_platform::Pressure;
use reqpath_records::{FINAL_WITHIN_NS, SECOND_NS};

use crate::{Backlog, Cause, State};

/// The spans that still wait ended at most this long before a backlog's front.
const BEHIND_NS: i64 = FINAL_WITHIN_NS;
/// A period reaches past the hosts that keep in step with a front, and is extended before they come to its end.
const AHEAD_NS: Range<i64> = 3 * SECOND_NS / 2..5 * SECOND_NS / 2;
/// Each extension is a decision, and has every waiting span looked at.
const EXTENSION_NS_MIN: i64 = SECOND_NS / 2;
/// A late span may ask about any of them, so the oldest are joined and not dropped.
const PERIODS_MAX: usize = 16;

/// No trace that could still be in time is split.
pub(super) fn order(state: &State) -> Vec<Range<i64>> {
    if !state.must_split() {
        return Vec::new();
    }
    let late_ns = state.now.time_ns - FINAL_WITHIN_NS;
    let is_stored = |it: &&Backlog| match it.cause {
        Cause::Cluster => it.is_awaited,
        Cause::Lateness | Cause::FormerLateness => true,
        Cause::Agent | Cause::Silence => false,
    };
    let period_ns = |&Backlog { front_ns, .. }: &Backlog| {
        let (from_ns, until_ns) = (front_ns.saturating_sub(BEHIND_NS), (front_ns + AHEAD_NS.end).min(late_ns));
        let needed_ns = (front_ns + AHEAD_NS.start).min(late_ns - EXTENSION_NS_MIN);
        let is_covered = state.splits_ns.iter().any(|it| it.start <= from_ns && needed_ns <= it.end);
        (!is_covered).then_some(from_ns..until_ns)
    };
    state.backlogs(None).filter(is_stored).filter(|it| it.front_ns < late_ns).filter_map(period_ns).collect()
}

impl State {
    /// Only the split periods are linked meanwhile.
    pub fn must_split(&self) -> bool {
        self.memory_pressure() == Pressure::Exhausted && self.settings.has_fifth_level()
    }

    /// The times whose spans wait for no other side, in order and apart.
    pub fn splits_ns(&self) -> &[Range<i64>] {
        &self.splits_ns
    }

    pub(crate) fn add_splits(&mut self, more_ns: Vec<Range<i64>>) {
        let all_ns = &mut self.splits_ns;
        all_ns.extend(more_ns);
        all_ns.sort_unstable_by_key(|it| it.start);
        let mut left = all_ns.len();
        all_ns.dedup_by(|later, kept| {
            let is_joined = later.start <= kept.end || left > PERIODS_MAX;
            if is_joined {
                (kept.end, left) = (kept.end.max(later.end), left - 1);
            }
            is_joined
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periods_are_joined_and_none_is_forgotten() {
        let mut state = State::default();
        state.add_splits(vec![30..40, 0..10, 5..8, 10..12]);
        assert_eq!(state.splits_ns(), [0..12, 30..40]);
        (5..21).for_each(|tens| state.add_splits(Vec::from_iter(Some(10 * tens..10 * tens + 1))));
        assert_eq!((state.splits_ns().len(), &state.splits_ns()[..2]), (PERIODS_MAX, &[0..51, 60..61][..]));
    }
}
