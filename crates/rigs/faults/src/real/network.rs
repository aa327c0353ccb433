//! A network namespace for each node, on one bridge, inside this process's own namespaces.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

/// Where the witness is. Nodes count from one.
pub const CLIENTS: usize = 254;

pub fn address(machine: usize) -> String {
    format!("198.19.0.{machine}")
}

/// Runs a command whose words hold no spaces, with a path as its last.
pub async fn run_on(words: &str, path: Option<&Path>) -> Result<()> {
    let mut split = words.split(' ');
    let mut command = Command::new(split.next().unwrap_or_default());
    let output = command.args(split).args(path).output().await.with_context(|| words.to_owned())?;
    ensure!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

async fn run(lines: &[&str]) -> Result<()> {
    for words in lines {
        run_on(words, None).await?;
    }
    Ok(())
}

/// The words that run a program on a node's network.
pub fn inside(node: usize) -> String {
    format!("nsenter --net=/run/netns/node{node}")
}

pub async fn build(nodes: usize) -> Result<()> {
    let own_address = format!("ip address add {}/24 dev switch", address(CLIENTS));
    run(&["mount -t tmpfs run /run", "ip link add name switch type bridge", &own_address]).await?;
    run(&["ip link set switch up"]).await?;
    for node in 1..=nodes {
        let inside = inside(node);
        run(&[
            &format!("ip netns add node{node}"),
            &format!("ip link add name port{node} type veth peer name eth0 netns node{node}"),
            &format!("ip link set port{node} master switch up"),
            &format!("{inside} ip address add {}/24 dev eth0", address(node)),
            &format!("{inside} ip link set eth0 up"),
            &format!("{inside} ip link set lo up"),
            &format!("{inside} nft add table ip cuts ; add chain ip cuts in {{ type filter hook input priority 0 ; }}"),
        ])
        .await?;
    }
    Ok(())
}

/// The node loses every packet that these machines send it.
pub async fn deafen(node: usize, to: &[usize]) -> Result<()> {
    let sources: Vec<_> = to.iter().copied().map(address).collect();
    run(&[&format!("{} nft add rule ip cuts in ip saddr {{ {} }} drop", inside(node), sources.join(","))]).await
}

/// The node loses the connections that another makes to it, though its own to that one work.
pub async fn firewall(node: usize, from: usize, port: u16) -> Result<()> {
    run(&[&format!("{} nft add rule ip cuts in ip saddr {} tcp dport {port} drop", inside(node), address(from))]).await
}

/// Limits what the node sends and what it receives, or with `None` lifts the limit.
pub async fn narrow(node: usize, megabits_per_s: Option<u32>) -> Result<()> {
    let queue = megabits_per_s.map_or("pfifo".into(), |rate| format!("tbf rate {rate}mbit burst 32k latency 100ms"));
    run(&[
        &format!("{} tc qdisc replace dev eth0 root {queue}", inside(node)),
        &format!("tc qdisc replace dev port{node} root {queue}"),
    ])
    .await
}

pub async fn heal(node: usize) -> Result<()> {
    run(&[&format!("{} nft flush chain ip cuts in", inside(node))]).await
}
