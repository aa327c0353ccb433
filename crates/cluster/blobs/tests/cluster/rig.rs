//! Simulated nodes that run the shipped blob code.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_blobs::{BlobError, BlobId, Blobs, BlobsConfig, NewBlob, Peer};
use reqpath_platform::NodeId;
use reqpath_platform::simulation::{Host, World};
use tokio::time::sleep;

use crate::catalog::{Catalog, Replica};

pub struct Cluster {
    pub world: World,
    pub catalog: Arc<Mutex<Catalog>>,
    /// A node's id is its place here.
    pub hosts: Vec<Arc<Host>>,
    pub nodes: Vec<Blobs>,
}

pub async fn wait(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

/// No two blocks of it are alike.
pub fn content(seed: u64, bytes: usize) -> Bytes {
    let word = |place: u64| (place ^ seed << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    (0..).flat_map(word).take(bytes).collect()
}

pub fn path(id: BlobId) -> String {
    format!("blobs/{id}.v1")
}

impl Cluster {
    pub async fn start(world: World, nodes: usize) -> Self {
        let mut cluster = Cluster { world, catalog: Arc::default(), hosts: Vec::new(), nodes: Vec::new() };
        for _ in 0..nodes {
            cluster.add_node().await;
        }
        wait(1).await;
        cluster
    }

    pub async fn add_node(&mut self) {
        let (node, address) = (self.hosts.len(), format!("node-{}", self.hosts.len()));
        self.hosts.push(self.world.host(&address));
        self.catalog.lock().peers.push(Peer {
            id: NodeId(node as u64),
            address,
            zone: None,
            up: true,
            draining: false,
        });
        self.nodes.push(self.boot(node).await);
    }

    pub async fn restart(&mut self, node: usize) {
        self.nodes[node] = self.boot(node).await;
        self.change_peer(node, |peer| peer.up = true);
    }

    async fn boot(&self, node: usize) -> Blobs {
        let (process, platform) = self.hosts[node].boot();
        let registry = Arc::new(Replica::new(NodeId(node as u64), self.catalog.clone(), self.world.rng.clone()));
        process.spawn(Blobs::start(platform, registry, BlobsConfig::default())).await.unwrap().unwrap()
    }

    pub fn take_down(&self, node: usize) {
        self.hosts[node].lose_power();
        self.change_peer(node, |peer| peer.up = false);
    }

    pub fn change_peer(&self, node: usize, change: impl FnOnce(&mut Peer)) {
        change(&mut self.catalog.lock().peers[node]);
    }

    pub async fn put(&self, node: usize, data: &Bytes) -> Result<NewBlob, BlobError> {
        let (blobs, parts) =
            (self.nodes[node].clone(), vec![data.slice(..data.len() / 3), data.slice(data.len() / 3..)]);
        self.hosts[node].process().spawn(async move { blobs.put(parts).await }).await.unwrap()
    }

    pub async fn commit(&self, node: usize, data: &Bytes) -> BlobId {
        let blob = self.put(node, data).await.unwrap();
        self.catalog.lock().table.advance_to(self.world.now_ns());
        self.catalog.lock().table.admit(&blob).unwrap();
        blob.id
    }

    pub async fn read(&self, node: usize, id: BlobId, range: Range<usize>) -> Result<Bytes, BlobError> {
        let (blobs, range) = (self.nodes[node].clone(), range.start as u64..range.end as u64);
        self.hosts[node].process().spawn(async move { blobs.read(id, range).await }).await.unwrap()
    }

    /// The nodes whose disks have a file for the blob.
    pub fn files(&self, id: BlobId) -> BTreeSet<usize> {
        (0..self.hosts.len()).filter(|&node| self.hosts[node].disk.paths().contains(&path(id))).collect()
    }

    pub fn counter(&self, name: &str) -> u64 {
        self.nodes.iter().filter_map(|node| node.counters().get(name).copied()).sum()
    }

    pub fn short_of_copies(&self) -> u64 {
        let mut catalog = self.catalog.lock();
        catalog.table.advance_to(self.world.now_ns());
        catalog.table.totals(&catalog.peers).blobs_short_of_copies
    }

    /// Judges by the disks themselves, and then checks that the table agrees.
    pub async fn assert_three_sound_copies(&self, id: BlobId, data: &Bytes) {
        use reqpath_platform::Disk;
        let files = self.files(id);
        assert_eq!(files.len(), 3, "blob {id} is on {files:?}");
        let mut seen = BTreeSet::new();
        for &node in &files {
            seen.insert(self.hosts[node].disk.read(&path(id)).await.unwrap());
        }
        assert!(seen.len() == 1 && seen.iter().all(|file| file.starts_with(data)), "a copy of {id} is damaged");
        let listed = self.nodes[*files.first().unwrap()].holders(id).into_iter().map(|node| node.0 as usize);
        assert_eq!(listed.collect::<BTreeSet<_>>(), files, "the holders of {id}");
    }
}
