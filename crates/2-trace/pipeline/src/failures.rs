//! Work that fails and is tried again, for the log and the metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const WARNING_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Failures {
    pub count: AtomicU64,
    warned: Mutex<Option<Instant>>,
}

impl Failures {
    /// Warns of the first, and of one in each interval while they go on.
    pub(crate) fn note(&self, what: std::fmt::Arguments, cause: &anyhow::Error) {
        let (failures, mut warned) = (self.count.fetch_add(1, Relaxed) + 1, self.warned.lock());
        if warned.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            *warned = Some(Instant::now());
            tracing::warn!(failures, "{what}: {cause:#}");
        }
    }
}
