//! `reqpath score`: accuracy and the promises, against the truth.

use std::path::PathBuf;

use anyhow::ensure;
use reqpath_score::{Key, score_files, timing};

use crate::terminal::print_line;

#[derive(clap::Args)]
pub struct Args {
    /// The folder with spans.jsonl and truth.jsonl
    dir: PathBuf,
    /// The traces to judge
    #[arg(required_unless_present = "timing")]
    traces: Option<PathBuf>,
    /// Leave the first S seconds out of accuracy
    #[arg(long, value_name = "S", default_value_t = 0.0)]
    after: f64,
    /// Print everything as JSON, inferred links by service too
    #[arg(long)]
    json: bool,
    /// Judge the input instead: each instance's rates, gaps and disorder, and what greedy matching gets
    #[arg(long, conflicts_with_all = ["traces", "after", "json"])]
    timing: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Some(traces) = args.traces else {
        return timing::measure(&Key::read(&args.dir)?).iter().try_for_each(print_line);
    };
    ensure!(args.after.is_finite(), "--after must be a number of seconds");
    let report = score_files(&args.dir, &traces, args.after)?;
    print_line(if args.json { serde_json::to_string(&report)? } else { report.to_string() })?;
    ensure!(report.faults.is_empty(), "the traces break a structural promise");
    Ok(())
}
