//! `reqpath cluster`: a cluster on this machine, and changes to a running one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use reqpath_catalog::{Budget, RetentionOrder};
use reqpath_node::operator::{self, Order, Outcome};
use reqpath_platform::NodeId;
use reqwest::StatusCode;

use crate::local_cluster::{DEFAULT_PORT, LocalCluster, interrupted};
use crate::remote::Remote;

const ORDER_LIMIT: Duration = Duration::from_secs(30);
/// Longer than a node that is alive takes to survey the others.
const CONSIDER_LIMIT: Duration = Duration::from_secs(15);
const ORDER_ROUNDS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start node processes on loopback, and stay in the foreground
    Up {
        #[arg(long, default_value_t = 3)]
        nodes: u16,
        /// Holds each node's configuration, process id, log and data
        #[arg(long, default_value = "reqpath-data")]
        dir: PathBuf,
        /// The first node's HTTP port; the next 99 ports are used too
        #[arg(long, default_value_t = DEFAULT_PORT)]
        port: u16,
    },
    /// Found a new cluster, once its nodes have started with the files of `reqpath init`
    Found(Remote),
    /// Move a node's work and copies to the others, and wait until that is done
    Drain(OnNode),
    /// Give a drained node work again
    Resume(OnNode),
    /// Drain a node, living or dead, and take it out of the cluster for good
    Remove {
        #[command(flatten)]
        on: OnNode,
        /// Do not drain it first. Data that only it holds is lost
        #[arg(long)]
        force: bool,
    },
    /// Set how long the cluster keeps traces. From then on no node's file changes what is given here
    #[command(group = clap::ArgGroup::new("setting").required(true).multiple(true))]
    Retention {
        /// For every trace, such as 6h
        #[arg(long, group = "setting", value_name = "AGE", value_parser = reqpath_platform::duration::parse)]
        all: Option<Duration>,
        /// For failed traces and roll-ups, such as 14d
        #[arg(long, group = "setting", value_name = "AGE", value_parser = reqpath_platform::duration::parse)]
        failed: Option<Duration>,
        /// For all copies together, such as 500GB, or `default` for half of the nodes' disks
        #[arg(long, group = "setting", value_name = "SIZE", value_parser = parse_budget)]
        disk_budget: Option<Budget>,
        /// Confirm that a shorter setting deletes the traces beyond it at once
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Count what a dead host's agent had not shipped as lost
    RetireHost {
        host: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// With no majority left, go on without the nodes that do not answer. They must never run again
    AbandonMissing {
        #[command(flatten)]
        remote: Remote,
        /// Confirm that whatever only those nodes had is lost
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
    /// Go on without the blobs that no node has, and count their spans as dropped
    WriteOff {
        #[command(flatten)]
        remote: Remote,
        /// Confirm that their traces and spans are lost, and with a receipt or checkpoint the pending spans too
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
}

#[derive(clap::Args)]
struct OnNode {
    /// The node's id, as `reqpath status` shows it
    node: u64,
    #[command(flatten)]
    remote: Remote,
}

fn parse_budget(text: &str) -> Result<Budget, String> {
    if text == "default" { Ok(Budget::Default) } else { text.parse().map(|size: ByteSize| Budget::Bytes(size.0)) }
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let (remote, order) = match args.action {
        Action::Up { nodes, dir, port } => return up(nodes, dir, port).await,
        Action::Found(remote) => (remote, Order::Found),
        Action::Drain(on) => (on.remote, Order::Drain { node: NodeId(on.node) }),
        Action::Resume(on) => (on.remote, Order::Resume { node: NodeId(on.node) }),
        Action::Remove { on, force } => (on.remote, Order::Remove { node: NodeId(on.node), force }),
        Action::Retention { all, failed, disk_budget, accept_data_loss: may_shorten, remote } => {
            (remote, Order::Retain { retention: RetentionOrder { all, failed, disk_budget }, may_shorten })
        }
        Action::RetireHost { host, remote } => (remote, Order::RetireHost { host }),
        Action::AbandonMissing { remote, .. } => (remote, Order::AbandonMissing),
        Action::WriteOff { remote, .. } => (remote, Order::WriteOff),
    };
    let mut outcome = match order {
        Order::AbandonMissing => abandon_missing(&remote).await?,
        _ => give(&remote, &order).await?,
    };
    if let (Outcome::Draining, Order::Drain { node } | Order::Remove { node, .. }) = (&outcome, &order) {
        let remove = matches!(order, Order::Remove { .. });
        let rest = if remove { ", but the removal then needs this command again" } else { "" };
        eprintln!("Draining. That goes on even if you stop waiting{rest}.");
        while outcome == Outcome::Draining {
            tokio::time::sleep(POLL_INTERVAL).await;
            outcome = give(&remote, &Order::Finish { node: *node, remove }).await?;
        }
    }
    match outcome {
        Outcome::Abandoned { nodes } => nodes.iter().for_each(|node| println!("Node {node} is no longer a member.")),
        Outcome::WrittenOff { spans } => {
            println!("Spans of lost traces, now counted as dropped: {spans}");
            println!("Lost spans that were not yet in a trace follow as linking goes on; see `reqpath status`.");
        }
        Outcome::Done | Outcome::Draining => {}
    }
    println!("Done.");
    Ok(())
}

async fn up(nodes: u16, dir: PathBuf, port: u16) -> Result<()> {
    // Signals are caught only from the first poll, which must come before anyone is told that the cluster is ready.
    let mut interrupted = std::pin::pin!(interrupted());
    let mut cluster = tokio::select! {
        biased;
        interrupted = &mut interrupted => return interrupted,
        cluster = LocalCluster::start(&dir, nodes, port) => cluster?,
    };
    println!("The cluster is ready at {}", cluster.urls().as_slice().join(","));
    loop {
        tokio::select! {
            interrupted = &mut interrupted => {
                cluster.stop().await;
                return interrupted;
            }
            Some((number, status, log)) = cluster.next_exit() => {
                eprintln!("Node {number} has ended ({status}). Its log is {}", log.display());
            }
        }
    }
}

/// Asks each node in turn until one can answer, for long enough to outlast an election.
async fn give(remote: &Remote, order: &Order) -> Result<Outcome> {
    let (http, mut causes, urls) = (remote.http()?, Vec::new(), remote.from.as_slice());
    let first = remote.client()?.first_ready(0..urls.len()).await.unwrap_or(0);
    for url in urls.iter().cycle().skip(first).take(ORDER_ROUNDS * urls.len()) {
        if causes.len() == urls.len() {
            causes.clear();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        match send(&http, url, order, ORDER_LIMIT).await? {
            Ok(outcome) => return Ok(outcome),
            Err(cause) => causes.push(cause),
        }
    }
    bail!("no node could do it. {}", causes.join("; "))
}

/// A node that is cut off would obey, so all are asked before one is ordered, and one refusal ends it. The order is
/// never repeated, since it may have been carried out.
async fn abandon_missing(remote: &Remote) -> Result<Outcome> {
    let (http, urls) = (remote.http()?, remote.from.as_slice());
    let consider = urls.iter().map(|url| send(&http, url, &Order::ConsiderAbandoning, CONSIDER_LIMIT));
    let answers = futures::future::try_join_all(consider).await?;
    let Some(willing) = answers.iter().position(Result::is_ok) else {
        bail!("no node could do it. {}", Vec::from_iter(answers.into_iter().filter_map(Result::err)).join("; "))
    };
    send(&http, &urls[willing], &Order::AbandonMissing, ORDER_LIMIT).await?.map_err(anyhow::Error::msg)
}

/// Fails if the order is refused. The inner error says why this node could not answer.
async fn send(http: &reqwest::Client, url: &str, order: &Order, limit: Duration) -> Result<Result<Outcome, String>> {
    match http.post(format!("{url}{}", operator::PATH)).json(order).timeout(limit).send().await {
        Ok(answer) if answer.status().is_success() => Ok(Ok(answer.json().await?)),
        Ok(answer) if answer.status() == StatusCode::UNPROCESSABLE_ENTITY => {
            bail!("{url} does not know this order, so it runs another release than this command")
        }
        Ok(answer) if answer.status().is_client_error() => bail!("{}", answer.text().await?.trim()),
        Ok(answer) => Ok(Err(format!("{url}: {}", answer.text().await?.trim()))),
        Err(cause) => Ok(Err(format!("{url}: {}", anyhow::Error::from(cause).root_cause()))),
    }
}
