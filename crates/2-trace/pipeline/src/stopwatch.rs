//! How much of the time a stage computes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Stopwatch {
    total_ns: AtomicU64,
}

impl Stopwatch {
    pub async fn time<T>(&self, work: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let result = work.await;
        self.add(began.elapsed());
        result
    }

    pub fn add(&self, time: Duration) {
        self.total_ns.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total_ns.load(Relaxed))
    }
}
