//! A process whose calls go unrecorded while its agent counts no loss, and others that only look like it.

use std::ops::Range;

use reqpath_records::{Instance, Kind, Record, SECOND_NS, Trace};

use crate::scene::{Outcome, Scene, USER, at_ms};

const DATABASE: u8 = 101;

fn without_calls(mut scene: Scene, missing_ms: Range<i64>) -> Scene {
    let missing_ns = at_ms(missing_ms.start)..at_ms(missing_ms.end);
    scene.records.retain(|Record { span, .. }| span.kind == Kind::Server || !missing_ns.contains(&span.start_ns));
    scene
}

fn delay_ns(trace: &Trace) -> i64 {
    trace.id.assembled_ns() - trace.root().last_ns()
}

/// Of host 1's requests, exactly those with fewer spans than `whole` are marked.
#[track_caller]
fn assert_marked(outcome: &Outcome, whole: usize, marked: usize) {
    let own = outcome.traces.iter().filter(|trace| trace.root().span.instance.host().as_str() == "h1");
    let (complete, incomplete): (Vec<_>, Vec<_>) = own.partition(|trace| trace.is_complete());
    assert_eq!(complete.iter().find(|trace| trace.spans.len() != whole), None);
    assert_eq!(incomplete.len(), marked);
    for trace in incomplete {
        assert_eq!(Vec::from_iter(trace.reasons.iter().map(ToString::to_string)), ["calls_missing:h1"]);
    }
}

#[test]
fn every_request_of_the_outage_is_incomplete_even_if_its_callee_reports_late() {
    for (from_ms, late_ns) in [(0, 0), (20_000, 0), (20_000, 5 * SECOND_NS)] {
        let mut scene = without_calls(Scene::traffic(40, &[2]), from_ms..from_ms + 8000);
        scene.on_host("h2").for_each(|record| record.shipped_ns = Some(record.span.last_ns() + late_ns));
        assert_marked(&scene.reconstruct(), 3, 40);
    }
}

#[test]
fn so_are_those_of_a_new_instance_of_a_known_service_or_a_new_one() {
    for service in ["service-1", "unheard-of"] {
        let mut scene = without_calls(Scene::traffic(40, &[2]), 20_000..28_000);
        for record in scene.on_host("h1").filter(|record| record.span.start_ns >= at_ms(20_000)) {
            record.span.instance = Instance::named("h1", service, "new");
        }
        assert_marked(&scene.reconstruct(), 3, 40);
    }
}

#[test]
fn so_is_a_request_that_lost_only_its_first_or_its_last_call() {
    assert_marked(&without_calls(Scene::traffic(40, &[2, 3]), 20_003..28_003).reconstruct(), 5, 41);
}

#[test]
fn calls_to_a_peer_with_no_agent_are_missed_if_requests_still_wait_for_them() {
    let mut scene = Scene::default();
    for from_ms in (0..40_000).step_by(200) {
        scene.call(USER, 1, from_ms, from_ms + 32);
        scene.call(1, DATABASE, from_ms + 1, from_ms + 31);
    }
    assert_marked(&without_calls(scene, 20_000..28_000).reconstruct(), 2, 40);
}

#[test]
fn a_process_that_really_stops_calling_has_complete_traces_that_are_delayed_only_at_first() {
    for callee in [2, DATABASE] {
        let mut scene = Scene::traffic(20, &[callee]);
        for from_ms in (20_000..40_000).step_by(200) {
            scene.call(USER, 1, from_ms, from_ms + 1);
        }
        (0..40).for_each(|second| _ = scene.call(USER, 2, 1000 * second, 1000 * second + 1));
        let is_bare = |trace: &&Trace| trace.spans.len() == 1 && trace.root().span.instance.host().as_str() == "h1";
        for trace in scene.reconstruct().traces.iter().filter(is_bare) {
            let delay_ns_max = if trace.root().start_ns < at_ms(23_000) { 3 * SECOND_NS } else { SECOND_NS };
            assert!(trace.is_complete() && delay_ns(trace) < delay_ns_max, "{trace:?}");
        }
    }
}

#[test]
fn cache_hits_and_a_new_instance_of_a_service_that_makes_no_calls_are_not_delayed() {
    let mut scene = Scene::default();
    for turn in 0..200 {
        scene.call(USER, 1, 200 * turn, 200 * turn + 5);
        if turn % 4 == 0 {
            scene.call(1, 2, 200 * turn + 1, 200 * turn + 4);
        }
    }
    for record in scene.on_host("h2").filter(|record| record.span.start_ns >= at_ms(20_000)) {
        (record.span.instance, record.span.method) = (Instance::named("h2", "service-2", "new"), "GET /new".into());
    }
    for trace in scene.reconstruct().traces.iter().filter(|trace| trace.root().start_ns >= at_ms(12_000)) {
        assert!(trace.is_complete() && delay_ns(trace) < SECOND_NS, "{trace:?}");
    }
}
