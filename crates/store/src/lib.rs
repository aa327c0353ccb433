//! Stored traces: their format, indexes and roll-ups, and the logic of queries. Nothing here reads a clock, a socket
//! or a disk.

mod api;
mod critical_path;
mod summary;
mod table;

pub use api::*;
pub use critical_path::critical_path_ns;
pub use summary::{Bounds, Coverage, SegmentSummary};
pub use table::{Effects, Segment, SegmentCommand, SegmentTable, SegmentTotals};
