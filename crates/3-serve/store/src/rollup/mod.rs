//! Roll-ups: tallies of facts about traces, grouped by time and root, which add up across segments.

mod addresses;
mod calls;
mod count;
mod members;
mod pages;
mod slices;
mod spread;
mod summands;
mod sums;
mod tallies;
mod tally;
mod traits;
mod window;

use std::num::NonZeroU32;

use crate::figures::{Listener, Site, is_probe, is_web};
use reqpath_records::{Kind, Member, Name, Reason, SECOND_NS, Trouble};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{About, Bounds, OPERATION_GRAIN_NS, Operation, TraceSummary};
use pages::KnownMembers;
use tally::Tally;

pub use calls::Calls;
pub(crate) use count::Counter;
pub use members::{MemberStep, Requests, VersionStep};
pub(crate) use pages::Page;
pub(crate) use slices::{Slices, slices_of};
pub use spread::{Spread, Spreads};
pub(crate) use summands::Summands;
pub(crate) use window::Window;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Detail {
    Requests,
    /// Facts about spans, and not about whole traces.
    Operations,
    /// These two are in the addendum of a segment's head.
    Members,
    Versions,
}

impl Detail {
    pub const ALL: [Detail; 4] = [Detail::Requests, Detail::Operations, Detail::Members, Detail::Versions];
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
    /// A health check, or another sign of life or death that no user waits for.
    Probe,
    /// A loose call of this service, with whether it is HTTP or gRPC. It may have been made for a request that cannot
    /// be read.
    Relayed(Name, bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
enum Fact {
    Traces,
    Incomplete,
    Failure(Site, Name),
    /// A request's site, with what lies beyond one of its calls. Older segments have other sites here, which are passed over.
    Reaches(Site),
    Spans(Site),
    /// The amount is the calls whose request was seen to succeed.
    Trouble(Site, Trouble),
    /// Calls and roots whose outcome is hidden. The histogram is of their answers' size classes.
    Hidden(Site),
    Listens(Listener),
    /// Requests whose outcome is hidden. The amount is those in whose trace no HTTP or gRPC outcome was seen.
    HiddenRequests,
    /// Traces that lack a host's spans.
    Gap(Reason),
    /// Requests whose answers went to users. The histogram is of those answers' sorts.
    /// At a client's site with no method, it is of the callee's own durations. Earlier releases pass those over.
    Answers(Site),
    /// The requests that it served. In a group of probes, its host's signs of failed connections.
    Member(Member),
    /// The requests of a service in a version.
    Version(Name, Name),
    /// Traces all of whose spans have this check of their ids' key. These two come only of facts of level 5.
    KeyCheck(NonZeroU32),
    /// Requests that told of their process's start, which is in Unix seconds.
    Process(Member, i64),
    /// The spans that ended with this code of HTTP or gRPC, unless it is one of success. From level 5 on.
    Status(Site, u16),
    /// A service had instances with this label `team`. Only its presence counts. From level 5 on.
    Team(Name, Name),
}

#[derive(Clone, Default)]
pub(crate) struct Cells {
    groups: FxHashMap<Group, FxHashMap<Fact, Tally>>,
    known_members: KnownMembers,
}

impl Origin {
    /// Done as groups are read, so that it costs nothing for each trace, and holds for older segments too.
    fn refined(self, Operation { service, method, kind }: Operation) -> Self {
        let is_unread = || matches!(method.as_str(), "connect" | "TCP" | "TLS");
        match (self, kind) {
            (Origin::Request | Origin::Loose, _) if is_probe(method) => Origin::Probe,
            (Origin::Request | Origin::Loose, Kind::Server) if method.as_str() == "connect" => Origin::Probe,
            // Older segments file every call with no parent as a request.
            (Origin::Request | Origin::Loose, Kind::Client) => match is_web(method) {
                false if !is_unread() => Origin::Loose,
                is_web => Origin::Relayed(service, is_web),
            },
            _ => self,
        }
    }
}

impl Group {
    fn new(detail: Detail, summary: &TraceSummary, origin: Origin) -> Self {
        let grain_s = match detail {
            Detail::Operations | Detail::Members => OPERATION_GRAIN_NS / SECOND_NS,
            Detail::Requests | Detail::Versions => 1,
        };
        let second = summary.start_ns.div_euclid(SECOND_NS * grain_s) * grain_s;
        Group { detail, second, entry: Some(summary.entry), origin }
    }

    fn for_any_entry(self, lists_entries: bool) -> Self {
        let is_needed = lists_entries && self.detail == Detail::Requests;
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

    pub fn has(&self, detail: Detail) -> bool {
        !matches!(self, Scope::Window(window) if !window.details().contains(&detail))
    }

    fn wants_service(&self, service: &str) -> bool {
        let Scope::Window(window) = self else { return true };
        window.is_recounted() || window.query.service.as_ref().is_none_or(|it| it == service)
    }

    fn wants(&self, fact: &Fact) -> bool {
        match (fact, self) {
            // There the labels have chosen the traces, all of whose members count.
            (_, Scope::Window(window)) if window.is_recounted() => true,
            (_, Scope::Window(window)) if window.query.about == About::Route => match fact {
                Fact::Spans(site) => window.query.method.as_deref() == Some(site.method.as_str()),
                other => matches!(other, Fact::Listens(_)),
            },
            (Fact::Member(member), Scope::Window(window)) => member.has_all(&window.query.labels),
            (Fact::Process(member, _), Scope::Window(window)) => {
                member.has_all(&window.query.labels) && self.wants_service(member.instance.service().as_str())
            }
            (Fact::Version(service, _), _) => self.wants_service(service.as_str()),
            _ => true,
        }
    }

    fn regroup(&self, mut group: Group) -> Option<Group> {
        group.origin = group.entry.map_or(group.origin, |entry| group.origin.refined(entry));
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
    pub fn merge(&mut self, other: Cells) {
        // The larger is kept, so that a sum that stopped at its limit is still past it.
        if self.known_members.len() < other.known_members.len() {
            self.known_members = other.known_members;
        }
        for (group, mut more) in other.groups {
            let facts = self.groups.entry(group).or_default();
            if facts.len() < more.len() {
                std::mem::swap(facts, &mut more);
            }
            more.iter().for_each(|(&fact, tally)| facts.entry(fact).or_default().merge(tally));
        }
    }

    /// A member that was only passed over takes about a quarter of a cell's memory.
    pub fn is_too_large_for(&self, window: &Window) -> bool {
        let cells = || self.groups.values().map(FxHashMap::len).sum::<usize>();
        window.members_max.is_some_and(|members_max| cells().max(self.known_members.len() / 4) > members_max)
    }

    pub fn shifted(&self, by_s: i64) -> Cells {
        let groups =
            self.groups.iter().map(|(group, it)| (Group { second: group.second + by_s, ..*group }, it.clone()));
        Cells { groups: groups.collect(), ..Cells::default() }
    }

    /// For cells that were counted from one trace in so many.
    pub fn scale(&mut self, factor: u64) {
        self.groups.values_mut().flat_map(|facts| facts.values_mut()).for_each(|tally| tally.scale(factor));
    }

    pub fn add_cells(&mut self, other: &Cells, scope: &Scope) {
        other.pour(scope, self);
    }

    fn pour(&self, scope: &Scope, sink: &mut impl Sink) {
        for (group, facts) in self.groups.iter().filter_map(|(&group, facts)| Some((scope.regroup(group)?, facts))) {
            let mut add = sink.group(group, facts.len());
            facts.iter().for_each(|(fact, tally)| add(fact, tally));
        }
    }
}

/// What cells are added to.
trait Sink {
    /// Gives what takes so many cells of this group. A group or a cell may come several times.
    fn group(&mut self, group: Group, cells: usize) -> impl FnMut(&Fact, &Tally);

    fn known_members(&mut self) -> &mut KnownMembers;

    /// Whether it will be given up, so that no more need be added.
    fn is_too_large(&self) -> bool {
        false
    }
}

impl Sink for Cells {
    fn known_members(&mut self) -> &mut KnownMembers {
        &mut self.known_members
    }

    fn group(&mut self, group: Group, cells: usize) -> impl FnMut(&Fact, &Tally) {
        let facts = self.groups.entry(group).or_default();
        facts.reserve(cells.saturating_sub(facts.len()));
        move |fact, tally| match facts.get_mut(fact) {
            Some(sum) => sum.merge(tally),
            None => _ = facts.insert(*fact, tally.clone()),
        }
    }
}
