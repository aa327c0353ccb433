//! Processes that die, stop or crawl, and networks that break.

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use reqpath_records::status::{NodeState, Status};

use super::{Stage, wait};
use crate::real::cluster::{Cluster, PEER_PORT, member};
use crate::real::network::{self, CLIENTS, run_on};

pub async fn kill(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    cluster.kill(target).await?;
    until_down(cluster, target).await?;
    wait(15.0).await;
    cluster.start(target)
}

pub async fn lose_at_busy_load(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    wait(5.0).await;
    cluster.kill(target).await?;
    until_down(cluster, target).await?;
    wait(20.0).await;
    cluster.start(target)
}

pub async fn lose_two_of_five(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    let lost = [target, cluster.others(target)[0]];
    for node in lost {
        cluster.kill(node).await?;
    }
    until_down(cluster, target).await?;
    wait(15.0).await;
    lost.into_iter().try_for_each(|node| cluster.start(node))
}

pub async fn until_down(cluster: &Cluster, node: usize) -> Result<()> {
    let is_down = |status: &Status| member(status, node).is_some_and(|member| member.state == NodeState::Down);
    cluster.until(&format!("the others go on without node {node}"), is_down).await.map(drop)
}

pub async fn restart_all(Stage { cluster, .. }: Stage<'_>) -> Result<()> {
    for down_s in [3.0, 0.0] {
        let nodes = cluster.nodes();
        cluster.signal(&nodes, SIGSTOP)?;
        for &node in &nodes {
            cluster.kill(node).await?;
        }
        wait(down_s).await;
        nodes.iter().try_for_each(|&node| cluster.start(node))?;
        cluster.until_ready(&nodes).await?;
        wait(8.0).await;
    }
    Ok(())
}

pub async fn pause(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    freeze(cluster, &[target], 30.0).await
}

async fn freeze(cluster: &Cluster, nodes: &[usize], seconds: f64) -> Result<()> {
    cluster.note(format!("nodes {nodes:?} are paused for {seconds} s"));
    cluster.signal(nodes, SIGSTOP)?;
    wait(seconds).await;
    cluster.signal(nodes, SIGCONT)
}

pub async fn slow(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    throttle(cluster, &[target], [0.6, 0.02], 20.0).await
}

async fn throttle(cluster: &Cluster, nodes: &[usize], [stopped_s, running_s]: [f64; 2], seconds: f64) -> Result<()> {
    cluster.note(format!("for {seconds} s, nodes {nodes:?} run for {running_s} s after each {stopped_s} s"));
    for _ in 0..(seconds / (stopped_s + running_s)) as u32 {
        cluster.signal(nodes, SIGSTOP)?;
        wait(stopped_s).await;
        cluster.signal(nodes, SIGCONT)?;
        wait(running_s).await;
    }
    Ok(())
}

/// All nodes share a quarter of one core, against a load that takes more than half of one.
pub async fn overload(Stage { cluster, .. }: Stage<'_>) -> Result<()> {
    let cores = process_field("self", "Cpus_allowed_list")?;
    confine(cluster, cores.rsplit([',', '-']).next().unwrap_or_default()).await?;
    throttle(cluster, &cluster.nodes(), [0.075, 0.025], 20.0).await?;
    confine(cluster, &cores).await?;
    let status = cluster.until("the nodes have their cores back", |_| true).await?;
    cluster.note(format!("linking is {} ms behind, with {} spans pending", status.lag_ms, status.ledger.pending));
    cluster.until("the backlog is gone", |status| status.ledger.pending == 0 && status.ledger.in_flight == 0).await?;
    for node in cluster.nodes() {
        cluster.note(format!("node {node} took at most {}", process_field(cluster.pid(node)?, "VmHWM")?));
    }
    Ok(())
}

async fn confine(cluster: &Cluster, cores: &str) -> Result<()> {
    for node in cluster.nodes() {
        // Stopped, so that no thread ends or begins meanwhile.
        cluster.signal(&[node], SIGSTOP)?;
        run_on(&format!("taskset --all-tasks --cpu-list --pid {cores} {}", cluster.pid(node)?), None).await?;
        cluster.signal(&[node], SIGCONT)?;
    }
    Ok(())
}

fn process_field(process: impl std::fmt::Display, name: &str) -> Result<String> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status"))?;
    let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    Ok(value.with_context(|| format!("the kernel gives no {name}"))?.trim().to_owned())
}

/// Clients still reach the node, so it must not answer them from what it last knew.
pub async fn isolate(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    cut_off(cluster, target, &cluster.others(target)).await?;
    heal_after(cluster, 20.0).await
}

/// First the node hears no other node, and then none hears it.
pub async fn one_way(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    cluster.note(format!("node {target} is deaf"));
    network::deafen(target, &cluster.others(target)).await?;
    heal_after(cluster, 10.0).await?;
    cluster.until_whole().await?;
    cluster.note(format!("node {target} can be called, but cannot call"));
    for other in cluster.others(target) {
        network::firewall(other, target, PEER_PORT).await?;
    }
    heal_after(cluster, 12.0).await
}

/// One path breaks, so the third node sees nothing wrong.
pub async fn half_connected(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    let leader = cluster.voter(true).await?;
    let other = cluster.others(target).into_iter().find(|&node| node != leader).expect("there are three nodes");
    cut_off(cluster, target, &[other]).await?;
    heal_after(cluster, 20.0).await
}

/// The cuts fall on both sides of the cluster's timeouts.
pub async fn flap(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    for (cut_s, healed_s) in [(0.4, 0.6), (2.0, 0.5), (0.9, 1.5), (3.0, 1.0), (1.4, 0.3), (1.7, 2.5), (2.5, 0.0)] {
        network::deafen(target, &[CLIENTS]).await?;
        cut_off(cluster, target, &cluster.others(target)).await?;
        heal_after(cluster, cut_s).await?;
        wait(healed_s).await;
    }
    Ok(())
}

/// Every link carries about half of what the load and its readers need.
pub async fn saturate_network(Stage { cluster, .. }: Stage<'_>) -> Result<()> {
    let limit_all = async |megabits_per_s| {
        futures::future::try_join_all(cluster.nodes().into_iter().map(|node| network::narrow(node, megabits_per_s)))
            .await
    };
    limit_all(Some(24)).await?;
    cluster.note("every link is limited to 24 Mbit/s");
    wait(30.0).await;
    limit_all(None).await?;
    cluster.note("the links are free again");
    Ok(())
}

async fn cut_off(cluster: &Cluster, node: usize, from: &[usize]) -> Result<()> {
    cluster.note(format!("node {node} is cut off from {from:?}"));
    network::deafen(node, from).await?;
    for &other in from {
        network::deafen(other, &[node]).await?;
    }
    Ok(())
}

async fn heal_after(cluster: &Cluster, seconds: f64) -> Result<()> {
    wait(seconds).await;
    for node in cluster.nodes() {
        network::heal(node).await?;
    }
    cluster.note("the network is healed");
    Ok(())
}

/// The second crash leaves full spools, and requests that the nodes go on to commit with nobody to answer.
pub async fn crash_agents(Stage { cluster, agents, .. }: Stage<'_>) -> Result<()> {
    cluster.note("half of the agents crash, and are down for 3 s");
    agents.crash_half().await;
    wait(3.0).await;
    agents.restart().await?;
    wait(5.0).await;
    let crash = async {
        wait(3.0).await;
        cluster.note("half of the agents crash, and start again");
        agents.crash_half().await;
        agents.restart().await
    };
    let nodes = cluster.nodes();
    futures::try_join!(freeze(cluster, &nodes, 5.0), crash).map(drop)
}

pub async fn overflow_spools(Stage { cluster, .. }: Stage<'_>) -> Result<()> {
    freeze(cluster, &cluster.nodes(), 20.0).await?;
    let status = cluster.until("the ledger counts dropped spans", |status| status.ledger.dropped > 0).await?;
    ensure!(status.ledger.dropped_by_reason.contains_key(&"spool_full".into()), "{:?}", status.ledger);
    Ok(())
}
