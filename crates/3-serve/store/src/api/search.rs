use std::net::IpAddr;

use reqpath_records::{Fingerprint, Name, Trace, TraceId};
use reqpath_traceql::{Spans, Tallies};
use serde::{Deserialize, Serialize};

use super::{Operation, Partial};

pub const SEARCH_LIMIT_MAX: usize = 2_000;

/// A trace must meet every condition that is given. Names are plain text, so a question never grows the name table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Filter {
    pub from_ns: Option<i64>,
    pub until_ns: Option<i64>,
    /// Some one span has this service and this method.
    pub service: Option<String>,
    pub method: Option<String>,
    /// The root has this service and this method.
    pub entry_service: Option<String>,
    pub entry_method: Option<String>,
    /// Some span ran in the instance of this name, or names it as its callee.
    pub instance: Option<String>,
    /// Bounds on the root's duration, both included. A root with no end meets neither.
    pub duration_ns_min: Option<i64>,
    pub duration_ns_max: Option<i64>,
    /// Whether the trace names a first failure. An error that was handled does not count.
    pub failed: Option<bool>,
    pub failure_service: Option<String>,
    pub failure_method: Option<String>,
    /// The address that called the root.
    pub client: Option<IpAddr>,
    pub complete: Option<bool>,
    /// Some span has one of these as an id or a message key.
    pub keys: Vec<Fingerprint>,
    /// Some one span has all of these labels, and `service` if that is given.
    pub labels: Vec<(String, String)>,
    /// No such span has this label too, or in place of the one with its key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub without_label: Option<(String, String)>,
    /// Whether the trace has a `caused_by`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caused: Option<bool>,
    /// Some one span of any service has all of these labels, or the trace is one of the `relatives`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub through: Vec<(String, String)>,
    /// As [`Traces::relatives`](super::Traces::relatives) gives them for `through`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relatives: Vec<TraceId>,
    /// Some of its spans match this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<Spans>,
}

impl Filter {
    /// Whether all that it can match outlasts the shorter retention.
    pub fn wants_only_failed(&self) -> bool {
        self.plan().wants_only_failed()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub filter: Filter,
    /// From 1 to [`SEARCH_LIMIT_MAX`].
    pub limit: usize,
    /// The `next` of the previous page.
    pub after: Option<SearchCursor>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample {
    /// In random order.
    pub traces: Vec<TraceSummary>,
    /// How many there were to draw from, which is an estimate if they are many.
    pub of: u64,
    pub partial: Option<Partial>,
}

pub struct Measured {
    pub tallies: Tallies,
    /// One in so many traces was counted.
    pub one_in: u64,
    pub partial: Option<Partial>,
}

/// The traces in which some span has one of the keys as an id or a message key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyQuery {
    pub keys: Vec<Fingerprint>,
    pub from_ns: Option<i64>,
    pub until_ns: Option<i64>,
    /// From 1 to [`SEARCH_LIMIT_MAX`].
    pub limit: usize,
    pub oldest_first: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keyed {
    /// The first so many, in the order asked for.
    pub traces: Vec<Trace>,
    pub partial: Option<Partial>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct SearchCursor {
    pub(crate) start_ns: i64,
    pub(crate) id: TraceId,
}

impl SearchCursor {
    /// The page after it holds the traces that are older than this one.
    pub fn at(trace: &TraceSummary) -> Self {
        SearchCursor { start_ns: trace.start_ns, id: trace.id }
    }

    pub(super) fn text(&self) -> String {
        format!("{}.{}", self.start_ns, self.id)
    }

    pub(super) fn from_fields(fields: &[&str]) -> Option<Self> {
        let [start_ns, id] = fields else { return None };
        Some(SearchCursor { start_ns: start_ns.parse().ok()?, id: id.parse().ok()? })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchAnswer {
    /// Newest first.
    pub traces: Vec<TraceSummary>,
    /// Given when the page is full.
    pub next: Option<SearchCursor>,
    pub partial: Option<Partial>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceSummary {
    pub id: TraceId,
    /// The root's operation.
    pub entry: Operation,
    pub start_ns: i64,
    /// `None` if the root's end was never seen.
    pub duration_ns: Option<i64>,
    /// The root's status.
    pub status: u16,
    /// The address that called the root, or made it if it is a call.
    pub client: Option<IpAddr>,
    pub spans: u32,
    pub error_spans: u32,
    pub complete: bool,
    /// Whether it has a `caused_by`.
    pub caused: bool,
    pub failure: Option<FailureSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailureSummary {
    pub operation: Operation,
    pub reason: Name,
    pub confidence: f32,
}
