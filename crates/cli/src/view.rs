//! `reqpath view`: the UI and the API over a trace file.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use reqpath_access::Server;
use reqpath_api::text::counted;
use reqpath_records::files::{FileError, read_lines};
use reqpath_records::{Trace, TraceLine};
use reqpath_store::MemoryTraces;

/// Traces are packed as they are read, so that a large file takes little memory.
const TRACES_PER_CHUNK: usize = 20_000;

#[derive(clap::Args)]
pub struct Args {
    /// A trace file, as `export` and `reconstruct` write it. It is held in memory
    traces: PathBuf,
    /// The port to serve on, on loopback; 0 takes any free one
    #[arg(long, default_value_t = 7690)]
    port: u16,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let server = Server::bind(&format!("127.0.0.1:{}", args.port), None).await.context("choose another --port")?;
    let (store, traces) =
        load(&args.traces).context("cannot read a trace file, as `export` or `reconstruct` writes it")?;
    ensure!(traces > 0, "{} holds no traces", args.traces.display());
    let router = reqpath_api::router_without_cluster(Arc::new(store));
    println!("Serving {} at http://{}/ until interrupted.", counted(traces, "trace"), server.address()?);
    match server.serve(router).await {}
}

/// The store, and how many traces it holds.
fn load(path: &Path) -> Result<(MemoryTraces, u64), FileError> {
    let store = MemoryTraces::new([]);
    let mut ids = HashSet::new();
    let mut chunk = Vec::new();
    for line in read_lines::<TraceLine>(path)? {
        let (number, line) = line?;
        let refuse = |cause| FileError::new(path, Some(number), cause);
        let trace = Trace::try_from(line).map_err(refuse)?;
        if !ids.insert(trace.id) {
            return Err(refuse(format!("trace {} is here a second time", trace.id)));
        }
        chunk.push(trace);
        if chunk.len() == TRACES_PER_CHUNK {
            store.add(&std::mem::take(&mut chunk));
        }
    }
    store.add(&chunk);
    Ok((store, ids.len() as u64))
}
