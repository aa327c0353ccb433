//! The routes' only way to stored traces. An answer that may be short comes as a [`Part`], so a route cannot use it
//! without either refusing a short one or keeping the reason for its `Coverage`.

use std::sync::{Arc, OnceLock};

use reqpath_records::{Name, SpanId, Trace, TraceId};
use reqpath_store::{
    ExportPage, ExportQuery, KeyQuery, LinkedTraces, Operation, Partial, QueryError, Rollup, RollupQuery, Search,
    SearchAnswer, Traces,
};

type Read<T> = Result<T, QueryError>;

pub(crate) struct Reads(Arc<dyn Traces>);

pub(crate) struct Part<T> {
    found: T,
    partial: Option<Partial>,
}

/// Why one of a question's reads was short, if any was. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Unread(Arc<OnceLock<Partial>>);

impl<T> Part<T> {
    /// For an answer that has no place to say that it is short.
    pub fn whole(self) -> Read<T> {
        let unread = Unread::default();
        let found = self.noting(&unread);
        unread.refuse().map(|()| found)
    }

    pub fn noting(self, unread: &Unread) -> T {
        self.partial.into_iter().for_each(|partial| unread.note(partial));
        self.found
    }
}

impl Unread {
    pub fn note(&self, partial: Partial) {
        self.0.get_or_init(|| partial);
    }

    pub fn cause(&self) -> Option<&str> {
        self.0.get().map(|partial| partial.cause.as_str())
    }

    /// Fails if anything was unread.
    pub fn refuse(&self) -> Read<()> {
        self.cause().map_or(Ok(()), |cause| Err(QueryError::Unavailable(cause.into())))
    }
}

impl Reads {
    pub fn new(traces: Arc<dyn Traces>) -> Self {
        Reads(traces)
    }

    pub async fn search(&self, search: &Search) -> Read<Part<SearchAnswer>> {
        self.0.search(search).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    pub async fn keyed(&self, query: &KeyQuery) -> Read<Part<Vec<Trace>>> {
        self.0.keyed(query).await.map(|it| Part { partial: it.partial, found: it.traces })
    }

    pub async fn rollup(&self, query: &RollupQuery) -> Read<Part<Rollup>> {
        self.0.rollup(query).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    pub async fn linked(&self, trace: &Trace) -> Read<Part<LinkedTraces>> {
        self.0.linked(trace).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    pub async fn operations(&self) -> Read<Part<Vec<Operation>>> {
        self.0.services(i64::MIN, i64::MAX).await.map(|it| Part { partial: it.partial, found: it.operations })
    }

    // The rest are whole, or fail.

    pub async fn traces(&self, ids: &[TraceId]) -> Read<Vec<Trace>> {
        self.0.traces(ids).await
    }

    pub async fn trace(&self, id: TraceId) -> Read<Option<Trace>> {
        self.0.trace(id).await
    }

    pub async fn holder(&self, span: SpanId, instance: Name, near_ns: i64) -> Read<Option<Trace>> {
        self.0.holder(span, instance, near_ns).await
    }

    pub async fn export(&self, query: &ExportQuery) -> Read<ExportPage> {
        self.0.export(query).await
    }

    pub async fn time_range(&self) -> Read<Option<(i64, i64)>> {
        self.0.time_range().await
    }
}
