use std::num::NonZeroU32;

use crate::figures::{Accusation, Sheet, Site};
use reqpath_records::{Member, Name, Reason, SECOND_NS};
use serde::{Deserialize, Serialize};

use super::{Operation, Partial};
use crate::rollup::Calls;
pub use crate::rollup::{MemberStep, Requests, VersionStep};

pub const ROLLUP_STEPS_MAX: usize = 1_000;
/// With [`RollupQuery::operations`], whose cells are many.
pub const ROLLUP_OPERATION_STEPS_MAX: usize = 30;
pub const ROLLUP_MEMBER_STEPS_MAX: usize = 120;
pub const REQUEST_GRAIN_NS: i64 = SECOND_NS;
pub const OPERATION_GRAIN_NS: i64 = 10 * SECOND_NS;

/// The start is rounded down and the step up, to the grain of what is asked for. The last step may pass `until_ns`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RollupQuery {
    pub from_ns: i64,
    pub until_ns: i64,
    /// Zero gives one step.
    pub step_ns: i64,
    /// Only traces whose root has this service and this method.
    pub entry_service: Option<String>,
    pub entry_method: Option<String>,
    /// Also fill `sheet`, `services` and `calls`, at [`OPERATION_GRAIN_NS`] instead of [`REQUEST_GRAIN_NS`].
    pub operations: bool,
    /// Leave `entries` empty and `loose` short, which makes many steps much cheaper.
    pub without_entries: bool,
    /// Services whose own requests cannot be read, so that their calls count as requests.
    pub fronts: Vec<String>,
    pub about: About,
    /// For members and versions: only this service's.
    pub service: Option<String>,
    /// For a route: its method.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub method: Option<String>,
    /// Only the members that have all of them, or the requests that pass through such a member, with all their traces.
    /// Those are counted anew, from a sample if they are many, and `partial` then says so.
    pub labels: Vec<(String, String)>,
    /// Count members anew too. They are then all those of the traces that pass through the labels, of any service.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub from_traces: bool,
    /// A sample need be no denser than that of this range, with which it is compared.
    #[serde(skip)]
    pub sampled_like_ns: Option<[i64; 2]>,
    /// Much the same is asked every few seconds. Without entries, it is then answered from running sums.
    #[serde(skip)]
    pub is_repeated: bool,
    /// It is for a view of the last few minutes, which must not wait for heavy questions.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_urgent: bool,
    /// A verdict rests on these members. For up to a few hours they are then read whatever memory they take.
    #[serde(skip)]
    pub is_needed_whole: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum About {
    #[default]
    Traces,
    /// Fills only `members`, at [`OPERATION_GRAIN_NS`].
    Members,
    /// Fills only `versions`, `processes` and `teams`.
    Versions,
    /// Fills `passages`, and of `sheet` only the listeners and the sites of one method, at [`OPERATION_GRAIN_NS`].
    Route,
}

/// Every list named `steps` has one item for each step. A request is a trace whose root was called from outside
/// the monitored hosts, and is no health check.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rollup {
    pub from_ns: i64,
    pub step_ns: i64,
    pub steps: Vec<Step>,
    /// Requests by their root, over the whole range, the busiest first.
    pub entries: Vec<Entry>,
    /// The same for calls that are in no request's trace: health checks, background work, calls that outlived
    /// their request, and calls whose request or caller was not found.
    pub loose: Vec<Entry>,
    /// Failed requests by the first failure that they name, the heaviest first.
    pub failures: Vec<Accusation>,
    /// How many traces lack each host's spans, whatever their entry.
    pub gaps: Vec<(Reason, u64)>,
    /// How many traces have all their ids under each key, whatever their entry.
    pub key_checks: Vec<(NonZeroU32, u64)>,
    pub sheet: Sheet,
    /// Server spans by service, over the whole range and sorted by name.
    pub services: Vec<ServiceLoad>,
    pub calls: Calls,
    pub spreads: crate::Spreads,
    /// Both are sorted, and leave out the steps with no request.
    pub members: Vec<MemberStep>,
    pub versions: Vec<VersionStep>,
    /// With versions: the processes that began to serve, or served again after a pause, and their starts in Unix seconds.
    pub processes: Vec<(Member, i64)>,
    /// With versions: each service with a step, and a value that its label `team` had in it. Sorted.
    pub teams: Vec<(Name, usize, Name)>,
    pub passages: Vec<Passage>,
    /// If `members` would be longer than a node's memory allows, that limit. The roll-up is then empty, and partial.
    pub passed_members_max: Option<usize>,
    pub partial: Option<Partial>,
}

/// The spans of one site, in the traces with one root.
#[derive(Clone, Debug, PartialEq)]
pub struct Passage {
    pub entry: Operation,
    pub is_request: bool,
    pub site: Site,
    pub steps: Vec<crate::Spread>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub requests: Load,
    /// Requests or not, like `incomplete`.
    pub traces: u64,
    pub incomplete: u64,
    /// Requests whose own outcome is hidden, and those of them in whose trace no HTTP or gRPC outcome was seen.
    pub hidden: u64,
    pub wholly_hidden: u64,
}

/// Latencies leave out spans with no end. Quantiles are within 12%.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub count: u64,
    pub failed: u64,
    pub mean_ns: i64,
    pub p50_ns: i64,
    pub p90_ns: i64,
    pub p99_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub operation: Operation,
    pub requests: Load,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceLoad {
    pub service: Name,
    pub load: Load,
}
