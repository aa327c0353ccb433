//! The link stage: infers which request caused each outgoing call of a process.
//!
//! A request is a chain of messages: its arrival, its calls, and its own response. Each message follows the one before it
//! promptly, and the chain must end at the response that was recorded. That anchor at both ends tells hundreds of open
//! requests apart. The steps that each method takes, and the gaps before them, are learned from nothing but the records.
//! What probes observed, and the values that messages share, are weights beside those.
//!
//! A batch passes through these, in turn:
//!
//! 1. A `host` routes its spans to its processes. Each `instance` keeps them in a `window`, which sees to it that every
//!    span leaves in exactly one fragment.
//! 2. The `flow` decides them. It links each message to its few likely predecessors, and passes requests both ways along
//!    those links. Its work for a span is bounded, and falls as more is known. Start reading there.
//! 3. Where the flow is in doubt, a `contest` tries the `search` beside it, and lets that decide while it does better. The search
//!    (`belief`, with its `model`) finds each request's whole paths. It is dearer, and wins where dozens of calls start within one gap.
//! 4. Each link gets a calibrated `rating`. Calls that came after their request had left are then found (`late_calls`, `queues`),
//!    and requests that may lack a call are doubted (`holders`, `abandoned`, `blind`, `lost_calls`, `optional_calls`, `orphans`).
//!    One that has `claims` on undecided calls first waits for them.
//!
//! What has been `learned` is `saved` with checkpoints, and lent to a service's other instances by the `library`.
//!
//! It reads no clock, socket or disk, and the same batches at the same effort always give the same fragments.

mod abandoned;
mod aftermath;
mod backlog;
mod belief;
mod bidding;
mod blind;
mod bracket;
mod claims;
mod clock;
mod containment;
mod contest;
mod engine;
mod flow;
mod greedy;
mod health;
mod holders;
mod horizon;
mod host;
mod instance;
mod late_calls;
mod learned;
mod library;
mod lost_calls;
mod model;
mod optional_calls;
mod orphans;
mod queues;
mod rating;
mod report;
mod robbed;
mod saved;
mod search;
mod share;
#[cfg(test)]
mod testing;
mod ties;
mod timers;
mod unwanted;
mod window;

pub use containment::is_panic_contained;
pub use host::{HostLinker, STEP_NS};
pub use instance::FLAGGED_BELOW;
pub use late_calls::LateClass;
pub use library::Library;
#[cfg(feature = "signs")]
pub use rating::trail::{sign_names, take_signs};
pub use report::{GapQuantiles, InstanceReport, PlanReport, StepReport};
pub use robbed::Robbed;
pub use saved::RestoreError;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    pub matcher: Matcher,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Matcher {
    /// Learns each process's call plans and delays, and lets requests compete for calls, in the engine that suits it.
    #[default]
    Belief,
    /// Only the engine that links each message to the one before it.
    Flow,
    /// Only the engine that searches for each request's path.
    Search,
    /// The baseline: each call goes to the request with the latest event.
    Greedy,
}
