use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use reqpath_api::text::counted;
use reqpath_parquet::ParquetWriter;
use reqpath_records::{Trace, files};
use reqpath_store::ExportPage;
use tokio::sync::mpsc;

use super::Source;

#[derive(Default)]
struct Tally {
    traces: u64,
    spans: u64,
    overtaken: bool,
}

pub(super) async fn export(source: Source, path: PathBuf, parquet: bool) -> anyhow::Result<()> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let parquet = parquet || [".parquet", ".parquet.gz", ".parquet.zst"].iter().any(|ending| name.ends_with(ending));
    let is_table = [".csv", ".tsv", ".xlsx"].iter().any(|ending| name.to_lowercase().ends_with(ending));
    ensure!(!is_table, "cannot write {name}: an export is JSON Lines, or Parquet if its name ends in .parquet");
    // The next page is fetched while this one is written.
    let (pages, arriving) = mpsc::channel(1);
    let writing = tokio::task::spawn_blocking(move || write(&path, parquet, source.follow, arriving));
    let fetched = source.fetch(pages).await;
    let tally = match writing.await?.context("cannot write the traces") {
        // A reader that has seen enough, such as `head`, is no error.
        Err(error) if error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe) => {
            return Ok(());
        }
        tally => tally?,
    };
    let written = format!("{} of {}", counted(tally.traces, "trace"), counted(tally.spans, "span"));
    fetched.with_context(|| format!("the export is incomplete, after {written}"))?;
    ensure!(
        !tally.overtaken,
        "the export is incomplete: a write-off or retention removed traces before it reached them. It wrote {written}"
    );
    eprintln!("Exported {written}.");
    Ok(())
}

fn write(path: &Path, parquet: bool, follow: bool, mut pages: mpsc::Receiver<ExportPage>) -> anyhow::Result<Tally> {
    let mut tally = Tally::default();
    // An existing file is left alone until the cluster has answered.
    let Some(first) = pages.blocking_recv() else { return Ok(tally) };
    let pages = std::iter::once(first).chain(std::iter::from_fn(|| pages.blocking_recv())).map_while(|page| {
        tally.overtaken |= page.overtaken;
        // A follower has no end at which it could tell of the gap, so it ends before it.
        if page.overtaken && follow {
            return None;
        }
        tally.traces += page.traces.len() as u64;
        tally.spans += page.traces.iter().map(|trace| trace.spans.len() as u64).sum::<u64>();
        Some(page.traces)
    });
    let mut file = files::create(path)?;
    if parquet { write_parquet(&mut file, pages) } else { write_lines(&mut file, pages) }?;
    file.finish()?;
    Ok(tally)
}

fn write_parquet(mut file: impl Write + Send, mut pages: impl Iterator<Item = Vec<Trace>>) -> anyhow::Result<()> {
    let mut writer = ParquetWriter::new(&mut file)?;
    pages.try_for_each(|traces| writer.write(&traces))?;
    writer.finish()?;
    Ok(file.flush()?)
}

fn write_lines(file: &mut files::Output, pages: impl Iterator<Item = Vec<Trace>>) -> anyhow::Result<()> {
    for traces in pages {
        file.write_traces(traces)?;
        file.flush()?;
    }
    Ok(())
}
