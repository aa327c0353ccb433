//! A host that moves in the middle of high ambiguity has only its saved models, and the spans that had not left.

use std::collections::BTreeSet;
use std::ops::Range;

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Call, Fragment, SECOND_NS, SpanId};

use crate::pace::slowed_shop;
use crate::pipelined::event_loop;
use crate::process::{EPOCH_NS, Process, assert_at_least, serve_shop};
use crate::shapes::serve_with_delay;

const CATCHING_UP_EFFORT: f32 = 0.4;

fn calls_of(fragment: &Fragment) -> &[Call] {
    if let Fragment::Request { calls, .. } = fragment { calls } else { &[] }
}

/// The model is saved after some batches. What has left after some others is sealed, and the rest is linked again.
fn link_with_a_move(process: &Process, saved_after: usize, sealed_after: usize) -> Vec<Fragment> {
    let (mut batches, library) = (process.batches(), Library::default());
    let mut linker = HostLinker::new("host".into(), Options::default());
    let (mut fragments, mut saved) = (Vec::new(), Vec::new());
    for (count, batch) in (1..=saved_after.max(sealed_after)).zip(batches.chunks(1)) {
        fragments.extend(linker.step(batch, &library).fragments.into_iter().filter(|_| count <= sealed_after));
        if count == saved_after {
            saved = linker.save();
        }
    }

    let calls = fragments.iter().flat_map(calls_of).map(|call| call.span.id);
    let left: BTreeSet<SpanId> = fragments.iter().map(|fragment| fragment.head().id).chain(calls).collect();
    for batch in &mut batches {
        batch.spans.retain(|span| !left.contains(&span.id));
        batch.open.retain(|span| !left.contains(&span.id));
    }
    let mut successor = HostLinker::restore("host".into(), Options::default(), &saved).unwrap();
    successor.set_effort(CATCHING_UP_EFFORT);
    fragments.extend(successor.step(&batches, &library).fragments);
    fragments
}

/// Of the calls sent in these seconds.
fn percent_right(process: &Process, fragments: &[Fragment], seconds: &Range<i64>) -> f64 {
    let near_ns = EPOCH_NS + seconds.start * SECOND_NS..EPOCH_NS + seconds.end * SECOND_NS;
    let is_near = |start_ns: &i64| near_ns.contains(start_ns);
    let right = fragments.iter().flat_map(|fragment| {
        let is_right = |call: &&Call| process.truth[&call.span.id] == Some(fragment.head().id);
        calls_of(fragment).iter().filter(is_right).map(|call| call.span.start_ns).filter(is_near)
    });
    let all = process.spans.iter().filter(|span| process.truth.contains_key(&span.id) && is_near(&span.start_ns));
    100.0 * right.count() as f64 / all.count() as f64
}

#[track_caller]
fn assert_move_costs_under_two_points(process: &Process, saved_after: usize, sealed_after: usize, seconds: Range<i64>) {
    let unmoved = percent_right(process, &process.link().fragments, &seconds);
    let moved = percent_right(process, &link_with_a_move(process, saved_after, sealed_after), &seconds);
    assert_at_least(moved, unmoved - 2.0);
}

#[test]
fn a_move_in_high_ambiguity_costs_under_two_points_even_while_catching_up() {
    assert_move_costs_under_two_points(&slowed_shop(44, 7.0), 12, 20, 3..6);
}

#[test]
fn a_model_that_was_saved_in_high_ambiguity_meets_the_end_of_it() {
    let mut process = Process::new(46);
    for (gap_ms, seconds) in [(0.15, 0.0..2.0), (1.5, 2.0..8.0), (0.15, 8.0..10.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 2000.0, seconds);
    }
    assert_move_costs_under_two_points(&process, 28, 20, 6..9);
}

#[test]
fn a_new_owner_does_not_take_a_slowdown_for_a_fixed_delay() {
    let mut process = Process::new(47);
    serve_with_delay(&mut process, 0.0..2.0, 0.0);
    serve_with_delay(&mut process, 2.0..6.0, 2.5);
    assert_move_costs_under_two_points(&process, 20, 16, 3..6);
}

#[test]
fn a_quiet_process_is_about_as_sure_after_a_move() {
    let mut process = Process::new(48);
    serve_shop(&mut process, 10.0, 0.0..42.0);
    let doubt = |fragments: &[Fragment]| -> f32 {
        let late = fragments.iter().filter(|it| it.head().start_ns > EPOCH_NS + 40 * SECOND_NS);
        late.map(|it| if let Fragment::Request { confidence, .. } = it { 1.0 - confidence.get() } else { 0.0 }).sum()
    };
    let (unmoved, moved) = (doubt(&process.link().fragments), doubt(&link_with_a_move(&process, 158, 160)));
    assert!(moved < 1.5 * unmoved + 0.05, "{moved} against {unmoved}");
}

#[test]
fn a_fixed_delay_moves_with_its_model() {
    let mut process = Process::new(47);
    serve_with_delay(&mut process, 0.0..6.0, 30.0);
    assert_move_costs_under_two_points(&process, 20, 16, 3..4);
}

#[test]
fn a_flow_that_leads_moves_with_its_plans() {
    let (process, mut linker) = (event_loop(), HostLinker::new("host".into(), Options::default()));
    process.batches()[..40].chunks(1).for_each(|batch| drop(linker.step(batch, &Library::default())));
    let outline = |linker: &HostLinker| {
        let steps = linker.reports_with_plans().remove(0).plans.remove(0).steps;
        BTreeSet::from_iter(steps.iter().map(|step| (step.call, (1000.0 * step.per_request) as u32)))
    };
    let restored = HostLinker::restore("host".into(), Options::default(), &linker.save()).unwrap();
    assert_eq!(outline(&restored), outline(&linker));
    assert_move_costs_under_two_points(&process, 40, 40, 10..12);
}

fn optional_calls_after_waits(seed: u64) -> Process {
    let mut process = Process::new(seed);
    process.serve("GET /balances", 80.0, 0.0..40.0, |handler| {
        handler.wait(65.0);
        if handler.chance(0.2) {
            handler.call("SELECT", 3.0);
        }
    });
    process.serve("POST /entries", 14.0, 0.0..40.0, |handler| {
        handler.wait(40.0);
        handler.call("INSERT", 8.0);
    });
    process
}

#[test]
fn a_flow_that_lacks_an_optional_call_takes_no_lead_from_a_search_that_is_sure_of_it() {
    for process in (2..5).map(optional_calls_after_waits) {
        assert_at_least(percent_right(&process, &process.link().fragments, &(28..38)), 97.0);
        assert_move_costs_under_two_points(&process, 100, 100, 28..38);
    }
}
