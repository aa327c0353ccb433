//! Java and .NET: who waits for a call, by the objects in the heap.
//!
//! As a call is written, a *root* is taken from the thread's stack, and a *walk* follows futures from there to a thread
//! that waits or to a request's socket. No address outlasts a collection, which may move it. Each step goes by
//! its object's class, which the loader describes once a walk has met it.

mod retries;
mod roots;
mod walk;

use self::retries::Call;
use crate::abi::Field::Backlog;
use crate::abi::{Action, Class, Event, Heap, Question};
use crate::java::{self, Occasion};
use crate::kernel::*;
use crate::sockets::{BESIDE_STREAM, inode, inode_of};
use crate::watch::{Task, emit};
use crate::{machine, map, program, tcp, transfers};

map!(HEAPS: HASH<u32, Heap>, 1024);
map!(
    /// By [`Class::key`].
    CLASSES: LRU_HASH<u64, Class>, 16_384
);
map!(QUESTIONS: RING<(), ()>, 64 << 10);
map!(SEARCHES: PER_CPU_ARRAY<Slot, Search>, 2);

/// A class may be unloaded, and another take its place.
const DESCRIPTION_S: u32 = 60;
/// In the first word of what HotSpot's collectors leave behind of an object.
const MOVED: u64 = 3;
const LIST_MAX: u64 = 512;
const SEEN_MAX: u64 = 512;

/// Each program has a search of its own, and the kernel never runs one twice at once on a core.
type Slot = u32;

/// Defines the body of a loop, which gives `None` to end that. The loader declares it global, so that it is verified
/// once: a verifier such as 6.1's soon loses its way among the branches of many turns.
#[macro_export]
macro_rules! turn {
    ($(#[$doc:meta])* fn $name:ident($search:ident) $body:block) => {
        $(#[$doc])*
        #[unsafe(no_mangle)]
        #[inline(never)]
        unsafe extern "C" fn $name(slot: u64) -> u64 {
            #[inline(always)]
            unsafe fn body($search: &mut Search) -> Option<()> $body
            $crate::heap::search(slot as u32).and_then(|search| body(search)).is_some().into()
        }
    };
}

#[inline(always)]
unsafe fn repeat(turn: unsafe extern "C" fn(u64) -> u64, slot: Slot, times: u32) {
    for _ in 0..times {
        if turn(slot.into()) == 0 {
            break;
        }
    }
}

/// Turns change it, so it is looked up again after them.
#[inline(always)]
unsafe fn search(slot: Slot) -> Option<&'static mut Search> {
    SEARCHES.get(slot)
}

/// It holds addresses, and no object's contents.
#[repr(C)]
struct Search {
    heap: Heap,
    /// The stack has no room for it beside a turn's.
    event: Event,
    stack: roots::Stack,
    findings: walk::Findings,
    /// Of the call's socket.
    descriptor: u32,
    now_s: u32,
    count: u64,
    /// Changes with each list, so that `seen` need not be cleared.
    salt: u64,
    /// The places on the stack that are to be tried, or those of the references that are to be followed.
    list: [u64; LIST_MAX as usize],
    seen: [u64; SEEN_MAX as usize],
}

impl Search {
    #[inline(always)]
    fn new_event(&mut self) -> &mut Event {
        self.event = Event::default();
        &mut self.event
    }

    #[inline(always)]
    fn begin_list(&mut self) {
        self.count = 0;
        self.forget_met();
    }

    #[inline(always)]
    fn forget_met(&mut self) {
        self.salt = self.salt.wrapping_add(SCATTER);
    }

    #[inline(always)]
    unsafe fn item(&mut self, index: u64) -> &mut u64 {
        self.list.get_unchecked_mut(masked(index, LIST_MAX - 1) as usize)
    }

    /// A full list takes no more.
    #[inline(always)]
    unsafe fn push(&mut self, item: u64) {
        *self.item(self.count) = item;
        self.count = least(self.count + 1, LIST_MAX - 1);
    }

    /// True the first time, and mostly false after that.
    #[inline(always)]
    unsafe fn meets_anew(&mut self, object: u64) -> bool {
        let index = masked(object.wrapping_mul(SCATTER) >> (64 - SEEN_MAX.ilog2()), SEEN_MAX - 1);
        core::mem::replace(self.seen.get_unchecked_mut(index as usize), object ^ self.salt) != object ^ self.salt
    }

    /// A stale word may point to the copy that a collection has left behind, whose task seems to run for ever.
    #[inline(always)]
    unsafe fn class_of(&self, object: u64) -> Option<&'static Class> {
        self.heap.holds(object).then_some(())?;
        let [mark, second]: [u64; 2] = read_user(object);
        (self.heap.java.own == 0 || mark & MOVED != MOVED).then_some(())?;
        self.class_by(if self.heap.class_at == 0 { mark } else { second })
    }

    /// By the word of an object's header that names it.
    #[inline(always)]
    unsafe fn class_by(&self, word: u64) -> Option<&'static Class> {
        let key = [self.heap.serial, word >> (self.heap.class_shift & 63) & self.heap.class_mask];
        let class = CLASSES.get_or_insert(Class::key(key), core::mem::zeroed())?;
        if self.now_s.wrapping_sub(class.asked_s) >= DESCRIPTION_S {
            let question = Question { key, asked_s: self.now_s.into() };
            if ringbuf_output(QUESTIONS.address(), &raw const question as u64, size_of::<Question>() as u64, 1) == 0 {
                class.asked_s = self.now_s;
            }
        }
        Some(class)
    }
}

impl Heap {
    #[inline(always)]
    fn holds(&self, object: u64) -> bool {
        object.wrapping_sub(self.start) < self.bytes
    }

    /// Null gives an address before the heap's start.
    #[inline(always)]
    fn widen(&self, word: u64) -> u64 {
        self.reference_base.wrapping_add((word & self.reference_mask) << (self.reference_shift & 7))
    }

    #[inline(always)]
    unsafe fn reference(&self, object: u64, offset: u32) -> u64 {
        self.widen(read_user(object + u64::from(offset)))
    }
}

#[inline(always)]
pub unsafe fn heap_of(pid: u32) -> Option<&'static mut Heap> {
    HEAPS.get(pid)
}

/// An accepted socket has kept its listener's backlog.
#[inline(always)]
unsafe fn is_served<const T: bool>(sock: u64) -> bool {
    get::<T, u32>(sock, Backlog) != 0
}

/// After the event for the write or the read itself.
#[inline(always)]
unsafe fn see_message<const T: bool, const IS_WRITE: bool>(task: Task, sock: u64) -> Option<()> {
    let task = task.with_thread()?;
    let heap = heap_of(task.known_thread()?.pid).filter(|_| tcp::is_tcp::<T>(sock))?;
    let (socket, slot, is_served) = (inode_of::<T>(sock)?, IS_WRITE.into(), is_served::<T>(sock));
    if IS_WRITE || is_served {
        let served = if IS_WRITE { Occasion::Response } else { Occasion::Request };
        java::sample(task, heap, if is_served { served } else { Occasion::Call }, search(slot)?.new_event());
    }
    // A read that faults takes a microsecond.
    let collections = if heap.java.own == 0 { 0 } else { read_user(heap.java.collections) };
    let descriptor = task.registers().register::<u64>(machine::CALL_ARGUMENTS[0]) as u32;
    let now = Call { root: 0, socket, descriptor, collections, process: heap.serial as u32 };
    let call = if IS_WRITE { (!is_served).then_some(now)? } else { retries::take(now)? };
    let first = search(slot)?;
    // An assignment would take it through the stack.
    probe_read_kernel(&raw mut first.heap as u64, size_of::<Heap>() as u64, &raw const *heap as u64);
    // So a class that was never asked for is due also just after a boot.
    (first.descriptor, first.now_s) = (call.descriptor, (ktime_get_boot_ns() / 1_000_000_000) as u32 + DESCRIPTION_S);
    let root = match call.root {
        0 => roots::find(roots::own_stack(task, &heap.java)?, &mut heap.places[0], slot),
        known => Some(known),
    };
    let Some(root) = root else {
        // On .NET, a connection's first request has no task until its first `await` waits.
        return (IS_WRITE && heap.java.own == 0).then(|| retries::add(call))?;
    };
    let mut findings = *walk::from(root, slot)?;
    // A pool's thread that waits for the call, or is about to, does so for the task that it runs.
    if !findings.has_ended()
        && let Some(bottom) = java::helpers_stack(task, &heap.java, findings.helper, findings.made_for_call, root)
        && let Some(outer) = roots::find([0, bottom], &mut heap.places[1], slot)
    {
        let helper = core::mem::replace(&mut findings, *walk::from(outer, slot)?).helper;
        // That was the future for which it waits, and not the task that it runs.
        if helper != 0 && findings.helper == helper && !findings.has_ended() {
            roots::forget(&mut heap.places[1], search(slot)?);
        }
    }
    // A stale word may point to a task that another thread runs by now. This one's own context tells.
    if findings.connection != 0
        && let Some(thread) = roots::find([0, task.thread_pointer()], &mut heap.places[1], slot)
    {
        let own = walk::from(thread, slot)?.connection;
        (own == 0 || own == findings.connection).then_some(())?;
    }
    if findings.has_ended() {
        retries::cancel(call.socket);
    } else if IS_WRITE {
        retries::add(Call { root: if heap.java.own == 0 { 0 } else { root }, ..call });
    }
    let event = search(slot)?.new_event();
    task.stamp(event, Action::Await)?;
    java::name_task(task, heap, event);
    // Another call's socket says nothing of this one.
    let served = task.socket(findings.descriptor).filter(|sock| self::is_served::<UNTYPED>(*sock));
    (event.socket, event.parent) = (call.socket, served.and_then(|sock| inode(sock)).unwrap_or(0).into());
    let clue = event.clue();
    (clue.object, clue.thread, clue.collections) = (findings.made_for_call, findings.thread, collections);
    emit(event)
}

program! {
    "tp_btf/sock_send_length" fn heap_write(task, context) {
        (context.argument(1) as i32 > 0).then_some(())?;
        see_message::<TYPED, true>(task, context.argument(0))
    }
}

program! {
    "tp_btf/sock_recv_length" fn heap_read(task, context) {
        (context.argument(1) as i32 > 0 && context.argument(2) & BESIDE_STREAM == 0).then_some(())?;
        see_message::<TYPED, false>(task, context.argument(0))
    }
}

program! {
    /// In place of those two, on a kernel that lacks their tracepoints.
    "tp_btf/sys_exit" fn heap_exit(task, context) {
        let (task, transfer) = transfers::ended(task, context).filter(|(_, transfer)| transfer.len > 0)?;
        match transfer.is_write {
            true => see_message::<UNTYPED, true>(task, transfer.sock),
            false => see_message::<UNTYPED, false>(task, transfer.sock),
        }
    }
}
