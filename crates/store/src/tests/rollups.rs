use reqpath_records::{Cause, FirstFailure, Kind, MILLISECOND_NS, PlacedSpan};

use super::*;

pub fn query(entry_service: Option<&str>) -> RollupQuery {
    RollupQuery {
        from_ns: START_NS - 20 * SECOND_NS,
        until_ns: START_NS + 40 * SECOND_NS,
        step_ns: 20 * SECOND_NS,
        entry_service: entry_service.map(String::from),
        entry_method: None,
        operations: true,
        without_entries: false,
    }
}

#[track_caller]
fn assert_near(got: f64, expected: f64, share: f64) {
    assert!((got - expected).abs() <= expected * share, "{got} is not near {expected}");
}

#[track_caller]
fn assert_load<'a>(load: Load, spans: impl Iterator<Item = (&'a PlacedSpan, bool)> + Clone) {
    assert_eq!(load.count, spans.clone().count() as u64);
    assert_eq!(load.failed, spans.clone().filter(|&(_, failed)| failed).count() as u64);
    let mut durations_ns: Vec<_> = spans.filter_map(|(span, _)| Some((span.end_ns? - span.start_ns) as f64)).collect();
    durations_ns.sort_by(f64::total_cmp);
    assert_near(load.mean_ns as f64, durations_ns.iter().sum::<f64>() / durations_ns.len() as f64, 0.001);
    assert_near(load.p90_ns as f64, durations_ns[(durations_ns.len() as f64 * 0.9).ceil() as usize - 1], 0.12);
}

fn check_step(rollup: &Rollup, step: usize, traces: &[&Trace]) {
    // The made-up traces blame a silent agent at random. If no callee is missing, that can only mean the caller's.
    let lacks_callee = |trace: &Trace| {
        let is_unanswered = |at: u32| trace.spans.iter().all(|child| child.parent != Some(at));
        let mut calls = (0..).zip(&trace.spans).filter(|(_, placed)| placed.span.kind == Kind::Client);
        calls.any(|(at, call)| !call.unobserved_beyond && is_unanswered(at))
    };
    let is_silent = |trace: &Trace| trace.reasons.iter().any(|reason| reason.code == "agent_silent".into());
    let requests =
        traces.iter().filter(|trace| trace.caused_by.is_none() && (!is_silent(trace) || lacks_callee(trace)));
    assert_eq!(rollup.steps[step].traces, traces.len() as u64);
    assert_eq!(rollup.steps[step].incomplete, traces.iter().filter(|trace| !trace.is_complete()).count() as u64);
    assert_load(
        rollup.steps[step].requests,
        requests.clone().map(|trace| (trace.root(), trace.first_failure.is_some())),
    );
    for group in &rollup.failures {
        let failures = requests.clone().filter_map(|trace| TraceSummary::of(trace).failure);
        let weight = failures
            .filter(|failure| failure.operation == group.operation)
            .map(|failure| f64::from(failure.confidence));
        assert_near(group.steps[step], weight.sum(), 1e-6);
    }
    let waited_ns: i64 = requests.map(|trace| trace.root().last_ns() - trace.root().start_ns).sum();
    assert_near(rollup.time.iter().map(|spent| spent.steps[step]).sum(), waited_ns as f64, 0.001);

    let spans = traces.iter().flat_map(|trace| &trace.spans).map(|placed| (placed, placed.span.failed()));
    let served = spans.clone().filter(|(placed, _)| placed.span.kind == Kind::Server);
    let service = &rollup.services[1];
    assert_load(service.steps[step], served.filter(|(placed, _)| placed.span.instance.service() == service.service));
    let calls = spans.filter(|(placed, _)| placed.span.kind == Kind::Client).count();
    assert_eq!(rollup.edges.iter().map(|edge| edge.steps[step].count).sum::<u64>(), calls as u64);
}

#[test]
fn rollups_agree_with_a_scan_also_about_late_traces() {
    let mut rig = Rig::filled(20);
    assert!(rig.published.iter().any(|trace| trace.reasons.first().is_some_and(|reason| reason.code == "late".into())));
    let first = block_on(rig.store.rollup(&query(None))).unwrap();
    assert_eq!(
        first.failures.iter().map(|group| group.requests as u64).sum::<u64>(),
        first.entries.iter().map(|entry| entry.requests.failed).sum::<u64>()
    );
    rig.at_every_stage(|rig| {
        assert_eq!(block_on(rig.store.rollup(&query(None))).unwrap(), first);
        for entry in [None, Some("s1")] {
            let rollup = block_on(rig.store.rollup(&query(entry))).unwrap();
            for step in 0..2 {
                let within = |trace: &&Trace| {
                    (trace.root().start_ns - rollup.from_ns) / rollup.step_ns == step as i64
                        && entry.is_none_or(|entry| trace.root().span.instance.service().as_str() == entry)
                };
                check_step(&rollup, step, &rig.published.iter().filter(within).collect::<Vec<_>>());
            }
        }
    });
}

#[test]
fn digests_change_no_answer() {
    let mut rig = Rig::new(23);
    (0..700).for_each(|_| rig.advance(SECOND_NS / 20, 2));
    let whole = MemoryTraces::new(&rig.published);
    let narrow =
        RollupQuery { from_ns: START_NS + 3 * SECOND_NS, step_ns: 7 * SECOND_NS, operations: false, ..query(None) };
    let one_step = |query: RollupQuery| RollupQuery { step_ns: 0, ..query };
    let chart = RollupQuery { without_entries: true, ..narrow.clone() };
    let steps_of = |query| block_on(whole.rollup(query)).map(|rollup| (rollup.steps, rollup.culprits));
    assert_eq!(steps_of(&chart), steps_of(&narrow));
    let late_start = RollupQuery { from_ns: START_NS, ..one_step(query(None)) };
    rig.at_every_stage(|rig| {
        let stepped = [query(None), query(Some("s1")), narrow.clone(), chart.clone()];
        for query in stepped.clone().into_iter().chain(stepped.map(one_step)).chain([late_start.clone()]) {
            assert_eq!(block_on(rig.store.rollup(&query)), block_on(whole.rollup(&query)));
        }
    });
}

/// A request to `service` that spends nearly all its time in one call.
fn waiting(rig: &mut Rig, service: &str, callee: &str, duration_ms: i64, cause: Option<&Trace>) -> Trace {
    let end_ns = START_NS + duration_ms * MILLISECOND_NS;
    let request = rig.traffic.span(Kind::Server, service, service, START_NS, end_ns);
    let call =
        PlacedSpan { parent: Some(0), ..rig.traffic.span(Kind::Client, service, callee, START_NS, end_ns - 1_000) };
    let caused_by = cause.map(|cause| Cause { span: cause.spans[1].span.id, instance: cause.spans[1].span.instance });
    Trace { caused_by, ..Traffic::of_spans(vec![request, call], START_NS) }
}

#[test]
fn nested_timeouts_lead_to_the_slow_dependency() {
    let mut rig = Rig::new(21);
    let timeout = Some(FirstFailure { span: 1, reason: "timeout".into(), confidence: 0.5 });
    for _ in 0..10 {
        let front = Trace { first_failure: timeout, ..waiting(&mut rig, "front", "cart", 100, None) };
        let cart = Trace { first_failure: timeout, ..waiting(&mut rig, "cart", "stock", 200, Some(&front)) };
        let mut stock = waiting(&mut rig, "stock", "SELECT", 900, Some(&cart));
        stock.spans[1].unobserved_beyond = true;
        [front, cart, stock].into_iter().for_each(|trace| rig.commit(vec![trace]));
    }
    rig.at_every_stage(|rig| {
        let rollup = block_on(rig.store.rollup(&query(Some("front")))).unwrap();
        let name = |operation: Operation| format!("{} {}", operation.service, operation.method);
        let blame = |group: &FailureGroup| (name(group.operation), group.reason.as_str(), group.requests, group.weight);
        assert_eq!(
            rollup.failures.iter().map(blame).collect::<Vec<_>>(),
            [("front cart".into(), "timeout", 10.0, 5.0)]
        );
        assert_eq!(rollup.culprits.iter().map(blame).collect::<Vec<_>>(), [("stock SELECT".into(), "slow", 10.0, 5.0)]);
        let examples = block_on(rig.store.traces(&rollup.culprits[0].examples)).unwrap();
        assert_eq!(examples.iter().map(|trace| trace.spans[1].span.method.as_str()).collect::<Vec<_>>(), ["SELECT"; 3]);
        assert_eq!(name(rollup.time[0].operation), "stock SELECT");
        assert_eq!(rollup.edges.iter().map(|edge| edge.callee).collect::<Vec<_>>(), [Some("cart".into())]);
    });
}

#[test]
fn the_critical_path_takes_the_slowest_of_a_fan_out() {
    let mut traffic = Traffic::new(22);
    let mut span =
        |parent, start_ns, end_ns| PlacedSpan { parent, ..traffic.span(Kind::Client, "s", "m", start_ns, end_ns) };
    let spans = vec![
        span(None, 0, 100),
        span(Some(0), 5, 20),
        span(Some(0), 30, 60),
        span(Some(0), 31, 90),
        span(Some(3), 40, 80),
        span(Some(2), 35, 55),
    ];
    assert_eq!(critical_path_ns(&Traffic::of_spans(spans, 0)), [26, 15, 0, 19, 40, 0]);
}
