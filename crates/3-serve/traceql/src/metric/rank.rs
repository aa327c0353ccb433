//! `topk` and `bottomk`. In each step only the highest or lowest values stay, and the earlier series of two that tie.
//!
//! The cost follows the cells that have spans, whatever the count. Where a series that counts spans has none, it has a
//! zero. Those zeros can be a thousand times more than the cells, so they are counted and never made.

use std::cmp::Ordering;

use crate::Rank;

/// The value in one step of the series with this number.
#[derive(Clone, Copy)]
pub(super) struct Point {
    pub number: usize,
    pub step: usize,
    pub value: f64,
}

pub(super) struct Cutoffs {
    is_top: bool,
    /// The last that stays in each step. `None` if all do.
    last: Vec<Option<Point>>,
    /// For each step, the series before this number keep their zeros. Sorted, and empty unless spans are counted.
    zeros_kept_before: Vec<usize>,
}

impl Cutoffs {
    /// Takes each step's points in order of their series. If spans are counted, they are above zero.
    pub fn new(rank: Rank, series: usize, counts_spans: bool, by_step: impl Iterator<Item = Vec<Point>>) -> Self {
        let (Rank::Top(count) | Rank::Bottom(count)) = rank;
        let is_top = matches!(rank, Rank::Top(_));
        let mut cutoffs = Cutoffs { is_top, last: Vec::new(), zeros_kept_before: Vec::new() };
        for (step, mut points) in by_step.enumerate() {
            let (place, zeros) = (count.saturating_sub(1), if counts_spans { series - points.len() } else { 0 });
            let first_zero = if is_top { points.len() } else { 0 };
            let last = if place >= points.len() + zeros {
                None
            } else if (first_zero..first_zero + zeros).contains(&place) {
                let skip = |number, point: &Point| number + usize::from(point.number <= number);
                Some(Point { number: points.iter().fold(place - first_zero, skip), step, value: 0.0 })
            } else {
                let place = if is_top { place } else { place - zeros };
                Some(*points.select_nth_unstable_by(place, |a, b| cutoffs.order(a, b)).1)
            };
            cutoffs.last.push(last);
        }
        if counts_spans {
            cutoffs.zeros_kept_before = (0..cutoffs.last.len()).map(|step| cutoffs.first_zero_left_out(step)).collect();
            cutoffs.zeros_kept_before.sort_unstable();
        }
        cutoffs
    }

    /// The better one comes first.
    fn order(&self, a: &Point, b: &Point) -> Ordering {
        // Adding zero makes the two zeros equal.
        let rising = (a.value + 0.0).total_cmp(&(b.value + 0.0));
        if self.is_top { rising.reverse() } else { rising }.then(a.number.cmp(&b.number))
    }

    fn first_zero_left_out(&self, step: usize) -> usize {
        match self.last[step] {
            Some(last) if last.value == 0.0 => last.number + 1,
            Some(_) if self.is_top => 0,
            _ => usize::MAX,
        }
    }

    pub fn keep(&self, point: Point) -> bool {
        self.last[point.step].is_none_or(|last| self.order(&point, &last).is_le())
    }

    /// Whether the series with these points has a value that stays.
    pub fn keep_any(&self, number: usize, points: impl Iterator<Item = Point>) -> bool {
        let all = &self.zeros_kept_before;
        let mut zeros_kept = all.len() - all.partition_point(|&before| before <= number);
        for point in points {
            if self.keep(point) {
                return true;
            }
            zeros_kept -= usize::from(zeros_kept > 0 && number < self.first_zero_left_out(point.step));
        }
        zeros_kept > 0
    }
}
