//! What a matcher can say about itself without the truth.

use reqpath_records::{Instance, Name, Stuck};
use serde::{Deserialize, Serialize};

use crate::model::plans::Trigger;
use crate::model::state::{Row, State};
use crate::model::{Class, Model};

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
    /// What its agent last said that its spans rest on, as [`Process::evidence`](reqpath_records::Process::evidence).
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

/// Rarer steps are left out of a report.
pub(crate) const REPORTED_PER_REQUEST_MIN: f32 = 0.005;

pub(crate) fn describe_plans(model: &Model) -> Vec<PlanReport> {
    let describe = |(place, &(method, _)): (usize, &(Name, _))| {
        let states = || model.plans.states.iter().filter(move |state| usize::from(state.key.method.0) == place);
        let first_steps = states().filter(|state| state.key.after == Class::START).flat_map(|state| &state.rows);
        let requests: f32 = first_steps.map(|row| row.count).sum();
        let steps =
            states().flat_map(|state| state.rows.iter().map(move |row| describe_step(model, state, row, requests)));
        let steps = steps.filter(|step| (REPORTED_PER_REQUEST_MIN..f32::INFINITY).contains(&step.per_request));
        PlanReport { method, steps: steps.collect() }
    };
    model.methods.entries.iter().enumerate().map(describe).filter(|plan| !plan.steps.is_empty()).collect()
}

fn describe_step(model: &Model, state: &State, row: &Row, requests: f32) -> StepReport {
    let name = |class: Class| model.callees.entries.get(usize::from(class.0)).map(|(name, _)| *name);
    let trigger = match row.step.trigger {
        Trigger::Join if state.key.after == Class::START => "request arrived".into(),
        Trigger::Join => "all calls returned".into(),
        Trigger::Sibling => "previous call sent".into(),
        Trigger::Return(class) => format!("{} returned", name(class).map_or("a call", Name::as_str)),
    };
    let trigger = if row.step.is_aside { trigger + "; not awaited" } else { trigger };
    let delay_ns = if row.step.trigger.is_input() { model.delays.reaction_ns } else { model.delays.sibling_ns };
    let [p10_ns, p50_ns, p90_ns, p99_ns] =
        [0.1, 0.5, 0.9, 0.99].map(|share| delay_ns + row.gaps.quantile_ns(share) as i64);
    let gap = GapQuantiles { p10_ns, p50_ns, p90_ns, p99_ns };
    StepReport {
        after: name(state.key.after),
        trigger,
        call: name(row.step.class),
        per_request: row.count / requests,
        gap,
    }
}
