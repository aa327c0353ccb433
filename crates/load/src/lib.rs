//! Puts a real cluster under simulated load, and checks and times its answers.
//!
//! [`Feed`] runs a mesh in real time, with one shipper for each host. [`Bench`] adds queries and measurements, and
//! afterwards runs the same seed again to get the truth, so that no truth is held while the load is on.

mod bench;
mod clock;
mod feed;
mod meters;
mod outcome;
mod queries;
mod sample;
mod survey;
mod timeliness;
mod verdict;
mod watch;

pub use bench::Bench;
pub use clock::TrueClock;
pub use feed::{Fed, Feed};
pub use outcome::Outcome;
