//! Node numbers its callbacks as it schedules them, and keeps the running one's number where its own C++ can read it.

use crate::abi::{Action, Event};
use crate::kernel::read_user;
use crate::watch::{Task, Thread, emit};
use crate::{machine, program};

/// How far after its timer a `node::Environment` is searched for its `AsyncHooks`.
const SEARCHED_WORDS: u64 = 512;
/// The lengths of `fields_`, and of `async_id_fields_`, which follows it.
const HOOK_FIELDS: u64 = 9;
const ID_FIELDS: u64 = 4;
/// An address that cannot be read.
const NOT_FOUND: u64 = 1;

#[inline(always)]
pub unsafe fn name_task(thread: &Thread, event: &mut Event) {
    if thread.node_ids != 0 {
        let [running, trigger, made]: [u64; 3] = read_user(thread.node_ids);
        (event.task, event.parent, event.tasks_made) = (whole(running), whole(trigger), whole(made) as u32);
    }
}

/// Of a double's bits, as there is no floating point here.
#[inline(always)]
fn whole(bits: u64) -> u64 {
    match (bits >> 52).wrapping_sub(1023) {
        exponent @ 0..=52 => (bits & ((1 << 52) - 1) | 1 << 52) >> (52 - exponent),
        _ => 0,
    }
}

/// The array's place moves between releases. But each array begins with its isolate, length, offset and address.
#[inline(always)]
unsafe fn find_ids(timer: u64) -> u64 {
    let mut isolate = 0;
    for word in 0..SEARCHED_WORDS {
        match read_user::<[u64; 4]>(timer + 8 * word) {
            [owner, HOOK_FIELDS, 0, _] => isolate = owner,
            [owner, ID_FIELDS, 0, address] if owner == isolate && owner != 0 => return address,
            _ => {}
        }
    }
    NOT_FOUND
}

/// Callbacks that are scheduled from now on are not for the last read.
#[inline(always)]
pub unsafe fn report_turn(task: Task) -> Option<()> {
    (task.known_thread()?.node_ids != 0).then_some(())?;
    let event = &mut Event::default();
    task.begin(event, Action::Turn)?;
    emit(event)
}

program! {
    /// On `Environment::RunTimers`. No system call parts timers from the round's last read, so this begins a round.
    "uprobe" fn node_timers(task, registers) {
        let thread = task.thread()?;
        if thread.node_ids == 0 {
            thread.node_ids = find_ids(registers.register(machine::ARGUMENTS[0]));
        }
        (thread.round, thread.wakeups) = (thread.round.wrapping_add(1), thread.wakeups.wrapping_add(1));
        report_turn(task)
    }
}

program! {
    /// On `Environment::CheckImmediate`.
    "uprobe" fn node_immediates(task, _) {
        report_turn(task)
    }
}
