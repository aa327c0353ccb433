//! Whose work an object was made for, by the stretch of the heap in which it lies.

use std::collections::BTreeMap;

use reqpath_probe::Event;

use super::{Credit, KEPT, Work};

/// A large heap may go for hours without a collection, and a task is called for soon after it was made.
const STRETCHES_KEPT: usize = 2 * KEPT;

/// An object, and when it had that address.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub place: Place,
    time_ns: i64,
}

impl Sighting {
    pub fn of(event: &mut Event) -> Self {
        Sighting { time_ns: event.time_ns, place: (event.clue().collections, event.clue().object) }
    }
}

/// The number of collections so far, and an address.
pub(super) type Place = (u32, u64);

/// How a stretch's thread has come by its work.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tenure {
    /// It stays with the request until it has answered, or was made for it.
    Whole,
    /// It is a pool's thread that has read the request last, and may have gone on to other work since.
    Opening,
}

struct Stretch {
    bytes: u32,
    since_ns: i64,
    work: Option<(Work, Tenure)>,
}

pub(super) struct Births {
    /// In two generations. One that begins within another cuts that short.
    stretches: [BTreeMap<Place, Stretch>; 2],
    /// By tenure: that a task's maker is its waiter, where both are known.
    agreements: [Credit; 2],
}

impl Default for Births {
    fn default() -> Self {
        Births { stretches: Default::default(), agreements: [Credit::TRUST, Credit::default()] }
    }
}

impl Births {
    pub fn allot(&mut self, event: &mut Event, work: Option<(Work, Tenure)>) {
        let (clue, [young, old]) = (*event.clue(), &mut self.stretches);
        let has_collected = young.last_key_value().is_some_and(|((last, _), _)| *last < clue.collections);
        if has_collected || young.len() >= STRETCHES_KEPT {
            *old = std::mem::take(young);
        }
        let since_ns = event.time_ns - 1000 * i64::from(clue.age_us);
        young.insert((clue.collections, clue.start), Stretch { bytes: clue.bytes, since_ns, work });
    }

    /// The maker's work, if such makers have proved true so far. A known `waiter` puts that to the test.
    pub fn maker(&mut self, task: Sighting, waiter: Option<Work>) -> Option<Work> {
        let (work, tenure) = self.work_of(task)?;
        let agreement = &mut self.agreements[tenure as usize];
        let has_held = agreement.holds();
        waiter.into_iter().for_each(|waiter| agreement.record(waiter.first == work.first));
        has_held.then_some(work)
    }

    fn work_of(&self, Sighting { place: (collections, address), time_ns }: Sighting) -> Option<(Work, Tenure)> {
        let before = self
            .stretches
            .iter()
            .rev()
            .filter_map(|it| it.range((collections, 1)..=(collections, address.max(1))).next_back());
        let ((_, start), stretch) = before.max_by_key(|(place, _)| **place)?;
        // An address that was read during a collection is not of the stretches that follow that.
        (address - start < stretch.bytes.into() && stretch.since_ns <= time_ns).then_some(())?;
        let (work, tenure) = stretch.work?;
        Some((Work { task: Some(stretch.since_ns + (address - start) as i64 / 8), ..work }, tenure))
    }
}
