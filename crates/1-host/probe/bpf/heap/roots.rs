//! Finds the root of a walk on the thread's stack.
//!
//! A stack also holds stale words, so a channel counts only if it owns this very socket, and a task only while it runs.
//! Compiled frames have fixed sizes, so a root is nearly always where one has been before, and a scan is the exception.

use super::{LIST_MAX, Search, Slot, repeat, search};
use crate::abi::{Class, JavaThreads, Places, kind, root};
use crate::java::JavaThread;
use crate::kernel::{masked, read_user};
use crate::watch::Task;
use crate::{machine, turn};

/// A place is a distance from the stack's top, in steps of four bytes, with these bits.
const FROM_BOTTOM: u64 = 1 << 16;
/// It holds a reference as the heap does, and not an address.
const IS_NARROW: u64 = 1 << 17;

const CHUNK_WORDS: u64 = 8;
const CHUNK_BYTES: u64 = 8 * CHUNK_WORDS;
/// On Java an event loop's channel is near the top, and a pool's task near the bottom. On .NET a task is near the top,
/// and the thread's own object near the bottom. The JVM's own frames and a pool's take about 4 KiB.
const JAVA_CHUNKS: u32 = 96;
const DOTNET_CHUNKS: u32 = 256;
/// From a channel to its socket.
const HOPS_MAX: u32 = 4;
/// After so many scans in vain, as where each thread makes its own calls, only one in `SCAN_PERIOD` is made.
const MISSES_MAX: u32 = 256;
const SCAN_PERIOD: u32 = 64;

#[repr(C)]
pub(super) struct Stack {
    top: u64,
    bottom: u64,
    /// The place that is next to be scanned.
    scanned: u64,
    /// How many of the listed places have been tried.
    tried: u64,
    root: u64,
    /// The one that was tried last.
    place: u64,
}

/// The top and the bottom of the current thread's stack. Zero is an end that is not searched.
#[inline(always)]
pub(super) unsafe fn own_stack(task: Task, java: &JavaThreads) -> Option<[u64; 2]> {
    if java.own == 0 {
        return Some([task.registers().register::<u64>(machine::STACK_POINTER) & !7, 0]);
    }
    let thread = JavaThread::current(task, java)?;
    // A virtual thread is its own task.
    Some([read_user(thread.address + java.stack_pointer), if thread.is_virtual { 0 } else { task.thread_pointer() }])
}

#[inline(always)]
pub(super) unsafe fn find([top, bottom]: [u64; 2], places: &mut Places, slot: Slot) -> Option<u64> {
    let first = search(slot)?;
    let chunks = if first.heap.java.own == 0 { DOTNET_CHUNKS } else { JAVA_CHUNKS };
    (first.stack.top, first.stack.bottom) = (top, bottom);
    first.list.iter_mut().zip(&places.known).for_each(|(item, place)| *item = (*place).into());
    first.count = places.next.into();
    if let Some(search) = pick(slot, places.known.len() as u32) {
        return Some(search.stack.root);
    }
    places.misses = places.misses.wrapping_add(1);
    (places.misses < MISSES_MAX || places.misses % SCAN_PERIOD == 0).then_some(())?;
    search(slot)?.begin_list();
    search(slot)?.stack.scanned = 0;
    repeat(heap_scan, slot, chunks);
    // In a shallow stack the two scans meet, and a task is a root only by its place from the bottom.
    search(slot)?.forget_met();
    search(slot)?.stack.scanned = FROM_BOTTOM;
    repeat(heap_scan, slot, chunks);
    let search = pick(slot, LIST_MAX as u32)?;
    let index = masked(places.next.into(), places.known.len() as u64 - 1);
    *places.known.get_unchecked_mut(index as usize) = search.stack.place as u32;
    (places.next, places.misses) = (places.next.wrapping_add(1), 0);
    Some(search.stack.root)
}

/// For a last root whose place hides the right one. There may be none, so scans become rare until one has succeeded.
#[inline(always)]
pub(super) unsafe fn forget(places: &mut Places, search: &Search) {
    for known in &mut places.known {
        // With no branch, or a verifier would try every combination.
        let differs = u64::from(*known ^ search.stack.place as u32).wrapping_neg() >> 63;
        *known *= core::ptr::read_volatile(&differs) as u32;
    }
    places.misses = MISSES_MAX;
}

/// Tries the listed places in turn, until one holds a root.
#[inline(always)]
unsafe fn pick(slot: Slot, places_max: u32) -> Option<&'static mut Search> {
    let stack = &mut search(slot)?.stack;
    (stack.tried, stack.root) = (0, 0);
    repeat(heap_try_place, slot, places_max);
    search(slot).filter(|search| search.stack.root != 0)
}

impl Stack {
    #[inline(always)]
    fn has_end(&self, place: u64) -> bool {
        (if place & FROM_BOTTOM == 0 { self.top } else { self.bottom }) != 0
    }

    /// Of so many bytes at a place.
    #[inline(always)]
    fn address(&self, place: u64, bytes: u64) -> u64 {
        let distance = 4 * (place & 0xfffe);
        (if place & FROM_BOTTOM == 0 { self.top + distance } else { self.bottom - distance - bytes }) + 4 * (place & 1)
    }
}

turn! {
    /// Lists those of the next places that point into the heap, each object once.
    fn heap_scan(search) {
        let first = search.stack.scanned;
        search.stack.has_end(first).then_some(())?;
        let words: [u64; CHUNK_WORDS as usize] = read_user(search.stack.address(first, CHUNK_BYTES));
        search.stack.scanned += CHUNK_BYTES / 4;
        let reversal = if first & FROM_BOTTOM == 0 { 0 } else { CHUNK_WORDS - 1 };
        for index in 0..CHUNK_WORDS {
            let word = *words.get_unchecked(masked(index ^ reversal, CHUNK_WORDS - 1) as usize);
            let place = first + 2 * index;
            offer(search, place, word);
            if search.heap.reference_bytes == 4 {
                offer(search, place | IS_NARROW, search.heap.widen(word));
                offer(search, place | IS_NARROW | 1, search.heap.widen(word >> 32));
            }
        }
        Some(())
    }
}

#[inline(always)]
unsafe fn offer(search: &mut Search, place: u64, object: u64) {
    if search.heap.holds(object) && search.meets_anew(object) {
        search.push(place);
    }
}

turn! {
    fn heap_try_place(search) {
        (search.stack.tried < search.count).then_some(())?;
        let place = *search.item(search.stack.tried);
        (search.stack.tried, search.stack.place) = (search.stack.tried + 1, place);
        if !search.stack.has_end(place) {
            return Some(());
        }
        let word: u64 = read_user(search.stack.address(place, 8));
        let object = if place & IS_NARROW == 0 { word } else { search.heap.widen(word) };
        let Some(class) = search.class_of(object) else { return Some(()) };
        let is_root = match class.root {
            root::CHANNEL => place & FROM_BOTTOM == 0 && owns_socket(search, object, class).is_some(),
            root::THREAD => place & FROM_BOTTOM != 0,
            root::TASK => (place & FROM_BOTTOM != 0) == (search.heap.java.own != 0) && is_running(search, object, class),
            _ => false,
        };
        search.stack.root = if is_root { object } else { 0 };
        (!is_root).then_some(())
    }
}

#[inline(always)]
unsafe fn is_running(search: &Search, task: u64, class: &Class) -> bool {
    class.guards.iter().all(|guard| read_user::<u32>(task + u64::from(guard.at)) & guard.mask == guard.value)
        && (class.needs_waiter == 0 || search.heap.reference(task, class.fields[0]) != search.heap.widen(0))
}

#[inline(always)]
unsafe fn owns_socket(search: &Search, mut object: u64, mut class: &Class) -> Option<()> {
    for _ in 0..HOPS_MAX {
        object = search.heap.reference(object, class.own);
        class = search.class_of(object)?;
        if class.own == 0 {
            break;
        }
    }
    let is_it =
        class.kind == kind::SOCKET && read_user::<u32>(object + u64::from(class.fields[0])) == search.descriptor;
    is_it.then_some(())
}
