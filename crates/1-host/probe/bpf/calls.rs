//! Pairs a function's return with its call.
//!
//! The kernel's return probes replace the return address, and so end a program that switches stacks or unwinds. None is
//! used. A plain uprobe stands on each instruction that returns.

use crate::kernel::{Context, SCATTER, get_current_pid_tgid};
use crate::{machine, map};

/// A call that has yet to return.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Pending {
    pub hook: u64,
    pub connection: u64,
    pub buffer: u64,
    pub capacity: u64,
    /// Where it leaves the number of bytes, unless it returns that.
    pub count: u64,
}

map!(
    /// By process and frame. A call that never returns is pushed out in time.
    CALLS: LRU_HASH<[u64; 2], Pending>, 16_384
);

#[inline(always)]
pub unsafe fn process() -> u64 {
    get_current_pid_tgid() >> 32
}

/// A function returns with these registers as it found them. Its thread would not do, as fibers share and change
/// threads. Nor would the stack pointer alone, as greenlets take turns on one stack.
#[inline(always)]
unsafe fn frame(registers: Context) -> [u64; 2] {
    let mut hash = 0_u64;
    for register in machine::PRESERVED {
        hash = (hash.rotate_left(29) ^ registers.register::<u64>(register)).wrapping_mul(SCATTER);
    }
    [process(), hash]
}

#[inline(always)]
pub unsafe fn begin(registers: Context, call: Pending) -> Option<&'static mut Pending> {
    let pending = CALLS.get_or_insert(frame(registers), call)?;
    *pending = call;
    Some(pending)
}

#[inline(always)]
pub unsafe fn end(registers: Context) -> Option<Pending> {
    let frame = frame(registers);
    let call = *CALLS.get(frame)?;
    CALLS.remove(frame);
    Some(call)
}
