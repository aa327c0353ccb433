//! The `reqpath` command. Each subcommand has a file of its own, with its `Args` and a `run`.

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
enum Command {}

fn run(command: Command) -> anyhow::Result<()> {
    match command {}
}

fn main() -> ExitCode {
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
