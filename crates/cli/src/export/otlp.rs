use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use percent_encoding::percent_decode_str;
use reqpath_api::Moment;
use reqpath_api::text::counted;
use reqpath_api::v1::Selection;
use reqpath_otlp::{Collector, Delivery, Protocol, Settings};
use reqpath_records::TraceId;
use reqpath_store::ExportPage;
use reqwest::Url;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::recall::Recall;
use super::{Beginning, Source};
use crate::local_cluster::interrupted;

/// How long a run that does not follow waits for its collector.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long an interrupted run waits for answers. With no state to resume from, it also sends what it has fetched.
const GRACE: Duration = Duration::from_secs(5);
/// As in Linux, which ends a loop of links there.
const LINKS_MAX: usize = 40;

#[derive(clap::Args)]
pub(super) struct Options {
    /// Send the traces to this collector, such as http://127.0.0.1:4318
    #[arg(long, value_name = "URL")]
    otlp: Option<Url>,
    /// Speak gRPC (usually on port 4317) instead of HTTP
    #[arg(long, requires = "otlp", conflicts_with = "out")]
    grpc: bool,
    /// Headers for the collector, as name=value,name=value
    #[arg(long, value_name = "HEADERS", env = "OTEL_EXPORTER_OTLP_HEADERS", hide_env_values = true)]
    otlp_headers: Option<String>,
    /// The most spans in one request
    #[arg(long, value_name = "SPANS", default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    batch_spans: u32,
    /// Keep the place and the counts in this file, and resume from it
    #[arg(long, value_name = "FILE", requires = "otlp", conflicts_with = "out")]
    state: Option<PathBuf>,
}

impl Options {
    pub fn check(&self, selection: &Selection) -> anyhow::Result<()> {
        ensure!(
            self.state.is_none() || !matches!(selection.until, Some(Moment::Ago(_))),
            "--state would move past the traces that a relative --until leaves out, and no later run would send them. \
             Leave --until out: only final traces are exported"
        );
        Ok(())
    }
}

/// Counts run on from one run to the next.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// That of the first run. A relative time, taken anew, would skip what became final between runs.
    since: Option<Moment>,
    /// The other filters. `after` has passed all that they leave out, so it is good for no others.
    filters: Option<Selection>,
    sample: Option<f64>,
    after: Option<String>,
    /// The traces beyond `after` that a run had sent when it stopped within a page.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    sent: BTreeSet<TraceId>,
    #[serde(default)]
    recall: Recall,
    #[serde(flatten)]
    beginning: Beginning,
    accepted_spans: u64,
    rejected_spans: u64,
    /// How often retention removed traces before they were sent.
    times_overtaken: u64,
}

pub(super) async fn export(mut source: Source, options: Options) -> anyhow::Result<()> {
    let mut collector = Collector::new(Settings {
        url: options.otlp.expect("the arguments name a file or a collector"),
        protocol: if options.grpc { Protocol::Grpc } else { Protocol::Http },
        headers: parse_headers(&options.otlp_headers.unwrap_or_default())?,
        batch_spans: options.batch_spans as usize,
        patience: (!source.follow).then_some(PATIENCE),
    })?;
    let state = options.state.and_then(target_of_links);
    let state = state.as_deref();
    let _lock = state.map(lock).transpose()?;
    let afresh = Progress { since: source.selection.since, beginning: Beginning::START, ..Progress::default() };
    let mut began = state.map(load).transpose()?.flatten().unwrap_or(afresh);
    let (filters, sample) = (Some(Selection { since: None, ..source.selection.clone() }), Some(source.sample));
    ensure!(
        began.after.is_none() || began.filters.is_none() || (&began.filters, began.sample) == (&filters, sample),
        "the file given as --state belongs to an export with other filters, and has passed the traces that those left \
         out. Give the same filters, which the file lists, or another file"
    );
    (began.filters, began.sample) = (filters, sample);
    save(state, &began)?;
    (source.selection.since, source.selection.after) = (began.since, began.after.clone());
    source.beginning = began.beginning;
    began.recall.remind(&mut collector, &source).await?;

    let mut progress = began.clone();
    let (pages, arriving) = mpsc::channel(1);
    let delivering = deliver(&mut collector, arriving, &mut progress, state, source.follow);
    let (fetched, delivered) = tokio::join!(source.fetch(pages), delivering);
    let accepted = counted(progress.accepted_spans - began.accepted_spans, "span");
    delivered.and(fetched).with_context(|| format!("the export stopped after {accepted}"))?;
    let rejected_spans = progress.rejected_spans - began.rejected_spans;
    ensure!(rejected_spans == 0, "the collector accepted {accepted} and rejected {rejected_spans}");
    ensure!(
        progress.times_overtaken == began.times_overtaken,
        "a write-off or retention removed traces before they were sent; {accepted} were"
    );
    eprintln!("The collector accepted {accepted}.");
    Ok(())
}

async fn deliver(
    collector: &mut Collector,
    mut pages: mpsc::Receiver<ExportPage>,
    progress: &mut Progress,
    state: Option<&Path>,
    follow: bool,
) -> anyhow::Result<()> {
    let must_stop = Cell::new(false);
    let mut given_up = std::pin::pin!(async {
        _ = interrupted().await;
        must_stop.set(state.is_some());
        tokio::time::sleep(GRACE).await;
        anyhow!("interrupted")
    });
    loop {
        let page = tokio::select! {
            page = pages.recv() => page,
            error = &mut given_up => return Err(error),
        };
        let Some(mut page) = page else { return Ok(()) };
        let (before, mut beginning, mut done) = (progress.clone(), progress.beginning, Delivery::default());
        beginning.follow(&page);
        let mut still_ahead = progress.sent.clone();
        let mut recall = progress.recall.clone();
        recall.follow(&progress.after, &page.traces);
        collector.recall(&Vec::from_iter(page.traces.extract_if(.., |trace| still_ahead.remove(&trace.id))));
        let delivered = tokio::select! {
            biased;
            error = &mut given_up => Err(error),
            delivered = collector.deliver(&page.traces, || must_stop.get(), &mut done) => delivered.map_err(Into::into),
        };
        progress.accepted_spans += done.accepted_spans;
        progress.rejected_spans += done.rejected_spans;
        let is_whole = done.traces == page.traces.len();
        if is_whole {
            (progress.after, progress.beginning, progress.recall) = (Some(page.next.to_string()), beginning, recall);
            progress.sent = if page.caught_up { BTreeSet::new() } else { still_ahead };
            progress.times_overtaken += u64::from(page.overtaken);
        } else {
            progress.sent.extend(page.traces[..done.traces].iter().map(|trace| trace.id));
        }
        if *progress != before {
            save(state, progress)?;
        }
        // A follower has no end at which it could tell of the gap. Its next run begins beyond it.
        if delivered.is_err() || !is_whole || page.overtaken && follow {
            delivered?;
            ensure!(follow, "interrupted");
            return Ok(());
        }
    }
}

/// Values are secrets, so no message quotes them.
fn parse_headers(text: &str) -> anyhow::Result<HeaderMap> {
    let header = |pair: &str| {
        let (name, value) = pair.split_once('=')?;
        let mut value = HeaderValue::from_bytes(&percent_decode_str(value.trim()).collect::<Vec<_>>()).ok()?;
        value.set_sensitive(true);
        Some((HeaderName::try_from(name.trim()).ok()?, value))
    };
    let pairs = text.split(',').filter(|pair| !pair.trim().is_empty());
    pairs.map(header).collect::<Option<_>>().context("the collector's headers are not a list of name=value")
}

/// Saving replaces a file, and would replace a link to it instead. The file need not exist yet.
fn target_of_links(path: PathBuf) -> Option<PathBuf> {
    let target = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(Some(path), target).take(LINKS_MAX).last()
}

/// Two runs from one place would each send everything. The state itself is replaced, so it cannot hold the lock.
fn lock(state: &Path) -> anyhow::Result<File> {
    let path = state.with_added_extension("lock");
    let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
    file.try_lock().with_context(|| format!("another export is using {}", state.display()))?;
    Ok(file)
}

fn load(path: &Path) -> anyhow::Result<Option<Progress>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => {
            let text = read.with_context(|| format!("cannot read {}", path.display()))?;
            serde_json::from_slice(&text)
                .map(Some)
                .with_context(|| format!("{} is not an export's state", path.display()))
        }
    }
}

fn save(path: Option<&Path>, progress: &Progress) -> anyhow::Result<()> {
    let Some(path) = path else { return Ok(()) };
    let replace = || {
        let mut file = tempfile::NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
        writeln!(file, "{}", serde_json::to_string(progress)?)?;
        file.as_file().sync_all()?;
        anyhow::Ok(file.persist(path).map(drop)?)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}
