//! Everything that cluster code takes from its machine, behind traits, so that the shipped code also runs in a
//! seeded simulation.
//!
//! Code on top of this crate stays replayable by keeping five rules: it measures and waits with `tokio::time`, starts
//! tasks with [`spawn`], draws randomness from [`Machine::random`], writes `biased;` in each `select!`, and never
//! iterates a randomly seeded map.

mod buffers;
mod disk;
pub mod duration;
pub mod hedge;
mod local;
mod memory;
mod memory_budget;
mod network;
pub mod question;
#[cfg(feature = "simulation")]
pub mod simulation;
mod steal;
pub mod tagged;
mod task;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use buffers::Buffer;
pub use disk::Disk;
pub use local::{
    LocalDisk, LocalMachine, PeerTls, Place, Places, TRAFFIC, TcpNetwork, is_dialled_by_node, listen, note_path,
    reading_priority, reading_threads,
};
pub use memory::{Memory, Pressure, PressureGauge};
pub use memory_budget::{Consumer, MemoryBudget, Reservation, Shortage, holding};
pub use network::{Class, Handler, MESSAGE_BYTES_MAX, NetError, Network, Service};
pub use steal::{ProcessorTime, StealGauge};
pub use task::{owned, spawn};

/// Given once, to a node that starts with an empty disk, and never used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl From<u64> for NodeId {
    fn from(id: u64) -> Self {
        Self(id)
    }
}

impl std::fmt::Display for NodeId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// A reading of the clock that counts from the machine's boot, and that nobody can set.
#[derive(Clone, Copy, Debug)]
pub struct Uptime {
    /// Differs at each boot.
    pub boot: u128,
    pub ns: i64,
}

/// Of work that answers readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Usual,
    /// It gives way to ingest, and to all other reading.
    Low,
}

pub trait Machine: Send + Sync + 'static {
    /// Unix time on this machine's clock, which may be wrong and may jump.
    fn wall_ns(&self) -> i64;

    /// `None` where the system does not tell.
    fn uptime(&self) -> Option<Uptime>;

    fn random(&self) -> u64;

    /// Keeps a small note in the machine's memory, apart from any disk, for a later process. It may be lost at any time.
    fn remember(&self, _key: u64, _note: &[u8]) {}

    /// The last note under this key, a prefix of it or nothing. Never an earlier one.
    fn recall(&self, _key: u64) -> Option<Vec<u8>> {
        None
    }

    /// How many cores the work may use. A simulation has one, and with one no work may leave the calling thread.
    fn cores(&self) -> usize;

    /// As of a moment ago.
    fn memory(&self) -> Memory {
        Memory::UNLIMITED
    }

    fn memory_budget(&self) -> MemoryBudget {
        MemoryBudget::default()
    }

    /// All zero where the system does not tell.
    fn processor_time(&self) -> ProcessorTime {
        ProcessorTime::default()
    }

    /// How long the calling thread has computed, which leaves out its waits for a core.
    fn thread_time(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    /// The next bulk job links this many spans. A simulation, in which work takes no time, goes by that.
    fn foresee_linking(&self, _spans: u64) {}

    /// Runs CPU-bound work off the async threads. Inside it, rayon's parallel iterators use the machine's cores.
    fn spawn_compute(&self, work: Box<dyn FnOnce() + Send>);

    /// The same for long jobs, which get their own threads and a lower priority, so that short ones never wait.
    fn spawn_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_compute(work);
    }

    /// For work that captured traces must never wait for. Its threads are its own, and give way to linking's.
    fn spawn_background(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn_bulk(work);
    }

    /// Where small tasks with short deadlines run, so that they never queue behind bulk work.
    fn urgent_runtime(&self) -> tokio::runtime::Handle {
        tokio::runtime::Handle::current()
    }

    /// Where queries' tasks run. They decode for milliseconds between reads, which would hold up the node's async threads.
    fn query_runtime(&self, _priority: Priority) -> tokio::runtime::Handle {
        tokio::runtime::Handle::current()
    }
}

#[derive(Clone)]
pub struct Platform {
    pub machine: Arc<dyn Machine>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
}

impl Platform {
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        result_of(work, |work| self.machine.spawn_compute(work)).await
    }

    /// For linking, compaction, large scans and other work that takes more than tens of milliseconds.
    pub async fn compute_bulk<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        result_of(work, |work| self.machine.spawn_bulk(work)).await
    }
}

impl dyn Machine {
    /// For SDKs' spans. The work is left out if its caller leaves before it begins. Otherwise it runs to its end, so
    /// it must own the turns and the memory that it uses.
    pub async fn compute_in_background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = tokio::sync::oneshot::channel();
        self.spawn_background(Box::new(move || {
            if !done.is_closed() {
                drop(done.send(work()));
            }
        }));
        result.await.expect("compute work panicked")
    }
}

async fn result_of<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
    start: impl FnOnce(Box<dyn FnOnce() + Send>),
) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    start(Box::new(move || drop(done.send(work()))));
    result.await.expect("compute work panicked")
}
