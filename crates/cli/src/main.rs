//! The `reqpath` command. Each subcommand has a file of its own, with its `Args` and a `run`.

#[macro_use]
mod program;

mod against;
mod agent;
mod agents;
mod allocator;
mod backup;
mod bench;
mod cluster;
mod cluster_rules;
mod cluster_tokens;
mod compare;
mod completions;
mod credentials;
mod demo;
mod export;
mod failures;
mod incidents;
mod init;
mod kubernetes_secrets;
mod labels;
mod local_cluster;
mod map;
mod node;
mod openapi;
mod query;
mod reconstruct;
mod remote;
mod replay;
mod rotate_credentials;
mod route;
mod score;
mod scratch_cluster;
mod search;
mod service;
mod sim;
mod size;
mod status;
mod terminal;
mod trace;
mod view;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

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
    /// Start a three-node cluster and a simulated shop with a recurring incident
    Demo(demo::Args),
    /// Start a cluster on this machine, or change a running one
    Cluster(cluster::Args),
    /// Run one node
    Node(node::Args),
    /// Show nodes, agents, lag and the ledger
    Status(status::Args),
    /// List the agents' versions, kernels, rules, probes and costs, and the routes that are still unnamed
    Agents(agents::Args),
    /// Write the configuration files and credentials for a cluster on several machines
    Init(init::Args),
    /// Estimate the cluster that a fleet needs, from a recording of one host
    Size(size::Args),
    /// Take the next of three steps that replace a running cluster's credentials
    RotateCredentials(rotate_credentials::Args),
    Agent(agent::Args),
    /// Run a simulated service mesh, into files or into a cluster
    Sim(sim::Args),
    /// Ship a file of call records to a cluster in real time
    Replay(replay::Args),
    /// Turn a file of call records into traces, without a cluster
    Reconstruct(reconstruct::Args),
    /// Judge traces against the truth
    Score(score::Args),
    /// Measure a real cluster under simulated load, and check its answers
    Bench(bench::Args),
    /// Show where failures began and where time was added
    Failures(failures::Args),
    /// List the incidents that the cluster has declared
    Incidents(incidents::Args),
    /// Show one service's routes, statements, instances, versions, callers and callees
    Service(service::Args),
    /// Show who needs one route: its callers, entry points and teams, and when each was last seen
    Route(route::Args),
    /// Show the services and the calls between them
    Map(map::Args),
    /// Find traces
    Search(search::Args),
    /// Find spans, or count and measure them over time, with TraceQL
    Query(query::Args),
    /// Show rate, errors and latency by version, zone, host or another label, and releases
    Labels(labels::Args),
    /// Compare slow requests with usual ones, failed with good, or those after a release with those before
    Compare(compare::Args),
    /// Show one trace as a tree
    Trace(trace::Args),
    /// Write final traces to a file, or send them to an OTLP collector
    Export(export::Args),
    /// Print a completion script for a shell
    Completions(completions::Args),
    /// Serve the web UI over a trace file
    View(view::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Node(args) => node::run(args),
        Command::Status(args) => status::run(args),
        Command::Agents(args) => agents::run(args),
        Command::Init(args) => init::run(args),
        Command::RotateCredentials(args) => rotate_credentials::run(args),
        Command::Agent(args) => agent::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Replay(args) => replay::run(args),
        Command::Reconstruct(args) => reconstruct::run(args),
        Command::Score(args) => score::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Failures(args) => failures::run(args),
        Command::Incidents(args) => incidents::run(args),
        Command::Service(args) => service::run(args),
        Command::Route(args) => route::run(args),
        Command::Map(args) => map::run(args),
        Command::Size(args) => size::run(args),
        Command::Search(args) => search::run(args),
        Command::Query(args) => query::run(args),
        Command::Labels(args) => labels::run(args),
        Command::Compare(args) => compare::run(args),
        Command::Trace(args) => trace::run(args),
        Command::Export(args) => export::run(args),
        Command::Completions(args) => completions::run(args),
        Command::View(args) => view::run(args),
    }
}

fn main() -> ExitCode {
    program::run(|| run(Cli::parse().command))
}
