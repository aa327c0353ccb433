use reqpath_records::Trace;
use serde::{Deserialize, Serialize};

use super::Filter;
use crate::ExportCursor;

pub const EXPORT_SPANS_MAX: usize = 200_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportQuery {
    pub filter: Filter,
    /// The `next` of the previous page, or the default to begin with the oldest commit.
    pub after: ExportCursor,
    /// A page ends with the trace that reaches this many spans. From 1 to [`EXPORT_SPANS_MAX`].
    pub spans: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportPage {
    pub traces: Vec<Trace>,
    pub next: ExportCursor,
    /// Nothing that was visible when the page was asked for lies after `next`.
    pub caught_up: bool,
    /// Retention has removed traces beyond `after` since that cursor was given out.
    pub overtaken: bool,
    /// `after` lay in a history that a restore has undone, so the page begins where that parted from this one.
    pub rewound: bool,
    /// On a first page: retention had removed traces that the filter may want, from before this time.
    /// Also on one that is overtaken, if all failed traces are still there.
    pub removed_before_ns: Option<i64>,
}
