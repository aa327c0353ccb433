//! `reqpath cluster`: a cluster on this machine, and changes to a running one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytesize::ByteSize;
use futures::future::join_all;
use ipnet::IpNet;
use reqpath_blobs::Archive;
use reqpath_catalog::{Budget, LEVEL, RaiseError, Receiver, RetentionOrder};
use reqpath_node::operator::{Order, Outcome};
use reqpath_platform::NodeId;
use reqwest::StatusCode;

use crate::backup::{self, Nodes, StoreArgs};
use crate::kubernetes_secrets::FoundingOrder;
use crate::local_cluster::{DEFAULT_PORT, LocalCluster, interrupted};
use crate::remote::Remote;

const ORDER_LIMIT: Duration = Duration::from_secs(30);
const SERVICE_WAIT: Duration = Duration::from_secs(10);
const ORDER_ROUNDS: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FOUNDED_ALREADY: &str = "The cluster had been founded already.";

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
        /// Begin with a backup in this folder or s3://BUCKET/PREFIX, and not empty
        #[arg(long, value_name = "PLACE")]
        restore: Option<String>,
        /// Which of the backups there [default: the newest]
        #[arg(long, value_name = "NAME", requires = "restore")]
        backup: Option<String>,
        #[command(flatten)]
        store: StoreArgs,
    },
    /// Found a new cluster, once all of its first nodes run
    Found {
        /// Go on trying for this long while they do not, such as 10m
        #[arg(long, value_name = "TIME", value_parser = reqpath_platform::duration::parse)]
        wait: Option<Duration>,
        /// In a pod: note in the Secret PREFIX-founding that the cluster has been founded
        #[arg(long, value_name = "PREFIX", env = "REQPATH_FOUNDING_SECRETS")]
        kubernetes_secrets: Option<String>,
        /// Do nothing if it has ever been, even where every node is empty
        #[arg(long, requires = "kubernetes_secrets")]
        only_once: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Copy all that a running cluster holds. A later backup to the same place copies only what is new
    Backup {
        /// A folder, or s3://BUCKET/PREFIX
        place: String,
        #[command(flatten)]
        remote: Remote,
        #[command(flatten)]
        store: StoreArgs,
    },
    /// Found a cluster from a backup, on any number of empty nodes. If it is broken off, run it again
    Restore {
        /// A folder, or s3://BUCKET/PREFIX
        place: String,
        /// Which of the backups there [default: the newest]
        #[arg(long, value_name = "NAME")]
        backup: Option<String>,
        /// Go on if the backup is damaged, or is over the nodes' disk budget
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        remote: Remote,
        #[command(flatten)]
        store: StoreArgs,
    },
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
    /// Let the cluster use all that this release adds, once every node runs it. No node can go back afterwards
    FinishUpgrade {
        #[command(flatten)]
        remote: Remote,
    },
    /// List or change the addresses that have no agents. Calls to and from them wait for no late agent
    Unmonitored {
        /// Such as 203.0.113.0/24. Leave out virtual IPs and NAT addresses that hosts with agents are behind
        #[arg(long, value_name = "RANGES", value_delimiter = ',', value_parser = parse_range)]
        add: Vec<IpNet>,
        /// Ranges as they are listed
        #[arg(long, value_name = "RANGES", value_delimiter = ',', value_parser = parse_range)]
        remove: Vec<IpNet>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Say where notices of incidents go, in place of where they went before
    #[command(group = clap::ArgGroup::new("receiver").required(true).multiple(true))]
    Notify {
        /// Such as http://alertmanager:9093. Repeat it for each of a group
        #[arg(long, group = "receiver", value_name = "URL")]
        alertmanager: Vec<String>,
        /// Gets a POST of JSON when an incident begins, and when it ends. May be repeated
        #[arg(long, group = "receiver", value_name = "URL")]
        webhook: Vec<String>,
        /// Send no more notices
        #[arg(long, group = "receiver", conflicts_with_all = ["alertmanager", "webhook", "link"])]
        off: bool,
        /// Where people open the UI [default: the leader's address]
        #[arg(long, value_name = "URL")]
        link: Option<String>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Roll rules out to the agents, with no restart
    #[command(subcommand)]
    Rules(crate::cluster_rules::Action),
    /// Issue, list and withdraw tokens for single people and tools
    #[command(subcommand)]
    Tokens(crate::cluster_tokens::Action),
    /// Give each span a link to its logs
    LinkLogs {
        /// In it, {service}, {host}, {instance}, {pod}, {namespace}, {label.KEY}, {trace_id}, {from}, {until}, {from_ms} and
        /// {until_ms} are filled in
        #[arg(value_name = "URL", required_unless_present = "off")]
        template: Option<String>,
        /// Give no more links
        #[arg(long, conflicts_with = "template")]
        off: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// End an incident whose harm is there to stay, such as a slower release
    CloseIncident {
        /// As in `reqpath incidents`
        id: i64,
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

pub fn parse_range(text: &str) -> Result<IpNet, &'static str> {
    let range = text.trim().parse().or_else(|_| text.trim().parse::<std::net::IpAddr>().map(IpNet::from));
    range.map_err(|_| "expected an address, or a range such as 203.0.113.0/24")
}

fn parse_budget(text: &str) -> Result<Budget, String> {
    if text == "default" { Ok(Budget::Default) } else { text.parse().map(|size: ByteSize| Budget::Bytes(size.0)) }
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let (mut patience, mut founding) = (Duration::ZERO, None);
    let (remote, order) = match args.action {
        Action::Up { nodes, dir, port, restore, backup, store } => {
            let archive = restore.map(|place| store.open(&place)).transpose()?;
            return up(nodes, dir, port, archive.map(|archive| (archive, backup))).await;
        }
        Action::Backup { place, remote, store } => {
            return backup::back_up(&Nodes::new(remote.http()?, remote.from), &store.create(&place)?).await;
        }
        Action::Restore { place, backup, accept_data_loss, remote, store } => {
            let nodes = Nodes::new(remote.http()?, remote.from.clone());
            backup::restore(&nodes, &store.open(&place)?, backup.as_deref(), accept_data_loss).await?;
            return await_service(&remote).await;
        }
        Action::Found { wait, kubernetes_secrets, only_once, remote } => {
            founding = kubernetes_secrets.as_deref().map(FoundingOrder::new).transpose()?;
            if let Some(founding) = founding.as_ref().filter(|_| only_once)
                && founding.is_spent().await?
            {
                println!("{FOUNDED_ALREADY}");
                return Ok(());
            }
            patience = wait.unwrap_or_default();
            (remote, Order::Found)
        }
        Action::Notify { alertmanager, webhook, link, remote, .. } => {
            let alertmanagers = alertmanager.into_iter().map(Receiver::Alertmanager);
            (
                remote,
                Order::Notify {
                    receivers: alertmanagers.chain(webhook.into_iter().map(Receiver::Webhook)).collect(),
                    link,
                },
            )
        }
        Action::Rules(action) => return crate::cluster_rules::run(action).await,
        Action::Tokens(action) => return crate::cluster_tokens::run(action).await,
        Action::Drain(on) => (on.remote, Order::Drain { node: NodeId(on.node) }),
        Action::Resume(on) => (on.remote, Order::Resume { node: NodeId(on.node) }),
        Action::Remove { on, force } => (on.remote, Order::Remove { node: NodeId(on.node), force }),
        Action::Retention { all, failed, disk_budget, accept_data_loss: may_shorten, remote } => {
            (remote, Order::Retain { retention: RetentionOrder { all, failed, disk_budget }, may_shorten })
        }
        Action::FinishUpgrade { remote } => (remote, Order::FinishUpgrade),
        Action::Unmonitored { add, remove, remote } => (remote, Order::Unmonitored { add, remove }),
        Action::LinkLogs { template, remote, .. } => (remote, Order::LinkLogs { template }),
        Action::CloseIncident { id, remote } => (remote, Order::CloseIncident { id }),
        Action::RetireHost { host, remote } => (remote, Order::RetireHost { host }),
        Action::AbandonMissing { remote, .. } => (remote, Order::AbandonMissing),
        Action::WriteOff { remote, .. } => (remote, Order::WriteOff),
    };
    let mut outcome = match order {
        Order::AbandonMissing => override_if_none_refuses(&remote).await?,
        _ => give(&remote, &order, patience).await?,
    };
    if let Some(founding) = founding {
        founding.spend().await?;
    }
    if let (Outcome::Draining { .. }, Order::Drain { node } | Order::Remove { node, .. }) = (&outcome, &order) {
        eprintln!("Draining. The drain goes on even if you stop waiting.");
        let finish = Order::FinishDrain { node: *node, then_remove: matches!(order, Order::Remove { .. }) };
        let mut told = None;
        while let Outcome::Draining { obstacle } = outcome {
            if let Some(obstacle) = obstacle.filter(|it| told.as_ref() != Some(it)) {
                eprintln!("{}", told.insert(obstacle));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            outcome = give(&remote, &finish, patience).await?;
        }
    }
    match outcome {
        Outcome::Abandoned { nodes } => nodes.iter().for_each(|node| println!("Node {node} is no longer a member.")),
        Outcome::WrittenOff { spans } => {
            println!("Spans of lost traces, now counted as dropped: {spans}");
            println!("Lost spans that were not yet in a trace follow as linking goes on; see `reqpath status`.");
        }
        Outcome::Unmonitored { ranges } => {
            eprintln!("{}", if ranges.is_empty() { "No range is unmonitored." } else { "Unmonitored ranges:" });
            ranges.iter().for_each(|range| println!("{range}"));
            return Ok(());
        }
        Outcome::Exists => println!("{FOUNDED_ALREADY}"),
        Outcome::Done if matches!(order, Order::Found) => await_service(&remote).await?,
        Outcome::Done if matches!(order, Order::FinishUpgrade) => confirm_level(&remote).await?,
        Outcome::Done | Outcome::Draining { .. } | Outcome::Tokens { .. } => {}
    }
    println!("Done.");
    Ok(())
}

/// A node of an earlier release obeys for its own level.
async fn confirm_level(remote: &Remote) -> Result<()> {
    let status = remote.client()?.partial_status().await?;
    match status.nodes.iter().find(|node| node.level < Some(LEVEL)) {
        Some(node) if status.level < LEVEL => bail!(RaiseError::NotUpgraded(NodeId(node.id))),
        _ => Ok(()),
    }
}

/// So that the next command finds the cluster serving.
async fn await_service(remote: &Remote) -> Result<()> {
    let (client, began) = (remote.client()?, tokio::time::Instant::now());
    for node in 0..remote.from.as_slice().len() {
        while client.first_ready(node..node + 1).await.is_none() && began.elapsed() < SERVICE_WAIT {
            tokio::time::sleep(POLL_INTERVAL / 10).await;
        }
    }
    Ok(())
}

async fn up(nodes: u16, dir: PathBuf, port: u16, backups: Option<(Archive, Option<String>)>) -> Result<()> {
    // Signals are caught only from the first poll, which must come before anyone is told that the cluster is ready.
    let mut interrupted = std::pin::pin!(interrupted());
    let mut cluster = tokio::select! {
        biased;
        interrupted = &mut interrupted => return interrupted,
        cluster = LocalCluster::start_from(backups.as_ref(), &dir, nodes, port) => cluster?,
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

/// Why a node did not carry out an order.
enum Failure {
    Refused(String),
    /// It is of an earlier release.
    NotUnderstood(String),
    Unavailable(String),
}

async fn post(http: &reqwest::Client, url: &str, order: &Order) -> Result<Outcome, Failure> {
    let silent = |cause| Failure::Unavailable(format!("{url}: {}", anyhow::Error::from(cause).root_cause()));
    let request = http.post(format!("{url}{}", order.path())).json(order).timeout(ORDER_LIMIT);
    let answer = request.send().await.map_err(silent)?;
    let status = answer.status();
    if status.is_success() {
        return answer.json().await.map_err(silent);
    }
    let text = answer.text().await.map_err(silent)?.trim().to_owned();
    Err(match status {
        StatusCode::UNPROCESSABLE_ENTITY => Failure::NotUnderstood(format!("{url} must be upgraded for this order")),
        _ if status.is_client_error() => Failure::Refused(text),
        _ => Failure::Unavailable(format!("{url}: {text}")),
    })
}

/// Asks each node in turn until one can answer, for long enough to outlast an election, or for `patience`.
pub async fn give(remote: &Remote, order: &Order, patience: Duration) -> Result<Outcome> {
    let (http, mut causes, urls) = (remote.http()?, Vec::new(), remote.from.as_slice());
    let first = remote.client()?.first_ready(0..urls.len()).await.unwrap_or(0);
    let began = std::time::Instant::now();
    let goes_on = |&(tried, _): &(usize, _)| tried < ORDER_ROUNDS * urls.len() || began.elapsed() < patience;
    for (_, url) in urls.iter().cycle().skip(first).enumerate().take_while(goes_on) {
        if causes.len() == urls.len() {
            causes.clear();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        match post(&http, url, order).await {
            Ok(outcome) => return Ok(outcome),
            Err(Failure::Refused(why)) => bail!(why),
            Err(Failure::NotUnderstood(why) | Failure::Unavailable(why)) => causes.push(why),
        }
    }
    bail!("no node could do it. {}", causes.join("; "))
}

/// A node that is cut off would obey, so all are asked first. The order is then given once, to one node: if its answer
/// is lost, it may have been obeyed.
async fn override_if_none_refuses(remote: &Remote) -> Result<Outcome> {
    let (http, urls) = (remote.http()?, remote.from.as_slice());
    let (mut willing, mut causes) = (None, Vec::new());
    for (url, answer) in urls.iter().zip(join_all(urls.iter().map(|url| post(&http, url, &Order::CheckOverride))).await)
    {
        match answer {
            Ok(_) => willing = willing.or(Some(url)),
            Err(Failure::Refused(why)) => bail!(why),
            Err(Failure::NotUnderstood(why)) => {
                bail!("{why}. It may be part of a working majority, so nothing is overridden")
            }
            Err(Failure::Unavailable(why)) => causes.push(why),
        }
    }
    let url = willing.with_context(|| format!("no node could do it. {}", causes.join("; ")))?;
    let outcome = post(&http, url, &Order::AbandonMissing).await;
    outcome.map_err(|(Failure::Refused(why) | Failure::NotUnderstood(why) | Failure::Unavailable(why))| anyhow!(why))
}
