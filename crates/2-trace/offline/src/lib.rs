//! From a file of call records to the batches that agents would have shipped.
//!
//! A [`Recording`] reads the file once, checks it, and sorts it by host into a compact temporary file. From there each
//! host's batches are cut in time order, for [`reconstruct`] to link and assemble or for [`replay`] to ship.

mod accuracy;
mod feed;
mod host;
mod ids;
mod jumps;
mod offsets;
mod progress;
mod reconstruct;
mod recording;
mod repeats;
mod replay;
mod spill;

pub use reconstruct::{Options, Summary, reconstruct};
pub use recording::Recording;
pub use replay::replay;
