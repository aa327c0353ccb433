//! `reqpath size`: the cluster that a fleet needs, estimated from a recording of one host.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use reqpath_api::text::{count, duration};
use reqpath_api::v1::ProcessUse;
use reqpath_offline::{Options, reconstruct};
use reqpath_platform::duration::parse;
use reqpath_records::{SECOND_NS, Trace};
use reqpath_store::{Bounds, TraceSummary, encode, outlasts};

use crate::terminal::Page;

/// The figures here are those of "Sizing" in docs/reference/performance.md. This is what a cluster spends on a span
/// beside linking and assembling it.
const CARRYING_US: f64 = 6.0;
/// For incidents and catching up.
const CPU_HEADROOM: f64 = 1.6;
const NETWORK_BYTES_PER_SPAN: f64 = 2.0 * 200.0;
const COPIES: f64 = 3.0;
/// By default traces may take half of the disks.
const DISK_HEADROOM: f64 = 2.0;
/// Three nodes keep their majority when one is lost.
const NODES_MIN: f64 = 3.0;
const MEMORY_GIB_PER_CORE: f64 = 2.0;
/// A shorter trial mostly measures how the matcher learns.
const TRIAL_NS_MIN: i64 = 10 * SECOND_NS;

#[derive(clap::Args)]
pub struct Args {
    /// A few minutes of a typical host, from `reqpath agent --out`
    spans: PathBuf,
    /// How many hosts like those in the recording the fleet has
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    hosts: u32,
    /// How many times the recorded traffic the fleet's peak is
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    peak: f64,
    /// The most cores that a node may have
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// How long every trace is kept
    #[arg(long, value_name = "AGE", default_value = "6h", value_parser = parse)]
    all: Duration,
    /// How long failed traces are kept
    #[arg(long, value_name = "AGE", default_value = "14d", value_parser = parse)]
    failed: Duration,
}

#[derive(Default)]
struct Trial {
    start_ns: Bounds,
    bytes: u64,
    /// In traces that have the longer retention.
    lasting_spans: usize,
}

impl Trial {
    fn add(&mut self, traces: &[Trace]) {
        self.bytes += encode(traces).iter().map(|segment| segment.summary.bytes).sum::<u64>();
        for trace in traces {
            self.start_ns = self.start_ns.union(Bounds::at(trace.root().start_ns));
            self.lasting_spans += if outlasts(&TraceSummary::of(trace)) { trace.spans.len() } else { 0 };
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.peak.is_finite() && args.peak > 0.0, "--peak must be above zero");
    let recording = crate::reconstruct::read_recording(&args.spans, None)?;
    let (traces, began) = (tempfile::NamedTempFile::new()?, ProcessUse::now());
    reconstruct(&recording, Options { live: true, ..Options::default() }, traces.path())?;
    let (spans, mut trial) = (recording.spans() as f64, Trial::default());
    let building_us = (ProcessUse::now().cpu_seconds - began.cpu_seconds) * 1e6 / spans;
    crate::view::read_in_chunks(traces.path(), |chunk| trial.add(chunk))?;
    let length_ns = trial.start_ns.max.saturating_sub(trial.start_ns.min).max(0);
    ensure!(length_ns >= TRIAL_NS_MIN, "{} holds under 10 s of traffic; record a few minutes", args.spans.display());

    let per_host = spans / (length_ns as f64 / 1e9) / recording.hosts() as f64;
    let usual = per_host * f64::from(args.hosts);
    let (peak, bytes_per_span) = (usual * args.peak, trial.bytes as f64 / spans);
    let needed_cores = peak * (building_us + CARRYING_US) / 1e6 * CPU_HEADROOM;
    let nodes = ((needed_cores / f64::from(args.cores)).ceil() + 1.0).max(NODES_MIN);
    let cores = (needed_cores / (nodes - 1.0)).ceil().max(1.0);
    let lasting_s = args.failed.saturating_sub(args.all).as_secs_f64() * trial.lasting_spans as f64 / spans;
    let disk = (peak * args.all.as_secs_f64() + usual * lasting_s) * bytes_per_span * COPIES * DISK_HEADROOM / nodes;

    let mut page = Page::default();
    page.line(format!("In {} a host gave {} spans a second.", duration(length_ns), count(per_host as u64)));
    page.line(format!(
        "Each took {building_us:.1} µs to link and assemble on this machine, and {bytes_per_span:.0} bytes."
    ));
    page.line(format!("For {} spans a second at the peak, with one node lost, allow:", count(peak as u64)));
    page.line("");
    page.row(["Nodes", &nodes.to_string()]);
    page.row(["Cores each", &cores.to_string()]);
    page.row(["Memory each", &format!("{} GiB", MEMORY_GIB_PER_CORE * cores)]);
    page.row(["Disk each", &ByteSize(disk as u64).display().si().to_string()]);
    page.row(["Network each", &format!("{:.0} Mbit/s", (8e-6 * peak * NETWORK_BYTES_PER_SPAN / (nodes - 1.0)).ceil())]);
    page.print()
}
