//! Calls between two pauses of a few requests leave nearly the records of a job. Neither reading may pass as sure.

use rand::Rng;
use reqpath_records::{DoubtCause, Fragment, Parentless};

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms, serve_shop};

fn pause(handler: &mut Handler, range_ms: std::ops::Range<f64>) {
    handler.now_ns += ms(handler.process.rng.random_range(range_ms));
}

#[track_caller]
fn assert_right_or_said(process: &Process, scene: &str) {
    let outcome = process.link();
    let is_disowned = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    let queries = process.spans.iter().filter(|span| span.method.as_str() == "SELECT").count();
    let disowned = outcome.fragments.iter().filter(is_disowned).count() as f64 / queries as f64;
    let (flagged, exact) = (process.flagged_share_from(15.0), outcome.percent_exact_if_sure_from(10.0));
    let is_said = outcome.percent() >= 90.0 || flagged > 0.95;
    assert!(
        disowned < 0.1 && is_said && exact >= 90.0,
        "{scene}: {disowned} disowned, {flagged} flagged, {exact}% exact"
    );
}

#[test]
fn calls_amid_the_waits_of_some_requests_are_no_sure_background_work() {
    for (seed, (share, per_second)) in
        (0..).zip([(0.1, 330.0), (0.02, 100.0), (0.25, 100.0), (0.6, 100.0), (0.1, 30.0)])
    {
        let mut process = Process::new(seed);
        process.serve("GET /items", per_second, 0.0..30.0, |handler| {
            pause(handler, 500.0..3000.0);
            if handler.chance(share) {
                handler.call("SELECT", 5.0);
                pause(handler, 200.0..1000.0);
            }
        });
        assert_right_or_said(&process, &format!("{share} of {per_second}"));
    }
}

#[test]
fn nor_are_they_if_only_those_requests_wait_or_many_routes_do() {
    for (seed, (routes, others_wait)) in (0..).zip([(1, false), (6, false), (1, true), (6, true)]) {
        let mut process = Process::new(seed);
        for route in 0..routes {
            process.serve(&format!("GET /{route}"), 150.0 / f64::from(routes), 0.0..30.0, |handler| {
                handler.call("token", 300.0);
                if handler.chance(0.15) {
                    pause(handler, 200.0..1000.0);
                    handler.call("SELECT", 5.0);
                    pause(handler, 200.0..1000.0);
                } else if others_wait {
                    pause(handler, 400.0..2000.0);
                }
            });
        }
        assert_right_or_said(&process, &format!("{routes} routes, {others_wait}"));
    }
}

#[test]
fn a_timer_beside_waiting_requests_casts_no_doubt() {
    let mut process = Process::new(1);
    process.serve("GET /items", 100.0, 0.0..30.0, |handler| {
        pause(handler, 500.0..3000.0);
    });
    (0..450).for_each(|tick| process.background("SELECT", EPOCH_NS + tick * ms(66.0)));
    let confidences = Vec::from_iter(process.link().requests_from(10.0).map(|it| it.1));
    let sure = confidences.iter().filter(|&&confidence| confidence >= 0.9).count();
    assert_at_least(100.0 * sure as f64 / confidences.len() as f64, 95.0);
    assert!(process.flagged_share_from(10.0) < 0.05);
}

#[test]
fn a_job_at_random_times_lowers_requests_only_until_it_has_kept_its_rate_in_an_idle_period() {
    let mut process = Process::new(2);
    for seconds in [0.0..10.0, 22.0..40.0] {
        process.serve("GET /order", 100.0, seconds, |handler| _ = handler.call("stock", 20.0));
    }
    for _ in 0..2000 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..4e4));
        process.background("SELECT", at_ns);
    }
    let mut causes = [Vec::new(), Vec::new()];
    for fragment in process.link().fragments {
        let Fragment::Request { request, confidence, .. } = fragment else { continue };
        let is_lowered = confidence.get() < 0.9 && confidence.cause() == Some(DoubtCause::LoneCalls);
        causes[usize::from(request.start_ns > EPOCH_NS + ms(20e3))].push(is_lowered);
    }
    let [before, after] = causes.map(|it| it.iter().filter(|&&is_lowered| is_lowered).count() as f64 / it.len() as f64);
    assert!(before > 0.8 && after < 0.02, "{before} before the idle period, and {after} after");
}

/// Its records are those of requests that send calls seconds after their responses.
#[test]
fn a_job_at_random_times_beside_requests_that_never_cease_is_unproven_and_raises_no_flag() {
    let mut process = Process::new(2);
    serve_shop(&mut process, 100.0, 0.0..30.0);
    for _ in 0..1500 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..3e4));
        process.background("SELECT", at_ns);
    }
    let outcome = process.link();
    let percent = |reason| {
        let has_reason = |it: &&Fragment| matches!(it, Fragment::Lone { why, .. } if *why == reason);
        outcome.fragments.iter().filter(has_reason).count() as f64 / 15.0
    };
    assert_at_least(percent(Parentless::Unproven), 90.0);
    assert!(percent(Parentless::Background) < 1.0);
    assert!(outcome.requests_from(10.0).all(|(_, confidence)| confidence < 0.9));
    assert_at_least(outcome.percent_right_during(10.0..30.0), 99.0);
    assert!(process.flagged_share_from(10.0) < 0.05);
}

/// An exporter's refused connects have taught the process that such calls are background work.
#[test]
fn a_request_that_fails_by_its_connect_is_not_sure_without_it_after_a_jobs_connects_have_failed() {
    for seed in 0..8 {
        let mut process = Process::new(seed);
        for tick in 0..60 {
            process.background("connect", EPOCH_NS + tick * ms(301.0));
            let call = process.spans.last_mut().expect("it was just added");
            (call.error, call.peer.port) = (Some(true), 4318);
        }
        process.serve("GET /quotes", 10.0, 0.0..55.0, |handler| {
            let request = handler.request().id;
            handler.wait(3.0);
            if handler.now_ns > EPOCH_NS + ms(30e3) && handler.chance(0.06) {
                handler.call("connect", 500.0).error = Some(true);
                handler.wait(3.0);
                handler.request().error = Some(true);
            } else {
                handler.call("rates", 7.0).facts.observed = Some(request);
            }
        });
        let outcome = process.link();
        let is_sure_without = |it: &&Fragment| matches!(it, Fragment::Request { request, calls, confidence } if request.failed() && calls.is_empty() && confidence.get() >= 0.9);
        assert_eq!(outcome.fragments.iter().filter(is_sure_without).count(), 0, "seed {seed}");
        let others = || outcome.requests_from(10.0).filter(|(request, _)| !request.failed());
        let sure = others().filter(|(_, confidence)| *confidence >= 0.9).count();
        assert_at_least(100.0 * sure as f64 / others().count() as f64, 80.0);
    }
}
