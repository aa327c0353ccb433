//! Calls between two pauses of a few requests leave nearly the records of a job. Neither reading may pass as sure.

use rand::Rng;
use reqpath_records::{Fragment, Parentless};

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
fn a_timer_beside_waiting_requests_and_a_job_beside_prompt_ones_cast_no_doubt() {
    let [mut timer, mut job] = [1, 2].map(Process::new);
    timer.serve("GET /items", 100.0, 0.0..30.0, |handler| {
        pause(handler, 500.0..3000.0);
    });
    (0..450).for_each(|tick| timer.background("SELECT", EPOCH_NS + tick * ms(66.0)));
    serve_shop(&mut job, 100.0, 0.0..30.0);
    for _ in 0..1500 {
        let at_ns = EPOCH_NS + ms(job.rng.random_range(0.0..3e4));
        job.background("SELECT", at_ns);
    }
    for process in [timer, job] {
        let confidences = Vec::from_iter(process.link().requests_from(10.0).map(|it| it.1));
        let sure = confidences.iter().filter(|&&confidence| confidence >= 0.9).count();
        assert_at_least(100.0 * sure as f64 / confidences.len() as f64, 95.0);
        assert!(process.flagged_share_from(10.0) < 0.05);
    }
}
