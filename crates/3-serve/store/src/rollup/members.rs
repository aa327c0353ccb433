//! The requests that each instance served, with its labels, and those of each version of a service.

use std::ops::AddAssign;

use reqpath_records::{Kind, Labels, Member, Name, Trace};
use rustc_hash::FxHashMap;

use super::{Cells, Detail, Fact, Group, Tally};
use crate::{Load, TraceSummary};

/// Server spans, which add up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Requests(Tally);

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
    pub fn load(&self) -> Load {
        self.0.load()
    }

    pub fn count(&self) -> u64 {
        self.0.count
    }

    pub fn failed(&self) -> u64 {
        self.0.failed
    }

    /// Those over HTTP or gRPC that were recorded with no facts, and so with no ids.
    pub fn without_facts(&self) -> u64 {
        self.0.amount
    }

    /// To within 12% of the time.
    pub fn slower_than(&self, duration_ns: i64) -> u64 {
        let slower = self.0.latency.values_ns().filter(|&(value_ns, _)| value_ns > duration_ns as f64);
        slower.map(|(_, count)| count as u64).sum()
    }
}

impl AddAssign<&Requests> for Requests {
    fn add_assign(&mut self, more: &Requests) {
        self.0.merge(&more.0);
    }
}

pub(super) type Versions = FxHashMap<Labels, Option<Name>>;

impl Cells {
    pub(super) fn add_members(&mut self, trace: &Trace, summary: &TraceSummary) {
        let requests = || trace.spans.iter().filter(|it| it.span.kind == Kind::Server && !it.span.is_blind_mark());
        let facts = self.groups.entry(Group::for_all(Detail::Members, summary)).or_default();
        for placed in requests() {
            let duration_ns = placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns));
            let tally = facts.entry(Fact::Member(placed.span.member())).or_default();
            tally.count_one(placed.span.failed(), duration_ns);
            tally.amount += u64::from(placed.span.facts.is_empty() && placed.span.is_web());
        }
        let known = &mut self.scratch.versions;
        let versions = requests().filter_map(|placed| {
            let labels = placed.span.facts.labels?;
            let version = *known.entry(labels).or_insert_with(|| labels.get(Labels::VERSION).map(Name::new));
            Some(Fact::Version(placed.span.instance.service(), version?))
        });
        let mut versions = versions.peekable();
        if versions.peek().is_some() {
            let facts = self.groups.entry(Group::for_all(Detail::Versions, summary)).or_default();
            versions.for_each(|fact| facts.entry(fact).or_default().count += 1);
        }
    }
}

impl MemberStep {
    pub(super) fn new(member: Member, step: usize, tally: &Tally) -> Self {
        MemberStep { member, step, requests: Requests(tally.clone()) }
    }
}
