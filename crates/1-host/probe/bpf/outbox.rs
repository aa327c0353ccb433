//! Where a request gives a message to another thread, which sends it later among other requests'.

use crate::abi::Field::*;
use crate::abi::{Action, Event};
use crate::kernel::read;
use crate::sockets::inode;
use crate::watch::{Task, emit, layout_of};
use crate::{program, unix};

/// asyncio's `call_soon_threadsafe` writes a byte to a pair of sockets, which the loop reads.
#[inline(always)]
pub unsafe fn see_wakeup(task: Task, sock: u64, action: Action, len: u32, event: &mut Event) -> Option<()> {
    matches!(action, Action::Write | Action::Read).then_some(())?;
    let thread = task.known_thread()?;
    (layout_of(thread.pid)?.reports_wakeups != 0 && unix::is_pair(sock)).then_some(())?;
    let (action, reader) = match action {
        Action::Write if len == 1 => (Action::Rouse, read(sock, UnixPeer)),
        Action::Read if thread.round > 0 => (Action::Roused, sock),
        _ => return None,
    };
    thread.has_roused |= action == Action::Rouse;
    task.begin(event, action)?;
    event.socket = inode(reader)?;
    emit(event)
}

program! {
    "uprobe" fn kafka_produce(task, _) {
        let event = &mut Event::default();
        task.begin(event, Action::Produce)?;
        emit(event)
    }
}

program! {
    /// On `PyContext_CopyCurrent`. Threads hold Python's lock there, and pass each other on their way to the write.
    "uprobe" fn python_schedule(task, _) {
        task.known_thread()?.has_roused.then_some(())?;
        let event = &mut Event::default();
        task.begin(event, Action::Schedule)?;
        emit(event)
    }
}
