//! Writers and readers on every node while one node after another is harmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_blobs::{BlobError, BlobId, Blobs};
use reqpath_platform::NodeId;
use reqpath_platform::simulation::{SharedRng, World, run};
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::rig::{Cluster, content, wait};

/// Long enough to repair what a fault destroyed, so that faults that destroy data come one at a time.
const RECOVERY_SECONDS: u64 = 150;

#[derive(Default)]
struct Truth {
    live: BTreeMap<BlobId, Bytes>,
    names_given: BTreeSet<BlobId>,
    reads: u64,
    stopping: bool,
}

struct Client {
    blobs: Blobs,
    catalog: Arc<Mutex<Catalog>>,
    truth: Arc<Mutex<Truth>>,
    rng: SharedRng,
}

impl Client {
    async fn run(self) {
        while !self.truth.lock().stopping {
            self.write().await;
            self.read_and_perhaps_release().await;
            sleep(self.rng.duration(Duration::ZERO..=Duration::from_secs(4))).await;
        }
    }

    async fn write(&self) {
        let data = content(self.rng.random(), 1 << self.rng.below(16));
        let Ok(blob) = self.blobs.put(vec![data.clone()]).await else { return };
        assert!(self.truth.lock().names_given.insert(blob.id), "the name {} was given twice", blob.id);
        if self.rng.chance(0.005) {
            sleep(self.rng.duration(Duration::ZERO..=Duration::from_secs(240))).await;
        }
        if self.rng.chance(0.9) && !self.truth.lock().stopping && self.catalog.lock().table.admit(&blob).is_ok() {
            self.truth.lock().live.insert(blob.id, data);
        }
    }

    async fn read_and_perhaps_release(&self) {
        let chosen = {
            let live = &self.truth.lock().live;
            live.iter().nth(self.rng.below(live.len().max(1))).map(|(&id, data)| (id, data.clone()))
        };
        let Some((id, data)) = chosen else { return };
        let start = self.rng.below(data.len());
        match self.blobs.read(id, start as u64..data.len() as u64).await {
            Ok(found) => {
                assert!(found == data[start..], "blob {id} read wrong");
                self.truth.lock().reads += 1;
            }
            Err(BlobError::Gone(_)) => assert!(!self.truth.lock().live.contains_key(&id), "live blob {id} is gone"),
            Err(error) => assert!(matches!(error, BlobError::Unavailable(_)), "{error}"),
        }
        if self.truth.lock().live.len() > 60 {
            self.truth.lock().live.remove(&id);
            self.catalog.lock().table.release(id);
        }
    }
}

struct Chaos {
    cluster: Cluster,
    truth: Arc<Mutex<Truth>>,
    /// Never released, so that they live through every fault.
    lasting: Vec<(BlobId, Bytes)>,
}

impl Chaos {
    fn start_client(&self, node: usize) {
        let Cluster { world, catalog, hosts, nodes } = &self.cluster;
        let (blobs, catalog, truth) = (nodes[node].clone(), catalog.clone(), self.truth.clone());
        hosts[node].process().spawn(Client { blobs, catalog, truth, rng: world.rng.clone() }.run());
    }

    async fn harm(&mut self, node: usize) {
        let World { rng, network, .. } = self.cluster.world.clone();
        let (host, duration) =
            (self.cluster.hosts[node].clone(), rng.duration(Duration::ZERO..=Duration::from_secs(130)));
        let (other, earlier_disk) =
            (&self.cluster.hosts[rng.below(self.cluster.hosts.len())].address, host.disk.image());
        let fault = rng.below(10);
        match fault {
            0 => self.cluster.take_down(node),
            1 => host.process().pause(),
            2 => network.cut_one_way(&host.address, other),
            3 => network.set_loss(0.1),
            4 => host.disk.set_full(true),
            5 => host.disk.set_failing(true),
            6 => host.disk.stall(duration),
            7 => host.disk.paths().iter().filter(|_| rng.chance(0.3)).for_each(|path| host.disk.corrupt(path)),
            _ => host.jump_clock(rng.below(7200) as i64 * 1_000_000_000 - 3_600_000_000_000),
        }
        if rng.chance(0.4) {
            self.cluster.catalog.lock().cut_off.insert(NodeId(node as u64));
            self.cluster.change_peer(node, |peer| peer.up = false);
        }
        sleep(duration).await;

        network.heal();
        host.disk.set_full(false);
        host.disk.set_failing(false);
        host.process().resume();
        if matches!(fault, 0 | 8 | 9) || rng.chance(0.2) {
            self.cluster.take_down(node);
            match fault {
                8 => host.disk.restore(earlier_disk),
                9 => host.disk.restore(Default::default()),
                _ => {}
            }
            self.cluster.restart(node).await;
            self.start_client(node);
        }
        self.cluster.catalog.lock().cut_off.clear();
        self.cluster.change_peer(node, |peer| peer.up = true);
        wait(rng.below(20) as u64).await;
        let catalog = &mut *self.cluster.catalog.lock();
        catalog.stragglers.drain(..).for_each(|command| catalog.table.apply(command));
    }
}

/// Returns all the names given, as a fingerprint of the run.
fn simulate(seed: u64) -> BTreeSet<BlobId> {
    run(seed, |world| async move {
        let nodes = 3 + seed as usize % 4;
        let mut chaos =
            Chaos { cluster: Cluster::start(world, nodes).await, truth: Arc::default(), lasting: Vec::new() };
        (0..nodes).for_each(|node| chaos.start_client(node));
        for round in 0..6 {
            let (node, data) = (chaos.cluster.world.rng.below(nodes), content(round, 40_000));
            chaos.lasting.push((chaos.cluster.commit(node, &data).await, data));
            chaos.harm(node).await;
            wait(RECOVERY_SECONDS).await;
        }
        chaos.truth.lock().stopping = true;
        wait(300).await;

        let Truth { mut live, names_given, reads, .. } = std::mem::take(&mut *chaos.truth.lock());
        assert!(reads > 100);
        live.extend(chaos.lasting);
        for (&id, data) in &live {
            chaos.cluster.assert_three_sound_copies(id, data).await;
        }
        let files: usize = chaos.cluster.hosts.iter().map(|host| host.disk.paths().len()).sum();
        assert_eq!(files, 3 * live.len(), "files were left behind");
        names_given
    })
}

#[test]
fn no_fault_loses_a_blob_or_leaves_a_file_behind() {
    (0..24).for_each(|seed| drop(simulate(seed)));
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_any_of_many_more() {
    (24..2000).for_each(|seed| drop(simulate(seed)));
}

#[test]
fn a_seed_gives_the_same_run() {
    assert_eq!(simulate(1), simulate(1));
}
