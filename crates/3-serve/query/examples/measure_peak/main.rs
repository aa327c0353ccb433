//! Measures the API over fifteen minutes of the peak, on one thread: `measure_peak TRACES FOLDER`.
//!
//! It gives the CPU time that a cluster would share out, the rounds of messages between nodes, and the reads.

mod shelf;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use cpu_time::ThreadTime;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqpath_records::{Fingerprint, SECOND_NS};
use reqpath_store::*;
use shelf::{SECONDS, START_NS, Shelf};
use tower::ServiceExt;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Of six nodes.
const CACHE_BYTES: usize = 6 * (512 << 20);
const SAMPLES: usize = 200;
const REPEATS: usize = 5;
const SAMPLES_AFTER_START: usize = 3;

struct Local {
    table: SegmentTable,
    shelf: Arc<Shelf>,
    reader: Reader,
    rounds: AtomicU64,
}

#[async_trait]
impl Backend for Local {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        Ok(read(&self.table))
    }

    async fn locate(&self, keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        self.rounds.fetch_add(1, Relaxed);
        futures::future::join_all(runs.iter().map(|&run| self.reader.locate(run, keys))).await
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.rounds.fetch_add(1, Relaxed);
        task.run_all(&self.reader, &segments).await
    }
}

struct Store {
    engine: Arc<Engine<Local>>,
    router: Router,
}

impl Store {
    /// As after a restart of all nodes.
    fn new(shelf: &Arc<Shelf>) -> Self {
        let reader = Reader::new(shelf.clone(), CACHE_BYTES);
        let engine =
            Arc::new(Engine::over(Local { table: shelf.table(), shelf: shelf.clone(), reader, rounds: 0.into() }));
        let keys = reqpath_api::HashKeys::new([shelf::hash_key()]);
        Store { router: keys.give_to(reqpath_api::router_without_cluster(engine.clone())), engine }
    }

    /// Does what nodes do in the background.
    async fn warm(&self) -> Result<()> {
        let (Local { table, reader, shelf, .. }, began) = (self.engine.backend(), ThreadTime::now());
        for run in table.runs() {
            if let Warmed::Made(Some(digests)) = reader.warm(&Vec::from_iter(run.segments().rev())).await? {
                shelf.digests.lock().insert(run.number, digests.into());
            }
            if let Some(locator) = reader.make_locator(run).await? {
                std::fs::write(shelf.locator(run.number), locator)?;
            }
        }
        for segment in table.visible() {
            reader.make_sieve(&segment).await?;
        }
        while self.engine.services(i64::MIN, i64::MAX).await?.partial.is_some() {}
        let cpu_ns = began.elapsed().as_nanos() as u64 / table.totals().spans;
        println!("in the background: {cpu_ns} ns of CPU a span, {} MB", reader.cached_bytes() >> 20);
        Ok(())
    }

    /// Prints a row of a table.
    async fn measure(&self, name: &str, paths: &[String]) -> Result<()> {
        let Local { shelf, rounds, .. } = self.engine.backend();
        let take = |count: &AtomicU64| count.swap(0, Relaxed) / paths.len() as u64;
        let counts = || [rounds, &shelf.reads, &shelf.read_bytes].map(take);
        counts();
        let mut times_ms = Vec::new();
        for path in paths {
            let began = ThreadTime::now();
            let answer = self.router.clone().oneshot(Request::get(path).body(Body::empty())?).await?;
            ensure!(answer.status().is_success(), "{path} gave {}", answer.status());
            to_bytes(answer.into_body(), usize::MAX).await?;
            times_ms.push(began.elapsed().as_secs_f64() * 1e3);
        }
        let (mean_ms, [rounds, reads, bytes]) = (times_ms.iter().sum::<f64>() / paths.len() as f64, counts());
        let slowest_ms = times_ms.into_iter().fold(0.0, f64::max);
        println!("| {name:<40} | {mean_ms:>8.1} | {slowest_ms:>8.1} | {rounds:>3} | {reads:>6} | {:>7} |", bytes >> 10);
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
        let operations = self.engine.services(START_NS, START_NS + SECOND_NS).await?.operations;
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
            let is_repeated = is_repeated || route.contains("compare");
            (route, traces.iter().take(if is_repeated { REPEATS } else { SAMPLES }).map(&mut fill).collect())
        };
        Ok(ROUTES.map(&mut vary).into())
    }
}

const ROUTES: [&str; 29] = [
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
    "/api/traces?service=SERVICE",
    "/api/v3/trace-summaries",
    "/api/v1/overview",
    "/api/v1/overview?since=15m",
    "/api/v1/overview?entry_service=ENTRY",
    "/api/v1/map?since=15m",
    "/api/dependencies",
    "/api/v1/services",
    "/api/v1/export",
];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, traces, folder, only @ ..] = &arguments[..] else {
        bail!("usage: measure_peak TRACES FOLDER [WORD_IN_ROUTE]...")
    };
    let shelf = Arc::new(Shelf::open(Path::new(traces), Path::new(folder))?);
    println!("{:?}", shelf.table().totals());
    let mut questions = Store::new(&shelf).questions(&mut SmallRng::seed_from_u64(1)).await?;
    questions.retain(|(route, _)| only.is_empty() || only.iter().any(|word| route.contains(word)));
    println!("| route | mean, ms | slowest, ms | rounds | reads | kB read |");
    let store = Store::new(&shelf);
    store.warm().await?;
    for (route, paths) in &questions {
        store.measure(route, paths).await?;
    }
    let saved_bytes: usize = shelf.digests.lock().values().map(|digests| digests.len()).sum();
    println!("after a restart, with {} MB of saved digests:", saved_bytes >> 20);
    for (route, paths) in &questions {
        let store = Store::new(&shelf);
        store.measure(route, &paths[..if paths.len() > REPEATS { SAMPLES_AFTER_START } else { 1 }]).await?;
    }
    Ok(())
}
