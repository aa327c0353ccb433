//! The routes' only way to stored traces. An answer that may be short comes as a [`Part`], so a route cannot use it
//! without either refusing a short one or keeping the reason for its `Coverage`.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reqpath_catalog::Catalog;
use reqpath_records::{Name, SpanId, Trace, TraceId};
use reqpath_store::figures::{Beyond, Listener, Sheet, Site};
use reqpath_store::{
    Committed, ExportPage, ExportQuery, Filter, KeyQuery, LinkedTraces, Operation, Partial, QueryError, Rollup,
    RollupQuery, Sample, Search, SearchAnswer, TraceSummary, Traces,
};
use reqpath_traceql::{Query, Steps, Tallies};
use rustc_hash::FxHashSet;
use tokio::sync::Semaphore;
use tokio::time::timeout;

const SAMPLE_SPANS_MAX: u32 = 20_000;
/// Each keeps all the cores busy that metrics may use, and may hold 128 MiB. A dashboard's others wait for so long.
const METRICS_AT_ONCE: usize = 2;
const METRIC_WAIT_MAX: Duration = Duration::from_secs(10);

type Read<T> = Result<T, QueryError>;

pub struct Reads(Arc<dyn Traces>, Option<Catalog>, Semaphore);

pub struct Part<T> {
    found: T,
    partial: Option<Partial>,
}

/// Why one of a question's reads was short, if any was. Clones share it.
#[derive(Clone, Default)]
pub struct Unread(Arc<OnceLock<Partial>>);

impl<T> Part<T> {
    /// For an answer that has no place to say that it is short.
    pub fn whole(self) -> Read<T> {
        let unread = Unread::default();
        let found = self.noting(&unread);
        unread.refuse().map(|()| found)
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Part<U> {
        Part { found: change(self.found), partial: self.partial }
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
    pub fn new(traces: Arc<dyn Traces>, catalog: Option<Catalog>) -> Self {
        Reads(traces, catalog, Semaphore::new(METRICS_AT_ONCE))
    }

    /// The Kubernetes Service that had this virtual address at the time.
    pub fn name_of(&self, address: IpAddr, at_ns: i64) -> Option<String> {
        self.1.as_ref()?.read(|state| state.alerting.name_at(address, at_ns).map(String::from))
    }

    /// A Service stands in as the listener at its address, where no agent has shown a better one.
    fn with_services(&self, mut rollup: Rollup, times_ns: [i64; 2]) -> Rollup {
        // One that two Services had in turn is left as an address.
        let sole_name = |address| match times_ns.map(|at_ns| self.name_of(address, at_ns)) {
            [first, last] if last.is_none() || last == first => first,
            _ => None,
        };
        let Sheet { sites, listeners, .. } = &mut rollup.sheet;
        let joined = sites.iter().filter(|(site, _)| matches!(site.beyond, Beyond::Service(_)));
        let joined = FxHashSet::from_iter(joined.map(|(site, _)| (site.service, site.method)));
        let is_unknown = |site: &Site| {
            matches!(site.beyond, Beyond::UnobservedAt(_)) || !joined.contains(&(site.service, site.method))
        };
        let addresses =
            BTreeSet::from_iter(sites.iter().filter(|it| is_unknown(&it.0)).filter_map(|it| it.0.address()));
        listeners.extend(addresses.into_iter().filter_map(|address| {
            Some((Listener { address, service: Name::new(&sole_name(address.ip())?), seen_by: "".into() }, Vec::new()))
        }));
        rollup
    }

    pub async fn search(&self, search: &Search) -> Read<Part<SearchAnswer>> {
        self.0.search(search).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    pub async fn draw(&self, filter: &Filter, limit: usize) -> Read<Part<Sample>> {
        self.0.sample(filter, limit).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    /// With how many traces each that was counted stands for.
    pub async fn measure(&self, query: &Query, steps: Steps) -> Read<Part<(Tallies, u64)>> {
        let busy = |_| QueryError::Unavailable("too many metrics are being worked out".into());
        let _turn = timeout(METRIC_WAIT_MAX, self.2.acquire()).await.map_err(busy)?;
        self.0.measure(query, steps).await.map(|it| Part { partial: it.partial, found: (it.tallies, it.one_in) })
    }

    pub async fn keyed(&self, query: &KeyQuery) -> Read<Part<Vec<Trace>>> {
        self.0.keyed(query).await.map(|it| Part { partial: it.partial, found: it.traces })
    }

    pub async fn relatives(&self, labels: &[(String, String)], period: crate::Period) -> Read<Part<Vec<TraceId>>> {
        let found = self.0.relatives(labels, period.since_ns(), period.until_ns()).await?;
        Ok(Part { partial: found.partial, found: found.ids })
    }

    pub async fn rollup(&self, query: &RollupQuery) -> Read<Part<Rollup>> {
        self.0
            .rollup(&RollupQuery { is_urgent: crate::isolation::is_urgent(), ..query.clone() })
            .await
            .map(|found| self.with_services(found, [query.from_ns, query.until_ns]))
            .map(|mut found| Part { partial: found.partial.take(), found })
    }

    /// The newest traces that match, as far as they fit in a few megabytes.
    pub async fn sample(&self, filter: Filter, limit: usize, unread: &Unread) -> Read<Vec<Trace>> {
        self.fitting(&self.search(&Search { filter, limit, after: None }).await?.noting(unread).traces).await
    }

    /// The first of these, as far as they fit in a few megabytes.
    pub async fn fitting(&self, found: &[TraceSummary]) -> Read<Vec<Trace>> {
        let mut spans = 0;
        let fitting = found.iter().take_while(|trace| {
            spans += trace.spans;
            spans <= SAMPLE_SPANS_MAX
        });
        self.traces(&Vec::from_iter(fitting.map(|trace| trace.id))).await
    }

    pub async fn linked(&self, trace: &Trace) -> Read<Part<LinkedTraces>> {
        self.0.linked(trace).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    pub async fn operations(&self) -> Read<Part<Vec<Operation>>> {
        self.0.services(i64::MIN, i64::MAX).await.map(|it| Part { partial: it.partial, found: it.operations })
    }

    pub async fn operations_in(&self, period: crate::Period) -> Read<Part<Vec<Operation>>> {
        let found = self.0.services(period.since_ns(), period.until_ns()).await?;
        Ok(Part { partial: found.partial, found: found.operations })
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

    pub async fn committed(&self, from: Option<u64>, until: u64) -> Read<Committed> {
        let committed = self.0.committed(from, until).await?;
        Ok(Committed { rollup: self.with_services(committed.rollup, [i64::MAX; 2]), ..committed })
    }

    pub async fn export(&self, query: &ExportQuery) -> Read<ExportPage> {
        self.0.export(query).await
    }

    pub async fn time_range(&self) -> Read<Option<(i64, i64)>> {
        self.0.time_range().await
    }
}
