//! From a root to whoever waits for it, depth first.

use super::{Search, Slot, repeat, search};
use crate::abi::{VIRTUAL, kind};
use crate::kernel::read_user;
use crate::{java, turn};

/// Counting null references.
const STEPS_MAX: u32 = 512;
const ITEMS_MAX: u64 = 8;
const NO_SOCKET: u32 = u32::MAX;

#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Findings {
    next: u64,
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
    first.findings =
        Findings { next: root, made_for_call: 0, helper: 0, connection: 0, thread: 0, descriptor: NO_SOCKET };
    repeat(heap_step, slot, STEPS_MAX);
    Some(&search(slot)?.findings)
}

turn! {
    fn heap_step(search) {
        visit(search, search.findings.next);
        (!search.findings.has_ended() && search.count > 0).then_some(())?;
        search.count -= 1;
        let field = *search.item(search.count);
        search.findings.next = search.heap.reference(field, 0);
        Some(())
    }
}

#[inline(always)]
unsafe fn visit(search: &mut Search, object: u64) -> Option<()> {
    search.meets_anew(object).then_some(())?;
    let class = search.class_of(object)?;
    let (first, findings) = (object + u64::from(class.fields[0]), &mut search.findings);
    if class.is_made_for_call != 0 && findings.made_for_call == 0 {
        findings.made_for_call = object;
    }
    if class.connection != 0 {
        findings.connection = search.heap.reference(object, class.connection);
    }
    match class.kind {
        kind::STEP => {
            for (index, field) in (0..class.fields.len() as u32).zip(&class.fields).rev() {
                if index < class.count.into() {
                    search.push(object + u64::from(*field));
                }
            }
        }
        kind::ARRAY => {
            let (items, length) = (object + search.heap.items_at, read_user::<u32>(object + search.heap.length_at));
            for index in (0..ITEMS_MAX).rev() {
                if index < length.into() {
                    search.push(items + index * search.heap.reference_bytes);
                }
            }
        }
        kind::SOCKET => findings.descriptor = Some(read_user(first)).filter(|it| *it != search.descriptor)?,
        kind::THREAD => match java::server(&search.heap, read_user(first)) {
            Some(id) => findings.thread = id,
            None if findings.helper == 0 => findings.helper = read_user(object + u64::from(class.fields[1])),
            None => {}
        },
        kind::VIRTUAL_THREAD => findings.thread = read_user::<u32>(first) | VIRTUAL,
        _ => {}
    }
    Some(())
}
