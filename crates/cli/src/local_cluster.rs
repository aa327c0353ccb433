//! Node processes on this machine's loopback, for `cluster up`, `demo` and `bench`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::select_all;
use reqpath_agent::{Urls, http_client};
use reqpath_blobs::Archive;
use reqpath_node::{Config, Founding};
use tokio::process::{Child, ChildStdin, Command};
use tokio::signal::unix::{SignalKind, signal};

use crate::backup::{self, Nodes};

pub const DEFAULT_PORT: u16 = 7700;
/// Nodes reach each other on the ports this far above their HTTP ports.
pub const NODES_MAX: u16 = 50;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_LIMIT: Duration = Duration::from_secs(2);
const SAY_WHY_AFTER: Duration = Duration::from_secs(15);

/// The nodes end when this is dropped, or when this process does.
pub struct LocalCluster {
    urls: Urls,
    running: Vec<NodeProcess>,
}

struct NodeProcess {
    number: u16,
    url: String,
    log: PathBuf,
    child: Child,
    _lifeline: Option<ChildStdin>,
}

impl LocalCluster {
    /// Returns once every node is ready. Files already in `dir` are kept, so a cluster restarts with its data.
    pub async fn start(dir: &Path, nodes: u16, port: u16) -> Result<Self> {
        Self::start_from(None, dir, nodes, port).await
    }

    /// The same, or a cluster that is restored from the named one of these backups, or the newest.
    pub async fn start_from(
        backups: Option<&(Archive, Option<String>)>,
        dir: &Path,
        nodes: u16,
        port: u16,
    ) -> Result<Self> {
        ensure!((1..=NODES_MAX).contains(&nodes), "a local cluster has 1 to {NODES_MAX} nodes");
        ensure!(
            port > 0 && port.checked_add(2 * NODES_MAX).is_some(),
            "port {port} leaves no room for the nodes' other ports"
        );
        std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let threads = std::thread::available_parallelism()?.get().div_ceil(nodes.into()).max(2);
        let configs = configure(dir, nodes, port)?;
        if !has_data(dir) {
            (1..=NODES_MAX)
                .try_for_each(|number| Founding::beside(&node_file(dir, number, "toml")).forget_cluster())?;
            if backups.is_some() {
                Founding::beside(&node_file(dir, 1, "toml")).withhold_order(&configs[0]);
            }
        }
        let running: Vec<_> =
            (1..).zip(configs).map(|(number, config)| launch(dir, number, config, threads)).collect::<Result<_>>()?;
        let urls = running.iter().map(|node| node.url.as_str()).collect::<Vec<_>>().join(",");
        let mut cluster = LocalCluster { urls: urls.parse().map_err(anyhow::Error::msg)?, running };
        let urls = cluster.urls.clone();
        let ready = async {
            if let Some((archive, name)) = backups {
                backup::restore(&Nodes::new(http_client()?, urls.clone()), archive, name.as_deref(), false).await?;
            }
            wait_until_ready(urls).await
        };
        tokio::select! {
            ready = ready => if let Err(cause) = ready {
                cluster.stop().await;
                return Err(cause);
            },
            Some((number, _, log)) = cluster.next_exit() => {
                let log = std::fs::read_to_string(log)?;
                bail!("node {number} did not start: {}", log.lines().last().unwrap_or_default());
            }
        }
        Ok(cluster)
    }

    pub fn urls(&self) -> &Urls {
        &self.urls
    }

    /// The next node to end, with its log file. `None` once all have.
    pub async fn next_exit(&mut self) -> Option<(u16, ExitStatus, PathBuf)> {
        if self.running.is_empty() {
            return None;
        }
        let (status, index, _) = select_all(self.running.iter_mut().map(|node| Box::pin(node.child.wait()))).await;
        let node = self.running.remove(index);
        Some((node.number, status.unwrap_or_default(), node.log))
    }

    /// Returns once the processes are gone, so that their files and ports are free.
    pub async fn stop(mut self) {
        self.running.iter_mut().for_each(|node| drop(node.child.start_kill()));
        while self.next_exit().await.is_some() {}
    }
}

pub fn node_file(dir: &Path, number: u16, extension: &str) -> PathBuf {
    dir.join(format!("node-{number}.{extension}"))
}

/// The folder has every node of its cluster, also those that are not being started.
fn has_data(dir: &Path) -> bool {
    let mut configs = (1..=NODES_MAX).filter_map(|number| Config::load(&node_file(dir, number, "toml")).ok());
    configs.any(|config| config.data.join("consensus").exists())
}

fn configure(dir: &Path, nodes: u16, port: u16) -> Result<Vec<Config>> {
    let peer_address = |number: u16| format!("127.0.0.1:{}", port + NODES_MAX + number - 1);
    let mut configs: Vec<Config> = Vec::new();
    for number in 1..=nodes {
        let path = node_file(dir, number, "toml");
        let founders =
            configs.first().map_or_else(|| (1..=nodes).map(peer_address).collect(), |first| first.founders.clone());
        let wanted = Config::local(format!("node-{number}").into(), port + number - 1, peer_address(number), founders);
        if !path.exists() {
            wanted.save(&path)?;
        }
        let config = Config::load(&path)?;
        let (file, url) = (path.display(), &config.url);
        ensure!(config.listen == wanted.listen, "{file} is for a cluster at {url}: use its port, or another folder");
        configs.push(config);
    }
    Ok(configs)
}

fn launch(dir: &Path, number: u16, config: Config, threads: usize) -> Result<NodeProcess> {
    let log = node_file(dir, number, "log");
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["node", "--until-input-closes", "--config"]).arg(node_file(dir, number, "toml"));
    command.stdin(Stdio::piped()).stderr(File::options().create(true).append(true).open(&log)?).kill_on_drop(true);
    // Nodes that each took all the cores would spend them waking threads.
    for pool_size in ["RAYON_NUM_THREADS", "TOKIO_WORKER_THREADS"] {
        command.env(pool_size, std::env::var(pool_size).unwrap_or(threads.to_string()));
    }
    let mut child = command.spawn().context("cannot start a node")?;
    std::fs::write(node_file(dir, number, "pid"), format!("{}\n", child.id().unwrap_or_default()))?;
    Ok(NodeProcess { number, url: config.url, log, _lifeline: child.stdin.take(), child })
}

async fn wait_until_ready(urls: Urls) -> Result<()> {
    let http = http_client()?;
    let mut say_why_at = tokio::time::Instant::now() + SAY_WHY_AFTER;
    for url in urls.as_slice() {
        loop {
            // First, so that a node that cannot have its port is noticed before whoever has it is asked.
            tokio::time::sleep(POLL_INTERVAL).await;
            let why = match http.get(format!("{url}/ready")).timeout(PROBE_LIMIT).send().await {
                Ok(answer) if answer.status().is_success() => break,
                Ok(answer) => answer.text().await.unwrap_or_default(),
                Err(_) => "it does not answer".into(),
            };
            if say_why_at <= tokio::time::Instant::now() {
                eprintln!("Waiting for {url}: {}", why.trim());
                say_why_at += SAY_WHY_AFTER;
            }
        }
    }
    Ok(())
}

/// Returns at Ctrl-C or a request to terminate.
pub async fn interrupted() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    // Listening for it would undo `nohup`.
    let ignored = procfs::process::Process::myself().and_then(|process| process.status()).map(|it| it.sigign);
    let heeds_hangup = ignored.is_ok_and(|ignored| ignored & 1 << (SignalKind::hangup().as_raw_value() - 1) == 0);
    let mut hangup = heeds_hangup.then(|| signal(SignalKind::hangup())).transpose()?;
    tokio::select! {
        interrupt = tokio::signal::ctrl_c() => Ok(interrupt?),
        _ = terminate.recv() => Ok(()),
        Some(()) = async { hangup.as_mut()?.recv().await } => Ok(()),
    }
}
