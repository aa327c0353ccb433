//! Most messages lead to memory that was last touched seconds ago. Asking for it for many messages before handling any
//! lets the processor wait for all of it at once, where handling them in turn would wait for each.

use branches::prefetch_read_data;

/// How many fragments or alarms are warmed, and then handled, at a time.
pub(crate) const CHUNK: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
const ROOM_BYTES: usize = 192;
const NEAREST_CACHE: i32 = 0;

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

/// For the entry of a name or an instance.
#[inline(always)]
pub(crate) fn warm_interned(entry: *const u8) {
    prefetch_read_data::<_, NEAREST_CACHE>(entry);
}

/// A fresh list points nowhere, and asking for that takes a walk through the page tables.
#[inline(always)]
pub(crate) fn warm_first<T>(list: &[T], count: usize) {
    if !list.is_empty() {
        warm(&list[..list.len().min(count)]);
    }
}

/// Asks for all of a value, and does not wait for it.
#[inline(always)]
pub(crate) fn warm<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    if bytes <= align_of_val(value) || align_of_val(value) >= CACHE_LINE_BYTES {
        for line in 0..bytes.div_ceil(CACHE_LINE_BYTES) {
            prefetch_read_data::<_, NEAREST_CACHE>(start.wrapping_add(line * CACHE_LINE_BYTES));
        }
    } else {
        warm_from(value, bytes);
    }
}

/// The same for some bytes from the value's start, which may reach past its end.
#[inline(always)]
pub(crate) fn warm_from<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for line in 0..bytes.div_ceil(CACHE_LINE_BYTES) {
        prefetch_read_data::<_, NEAREST_CACHE>(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
    prefetch_read_data::<_, NEAREST_CACHE>(start.wrapping_add(bytes.saturating_sub(1)));
}

/// For a buffer that is gone through in small steps, of which this is the next.
#[inline(always)]
pub(crate) fn warm_ahead(next: *const u8) {
    prefetch_read_data::<_, NEAREST_CACHE>(next.wrapping_add(ROOM_BYTES));
}

/// Asks for the room that a buffer will grow into next, since a write to cold memory holds up the reads behind it.
#[inline(always)]
pub(crate) fn warm_room(buffer: &[u8]) {
    warm_from(&buffer[buffer.len()..], ROOM_BYTES);
}
