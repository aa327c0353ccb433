//! Measures proposals on real sockets and disks: `load NODES`. Each node makes 30 a second, 500 KB/s in all, to a
//! state of 50 MB. All nodes share this process's one thread for urgent work, which real nodes do not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqpath_consensus::{Applied, Config, Replica, State};
use reqpath_platform::{LocalDisk, LocalMachine, Platform, TcpNetwork};
use serde::{Deserialize, Serialize};

const ROW_BYTES: usize = 100;
const ROWS: u64 = 500_000;
/// Long enough for the log to outgrow the state, so that every node makes a snapshot.
const RUN_FOR: Duration = Duration::from_secs(120);

#[derive(Default, Serialize, Deserialize)]
struct Table {
    next: u64,
    rows: BTreeMap<u64, Vec<u8>>,
}

impl State for Table {
    type Command = bytes::Bytes;
    type Reply = ();

    fn apply(&mut self, _: Applied, rows: bytes::Bytes) {
        for row in rows.chunks(ROW_BYTES) {
            self.rows.insert(self.next % ROWS, row.to_vec());
            self.next += 1;
        }
    }
}

async fn propose_steadily(replica: Replica<Table>, bytes: usize) -> Vec<Option<Duration>> {
    let (began, mut latencies) = (Instant::now(), Vec::new());
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / 30);
    while began.elapsed() < RUN_FOR {
        ticks.tick().await;
        let asked = Instant::now();
        latencies.push(replica.propose(vec![1; bytes].into()).await.ok().map(|()| asked.elapsed()));
    }
    latencies
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let nodes: usize = std::env::args().nth(1).ok_or("how many nodes?")?.parse()?;
    let (folder, mut platforms, mut founders) = (tempfile::tempdir()?, Vec::new(), Vec::new());
    for node in 0..nodes {
        let network = TcpNetwork::bind("127.0.0.1:0").await?;
        founders.push(network.local_address().to_string());
        let disk = Arc::new(LocalDisk::open(folder.path().join(node.to_string()))?);
        platforms.push(Platform { machine: Arc::new(LocalMachine), network: Arc::new(network), disk });
    }
    let start = |(platform, address)| {
        Replica::<Table>::start(platform, Config { address, founders: founders.clone(), ..Config::default() })
    };
    let replicas = futures::future::join_all(platforms.into_iter().zip(founders.clone()).map(start)).await;
    while replicas[0].read(|table| table.next) < ROWS {
        drop(replicas[0].propose(vec![1; 1000 * ROW_BYTES].into()).await);
    }
    let (leader, bytes) = (replicas[0].leader(), 500_000 / 30 / nodes);
    let loads = replicas.iter().map(|replica| propose_steadily(replica.clone(), bytes));
    let outcomes = futures::future::join_all(loads).await.concat();
    let mut latencies: Vec<_> = outcomes.iter().flatten().collect();
    latencies.sort();
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|share| latencies[((latencies.len() - 1) as f64 * share) as usize]);
    println!("{} of {} committed; p50 {p50:.1?}, p99 {p99:.1?}, at most {most:.1?}", latencies.len(), outcomes.len());
    println!("the leader stayed: {}", replicas[0].leader() == leader);
    let began = Instant::now();
    let encoded = replicas[0].read(postcard::to_stdvec)?;
    println!(
        "encoding the live state ({} MB) would hold up commands for {:.0?}",
        encoded.len() / 1_000_000,
        began.elapsed()
    );
    Ok(())
}
