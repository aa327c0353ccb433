use reqpath_records::{Trace, TraceId};
use serde::{Deserialize, Serialize};

use super::Filter;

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
    /// The table's time when the cursor was made. Those of release 0.1.0 have none.
    pub(crate) given_ns: Option<i64>,
    /// Only one that has a time can have this.
    pub(crate) giver: Option<Giver>,
}

/// The table that made a cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Giver {
    pub cluster: u64,
    pub next_sequence: u64,
}

impl Default for ExportCursor {
    fn default() -> Self {
        ExportCursor { sequence: 0, id: TraceId(0), spans_expired: 0, given_ns: None, giver: None }
    }
}

impl ExportCursor {
    pub(super) fn text(&self) -> String {
        let given = self.given_ns.map(|given_ns| format!(".{given_ns}")).unwrap_or_default();
        let giver = self.given_ns.and(self.giver).map(|it| format!(".{}.{}", it.cluster, it.next_sequence));
        format!("{}.{}.{}{given}{}", self.sequence, self.id, self.spans_expired, giver.unwrap_or_default())
    }

    pub(super) fn from_fields(fields: &[&str]) -> Option<Self> {
        let (&[sequence, id, spans_expired], origin) = fields.split_first_chunk()?;
        let giver = match origin {
            [] | [_] => None,
            [_, cluster, next] => Some(Giver { cluster: cluster.parse().ok()?, next_sequence: next.parse().ok()? }),
            _ => return None,
        };
        let given_ns = origin.first().map(|given| given.parse()).transpose().ok()?;
        let (sequence, spans_expired) = (sequence.parse().ok()?, spans_expired.parse().ok()?);
        Some(ExportCursor { sequence, id: id.parse().ok()?, spans_expired, given_ns, giver })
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
    pub removed_before_ns: Option<i64>,
}
