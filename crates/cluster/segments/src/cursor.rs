//! Where a follower of the export has got to.

use reqpath_records::TraceId;
use serde::{Deserialize, Serialize};

use crate::history::Trail;

/// A place in the order of commits. It is good on every node of its cluster and for ever, whatever is compacted, expired or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ExportCursor {
    /// With `id`, the first place that has not been given out.
    pub sequence: u64,
    pub id: TraceId,
    /// The table's count when the cursor was made, by which later expiry is told from earlier.
    pub spans_expired: u64,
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
    fn text(&self) -> String {
        let mut fields = vec![self.sequence.to_string(), self.id.to_string(), self.spans_expired.to_string()];
        if let Some(Giver { cluster, given_ns, trail }) = &self.giver {
            fields.extend([given_ns.to_string(), cluster.to_string()].into_iter().chain(trail.fields()));
        }
        fields.join(".")
    }

    fn from_fields(fields: &[&str]) -> Option<Self> {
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

/// Gives a cursor a text form, its fields joined by dots, which is also its serialized form.
#[macro_export]
macro_rules! text_cursor {
    ($type:ident) => {
        impl std::fmt::Display for $type {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&self.text())
            }
        }
        impl std::str::FromStr for $type {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                $type::from_fields(&Vec::from_iter(text.split('.'))).ok_or_else(|| format!("{text:?} is not a cursor"))
            }
        }
        impl From<$type> for String {
            fn from(cursor: $type) -> String {
                cursor.to_string()
            }
        }
        impl TryFrom<String> for $type {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }
    };
}
text_cursor!(ExportCursor);
