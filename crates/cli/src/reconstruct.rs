//! `reqpath reconstruct`: traces from a file, without a cluster.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use reqpath_capture::{Report, Rules, Totals, file};
use reqpath_link::Matcher;
use reqpath_offline::{Options, Recording, Summary, reconstruct};
use reqpath_records::{Name, files};

use crate::agent::{WAITING_REPORTS_MAX, last_part};

const INSTANCES_NAMED_MAX: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Call records as JSON Lines, or a pcap or pcapng file: plain, .gz or .zst
    spans: PathBuf,
    /// For a capture file: a TOML file that names services and routes
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// Write the traces here, compressed if the name ends in .gz or .zst; - is standard output
    #[arg(long, value_name = "TRACES")]
    out: PathBuf,
    /// See only what a cluster would have seen by each moment, instead of learning from the file first
    #[arg(long)]
    live: bool,
    /// Addresses that no agent is at or behind, such as 203.0.113.0/24
    #[arg(long, value_name = "RANGES", value_delimiter = ',', value_parser = crate::cluster::parse_range)]
    unmonitored: Vec<IpNet>,
    /// How calls are linked to the requests that made them
    #[arg(long, value_enum, default_value_t = MatcherName::Belief)]
    matcher: MatcherName,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum MatcherName {
    /// Learn each process's call plans and delays
    Belief,
    /// The baseline: the request with the latest event
    Greedy,
}

pub fn run(args: Args) -> Result<()> {
    files::check_apart(&args.spans, &args.out)?;
    let is_parquet = args.out.extension().is_some_and(|extension| extension == "parquet");
    ensure!(!is_parquet, "this writes JSON Lines. For Parquet, `reqpath export` from a `reqpath view` of them");
    let matcher = match args.matcher {
        MatcherName::Belief => Matcher::Belief,
        MatcherName::Greedy => Matcher::Greedy,
    };
    let options = Options { link: reqpath_link::Options { matcher }, live: args.live };
    let mut recording = read_recording(&args.spans, args.rules.as_deref())?;
    recording.unmonitored = args.unmonitored;
    let summary = reconstruct(&recording, options, &args.out)?;
    let Summary { spans, traces, incomplete, failed, .. } = summary;
    eprintln!(
        "{spans} spans in {traces} traces ({incomplete} incomplete, {failed} failed) written to {}",
        args.out.display()
    );
    warn(&summary);
    Ok(())
}

/// A file of call records, or a capture file, whose spans are made as the agent would make them.
pub fn read_recording(path: &Path, rules: Option<&Path>) -> Result<Recording> {
    if !file::is_capture(path) {
        ensure!(rules.is_none(), "--rules applies to a pcap or pcapng file, and {} is not one", path.display());
        return Recording::read(path);
    }
    let rules = rules.map(Rules::read).transpose()?.unwrap_or_default();
    let options = reqpath_capture::Options {
        rules,
        hash_key: Some(reqpath_access::machine_hash_key()),
        ..reqpath_capture::Options::new(Name::new(&last_part(path)))
    };
    let (sender, received) = std::sync::mpsc::sync_channel::<Report>(WAITING_REPORTS_MAX);
    std::thread::scope(|scope| {
        let send = move |report| Ok(sender.send(report)?);
        let reading = scope.spawn(|| file::read(path, &options, &[], &AtomicBool::new(false), send));
        let mut totals = Totals::default();
        let reports = received.into_iter().inspect(|report| totals.add(report));
        let recording = Recording::from_batches(path, reports.map(|report| (report.batch, report.missed_since_ns)))?;
        reading.join().expect("reading does not panic")?;
        eprintln!("{totals}");
        Ok(recording)
    })
}

fn warn(summary: &Summary) {
    let low = &summary.below_floor;
    for (instance, share) in low.iter().take(INSTANCES_NAMED_MAX) {
        let percent = 100.0 * share;
        let (name, host) = (instance.name().as_str(), instance.host().as_str());
        eprintln!(
            "warning: only about {percent:.0}% of the links on instance {name:?} of host {host:?} are expected to be right"
        );
    }
    if low.len() > INSTANCES_NAMED_MAX {
        eprintln!("warning: those are the worst of {} instances that may be under 90%", low.len());
    }
    for clock in &summary.clocks {
        let host = clock.host.as_str();
        if clock.far_off {
            eprintln!(
                "warning: the clock of host {host:?} is off by {:+.3} s, which was corrected",
                clock.offset_ns as f64 / 1e9
            );
        }
        if clock.stepped_ns.is_some() {
            eprintln!("warning: the clock of host {host:?} jumped");
        }
    }
}
