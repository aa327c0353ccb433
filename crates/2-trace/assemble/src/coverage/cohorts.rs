//! A worker's hosts that ship steadily and about equally late form a cohort. Other workers hear how far its slowest has
//! come, and of a host only when it joins or leaves one, or has news. So what workers tell each other does not grow
//! with the fleet.

use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};
use serde::{Deserialize, Serialize};

use super::{Host, QUIET_NS};
use crate::WAIT_NS;
use crate::progress::Progress;

/// One for each second behind the worker's foremost host.
const COHORTS: usize = 7;
/// A host that is any later could miss a deadline, and must then be named.
const LAG_NS_MAX: i64 = WAIT_NS - SECOND_NS;
/// A host's lag swings by a step of its linker, which must not move it to and fro.
const SWING_NS: i64 = 750 * MILLISECOND_NS;

/// How far the hosts in one worker's cohorts have reported, in cluster time.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    pub(super) cohorts_ns: [Option<i64>; COHORTS],
    pub(super) newcomers: Newcomers,
}

/// Recent first contacts in order, each with how far all hosts have reported that came then or later.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Newcomers(Vec<(i64, i64)>);

/// Another worker's, with the time and the uptime when they came.
#[derive(Clone)]
pub(super) struct Heard {
    pub watermarks: Watermarks,
    pub time_ns: i64,
    pub uptime_ns: i64,
}

impl Newcomers {
    pub(super) fn add(&mut self, contact_ns: i64, reported_ns: i64) {
        let later = self.0.partition_point(|it| it.0 < contact_ns);
        if self.0.get(later).is_none_or(|it| it.1 > reported_ns) {
            let outdone =
                self.0.partition_point(|it| it.1 < reported_ns)..self.0.partition_point(|it| it.0 <= contact_ns);
            self.0.splice(outdone, [(contact_ns, reported_ns)]);
        }
    }

    pub(super) fn merge(&mut self, other: &Newcomers) {
        other.0.iter().for_each(|&(contact_ns, reported_ns)| self.add(contact_ns, reported_ns));
    }

    /// Of the hosts that are new since this time.
    pub fn reported_ns(&self, after_ns: i64) -> Option<i64> {
        self.0.get(self.0.partition_point(|it| it.0 <= after_ns)).map(|it| it.1)
    }
}

impl Host {
    /// For one of this worker's own, by this worker's horizon. No other worker's deadlines run ahead of that.
    pub(super) fn fitting_cohort(&self, foremost_ns: i64, horizon_ns: i64) -> Option<u8> {
        let told = self.told.filter(|told| told.stopped_ns.is_none() && told.linked_ns == told.reported_ns)?;
        let lag_ns = foremost_ns.saturating_sub(told.reported_ns).clamp(0, LAG_NS_MAX);
        let still_fits =
            |cohort: &u8| (-SWING_NS..SECOND_NS + SWING_NS).contains(&(lag_ns - i64::from(*cohort) * SECOND_NS));
        let is_steady = self.heard_ns >= horizon_ns.saturating_sub(QUIET_NS)
            && told.reported_ns.min(self.reached_ns) > horizon_ns.saturating_sub(LAG_NS_MAX);
        is_steady.then(|| self.cohort.filter(still_fits).unwrap_or((lag_ns / SECOND_NS) as u8))
    }

    /// For a host whose cohort has changed.
    pub(super) fn restate(&self, host: Name, now_ns: i64) -> Progress {
        let &Host { own_reported_ns: reported_ns, cohort, anchor, .. } = self;
        let (age_ns, is_declared) = (now_ns.saturating_sub(self.heard_ns), self.told.is_some_and(|it| it.is_declared));
        let ((unlinked_s, last, uncovered), tenure) = (Default::default(), self.told.map_or(0, |it| it.tenure));
        Progress { host, reported_ns, unlinked_s, age_ns, cohort, anchor, last, is_declared, uncovered, tenure }
    }

    /// Another worker's host, moved on as far as its cohort.
    #[inline(always)]
    pub(super) fn carried(mut self, heard: &Heard) -> Option<Host> {
        let (told, cohort_ns) = (self.told.as_mut()?, (*heard.watermarks.cohorts_ns.get(usize::from(self.cohort?))?)?);
        let gain_ns = cohort_ns.saturating_sub(told.reported_ns).max(0);
        for time_ns in [&mut told.reported_ns, &mut told.linked_ns, &mut self.own_reported_ns] {
            *time_ns = time_ns.saturating_add(gain_ns);
        }
        (self.reached_ns, self.heard_ns) = (self.reached_ns.max(cohort_ns.min(heard.time_ns)), heard.time_ns);
        self.see(heard.uptime_ns);
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn newcomers_answer_as_a_scan_of_all_would() {
        let (random, mut newcomers, mut all) = (&mut SmallRng::seed_from_u64(1), Newcomers::default(), Vec::new());
        for _ in 0..200 {
            let contact_ns = random.random_range(0..50);
            let reported_ns = contact_ns + random.random_range(0..30);
            all.push((contact_ns, reported_ns));
            newcomers.add(contact_ns, reported_ns);
            for after_ns in -1..50 {
                assert_eq!(
                    newcomers.reported_ns(after_ns),
                    all.iter().filter(|it| it.0 > after_ns).map(|it| it.1).min()
                );
            }
        }
    }
}
