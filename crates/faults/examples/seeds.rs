//! Runs a range of seeds of the fault simulation, or replays one with its log.

use std::process::ExitCode;

use clap::Parser;
use reqpath_faults::simulated::{Scenario, run_seeds};
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    first: u64,
    #[arg(default_value_t = 1)]
    count: u64,
    /// By default one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Prints the nodes' logs in simulated time, such as `warn,reqpath=debug`.
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = args.log {
        let timer: fn(&mut Writer) -> std::fmt::Result = write_simulated_time;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false).init();
    }
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (mut failed, mut spans, mut reads) = (Vec::new(), 0, 0);
    run_seeds((args.first..args.first + args.count).map(Scenario::drawn), threads, |scenario, outcome| match outcome {
        Ok(verdict) => {
            println!("ok {scenario}: {verdict}");
            (spans, reads) = (spans + verdict.acknowledged_spans, reads + verdict.reads);
        }
        Err(failure) => {
            println!("FAILED {:.3000}", failure.account);
            failed.push(failure.seed);
        }
    });
    println!("{} seeds, {spans} spans and {reads} reads checked; {} failed: {failed:?}", args.count, failed.len());
    ExitCode::from(u8::from(!failed.is_empty()))
}

fn write_simulated_time(out: &mut Writer) -> std::fmt::Result {
    thread_local!(static START: tokio::time::Instant = tokio::time::Instant::now());
    write!(out, "{:8.3}", START.with(|start| start.elapsed().as_secs_f64()))
}
