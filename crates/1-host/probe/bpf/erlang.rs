//! Erlang: the process that a scheduler is running, and the one that spawned it.

use crate::abi::{Action, Event, Layout, Runtime};
use crate::kernel::read_user;
use crate::watch::Task;

/// A scheduler may also read or write for a port, in no process.
#[inline(always)]
pub unsafe fn name_task(task: Task, layout: &Layout, event: &mut Event) -> Option<()> {
    let at = Some(&layout.erlang).filter(|at| at.process != 0)?;
    event.runtime = Runtime::Erlang;
    // Other events have their own use for `parent`.
    matches!(event.action, Action::Read | Action::Write | Action::Connect).then_some(())?;
    let scheduler = Some(read_user::<u64>(task.thread_pointer().wrapping_add(at.scheduler))).filter(|it| *it != 0)?;
    let process = Some(read_user::<u64>(scheduler + at.process)).filter(|it| *it != 0)?;
    (event.task, event.parent) = (read_user(process), read_user(process + at.parent));
    Some(())
}
