//! The `reqpath` command. Each subcommand has a file of its own, with its `Args` and a `run`.

mod agent;
mod export;
mod remote;
mod reconstruct;
mod replay;
mod score;
mod sim;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "reqpath", version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Agent(agent::Args),
    /// Run a simulated service mesh, into files or into a cluster
    Sim(sim::Args),
    /// Ship a file of call records to a cluster in real time
    Replay(replay::Args),
    /// Turn a file of call records into traces, without a cluster
    Reconstruct(reconstruct::Args),
    /// Judge traces against the truth
    Score(score::Args),
    Export(export::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Agent(args) => agent::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Replay(args) => replay::run(args),
        Command::Reconstruct(args) => reconstruct::run(args),
        Command::Score(args) => score::run(args),
        Command::Export(args) => export::run(args),
    }
}

fn main() -> ExitCode {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange; aws-lc adds two CPU minutes to each build")]
    rustls::crypto::ring::default_provider().install_default().expect("no provider is installed before main");
    let filter =
        EnvFilter::try_from_env("REQPATH_LOG").unwrap_or_else(|_| EnvFilter::new("warn,reqpath=info,openraft=off"));
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("reqpath: {error:#}");
            ExitCode::FAILURE
        }
    }
}
