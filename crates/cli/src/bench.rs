//! `reqpath bench`: a real cluster under simulated load, with its answers checked.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use reqpath_agent::Urls;
use reqpath_api::Length;
use reqpath_load::{Bench, Outcome, Rogue};
use reqpath_sim::{Options, Window, Workload};

use crate::scratch_cluster::{ScratchCluster, spare_port};
use crate::sim::{LiveArgs, MeshArgs};

const USUAL_WORKLOAD: &str = "marrowgate";
const WORST_DAY_WORKLOAD: &str = "production";
const WORST_DAY_SECONDS: f64 = 120.0;
const WORST_DAY_INCIDENT: Window = Window { from_s: 45.0, until_s: 80.0 };
const WORST_DAY_LEADER_LOST_AT_S: f64 = 56.0;
const WORST_DAY_AFTER_S: f64 = 20.0;
/// One cell, which a laptop can generate and trace at once.
const USUAL_LOCAL_SCALE: f64 = 0.02;

#[derive(clap::Args)]
#[command(
    after_help = "Without --to it starts a cluster on this machine, and the scale of marrowgate and production is 0.02 unless given.
With --part, each part checks its own share, and --combine adds their --json files up.
A secured cluster takes an operator's credentials."
)]
pub struct Args {
    /// busy, incident, marrowgate, production, shop, tiny, or a TOML file [default: marrowgate]
    workload: Option<String>,
    /// 120 s of production, with an incident from second 45 to 80, judged from second 20. Cut the leader off at second 56
    #[arg(long, requires = "to", conflicts_with_all = ["seconds", "incident", "after", "prompt_agents", "load"])]
    worst_day: bool,
    /// Give the matcher no evidence but timing
    #[arg(long, conflicts_with_all = ["evidence", "probes"])]
    timing_alone: bool,
    /// From --after on, one more host sends 1M spans a second (flood), sends 600,000 long names (names), or holds
    /// 100,000 requests open (open). The figures are of the other hosts. Give it to every part
    #[arg(long, value_name = "KIND")]
    rogue: Option<Rogue>,
    /// Run nothing, and judge a whole fleet from the --json files of its parts
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["workload", "to"])]
    combine: Vec<PathBuf>,
    /// Also write every figure to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Leave the first S seconds out of accuracy, completeness and timeliness
    #[arg(long, value_name = "S", default_value_t = 0.0)]
    after: f64,
    /// Check this share of the traces [default: 20,000 spans a second during the run, and 5M after it]
    #[arg(long, value_name = "SHARE")]
    sample: Option<f64>,
    /// How long the cluster may take to seal everything once the load has ended
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    drain: Length,
    /// Look-ups a second in the whole fleet [default: 200 for 3.1M spans a second, and fewer in proportion]
    #[arg(long, value_name = "N")]
    lookups: Option<f64>,
    /// Searches a second [default: 20, likewise]
    #[arg(long, value_name = "N")]
    searches: Option<f64>,
    /// How far back queries reach. Keep it inside the cluster's retention
    #[arg(long, value_name = "DURATION", default_value = "15m")]
    search_window: Length,
    #[command(flatten)]
    live: LiveArgs,
    #[command(flatten, next_help_heading = "The cluster on this machine")]
    local: LocalArgs,
    #[command(flatten, next_help_heading = "The mesh")]
    mesh: MeshArgs,
}

#[derive(clap::Args)]
#[group(conflicts_with = "to")]
struct LocalArgs {
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: u16,
    /// The first of its 100 ports [default: any that are free]
    #[arg(long)]
    port: Option<u16>,
    /// Keep its data inside this folder, until the run ends [default: the system's temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Kill the first node this long after the cluster is up
    #[arg(long, value_name = "DURATION")]
    kill_after: Option<Length>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(measure_and_report(args));
    // An interrupted run does not wait for its check.
    runtime.shutdown_background();
    result
}

async fn measure_and_report(args: Args) -> anyhow::Result<()> {
    let outcome = if args.combine.is_empty() { args.measure_anywhere().await? } else { combine(&args.combine)? };
    crate::terminal::print_line(&outcome)?;
    if let Some(path) = &args.json {
        let mut figures = serde_json::to_value(&outcome)?;
        figures["score"] = serde_json::to_value(outcome.verdict.score.report())?;
        figures["failures"] = outcome.failures().into();
        std::fs::write(path, figures.to_string()).with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(outcome.failures().is_empty(), "the benchmark failed its checks");
    Ok(())
}

fn combine(paths: &[PathBuf]) -> anyhow::Result<Outcome> {
    let parse = |path| anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    let parts = paths.iter().map(|path| parse(path).with_context(|| format!("cannot read {}", path.display())));
    Outcome::of_parts(parts.collect::<anyhow::Result<_>>()?)
}

impl Args {
    async fn measure_anywhere(&self) -> anyhow::Result<Outcome> {
        let name = self.workload.as_deref().unwrap_or(if self.worst_day { WORST_DAY_WORKLOAD } else { USUAL_WORKLOAD });
        let is_scaled_down = self.live.to.is_none() && [USUAL_WORKLOAD, WORST_DAY_WORKLOAD].contains(&name);
        let (workload, mut options) =
            (Workload::named(name)?, self.mesh.options(if is_scaled_down { USUAL_LOCAL_SCALE } else { 1.0 }));
        options.evidence = !self.timing_alone;
        if self.worst_day {
            (options.seconds, options.incident) = (Some(WORST_DAY_SECONDS), Some(WORST_DAY_INCIDENT));
        }
        if let Some(urls) = &self.live.to {
            return self.bench(workload, options, urls)?.run().await;
        }
        let port = self.local.port.map_or_else(spare_port, Ok)?;
        let parent = self.local.dir.clone().unwrap_or_else(std::env::temp_dir);
        let work = async |cluster: &ScratchCluster| self.measure_locally(workload, options, cluster).await;
        ScratchCluster::with(self.local.nodes, port, &parent, work).await?.context("interrupted")
    }

    fn bench(&self, workload: Workload, options: Options, urls: &Urls) -> anyhow::Result<Bench> {
        Ok(Bench {
            start_ns: self.live.start_ns(&options)?,
            workload,
            options,
            urls: urls.clone(),
            http: self.live.credentials.client_for(urls)?,
            lookups_per_s: self.lookups,
            searches_per_s: self.searches,
            search_window: self.search_window,
            after_s: if self.worst_day { WORST_DAY_AFTER_S } else { self.after },
            sample: self.sample,
            drain: Duration::from_nanos(self.drain.0 as u64),
            rogue: self.rogue,
            timing_alone: self.timing_alone,
            leader_lost_at_s: self.worst_day.then_some(WORST_DAY_LEADER_LOST_AT_S),
        })
    }

    async fn measure_locally(
        &self,
        workload: Workload,
        options: Options,
        cluster: &ScratchCluster,
    ) -> anyhow::Result<Outcome> {
        let killing = async {
            let Some(Length(after_ns)) = self.local.kill_after else { return Ok(()) };
            tokio::time::sleep(Duration::from_nanos(after_ns as u64)).await;
            eprintln!("Killing node 1.");
            cluster.kill_node(1)
        };
        let measuring = self.bench(workload, options, cluster.urls())?.run_and_restart(Some(cluster.restart()));
        let measured = tokio::try_join!(measuring, killing);
        if !measured.as_ref().is_ok_and(|(outcome, ())| outcome.failures().is_empty()) {
            cluster.print_log_ends();
        }
        Ok(measured?.0)
    }
}
