//! The time by which traces age. Deleting cannot be undone, so a leap of cluster time is believed only after a day.
//! Nothing tells a wrong clock from a long outage, after which traces are then kept longer too.

use reqpath_records::SECOND_NS;
use serde::{Deserialize, Serialize};

/// A running cluster tells the time several times a second.
const LEAP_NS_MIN: i64 = 300 * SECOND_NS;
const DOUBT_NS: i64 = 24 * 3_600 * SECOND_NS;
const LEAPS_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RetentionClock {
    cluster_ns: Option<i64>,
    /// Oldest first.
    leaps: Vec<Leap>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Leap {
    length_ns: i64,
    doubt_left_ns: i64,
}

impl RetentionClock {
    pub(crate) fn advance_to(&mut self, cluster_ns: i64) {
        let step_ns = cluster_ns.saturating_sub(self.cluster_ns.replace(cluster_ns).unwrap_or(cluster_ns));
        match step_ns {
            ..0 => self.take_back(step_ns.saturating_neg()),
            0..LEAP_NS_MIN => self.leaps.iter_mut().for_each(|leap| leap.doubt_left_ns -= step_ns),
            LEAP_NS_MIN.. => self.doubt(step_ns),
        }
        self.leaps.retain(|leap| leap.length_ns > 0 && leap.doubt_left_ns > 0);
    }

    fn doubt(&mut self, step_ns: i64) {
        let is_full = self.leaps.len() == LEAPS_MAX;
        let merged_ns = self.leaps.pop_if(|_| is_full).map_or(0, |leap| leap.length_ns);
        self.leaps.push(Leap { length_ns: step_ns.saturating_add(merged_ns), doubt_left_ns: DOUBT_NS });
    }

    fn take_back(&mut self, mut back_ns: i64) {
        for leap in self.leaps.iter_mut().rev() {
            let undone_ns = back_ns.min(leap.length_ns);
            leap.length_ns -= undone_ns;
            back_ns -= undone_ns;
        }
    }

    /// The last time that it was told.
    pub fn cluster_ns(&self) -> Option<i64> {
        self.cluster_ns
    }

    /// How far it is behind cluster time.
    pub fn doubted_ns(&self) -> i64 {
        self.leaps.iter().fold(0, |sum, leap| sum.saturating_add(leap.length_ns))
    }

    pub fn now_ns(&self) -> i64 {
        self.cluster_ns.unwrap_or(0).saturating_sub(self.doubted_ns())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE_NS: i64 = 60 * SECOND_NS;
    const YEAR_NS: i64 = 365 * DOUBT_NS;

    fn after(steps_ns: impl IntoIterator<Item = i64>) -> RetentionClock {
        let (mut clock, mut cluster_ns) = (RetentionClock::default(), 50 * YEAR_NS);
        for step_ns in [0].into_iter().chain(steps_ns) {
            cluster_ns += step_ns;
            clock.advance_to(cluster_ns);
        }
        clock
    }

    #[test]
    fn a_leap_is_believed_after_a_day_of_running() {
        let doubted_after = |minutes| after([YEAR_NS].into_iter().chain(vec![MINUTE_NS; minutes])).doubted_ns();
        assert_eq!([0, 1439, 1440].map(doubted_after), [YEAR_NS, YEAR_NS, 0]);
    }

    #[test]
    fn a_clock_that_is_set_right_leaves_no_doubt() {
        let clock = after([YEAR_NS, MINUTE_NS, YEAR_NS, -2 * YEAR_NS]);
        assert_eq!((clock.now_ns(), clock.doubted_ns()), (50 * YEAR_NS + MINUTE_NS, 0));
    }

    #[test]
    fn many_leaps_take_bounded_room() {
        let clock = after([LEAP_NS_MIN; 1000]);
        assert_eq!((clock.now_ns(), clock.leaps.len()), (50 * YEAR_NS, LEAPS_MAX));
    }
}
