//! Stored traces: their format, indexes and roll-ups, and the logic of queries. Nothing here reads a clock, a socket
//! or a disk.

mod api;
mod critical_path;

pub use api::*;
pub use critical_path::critical_path_ns;
