//! Tunes a node's allocator: for speed while memory is plentiful, and for room near its limit.

use std::ffi::c_long;
use std::time::Duration;

use mimalloc::option_set;
use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};
use reqpath_platform::{LocalMachine, Machine};
use tokio::time::sleep;

/// A node frees and takes back gigabytes within seconds, and faulting them in again cost 4% of its cores.
const FREED_MEMORY_KEPT_MS: c_long = 15_000;
/// A backlog makes large buffers of ever new sizes. Kept for long, or on huge pages that one small block pins, they take
/// more than the live heap. Giving them back at once took a tenth of the cores of nodes that were behind.
const KEPT_WHILE_TIGHT_MS: c_long = 100;
/// Even that delay keeps a quarter as much again as is live.
const NOTHING_KEPT_PERCENT: u64 = 65;
/// Huge pages take 60 MiB more from the start, which is not given back.
const HUGE_PAGES_LIMIT_BYTES_MIN: u64 = 1 << 30;
/// The heap about doubles when it is tuned for speed again.
const PLENTIFUL_PERCENT: u64 = 25;
const INTERVAL: Duration = Duration::from_millis(100);

pub async fn follow_memory() {
    let (huge_pages, were_forbidden) = (mimalloc::option_get(mi_option_allow_thp), huge_pages::are_forbidden());
    let tune = |kept_ms| {
        option_set(mi_option_purge_delay, kept_ms);
        let is_tight = kept_ms < FREED_MEMORY_KEPT_MS || LocalMachine.memory().limit_bytes < HUGE_PAGES_LIMIT_BYTES_MIN;
        // With 1 it gives back parts of huge pages too.
        option_set(mi_option_allow_thp, if is_tight { huge_pages.min(1) } else { huge_pages });
        huge_pages::forbid(is_tight || were_forbidden);
    };
    loop {
        tune(FREED_MEMORY_KEPT_MS);
        while !LocalMachine.memory().is_tight() {
            sleep(INTERVAL).await;
        }
        while LocalMachine.memory().is_over_percent(PLENTIFUL_PERCENT) {
            // What was freed earlier would keep its long delay, and pages that other threads emptied wait for a look.
            mimalloc::collect(LocalMachine.memory().is_tight());
            for _ in 0..10 {
                tune(if LocalMachine.memory().is_over_percent(NOTHING_KEPT_PERCENT) { 0 } else { KEPT_WHILE_TIGHT_MS });
                sleep(INTERVAL).await;
            }
        }
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "these requests take only numbers")]
mod huge_pages {
    use std::ffi::c_ulong;

    const UNUSED: c_ulong = 0;

    pub fn are_forbidden() -> bool {
        unsafe { libc::prctl(libc::PR_GET_THP_DISABLE, UNUSED, UNUSED, UNUSED, UNUSED) > 0 }
    }

    /// A refusal costs only memory.
    pub fn forbid(are_forbidden: bool) {
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, c_ulong::from(are_forbidden), UNUSED, UNUSED, UNUSED) };
    }
}

#[cfg(not(target_os = "linux"))]
mod huge_pages {
    pub fn are_forbidden() -> bool {
        true
    }

    pub fn forbid(_: bool) {}
}
