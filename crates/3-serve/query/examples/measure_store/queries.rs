//! The CPU time of queries, with segments in memory and nothing decoded beforehand.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use futures::executor::block_on;
use reqpath_blobs::BlobId;
use reqpath_records::{SECOND_NS, Trace};
use reqpath_store::*;
use reqpath_traceql::{Steps, parse};

use crate::{Stored, timed};

const SAMPLES: usize = 200;
const CACHE_BYTES: usize = 512 << 20;
const TRACEQL: [(&str, &str); 6] = [
    ("slow errors of a service", r#"{ .service.name = "SERVICE" && status = error && duration > 1ms }"#),
    ("a rare status", "{ span.http.response.status_code = 418 }"),
    ("p99 by entry point", "{ nestedSetParent < 0 } | quantile_over_time(duration, .99) by (.service.name, name)"),
    ("p99 by route", "{ kind = server } | quantile_over_time(duration, .99) by (.service.name, name)"),
    (
        "p99 of a service's routes",
        r#"{ .service.name = "SERVICE" && kind = server } | quantile_over_time(duration, .99) by (name)"#,
    ),
    (
        "slow calls of a service",
        r#"{ .service.name = "SERVICE" && duration > 20ms } > { duration > 10ms } | rate() by (name)"#,
    ),
];

#[async_trait]
impl Source for Stored {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        Ok(self.blobs[blob.number as usize].slice(range.start as usize..range.end as usize))
    }
}

/// Makes a new reader for each task.
struct Local(Arc<Stored>);

#[async_trait]
impl Backend for Local {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&self.0.table))
    }

    /// So that no metric samples.
    fn lanes(&self) -> usize {
        1_000
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        task.run_all(&Reader::new(self.0.clone(), CACHE_BYTES), &segments).await
    }
}

fn report<T>(name: &str, samples: impl Iterator<Item = T>, mut ask: impl FnMut(T) -> Result<()>) -> Result<()> {
    let mut times = Vec::new();
    for sample in samples {
        let (answer, cpu) = timed(|| ask(sample));
        times.push(answer.map(|()| cpu)?);
    }
    times.sort();
    let ms = |percent: usize| times.get(times.len() * percent / 100).unwrap_or(&Duration::ZERO).as_secs_f64() * 1e3;
    println!("{name:<30} median {:>7.2} ms, p99 {:>7.2} ms of {}", ms(50), ms(99), times.len());
    Ok(())
}

/// The dearest kind of search: it visits every segment, and reads three lists in each before the last one rules it out.
fn unmatched(trace: &Trace) -> Filter {
    let service = Some(trace.spans[trace.spans.len() / 2].span.instance.service().to_string());
    Filter { service, duration_ns_min: Some(SECOND_NS), entry_service: Some("none".into()), ..Filter::default() }
}

/// Filters made from a trace, so that most of them match something.
fn filters(trace: &Trace) -> [(&'static str, Filter); 6] {
    let (span, any) = (trace.spans[trace.spans.len() / 2].span, Filter::default());
    let (service, summary) = (Some(span.instance.service().to_string()), TraceSummary::of(trace));
    [
        ("search: service", Filter { service: service.clone(), ..any.clone() }),
        (
            "search: service, method",
            Filter { service: service.clone(), method: Some(span.method.to_string()), ..any.clone() },
        ),
        ("search: service, failed", Filter { service: service.clone(), failed: Some(true), ..any.clone() }),
        ("search: service, over 1 s", Filter { service, duration_ns_min: Some(SECOND_NS), ..any.clone() }),
        ("search: client", Filter { client: summary.client, ..any }),
        ("search: no match", unmatched(trace)),
    ]
}

/// Confidences may differ by their rounding.
fn is_same(read: &Trace, written: &Trace) -> bool {
    let exact = |trace: &Trace| {
        let spans = trace.spans.iter().map(|placed| {
            let runners_up =
                placed.inference.iter().flat_map(|inference| &inference.runners_up).map(|other| other.parent);
            (placed.span, placed.parent, placed.start_ns, placed.end_ns, runners_up.collect::<Vec<_>>())
        });
        (TraceSummary::of(trace), trace.sealed_ns, trace.reasons.clone(), trace.caused_by, spans.collect::<Vec<_>>())
    };
    exact(read) == exact(written)
}

fn check_export(store: &impl Traces, traces: &[Trace]) -> Result<()> {
    let mut unseen: std::collections::HashMap<_, _> = traces.iter().map(|trace| (trace.id, trace)).collect();
    let mut query = ExportQuery { filter: Filter::default(), after: ExportCursor::default(), spans: EXPORT_SPANS_MAX };
    let mut cpu = Duration::ZERO;
    while !unseen.is_empty() {
        let (page, page_cpu) = timed(|| block_on(store.export(&query)));
        let page = page?;
        ensure!(
            page.traces.iter().all(|read| unseen.remove(&read.id).is_some_and(|written| is_same(read, written))),
            "a trace differs"
        );
        ensure!(unseen.is_empty() || !page.caught_up, "traces are missing");
        (query.after, cpu) = (page.next, cpu + page_cpu);
    }
    let spans: usize = traces.iter().map(|trace| trace.spans.len()).sum();
    println!("export   {:>5} ns of CPU per span, and every trace read back the same", cpu.as_nanos() as usize / spans);
    Ok(())
}

/// As in `scripts/compare_stores`. The service is the tenth by its number of spans.
fn measure_traceql(store: &impl Traces, traces: &[Trace]) -> Result<()> {
    let (spans, mut counts) = (traces.iter().flat_map(|trace| &trace.spans), BTreeMap::<_, usize>::new());
    spans.clone().for_each(|placed| *counts.entry(placed.span.instance.service()).or_default() += 1);
    let mut services = Vec::from_iter(counts.into_iter().map(|(service, count)| (Reverse(count), service)));
    services.sort_unstable();
    let service = services[9.min(services.len() - 1)].1;
    let starts_ns = spans.fold(Bounds::default(), |all, placed| all.union(Bounds::at(placed.start_ns)));
    let step_ns = 15 * SECOND_NS;
    let [from_ns, until_ns] = [starts_ns.min, starts_ns.max + step_ns].map(|ns| ns / step_ns * step_ns);
    let steps = Steps { from_ns, until_ns, step_ns };
    for (name, text) in TRACEQL {
        let (query, mut found) = (parse(&text.replace("SERVICE", service.as_str()), &[])?.query, 0);
        report(name, 0..5, |_| {
            let filter = Filter { query: Some(query.spans.clone()), ..Filter::default() };
            found = match &query.metric {
                None => block_on(store.search(&Search { filter, limit: 100, after: None }))?.traces.len() as u64,
                Some(metric) => {
                    let series =
                        block_on(store.measure(&query, steps))?.tallies.into_series(metric, steps, 1, usize::MAX);
                    series.0.iter().map(|series| series.spans).sum()
                }
            };
            Ok(())
        })?;
        println!("{:<30} {found} found", "");
    }
    Ok(())
}

pub fn measure(stored: &Stored, traces: &[Trace]) -> Result<()> {
    let store = Engine::over(Local(Arc::new(stored.clone())));
    check_export(&store, traces)?;
    measure_traceql(&store, traces)?;
    let samples = traces.iter().step_by(traces.len().div_ceil(SAMPLES));
    report("look-up", samples.clone(), |trace| {
        ensure!(block_on(store.trace(trace.id))?.is_some(), "a trace is missing");
        Ok(())
    })?;
    let caused = traces.iter().filter(|trace| trace.caused_by.is_some()).take(SAMPLES);
    report("linked traces", caused, |trace| Ok(block_on(store.linked(trace)).map(drop)?))?;
    for (number, (name, _)) in filters(&traces[0]).into_iter().enumerate() {
        let searches =
            samples.clone().map(|trace| Search { filter: filters(trace)[number].1.clone(), limit: 100, after: None });
        report(name, searches, |search| Ok(block_on(store.search(&search)).map(drop)?))?;
    }
    Ok(())
}
