//! A range's spans with their durations, to be added up along whatever the asker wants.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use reqpath_records::Name;

use super::Tally;
use crate::figures::Site;
use crate::{Load, Operation};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spreads {
    /// Sorted, with an item for each step.
    pub(super) sites: Vec<(Site, Vec<Spread>)>,
    /// Requests by their root, over the whole range.
    pub entries: Vec<(Operation, Spread)>,
    /// The callee's side of calls, by caller and callee, over the whole range. Earlier releases' roll-ups have none.
    pub served: BTreeMap<[Name; 2], Spread>,
    /// The spans by their code, if that has a [class](crate::figures::StatusClass), over the whole range. Roll-ups from
    /// before level 5 have none.
    pub statuses: BTreeMap<(Site, u16), u64>,
}

/// Some spans, and how long those took that ended.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spread(pub(super) Tally);

impl Spreads {
    /// Step by step, for the sites that are given a key. Marks are no calls, and are left out.
    pub fn by<Key: Ord>(&self, mut key: impl FnMut(&Site) -> Option<Key>) -> BTreeMap<Key, Vec<Spread>> {
        let mut sums = BTreeMap::new();
        for (site, steps) in self.sites.iter().filter(|(site, _)| !site.is_mark()) {
            let Some(key) = key(site) else { continue };
            let sum = sums.entry(key).or_insert_with(|| vec![Spread::default(); steps.len()]);
            sum.iter_mut().zip(steps).for_each(|(sum, more)| sum.0.merge(&more.0));
        }
        sums
    }
}

impl AddAssign<&Spread> for Spread {
    fn add_assign(&mut self, more: &Spread) {
        self.0.merge(&more.0);
    }
}

impl Spread {
    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Spread>) -> Spread {
        let mut sum = Spread::default();
        all.into_iter().for_each(|more| sum.0.merge(&more.0));
        sum
    }

    pub fn load(&self) -> Load {
        self.0.load()
    }

    pub fn sum_us(&self) -> u64 {
        self.0.latency.sum_us
    }

    /// Within 12%. `None` if no span ended.
    pub fn quantile_ns(&self, share: f64) -> Option<i64> {
        let ended: u64 = self.0.latency.counts.iter().sum();
        (ended > 0).then(|| self.0.latency.value_ns(((ended as f64 * share).ceil() as u64).clamp(1, ended)))
    }

    /// Each `n` with how many took at least 2ⁿ microseconds, and less than twice that. One may come several times.
    pub fn doublings(&self) -> impl Iterator<Item = (usize, u64)> {
        let latency = &self.0.latency;
        (usize::from(latency.first_bucket)..).zip(&latency.counts).map(|(bucket, &count)| (bucket / 4, count))
    }
}
