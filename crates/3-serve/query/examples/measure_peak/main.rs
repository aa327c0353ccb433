//! Times the API over fifteen minutes of the peak or more: `measure_peak TRACES FOLDER STORED [WORD_IN_ROUTE]...`.
//!
//! Six nodes share this process's cores. There is no network, and the files are mostly in the page cache.

mod nodes;
mod past;
mod segment_file;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use cpu_time::ProcessTime;
use futures::future::try_join_all;
use nodes::Nodes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqpath_api::Length;
use reqpath_records::SECOND_NS;
use reqpath_store::*;
use segment_file::{SECONDS, START_NS, SegmentFile};
use tower::ServiceExt;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SAMPLES: usize = 200;
const REPEATS: usize = 5;
/// They ask the same within one second.
const READERS: u32 = 50;

/// Of the last metric.
static SAMPLED_ONE_IN: AtomicU64 = AtomicU64::new(1);

struct Store {
    engine: Arc<Engine<Nodes>>,
    router: Router,
}

impl Store {
    /// As after a restart of all nodes.
    fn new(segment_file: &Arc<SegmentFile>, is_preparing: bool) -> Self {
        let engine = Arc::new(Engine::over(Nodes::new(segment_file, is_preparing)));
        let keys = reqpath_api::HashKeys::new([segment_file::hash_key()]);
        Store { router: keys.give_to(reqpath_api::router_without_cluster(engine.clone())), engine }
    }

    /// Nodes do this in the background.
    async fn make_skip_indexes_and_locators(&self) -> Result<()> {
        let make = async |engine: Arc<Engine<Nodes>>, run: Run| {
            let nodes = engine.backend();
            if let Some(locator) = nodes.reader(run.number).make_locator(&run).await? {
                std::fs::write(nodes.segment_file.path("locator", run.number), locator)?;
            }
            for segment in Vec::from_iter(run.segments()) {
                nodes.reader(segment.first_sequence).make_skip_index(&segment).await?;
            }
            anyhow::Ok(())
        };
        let (table, began) = (&self.engine.backend().segment_file.table, ProcessTime::now());
        let runs = table.runs().filter(|run| run.coverage.end_ns.max >= START_NS);
        let made = try_join_all(runs.map(|run| tokio::spawn(make(self.engine.clone(), run.clone())))).await?;
        println!("skip indexes: {} ns of CPU a span", began.elapsed().as_nanos() as u64 / table.totals().spans);
        made.into_iter().collect()
    }

    /// Returns its wall time in milliseconds.
    async fn ask(&self, path: &str, after: Duration) -> Result<f64> {
        tokio::time::sleep(after).await;
        let began = Instant::now();
        let answer = self.router.clone().oneshot(Request::get(escaped(path)).body(Body::empty())?).await?;
        ensure!(answer.status().is_success(), "{path} gave {}", answer.status());
        let body = to_bytes(answer.into_body(), usize::MAX).await?;
        let is_short = str::from_utf8(&body)?.contains("out of reach");
        if let Some((_, rest)) = str::from_utf8(&body)?.split_once(r#""sampled_one_in":"#) {
            SAMPLED_ONE_IN.store(rest.split(',').next().unwrap_or_default().parse()?, Relaxed);
        }
        ensure!(!is_short || path.contains("overview?label"), "{path} was not whole");
        Ok(began.elapsed().as_secs_f64() * 1e3)
    }

    /// Prints a row of the table.
    async fn measure(&self, route: &str, paths: &[String]) -> Result<()> {
        let segment_file = &self.engine.backend().segment_file;
        Store::new(segment_file, true).ask(&paths[0], Duration::ZERO).await?;
        let cold_ms = Store::new(segment_file, false).ask(&paths[0], Duration::ZERO).await?;
        let counts =
            || [&segment_file.reads, &segment_file.read_bytes].map(|count| count.swap(0, Relaxed) / paths.len() as u64);
        let (_, began, mut times_ms) = (counts(), ProcessTime::now(), Vec::new());
        for path in paths {
            times_ms.push(self.ask(path, Duration::ZERO).await?);
        }
        let (cpu_ms, [reads, bytes]) = (began.elapsed().as_secs_f64() * 1e3 / paths.len() as f64, counts());
        let readers = (0..if route.contains("/query") { 0 } else { READERS })
            .map(|reader| self.ask(&paths[0], Duration::from_secs(1) * reader / READERS));
        let crowd_ms = try_join_all(readers).await?.into_iter().fold(0.0, f64::max);
        times_ms.sort_by(f64::total_cmp);
        let [median_ms, p99_ms] = [50, 99].map(|share| times_ms[times_ms.len() * share / 100]);
        let times = [median_ms, p99_ms, crowd_ms, cold_ms, cpu_ms].map(|time_ms| format!("{time_ms:>8.1}")).join(" | ");
        println!(
            "| {route:<52} | {times} | {reads:>6} | {:>7} | {:>4} |",
            bytes >> 10,
            SAMPLED_ONE_IN.swap(1, Relaxed)
        );
        Ok(())
    }

    /// Routes, each with questions about traces from all over the store.
    async fn questions(&self, random: &mut SmallRng) -> Result<Vec<(&'static str, Vec<String>)>> {
        let mut traces = Vec::new();
        for _ in 0..SAMPLES {
            let until_ns = Some(START_NS + random.random_range(SECOND_NS..SECONDS * SECOND_NS));
            let search = Search { filter: Filter { until_ns, ..Filter::default() }, limit: 1, after: None };
            traces.extend(self.engine.search(&search).await?.traces);
        }
        let operations = self.engine.services(START_NS + 60 * SECOND_NS, START_NS + 61 * SECOND_NS).await?.operations;
        let mut vary = |route: &'static str| {
            let mut fill = |trace: &TraceSummary| {
                let service = operations.choose(random).expect("there are operations").service;
                route
                    .replace("ID", &trace.id.to_string())
                    .replace("ENTRY", trace.entry.service.as_str())
                    .replace("SERVICE", service.as_str())
                    .replace(
                        "VALUE",
                        &format!("{}-{}-0", random.random_range(0..SECONDS), random.random_range(0..1000)),
                    )
                    .replace("TIME", &format!("{}ms", random.random_range(500..5000)))
            };
            let is_repeated = !["ID", "SERVICE", "TIME", "VALUE"].iter().any(|word| route.contains(word));
            let is_repeated = is_repeated || ["compare", "since=", "/query"].iter().any(|word| route.contains(word));
            (route, traces.iter().take(if is_repeated { REPEATS } else { SAMPLES }).map(&mut fill).collect())
        };
        Ok(ROUTES.map(&mut vary).into())
    }
}

fn escaped(path: &str) -> String {
    let Some((route, query)) = path.split_once("?q=") else { return path.into() };
    query.bytes().fold(format!("{route}?q="), |path, byte| format!("{path}%{byte:02x}"))
}

const ROUTES: [&str; 44] = [
    r#"/api/v1/query?q={ .service.name = "SERVICE" && status = error && duration > 1ms }"#,
    r#"/api/v1/query?q={ .service.name = "SERVICE" && duration > TIME }"#,
    "/api/v1/query?q={ span.http.response.status_code = 418 }",
    "/api/v1/query?q={ nestedSetParent < 0 } | quantile_over_time(duration, .99) by (.service.name, name)",
    "/api/v1/query?q={ kind = server } | quantile_over_time(duration, .99) by (.service.name, name)",
    r#"/api/v1/query?q={ .service.name = "SERVICE" && kind = server } | quantile_over_time(duration, .99) by (name)"#,
    r#"/api/v1/query?q={ .service.name = "SERVICE" && duration > 20ms } > { duration > 10ms } | rate() by (name)"#,
    "/api/v1/traces/ID",
    "/api/v1/traces/ID/tree",
    "/api/traces/ID",
    "/api/v1/traces?service=SERVICE",
    "/api/v1/traces?failed=true",
    "/api/v1/traces?service=SERVICE&failed=true",
    "/api/v1/traces?min_duration=TIME",
    "/api/v1/traces?service=SERVICE&min_duration=TIME",
    "/api/v1/traces?client=192.0.2.1",
    "/api/v1/traces?id=VALUE",
    "/api/v1/traces?id=never-VALUE",
    "/api/v1/traces?service=SERVICE&label=zone=zone-a",
    "/api/v1/traces?label=version=none",
    "/api/v1/traces?label=host=none",
    "/api/v1/labels?service=SERVICE&by=version&since=15m",
    "/api/v1/labels?by=zone&since=15m",
    "/api/v1/releases?since=15m",
    "/api/v1/compare?by=slow",
    "/api/v1/compare?by=failed",
    "/api/v1/overview?label=zone=zone-a",
    "/api/v1/overview?label=zone=zone-a&since=15m",
    "/api/traces?service=SERVICE",
    "/api/v3/trace-summaries",
    "/api/v1/overview",
    "/api/v1/overview?since=15m",
    "/api/v1/overview?entry_service=ENTRY",
    "/api/v1/map?since=15m",
    "/api/v1/overview?since=6h",
    "/api/v1/map?since=6h",
    "/api/v1/overview?since=14d",
    "/api/v1/map?since=14d",
    "/api/v1/services/SERVICE?since=15m",
    "/api/v1/services/SERVICE?since=6h",
    "/api/v1/services/SERVICE?since=14d",
    "/api/dependencies",
    "/api/v1/services",
    "/api/v1/export",
];

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, traces, folder, stored, only @ ..] = &arguments[..] else {
        bail!("usage: measure_peak TRACES FOLDER STORED [WORD_IN_ROUTE]..., where STORED is such as 15m or 14d")
    };
    let stored_s = stored.parse::<Length>().map_err(anyhow::Error::msg)?.0 / SECOND_NS;
    let segment_file = Arc::new(SegmentFile::open(Path::new(traces), Path::new(folder), stored_s.max(SECONDS))?);
    let store = Store::new(&segment_file, false);
    let mut questions = store.questions(&mut SmallRng::seed_from_u64(1)).await?;
    questions.retain(|(route, _)| only.is_empty() || only.iter().any(|word| route.contains(word)));
    if questions.iter().any(|(route, _)| !route.contains("since=") && !route.contains("overview")) {
        store.make_skip_indexes_and_locators().await?;
    }
    println!("{} segments. Times are in milliseconds", segment_file.table.totals().segments);
    println!(
        "| route | median | p99 | slowest of {READERS} at once | after a restart | CPU | reads | kB read | one trace in |"
    );
    for (route, paths) in &questions {
        store.measure(route, paths).await?;
    }
    Ok(())
}
