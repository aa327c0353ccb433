//! What the matcher says of itself when it is wrong.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Fragment, Kind, Parentless, SECOND_NS, Span};

use crate::evidence::prefork;
use crate::process::{BATCH_NS, EPOCH_NS, Handler, Outcome, Process, assert_at_least, ms, serve_shop};

fn prefork_without_ids() -> Process {
    let mut process = prefork();
    process.spans.iter_mut().for_each(|span| span.thread = 0);
    process
}

/// The share of the links that are rated sure, and the share of those that are right.
fn sure_shares(outcome: &Outcome) -> (f32, f32) {
    let sure = outcome.links.iter().filter(|(_, (_, link))| link.confidence >= 0.9);
    let (count, right) =
        (sure.clone().count() as f32, sure.filter(|&(&call, _)| outcome.is_right(call)).count() as f32);
    (count / outcome.links.len() as f32, right / count)
}

#[test]
fn loops_that_two_requests_could_have_traded_are_not_sure() {
    let mut process = Process::new(4);
    process.gap_ms = 0.3;
    for burst in 0..300 {
        // Requests arrive together, and loop side by side.
        let from_s = 0.05 * f64::from(burst);
        process.serve("GET /list", 10_000.0, from_s..from_s + 0.0003, |handler| {
            (0..handler.process.rng.random_range(8..=12)).for_each(|_| _ = handler.call("row", 2.0));
        });
    }
    let outcome = process.link();
    let (sure, right) = sure_shares(&outcome);
    assert!(outcome.percent() < 85.0, "the loops were to be hard to tell apart");
    assert!(sure == 0.0 || right > 0.9, "{sure} are sure, and {right} of those right");
    assert_at_least(outcome.percent_right_and_likely(|_| true), 35.0);
}

#[test]
fn a_process_that_is_linked_well_is_sure_of_it() {
    let mut process = Process::new(5);
    serve_shop(&mut process, 1000.0, 0.0..5.0);
    let outcome = process.link();
    assert!(outcome.percent() > 97.0 && sure_shares(&outcome).0 > 0.9);
    assert!(!outcome.linker.reports()[0].below_floor);
}

#[test]
fn calls_that_keep_to_one_method_are_not_background_work_in_a_process_that_is_never_idle() {
    let mut process = Process::new(6);
    process.serve("GET /page", 100.0, 0.0..12.0, |handler| _ = handler.call("query", 200.0));
    process.serve("PUT /report", 8.0, 0.0..12.0, |handler| {
        for _ in 0..handler.process.rng.random_range(2..=6) {
            handler.now_ns += ms(handler.process.rng.random_range(5.0..30.0));
            handler.call("row", 1.5);
        }
    });
    let is_lost = |fragment: &&Fragment| matches!(fragment, Fragment::Lone { call, why: Parentless::Background } if call.start_ns > EPOCH_NS + 4 * SECOND_NS);
    assert_eq!(process.link().fragments.iter().filter(is_lost).count(), 0);
}

#[test]
fn what_was_learned_in_an_overload_at_the_start_does_not_outlast_it() {
    let percent_after = |overloaded_gap_ms: f64| {
        let mut process = Process::new(7);
        for (gap_ms, seconds) in [(overloaded_gap_ms, 0.0..4.0), (3.0, 4.0..16.0)] {
            process.gap_ms = gap_ms;
            serve_shop(&mut process, 400.0, seconds);
        }
        process.link().percent_right_during(12.0..16.0)
    };
    let (overloaded, calm) = (percent_after(80.0), percent_after(3.0));
    assert!(calm > 90.0 && overloaded > calm - 2.0, "{overloaded}% against {calm}%");
}

#[test]
fn links_behind_a_backlog_are_not_sure_unless_they_are_right() {
    let process = prefork_without_ids();
    let outcome = process.link();
    assert!(outcome.percent_right_during(5.0..8.0) < 50.0);
    let is_sure = |call: &&Span| outcome.links.get(&call.id).is_some_and(|(_, link)| link.confidence >= 0.9);
    for from_ns in [0, 4, 5].map(|second| EPOCH_NS + second * SECOND_NS) {
        let sure =
            process.spans.iter().filter(is_sure).filter(|it| (0..5 * SECOND_NS).contains(&(it.start_ns - from_ns)));
        let rights: Vec<bool> = sure.map(|call| outcome.is_right(call.id)).collect();
        let wrong = rights.iter().filter(|&&is_right| !is_right).count();
        assert!(rights.len() < 200 || 5 * wrong <= rights.len(), "{wrong} of {} sure links are wrong", rights.len());
    }
    let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    assert_eq!(outcome.fragments.iter().filter(is_background).count(), 0);
}

#[test]
fn an_instance_is_flagged_within_three_seconds_of_going_wrong() {
    let mut linker = HostLinker::new("host".into(), Options::default());
    let flag = |batch| {
        linker.step(batch, &Library::default());
        linker.reports()[0].below_floor
    };
    let batches = prefork_without_ids().batches();
    let flags: Vec<bool> = batches.chunks(1).map(flag).collect();
    let at = |second: i64| flags[(second * SECOND_NS / BATCH_NS) as usize];
    assert_eq!([at(3), at(7), at(8)], [false, true, true]);
}

#[test]
fn requests_are_exact_as_often_as_they_are_said_to_be() {
    let mut process = Process::new(1);
    process.gap_ms = 2.0;
    serve_shop(&mut process, 1000.0, 0.0..8.0);
    let mut counts = BTreeMap::new();
    process.truth.values().for_each(|request| *counts.entry(request.unwrap()).or_insert(0) += 1);
    let outcome = process.link();
    // For the requests that are not exact, and for those that are: their number and their confidences.
    let mut sums = [[0.0; 2]; 2];
    for fragment in &outcome.fragments {
        let Fragment::Request { request, calls, confidence } = fragment else { continue };
        let is_exact = calls.len() == counts[&request.id] && calls.iter().all(|call| outcome.is_right(call.span.id));
        let sum = &mut sums[usize::from(is_exact)];
        *sum = [sum[0] + 1.0, sum[1] + confidence.get()];
    }
    let [[inexact, said_inexact], [exact, said_exact]] = sums;
    let excess = (said_inexact + said_exact - exact) / (inexact + exact);
    assert!(inexact > 200.0 && (-0.12..0.05).contains(&excess), "{sums:?}");
    assert!(said_inexact / inexact < said_exact / exact - 0.2, "{sums:?}");
}

#[test]
fn calls_that_a_cold_process_cannot_place_do_not_pass_for_background_work() {
    let mut process = Process::new(2);
    process.gap_ms = 20.0;
    serve_shop(&mut process, 2000.0, 0.0..2.0);
    let outcome = process.link();
    assert!(outcome.percent() < 50.0);
    let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    assert!(outcome.fragments.iter().filter(is_background).count() < process.truth.len() / 100);
    let is_sure = |it: &&Fragment| matches!(it, Fragment::Request { confidence, .. } if confidence.get() >= 0.9);
    assert!(outcome.fragments.iter().filter(is_sure).count() < 40);
}

#[test]
fn a_mark_for_unreadable_calls_is_never_linked() {
    let mut process = Process::new(3);
    process.serve("GET /page", 50.0, 0.0..3.0, |handler| handler.call("unreadable", 5.0).opaque = true);
    assert!(process.spans.iter().filter(|span| span.kind == Kind::Client).all(Span::is_blind_mark));
    assert!(process.link().links.is_empty());
}

#[test]
fn a_little_background_work_to_a_callee_of_the_requests_raises_no_lasting_flag() {
    let mut process = Process::new(8);
    process.serve("GET /page", 5.0, 0.0..120.0, |handler| _ = handler.call("query", 10.0));
    for _ in 0..140 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..12e4));
        process.background("query", at_ns);
    }
    assert_at_least(process.link().percent(), 97.0);
    assert!(process.flagged_share_from(60.0) < 0.1);
}

/// Two minutes of requests, beside so many background calls to their callee. Such a call fits any request that is waiting.
pub fn waiting_after_a_call(seed: u64, per_second: f64, jobs: usize) -> Process {
    let mut process = Process::new(seed);
    process.serve("GET /page", per_second, 0.0..120.0, |handler| {
        handler.call("query", 10.0);
        handler.wait(100.0);
    });
    for _ in 0..jobs {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..12e4));
        process.background("query", at_ns);
    }
    process
}

#[test]
fn background_calls_to_a_callee_of_waiting_requests_are_mostly_left_alone_and_seldom_sure() {
    for seed in 8..12 {
        let process = waiting_after_a_call(seed, 20.0, 300);
        let outcome = process.link();
        let is_counted = |call: &Span| process.truth[&call.id].is_none() && call.start_ns > EPOCH_NS + ms(3e4);
        assert_at_least(outcome.percent_right(is_counted), 75.0);
        assert_at_least(outcome.percent_exact_if_sure_from(0.0), 97.0);
    }
}

#[test]
fn background_calls_to_a_callee_of_the_requests_are_left_alone() {
    let process = waiting_after_a_call(8, 20.0, 300);
    assert_at_least(process.link().percent_right(|call| process.truth[&call.id].is_none()), 95.0);
}

#[test]
fn so_are_they_in_a_process_that_is_never_idle() {
    for (seed, per_second, jobs) in [(13, 100.0, 300), (14, 40.0, 1200)] {
        let process = waiting_after_a_call(seed, per_second, jobs);
        let outcome = process.link();
        assert_at_least(outcome.percent_right(|call| process.truth[&call.id].is_none()), 90.0);
        assert_at_least(outcome.percent_exact_if_sure_from(0.0), 97.0);
    }
}

#[test]
fn nineteen_in_twenty_of_them_are_left_alone_on_any_seed() {
    for (seed, (per_second, jobs)) in (100..112).zip([(20.0, 300), (5.0, 140), (100.0, 300)].into_iter().cycle()) {
        let process = waiting_after_a_call(seed, per_second, jobs);
        let outcome = process.link();
        assert_at_least(outcome.percent_right(|call| process.truth[&call.id].is_none()), 95.0);
        assert_at_least(outcome.percent_right(|call| process.truth[&call.id].is_some()), 98.0);
    }
}

pub fn waiting_beside_background_work(seed: u64) -> Process {
    let (mut process, mut at_ns) = (Process::new(seed), EPOCH_NS);
    while at_ns < EPOCH_NS + ms(6e4) {
        at_ns = process.serve_one("GET /poll", at_ns, |handler| handler.wait(300.0)) + ms(0.5);
    }
    for _ in 0..180 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..6e4));
        process.background("query", at_ns);
    }
    process
}

#[test]
fn requests_that_only_wait_are_not_sure_of_the_background_work_that_they_adopt() {
    for seed in 0..12 {
        assert!(waiting_beside_background_work(seed).link().percent_sure_from(0.0) < 2.0, "seed {seed}");
    }
}

#[test]
fn requests_that_arrive_ten_at_once_are_not_sure_of_calls_that_they_may_have_traded() {
    let (mut process, mut at_ns) = (Process::new(9), EPOCH_NS);
    process.gap_ms = 0.5;
    for _ in 0..120 {
        at_ns += process.about_ns(400.0);
        for place in 0..10 {
            process.serve_one("GET /page", at_ns + ms(0.03) * place, |handler| {
                for (method, median_ms) in [("auth", 5.0), ("items", 20.0), ("price", 15.0)] {
                    handler.call(method, median_ms);
                }
            });
        }
    }
    let outcome = process.link();
    assert!(outcome.percent() < 90.0 && outcome.linker.reports()[0].below_floor);
    assert_at_least(100.0 * f64::from(sure_shares(&outcome).1), 95.0);
    assert_at_least(outcome.percent_exact_if_sure_from(0.0), 90.0);
}

/// After these seconds of requests that come one by one, 120 bursts of so many.
fn with_bursts(seed: u64, calm_s: f64, size: i64, handle: impl Fn(&mut Handler)) -> Process {
    let (mut process, mut at_ns) = (Process::new(seed), EPOCH_NS + ms(1e3 * calm_s));
    process.gap_ms = 0.5;
    process.serve("GET /page", 20.0, 0.0..calm_s, &handle);
    for _ in 0..120 {
        at_ns += process.about_ns(400.0);
        (0..size).for_each(|place| _ = process.serve_one("GET /page", at_ns + ms(0.03) * place, &handle));
    }
    process
}

fn call_in_parallel(handler: &mut Handler) {
    handler.call("auth", 5.0);
    handler.fan_out(&["items", "price", "reviews"], 20.0);
}

#[test]
fn bursts_that_begin_after_a_process_has_settled_are_doubted_too() {
    for seed in 0..3 {
        let process = with_bursts(seed, 60.0, 4, call_in_parallel);
        assert_at_least(process.link().percent_exact_if_sure_from(70.0), 90.0);
    }
}

/// Bursts of eight get under 90% of links. Returns the share of the time in which they are flagged.
fn flagged_share_in_bursts_with_parallel_calls() -> f64 {
    let processes = [0, 1, 2, 3].map(|seed| with_bursts(seed, 0.0, 8, call_in_parallel));
    let mean = |of: fn(&Process) -> f64| processes.iter().map(of).sum::<f64>() / 4.0;
    assert!(mean(|process| process.link().percent_right_during(10.0..50.0)) < 90.0, "they were to be hard");
    mean(|process| process.flagged_share_from(10.0))
}

#[test]
fn bursts_of_requests_with_parallel_calls_are_flagged() {
    assert_at_least(100.0 * flagged_share_in_bursts_with_parallel_calls(), 95.0);
}

/// Beside steady traffic, a report is asked for every 8 s or so. It works for a while before each of its hundred calls.
fn with_reports() -> Process {
    let (mut process, mut at_ns) = (Process::new(1), EPOCH_NS);
    process.serve("GET /page", 30.0, 0.0..160.0, |handler| _ = handler.call("query", 200.0));
    for _ in 0..18 {
        at_ns += ms(process.rng.random_range(5e3..11e3));
        process.serve_one("PUT /report", at_ns, |handler| {
            for _ in 0..100 {
                handler.now_ns += ms(handler.process.rng.random_range(5.0..30.0));
                handler.call("row", 1.5);
            }
            handler.wait(50.0);
        });
    }
    process
}

/// How many of the reports that began in these seconds are sure, and lack a call.
fn sure_but_may_lack_calls_reports(process: &Process, seconds: Range<f64>) -> usize {
    let outcome = process.link();
    let lacks = |id| process.truth.iter().any(|(&call, &request)| request == Some(id) && !outcome.is_right(call));
    let requests = outcome.requests_from(seconds.start).filter(|it| it.0.start_ns < EPOCH_NS + ms(1e3 * seconds.end));
    requests
        .filter(|(it, confidence)| it.method.as_str() == "PUT /report" && *confidence >= 0.9 && lacks(it.id))
        .count()
}

#[test]
fn long_requests_whose_calls_follow_no_event_are_not_sure_without_them() {
    assert_eq!(sure_but_may_lack_calls_reports(&with_reports(), 80.0..160.0), 0);
    let process = with_reports();
    assert!(process.link().percent() >= 90.0 || process.flagged_share_from(80.0) > 0.2);
}

#[test]
fn not_even_the_first_long_requests_are_sure_without_their_calls() {
    assert_eq!(sure_but_may_lack_calls_reports(&with_reports(), 0.0..80.0), 0);
}

/// Reports of two seconds beside steady traffic: at random with so many open on average, or from so many customers without a break.
fn with_open_reports(seed: u64, at_once: f64, is_steady: bool, callee: &str) -> Process {
    let mut process = Process::new(seed);
    process.serve("GET /page", 30.0, 0.0..90.0, |handler| _ = handler.call("query", 200.0));
    let report = |handler: &mut Handler| {
        for _ in 0..handler.process.rng.random_range(2..=6) {
            handler.wait(350.0);
            handler.call(callee, 5.0);
        }
        handler.wait(350.0);
    };
    if !is_steady {
        process.serve("PUT /report", at_once / 2.0, 0.0..90.0, report);
    }
    for _ in 0..if is_steady { at_once as usize } else { 0 } {
        let mut at_ns = EPOCH_NS + process.about_ns(100.0);
        while at_ns < EPOCH_NS + ms(9e4) {
            at_ns = process.serve_one("PUT /report", at_ns, report) + ms(0.5);
        }
    }
    process
}

#[test]
fn the_calls_of_long_requests_that_are_mostly_open_are_no_sure_background_work() {
    let loads = [(0.7, false), (2.0, false), (8.0, false), (1.0, true), (4.0, true)];
    for (seed, (at_once, is_steady)) in (0..).zip(loads) {
        for callee in ["row", "query"] {
            let process = with_open_reports(seed, at_once, is_steady, callee);
            let outcome = process.link();
            let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
            let disowned = outcome.fragments.iter().filter(is_background).count();
            let may_lack_calls = sure_but_may_lack_calls_reports(&process, 0.0..90.0);
            let reports = outcome.requests_from(0.0).filter(|it| it.0.method.as_str() == "PUT /report").count();
            let calls = process.truth.len() + reports - outcome.requests_from(0.0).count();
            assert!(
                100 * disowned <= calls && 50 * may_lack_calls <= reports,
                "seed {seed}: {disowned} calls, {may_lack_calls} reports"
            );
        }
    }
}

#[test]
fn a_job_that_runs_beside_some_long_requests_by_chance_stays_background_work() {
    for seed in 0..4 {
        let mut process = Process::new(seed);
        process.serve("GET /page", 30.0, 0.0..200.0, |handler| _ = handler.call("query", 200.0));
        for (method, per_second) in [("GET /export", 0.05), ("GET /search", 0.2), ("GET /poll", 0.5)] {
            process.serve(method, per_second, 0.0..200.0, |handler| _ = handler.call(method, 2000.0));
        }
        for _ in 0..30 {
            let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..2e5));
            (0..50).for_each(|place| process.background("row", at_ns + place * ms(20.0)));
        }
        let is_lost = |it: &&Fragment| matches!(it, Fragment::Lone { call, why: Parentless::NotFound } if call.start_ns > EPOCH_NS + ms(4e4));
        assert!(process.link().fragments.iter().filter(is_lost).count() < 15, "seed {seed}");
    }
}

/// The records are like those of `known_issue_an_event_loop_that_waits_before_its_last_call_is_not_flagged`.
#[test]
fn a_process_that_keeps_no_order_and_waits_before_its_last_call_is_flagged() {
    let process = crate::known_issues::waiting_before_the_last_call();
    assert!(process.link().percent_right_during(10.0..20.0) < 90.0 && process.flagged_share_from(10.0) > 0.9);
}

#[test]
fn no_call_of_a_short_capture_of_a_saturated_process_passes_for_background_work() {
    let mut process = Process::new(3);
    process.gap_ms = 400.0;
    serve_shop(&mut process, 100.0, 0.0..5.0);
    let (from_ns, until_ns) = (EPOCH_NS + 3 * SECOND_NS, EPOCH_NS + 5 * SECOND_NS);
    process.spans.retain(|span| span.start_ns >= from_ns);
    let mut batches = process.batches();
    batches.retain(|batch| (from_ns + 1..=until_ns).contains(&batch.watermark_ns));
    batches.last_mut().unwrap().last = true;
    // A file is linked twice, and the first time only to learn.
    let mut linker = HostLinker::new("host".into(), Options::default());
    for _ in 0..2 {
        let fragments = linker.step(&batches, &Library::default()).fragments;
        let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
        assert_eq!(fragments.iter().filter(is_background).count(), 0);
        linker = HostLinker::restore("host".into(), Options::default(), &linker.save()).unwrap();
    }
}
