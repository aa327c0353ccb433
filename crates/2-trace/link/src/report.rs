//! What a matcher can say about itself without the truth.

use reqpath_records::Name;
pub use reqpath_records::reports::{GapQuantiles, InstanceReport, PlanReport, StepReport};

use crate::model::plans::Trigger;
use crate::model::state::{Row, State};
use crate::model::{Class, Model};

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
