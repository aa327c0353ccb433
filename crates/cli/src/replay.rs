//! `reqpath replay`: a file of call records into a cluster, in real time.

use std::path::PathBuf;
use std::sync::Arc;

use reqpath_agent::{HttpTransport, Urls};
use reqpath_offline::{Recording, replay};

#[derive(clap::Args)]
pub struct Args {
    /// Call records as JSON Lines: plain, .gz or .zst
    spans: PathBuf,
    /// The nodes' HTTP addresses, separated by commas
    #[arg(long, value_name = "URLS")]
    to: Urls,
    #[command(flatten)]
    credentials: crate::credentials::Credentials,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let recording = Recording::read(&args.spans)?;
    replay(&recording, &args.to, Arc::new(HttpTransport(args.credentials.client_for(&args.to)?))).await?;
    eprintln!("{} spans of {} hosts acknowledged", recording.spans(), recording.hosts());
    Ok(())
}
