//! The link stage: infers which request caused each outgoing call of a process.
//!
//! A request is a path: its arrival, its calls, and its own response. Each process has a `model` of the paths that its
//! methods take and of the gaps along them, learned from nothing but the records. Requests bid for the calls on their
//! likely paths (`bidding`), and each call goes to the one that believes in it most.
//!
//! A `host` routes its batches to its processes. Each `instance` keeps its spans in a `window`, which sees to it that
//! every one leaves in exactly one fragment, and its `tiers` give them to one of two matchers:
//!
//! - `belief` is the full one. It learns a process from a cold start, reads exact evidence, and finds queues, pools,
//!   timers and changed plans.
//! - `routine` is the cheap one, for a process that has settled. It only follows what is known, and hands the process
//!   back when that stops fitting.
//!
//! What either gives is then mended for `late_calls` and `abandoned` requests, whose calls come after they have left.
//!
//! It reads no clock, socket or disk, and the same batches at the same effort always give the same fragments.

mod abandoned;
mod aftermath;
mod belief;
mod bidding;
mod blind;
mod containment;
mod greedy;
mod horizon;
mod host;
mod instance;
mod late_calls;
mod library;
mod model;
mod orphans;
mod report;
mod robbed;
mod routine;
mod saved;
#[cfg(test)]
mod testing;
mod tiers;
mod unwanted;
mod window;

#[cfg(feature = "signs")]
pub use belief::trail::{SIGN_NAMES, take_signs};
pub use containment::is_panic_contained;
pub use host::{HostLinker, STEP_NS};
pub use instance::FLAGGED_BELOW;
pub use library::Library;
pub use report::{GapQuantiles, InstanceReport, PlanReport, StepReport};
pub use robbed::Robbed;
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
