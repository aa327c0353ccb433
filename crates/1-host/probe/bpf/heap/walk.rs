//! From a root to whoever waits for it, depth first.

use core::ptr::read_volatile;

use super::{LIST_MAX, Search, Slot, repeat, search};
use crate::abi::{VIRTUAL, kind};
use crate::kernel::{masked, probe_read_user, read_user};
use crate::{java, turn};

const STEPS_MAX: u32 = 384;
/// It holds the fields of nearly every class that a walk meets. A read costs as much whether it is of 4 bytes or 64.
const HEAD_BYTES: u64 = 64;
/// It holds the class. The page after an object may not be there yet.
const HEADER_BYTES: u64 = 16;
/// Marks an item that is the address of a reference beyond an object's head, and not an object.
const IS_FIELD: u64 = 1;
const NO_SOCKET: u32 = u32::MAX;

#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Findings {
    /// The first such object.
    pub made_for_call: u64,
    /// The `JavaThread` of the first waiter that serves no requests.
    pub helper: u64,
    /// The address of the last such id.
    pub connection: u64,
    /// Where it has ended: at a thread that serves requests, or at any socket but the call's own.
    pub thread: u32,
    pub descriptor: u32,
}

impl Findings {
    #[inline(always)]
    pub fn has_ended(&self) -> bool {
        self.thread != 0 || self.descriptor != NO_SOCKET
    }
}

#[inline(always)]
pub(super) unsafe fn from(root: u64, slot: Slot) -> Option<&'static Findings> {
    let first = search(slot)?;
    first.begin_list();
    first.push(root);
    first.findings = Findings { made_for_call: 0, helper: 0, connection: 0, thread: 0, descriptor: NO_SOCKET };
    repeat(heap_step, slot, STEPS_MAX);
    Some(&search(slot)?.findings)
}

turn! {
    fn heap_step(search) {
        search.count = search.count.checked_sub(1)?;
        let item = *search.item(search.count);
        let object = if item & IS_FIELD == 0 { item } else { search.heap.reference(item - IS_FIELD, 0) };
        search.heap.holds(object).then(|| visit(search, object));
        (!search.findings.has_ended()).then_some(())
    }
}

/// The start of an object. It is on the probe's stack, and ends with the step.
struct Head<'a> {
    /// With room beyond what is read, since the verifier takes any place for a word's start.
    halves: &'a [u32; HEAD_BYTES as usize / 4 + 2],
    object: u64,
    bytes: u64,
}

impl Head<'_> {
    #[inline(always)]
    unsafe fn word(&self, offset: u64) -> u64 {
        if offset + 8 > self.bytes {
            return read_user(self.object + offset);
        }
        self.near_word(offset)
    }

    /// Lists what a field leads to, unless that is null. With branches here, 6.1's verifier tries every combination.
    #[inline(always)]
    unsafe fn offer(&self, offset: u64, search: &mut Search) {
        let is_below = |one: u64, other: u64| read_volatile(&(one.wrapping_sub(other) >> 63));
        let (is_far, near) = (is_below(self.bytes, offset + 8), search.heap.widen(self.near_word(offset)));
        let is_near = read_volatile(&(1 - is_far));
        *search.item(search.count) = is_near * near + is_far * (self.object + offset + IS_FIELD);
        let count = search.count + is_far + is_near * (1 - is_below(near, search.heap.start));
        search.count = count - is_below(LIST_MAX - 1, count);
    }

    #[inline(always)]
    unsafe fn near_word(&self, offset: u64) -> u64 {
        let first = self.halves.as_ptr().byte_add(masked(offset, HEAD_BYTES - 4) as usize);
        u64::from(first.read_volatile()) | u64::from(first.add(1).read_volatile()) << 32
    }
}

#[inline(always)]
unsafe fn visit(search: &mut Search, object: u64) -> Option<()> {
    search.meets_anew(object).then_some(())?;
    let mut halves = [0; _];
    let mut bytes = HEAD_BYTES;
    if probe_read_user(halves.as_mut_ptr() as u64, HEAD_BYTES, object) != 0 {
        bytes = HEADER_BYTES;
        probe_read_user(halves.as_mut_ptr() as u64, HEADER_BYTES, object);
    }
    let head = Head { halves: &halves, object, bytes };
    let class = search.class_by(head.word(search.heap.class_at))?;
    let (heap, findings) = (&search.heap, &mut search.findings);
    if class.is_made_for_call != 0 && findings.made_for_call == 0 {
        findings.made_for_call = object;
    }
    if class.connection != 0 {
        findings.connection = heap.widen(head.word(class.connection.into()));
    }
    let first = || head.word(class.fields[0].into());
    match class.kind {
        kind::STEP | kind::ARRAY => {
            let is_array = class.kind == kind::ARRAY;
            let count = if is_array { head.word(heap.length_at) as u32 } else { class.count.into() };
            // The first is to be taken first. A verifier before 6.8 finds no end to a count down from `count`.
            for (index, field) in (0..class.fields.len() as u32).zip(&class.fields).rev() {
                if index >= count {
                    continue;
                }
                let item_at = search.heap.items_at + u64::from(index) * search.heap.reference_bytes;
                let offset = if is_array { item_at } else { (*field).into() };
                head.offer(offset, search);
            }
        }
        kind::SOCKET => findings.descriptor = Some(first() as u32).filter(|it| *it != search.descriptor)?,
        kind::THREAD => match java::server(heap, first()) {
            Some(id) => findings.thread = id,
            None if findings.helper == 0 => findings.helper = head.word(class.fields[1].into()),
            None => {}
        },
        kind::VIRTUAL_THREAD => findings.thread = first() as u32 | VIRTUAL,
        _ => {}
    }
    Some(())
}
