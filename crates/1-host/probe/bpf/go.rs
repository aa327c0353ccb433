//! Go: the running goroutine, who made it, and which one a message is written for.

use crate::abi::{Action, Event, Layout, Runtime};
use crate::kernel::{Context, read_user};
use crate::watch::{Task, emit, layout_of};
use crate::{machine, program, sockets};

/// Of `pfd.Sysfd` in `net.netFD`.
const DESCRIPTOR: u64 = 16;
const WRAPPERS_MAX: u32 = 4;

#[inline(always)]
pub unsafe fn name_task(task: Task, layout: &Layout, event: &mut Event) {
    if layout.goroutine_id != 0 {
        let goroutine: u64 = task.registers().register(machine::GOROUTINE);
        (event.runtime, event.task) = (Runtime::Go, read_user(goroutine + layout.goroutine_id));
    }
}

program! {
    /// Where `runtime.newproc` queues a new goroutine, on its thread's own stack.
    "uprobe" fn go_spawn(task, registers) {
        let event = &mut Event::default();
        task.begin(event, Action::Spawn)?;
        let layout = layout_of(event.pid)?;
        let thread: u64 = read_user(registers.register::<u64>(machine::GOROUTINE) + layout.goroutine_thread);
        event.parent = read_user(read_user::<u64>(thread + layout.thread_goroutine) + layout.goroutine_id);
        event.task = read_user(registers.register::<u64>(machine::GO_ARGUMENTS[1]) + layout.goroutine_id);
        emit(event)
    }
}

/// The `struct sock` behind the `net.Conn` at this address. `image` is where the program's file is mapped.
#[inline(always)]
pub unsafe fn socket(task: Task, image: [u64; 2], connection: u64) -> Option<u64> {
    // An interface is a table in the program's image and a value. TLS and other wrappers begin with the interface that
    // they wrap, and a plain connection with its `netFD`.
    let mut value: [u64; 2] = read_user(connection);
    for _ in 0..WRAPPERS_MAX {
        if value[0].wrapping_sub(image[0]) >= image[1] - image[0] {
            break;
        }
        value = read_user(value[1]);
    }
    task.socket(read_user(value[0] + DESCRIPTOR))
}

#[inline(always)]
unsafe fn hand_over(task: Task, layout: &Layout, connection: u64, stream: u32) -> Option<()> {
    let event = &mut Event::default();
    task.begin(event, Action::HandOver)?;
    (event.socket, event.seq) = (sockets::inode(socket(task, layout.image, connection)?)?, stream);
    emit(event)
}

/// For a method of a transport that is given a stream.
#[inline(always)]
unsafe fn hand_over_stream(task: Task, registers: Context, side: usize) -> Option<()> {
    let layout = layout_of(task.thread()?.pid)?;
    let transport: u64 = registers.register(machine::GO_ARGUMENTS[0]);
    let stream: u64 = registers.register(machine::GO_ARGUMENTS[1]);
    let stream = if layout.is_grpc_stream_indirect == 0 { stream } else { read_user(stream) };
    hand_over(task, layout, transport + layout.grpc_connections[side], read_user(stream + layout.grpc_stream_id))
}

program! {
    /// On `(*persistConn).roundTrip`, whose request another goroutine writes.
    "uprobe" fn go_round_trip(task, registers) {
        let layout = layout_of(task.thread()?.pid)?;
        hand_over(task, layout, registers.register::<u64>(machine::GO_ARGUMENTS[0]) + layout.http_connection, 0)
    }
}

program! {
    "uprobe" fn go_grpc_call(task, registers) {
        hand_over_stream(task, registers, 0)
    }
}

program! {
    "uprobe" fn go_grpc_response(task, registers) {
        hand_over_stream(task, registers, 1)
    }
}
