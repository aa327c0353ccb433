//! Tokio: the running task, who made it, and whom it wakes. A task is known by the address of its header.

use crate::abi::{Action, Event, Layout, POLLS_PER_TURN, Runtime};
use crate::watch::Thread;
use crate::{machine, program};

#[inline(always)]
pub unsafe fn name_task(thread: &Thread, layout: &Layout, event: &mut Event) {
    if layout.is_tokio != 0 {
        (event.runtime, event.task) = (Runtime::Tokio, thread.task);
    }
}

program! {
    /// On `raw::poll`, of which each type of task has its own.
    "uprobe" fn tokio_poll(task, registers) {
        let thread = task.thread()?;
        (thread.task, thread.polls) = (registers.register(machine::ARGUMENTS[0]), thread.polls.wrapping_add(1));
        (thread.polls % POLLS_PER_TURN == 0).then_some(())?;
        task.report_step(Action::Turn, 0)
    }
}

program! {
    /// On `wake_by_val`, which a channel's sender calls. So do the drivers of sockets and timers, in no task.
    "uprobe" fn tokio_wake(task, registers) {
        (task.known_thread()?.task != 0).then_some(())?;
        task.report_step(Action::Wake, registers.register(machine::ARGUMENTS[0]))
    }
}

program! {
    /// On `OwnedTasks::bind_inner`.
    "uprobe" fn tokio_spawn(task, registers) {
        task.report_step(Action::Spawn, registers.register(machine::ARGUMENTS[1]))
    }
}
