//! The catalog's table of segments: which there are, what each covers, and cursors into their order.
//!
//! What is inside a segment is the store's business. Only the bit packing is shared, since the table's entries use it too,
//! and the table of spans from which a segment is written.

mod ages;
pub mod bits;
mod codec;
mod corrupt;
mod cursor;
mod history;
mod listed;
pub mod packing;
mod retention_clock;
mod runs;
mod slow_traces;
mod span_table;
mod summary;
mod table;

pub use ages::{Due, RETENTION_PARTS};
pub use codec::{EncodedSegment, SegmentCodec};
pub use corrupt::Corrupt;
pub use cursor::ExportCursor;
pub use history::Past;
pub use retention_clock::RetentionClock;
pub use runs::{RUN_SEQUENCES, Run, SMALL_COMMITS_MERGED_MIN};
pub use slow_traces::SlowTraces;
pub use span_table::{Source, SpanClass, SpanRow, SpanTable, run};
pub use summary::{Bounds, Coverage, SegmentSummary};
pub use table::{Cut, Effects, SEGMENT_BYTES, Segment, SegmentCommand, SegmentTable, SegmentTotals};
