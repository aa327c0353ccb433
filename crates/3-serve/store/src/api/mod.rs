//! What can be asked of stored traces.
//!
//! A trace's time is its root's corrected start, and a time range includes `from_ns` but not `until_ns`.

mod export;
mod rollup;
mod search;

use async_trait::async_trait;
use reqpath_platform::{MemoryBudget, Shortage};
use reqpath_records::{Kind, Name, Span, SpanId, Trace, TraceId};
use reqpath_traceql::{Query, Steps};
use serde::{Deserialize, Serialize};

pub use export::*;
pub use rollup::*;
pub use search::*;

#[async_trait]
pub trait Traces: Send + Sync + 'static {
    /// Queries reserve here what they hold. Whoever keeps an answer must reserve for it again.
    fn memory_budget(&self) -> MemoryBudget;

    /// Those of the traces that exist, in the order asked for. Data out of reach is an error, never an absence.
    async fn traces(&self, ids: &[TraceId]) -> Result<Vec<Trace>, QueryError>;

    async fn trace(&self, id: TraceId) -> Result<Option<Trace>, QueryError> {
        Ok(self.traces(&[id]).await?.pop())
    }

    /// The trace with this span, which ran in the instance of this name within a few seconds of this time.
    async fn holder(&self, span: SpanId, instance: Name, near_ns: i64) -> Result<Option<Trace>, QueryError>;

    /// The traces one `caused_by` link away, in both directions.
    async fn linked(&self, trace: &Trace) -> Result<LinkedTraces, QueryError>;

    async fn search(&self, search: &Search) -> Result<SearchAnswer, QueryError>;

    /// Up to `limit` traces, each as likely to be drawn as any other. None is of a time that retention has thinned.
    async fn sample(&self, filter: &Filter, limit: usize) -> Result<Sample, QueryError>;

    /// The query must have a metric.
    async fn measure(&self, query: &Query, steps: Steps) -> Result<Measured, QueryError>;

    async fn keyed(&self, query: &KeyQuery) -> Result<Keyed, QueryError>;

    /// For [`Filter::relatives`]: the traces of this time that lack the labels, though their requests pass through them.
    async fn relatives(
        &self,
        labels: &[(String, String)],
        from_ns: i64,
        until_ns: i64,
    ) -> Result<Relatives, QueryError>;

    /// The services and methods of stored spans. It may name a few from just outside the range.
    async fn services(&self, from_ns: i64, until_ns: i64) -> Result<Services, QueryError>;

    async fn rollup(&self, query: &RollupQuery) -> Result<Rollup, QueryError>;

    /// One step with the operations of the commits with these numbers, or of the first of them. With no start it begins a
    /// minute ago.
    async fn committed(&self, from: Option<u64>, until: u64) -> Result<Committed, QueryError>;

    /// The next traces in the order of their commits. Data out of reach is an error, and the cursor stays good.
    async fn export(&self, query: &ExportQuery) -> Result<ExportPage, QueryError>;

    /// The times of the oldest and the newest trace, if there is any.
    async fn time_range(&self) -> Result<Option<(i64, i64)>, QueryError>;
}

pub struct Committed {
    pub rollup: Rollup,
    /// The commit to go on from.
    pub next: u64,
    /// The earlier ones that are left out, since their segments could not be read.
    pub unread: Vec<std::ops::Range<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum QueryError {
    /// The question is wrong or past a limit, and asking again will not help.
    #[error("{0}")]
    Invalid(String),
    #[error("stored traces are out of reach: {0}")]
    Unavailable(String),
    #[error(transparent)]
    Memory(#[from] Shortage),
}

impl From<crate::format::Corrupt> for QueryError {
    fn from(cause: crate::format::Corrupt) -> Self {
        QueryError::Unavailable(cause.to_string())
    }
}

/// Why an answer may lack something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partial {
    pub segments_unread: u64,
    pub cause: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkedTraces {
    /// The trace that holds the span named in `caused_by`.
    pub cause: Option<Trace>,
    /// The traces whose `caused_by` names a span of this one, oldest first.
    pub effects: Vec<Trace>,
    pub partial: Option<Partial>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Relatives {
    /// Sorted.
    pub ids: Vec<TraceId>,
    pub partial: Option<Partial>,
}

/// What a span did. As in a span, `service` is the side that recorded it: for a client, the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Operation {
    pub service: Name,
    pub method: Name,
    pub kind: Kind,
}

impl Operation {
    pub fn of(span: &Span) -> Self {
        Operation { service: span.instance.service(), method: span.method, kind: span.kind }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Services {
    /// Sorted by service, then method.
    pub operations: Vec<Operation>,
    pub partial: Option<Partial>,
}

reqpath_segments::text_cursor!(SearchCursor);
