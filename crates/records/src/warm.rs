//! Asks for memory ahead of its use.

use branches::prefetch_read_data;

const CACHE_LINE_BYTES: usize = 64;
const NEAREST_CACHE: i32 = 0;

/// Asks for all of a value, and does not wait for it.
#[inline(always)]
pub fn warm<T: ?Sized>(value: &T) {
    warm_from(value, size_of_val(value));
}

/// The same for some bytes from the value's start, which may reach past its end.
#[inline(always)]
pub fn warm_from<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for line in 0..bytes.div_ceil(CACHE_LINE_BYTES) {
        prefetch_read_data::<_, NEAREST_CACHE>(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
    prefetch_read_data::<_, NEAREST_CACHE>(start.wrapping_add(bytes.saturating_sub(1)));
}

/// For the entry of a name or an instance.
#[inline(always)]
pub fn warm_interned(entry: *const u8) {
    prefetch_read_data::<_, NEAREST_CACHE>(entry);
}
