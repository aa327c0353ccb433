//! Tunes a node's allocator: for speed while traces are on time, and for room while it catches up.

use std::ffi::c_long;

use mimalloc::option_set;
use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};

/// A node frees and takes back gigabytes within seconds, and faulting them in again cost 4% of its cores.
const FREED_MEMORY_KEPT_MS: c_long = 15_000;
/// A backlog makes large buffers of ever new sizes. Kept for long, or on huge pages that one small block pins, they took
/// more than the live heap, and more the longer it lasted.
const KEPT_WHILE_CATCHING_UP_MS: c_long = 100;

/// Gives the function to call whenever the node begins or ends catching up.
pub fn tune() -> impl FnMut(bool) {
    let (huge_pages, were_forbidden) = (mimalloc::option_get(mi_option_allow_thp), huge_pages::are_forbidden());
    let follow = move |is_catching_up| {
        option_set(
            mi_option_purge_delay,
            if is_catching_up { KEPT_WHILE_CATCHING_UP_MS } else { FREED_MEMORY_KEPT_MS },
        );
        // With 1 it gives back parts of huge pages too.
        option_set(mi_option_allow_thp, if is_catching_up { huge_pages.min(1) } else { huge_pages });
        huge_pages::forbid(is_catching_up || were_forbidden);
    };
    follow(false);
    follow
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
