//! The requests that each instance served, with its labels, and those of each version of a service.

use std::ops::AddAssign;

use reqpath_records::{Member, Name};

use super::{Origin, Tally};
use crate::Load;

/// Server spans, which add up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Requests {
    served: Tally,
    /// A host's signs of connections that failed before any request, of which it gives about one a second. They are
    /// all that ties such a failure to an instance.
    refusals: Tally,
}

#[derive(Clone, Debug, PartialEq)]
pub struct MemberStep {
    pub member: Member,
    pub step: usize,
    pub requests: Requests,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VersionStep {
    pub service: Name,
    pub version: Name,
    pub step: usize,
    pub requests: u64,
}

impl Requests {
    /// Without the refusals.
    pub fn load(&self) -> Load {
        self.served.load()
    }

    pub fn refusals(&self) -> u64 {
        self.refusals.count
    }

    /// This and `failed` include the refusals.
    pub fn count(&self) -> u64 {
        self.served.count + self.refusals.count
    }

    pub fn failed(&self) -> u64 {
        self.served.failed + self.refusals.failed
    }

    /// To within 12% of the time.
    pub fn slower_than(&self, duration_ns: i64) -> u64 {
        let slower = self.served.latency.values_ns().filter(|&(value_ns, _)| value_ns > duration_ns as f64);
        slower.map(|(_, count)| count as u64).sum()
    }

    pub(super) fn add_tally(&mut self, origin: Origin, tally: &Tally) {
        if origin == Origin::Probe { &mut self.refusals } else { &mut self.served }.merge(tally);
    }
}

impl AddAssign<&Requests> for Requests {
    fn add_assign(&mut self, more: &Requests) {
        self.served.merge(&more.served);
        self.refusals.merge(&more.refusals);
    }
}
