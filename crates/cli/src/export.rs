//! `reqpath export`: final traces from a cluster to a file.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use rayon::prelude::*;
use reqpath_api::Export;
use reqpath_api::text::counted;
use reqpath_api::v1::Selection;
use reqpath_records::{Trace, TraceLine, files};
use reqpath_store::ExportPage;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::remote::Remote;

const FOLLOW_PAUSE: Duration = Duration::from_millis(200);
const TRACES_PER_TASK: usize = 64;

/// Write a cluster's final traces to a file, each exactly once
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    remote: Remote,
    /// The trace file to write: plain, .gz or .zst, or - for standard output
    #[arg(long, value_name = "TRACES")]
    out: PathBuf,
    /// Go on writing traces as they become final, until interrupted
    #[arg(long)]
    follow: bool,
    #[command(flatten, next_help_heading = "Which traces")]
    selection: Selection,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let export = args.remote.client()?.export(args.selection);
    // The next page is fetched while this one is written.
    let (pages, arriving) = mpsc::channel(1);
    let out = args.out.clone();
    let writing = tokio::task::spawn_blocking(move || write_file(&out, arriving));
    let fetched = fetch(export, args.follow, pages).await;
    let tally = writing.await?.with_context(|| format!("cannot write {}", args.out.display()))?;
    let written = format!("{} of {}", counted(tally.traces, "trace"), counted(tally.spans, "span"));
    fetched.with_context(|| format!("the export is incomplete, after {written}"))?;
    if tally.overtaken {
        bail!("the export is incomplete: retention removed traces before it reached them. It wrote {written}");
    }
    eprintln!("Exported {written}.");
    Ok(())
}

async fn fetch(mut export: Export, follow: bool, pages: mpsc::Sender<ExportPage>) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let paging = async {
        loop {
            let page = export.next_page().await?;
            let caught_up = page.caught_up;
            // A writer that has gone reports its own error.
            if pages.send(page).await.is_err() || (caught_up && !follow) {
                return Ok(());
            }
            if caught_up {
                tokio::time::sleep(FOLLOW_PAUSE).await;
            }
        }
    };
    tokio::select! {
        result = paging => return result,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    if follow { Ok(()) } else { bail!("interrupted") }
}

#[derive(Default)]
struct Tally {
    traces: u64,
    spans: u64,
    overtaken: bool,
}

fn write_file(path: &Path, mut pages: mpsc::Receiver<ExportPage>) -> anyhow::Result<Tally> {
    let mut tally = Tally::default();
    // An existing file is left alone until the cluster has answered.
    let Some(first) = pages.blocking_recv() else { return Ok(tally) };
    let mut file = if path == "-" { Box::new(std::io::stdout()) } else { files::create(path)? };
    for page in std::iter::once(first).chain(std::iter::from_fn(|| pages.blocking_recv())) {
        for lines in page.traces.par_chunks(TRACES_PER_TASK).map(lines).collect::<Vec<_>>() {
            file.write_all(&lines)?;
        }
        file.flush()?;
        tally.traces += page.traces.len() as u64;
        tally.spans += page.traces.iter().map(|trace| trace.spans.len() as u64).sum::<u64>();
        tally.overtaken |= page.overtaken;
    }
    Ok(tally)
}

fn lines(traces: &[Trace]) -> Vec<u8> {
    let mut text = Vec::new();
    for trace in traces {
        serde_json::to_writer(&mut text, &TraceLine::from(trace)).expect("traces serialize");
        text.push(b'\n');
    }
    text
}
