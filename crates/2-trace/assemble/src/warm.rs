//! Most letters lead to memory that was last touched seconds ago. Asking for it for many letters before handling any
//! lets the processor wait for all of it at once, where handling them in turn would wait for each.

pub(crate) use reqpath_records::warm::{warm, warm_from, warm_interned};

/// How many fragments or alarms are warmed, and then handled, at a time.
pub(crate) const CHUNK: usize = 32;
const ROOM_BYTES: usize = 192;

/// How many pointers lie between an item and the memory that is asked for. Those nearer must have been warmed before.
pub(crate) type Depth = i32;

/// Warms all the items at each depth in turn. The depth is a constant in each loop, so only its own work is left there.
macro_rules! warm_in_depth {
    ([$($each:literal),+], $items:expr, |$item:pat_param, $depth:ident| $warm:expr) => {$(
        for $item in $items {
            let $depth = $each;
            $warm;
        }
    )+};
}
pub(crate) use warm_in_depth;

/// A fresh list points nowhere, and asking for that takes a walk through the page tables.
#[inline(always)]
pub(crate) fn warm_first<T>(list: &[T], count: usize) {
    if !list.is_empty() {
        warm(&list[..list.len().min(count)]);
    }
}

/// Asks for the room that a buffer will grow into next, since a write to cold memory holds up the reads behind it.
#[inline(always)]
pub(crate) fn warm_room(buffer: &[u8]) {
    warm_from(&buffer[buffer.len()..], ROOM_BYTES);
}
