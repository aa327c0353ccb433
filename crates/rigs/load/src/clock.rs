//! The timeline that a live simulation runs on.

use std::time::{Duration, Instant};

use reqpath_records::{SECOND_NS, wall_ns};

/// This machine's Unix time, read once and then carried forward, so that it never steps.
#[derive(Clone, Copy)]
pub struct TrueClock {
    read_at: Instant,
    read_ns: i64,
}

impl TrueClock {
    pub fn start() -> Self {
        TrueClock { read_at: Instant::now(), read_ns: wall_ns() }
    }

    pub fn now_ns(self) -> i64 {
        self.read_ns + self.read_at.elapsed().as_nanos() as i64
    }

    /// The agreed start if there is one, and else a moment from now, by when each shipper has met the cluster.
    pub fn agree_start(self, agreed_ns: Option<i64>) -> anyhow::Result<i64> {
        let now_ns = self.now_ns();
        let start_ns = agreed_ns.unwrap_or(now_ns + SECOND_NS / 2);
        anyhow::ensure!(start_ns >= now_ns, "the agreed start passed {:.1} s ago", (now_ns - start_ns) as f64 / 1e9);
        Ok(start_ns)
    }

    /// Zero if the time has passed.
    pub fn until(self, time_ns: i64) -> Duration {
        Duration::from_nanos((time_ns - self.now_ns()).max(0) as u64)
    }
}
