//! The link stage: infers which request caused each outgoing call of a process.
//!
//! A request is a chain of messages: its arrival, its calls, and its own response. Each message follows an input promptly,
//! be that the arrival or a reply, and the chain must end at the response that was recorded.
//!
//! ```text
//! A arrives  B arrives  call 1  call 2  . . .  2 returns  B responds  . . .  1 returns  A responds
//! ```
//!
//! Either request may have sent call 2. But its return sets off B's response, so it is B's, which leaves call 1 to A. That anchor
//! at both ends tells hundreds of open requests apart. The steps that each method takes (its *plan*), and the gaps before them,
//! are learned from nothing but the records. What probes observed, shared values, threads and sizes are weights beside those.
//!
//! A batch passes through these, in turn:
//!
//! 1. A `host` routes its spans to its processes. Each `instance` keeps them in a `window`, which sees to it that every
//!    span leaves in exactly one fragment.
//! 2. The `flow` decides them. It links each message to its few likely predecessors. Where that leaves doubt, it passes requests
//!    both ways along those links. Its work for a span is bounded, and falls as more is known. Start reading there.
//! 3. Where the flow stays in doubt, a `contest` tries the `search` beside it, and lets that decide while it does better. The search
//!    (`belief`, with its `model`) finds each request's whole paths. It is dearer, and wins where dozens of calls start within one gap.
//!    Both engines date the inputs of a saturated process by its `backlog`, and find background work by its `timers`.
//! 4. Each link gets a calibrated `rating`.
//! 5. Passes over the fragments, which `instance` lists in order, do what the engines cannot. They find the calls that came after
//!    their request had left, as `late_calls` does, and doubt or hold the requests that may lack a call, as `claims` does.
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
