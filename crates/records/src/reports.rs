//! What the matchers and the assembler report of instances and clocks.

use serde::{Deserialize, Serialize};

use crate::{Instance, Name, Stuck};

/// Shares and averages describe the last few thousand calls; counts run from the linker's start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InstanceReport {
    pub instance: Instance,
    /// The share of inferred links expected to be right; `None` before the first.
    /// Calls whose request was not found count as wrong.
    pub expected_accuracy: Option<f32>,
    /// It may be below the promised 90%: the expected accuracy has been under 93%, and not at 96% since.
    pub below_floor: bool,
    /// Requests open at once.
    pub concurrency: f32,
    pub stuck: Vec<Stuck>,
    /// The search has lately been narrowed to keep up, at some cost in accuracy.
    pub cut_short: bool,
    pub linked_calls: u64,
    pub lone_calls: u64,
    /// How often its matcher has panicked, and been replaced.
    pub matcher_failures: u64,
    /// What its agent last said that its spans rest on, as [`Process::evidence`](crate::Process::evidence).
    #[serde(default)]
    pub evidence: Vec<(Name, Name)>,
    /// Empty unless plans were asked for.
    pub plans: Vec<PlanReport>,
}

/// What requests for one method were seen to do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanReport {
    pub method: Name,
    pub steps: Vec<StepReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepReport {
    /// The call made before this step; `None` at the request's start.
    pub after: Option<Name>,
    /// What sets the step off, in words, such as `all calls returned`.
    pub trigger: String,
    /// The call made; `None` for the request's own response.
    pub call: Option<Name>,
    /// How often a request takes this step, on average.
    pub per_request: f32,
    pub gap: GapQuantiles,
}

/// The time from a step's trigger to its message.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GapQuantiles {
    pub p10_ns: i64,
    pub p50_ns: i64,
    pub p90_ns: i64,
    pub p99_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReport {
    pub host: Name,
    /// Host time minus cluster time.
    pub offset_ns: i64,
    pub uncertainty_ns: i64,
    pub drift_ppm: f64,
    /// More than a second off.
    pub far_off: bool,
    /// When the clock last jumped, in cluster time.
    pub stepped_ns: Option<i64>,
}
