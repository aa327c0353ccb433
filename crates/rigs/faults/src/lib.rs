//! Puts a cluster through faults, and judges it by what its clients saw.
//!
//! Agents and [`Reader`]s write to a [`History`], which never looks inside a node. [`judge`] then holds that history
//! against the five promises.

mod history;
mod judge;
mod reader;
pub mod real;
#[cfg(feature = "simulation")]
pub mod simulated;

pub use history::History;
pub use judge::{Breach, Breaches, Kept, Promise, Verdict, judge, judge_exactly};
pub use reader::{Hit, Hits, Reader, audit, watch};
