//! Most letters lead to memory that was last touched seconds ago. Reading it for many letters in one tight loop lets
//! the processor wait for all of it at once, where handling them in turn would wait for each.

use std::hint::black_box;

use reqpath_records::Span;

/// How many letters are warmed, and then handled, at a time.
pub(crate) const CHUNK: usize = 32;

/// `read` returns anything that depends on the memory that it reads.
pub(crate) fn warm<T>(items: impl IntoIterator<Item = T>, read: impl Fn(T) -> Option<u64>) {
    black_box(items.into_iter().filter_map(read).fold(0, u64::wrapping_add));
}

/// Reads fields from all over a span.
pub(crate) fn touch(span: &Span) -> u64 {
    span.start_ns as u64 ^ u64::from(span.end_ns.is_some()) ^ u64::from(span.seq) ^ u64::from(span.opaque)
}
