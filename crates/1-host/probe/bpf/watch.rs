//! Which tasks are watched, and how their events reach the agent.
//!
//! A hook sees the whole machine. A task is watched only if the agent has listed its network namespace, and it has an
//! id in the agent's pid namespace. The list starts empty.

use core::ptr::{null_mut, read_volatile};

use crate::abi::Field::*;
use crate::abi::{Action, Bucket, Event, Layout, Lost, Network};
use crate::kernel::*;
use crate::{erlang, go, heap, java, machine, map, node, program, python, ruby, tokio};

map!(NETWORKS: ARRAY<u32, Bucket>, Bucket::COUNT);
map!(LAYOUTS: HASH<u32, Layout>, 4096);
map!(THREADS: LRU_HASH<[u64; 2], Thread>, 32_768);
map!(EVENTS: RING<(), ()>, RING_BYTES);
map!(
    /// A copy of each thread's first event, which wakes the agent, so that it can name even a brief process.
    NEWCOMERS: RING<(), ()>, 256 << 10
);
map!(LOST: PER_CPU_ARRAY<u32, u64>, 2);

/// The kernel's `PROC_PID_INIT_INO`. Every task has an id there.
const FIRST_PID_NAMESPACE: u64 = 0xefff_fffc;
/// About 140,000 events.
const RING_BYTES: u32 = 16 << 20;
pub const COPIED_BYTES_MAX: u64 = 64 << 10;
/// A longer copy is mostly of a body, and gives way to those that name calls.
const HEAD_BYTES_MAX: u64 = 4096;
const PID_LEVELS_MAX: u64 = 8;
/// The agent polls, so that no service pays for waking it.
const NO_WAKE_UP: u64 = 1;

/// A read of a TCP socket.
#[repr(C)]
pub struct Read {
    pub sock: u64,
    pub buffer: u64,
    pub len: u32,
    pub socket: u32,
}

#[repr(C)]
pub struct Thread {
    pub last_read: Read,
    /// The socket that it is connecting, while that has no port yet, and since when.
    pub dialling: u64,
    pub dialled_ns: i64,
    /// For `transfers`: the socket of its latest read or write, and the bytes that a `sendmmsg` has written.
    pub subject: u64,
    pub message_bytes: u64,
    /// When it began its latest system call that writes or connects.
    pub entered_ns: i64,
    /// Its `PyThreadState`, and when that was last sought.
    pub python_state: u64,
    pub sought_ns: i64,
    /// Its `async_id_fields`, once its timers have run.
    pub node_ids: u64,
    /// The task that Tokio last polled on it in this round, or the item that it last took from a queue of Python's.
    pub task: u64,
    /// The `SSL` with which it last entered OpenSSL.
    pub tls_connection: u64,
    image: u64,
    pub polls: u32,
    pub wakeups: u32,
    pub pid: u32,
    pub id: u32,
    pub round: u32,
    /// A packet of its current write waits for a neighbour's hardware address.
    pub is_held_up: bool,
    pub has_roused: bool,
    /// It was watched as it began to exit. It leaves its namespaces before its sockets are closed.
    is_exiting: bool,
    is_announced: bool,
}

#[derive(Clone, Copy)]
pub struct Task {
    address: u64,
    pub network_inode: u32,
    pub network: Network,
    /// Null until it has been looked up.
    thread: *mut Thread,
}

impl Task {
    #[inline(always)]
    pub unsafe fn if_watched() -> Option<Task> {
        let address = get_current_task_btf();
        let namespaces: u64 = load(address, Namespaces);
        if namespaces == 0 {
            let task = Task { address, network_inode: 0, network: Network::default(), thread: null_mut() };
            return THREADS.get(task.key())?.is_exiting.then_some(task);
        }
        let network_inode = load(load::<u64>(namespaces, Net) + offset(NetCommon), NamespaceInode);
        let task = Task { address, network_inode, network: listed(network_inode)?, thread: null_mut() };
        let is_in_first = read_volatile(&SETTINGS.pid_namespace) == FIRST_PID_NAMESPACE;
        (is_in_first || task.is_beside_agent(namespaces) || task.thread().is_some()).then_some(task)
    }

    /// Whether its own pid namespace is the agent's. That of its children is its own, unless it lies deeper.
    /// Such a task needs no look-up, so an agent in a test's namespace knows as few threads as one on a host.
    #[inline(always)]
    unsafe fn is_beside_agent(self, namespaces: u64) -> bool {
        let (of_children, pid): (u64, u64) = (load(namespaces, ChildrensPids), load(self.address, Pid));
        let inode: u32 = load(of_children + offset(PidCommon), NamespaceInode);
        u64::from(inode) == read_volatile(&SETTINGS.pid_namespace)
            && pid != 0
            && load::<u32>(of_children, NamespaceLevel) == load::<u32>(pid, PidLevel)
    }

    /// Spares all later look-ups of its thread.
    #[inline(always)]
    pub unsafe fn with_thread(self) -> Option<Task> {
        Some(Task { thread: self.thread()?, ..self })
    }

    /// Ids alone are used again, and nothing that is known of a thread holds after an `exec`.
    #[inline(always)]
    unsafe fn key(self) -> [u64; 2] {
        [get_current_pid_tgid(), load::<u64>(self.address, Started) + load::<u64>(self.address, Execs)]
    }

    #[inline(always)]
    pub unsafe fn known_thread(self) -> Option<&'static mut Thread> {
        if self.thread.is_null() { THREADS.get(self.key()) } else { self.thread.as_mut() }
    }

    #[inline(always)]
    pub unsafe fn thread(self) -> Option<&'static mut Thread> {
        if let Some(thread) = self.known_thread() {
            return Some(thread);
        }
        let leader = read(self.address, Leader);
        let (id, pid) = (visible_id(self.address)?, visible_id(leader)?);
        let image = read::<u64>(leader, Started) + read::<u64>(leader, Execs);
        THREADS.get_or_insert(self.key(), Thread { pid, id, image, ..core::mem::zeroed() })
    }

    /// As its own pid namespace has it.
    #[inline(always)]
    pub unsafe fn own_id(self) -> u32 {
        let pid: u64 = read(self.address, Pid);
        read(pid + 16 * u64::from(read::<u32>(pid, PidLevel)), PidNumbers)
    }

    #[inline(always)]
    pub unsafe fn thread_pointer(self) -> u64 {
        thread_pointer(self.address)
    }

    /// As they were when it entered the kernel.
    #[inline(always)]
    pub unsafe fn registers(self) -> Context {
        Context(task_pt_regs(self.address))
    }

    #[inline(always)]
    pub unsafe fn system_call(self) -> u32 {
        self.registers().register(machine::CALL_NUMBER)
    }

    /// The `struct sock` behind a descriptor.
    #[inline(always)]
    pub unsafe fn socket(self, descriptor: u32) -> Option<u64> {
        let table: u64 = read(read(self.address, Files), FileTable);
        (descriptor < read(table, FileCount)).then_some(())?;
        let file: u64 = read_at(read::<u64>(table, FileArray) + 8 * u64::from(descriptor));
        let socket: u64 = read(file, FileData);
        (file != 0 && socket != 0 && read::<u64>(socket, SocketFile) == file).then_some(())?;
        Some(read(socket, SocketSock))
    }

    /// For something that its running task does to another.
    #[inline(always)]
    pub unsafe fn report_step(self, action: Action, other: u64) -> Option<()> {
        let event = &mut Event::default();
        self.begin(event, action)?;
        (event.parent, event.task) = (event.task, other);
        emit(event)
    }

    /// With its time and its thread.
    #[inline(always)]
    pub unsafe fn stamp(self, event: &mut Event, action: Action) -> Option<&'static mut Thread> {
        let thread = self.thread()?;
        (event.action, event.time_ns, event.network) = (action, ktime_get_boot_ns() as i64, self.network_inode);
        (event.pid, event.thread, event.round) = (thread.pid, thread.id, thread.round);
        (event.wakeups, event.image) = (thread.wakeups, thread.image);
        if !core::mem::replace(&mut thread.is_announced, true) {
            let task = core::mem::replace(&mut event.task, read(read(self.address, AddressSpace), StackStart));
            ringbuf_output(NEWCOMERS.address(), &raw const *event as u64, size_of::<Event>() as u64, 0);
            event.task = task;
        }
        Some(thread)
    }

    /// Also with its runtime's task.
    #[inline(always)]
    pub unsafe fn begin(self, event: &mut Event, action: Action) -> Option<()> {
        let thread = self.stamp(event, action)?;
        if let Some(layout) = LAYOUTS.get(thread.pid) {
            (layout.muted_image != thread.image || !matches!(action, Action::Read | Action::Write)).then_some(())?;
            go::name_task(self, layout, event);
            python::name_task(self, thread, layout, event);
            node::name_task(thread, event);
            tokio::name_task(thread, layout, event);
            ruby::name_task(self, layout, event);
            erlang::name_task(self, layout, event);
            if layout.has_heap != 0
                && let Some(heap) = heap::heap_of(thread.pid)
            {
                java::name_task(self, heap, event);
            }
        }
        Some(())
    }
}

/// Where glibc describes a task's thread, just beyond its stack.
#[inline(always)]
pub unsafe fn thread_pointer(task: u64) -> u64 {
    read_volatile((task + read_volatile(&SETTINGS.thread_pointer)) as *const u64)
}

#[inline(always)]
unsafe fn listed(network_inode: u32) -> Option<Network> {
    let bucket = NETWORKS.get(Bucket::index_of(network_inode))?;
    for (inode, network) in bucket.inodes.iter().zip(&bucket.networks) {
        (*inode != 0).then_some(())?;
        if *inode == network_inode {
            return Some(*network);
        }
    }
    None
}

#[inline(always)]
pub unsafe fn layout_of(pid: u32) -> Option<&'static mut Layout> {
    LAYOUTS.get(pid)
}

/// A task's id in the agent's pid namespace.
#[inline(always)]
unsafe fn visible_id(task: u64) -> Option<u32> {
    let pid: u64 = read(task, Pid);
    let deepest = u64::from(read::<u32>(pid, PidLevel));
    for level in 0..PID_LEVELS_MAX {
        // The compiler would count down to "not equal", at which a verifier before 6.8 finds no end.
        (level <= read_volatile(&deepest)).then_some(())?;
        let [id, namespace]: [u64; 2] = read(pid + 16 * level, PidNumbers);
        let inode: u32 = read(namespace + offset(PidCommon), NamespaceInode);
        if u64::from(inode) == read_volatile(&SETTINGS.pid_namespace) {
            return Some(id as u32);
        }
    }
    None
}

#[inline(always)]
pub unsafe fn emit(event: &Event) -> Option<()> {
    emit_with(event, 0)
}

/// Bytes give way to events. Whole calls are lost with them, so that is counted.
#[inline(always)]
pub unsafe fn admits_head() -> bool {
    let has_room = waiting_bytes() < u64::from(RING_BYTES / 8 * 7);
    if !has_room && let Some(count) = LOST.get(Lost::Bytes as u32) {
        *count += 1;
    }
    has_room
}

/// What follows a write's head gives way sooner, so that a bulk transfer harms only its own connection.
#[inline(always)]
pub unsafe fn admits_body() -> bool {
    waiting_bytes() < u64::from(RING_BYTES / 4 * 3)
}

#[inline(always)]
unsafe fn waiting_bytes() -> u64 {
    const WAITING_BYTES: u64 = 0;
    ringbuf_query(EVENTS.address(), WAITING_BYTES)
}

/// With this many of the bytes that follow it.
#[inline(always)]
pub unsafe fn emit_with(event: *const Event, bytes: u64) -> Option<()> {
    if ringbuf_output(EVENTS.address(), event as u64, size_of::<Event>() as u64 + bytes, NO_WAKE_UP) != 0 {
        *LOST.get(Lost::Event as u32)? += 1;
    }
    Some(())
}

/// With the first of the `len` bytes that the process has at `address`, and perhaps with padding after those.
/// A uprobe can be preempted, so it copies straight into the ring and uses no buffer of its core.
#[inline(always)]
pub unsafe fn emit_copy(event: &Event, address: u64) -> Option<()> {
    let len = u64::from(event.len).min(if admits_body() { COPIED_BYTES_MAX } else { HEAD_BYTES_MAX });
    // The verifier must know a reservation's size.
    macro_rules! reserve {
        ($($size:expr),*) => {
            match len {
                $(_ if len <= $size => (ringbuf_reserve(EVENTS.address(), size_of::<Event>() as u64 + $size, 0), masked(len - 1, $size - 1) + 1),)*
                _ => return None,
            }
        };
    }
    if !admits_head() {
        return emit(event);
    }
    let (record, bytes) = reserve!(64, 256, 1024, 2048, 4096, 16_384, COPIED_BYTES_MAX);
    if record == 0 {
        return emit(event);
    }
    (record as *mut Event).write(*event);
    if probe_read_user(record + size_of::<Event>() as u64, bytes, address) != 0 {
        ringbuf_discard(record, NO_WAKE_UP);
        return emit(event);
    }
    ringbuf_submit(record, NO_WAKE_UP);
    Some(())
}

program! {
    "tp_btf/sched_process_exit" fn sched_process_exit(task, _) {
        task.thread()?.is_exiting = true;
        Some(())
    }
}
