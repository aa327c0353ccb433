//! HotSpot: the mounted virtual thread, and which thread has allocated which stretch of the heap.
//!
//! A thread allocates from a buffer of its own, in order. So a task's address says who made it, and no probe is needed
//! where tasks are submitted.

use core::mem::MaybeUninit;
use core::ptr::read_volatile;

use crate::abi::{Action, Clue, Event, Heap, JavaThreads, Runtime, VIRTUAL};
use crate::heap::heap_of;
use crate::kernel::{get_current_pid_tgid, probe_read_user, read_user};
use crate::watch::{Task, emit};
use crate::{machine, map, program};

map!(BUFFERS: LRU_HASH<u64, Buffer>, 16_384);
map!(
    /// The kernel's id of each thread that has read a request, by its heap's serial number and its id in Java.
    SERVERS: LRU_HASH<[u64; 2], u32>, 16_384
);

/// No two threads' objects begin within one.
const CHUNK_WORDS: u64 = 16;
const CHUNKS_MAX: u64 = 384;

/// A thread's allocation buffer, as it was last seen.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Buffer {
    start: u64,
    top: u64,
    end: u64,
    seen_ns: i64,
    /// How far it has been searched for new threads, and the next id at that time.
    searched: u64,
    next_id: u64,
    collections: u32,
    is_serving: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    Request,
    Response,
    Call,
    /// A virtual thread leaves its carrier.
    Yield,
    /// It gets a new buffer, from and to.
    Refill(u64, u64),
}

pub struct JavaThread {
    pub address: u64,
    /// The `java.lang.Thread` that it runs.
    object: u64,
    pub is_virtual: bool,
}

impl JavaThread {
    #[inline(always)]
    pub unsafe fn current(task: Task, at: &JavaThreads) -> Option<JavaThread> {
        let address: u64 = read_user(task.thread_pointer() + at.own);
        (address != 0).then_some(())?;
        let handle = read_user(address + at.mounted);
        let object = if at.has_handles == 0 { handle } else { read_user(handle) };
        let is_virtual = at.mounted != at.carrier && object != read_user::<u64>(read_user(address + at.carrier));
        Some(JavaThread { address, object, is_virtual })
    }
}

/// It also marks the events of .NET.
#[inline(always)]
pub unsafe fn name_task(task: Task, heap: &Heap, event: &mut Event) -> Option<()> {
    event.runtime = if heap.java.own == 0 { Runtime::DotNet } else { Runtime::Java };
    (heap.java.mounted != heap.java.carrier).then_some(())?;
    let thread = JavaThread::current(task, &heap.java).filter(|thread| thread.is_virtual)?;
    event.task = read_user(thread.object + heap.java.id);
    Some(())
}

#[inline(always)]
pub unsafe fn server(heap: &Heap, id: u64) -> Option<u32> {
    SERVERS.get([heap.serial, id]).copied()
}

/// The bottom of the stack of a `helper` that waits for a call, or else of this thread's, if it is no event loop and has
/// just made that call's object.
#[inline(always)]
pub unsafe fn helpers_stack(task: Task, at: &JavaThreads, helper: u64, made: u64, root: u64) -> Option<u64> {
    if helper != 0 {
        return Some(read_user(read_user::<u64>(helper + at.native[0]) + at.native[1]));
    }
    (made != 0 && made != root && task.known_thread()?.round == 0).then_some(())?;
    let thread = JavaThread::current(task, at).filter(|thread| !thread.is_virtual)?;
    let field = |offset| read_user::<u64>(thread.address + offset);
    (field(at.buffer[0])..field(at.buffer[1])).contains(&made).then(|| task.thread_pointer())
}

/// Reports the virtual threads in a stretch that this one has filled. Their ids hold across collections.
#[inline(always)]
unsafe fn report_children(heap: &Heap, maker: &JavaThread, [start, end]: [u64; 2], ids: [u64; 2], event: &mut Event) {
    let class_in = |word: u64| word >> (heap.class_shift & 63) & heap.class_mask;
    let class = class_in(read_user(maker.object + heap.class_at));
    // It waits for them soon after it has made them.
    for chunk in 0..CHUNKS_MAX {
        let first = end - 8 * CHUNK_WORDS * (chunk + 1);
        if first + 8 * CHUNK_WORDS <= start {
            break;
        }
        let (mut words, mut place) = (MaybeUninit::<[u64; CHUNK_WORDS as usize]>::uninit(), 0);
        // In place, since the stack has no room for a copy.
        probe_read_user(words.as_mut_ptr() as u64, 8 * CHUNK_WORDS, first);
        // A verifier holds at most 8,192 branches on one path, and 6.12's takes a mask of all ones or none for one.
        for (index, word) in words.assume_init_ref().iter().enumerate() {
            let is_it = (class_in(read_volatile(word)) ^ class).wrapping_sub(1) >> 63;
            place += read_volatile(&is_it) * (index as u64 + 1);
        }
        if place == 0 {
            continue;
        }
        let object = first + 8 * (place - 1) - heap.class_at;
        let id: u64 = read_user(object + heap.java.id);
        if (ids[0]..ids[1]).contains(&id) && object >= start {
            event.clue().thread = id as u32 | VIRTUAL;
            emit(event);
        }
    }
}

/// A virtual thread reports what it has allocated since its carrier was last seen. One that serves requests reports
/// what is left of its buffer.
#[inline(always)]
pub unsafe fn sample(task: Task, heap: &Heap, occasion: Occasion, event: &mut Event) -> Option<()> {
    let at = &heap.java;
    (at.own != 0 && (at.follows_allocations != 0 || occasion == Occasion::Request)).then_some(())?;
    let thread = JavaThread::current(task, at)?;
    if occasion == Occasion::Request && !thread.is_virtual {
        let id = task.thread()?.id;
        *SERVERS.get_or_insert([heap.serial, read_user(thread.object + at.id)], id)? = id;
    }
    let is_refill = matches!(occasion, Occasion::Refill(..));
    let is_served = matches!(occasion, Occasion::Request | Occasion::Response);
    (at.follows_allocations != 0 && (thread.is_virtual || is_served || is_refill)).then_some(())?;
    let last = match thread.is_virtual || is_served {
        true => BUFFERS.get_or_insert(get_current_pid_tgid(), Buffer::default())?,
        false => BUFFERS.get(get_current_pid_tgid())?,
    };
    let field = |offset| read_user::<u64>(thread.address + offset);
    let [start, top, end] = match occasion {
        Occasion::Refill(start, end) => [start, start, end],
        _ => [field(at.buffer[0]), field(at.buffer[1]), field(at.buffer[2])],
    };
    let collections = read_user(at.collections);
    task.stamp(event, Action::Allocate)?;
    (event.runtime, event.task) = (Runtime::Java, if thread.is_virtual { read_user(thread.object + at.id) } else { 0 });
    let mut now = Buffer { start, top, end, seen_ns: event.time_ns, collections, ..*last };
    now.is_serving |= u32::from(is_served && !thread.is_virtual);
    let mut stretch = [top, end];
    // What came before a request was not for that.
    let is_known =
        last.collections == collections && occasion != Occasion::Request && (is_refill || last.start == start);
    if thread.is_virtual {
        stretch = if is_known { [last.top, if is_refill { last.end } else { top }] } else { [0; 2] };
    }
    // A thread that has responded may end, and what it has made must not pass for the next one's.
    if at.next_id != 0 && (occasion != Occasion::Call || !is_known) {
        (now.searched, now.next_id) = (top, read_user(at.next_id));
        if (is_refill || occasion == Occasion::Yield)
            && stretch[0] != 0
            && thread.is_virtual
            && now.next_id != last.next_id
        {
            event.action = Action::Start;
            report_children(heap, &thread, [last.searched, stretch[1]], [last.next_id, now.next_id], event);
            event.action = Action::Allocate;
        }
    }
    let age_us = if thread.is_virtual { ((now.seen_ns - last.seen_ns) as u64 / 1000) as u32 } else { 0 };
    *last = now;
    let bytes = stretch[1].wrapping_sub(stretch[0]) as u32;
    (bytes != 0 && (thread.is_virtual || now.is_serving != 0)).then_some(())?;
    *event.clue() = Clue { start: stretch[0], bytes, age_us, collections, ..Clue::default() };
    emit(event)
}

program! {
    /// On `freeze`, and from 24 on also where a thread gives way for a monitor.
    "uprobe" fn java_yield(task, _) {
        let task = task.with_thread()?;
        sample(task, heap_of(task.known_thread()?.pid)?, Occasion::Yield, &mut Event::default())
    }
}

program! {
    /// On `ThreadLocalAllocBuffer::fill(start, top, words)`.
    "uprobe" fn java_refill(task, registers) {
        let task = task.with_thread()?;
        let (start, words): (u64, u64) = (registers.register(machine::ARGUMENTS[1]), registers.register(machine::ARGUMENTS[3]));
        sample(task, heap_of(task.known_thread()?.pid)?, Occasion::Refill(start, start + 8 * words), &mut Event::default())
    }
}
