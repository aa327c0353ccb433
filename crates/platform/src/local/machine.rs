use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Machine, Uptime};

/// A thread that mostly sleeps gets a core as soon as it wakes, however busy the other threads are.
static URGENT: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).thread_name("urgent").enable_all().build().expect("a thread starts")
});

static BULK: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads()).thread_name(|_| "bulk".into());
    pool.start_handler(|_| lower_thread_priority()).build().expect("threads start")
});

static BOOT: LazyLock<Option<u128>> = LazyLock::new(|| {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()
});

/// Only on Linux does each thread have a nice value of its own.
fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Err(cause) = rustix::process::nice(5)
    {
        tracing::debug!(%cause, "bulk work keeps the usual priority");
    }
}

/// This machine's clock, and its cores through rayon's global pool.
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalMachine;

impl Machine for LocalMachine {
    fn wall_ns(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as i64)
    }

    fn uptime(&self) -> Option<Uptime> {
        let since_boot = clock_gettime(ClockId::Boottime);
        Some(Uptime { boot: (*BOOT)?, ns: since_boot.tv_sec * 1_000_000_000 + since_boot.tv_nsec })
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn cores(&self) -> usize {
        rayon::current_num_threads()
    }

    fn spawn_compute(&self, work: Box<dyn FnOnce() + Send>) {
        rayon::spawn(work);
    }

    fn spawn_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        BULK.spawn(work);
    }

    fn urgent_runtime(&self) -> Handle {
        URGENT.handle().clone()
    }
}
