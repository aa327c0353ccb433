//! One measured run: load, queries and a reader, the wait until all is sealed, and then the checks.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::FutureExt;
use reqpath_agent::Urls;
use reqpath_api::Length;
use reqpath_records::SECOND_NS;
use reqpath_sim::{Mesh, Options, Part, Workload};
use rustc_hash::FxHashSet;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::ledger::LedgerCheck;
use crate::nodes::{Nodes, Status};
use crate::queries::Queries;
use crate::sample::Sample;
use crate::survey::Survey;
use crate::verdict::Judge;
use crate::watch::Watch;
use crate::{Feed, Outcome, TrueClock};

/// The query rates that go with a peak of this many spans a second. A smaller fleet gets its share of them.
const PEAK_SPANS_PER_S: f64 = 3.1e6;
const PEAK_QUERIES_PER_S: [f64; 2] = [200.0, 20.0];
/// Even the smallest fleet has its queries checked.
const QUERIES_PER_S_MIN: f64 = 2.0;
const QUERIES_PER_S_MAX: f64 = 100_000.0;
/// Exporting costs the nodes CPU, and the time that a reader takes over a window counts against them.
const WINDOW_SPANS_MAX: f64 = 40_000.0;
/// Checking takes about 600 bytes of memory for each.
const SAMPLE_SPANS_MAX: f64 = 6e6;
/// Each part has a window a second, until all together would have more than this.
const WINDOWS_PER_S_MAX: f64 = 3.0;
const LEDGER_POLL: Duration = Duration::from_secs(1);

pub struct Bench {
    pub workload: Workload,
    /// This machine generates and checks its part. `start_ns` is set by the run.
    pub options: Options,
    /// The true time that all parts agreed on, if there are several.
    pub start_ns: Option<i64>,
    pub urls: Urls,
    pub http: reqwest::Client,
    /// Like the next, for the whole fleet.
    pub lookups_per_s: Option<f64>,
    pub searches_per_s: Option<f64>,
    pub search_window: Length,
    /// The first seconds, which are left out of accuracy, completeness and timeliness.
    pub after_s: f64,
    /// The share of the traces that is checked.
    pub sample: Option<f64>,
    /// How long after the last batch is due the cluster may take to seal everything.
    pub drain: Duration,
    /// The fifth promise is reported, not judged.
    pub timing_alone: bool,
    /// The second at which someone else cuts the leader off. The run is void if nobody does.
    pub leader_lost_at_s: Option<f64>,
}

impl Bench {
    /// Needs a runtime with several threads. The cluster must have no other traffic.
    pub async fn run(self) -> anyhow::Result<Outcome> {
        let survey = block_in_place(|| Survey::of(&self.workload, &self.options))?;
        let hosts_of = |part| {
            let mesh = Mesh::new(&self.workload, &Options { part, ..self.options.clone() })?;
            anyhow::Ok(FxHashSet::from_iter(mesh.hosts().map(|host| host.name)))
        };
        let all_hosts = hosts_of(Part::WHOLE)?;
        let (fleet_hosts, other_hosts) = (all_hosts.len(), &all_hosts - &hosts_of(self.options.part)?);
        let parts = fleet_hosts as f64 / survey.hosts.max(1) as f64;
        let rates = self.query_rates(survey.spans_per_s * parts)?.map(|rate| rate / parts);
        let (nodes, clock) = (Nodes::new(self.http.clone(), &self.urls), TrueClock::start());
        let before = first_status(&nodes, clock, self.start_ns).await?;
        let start_ns = clock.agree_start(self.start_ns)?;
        let part = || Mesh::new(&self.workload, &Options { start_ns, ..self.options.clone() });
        let mesh = part()?;
        ensure!((0.0..mesh.seconds()).contains(&self.after_s), "the time left out must be shorter than the run");
        let every_s = (parts / WINDOWS_PER_S_MAX).round().max(1.0);
        let share = self.sample_share(survey.spans_per_s * parts, mesh.seconds(), every_s)?;
        let during_ns = start_ns..start_ns + (mesh.seconds() * 1e9) as i64;

        let feed = Feed::connect(&mesh, &self.urls, self.http.clone(), clock).await?;
        let cluster_offset_ns = feed.meet_cluster(start_ns).await?;
        let queries = Queries::new(nodes.clone(), survey.operations, self.search_window, clock, during_ns.clone());
        let mut sample = Sample::plan(
            during_ns,
            every_s as i64 * SECOND_NS,
            share,
            cluster_offset_ns,
            self.search_window,
            self.drain,
        );
        let mut watch = Watch::new(&feed, &queries, &nodes, start_ns, self.options.part.is_first());
        let (end_run, is_over) = tokio::sync::watch::channel(false);
        let loading = async {
            let load = async {
                let (handed, ()) = tokio::try_join!(feed.generate(mesh), queries.run(rates).map(Ok))?;
                anyhow::Ok((handed, timeout(self.drain, settled(&feed, &nodes, &before)).await.ok()))
            };
            let result = tokio::select! {
                result = load => result,
                never = watch.run() => match never {},
            };
            watch.add_last_row().await;
            end_run.send_replace(true);
            result
        };
        let following = sample.follow(&nodes, &queries, clock, is_over).map(Ok);
        let ((handed, settled), ()) = tokio::try_join!(loading, following)?;

        let mut troubles =
            Vec::from_iter(self.leader_lost_at_s.and_then(|second| watch.why_no_leader_was_lost(second)));
        let has_drained = settled.is_some();
        let after = if has_drained { settled } else { nodes.status().await.ok() };
        let was_read = sample.windows.iter().all(|window| window.is_closed);
        troubles.extend((!has_drained).then(|| format!("not all was sealed {:?} after the load", self.drain)));
        let was_refused = !was_read || sample.windows.iter().any(|window| window.was_refused);
        troubles.extend(was_refused.then(|| "an export got no answer".into()));
        let unreadable = sample.windows.iter().find_map(|window| window.unreadable.as_ref());
        troubles.extend(unreadable.map(|cause| format!("a trace cannot be read: {cause}")));

        eprintln!("Running the seed again to check {} traces.", sample.seen().count());
        let judge = Judge {
            sample: &sample,
            queries: &queries,
            nodes: &nodes,
            other_hosts,
            are_losses_known: self.options.unmonitored == 0.0,
            is_settled: has_drained && was_read,
            from_ns: if self.after_s > 0.0 { start_ns + (self.after_s * 1e9) as i64 } else { i64::MIN },
            cluster_offset_ns: feed.cluster_offset_ns().unwrap_or(cluster_offset_ns),
        };
        match sample.read_again(&nodes, clock, self.search_window).await {
            Ok(0) => {}
            Ok(count) => troubles.push(format!("{count} final traces changed or went")),
            Err(_) => troubles.push("an export got no answer".into()),
        }
        troubles.dedup();
        block_in_place(|| queries.check_omissions(&sample));
        Ok(Outcome {
            start_ns,
            fleet_hosts,
            timing_alone: self.timing_alone,
            fed: feed.fed(&handed),
            verdict: judge.run(part()?).await?,
            ledger: after.as_ref().map(|after| LedgerCheck::between(&before, after, &handed.by_host)),
            lookups: queries.lookups.tally(),
            searches: queries.searches.tally(),
            exports: queries.exports.total(),
            usage: watch.usage(after.as_ref()),
            troubles,
        })
    }

    /// Look-ups and searches a second.
    fn query_rates(&self, spans_per_s: f64) -> anyhow::Result<[f64; 2]> {
        let usual =
            PEAK_QUERIES_PER_S.map(|rate| (rate * spans_per_s / PEAK_SPANS_PER_S).clamp(QUERIES_PER_S_MIN, rate));
        let rates = [self.lookups_per_s.unwrap_or(usual[0]), self.searches_per_s.unwrap_or(usual[1])];
        let are_allowed = rates.iter().all(|rate| (0.0..=QUERIES_PER_S_MAX).contains(rate));
        ensure!(are_allowed, "a rate of queries must be from 0 to {QUERIES_PER_S_MAX}");
        Ok(rates)
    }

    fn sample_share(&self, spans_per_s: f64, seconds: f64, every_s: f64) -> anyhow::Result<f64> {
        let usual = (SAMPLE_SPANS_MAX / seconds).min(WINDOW_SPANS_MAX / every_s) / spans_per_s;
        let share = self.sample.unwrap_or(usual.min(1.0));
        ensure!(share > 0.0 && share <= 1.0, "the sample must be a share above 0 and up to 1");
        Ok(share)
    }
}

/// Waits for a cluster that is still starting, for as long as an agreed start allows.
async fn first_status(nodes: &Nodes, clock: TrueClock, start_ns: Option<i64>) -> anyhow::Result<Status> {
    loop {
        match nodes.status().await {
            Err(_) if start_ns.is_some_and(|start_ns| clock.until(start_ns) > 2 * LEDGER_POLL) => {
                sleep(LEDGER_POLL).await
            }
            answer => return answer.context("the cluster does not answer"),
        }
    }
}

/// The status once nothing is in a spool, in flight or pending, and the ledger has stopped changing.
async fn settled(feed: &Feed, nodes: &Nodes, before: &Status) -> Status {
    feed.finish().await;
    let mut ledger = None;
    loop {
        if let Ok(status) = nodes.status().await {
            let change = status.ledger - before.ledger;
            if ledger.replace(change) == Some(change) && change.pending <= 0 && change.in_flight <= 0 {
                return status;
            }
        }
        sleep(LEDGER_POLL).await;
    }
}
