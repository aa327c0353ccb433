use std::collections::BTreeMap;

use crate::figures::{Figures, Site};
use reqpath_records::{Kind, Name, PlacedSpan};
use reqpath_segments::RUN_SEQUENCES;

use super::*;

pub fn query(entry_service: Option<&str>) -> RollupQuery {
    RollupQuery {
        from_ns: START_NS - 20 * SECOND_NS,
        until_ns: START_NS + 40 * SECOND_NS,
        step_ns: 20 * SECOND_NS,
        entry_service: entry_service.map(String::from),
        entry_method: None,
        operations: true,
        ..RollupQuery::default()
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
    let named = requests.clone().filter_map(|trace| TraceSummary::of(trace).failure);
    let expected = count_by(named.map(|failure| ((failure.operation, failure.reason), 1.0)));
    assert_eq!(failures_in(rollup, step), expected);
    let waited_ns: i64 = requests.map(|trace| trace.root().last_ns() - trace.root().start_ns).sum();
    assert_near(rollup.sheet.sites.iter().map(|(_, steps)| steps[step].own_ns).sum(), waited_ns as f64, 0.001);
    let spans = traces.iter().flat_map(|trace| &trace.spans).map(|placed| (Operation::of(&placed.span), 1.0));
    assert_eq!(figures_in(rollup, step, |figures| figures.spans), count_by(spans));
}

fn check_graph(rollup: &Rollup, traces: &[&Trace]) {
    let spans = traces.iter().flat_map(|trace| &trace.spans).map(|placed| (placed, placed.span.failed()));
    let served = spans.clone().filter(|(placed, _)| placed.span.kind == Kind::Server);
    let service = &rollup.services[1];
    assert_load(service.load, served.filter(|(placed, _)| placed.span.instance.service() == service.service));
    let calls = spans.filter(|(placed, _)| placed.span.kind == Kind::Client).count();
    assert_eq!(rollup.calls.by(|_| ())[&()].count, calls as u64);
}

fn count_by<Key: Ord>(counts: impl Iterator<Item = (Key, f64)>) -> BTreeMap<Key, f64> {
    let mut sums = BTreeMap::new();
    counts.filter(|&(_, count)| count > 0.0).for_each(|(key, count)| *sums.entry(key).or_default() += count);
    sums
}

fn operation(Site { service, method, kind, .. }: Site) -> Operation {
    Operation { service, method, kind }
}

fn failures_in(rollup: &Rollup, step: usize) -> BTreeMap<(Operation, Name), f64> {
    count_by(rollup.failures.iter().map(|it| ((operation(it.site), it.reason), it.steps[step])))
}

fn figures_in(rollup: &Rollup, step: usize, figure: fn(&Figures) -> f64) -> BTreeMap<Operation, f64> {
    count_by(rollup.sheet.sites.iter().map(|(site, steps)| (operation(*site), figure(&steps[step]))))
}

/// All that every version's roll-ups hold. The first kept no addresses, and no kinds of trouble.
pub fn lasting_part(rollup: Rollup) -> impl PartialEq + std::fmt::Debug {
    let figures: [fn(&Figures) -> f64; 3] = [|it| it.spans, |it| it.own_ns, |it| it.durations.ns];
    let step = |step| (failures_in(&rollup, step), figures.map(|figure| figures_in(&rollup, step, figure)));
    let steps: Vec<_> = (0..rollup.steps.len()).map(step).collect();
    let counts: Vec<_> = rollup.steps.iter().map(|step| (step.requests, step.traces, step.incomplete)).collect();
    (steps, counts, rollup.entries, rollup.loose, rollup.services, rollup.calls.by(|site| (site.service, site.method)))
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
            let within = |steps: std::ops::Range<usize>| {
                let is_within = |trace: &&Trace| {
                    steps.contains(&(((trace.root().start_ns - rollup.from_ns) / rollup.step_ns) as usize))
                        && entry.is_none_or(|entry| trace.root().span.instance.service().as_str() == entry)
                };
                rig.published.iter().filter(is_within).collect::<Vec<_>>()
            };
            (0..2).for_each(|step| check_step(&rollup, step, &within(step..step + 1)));
            check_graph(&rollup, &within(0..3));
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
    let steps_of = |query| block_on(whole.rollup(query)).map(|rollup| (rollup.steps, rollup.failures));
    assert_eq!(steps_of(&chart), steps_of(&narrow));
    let late_start = RollupQuery { from_ns: START_NS, ..one_step(query(None)) };
    rig.at_every_stage(|rig| {
        let stepped = [query(None), query(Some("s1")), narrow.clone(), chart.clone()];
        for query in stepped.clone().into_iter().chain(stepped.map(one_step)).chain([late_start.clone()]) {
            // Each segment takes its own sample of addresses, so those are left out.
            let [parted, whole] = [&rig.store, &whole].map(|store| {
                let rollup = block_on(store.rollup(&query)).unwrap();
                let troubles =
                    figures_in(&rollup, 0, |it| it.troubles.iter().map(|(_, it)| it.spans + it.passed).sum());
                let examples: Vec<_> =
                    rollup.failures.iter().filter(|it| it.site.kind == Kind::Server).cloned().collect();
                (troubles, examples, rollup.steps.clone(), rollup.gaps.clone(), lasting_part(rollup))
            });
            assert_eq!(parted, whole);
        }
    });
}

#[test]
fn a_digest_outlasts_the_merging_of_its_segments() {
    let mut rig = Rig::new(24);
    (0..800).for_each(|_| rig.advance(SECOND_NS / 20, 2));
    let (query, second_run) = (query(None), RUN_SEQUENCES..2 * RUN_SEQUENCES);
    let in_run = |rig: &Rig| Vec::from_iter(rig.table().visible().filter(|it| second_run.contains(&it.first_sequence)));
    let before = block_on(rig.store.rollup(&query)).unwrap();
    rig.apply(rig.prepare(&Job { action: Action::Merge, inputs: in_run(&rig)[10..20].to_vec() }));
    in_run(&rig).iter().for_each(|segment| drop(rig.store.backend().store.write().blobs.remove(&segment.blob)));
    let after = block_on(rig.store.rollup(&query)).unwrap();
    assert_eq!((&after.partial, &after.steps), (&None, &before.steps));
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
