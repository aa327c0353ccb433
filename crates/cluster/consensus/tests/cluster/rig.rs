//! A simulated cluster whose state is the list of its commands, and a checker that sees only what clients see.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_consensus::{Applied, Config, Replica, State};
use reqpath_platform::simulation::{DiskImage, Host, World};
use reqpath_platform::tagged::Unreadable;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

pub const SECOND: Duration = Duration::from_secs(1);
/// Makes a snapshot due about every hundred commands.
const PADDING_BYTES: usize = 2500;

#[derive(Default, Serialize, Deserialize)]
pub struct List {
    pub values: Vec<u64>,
    time_ns: i64,
}

impl State for List {
    type Command = (u64, bytes::Bytes);
    type Reply = Applied;

    fn apply(&mut self, at: Applied, (value, _padding): Self::Command) -> Applied {
        self.values.push(value);
        assert!(at.time_ns >= self.time_ns && at.index == self.values.len() as u64);
        self.time_ns = at.time_ns;
        at
    }

    fn read_first_form_command(bytes: &[u8]) -> Result<Self::Command, Unreadable> {
        postcard::from_bytes(bytes).map_err(Unreadable::because)
    }

    fn read_first_form(bytes: &[u8]) -> Result<(Self, i64), Unreadable> {
        Ok((postcard::from_bytes(bytes).map_err(Unreadable::because)?, 0))
    }
}

/// Bytes that do not compress.
pub fn noise(count: usize) -> bytes::Bytes {
    let next = |word: &u64| Some(word.wrapping_mul(6364136223846793005).wrapping_add(1));
    std::iter::successors(Some(1), next).map(|word| (word >> 56) as u8).take(count).collect()
}

/// The value at each position, as any client was ever told.
#[derive(Clone, Default)]
pub struct Checker(Arc<Mutex<BTreeMap<u64, u64>>>);

impl Checker {
    fn saw(&self, position: u64, value: u64) {
        assert_eq!(*self.0.lock().entry(position).or_insert(value), value, "position {position} changed its value");
    }

    pub fn length(&self) -> u64 {
        self.0.lock().last_key_value().map_or(0, |(position, _)| *position)
    }

    pub fn forget_after(&self, position: u64) {
        self.0.lock().split_off(&(position + 1));
    }

    pub async fn write(&self, replica: &Replica<List>, value: u64) -> Option<Applied> {
        let before = self.length();
        let at = replica.propose((value, noise(PADDING_BYTES))).await.ok()?;
        assert!(at.index > before, "a command went to position {} after {before} was seen", at.index);
        assert!(replica.applied().borrow().index >= at.index);
        self.saw(at.index, value);
        Some(at)
    }

    /// Checks the length, and the latest values.
    pub async fn read(&self, replica: &Replica<List>, latest: usize) -> bool {
        let before = self.length();
        let is_fresh = replica.barrier().await.is_ok();
        replica.read(|List { values, .. }| {
            assert!(!is_fresh || values.len() as u64 >= before, "a read went back from {before} to {}", values.len());
            let latest = values.iter().enumerate().rev().take(if is_fresh { latest } else { 0 });
            latest.for_each(|(at, value)| self.saw(at as u64 + 1, *value));
        });
        is_fresh
    }
}

pub struct Rig {
    pub world: World,
    pub hosts: Vec<Arc<Host>>,
    pub replicas: BTreeMap<usize, Replica<List>>,
    pub checker: Checker,
    pub founders: Vec<String>,
    /// By node. Those beyond it have none.
    pub zones: Vec<String>,
    pub origin: Option<u32>,
    /// The operator keeps giving the order to found until it is done.
    pub is_founded: Arc<Mutex<bool>>,
}

impl Rig {
    pub fn stopped(world: World, nodes: usize) -> Self {
        let founders: Vec<_> = (0..nodes).map(|node| format!("host-{node}")).collect();
        let hosts = founders.iter().map(|address| world.host(address)).collect();
        Self {
            world,
            hosts,
            replicas: BTreeMap::new(),
            checker: Checker::default(),
            founders,
            zones: Vec::new(),
            origin: None,
            is_founded: Arc::default(),
        }
    }

    pub async fn running(world: World, nodes: usize) -> Self {
        let mut rig = Self::stopped(world, nodes);
        (0..nodes).for_each(|node| rig.start(node));
        rig.settle().await;
        rig
    }

    /// Starts a node, with a writer and a reader that run as long as it does.
    pub fn start(&mut self, node: usize) {
        let (process, platform) = self.hosts[node].boot();
        let config = Config {
            is_witness: false,
            address: self.hosts[node].address.clone(),
            founders: self.founders.clone(),
            zone: self.zones.get(node).cloned(),
            origin: self.origin,
        };
        let replica = process.enter(|| Replica::open(platform, config));
        if node == 0 && !*self.is_founded.lock() {
            let (replica, is_founded) = (replica.clone(), self.is_founded.clone());
            process.spawn(async move {
                replica.found_when_possible(|| true).await;
                *is_founded.lock() = true;
            });
        }
        for is_writer in [true, false] {
            let (replica, checker, rng) = (replica.clone(), self.checker.clone(), self.world.rng.clone());
            process.spawn(async move {
                loop {
                    if is_writer {
                        checker.write(&replica, rng.random()).await;
                    } else {
                        checker.read(&replica, 20).await;
                    }
                    sleep(rng.duration(Duration::ZERO..=SECOND / 5)).await;
                }
            });
        }
        self.replicas.insert(node, replica);
    }

    /// The first node's next start founds another cluster, if it can.
    pub fn order_new_cluster(&mut self) {
        (self.is_founded, self.checker) = Default::default();
    }

    pub fn add_host(&mut self) -> usize {
        self.hosts.push(self.world.host(&format!("host-{}", self.hosts.len())));
        self.hosts.len() - 1
    }

    pub fn stop(&mut self, node: usize) {
        self.hosts[node].lose_power();
        self.replicas.remove(&node);
    }

    pub fn restart_with(&mut self, node: usize, image: DiskImage) {
        self.stop(node);
        self.hosts[node].disk.restore(image);
        self.start(node);
    }

    pub fn cut(&self, one: usize, other: usize) {
        self.world.network.cut(&self.hosts[one].address, &self.hosts[other].address);
    }

    pub fn isolate(&self, node: usize) {
        self.others(node).into_iter().for_each(|other| self.cut(node, other));
    }

    pub fn others(&self, node: usize) -> Vec<usize> {
        (0..self.hosts.len()).filter(|other| *other != node).collect()
    }

    pub fn leader(&self) -> Option<usize> {
        self.replicas.iter().find(|(_, replica)| replica.leader() == Some(replica.id())).map(|(node, _)| *node)
    }

    /// Whether a node commits a command within a second.
    pub async fn commits(&self, node: usize) -> bool {
        self.checker.write(&self.replicas[&node], self.world.rng.random()).await.is_some()
    }

    pub async fn wait_until(&self, what: &str, limit: Duration, holds: impl AsyncFn(&Self) -> bool) -> Duration {
        let since = Instant::now();
        while !holds(self).await {
            let nodes =
                self.replicas.iter().map(|(node, it)| (node, it.id(), it.leader(), it.readiness(), it.members()));
            assert!(since.elapsed() < limit, "no {what} within {limit:?}: {:?}", Vec::from_iter(nodes));
            sleep(SECOND / 100).await;
        }
        since.elapsed()
    }

    /// Waits until every running node serves and is the only member at its address, and checks all of its state.
    pub async fn settle(&self) {
        for (node, replica) in &self.replicas {
            let is_alone =
                || replica.members().iter().filter(|it| it.address == self.hosts[*node].address).count() == 1;
            let serves = async |rig: &Self| {
                is_alone() && rig.commits(*node).await && rig.checker.read(replica, usize::MAX).await
            };
            self.wait_until("service", 20 * SECOND, serves).await;
            let mut values = replica.read(|list| list.values.clone());
            values.sort_unstable();
            assert!(values.windows(2).all(|pair| pair[0] != pair[1]), "a command was applied twice");
        }
    }

    pub fn ids(&self, node: usize, voters_only: bool) -> Vec<u64> {
        self.replicas[&node].members().iter().filter(|it| it.voter || !voters_only).map(|it| it.id.0).collect()
    }
}
