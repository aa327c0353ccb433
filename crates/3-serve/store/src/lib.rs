//! Stored traces: their format, indexes and roll-ups, and the logic of queries. Nothing here reads a clock, a socket
//! or a disk.

mod api;
mod critical_path;
pub mod figures;
mod format;
mod memory;
mod merge;
mod pieces;
mod plan;
mod query;
mod repeat;
mod rollup;
mod scan;
#[cfg(test)]
mod tests;

pub use api::*;
pub use critical_path::critical_path_ns;
pub use format::Corrupt;
pub use format::draft::encode;
pub use memory::{MemoryBackend, MemoryTraces};
pub use merge::{Merger, Spared, outlasts};
pub use pieces::Pieces;
pub use plan::{Action, Job, Limits, plan};
pub use query::{
    Backend, BlockStamp, Effort, Engine, Located, OUT_OF_TIME, Outcome, ReadError, Reader, RunStamp, Source, Summed,
    Task, Warmed, bytes_to_reserve, digest_number, memory_bytes, round_grain_ns, settled_blocks,
};
pub use repeat::Pattern;
pub use reqpath_segments::{
    Bounds, Coverage, Cut, Effects, EncodedSegment, ExportCursor, RetentionClock, Run, Segment, SegmentCommand,
    SegmentSummary, SegmentTable, SegmentTotals, SlowTraces,
};
pub use rollup::{Spread, Spreads};
pub use scan::{Codec, for_each_trace};
