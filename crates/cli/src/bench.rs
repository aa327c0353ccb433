//! `reqpath bench`: a real cluster under simulated load, with its answers checked.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use reqpath_agent::Urls;
use reqpath_api::Length;
use reqpath_load::{Bench, Outcome};
use reqpath_sim::{Options, Workload};

use crate::scratch_cluster::{ScratchCluster, spare_port};
use crate::sim::{LiveArgs, MeshArgs, feed};

const USUAL_WORKLOAD: &str = "marrowgate";
/// One cell, which a laptop can generate and trace at once.
const USUAL_LOCAL_SCALE: f64 = 0.02;

#[derive(clap::Args)]
#[command(after_help = "Without --to it starts a cluster on this machine, and marrowgate's scale is 0.02 unless given.
With --part, the first part asks the queries and checks the whole fleet, and the others only ship.
A secured cluster takes an operator's credentials.")]
pub struct Args {
    /// busy, incident, marrowgate, shop, tiny, or a TOML file
    #[arg(default_value = USUAL_WORKLOAD)]
    workload: String,
    /// Also write every figure to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Leave the first S seconds out of accuracy and time to final
    #[arg(long, value_name = "S", default_value_t = 0.0)]
    after: f64,
    /// Look-ups a second [default: 200 for 3.1M spans a second, and fewer in proportion]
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
    let workload = Workload::named(&args.workload)?;
    let is_usual = args.live.to.is_none() && args.workload == USUAL_WORKLOAD;
    let options = args.mesh.options(if is_usual { USUAL_LOCAL_SCALE } else { 1.0 });
    let outcome = match &args.live.to {
        Some(urls) if !options.part.is_first() => return feed(&workload, options, urls, &args.live).await,
        Some(urls) => args.measure(workload, options, urls).await?,
        None => {
            let port = args.local.port.map_or_else(spare_port, Ok)?;
            let parent = args.local.dir.clone().unwrap_or_else(std::env::temp_dir);
            let work = async |cluster: &ScratchCluster| args.measure_locally(workload, options, cluster).await;
            ScratchCluster::with(args.local.nodes, port, &parent, work).await?.context("interrupted")?
        }
    };
    crate::terminal::print_line(&outcome)?;
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec(&outcome)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(outcome.failures().is_empty(), "the benchmark failed its checks");
    Ok(())
}

impl Args {
    async fn measure(&self, workload: Workload, options: Options, urls: &Urls) -> anyhow::Result<Outcome> {
        let (start_ns, urls, http) =
            (self.live.start_ns(&options)?, urls.clone(), self.live.credentials.client_for(urls)?);
        let Args { lookups: lookups_per_s, searches: searches_per_s, search_window, after: after_s, .. } = *self;
        Bench { workload, options, start_ns, urls, http, lookups_per_s, searches_per_s, search_window, after_s }
            .run()
            .await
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
        let measured = tokio::try_join!(self.measure(workload, options, cluster.urls()), killing);
        if !measured.as_ref().is_ok_and(|(outcome, ())| outcome.failures().is_empty()) {
            cluster.print_log_ends();
        }
        Ok(measured?.0)
    }
}
