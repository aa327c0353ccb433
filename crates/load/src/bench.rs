//! One measured run: load and queries, the wait until all is sealed, and then the checks.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use reqpath_agent::Urls;
use reqpath_api::{Client, Length};
use reqpath_records::status::Status;
use reqpath_sim::{Mesh, Options, Part, Workload};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::outcome::LedgerChange;
use crate::queries::Queries;
use crate::sample::Sample;
use crate::survey::Survey;
use crate::verdict::{Answers, judge};
use crate::watch::Watch;
use crate::{Feed, Outcome, TrueClock};

/// The query rates that go with a peak of this many spans a second. A smaller fleet gets its share of them.
const PEAK_SPANS_PER_S: f64 = 3.1e6;
const PEAK_LOOKUPS_PER_S: f64 = 200.0;
const PEAK_SEARCHES_PER_S: f64 = 20.0;
const QUERIES_PER_S_MAX: f64 = 100_000.0;
/// The wait for the last traces ends when the ledger has stood still for this long.
const STANDSTILL: Duration = Duration::from_secs(45);
const LEDGER_POLL: Duration = Duration::from_millis(500);

pub struct Bench {
    pub workload: Workload,
    /// This machine generates its part, and checks the whole fleet. `start_ns` is set by the run.
    pub options: Options,
    /// The true time that all parts agreed on, if there are several.
    pub start_ns: Option<i64>,
    pub urls: Urls,
    pub http: reqwest::Client,
    pub lookups_per_s: Option<f64>,
    pub searches_per_s: Option<f64>,
    pub search_window: Length,
    /// The first seconds, which are left out of accuracy and timeliness.
    pub after_s: f64,
}

impl Bench {
    /// Needs a runtime with several threads. The cluster must have no other traffic.
    pub async fn run(self) -> anyhow::Result<Outcome> {
        let whole = Options { part: Part::WHOLE, ..self.options.clone() };
        let survey = block_in_place(|| Survey::of(&self.workload, &whole))?;
        let rates = self.query_rates(survey.spans_per_s)?;
        let cluster = Client::new(self.http.clone(), self.urls.clone());
        let clock = TrueClock::start();
        let before = first_status(&cluster, clock, self.start_ns).await?;
        let start_ns = clock.agree_start(self.start_ns)?;
        let mesh = Mesh::new(&self.workload, &Options { start_ns, ..self.options.clone() })?;
        let fleet = Mesh::new(&self.workload, &Options { start_ns, ..whole })?;
        ensure!((0.0..mesh.seconds()).contains(&self.after_s), "the time left out must be shorter than the run");

        let feed = Feed::connect(&mesh, &self.urls, self.http.clone(), clock).await?;
        let queries = Queries::new(self.clients(usize::MAX), survey.operations, self.search_window, clock);
        let mut watch = Watch::new(&feed, &queries, &cluster, self.clients(1), start_ns);
        let mut sample = Sample::plan(start_ns, mesh.seconds(), survey.spans_per_s);
        let asking = queries.run(rates, start_ns..start_ns + (mesh.seconds() * 1e9) as i64);
        let loading = async {
            let (fed, ()) = tokio::try_join!(feed.run(mesh), asking.map(Ok))?;
            anyhow::Ok((fed, settled(&cluster, &before).await?))
        };
        let (fed, after) = tokio::select! {
            result = loading => result?,
            never = watch.run() => match never {},
            never = sample.follow(&cluster, clock) => match never {},
        };
        watch.add_row().await;

        sample.complete(&cluster).await?;
        eprintln!("The cluster is no longer needed. Running the seed again to check {} traces.", sample.traces.len());
        let (_, cluster_offset_ns) = feed.meters.cluster_offset.lock().unwrap_or_default();
        let answers = Answers { traces: sample.traces, are_everything: sample.is_everything, cluster_offset_ns };
        Ok(Outcome {
            fed,
            verdict: tokio::task::spawn_blocking(move || judge(fleet, &answers, self.after_s)).await??,
            ledger: LedgerChange::between(&before, &after),
            cpu_seconds: watch.cpu_seconds,
            peak_resident_bytes: watch.peak_resident_bytes,
            bytes_per_span: after.storage.trace_bytes as f64 / after.ledger.in_traces.max(1) as f64,
            lookups: queries.lookups.tally(),
            searches: queries.searches.tally(),
            timeline: watch.rows,
        })
    }

    /// Look-ups and searches a second.
    fn query_rates(&self, spans_per_s: f64) -> anyhow::Result<[f64; 2]> {
        let share_of_peak = (spans_per_s / PEAK_SPANS_PER_S).min(1.0);
        let lookups_per_s = self.lookups_per_s.unwrap_or(PEAK_LOOKUPS_PER_S * share_of_peak);
        let rates = [lookups_per_s, self.searches_per_s.unwrap_or(PEAK_SEARCHES_PER_S * share_of_peak)];
        let are_allowed = rates.iter().all(|rate| (0.0..=QUERIES_PER_S_MAX).contains(rate));
        ensure!(are_allowed, "a rate of queries must be from 0 to {QUERIES_PER_S_MAX}");
        Ok(rates)
    }

    /// For each node, a client that asks it first, and at most `reach` nodes in all.
    fn clients(&self, reach: usize) -> Vec<Client> {
        let urls = self.urls.as_slice();
        let client = |first| {
            let in_turn: Vec<_> = urls.iter().cycle().skip(first).take(reach.min(urls.len())).cloned().collect();
            Client::new(self.http.clone(), in_turn.join(",").parse().expect("these addresses parsed before"))
        };
        (0..urls.len()).map(client).collect()
    }
}

/// Waits for a cluster that is still starting, for as long as an agreed start allows.
async fn first_status(cluster: &Client, clock: TrueClock, start_ns: Option<i64>) -> anyhow::Result<Status> {
    loop {
        match cluster.status().await {
            Err(_) if start_ns.is_some_and(|start_ns| clock.until(start_ns) > 2 * LEDGER_POLL) => {
                sleep(LEDGER_POLL).await
            }
            answer => return answer.context("the cluster does not answer"),
        }
    }
}

/// The status once nothing is in flight or pending, or once that has stopped changing.
async fn settled(cluster: &Client, before: &Status) -> anyhow::Result<Status> {
    let (mut ledger, mut changed) = (before.ledger.clone(), Instant::now());
    loop {
        let has_stood_still = changed.elapsed() > STANDSTILL;
        match cluster.status().await {
            Ok(status) if status.ledger != ledger => (ledger, changed) = (status.ledger, Instant::now()),
            Ok(status) if has_stood_still || ledger.pending + ledger.in_flight == 0 => return Ok(status),
            Err(error) if has_stood_still => return Err(error).context("the cluster gives no status"),
            _ => {}
        }
        sleep(LEDGER_POLL).await;
    }
}
