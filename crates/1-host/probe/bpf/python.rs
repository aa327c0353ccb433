//! Python: each of asyncio's tasks runs in a `contextvars.Context` of its own, which is a copy of its maker's.

use crate::abi::{Action, Event, Layout, Runtime};
use crate::kernel::read_user;
use crate::watch::emit;
use crate::{machine, program};

#[inline(always)]
pub unsafe fn name_task(layout: &Layout, event: &mut Event) {
    if layout.python_context != 0 {
        event.runtime = Runtime::Python;
        if event.thread == event.pid {
            event.task = read_user(layout.python_context);
        }
    }
}

program! {
    /// On the return of `PyContext_CopyCurrent`.
    "uretprobe" fn python_copy_context(task, registers) {
        let event = &mut Event::default();
        task.begin(event, Action::Spawn)?;
        (event.parent, event.task) = (event.task, registers.register(machine::RESULT));
        emit(event)
    }
}
