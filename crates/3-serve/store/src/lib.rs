//! Stored traces: their format, indexes and roll-ups, and the logic of queries. Nothing here reads a clock, a socket
//! or a disk.

mod api;
mod critical_path;
pub mod figures;
mod format;
mod history;
mod memory;
mod merge;
mod pieces;
mod plan;
mod query;
mod retention_clock;
mod rollup;
mod runs;
mod scan;
mod summary;
mod table;
#[cfg(test)]
mod tests;

pub use api::*;
pub use critical_path::critical_path_ns;
pub use format::Corrupt;
pub use format::draft::{EncodedSegment, encode};
pub use memory::{MemoryBackend, MemoryTraces};
pub use merge::{Merger, outlasts};
pub use pieces::Pieces;
pub use plan::{Action, Job, Limits, plan};
pub use query::{Backend, Effort, Engine, Outcome, ReadError, Reader, Source, Task, Warmed, digest_number};
pub use retention_clock::RetentionClock;
pub use runs::Run;
pub use scan::for_each_trace;
pub use summary::{Bounds, Coverage, SegmentSummary};
pub use table::{Cut, Effects, Segment, SegmentCommand, SegmentTable, SegmentTotals};
