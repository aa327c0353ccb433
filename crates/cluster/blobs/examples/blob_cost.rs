//! Measures four nodes in one process, with real sockets and disks, and checks every byte that is read back.
//!
//! `cargo run --release -p reqpath-blobs --example blob_cost -- [SETTINGS]`, where the file `SETTINGS` holds what a
//! node's `[blobs]` table would.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use reqpath_blobs::{BlobCommand, BlobTable, Blobs, BlobsConfig, Peer, Registry};
use reqpath_platform::{LocalDisk, LocalMachine, NodeId, Platform, TcpNetwork};
use rustix::time::{ClockId, clock_gettime};

const NODES: usize = 4;
/// For each node: blobs, their size, and the pause between them. The first is a node's share of peak ingest.
const LOADS: [(usize, usize, Duration); 3] = [
    (60, 1_500_000, Duration::from_millis(100)),
    (100, 1000, Duration::from_millis(20)),
    (1, 64 << 20, Duration::from_secs(1)),
];

type Outcome<T> = Result<T, Box<dyn Error>>;
type Catalog = Arc<Mutex<(BlobTable, Vec<Peer>)>>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Member(NodeId, Catalog);

#[async_trait::async_trait]
impl Registry for Member {
    fn node_id(&self) -> NodeId {
        self.0
    }

    fn with_table(&self, read: &mut dyn FnMut(&BlobTable)) {
        read(&self.1.lock().0)
    }

    async fn barrier(&self) -> Result<(), String> {
        Ok(())
    }

    async fn propose(&self, command: BlobCommand) -> Result<(), String> {
        self.1.lock().0.apply(command);
        Ok(())
    }

    fn peers(&self) -> Vec<Peer> {
        self.1.lock().1.clone()
    }

    fn is_behind(&self) -> bool {
        false
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Outcome<()> {
    let settings = std::env::args().nth(1).map(std::fs::read_to_string).transpose()?;
    let config: BlobsConfig = toml::from_str(&settings.unwrap_or_default())?;
    let (folder, catalog, mut nodes) = (tempfile::tempdir()?, Catalog::default(), Vec::new());
    for id in (0..NODES as u64).map(NodeId) {
        nodes.push(start_node(id, folder.path(), &catalog, config.clone()).await?);
    }
    for (count, bytes, pause) in LOADS {
        let data: Bytes = (0..bytes).map(|place| (place % 251) as u8).collect();
        let cpu_before = cpu_time();
        let writers = (0..NODES).map(|node| write_and_read(&nodes, node, &catalog, &data, count, pause));
        let mut puts = try_join_all(writers).await?.concat();
        let cpu = (cpu_time() - cpu_before) / puts.len() as u32;
        puts.sort();
        let (median, slowest) = (puts[puts.len() / 2], puts[puts.len() - 1]);
        println!("{bytes:9} bytes: {cpu:.2?} of CPU a blob; a put takes {median:.1?} (median), {slowest:.1?} at most");
    }
    Ok(())
}

async fn start_node(id: NodeId, folder: &Path, catalog: &Catalog, config: BlobsConfig) -> Outcome<Blobs> {
    let network = TcpNetwork::bind("127.0.0.1:0").await?;
    catalog.lock().1.push(Peer {
        id,
        address: network.local_address().to_string(),
        zone: None,
        up: true,
        draining: false,
    });
    let disk = Arc::new(LocalDisk::open(folder.join(id.to_string()))?);
    let platform = Platform { machine: Arc::new(LocalMachine), network: Arc::new(network), disk };
    Ok(Blobs::start(platform, Arc::new(Member(id, catalog.clone())), config).await?)
}

/// Each blob is read once, by the next node. Returns how long each put took.
async fn write_and_read(
    nodes: &[Blobs],
    node: usize,
    catalog: &Catalog,
    data: &Bytes,
    count: usize,
    pause: Duration,
) -> Outcome<Vec<Duration>> {
    let mut puts = Vec::new();
    for _ in 0..count {
        let began = Instant::now();
        let blob = nodes[node].put(vec![data.slice(..100), data.slice(100..)]).await?;
        puts.push(began.elapsed());
        catalog.lock().0.admit(&blob)?;
        assert!(nodes[(node + 1) % NODES].read(blob.id, 0..blob.bytes).await? == data);
        catalog.lock().0.release(blob.id);
        tokio::time::sleep(pause).await;
    }
    Ok(puts)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
