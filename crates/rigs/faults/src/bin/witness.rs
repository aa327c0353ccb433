//! Judges a cluster whose faults someone else causes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use reqpath_agent::Urls;
use reqpath_faults::real::{Connection, Spools, Witness};
use reqpath_sim::{Options, Workload};

/// Ships simulated load to a new cluster, reads from every node during and after, and checks the five promises.
///
/// It causes no faults itself, and keeps every span in memory.
#[derive(Parser)]
struct Args {
    /// Every node's address as its configuration spells it, separated by commas, with those that will join later
    urls: Urls,
    /// The operator's credentials, for nodes with https addresses
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// A built-in workload of `reqpath sim`, or a TOML file
    #[arg(long, default_value = "busy")]
    workload: String,
    /// Multiplies the number of hosts, in whole cells
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// How long requests arrive
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// No agent is late
    #[arg(long)]
    prompt_agents: bool,
    /// How many seconds to wait for the cluster at each step before and after the load
    #[arg(long, default_value_t = 180)]
    patience: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Args { urls, credentials, workload, scale, seconds, seed, prompt_agents, patience } = Args::parse();
    let witness = Witness {
        urls,
        connection: Connection::open(credentials)?,
        workload: Workload::named(&workload)?,
        options: Options { seconds: Some(seconds), scale, prompt_agents, ..Options::seeded(seed) },
        spools: Spools::default(),
        patience: Duration::from_secs(patience),
    };
    let announce = async |_: &_| {
        println!("The load begins at Unix time {:.1}", reqpath_api::wall_ns() as f64 / 1e9);
        Ok(())
    };
    let testimony = witness.run(announce).await?;
    println!("{testimony}");
    ensure!(testimony.verdict.is_clean(), "a promise was broken");
    Ok(())
}
