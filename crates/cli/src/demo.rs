//! `reqpath demo`: a cluster and a simulated shop to look at.

use reqpath_agent::http_client;
use reqpath_load::Feed;
use reqpath_sim::{Options, Workload};

use crate::scratch_cluster::{ScratchCluster, usual_or_spare_port};

const NODES: u16 = 3;
const A_YEAR_S: f64 = 365.0 * 86_400.0;

#[derive(clap::Args)]
pub struct Args {
    /// The first of the cluster's 100 ports [default: 7700, or others if those are taken]
    #[arg(long)]
    port: Option<u16>,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let port = args.port.map_or_else(usual_or_spare_port, Ok)?;
    println!("Starting {NODES} nodes.");
    ScratchCluster::with(NODES, port, &std::env::temp_dir(), open_shop).await.map(drop)
}

async fn open_shop(cluster: &ScratchCluster) -> anyhow::Result<()> {
    println!(
        "\n  Open {url}\n\n\
         A simulated shop is sending its traffic. In 15 seconds, and then every minute, a bad release runs for\n\
         20 seconds and checkouts fail. The first page shows where the failures begin, and so does\n\n  \
         reqpath failures --from {url}\n\n\
         Then find a request by its id, see each version's figures, and what the release changed:\n\n  \
         reqpath search --from {url} --id gateway-1-100\n  \
         reqpath labels --from {url} --service ledger --by version\n  \
         reqpath compare --from {url} release\n\n\
         A checkout that goes well passes through two queues, which its trace and the map show.\n\
         `reqpath incidents` and `reqpath service ledger` go on from there, and Prometheus can scrape /metrics/services.\n\
         Ctrl-C stops everything and removes the data.",
        url = cluster.urls().as_slice()[0],
    );
    let options =
        Options { seconds: Some(A_YEAR_S), hash_key: Some(reqpath_access::machine_hash_key()), ..Options::seeded(1) };
    Feed::whole_run(&Workload::named("demo")?.with_bad_release()?, options, None, cluster.urls(), http_client()?)
        .await
        .map(drop)
}
