//! Node processes as `reqpath init` sets them up, and the things that can be done to them.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use reqpath_agent::Urls;
use reqpath_api::Client;
use reqpath_records::status::{NodeState, NodeStatus, Status};
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout};

use super::{Connection, eventually, network};

/// Far more than anything should take, since a run judges answers and not speed.
pub const PATIENCE: Duration = Duration::from_secs(360);
/// In memory, and seen only by this scenario. On one shared disk, a hundred nodes' syncs take so long that a killed
/// process can outlast the load.
pub const DIR: &str = "/run/cluster";
pub const PEER_PORT: u16 = 7750;
const THREADS: &str = "3";
const PROBE_LIMIT: Duration = Duration::from_secs(2);

pub struct Cluster {
    program: PathBuf,
    logs: PathBuf,
    pub urls: Urls,
    pub connection: Connection,
    running: Mutex<BTreeMap<usize, Child>>,
    /// When the load began.
    began: Mutex<Instant>,
}

pub fn url(node: usize) -> String {
    format!("https://{}:7700", network::address(node))
}

impl Cluster {
    /// Writes the files of the founders, and of the machines that may join them.
    pub async fn prepare(program: &Path, logs: &Path, founders: usize, machines: usize) -> Result<Self> {
        network::build(machines).await?;
        std::fs::create_dir(logs)?;
        let init = async |count| {
            let hosts: Vec<_> = (1..=count).map(network::address).collect();
            output(Command::new(program).args(["init", &hosts.join(","), "--dir", DIR])).await
        };
        init(founders).await?;
        // Node 1 keeps its first file, since with the second it would wait for the spares before it founds anything.
        let first = Path::new(DIR).join("node-1.toml");
        let as_founded = std::fs::read(&first)?;
        init(machines).await?;
        std::fs::write(&first, as_founded)?;
        Ok(Cluster {
            program: program.to_owned(),
            logs: logs.to_owned(),
            urls: (1..=machines).map(url).collect::<Vec<_>>().join(",").parse().map_err(anyhow::Error::msg)?,
            connection: Connection::open(Some(Path::new(DIR).join("operator.credentials")))?,
            running: Mutex::default(),
            began: Instant::now().into(),
        })
    }

    pub fn begin(&self) {
        *self.began.lock() = Instant::now();
    }

    pub fn note(&self, event: impl std::fmt::Display) {
        println!("{:6.1} s  {event}", self.began.lock().elapsed().as_secs_f64());
    }

    pub fn data(&self, node: usize) -> PathBuf {
        Path::new(DIR).join(format!("node-{node}"))
    }

    pub fn nodes(&self) -> Vec<usize> {
        self.running.lock().keys().copied().collect()
    }

    pub fn others(&self, node: usize) -> Vec<usize> {
        self.nodes().into_iter().filter(|&other| other != node).collect()
    }

    pub fn start(&self, node: usize) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.logs.join(format!("node-{node}.log")))?;
        let inside = network::inside(node);
        let (program, argument) = inside.split_once(' ').expect("it has two words");
        let mut command = Command::new(program);
        command.arg(argument).arg(&self.program).args(["node", "--config"]).arg(self.data(node).with_extension("toml"));
        // Nodes that each took all the cores would spend them waking threads.
        command.envs(["RAYON_NUM_THREADS", "TOKIO_WORKER_THREADS"].map(|pool| (pool, THREADS)));
        // A group that is orphaned while one of its processes is paused gets a hang-up.
        command.process_group(0);
        self.running.lock().insert(node, command.stderr(log).kill_on_drop(true).spawn()?);
        self.note(format!("node {node} is started"));
        Ok(())
    }

    /// Fails if the node had ended by itself.
    pub async fn kill(&self, node: usize) -> Result<()> {
        self.pid(node)?;
        let mut child = self.running.lock().remove(&node).expect("it has a process");
        child.kill().await?;
        self.note(format!("node {node} is killed"));
        Ok(())
    }

    pub fn pid(&self, node: usize) -> Result<u32> {
        let mut running = self.running.lock();
        let child = running.get_mut(&node).with_context(|| format!("node {node} was not started"))?;
        let ended = child.try_wait()?;
        child.id().with_context(|| format!("node {node} ended by itself: {ended:?}"))
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|&node| Ok(kill(Pid::from_raw(self.pid(node)? as i32), signal)?))
    }

    /// Runs `reqpath` as the operator, against the nodes that run.
    pub async fn operate(&self, words: &str) -> Result<String> {
        let mut command = Command::new(&self.program);
        let urls: Vec<_> = self.nodes().into_iter().map(url).collect();
        command.current_dir(DIR).args(words.split(' ')).kill_on_drop(true);
        command.env("REQPATH_FROM", urls.join(",")).env("REQPATH_CREDENTIALS", "operator.credentials");
        let printed = timeout(PATIENCE, output(&mut command)).await.with_context(|| words.to_owned())??;
        self.note(format!("`reqpath {words}` is done"));
        Ok(printed)
    }

    /// The body of a node's answer, which is the error if it is a refusal.
    pub async fn get(&self, node: usize, path: &str) -> Result<String> {
        let answer = self.connection.http().get(url(node) + path).timeout(PROBE_LIMIT).send().await?;
        let (status, body) = (answer.status(), answer.text().await?);
        ensure!(status.is_success(), "node {node}: {}", body.trim());
        Ok(body)
    }

    pub async fn until_ready(&self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            eventually(PATIENCE, async || self.get(node, "/ready").await).await?;
        }
        self.note(format!("nodes {nodes:?} are ready"));
        Ok(())
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
        let urls = self.nodes().into_iter().map(url).collect::<Vec<_>>().join(",");
        let client = Client::new(self.connection.http(), urls.parse().map_err(anyhow::Error::msg)?);
        let attempt = async || {
            let status = client.status().await?;
            ensure!(holds(&status), "{:?} {:?}", status.nodes, status.storage);
            Ok(status)
        };
        let status = eventually(PATIENCE, attempt).await.with_context(|| format!("waited in vain until {what}"))?;
        self.note(what);
        Ok(status)
    }

    /// Every node that runs is ready and has work, and no blob lacks a copy.
    pub async fn until_whole(&self) -> Result<Status> {
        let nodes = self.nodes();
        self.until_ready(&nodes).await?;
        let works = |status: &Status, node| member(status, node).is_some_and(|it| it.state == NodeState::Working);
        let is_whole = |status: &Status| {
            nodes.iter().all(|&node| works(status, node)) && status.storage.blobs_short_of_copies == 0
        };
        self.until("all nodes work, and all blobs have their copies", is_whole).await
    }

    pub async fn id(&self, node: usize) -> Result<u64> {
        let status = self.until(&format!("node {node} is a member"), |it| member(it, node).is_some()).await?;
        Ok(member(&status, node).expect("it was waited for").id)
    }

    /// The node that leads the catalog, or a voter that does not.
    pub async fn voter(&self, leads: bool) -> Result<usize> {
        let find = |status: &Status| {
            let fits = |&node: &usize| member(status, node).is_some_and(|it| it.voter && it.leader == leads);
            self.nodes().into_iter().find(fits)
        };
        let status = self.until("the target is chosen", |status| find(status).is_some()).await?;
        Ok(find(&status).expect("it was waited for"))
    }
}

/// The newest, since a node that lost its disk is listed under its old id too for a moment.
pub fn member(status: &Status, node: usize) -> Option<&NodeStatus> {
    status.nodes.iter().filter(|member| member.url == url(node)).max_by_key(|member| member.id)
}

async fn output(command: &mut Command) -> Result<String> {
    let output = command.output().await.with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
