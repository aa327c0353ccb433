//! A call that outlives or follows its request is a trace of its own. In each process, the sure ones name a wrong cause or
//! none no more often than their confidences admit.

use std::collections::BTreeMap;

use reqpath_records::{Instance, Kind, SECOND_NS, Trace};

use super::Breaches;
use super::Promise::Final;
use super::completeness::traces_by_span;
use super::confidence::{SURE_MIN, is_within_chance};
use crate::history::Record;

/// A new matcher may fail this in a process that is never idle.
pub(crate) const LEARNING_NS: i64 = 10 * SECOND_NS;

/// For the calls from this long after the first request on.
pub(crate) fn check(record: &Record, learning_ns: i64, breaches: &mut Breaches) {
    let from_ns = record.truth.iter().map(|truth| truth.root_end_ns).min().unwrap_or(0) + learning_ns;
    let (stored, mut by_process) = (traces_by_span(record), BTreeMap::<Instance, (f64, Vec<&Trace>)>::new());
    for truth in record.truth.iter().filter(|truth| truth.root_end_ns >= from_ns) {
        let span_of = |id| truth.spans.iter().map(|it| &it.record.span).find(|span| span.id == id);
        for made in truth.spans.iter().filter(|it| it.record.span.kind == Kind::Client) {
            let (call, Some(request)) = (&made.record.span, made.parent.and_then(span_of)) else { continue };
            let Some(trace) = stored.get(&call.id).filter(|it| it.root().span.id == call.id) else { continue };
            let confidence @ SURE_MIN.. = trace.confidence.unwrap_or(1.0) else { continue };
            if trace.is_complete() && call.last_ns() > request.last_ns() && stored.contains_key(&request.id) {
                let (admitted, wrong) = by_process.entry(call.instance).or_default();
                *admitted += f64::from(1.0 - confidence);
                wrong.extend(trace.caused_by.is_none_or(|cause| cause.span != request.id).then_some(trace));
            }
        }
    }
    for (admitted, wrong) in by_process.into_values() {
        let example = || {
            let calls =
                wrong.iter().map(|it| (it.id, it.root().start_ns, it.root().last_ns(), it.confidence, it.caused_by));
            format!("{}, where {admitted:.2} might: {:?}", wrong.len(), Vec::from_iter(calls))
        };
        let fault = "sure detached calls lack their causes more often than their confidences admit";
        breaches.require(is_within_chance(wrong.len() as f64, admitted), Final, fault, example);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulated::Scenario;

    #[test]
    fn a_new_matcher_takes_no_detached_call_for_sure_background_work() {
        let mut breaches = Breaches::default();
        for seed in [16, 45, 65] {
            let (_, history) = Scenario { injected_faults: Vec::new(), ..Scenario::drawn(seed) }.run().unwrap();
            check(&history.record(), 0, &mut breaches);
        }
        assert_eq!(breaches, Breaches::default());
    }
}
