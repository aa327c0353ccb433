//! Sets of a chart's steps, and the two that every comparison needs.

use std::ops::{BitAnd, BitOr, Sub};

/// Steps with at least this share of the worst one's rate are troubled, and those with at most that share are calm.
const HOT_SHARE_MIN: f64 = 0.3;
const CALM_SHARE_MAX: f64 = 0.1;

/// At most 64, the oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Steps(u64);

/// When a symptom showed, and when it did not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Contrast {
    pub hot: Steps,
    pub calm: Steps,
}

impl Steps {
    pub fn iter(self) -> impl DoubleEndedIterator<Item = usize> + Clone {
        (0..64 - self.0.leading_zeros() as usize).filter(move |&step| self.holds(step))
    }

    pub fn holds(self, step: usize) -> bool {
        step < 64 && self.0 >> step & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn first(self) -> Option<usize> {
        self.iter().next()
    }

    pub fn last(self) -> Option<usize> {
        self.iter().next_back()
    }

    pub(crate) fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(crate) fn filter(self, keep: impl Fn(usize) -> bool) -> Steps {
        self.iter().filter(|&step| keep(step)).collect()
    }

    pub(crate) fn has_neighbours(self) -> bool {
        self.0 & self.0 >> 1 != 0
    }

    pub fn has_gaps(self) -> bool {
        self.first().zip(self.last()).is_some_and(|(first, last)| last - first >= self.len())
    }

    pub fn sum(self, values: &[f64]) -> f64 {
        self.iter().filter_map(|step| values.get(step)).sum()
    }
}

impl Contrast {
    /// By a symptom's rate in each step. Only steps of the period can be hot.
    pub fn of(rate: impl Fn(usize) -> f64, period: Steps, all: Steps) -> Self {
        let worst = period.iter().map(&rate).fold(0.0, f64::max);
        let hot = period.filter(|step| rate(step) >= HOT_SHARE_MIN * worst);
        Contrast { hot, calm: (all - hot).filter(|step| rate(step) <= CALM_SHARE_MAX * worst) }
    }

    /// The hot steps and those that led up to them, back to the last calm one.
    pub fn since_onset(self) -> Steps {
        let first = self.hot.first().unwrap_or(0);
        let onset = self.calm.iter().rfind(|&step| step < first).unwrap_or(0);
        self.hot | (onset..first).collect()
    }
}

impl FromIterator<usize> for Steps {
    fn from_iter<I: IntoIterator<Item = usize>>(steps: I) -> Self {
        Steps(steps.into_iter().fold(0, |all, step| all | 1 << step))
    }
}

impl BitOr for Steps {
    type Output = Steps;

    fn bitor(self, other: Steps) -> Steps {
        Steps(self.0 | other.0)
    }
}

impl BitAnd for Steps {
    type Output = Steps;

    fn bitand(self, other: Steps) -> Steps {
        Steps(self.0 & other.0)
    }
}

impl Sub for Steps {
    type Output = Steps;

    fn sub(self, other: Steps) -> Steps {
        Steps(self.0 & !other.0)
    }
}
