//! Ruby: a thread works for the one that started it. It is known by its thread pointer.
//!
//! Up to 3.2 Ruby keeps an ended thread for a few seconds, and starts the next by waking it. Such a thread waits on a
//! futex at the very bottom of its own stack, which tells that wake-up from those of the interpreter's lock.

use crate::abi::{Action, Event, Layout, Runtime};
use crate::calls::process;
use crate::watch::{Task, layout_of, thread_pointer};
use crate::{machine, map, program};

map!(
    /// By process and futex, the thread that has ended and waits there.
    KEPT_THREADS: LRU_HASH<[u64; 2], u64>, 8192
);

const BOTTOM_BYTES: u64 = 8192;
const FUTEX_WAKE: u32 = 1;
const FUTEX_WAIT_BITSET: u32 = 9;

#[inline(always)]
pub unsafe fn name_task(task: Task, layout: &Layout, event: &mut Event) {
    if layout.is_ruby != 0 {
        (event.runtime, event.task) = (Runtime::Ruby, task.thread_pointer());
    }
}

/// A thread may start others before it has touched a socket.
#[inline(always)]
unsafe fn is_ruby(task: Task) -> Option<()> {
    (layout_of(task.thread()?.pid)?.is_ruby != 0).then_some(())
}

#[inline(always)]
unsafe fn report_start(task: Task, thread: u64) -> Option<()> {
    let event = &mut Event { runtime: Runtime::Ruby, task: thread, parent: task.thread_pointer(), ..Event::default() };
    task.stamp(event, Action::Spawn)?;
    crate::watch::emit(event)
}

#[inline(always)]
pub unsafe fn see_futex(task: Task) -> Option<()> {
    let registers = task.registers();
    let address: u64 = registers.register(machine::CALL_ARGUMENTS[0]);
    // A condition variable has two futexes side by side.
    let key = [process(), address & !7];
    match registers.register::<u32>(machine::CALL_ARGUMENTS[1]) & 0x7f {
        FUTEX_WAKE => {
            let thread = *KEPT_THREADS.get(key)?;
            is_ruby(task)?;
            return report_start(task, thread);
        }
        FUTEX_WAIT_BITSET if task.thread_pointer().wrapping_sub(address) < BOTTOM_BYTES => {
            is_ruby(task)?;
            KEPT_THREADS.get_or_insert(key, task.thread_pointer())?;
        }
        _ => {}
    }
    Some(())
}

program! {
    "tp_btf/sched_process_fork" fn sched_process_fork(task, context) {
        is_ruby(task)?;
        // A new process has the same one.
        report_start(task, Some(thread_pointer(context.argument(1))).filter(|it| *it != task.thread_pointer())?)
    }
}
