//! A table's history as a list of legs, by which it knows how far a cursor's history is its own.
//!
//! A cluster that is restored from a backup uses sequence numbers again, and cannot tell that from a restart. So a
//! leg begins wherever a restore may have happened, and is named by the nanosecond at which it began. Two histories
//! that have a leg in common are the same up to the earlier of its two ends, whatever their clocks did.

use std::collections::VecDeque;

use reqpath_records::TraceId;
use serde::{Deserialize, Serialize};

use crate::ExportCursor;

const KEPT_MAX: usize = 4096;
const TOLD_MAX: usize = 16;

/// Oldest first. What came before the oldest that is kept is taken to be every cursor's history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History(VecDeque<Leg>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leg {
    pub began_ns: i64,
    /// As the table stood then.
    pub next_sequence: u64,
    pub spans_expired: u64,
}

/// The legs that a cursor tells of, newest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Trail([Option<Told>; TOLD_MAX]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Told {
    name: u32,
    end_sequence: u64,
}

impl Leg {
    fn name(&self) -> u32 {
        self.began_ns as u32
    }
}

impl History {
    pub fn begin(&mut self, leg: Leg) {
        // What an earlier release committed is one leg, with the same name in every history.
        if self.0.is_empty() && leg.next_sequence > 1 {
            self.0.push_back(Leg { began_ns: 0, next_sequence: 1, spans_expired: 0 });
        }
        self.0.push_back(leg);
        if self.0.len() > KEPT_MAX {
            self.0.pop_front();
        }
    }

    /// Whether the table had made no commit by then.
    pub fn is_all_after(&self, time_ns: i64) -> bool {
        self.0.front().is_none_or(|first| first.next_sequence == 1 && time_ns < first.began_ns)
    }

    /// Each leg and its successor, newest first.
    fn with_ends<'a>(&'a self, present: &'a Leg) -> impl Iterator<Item = (&'a Leg, &'a Leg)> {
        self.0.iter().rev().zip([present].into_iter().chain(self.0.iter().rev()))
    }

    /// The present leg, and those that are longest for their age: a backup most likely ends in one of them, and a
    /// follower goes back furthest for want of one.
    pub fn trail(&self, present: Leg) -> Trail {
        let mut legs = Vec::from_iter(self.with_ends(&present).enumerate());
        legs.retain(|&(age, (leg, end))| age == 0 || end.next_sequence > leg.next_sequence);
        let lengths_ago = |(leg, end): (&Leg, &Leg)| {
            (present.next_sequence - end.next_sequence) / (end.next_sequence - leg.next_sequence).max(1)
        };
        legs.sort_by_key(|&(_, leg)| lengths_ago(leg));
        legs.truncate(TOLD_MAX);
        legs.sort_by_key(|&(age, _)| age);
        let told = |&(_, (leg, end)): &(_, (&Leg, &Leg))| Told { name: leg.name(), end_sequence: end.next_sequence };
        Trail(std::array::from_fn(|place| legs.get(place).map(told)))
    }

    /// The cursor as it would be had it stopped at the last place that both histories are known to share.
    pub fn place(&self, cursor: ExportCursor, present: Leg) -> ExportCursor {
        let Some(trail) = cursor.giver.map(|giver| giver.trail).filter(|trail| *trail != Trail::default()) else {
            return cursor;
        };
        let shared = trail.0.iter().flatten().find_map(|told| {
            let (_, end) = self.with_ends(&present).find(|(leg, _)| leg.name() == told.name)?;
            Some(Leg { next_sequence: end.next_sequence.min(told.end_sequence), ..*end })
        });
        let parting = shared.or(self.0.front().copied()).unwrap_or(present);
        let (sequence, id) = (cursor.sequence, cursor.id).min((parting.next_sequence, TraceId(0)));
        ExportCursor { sequence, id, spans_expired: cursor.spans_expired.min(parting.spans_expired), ..cursor }
    }
}

/// All that has led to a table's present.
pub struct Past {
    pub(crate) history: History,
    pub(crate) present: Leg,
}

impl Past {
    /// False if the two have parted, so that `later` lacks a commit or a restart of this one.
    pub fn may_lead_to(&self, later: &Past) -> bool {
        let Some(last) = self.history.0.back() else { return true };
        match later.history.with_ends(&later.present).find(|(leg, _)| *leg == last) {
            Some((_, end)) => self.present.next_sequence <= end.next_sequence,
            None => later.history.0.len() == KEPT_MAX && later.history.0[0].began_ns > last.began_ns,
        }
    }
}

impl Trail {
    pub fn fields(&self) -> impl Iterator<Item = String> {
        self.0.iter().flatten().map(|told| format!("{:x}-{:x}", told.name, told.end_sequence))
    }

    pub fn from_fields(fields: &[&str]) -> Option<Self> {
        let mut trail = Trail::default();
        for (place, field) in fields.iter().enumerate() {
            let (name, end) = field.split_once('-')?;
            let (name, end_sequence) = (u32::from_str_radix(name, 16).ok()?, u64::from_str_radix(end, 16).ok()?);
            *trail.0.get_mut(place)? = Some(Told { name, end_sequence });
        }
        Some(trail)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::cursor::Giver;

    /// A history, and which commit took each number.
    #[derive(Clone, Default)]
    struct Table(History, Vec<u64>);

    impl Table {
        fn present(&self, began_ns: i64) -> Leg {
            Leg { began_ns, next_sequence: self.1.len() as u64 + 1, spans_expired: 0 }
        }

        fn run(&mut self, commits: usize, random: &mut SmallRng) {
            self.0.begin(self.present(random.random()));
            self.1.extend((0..commits).map(|_| random.random::<u64>()));
        }

        /// How many commits a follower that had all of `giver`'s is taken to have, and how many it has.
        fn credited_and_shared(&self, giver: &Table) -> (usize, usize) {
            let end = giver.present(0);
            let origin = Some(Giver { cluster: 1, given_ns: 0, trail: giver.0.trail(end) });
            let cursor = ExportCursor { sequence: end.next_sequence, giver: origin, ..ExportCursor::default() };
            let placed = self.0.place(cursor.to_string().parse().unwrap(), self.present(0));
            (placed.sequence as usize - 1, self.1.iter().zip(&giver.1).take_while(|(a, b)| a == b).count())
        }
    }

    #[test]
    fn after_any_restores_a_cursor_skips_nothing_and_without_one_repeats_nothing() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut table, mut earlier) = (Table::default(), Vec::<Table>::new());
        for _ in 0..300 {
            if random.random_ratio(1, 20) && !earlier.is_empty() {
                table = earlier[random.random_range(0..earlier.len())].clone();
                table.1.truncate(
                    table.1.len().saturating_sub(2).max(table.0.0.back().unwrap().next_sequence as usize - 1),
                );
            }
            table.run([0, 3, 40][random.random_range(0..3)], &mut random);
            for giver in &earlier {
                let (credited, shared) = table.credited_and_shared(giver);
                assert!(credited <= shared);
                assert!(credited == shared || (shared < giver.1.len() && giver.0.0.len() > TOLD_MAX));
            }
            earlier.push(table.clone());
        }
    }

    #[test]
    fn a_restart_of_many_nodes_since_the_backup_sends_no_follower_further_back() {
        let (mut random, mut table) = (SmallRng::seed_from_u64(2), Table::default());
        (0..50).for_each(|_| table.run(1000, &mut random));
        let mut restored = table.clone();
        (0..60).for_each(|_| table.run(10, &mut random));
        restored.run(5, &mut random);
        assert_eq!(restored.credited_and_shared(&table), (50_000, 50_000));
    }

    #[test]
    fn an_upgrade_that_was_undone_and_made_again_shares_only_the_backup() {
        let mut random = SmallRng::seed_from_u64(4);
        let [first, second] = [vec![1, 2, 3], vec![1, 2, 3, 4, 5]].map(|earlier_releases| {
            let mut table = Table(History::default(), earlier_releases);
            table.run(10, &mut random);
            table
        });
        assert_eq!(second.credited_and_shared(&first), (3, 3));
    }

    #[test]
    fn two_copies_of_one_table_do_not_lead_to_each_other() {
        let (mut random, mut common) = (SmallRng::seed_from_u64(5), Table::default());
        common.run(5, &mut random);
        let [common, one, other] = [0, 1, 2].map(|runs| {
            let mut copy = common.clone();
            (0..runs).for_each(|_| copy.run(3, &mut random));
            Past { present: copy.present(0), history: copy.0 }
        });
        assert!(common.may_lead_to(&one) && common.may_lead_to(&other) && one.may_lead_to(&one));
        assert!(!one.may_lead_to(&other) && !other.may_lead_to(&one));
    }

    #[test]
    fn a_cursor_older_than_every_leg_that_is_kept_stays_where_it_is() {
        let (mut random, mut table) = (SmallRng::seed_from_u64(3), Table::default());
        table.run(7, &mut random);
        let giver = table.clone();
        (0..KEPT_MAX + 5).for_each(|_| table.run(1, &mut random));
        assert_eq!(table.credited_and_shared(&giver), (7, 7));
    }
}
