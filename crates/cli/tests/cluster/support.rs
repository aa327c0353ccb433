use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net as unix;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use reqpath_records::status::Status;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(180);

pub fn reqpath(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reqpath"));
    command.current_dir(dir).args(arguments.split(' ')).env_remove("REQPATH_CREDENTIALS");
    command
}

pub fn run(dir: &Path, arguments: &str) -> Result<String, String> {
    let Output { status, stdout, stderr } = reqpath(dir, arguments).output().unwrap();
    if status.success() { Ok(String::from_utf8(stdout).unwrap()) } else { Err(String::from_utf8(stderr).unwrap()) }
}

pub fn eventually<T>(attempt: impl Fn() -> Result<T, String>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Ok(result) => return result,
            Err(cause) => assert!(began.elapsed() < PATIENCE, "{cause}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Is killed when dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

pub fn start_node(dir: &Path, number: u16) -> Running {
    let log = File::options().create(true).append(true).open(dir.join(format!("node-{number}.log"))).unwrap();
    let mut node = reqpath(dir, &format!("node --until-input-closes --config node-{number}.toml"));
    Running(node.stdin(Stdio::piped()).stderr(log).spawn().unwrap())
}

/// The first of a hundred free ports. A socket of that name keeps other tests off them until this process ends.
pub fn free_ports() -> u16 {
    let reserve = |first: &u16| {
        let name = unix::SocketAddr::from_abstract_name(format!("reqpath-test-ports-{first}")).unwrap();
        unix::UnixDatagram::bind_addr(&name).map(std::mem::forget).is_ok()
    };
    let are_free = |first: &u16| (*first..first + 100).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
    (17_000..32_000).step_by(100).filter(reserve).find(are_free).expect("some ports are free")
}

/// `reqpath cluster up`, in a folder of its own that also holds the test's other files.
pub struct Cluster {
    up: Option<Running>,
    pub folder: TempDir,
    pub port: u16,
    nodes: u16,
}

impl Cluster {
    pub fn new(nodes: u16) -> Self {
        Cluster { up: None, folder: tempfile::tempdir().unwrap(), port: free_ports(), nodes }
    }

    pub fn start(&mut self) {
        self.start_with(&[]);
    }

    pub fn start_with(&mut self, options: &[&str]) {
        let mut up = reqpath(self.dir(), &format!("cluster up --nodes {} --dir . --port {}", self.nodes, self.port));
        let mut up = Running(up.args(options).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
        let greeting =
            BufReader::new(up.0.stdout.take().unwrap()).lines().find(|line| line.as_ref().unwrap().contains("ready"));
        assert!(greeting.expect("the cluster did not start").unwrap().contains(&self.urls()));
        self.up = Some(up);
    }

    /// Returns once the nodes have ended.
    pub fn stop(&mut self) {
        let mut up = self.up.take().unwrap();
        kill(Pid::from_raw(up.0.id() as i32), Signal::SIGTERM).unwrap();
        assert!(up.0.wait().unwrap().success());
    }

    pub fn kill_node(&self, number: u16) {
        kill(Pid::from_raw(self.text(&format!("node-{number}.pid")).trim().parse().unwrap()), Signal::SIGKILL).unwrap();
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub fn text(&self, name: &str) -> String {
        std::fs::read_to_string(self.dir().join(name)).unwrap()
    }

    pub fn urls(&self) -> String {
        (self.port..self.port + self.nodes).map(|port| format!("http://127.0.0.1:{port}")).collect::<Vec<_>>().join(",")
    }

    pub fn ask(&self, arguments: &str) -> Result<String, String> {
        run(self.dir(), &format!("{arguments} --from {}", self.urls()))
    }

    pub fn until(&self, holds: impl Fn(&Status) -> bool) -> Status {
        eventually(|| {
            let status: Status = serde_json::from_str(&self.ask("status --json")?).unwrap();
            assert!(status.ledger.adds_up(), "{:?}", status.ledger);
            if holds(&status) { Ok(status) } else { Err(format!("{status:?}")) }
        })
    }

    /// Writes a simulated input and begins to replay it. Also gives its number of spans.
    pub fn replay(&self, seed: u64) -> (Running, u64) {
        run(self.dir(), &format!("sim tiny --seed {seed} --seconds 12 --out .")).unwrap();
        let mut replay = reqpath(self.dir(), &format!("replay spans.jsonl --to {}", self.urls()));
        (Running(replay.stderr(Stdio::null()).spawn().unwrap()), self.text("spans.jsonl").lines().count() as u64)
    }

    #[tokio::main]
    pub async fn export_page(&self, query: &str) -> (reqwest::header::HeaderMap, String) {
        let url = format!("http://127.0.0.1:{}/api/v1/export?{query}", self.port);
        let answer = reqpath_agent::http_client().unwrap().get(url).send().await.unwrap().error_for_status().unwrap();
        (answer.headers().clone(), answer.text().await.unwrap())
    }

    /// Exports to `traces.jsonl`, once that has as many spans as the ledger, and returns their ids in order.
    pub fn export(&self, spans: u64) -> Vec<String> {
        eventually(|| {
            self.ask("export --out traces.jsonl")?;
            let mut ids = Vec::new();
            for line in self.text("traces.jsonl").lines() {
                let trace: serde_json::Value = serde_json::from_str(line).unwrap();
                ids.extend(trace["spans"].as_array().unwrap().iter().map(|span| span["id"].to_string()));
            }
            ids.sort();
            assert!(ids.windows(2).all(|pair| pair[0] != pair[1]), "a span is exported twice");
            if ids.len() as u64 == spans { Ok(ids) } else { Err(format!("{} spans of {spans}", ids.len())) }
        })
    }
}
