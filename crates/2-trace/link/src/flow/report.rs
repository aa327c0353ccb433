//! The plans, for people to read.

use reqpath_records::Name;
use rustc_hash::FxHashMap;

use super::Model;
use super::plans::{BACKGROUND, Class, Place, START, Trigger};
use crate::report::REPORTED_PER_REQUEST_MIN;
use crate::{GapQuantiles, PlanReport, StepReport};

pub fn describe_plans(model: &Model) -> Vec<PlanReport> {
    let (plans, classes) = (&model.plans, &model.classes);
    let names: FxHashMap<Class, Name> = classes.calls.iter().map(|(key, &class)| (class, key.0)).collect();
    let mut steps = Vec::from_iter(plans.steps().filter(|step| step.0.method != BACKGROUND && step.3 > 0.0));
    // Steps that differ only in their earlier history are shown as one, with the gaps of the commonest.
    let key = |it: &(Place, Class, Trigger, f32, _)| (it.0.method, it.0.class.wrapping_add(1), it.1, it.2 as u8);
    steps.sort_by(|a, b| key(a).cmp(&key(b)).then(b.3.total_cmp(&a.3)));
    steps.dedup_by(|step, first| {
        let is_like = key(step) == key(first);
        first.3 += if is_like { step.3 } else { 0.0 };
        is_like
    });
    let mut methods = Vec::from_iter(&classes.methods);
    methods.sort_by_key(|method| method.1);
    let describe = |(&name, &method): (&Name, _)| {
        let own =
            &steps[steps.partition_point(|it| it.0.method < method)..steps.partition_point(|it| it.0.method <= method)];
        let requests: f32 = own.iter().filter(|step| step.0.class == START).map(|step| step.3).sum();
        let steps = own.iter().map(|&(place, class, trigger, count, gaps)| {
            let [p10_ns, p50_ns, p90_ns, p99_ns] = [0.1, 0.5, 0.9, 0.99].map(|share| gaps.quantile_ns(share));
            let trigger = match trigger {
                Trigger::Joined if place.class == START => "request arrived",
                Trigger::Joined => "all calls returned",
                Trigger::Sent => "previous call sent",
                Trigger::Returned => "previous call returned",
            };
            let [after, call] = [place.class, class].map(|class| names.get(&class).copied());
            let gap = GapQuantiles { p10_ns, p50_ns, p90_ns, p99_ns };
            StepReport { after, trigger: trigger.into(), call, per_request: count / requests, gap }
        });
        let steps = steps.filter(|step| (REPORTED_PER_REQUEST_MIN..f32::INFINITY).contains(&step.per_request));
        PlanReport { method: name, steps: steps.collect() }
    };
    methods.into_iter().map(describe).filter(|plan| !plan.steps.is_empty()).collect()
}
