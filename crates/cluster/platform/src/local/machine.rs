use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

use super::reading::{LOW_NICENESS, reading_threads};
use crate::{Machine, Memory, MemoryBudget, Priority, ProcessorTime, Uptime};

/// A thread that mostly sleeps gets a core as soon as it wakes, however busy the other threads are.
static URGENT: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).thread_name("urgent").enable_all().build().expect("a thread starts")
});

static CORES: LazyLock<usize> = LazyLock::new(|| {
    // It fails only if the pool is there already.
    let _ = rayon::ThreadPoolBuilder::new().thread_name(|_| "parallel".into()).build_global();
    rayon::current_num_threads()
});

static COMPUTE: LazyLock<Runtime> = LazyLock::new(|| pool("compute", || ()));
static BULK: LazyLock<Runtime> = LazyLock::new(|| pool("bulk", || lower_thread_priority(5)));
static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| pool("background", || lower_thread_priority(LOW_NICENESS)));
static QUERIES: LazyLock<[Runtime; 2]> = LazyLock::new(|| {
    [
        reading_threads("query", Priority::Usual, *CORES),
        reading_threads("heavy-query", Priority::Low, CORES.div_ceil(2)),
    ]
});

/// Only its blocking threads are used. A job wakes one of them, whereas rayon's spin and wake each other.
fn pool(name: &str, on_start: fn()) -> Runtime {
    let mut pool = Builder::new_current_thread();
    pool.max_blocking_threads(*CORES).thread_keep_alive(Duration::MAX).thread_name(name).on_thread_start(on_start);
    pool.build().expect("it has nothing to open")
}

static BUDGET: LazyLock<MemoryBudget> = LazyLock::new(|| MemoryBudget::new(super::memory::measure));

static BOOT: LazyLock<Option<u128>> = LazyLock::new(|| {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&id.trim().replace('-', ""), 16).ok()
});

/// Only on Linux does each thread have a nice value of its own.
pub(super) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(cause) = rustix::process::nice(niceness)
    {
        tracing::debug!(%cause, "a thread keeps the usual priority");
    }
}

/// This machine's clock and cores. It has as many as rayon's global pool.
#[derive(Clone, Copy, Debug, Default)]
pub struct LocalMachine;

impl LocalMachine {
    /// Lowers the limit that the process keeps to, which is otherwise its cgroup's or the machine's.
    pub fn limit_memory(bytes: u64) {
        super::memory::lower_limit(bytes);
    }
}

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

    fn remember(&self, key: u64, note: &[u8]) {
        super::notes::remember(key, note);
    }

    fn recall(&self, key: u64) -> Option<Vec<u8>> {
        super::notes::recall(key)
    }

    fn cores(&self) -> usize {
        *CORES
    }

    fn memory(&self) -> Memory {
        super::memory::measure()
    }

    fn memory_budget(&self) -> MemoryBudget {
        BUDGET.clone()
    }

    fn processor_time(&self) -> ProcessorTime {
        let Ok(KernelStats { total, cpu_time: cores, .. }) = KernelStats::current() else { return Default::default() };
        let mean = |milliseconds: u64| Duration::from_millis(milliseconds) / cores.len().max(1) as u32;
        let interrupts_ms = total.irq_ms().unwrap_or(0) + total.softirq_ms().unwrap_or(0);
        ProcessorTime {
            used: mean(total.user_ms() + total.nice_ms() + total.system_ms() + interrupts_ms),
            stolen: mean(total.steal_ms().unwrap_or(0)),
            idle: mean(total.idle_ms() + total.iowait_ms().unwrap_or(0)),
        }
    }

    fn thread_time(&self) -> Duration {
        clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }

    fn spawn_compute(&self, work: Box<dyn FnOnce() + Send>) {
        COMPUTE.spawn_blocking(work);
    }

    fn spawn_bulk(&self, work: Box<dyn FnOnce() + Send>) {
        BULK.spawn_blocking(work);
    }

    fn spawn_background(&self, work: Box<dyn FnOnce() + Send>) {
        BACKGROUND.spawn_blocking(work);
    }

    fn urgent_runtime(&self) -> Handle {
        URGENT.handle().clone()
    }

    fn query_runtime(&self, priority: Priority) -> Handle {
        QUERIES[usize::from(priority == Priority::Low)].handle().clone()
    }
}
