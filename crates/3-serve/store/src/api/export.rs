use reqpath_records::{Trace, TraceId};
use serde::{Deserialize, Serialize};

use super::Filter;
use crate::history::Trail;

pub const EXPORT_SPANS_MAX: usize = 200_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportQuery {
    pub filter: Filter,
    /// The `next` of the previous page, or the default to begin with the oldest commit.
    pub after: ExportCursor,
    /// A page ends with the trace that reaches this many spans. From 1 to [`EXPORT_SPANS_MAX`].
    pub spans: usize,
}

/// A place in the order of commits. It is good on every node of its cluster and for ever, whatever is compacted, expired or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ExportCursor {
    /// With `id`, the first place that has not been given out.
    pub(crate) sequence: u64,
    pub(crate) id: TraceId,
    /// The table's count when the cursor was made, by which later expiry is told from earlier.
    pub(crate) spans_expired: u64,
    /// A cursor that names none is taken on trust.
    pub(crate) giver: Option<Giver>,
}

/// The table that made a cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Giver {
    pub cluster: u64,
    pub given_ns: i64,
    pub trail: Trail,
}

impl Default for ExportCursor {
    fn default() -> Self {
        ExportCursor { sequence: 0, id: TraceId(0), spans_expired: 0, giver: None }
    }
}

impl ExportCursor {
    pub(super) fn text(&self) -> String {
        let mut fields = vec![self.sequence.to_string(), self.id.to_string(), self.spans_expired.to_string()];
        if let Some(Giver { cluster, given_ns, trail }) = &self.giver {
            fields.extend([given_ns.to_string(), cluster.to_string()].into_iter().chain(trail.fields()));
        }
        fields.join(".")
    }

    pub(super) fn from_fields(fields: &[&str]) -> Option<Self> {
        let (&[sequence, id, spans_expired], origin) = fields.split_first_chunk()?;
        let giver = match origin {
            [] => None,
            [_] => return None,
            [given_ns, cluster, trail @ ..] => Some(Giver {
                cluster: cluster.parse().ok()?,
                given_ns: given_ns.parse().ok()?,
                trail: Trail::from_fields(trail)?,
            }),
        };
        let (sequence, spans_expired) = (sequence.parse().ok()?, spans_expired.parse().ok()?);
        Some(ExportCursor { sequence, id: id.parse().ok()?, spans_expired, giver })
    }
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
