//! An outcome reserves the memory of its traces and tallies. Once it is refused, it reads no further.

use reqpath_platform::{Reservation, Shortage};
use reqpath_records::{PlacedSpan, Trace};

use super::reader::ReadError;
use super::task::Work;
use super::{Outcome, Task};
use crate::Segment;
use crate::format::rows::Row;

/// With its runners-up and ids, and with its share of a message to another node.
const SPAN_BYTES: usize = size_of::<PlacedSpan>() + 96;
/// How much larger an outcome is in memory than in a message, roughly.
const DECODED_BYTES_PER_BYTE: usize = 8;
/// One this large may alone take a request past its share of a small node.
const LARGE_TRACE_SPANS: usize = 2_000;

/// Of traces with so many spans each, which are to be reserved here. A trace is never cut, so a large one may pass the
/// request's share.
pub fn bytes_to_reserve(memory: &Reservation, spans: impl Iterator<Item = usize>) -> usize {
    let large = |&spans: &usize| {
        if spans >= LARGE_TRACE_SPANS {
            memory.mark_indivisible();
        }
    };
    spans.inspect(large).map(memory_bytes).sum()
}

/// Of one decoded trace with so many spans.
pub fn memory_bytes(spans: usize) -> usize {
    size_of::<(u64, Trace)>() + spans * SPAN_BYTES
}

impl Outcome {
    pub fn within(memory: Reservation) -> Self {
        Outcome { memory, ..Outcome::default() }
    }

    fn memory_bytes(&self) -> usize {
        let traces = self.traces.iter().map(|(_, trace)| memory_bytes(trace.spans.len()));
        traces.sum::<usize>() + self.tallies.memory_bytes()
    }

    pub(super) fn release_spare_memory(&mut self) {
        if self.memory.bytes() > 0 {
            self.memory.shrink_to(self.memory_bytes());
        }
    }

    /// Before their traces are decoded.
    pub(super) fn reserve_for(&mut self, rows: &[Row]) -> Result<(), ReadError> {
        let more_bytes = bytes_to_reserve(&self.memory, rows.iter().map(|row| row.summary.spans as usize));
        let reserved = self.memory.try_resize(self.memory_bytes() + more_bytes);
        reserved.map_err(|shortage| ReadError::Unreachable(self.shortage.insert(shortage).to_string()))
    }

    /// Keeps the reservation a little ahead of the tallies, or drops them.
    pub(super) fn reserve_for_tallies(&mut self) {
        let bytes = self.tallies.memory_bytes();
        if bytes > self.memory.bytes()
            && let Err(shortage) = self.memory.try_resize(bytes + bytes / 16)
        {
            self.tallies.overflow();
            self.memory.shrink_to(0);
            self.shortage = Some(shortage);
        }
    }
}

impl Task {
    /// Another node's outcome for these segments, from a message of this length. Without room for it, they are unread.
    pub fn receive<E>(
        &self,
        segments: &[Segment],
        message_bytes: usize,
        mut memory: Reservation,
        decode: impl FnOnce() -> Result<Outcome, E>,
    ) -> Result<Outcome, E> {
        use Work::*;
        let reserves = matches!(self.0, LookUp(_) | Effects { .. } | Export { .. } | Keyed(_) | Measure(_));
        if let Err(shortage) = memory.try_resize(if reserves { message_bytes * DECODED_BYTES_PER_BYTE } else { 0 }) {
            return Ok(self.refused(segments, shortage));
        }
        let outcome = decode()?;
        let traces_bytes = bytes_to_reserve(&memory, outcome.traces.iter().map(|(_, trace)| trace.spans.len()));
        Ok(match memory.try_resize(traces_bytes + outcome.tallies.memory_bytes()) {
            Ok(()) => Outcome { memory, ..outcome },
            Err(shortage) => self.refused(segments, shortage),
        })
    }

    fn refused(&self, segments: &[Segment], shortage: Shortage) -> Outcome {
        let mut outcome = Outcome { shortage: Some(shortage), ..Outcome::default() };
        segments.iter().for_each(|segment| outcome.add_unread(segment, shortage));
        if let Work::Measure(_) = self.0 {
            outcome.tallies.overflow();
        }
        outcome
    }
}
