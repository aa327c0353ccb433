use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{Capacity, Process, SharedRng, SimDisk, World};
use crate::{Machine, Platform, Uptime};

/// A machine. Its disk and its clock outlast its processes.
pub struct Host {
    pub address: String,
    pub disk: Arc<SimDisk>,
    pub capacity: Arc<Capacity>,
    machine: Arc<SimMachine>,
    process: Mutex<Process>,
}

struct SimMachine {
    world: World,
    rng: SharedRng,
    capacity: Arc<Capacity>,
    clock_error_ns: AtomicI64,
    boots: AtomicU64,
    memory: Mutex<BTreeMap<u64, Vec<u8>>>,
}

impl Host {
    pub(super) fn new(world: World, address: &str) -> Self {
        let process = Process::default();
        process.kill();
        let (capacity, (clock_error_ns, boots, memory)) = (world.network.links.of(address), Default::default());
        let [rng, disk_rng] = ["node", "disk"].map(|part| world.streams.named(format!("{part} {address}")));
        Self {
            address: address.to_owned(),
            disk: Arc::new(SimDisk::new(disk_rng, capacity.clone())),
            capacity: capacity.clone(),
            machine: Arc::new(SimMachine { world, rng, capacity, clock_error_ns, boots, memory }),
            process: Mutex::new(process),
        }
    }

    /// Kills the process that is running, if any, and starts a new one with no tasks.
    pub fn boot(&self) -> (Process, Platform) {
        let process = Process::default();
        std::mem::replace(&mut *self.process.lock(), process.clone()).kill();
        let network = self.machine.world.network.attach(&self.address, process.clone());
        (process, Platform { machine: self.machine.clone(), network, disk: self.disk.clone() })
    }

    /// The latest process.
    pub fn process(&self) -> Process {
        self.process.lock().clone()
    }

    /// Kills the process, loses or tears what it had not synced, and leaves callers without even a refusal.
    pub fn lose_power(&self) {
        self.process().kill();
        self.machine.world.network.detach(&self.address);
        self.disk.lose_power();
        self.machine.memory.lock().clear();
        self.machine.boots.fetch_add(1, Relaxed);
    }

    pub fn jump_clock(&self, by_ns: i64) {
        self.machine.clock_error_ns.fetch_add(by_ns, Relaxed);
    }
}

impl Machine for SimMachine {
    fn wall_ns(&self) -> i64 {
        self.world.now_ns() + self.clock_error_ns.load(Relaxed)
    }

    fn uptime(&self) -> Option<Uptime> {
        Some(Uptime { boot: self.boots.load(Relaxed).into(), ns: self.world.now_ns() })
    }

    fn random(&self) -> u64 {
        self.rng.random()
    }

    fn remember(&self, key: u64, note: &[u8]) {
        self.memory.lock().insert(key, note.to_vec());
    }

    fn recall(&self, key: u64) -> Option<Vec<u8>> {
        self.memory.lock().get(&key).cloned()
    }

    fn cores(&self) -> usize {
        1
    }

    fn foresee_linking(&self, spans: u64) {
        self.capacity.links(spans);
    }

    fn spawn_compute(&self, work: Box<dyn FnOnce() + Send>) {
        run_at(self.capacity.job_ends(false), work);
    }

    fn spawn_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        run_at(self.capacity.job_ends(true), work);
    }
}

fn run_at(time: Option<Instant>, work: Box<dyn FnOnce() + Send>) {
    crate::spawn(async move {
        if let Some(time) = time {
            sleep_until(time).await;
        }
        work();
    });
}
