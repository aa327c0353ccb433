//! The link stage: infers which request caused each outgoing call of a process.
//!
//! It reads no clock, socket or disk, and the same batches always give the same fragments.

mod belief;
mod containment;
mod greedy;
mod host;
mod instance;
mod library;
mod model;
mod report;
mod saved;
#[cfg(test)]
mod testing;
mod window;

pub use containment::is_panic_contained;
pub use host::{HostLinker, STEP_NS};
pub use instance::ACCURACY_FLOOR;
pub use library::Library;
pub use report::{GapQuantiles, InstanceReport, PlanReport, StepReport};
pub use saved::RestoreError;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    pub matcher: Matcher,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Matcher {
    /// Learns each process's call plans and delays, and lets requests compete for calls.
    #[default]
    Belief,
    /// The baseline: each call goes to the request with the latest event.
    Greedy,
}
