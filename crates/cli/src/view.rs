//! `reqpath view`: the UI and the API over a trace file.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use reqpath_access::{ClientCredentials, MachineKeys, Server};
use reqpath_api::HashKeys;
use reqpath_api::text::counted;
use reqpath_records::files::FileError;
use reqpath_records::lines::LineReader;
use reqpath_records::{Trace, TraceLine};
use reqpath_store::MemoryTraces;

/// Traces are packed as they are read, so that a large file takes little memory.
const SPANS_PER_CHUNK: usize = 250_000;

#[derive(clap::Args)]
pub struct Args {
    /// A trace file, as `export` and `reconstruct` write it. It is held in memory
    traces: PathBuf,
    /// The port to serve on, on loopback; 0 takes any free one
    #[arg(long, default_value_t = 7690)]
    port: u16,
    /// To search by id in traces from a cluster with credentials: its agent's or operator's file
    #[arg(long, value_name = "FILE", env = "REQPATH_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let server = Server::bind(&format!("127.0.0.1:{}", args.port), None).await.context("choose another --port")?;
    let store = MemoryTraces::new([]);
    let traces = read_in_chunks(&args.traces, |chunk| store.add(chunk))
        .context("cannot read a trace file, as `export` or `reconstruct` writes it")?;
    ensure!(traces > 0, "{} holds no traces", args.traces.display());
    let credentials = args.credentials.as_deref().map(ClientCredentials::load).transpose()?;
    let keys = HashKeys::new(credentials.map(|it| it.hash_key()).into_iter().chain(MachineKeys::present().keys));
    let router = keys.give_to(reqpath_api::router_with(Arc::new(store), None, reqpath_alerting::routes()));
    println!("Serving {} at http://{}/ until interrupted.", counted(traces, "trace"), server.address()?);
    match server.serve(router).await {}
}

/// Gives the number of traces.
pub fn read_in_chunks(path: &Path, mut add: impl FnMut(&[Trace]) + Send) -> Result<u64, FileError> {
    let mut ids = HashSet::new();
    let (mut chunk, mut spans) = (Vec::new(), 0);
    let refuse = |number, cause| FileError::new(path, Some(number), cause);
    let check =
        |(number, line): (u64, TraceLine)| Ok((number, Trace::try_from(line).map_err(|it| refuse(number, it))?));
    let take = |run: Vec<(u64, Trace)>| {
        for (number, trace) in run {
            if !ids.insert(trace.id) {
                return Err(refuse(number, format!("trace {} is here a second time", trace.id)));
            }
            spans += trace.spans.len();
            chunk.push(trace);
        }
        if spans >= SPANS_PER_CHUNK {
            add(&std::mem::take(&mut chunk));
            spans = 0;
        }
        Ok(())
    };
    LineReader::open(path)?.read(|run| run.into_iter().map(check).collect(), take)?;
    add(&chunk);
    Ok(ids.len() as u64)
}
