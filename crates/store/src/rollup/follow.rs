//! Follows calls that timed out into what their callees were doing.
//!
//! The callee's side of such a call is a trace of its own, sealed later and perhaps elsewhere, so no segment can pair
//! the two. Instead all calls of one caller and method are shared out in proportion to all their abandoned callees.

use std::collections::BTreeMap;

use reqpath_records::Name;

use super::{Beyond, Site};

/// Timeouts nest no deeper than this, and calls in a cycle must end somewhere.
const DEPTH_MAX: usize = 8;

/// A caller and a method.
pub(super) type Call = (Name, Name);

type Shares<Detail> = BTreeMap<(Site, Detail), f64>;

impl Site {
    pub(super) fn call(&self) -> Call {
        (self.operation.service, self.operation.method)
    }
}

/// What the abandoned callees of each call did, as a site and some detail, with an amount for each.
pub(super) struct Abandoned<Detail> {
    /// With the number of callees.
    calls: BTreeMap<Call, (u64, Shares<Detail>)>,
}

impl<Detail> Default for Abandoned<Detail> {
    fn default() -> Self {
        Abandoned { calls: BTreeMap::new() }
    }
}

impl<Detail: Copy + Ord> Abandoned<Detail> {
    pub fn add_callees(&mut self, call: Call, callees: u64) {
        self.calls.entry(call).or_default().0 += callees;
    }

    pub fn add(&mut self, call: Call, what: (Site, Detail), amount: u64) {
        *self.calls.entry(call).or_default().1.entry(what).or_default() += amount as f64;
    }

    /// Where `calls` calls at a site lead, with shares that add up to one.
    /// No more calls are followed than there are abandoned callees; the others stay where they are.
    pub fn follow(&self, start: (Site, Detail), calls: u64) -> Shares<Detail> {
        let mut settled = BTreeMap::new();
        let mut moving = BTreeMap::from([(start, 1.0_f64)]);
        for depth in 0..=DEPTH_MAX {
            for (at, share) in std::mem::take(&mut moving) {
                let mut followed = 0.0;
                if let Some((callees, next)) = self.calls.get(&at.0.call()) {
                    let total: f64 = next.values().sum();
                    if at.0.beyond == Beyond::Missing && depth < DEPTH_MAX && total > 0.0 {
                        followed = share.min(*callees as f64 / calls.max(1) as f64);
                        next.iter()
                            .for_each(|(&to, amount)| *moving.entry(to).or_default() += followed * amount / total);
                    }
                }
                if share > followed {
                    *settled.entry(at).or_default() += share - followed;
                }
            }
        }
        settled
    }
}
