//! `reqpath node`: one node of a cluster.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use reqpath_kubernetes::Api;
use reqpath_node::{Config, Founding, Restart};

use crate::local_cluster::interrupted;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration, as `reqpath init` or `reqpath cluster up` writes it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node's credentials, if the file that its configuration names is missing, as in a pod that mounts them apart
    #[arg(long, value_name = "FILE", env = "REQPATH_FALLBACK_CREDENTIALS")]
    fallback_credentials: Option<PathBuf>,
    /// Wait for `reqpath cluster restore`, even where a first node would found an empty cluster unasked
    #[arg(long)]
    for_restore: bool,
    /// In a pod on this Kubernetes node: take its zone, and show each ClusterIP as its Service
    #[arg(long, value_name = "NAME")]
    kubernetes_node: Option<String>,
    /// Stop when standard input closes, so that a node never outlives the command that started it
    #[arg(long, hide = true)]
    until_input_closes: bool,
}

/// A node keeps nothing that it would have to save first, so any signal may end it.
#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    // The kernel drops the signals that a process 1, as in a container, does not handle.
    if std::process::id() == 1 {
        tokio::spawn(async { interrupted().await.map(|()| std::process::exit(0)) });
    }
    let (program, mut config) = (std::env::current_exe(), Config::load(&args.config)?);
    if config.credentials.as_ref().is_some_and(|file| !file.exists()) {
        config.credentials = args.fallback_credentials.or(config.credentials);
    }
    let kubernetes = args.kubernetes_node.as_ref().map(|_| Api::in_pod()).transpose().context("--kubernetes-node")?;
    // After a broken invariant the other nodes should take over, and they do so only when this one is gone.
    // A reader's question would go to each of them in turn, so it fails alone.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !reqpath_link::is_panic_contained() && reqpath_platform::reading_priority().is_none() {
            std::process::exit(101);
        }
    }));
    if args.until_input_closes {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0);
        });
    }
    tokio::spawn(crate::allocator::follow_memory());
    let founding = Founding::beside(&args.config);
    if args.for_restore {
        founding.withhold_order(&config);
    }
    match reqpath_node::serve(config, founding, kubernetes.zip(args.kubernetes_node)).await? {
        Restart::Abandoned => tracing::warn!("an override has left this node out, so it starts again as a new one"),
        Restart::WithOtherFounders => tracing::info!("starting again, with the founders that its file has now"),
    }
    let restart = program.and_then(|program| Err(Command::new(program).args(std::env::args_os().skip(1)).exec()));
    restart.context("cannot start again")
}
