//! Roll-ups: tallies of facts about traces, grouped by time and root, which add up across segments.

mod follow;
mod pages;
mod sums;
mod tally;
mod window;

use std::cmp::Reverse;

use reqpath_records::{Kind, Name, SECOND_NS, Trace};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::critical_path::Walker;
use crate::format::doubt_per_mille;
use crate::{Bounds, OPERATION_GRAIN_NS, Operation, TraceSummary};
use tally::{Tally, microseconds};

pub(crate) use window::Window;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Detail {
    Requests,
    /// [`Fact::Spans`] alone.
    Operations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
struct Group {
    detail: Detail,
    /// When the roots began, in Unix seconds rounded down to the detail's grain.
    second: i64,
    /// `None` where a query has added up all entries.
    entry: Option<Operation>,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
enum Origin {
    /// It came from outside the monitored hosts.
    Request,
    /// The callee's side of a call that this service did not wait for, or whose record came late.
    AbandonedBy(Name),
    /// A call that is in no request's trace: it outlived its request, had none, or was not linked to it.
    Loose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
enum Fact {
    Traces,
    Incomplete,
    Failure(Site, Name),
    /// In an abandoned trace that did not fail, the span that took most of its time.
    Slowest(Site),
    Spans(Site),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
struct Site {
    operation: Operation,
    beyond: Beyond,
}

/// What lies on the other side of a client span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
enum Beyond {
    /// A server span, or a call to a peer with no agent.
    Nothing,
    Service(Name),
    /// The callee's side is in another trace, or was lost.
    Missing,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Cells {
    groups: FxHashMap<Group, FxHashMap<Fact, Tally>>,
    /// Kept between traces to save allocations.
    #[serde(skip)]
    sites: Vec<Site>,
    #[serde(skip)]
    walker: Walker,
}

impl Origin {
    fn of(trace: &Trace, sites: &[Site]) -> Self {
        match (trace.root().span.kind, trace.caused_by) {
            (Kind::Server, Some(cause)) => Origin::AbandonedBy(cause.instance.service()),
            (Kind::Server, None) if !lacks_caller(trace, sites) => Origin::Request,
            _ => Origin::Loose,
        }
    }
}

/// Whether a monitored host called the root. Some reasons fit a gap on either side, and a missing callee explains them.
fn lacks_caller(trace: &Trace, sites: &[Site]) -> bool {
    trace.reasons.iter().any(|reason| match reason.code.as_str() {
        "caller_missing" | "never_claimed" => true,
        "agent_late" | "agent_silent" | "ambiguous_join" => sites.iter().all(|site| site.beyond != Beyond::Missing),
        _ => false,
    })
}

impl Group {
    fn new(detail: Detail, summary: &TraceSummary, origin: Origin) -> Self {
        let grain_s = if detail == Detail::Operations { OPERATION_GRAIN_NS / SECOND_NS } else { 1 };
        let second = summary.start_ns.div_euclid(SECOND_NS * grain_s) * grain_s;
        Group { detail, second, entry: Some(summary.entry), origin }
    }

    /// An abandoned callee's entry names the call that it belongs to, so it stays.
    fn for_any_entry(self, lists_entries: bool) -> Self {
        let is_needed =
            matches!(self.origin, Origin::AbandonedBy(_)) || (lists_entries && self.detail == Detail::Requests);
        Group { entry: self.entry.filter(|_| is_needed), ..self }
    }

    fn start_ns(&self) -> i64 {
        self.second.saturating_mul(SECOND_NS)
    }
}

/// Which groups are added to a sum, and which of them become one there.
pub(crate) enum Scope<'a> {
    Everything,
    AnyEntry,
    /// All times from this one on become one, and so do the entries of operations.
    Total {
        since_second: i64,
    },
    Window(&'a Window),
}

impl Scope<'_> {
    pub fn concerns(&self, start_ns: Bounds) -> bool {
        !matches!(self, Scope::Window(window) if !window.start_ns().overlaps(start_ns))
    }

    fn regroup(&self, mut group: Group) -> Option<Group> {
        // Older segments file every call with no parent as a request.
        if group.origin == Origin::Request && group.entry.is_some_and(|entry| entry.kind == Kind::Client) {
            group.origin = Origin::Loose;
        }
        match self {
            Scope::Everything => Some(group),
            Scope::AnyEntry => Some(group.for_any_entry(false)),
            Scope::Total { since_second } => {
                Some(Group { second: group.second.min(*since_second), ..group.for_any_entry(true) })
            }
            Scope::Window(window) => window.regroup(group),
        }
    }
}

impl Cells {
    pub fn add(&mut self, trace: &Trace, summary: &TraceSummary) {
        if !summary.complete {
            self.add_incomplete(summary);
        }
        load_sites(trace, &mut self.sites);
        let origin = Origin::of(trace, &self.sites);
        let own_ns = self.walker.own_ns(trace);
        let facts = self.groups.entry(Group::new(Detail::Operations, summary, origin)).or_default();
        for ((placed, &site), &own_ns) in trace.spans.iter().zip(&self.sites).zip(own_ns) {
            let tally = facts.entry(Fact::Spans(site)).or_default();
            tally.count_one(placed.span.failed(), placed.end_ns.map(|end_ns| end_ns.saturating_sub(placed.start_ns)));
            tally.amount = tally.amount.saturating_add(microseconds(own_ns));
        }

        let facts = self.groups.entry(Group::new(Detail::Requests, summary, origin)).or_default();
        facts.entry(Fact::Traces).or_default().count_one(summary.failure.is_some(), summary.duration_ns);
        if let Some(failure) = trace.first_failure {
            let tally = facts.entry(Fact::Failure(self.sites[failure.span as usize], failure.reason)).or_default();
            let doubt = doubt_per_mille(failure.confidence);
            tally.count += 1;
            tally.amount += u64::from(1000 - doubt);
            tally.add_examples(&[(doubt, Reverse(trace.id))]);
        } else if let Origin::AbandonedBy(_) = origin {
            let slowest = (0..own_ns.len()).max_by_key(|&at| own_ns[at]).unwrap_or(0);
            let tally = facts.entry(Fact::Slowest(self.sites[slowest])).or_default();
            tally.count += 1;
            tally.add_examples(&[(0, Reverse(trace.id))]);
        }
    }

    /// Also for a trace that its stamp made late. Whatever its origin, it is counted with its entry's requests.
    pub fn add_incomplete(&mut self, summary: &TraceSummary) {
        let facts = self.groups.entry(Group::new(Detail::Requests, summary, Origin::Request)).or_default();
        facts.entry(Fact::Incomplete).or_default().count += 1;
    }

    pub fn merge(&mut self, other: Cells) {
        if self.groups.is_empty() { *self = other } else { self.add_cells(&other, &Scope::Everything) }
    }

    pub fn add_cells(&mut self, other: &Cells, scope: &Scope) {
        for (group, more) in other.groups.iter().filter_map(|(&group, more)| Some((scope.regroup(group)?, more))) {
            let facts = self.groups.entry(group).or_default();
            more.iter().for_each(|(&fact, tally)| facts.entry(fact).or_default().merge(tally));
        }
    }
}

fn load_sites(trace: &Trace, sites: &mut Vec<Site>) {
    sites.clear();
    for placed in &trace.spans {
        let operation = Operation::of(&placed.span);
        if let Some(parent) = placed.parent.and_then(|parent| sites.get_mut(parent as usize))
            && parent.operation.kind == Kind::Client
        {
            parent.beyond = Beyond::Service(operation.service);
        }
        let missing = operation.kind == Kind::Client && !placed.unobserved_beyond;
        sites.push(Site { operation, beyond: if missing { Beyond::Missing } else { Beyond::Nothing } });
    }
}
