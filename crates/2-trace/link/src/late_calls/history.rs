//! When events of one kind came, back to the first. Older ones are kept more coarsely, so its size grows with the log of its age.

use std::ops::Range;

use reqpath_records::SECOND_NS;

/// A bin is two to the power of its `shift` nanoseconds wide: from 2 ms to 5 hours.
pub const SHIFTS: Range<u32> = 21..45;
pub const WIDTHS: usize = (SHIFTS.end - SHIFTS.start) as usize;
/// So many bins of each width are kept, before the time for which an engine may hold a call that nobody wants.
pub const BINS: usize = 272;
pub const HELD_NS: i64 = 8 * SECOND_NS;

#[derive(Default)]
pub struct History {
    /// In order: the time of an event, and how many it stands for.
    points: Vec<(i64, f32)>,
    thinned: usize,
}

impl History {
    pub fn add(&mut self, at_ns: i64) {
        let now_ns = at_ns.max(self.times_ns().end);
        self.points.insert(self.points.iter().rposition(|it| it.0 <= at_ns).map_or(0, |it| it + 1), (at_ns, 1.0));
        if self.points.len() > self.thinned + BINS {
            self.points.dedup_by(|later, earlier| {
                let fits = |shift: &u32| (now_ns - HELD_NS - later.0) >> shift <= BINS as i64;
                let shift = SHIFTS.into_iter().find(fits).unwrap_or(i64::BITS - 1);
                let is_merged = later.0 >> shift == earlier.0 >> shift;
                earlier.1 += if is_merged { later.1 } else { 0.0 };
                is_merged
            });
            self.thinned = self.points.len();
        }
    }

    /// From the first event to the last.
    pub fn times_ns(&self) -> Range<i64> {
        self.points.first().map_or(0, |it| it.0)..self.points.last().map_or(0, |it| it.0)
    }

    fn within(&self, times_ns: Range<i64>) -> impl Iterator<Item = &(i64, f32)> {
        let first = self.points.partition_point(|it| it.0 < times_ns.start);
        self.points[first..].iter().take_while(move |it| it.0 < times_ns.end)
    }

    pub fn count(&self, times_ns: Range<i64>) -> f32 {
        self.within(times_ns).map(|it| it.1).sum()
    }

    /// Since when there have been so many, or else the time of the first.
    pub fn time_of_latest(&self, mut count: f32) -> i64 {
        let is_enough = |it: &&(i64, f32)| {
            count -= it.1;
            count <= 0.0
        };
        self.points.iter().rev().find(is_enough).map_or(self.times_ns().start, |it| it.0)
    }

    pub fn first_from(&self, from_ns: i64) -> Option<i64> {
        self.within(from_ns..i64::MAX).next().map(|it| it.0)
    }

    /// Adds the events to these bins, of which the first has this number.
    pub fn count_into(&self, bins: &mut [f32], first: i64, shift: u32) {
        for (at_ns, count) in self.within(first << shift..(first + bins.len() as i64) << shift) {
            bins[((at_ns >> shift) - first) as usize] += count;
        }
    }
}
