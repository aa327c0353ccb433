//! Runs a range of seeds of the fault simulation, or replays one with its log.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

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
    /// Runs only the seeds that have one fault and at least three nodes.
    #[arg(long)]
    single: bool,
    /// Runs only the seeds whose first fault is one of these, such as `Deaf,Mute`.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<String>,
    /// Also judges detached calls' causes, traces' dates, periods of loss and the warnings of answers.
    #[arg(long)]
    exact: bool,
    /// Runs nothing, and prints each seed's entry for `pinned.toml`.
    #[arg(long)]
    pin: bool,
    /// Runs this pinned scenario with each seed, which then decides only the traffic and the delays.
    #[arg(long, value_name = "SEED")]
    pinned: Option<u64>,
    /// Prints the nodes' logs in simulated time, such as `warn,reqpath=debug`.
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

impl Args {
    fn scenario(&self, seed: u64) -> Scenario {
        let mut scenario = self.pinned.map_or_else(|| Scenario::drawn(seed), Scenario::pinned);
        (scenario.seed, scenario.options.seed) = (seed, self.pinned.map_or(scenario.options.seed, |_| seed));
        Scenario { is_judged_exactly: self.exact, ..scenario }
    }

    fn wants(&self, scenario: &Scenario) -> bool {
        (!self.single || is_single(scenario)) && (self.faults.is_empty() || self.faults.contains(&fault(scenario)))
    }
}

fn is_single(scenario: &Scenario) -> bool {
    scenario.injected_faults.len() == 1 && scenario.nodes >= 3
}

fn fault(scenario: &Scenario) -> String {
    format!("{:?}", scenario.injected_faults[0].fault)
}

/// What one fault cost in each of its runs.
#[derive(Default)]
struct Costs {
    longest_acknowledgements: Vec<Duration>,
    prompt_complete_percents: Vec<f64>,
}

fn print_costs(costs: BTreeMap<String, Costs>) {
    println!("single fault: runs, longest acknowledgement (median, worst, over 3 s), prompt complete (under 99%)");
    for (fault, Costs { longest_acknowledgements: mut waits, prompt_complete_percents: percents }) in costs {
        waits.sort_unstable();
        let (runs, slow) = (waits.len(), waits.iter().filter(|wait| wait.as_secs_f64() > 3.0).count());
        let (median, worst) = (waits[runs / 2].as_secs_f64(), waits[runs - 1].as_secs_f64());
        let short = percents.iter().filter(|&&percent| percent < 99.0).count();
        println!("{fault:16} {runs:4} {median:5.1} {worst:5.1} {slow:3}   {short:3} of {}", percents.len());
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = &args.log {
        let timer: fn(&mut Writer) -> std::fmt::Result = write_simulated_time;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false).init();
    }
    let threads = args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (mut failed, mut spans, mut reads, mut costs) = (Vec::new(), 0, 0, BTreeMap::<_, Costs>::new());
    let scenarios =
        || (args.first..args.first + args.count).map(|seed| args.scenario(seed)).filter(|it| args.wants(it));
    if args.pin {
        scenarios().for_each(|scenario| println!("{}", scenario.to_pinned()));
        return ExitCode::SUCCESS;
    }
    run_seeds(scenarios(), threads, |scenario, outcome| match outcome {
        Ok(verdict) => {
            println!("ok {scenario}: {verdict}");
            (spans, reads) = (spans + verdict.acknowledged_spans, reads + verdict.reads);
            if is_single(scenario) {
                let costs = costs.entry(fault(scenario)).or_default();
                costs.longest_acknowledgements.push(verdict.longest_acknowledgement);
                costs
                    .prompt_complete_percents
                    .extend(Some(verdict.prompt_complete.percent()).filter(|it| !it.is_nan()));
            }
        }
        Err(failure) => {
            println!("FAILED {:.3000}", failure.account);
            failed.push(failure.seed);
        }
    });
    print_costs(costs);
    let count = scenarios().count();
    println!("{count} seeds, {spans} spans and {reads} reads checked; {} failed: {failed:?}", failed.len());
    ExitCode::from(u8::from(!failed.is_empty()))
}

fn write_simulated_time(out: &mut Writer) -> std::fmt::Result {
    thread_local!(static START: tokio::time::Instant = tokio::time::Instant::now());
    write!(out, "{:8.3}", START.with(|start| start.elapsed().as_secs_f64()))
}
