//! Machines, disks and a network in memory, on one thread and paused time. The same seed gives the same run.
//!
//! [`run`] gives a test its [`World`]. A [`Host`] is a machine with a disk and a clock, and runs one [`Process`] at a
//! time. A process owns each task that it starts, however indirectly, and pauses or dies with all of them.

#[cfg(not(tokio_unstable))]
compile_error!("the simulation needs `--cfg tokio_unstable`; RUSTFLAGS replaces the one in .cargo/config.toml");

mod capacity;
mod disk;
mod host;
mod network;
mod panics;
mod process;
mod random;

use std::sync::Arc;

use tokio::runtime::{Builder, RngSeed};
use tokio::time::Instant;

pub use capacity::{Capacity, HEADER_BYTES, Usage};
pub use disk::{DiskImage, SimDisk};
pub use host::Host;
pub use network::SimNetwork;
pub(crate) use process::Owned;
pub use process::Process;
pub use random::{SharedRng, Streams};

/// The true time at the start of every run: 2027-01-01.
const START_NS: i64 = 1_798_761_600_000_000_000;

/// Runs a test in a new world. A panic in any task fails it, and prints the seed.
pub fn run<F: Future>(seed: u64, test: impl FnOnce(World) -> F) -> F::Output {
    let watch = panics::Watch::start(seed);
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .on_task_spawn(|task| process::check_owned(task.spawned_at()))
        .build()
        .expect("a runtime starts");
    runtime.block_on(async {
        let streams = Streams::new(seed);
        let (network, rng) = (Arc::new(SimNetwork::new(streams.clone())), streams.named("script"));
        let world = World { network, rng, streams, start: Instant::now() };
        let _closing = CloseNetwork(world.network.clone());
        watch.over(test(world)).await
    })
}

/// Handlers hold the network that holds them, which would keep every finished run in memory.
struct CloseNetwork(Arc<SimNetwork>);

impl Drop for CloseNetwork {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[derive(Clone)]
pub struct World {
    pub network: Arc<SimNetwork>,
    /// The test's own stream, for its faults. No link, disk or node draws from it.
    pub rng: SharedRng,
    /// For draws whose number depends on the code under test, such as one for each retry.
    pub streams: Streams,
    start: Instant,
}

impl World {
    /// A new machine with an empty disk and a right clock.
    pub fn host(&self, address: &str) -> Arc<Host> {
        Arc::new(Host::new(self.clone(), address))
    }

    /// The true Unix time.
    pub fn now_ns(&self) -> i64 {
        START_NS + self.start.elapsed().as_nanos() as i64
    }
}
