//! The routes' only way to stored traces. An answer that may be short comes as a [`Part`], so a route cannot use it
//! without either refusing a short one or keeping the reason for its `Coverage`.
//!
//! The traces and series that it gives are charged to the calling [`question`].

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use reqpath_catalog::Catalog;
use reqpath_platform::{Consumer, MemoryBudget, Shortage, question};
use reqpath_records::{Name, SpanId, Trace, TraceId};
use reqpath_store::figures::{Beyond, Listener, Sheet, Site};
use reqpath_store::{
    Committed, ExportPage, ExportQuery, Filter, KeyQuery, LinkedTraces, Operation, Partial, QueryError, Rollup,
    RollupQuery, Sample, Search, SearchAnswer, TraceSummary, Traces, bytes_to_reserve, memory_bytes,
};
use reqpath_traceql::{Query, Series, Steps};
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::isolation::{compute_heavily, fault};

const SAMPLE_SPANS_MAX: u32 = 20_000;
/// Of an export. Such a page is among the small requests, which large ones cannot shut out.
pub(crate) const PAGE_SPANS_MIN: usize = 500;
/// Each keeps all the cores busy that metrics may use. A dashboard's others wait for so long.
const METRICS_AT_ONCE: usize = 2;
const METRIC_WAIT_MAX: Duration = Duration::from_secs(10);
/// It doubles with each try.
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Of a series' value, as text.
const ENCODED_VALUE_BYTES: usize = 24;
/// For a span in a view, in Jaeger's form or in OTLP's, and then as text.
const SHOWN_SPAN_BYTES: usize = 2 << 10;

type Read<T> = Result<T, QueryError>;

pub struct Reads {
    store: Arc<dyn Traces>,
    catalog: Option<Catalog>,
    memory: MemoryBudget,
    metric_turns: Arc<Semaphore>,
    retrying: Mutex<()>,
}

pub struct Measured {
    pub series: Vec<Series>,
    pub left_out: usize,
    /// How many traces each that was counted stands for.
    pub one_in: u64,
    pub spans: u64,
    pub unsure_share: Option<f64>,
}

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

/// What it takes to make an answer of a whole trace.
pub(crate) fn shown_bytes(trace: &Trace) -> usize {
    trace.spans.len() * SHOWN_SPAN_BYTES
}

fn charge<'a>(traces: impl IntoIterator<Item = &'a Trace>) -> Read<()> {
    let spans = traces.into_iter().map(|trace| trace.spans.len());
    Ok(question::charge(bytes_to_reserve(&question::reservation().unwrap_or_default(), spans))?)
}

impl Reads {
    pub fn new(traces: Arc<dyn Traces>, catalog: Option<Catalog>) -> Self {
        let (memory, metric_turns) = (traces.memory_budget(), Arc::new(Semaphore::new(METRICS_AT_ONCE)));
        Reads { store: traces, catalog, memory, metric_turns, retrying: Mutex::default() }
    }

    /// How many spans one question can hold, with room left to answer.
    pub fn spans_max(&self) -> usize {
        self.memory.request_bytes_max() / 4 * 3 / (memory_bytes(1) - memory_bytes(0))
    }

    pub fn spare_bytes(&self) -> usize {
        self.memory.spare_bytes(Consumer::Readers)
    }

    /// Reads again while memory is busy. Those that were refused together try again one at a time.
    async fn patiently<T, Attempt: Future<Output = Read<T>>>(&self, attempt: impl Fn() -> Attempt) -> Read<T> {
        let (mut outcome, mut pause) = (attempt().await, FIRST_RETRY_PAUSE);
        let deadline = Instant::now() + question::WAIT_MAX;
        while matches!(outcome, Err(QueryError::Memory(Shortage::Busy))) && Instant::now() + pause < deadline {
            sleep(pause).await;
            let Ok(_turn) = timeout_at(deadline, self.retrying.lock()).await else { break };
            (outcome, pause) = (attempt().await, 2 * pause);
        }
        outcome
    }

    /// The Kubernetes Service that had this virtual address at the time.
    pub fn name_of(&self, address: IpAddr, at_ns: i64) -> Option<String> {
        self.catalog.as_ref()?.read(|state| state.alerting.name_at(address, at_ns).map(String::from))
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
        self.store.search(search).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    pub async fn draw(&self, filter: &Filter, limit: usize) -> Read<Part<Sample>> {
        self.store.sample(filter, limit).await.map(|mut found| Part { partial: found.partial.take(), found })
    }

    /// With up to so many series.
    pub async fn measure(&self, query: &Query, steps: Steps, limit: usize) -> Read<Part<Measured>> {
        let busy = |_| QueryError::Unavailable("too many metrics are being worked out".into());
        let turn = Arc::new(timeout(METRIC_WAIT_MAX, self.metric_turns.clone().acquire_owned()).await.map_err(busy)?);
        self.patiently(|| async {
            let reqpath_store::Measured { tallies, one_in, partial } = self.store.measure(query, steps).await?;
            let mut memory = question::reservation().unwrap_or_default();
            memory.try_grow(tallies.memory_bytes())?;
            let (metric, spans) = (query.metric.clone().expect("the store has checked it"), tallies.spans());
            let unsure_share =
                metric.rests_on_links(&query.spans).then(|| tallies.unsure_spans() as f64 / spans.max(1) as f64);
            let turn = turn.clone();
            let make = move || {
                let (_turn, set, mut kept) = (turn, tallies.into_set(&metric, steps, one_in), memory.sibling());
                let mut reserve =
                    |it: &Series| kept.try_grow(it.memory_bytes() + it.values.len() * ENCODED_VALUE_BYTES);
                let series: Read<Vec<_>> = set.iter().take(limit).map(|it| Ok(reserve(&it).map(|()| it)?)).collect();
                Read::Ok((series?, set.count().saturating_sub(limit), kept))
            };
            let (series, left_out, kept) =
                compute_heavily(make).await.ok_or(QueryError::Unavailable(fault().error))??;
            question::keep(kept);
            Ok(Part { partial, found: Measured { series, left_out, one_in, spans, unsure_share } })
        })
        .await
    }

    pub async fn keyed(&self, query: &KeyQuery) -> Read<Part<Vec<Trace>>> {
        let found = self.store.keyed(query).await?;
        charge(&found.traces).map(|()| Part { partial: found.partial, found: found.traces })
    }

    pub async fn relatives(&self, labels: &[(String, String)], period: crate::Period) -> Read<Part<Vec<TraceId>>> {
        let found = self.store.relatives(labels, period.since_ns(), period.until_ns()).await?;
        Ok(Part { partial: found.partial, found: found.ids })
    }

    pub async fn rollup(&self, query: &RollupQuery) -> Read<Part<Rollup>> {
        self.store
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
        let mut found = self.store.linked(trace).await?;
        charge(found.effects.iter().chain(&found.cause)).map(|()| Part { partial: found.partial.take(), found })
    }

    pub async fn operations(&self) -> Read<Part<Vec<Operation>>> {
        self.store.services(i64::MIN, i64::MAX).await.map(|it| Part { partial: it.partial, found: it.operations })
    }

    pub async fn operations_in(&self, period: crate::Period) -> Read<Part<Vec<Operation>>> {
        let found = self.store.services(period.since_ns(), period.until_ns()).await?;
        Ok(Part { partial: found.partial, found: found.operations })
    }

    // The rest are whole, or fail.

    pub async fn traces(&self, ids: &[TraceId]) -> Read<Vec<Trace>> {
        self.patiently(|| async { self.store.traces(ids).await.and_then(|found| charge(&found).map(|()| found)) }).await
    }

    pub async fn trace(&self, id: TraceId) -> Read<Option<Trace>> {
        Ok(self.traces(&[id]).await?.pop())
    }

    pub async fn holder(&self, span: SpanId, instance: Name, near_ns: i64) -> Read<Option<Trace>> {
        self.store.holder(span, instance, near_ns).await.and_then(|found| charge(&found).map(|()| found))
    }

    pub async fn committed(&self, from: Option<u64>, until: u64) -> Read<Committed> {
        let committed = self.store.committed(from, until).await?;
        Ok(Committed { rollup: self.with_services(committed.rollup, [i64::MAX; 2]), ..committed })
    }

    /// A page that finds no room is made smaller.
    pub async fn export(&self, query: &ExportQuery) -> Read<ExportPage> {
        self.patiently(|| async {
            let mut query = query.clone();
            loop {
                match self.store.export(&query).await.and_then(|page| charge(&page.traces).map(|()| page)) {
                    Err(QueryError::Memory(_)) if query.spans > PAGE_SPANS_MIN => query.spans /= 4,
                    outcome => return outcome,
                }
            }
        })
        .await
    }

    pub async fn time_range(&self) -> Read<Option<(i64, i64)>> {
        self.store.time_range().await
    }
}
