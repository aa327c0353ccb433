//! A cluster on this machine that leaves nothing behind, for `demo` and `bench`.

use std::cell::RefCell;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use reqpath_agent::Urls;
use tempfile::TempDir;

use crate::local_cluster::{DEFAULT_PORT, LocalCluster, NODES_MAX, interrupted};

const PORTS: u16 = 2 * NODES_MAX;
/// Below the ports that systems give to outgoing connections.
const SPARE_PORTS: std::ops::Range<u16> = 10_000..16_300;
const LOG_LINES_QUOTED: usize = 5;

pub struct ScratchCluster {
    /// Absent while they restart.
    nodes: RefCell<Option<LocalCluster>>,
    urls: Urls,
    port: u16,
    dir: TempDir,
}

impl ScratchCluster {
    /// Runs `work` on a new cluster with its data inside `parent`. Gives `None` if interrupted.
    pub async fn with<T>(
        nodes: u16,
        port: u16,
        parent: &Path,
        work: impl AsyncFnOnce(&ScratchCluster) -> Result<T>,
    ) -> Result<Option<T>> {
        let dir = TempDir::with_prefix_in("reqpath-", parent).context("cannot make a folder for the cluster")?;
        let mut interrupted = std::pin::pin!(interrupted());
        let nodes = tokio::select! {
            biased;
            signal = &mut interrupted => return signal.map(|()| None),
            nodes = LocalCluster::start(dir.path(), nodes, port) => nodes?,
        };
        let cluster = ScratchCluster { urls: nodes.urls().clone(), nodes: Some(nodes).into(), port, dir };
        let result = tokio::select! {
            biased;
            signal = interrupted => signal.map(|()| None),
            result = work(&cluster) => result.map(Some),
        };
        cluster.kill_all().await;
        result
    }

    pub fn urls(&self) -> &Urls {
        &self.urls
    }

    /// Kills every node, and returns once all are ready again.
    pub async fn restart(&self) -> Result<()> {
        self.kill_all().await;
        let nodes = LocalCluster::start(self.dir.path(), self.urls.as_slice().len() as u16, self.port).await?;
        self.nodes.replace(Some(nodes));
        Ok(())
    }

    async fn kill_all(&self) {
        if let Some(nodes) = self.nodes.take() {
            nodes.stop().await;
        }
    }

    /// Nodes count from one. Its process is not reaped before the cluster stops, so the id is still its own.
    pub fn kill_node(&self, number: u16) -> Result<()> {
        let pid = std::fs::read_to_string(self.dir.path().join(format!("node-{number}.pid")))?;
        Ok(kill(Pid::from_raw(pid.trim().parse()?), Signal::SIGKILL)?)
    }

    pub fn print_log_ends(&self) {
        for number in 1..=self.urls().as_slice().len() {
            let log = std::fs::read_to_string(self.dir.path().join(format!("node-{number}.log"))).unwrap_or_default();
            let earlier = log.lines().count().saturating_sub(LOG_LINES_QUOTED);
            log.lines().skip(earlier).for_each(|line| eprintln!("node {number}: {line}"));
        }
    }
}

/// Where other commands look when they are given no address, unless that is taken.
pub fn usual_or_spare_port() -> Result<u16> {
    if are_free(DEFAULT_PORT) { Ok(DEFAULT_PORT) } else { spare_port() }
}

/// The search begins at a place that differs by process, so that runs that start together seldom meet.
pub fn spare_port() -> Result<u16> {
    let firsts = SPARE_PORTS.step_by(PORTS.into());
    let count = firsts.len();
    let mut in_turn = firsts.cycle().skip(std::process::id() as usize % count).take(count);
    in_turn.find(|&first| are_free(first)).context("found no free ports for a cluster")
}

fn are_free(first: u16) -> bool {
    (first..first + PORTS).all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}
