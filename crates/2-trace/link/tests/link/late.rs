//! Calls that come after their request has left, and background work that must not be taken for them.

use std::cell::Cell;
use std::ops::Range;

use rand::Rng;
use reqpath_records::{Exchange, Fragment, Kin, Parentless, Span};

use crate::process::{EPOCH_NS, Outcome, Process, assert_at_least, assert_nine_in_ten, ms};

/// Half of the calls are sent after their request's response, by so many milliseconds.
fn with_late_calls(per_second: f64, lag_ms: Range<f64>) -> Process {
    let mut process = Process::new(1);
    process.serve("POST /order", per_second, 0.0..40.0, |handler| {
        handler.call("store", 10.0);
        let lag_ns = ms(handler.process.rng.random_range(lag_ms.clone()));
        handler.send_at(handler.now_ns + lag_ns, "audit", 5.0);
    });
    process
}

#[test]
fn a_call_that_is_sent_after_the_response_goes_to_its_request() {
    let process = with_late_calls(10.0, 10.0..11.0);
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(10.0..40.0), 98.0);
    assert_at_least(outcome.percent_sure_from(10.0), 90.0);
    assert_at_least(outcome.percent_exact_if_sure_from(10.0), 90.0);
    assert!(!outcome.linker.reports()[0].below_floor);
}

/// Every request sends a call this long after its response.
fn with_constant_lag(per_second: f64, seconds: f64, lag_ms: f64) -> Process {
    let mut process = Process::new(1);
    process.serve("POST /order", per_second, 0.0..seconds, |handler| {
        handler.call("store", 10.0);
        handler.send_at(handler.now_ns + ms(lag_ms), "audit", 5.0);
    });
    process
}

#[test]
fn a_request_that_lacks_a_late_call_is_not_sure() {
    assert_at_least(with_constant_lag(10.0, 30.0, 10.0).link().percent_exact_if_sure_from(10.0), 90.0);
}

#[test]
fn late_calls_are_linked_after_the_first_few() {
    for (per_second, seconds, lag_ms) in [(10.0, 30.0, 10.0), (0.3, 120.0, 10.0), (1.0, 120.0, 3e3), (1.0, 120.0, 12e3)]
    {
        let process = with_constant_lag(per_second, seconds, lag_ms);
        let (outcome, learned_s) = (process.link(), 6.0 / per_second + lag_ms / 1e3);
        assert_at_least(outcome.percent(), 90.0);
        assert_at_least(outcome.percent_right_during(learned_s..f64::MAX), 98.0);
        assert_at_least(outcome.percent_exact_if_sure_from(learned_s), 95.0);
        assert!(process.flagged_share_from(0.7 * seconds) < 0.05);
    }
}

/// This share of the requests sends a call so many seconds after its response.
fn with_far_calls(per_second: f64, seconds: f64, share: f64, lag_s: Range<f64>) -> Process {
    let mut process = Process::new(7);
    process.serve("POST /order", per_second, 0.0..seconds, |handler| {
        handler.call("store", 10.0);
        if handler.chance(share) {
            let lag_ns = ms(1e3 * handler.process.rng.random_range(lag_s.clone()));
            handler.send_at(handler.now_ns + lag_ns, "audit", 5.0);
        }
    });
    process
}

/// Of these calls from this second on: the percentage that are sure background work.
pub fn percent_disowned(process: &Process, outcome: &Outcome, method: &str, second: f64) -> f64 {
    let is_counted = |call: &Span| call.method.as_str() == method && call.start_ns >= EPOCH_NS + ms(1e3 * second);
    let is_disowned =
        |it: &&Fragment| matches!(it, Fragment::Lone { call, why: Parentless::Background } if is_counted(call));
    let calls = process.spans.iter().filter(|call| is_counted(call)).count();
    100.0 * outcome.fragments.iter().filter(is_disowned).count() as f64 / calls as f64
}

/// The percentage of these calls that are complete traces of their own, whether or not they are proved background work.
pub fn percent_complete_and_alone(outcome: &Outcome, method: &str) -> f64 {
    let is_counted = |call: &Span| call.method.as_str() == method && outcome.process.truth.get(&call.id) == Some(&None);
    let is_alone = |it: &&Fragment| matches!(it, Fragment::Lone { call, why: Parentless::Background | Parentless::Unproven } if is_counted(call));
    let calls = outcome.process.spans.iter().filter(|call| is_counted(call)).count();
    100.0 * outcome.fragments.iter().filter(is_alone).count() as f64 / calls as f64
}

#[test]
fn calls_that_come_minutes_or_hundreds_of_responses_late_are_linked() {
    for (per_second, seconds, lag_s) in
        [(1.0, 400.0, 40.0), (1.0, 3000.0, 300.0), (10.0, 400.0, 60.0), (50.0, 60.0, 4.0)]
    {
        let process = with_far_calls(per_second, seconds, 1.0, lag_s..lag_s + 1e-3);
        let is_counted =
            |call: &Span| call.method.as_str() == "audit" && call.start_ns > EPOCH_NS + ms(500.0 * seconds);
        assert_at_least(process.link().percent_right(is_counted), 85.0);
    }
}

#[test]
fn far_calls_that_cannot_be_linked_are_no_sure_background_work() {
    for (per_second, seconds, share, lag_s) in [
        (1000.0, 20.0, 1.0, 0.5..0.501),
        (100.0, 60.0, 0.3, 2.0..2.05),
        (100.0, 40.0, 1.0, 0.1..2.0),
        (10.0, 300.0, 1.0, 40.0..60.0),
        (5.0, 800.0, 0.5, 45.0..46.0),
        (0.2, 10_000.0, 1.0, 3600.0..3660.0),
    ] {
        let process = with_far_calls(per_second, seconds, share, lag_s);
        let outcome = process.link();
        let disowned = percent_disowned(&process, &outcome, "audit", seconds / 2.0);
        assert!(disowned < 1.0, "{disowned}% at {per_second} a second");
        assert_at_least(outcome.percent_exact_if_sure_from(seconds / 2.0), 90.0);
    }
}

#[test]
fn a_job_that_only_swells_with_the_traffic_is_neither_adopted_nor_lost() {
    for seed in 0..6 {
        let mut process = Process::new(seed);
        for from_s in (0..20).map(|swell| 30.0 * f64::from(swell)) {
            let load = process.rng.random_range(0.3..2.0);
            for (method, per_second) in [("GET /page", 20.0), ("GET /cart", 6.0), ("POST /order", 0.7)] {
                process.serve(method, load * per_second, from_s..from_s + 30.0, |it| _ = it.call("query", 3.0));
            }
            for _ in 0..(60.0 * load) as usize {
                let at_s = from_s + process.rng.random_range(0.0..30.0);
                process.background("job", EPOCH_NS + ms(1e3 * at_s));
            }
        }
        assert_at_least(percent_complete_and_alone(&process.link(), "job"), 97.0);
    }
}

#[test]
fn the_first_requests_that_lack_a_late_call_are_not_sure() {
    for (per_second, seconds) in [(0.3, 60.0), (10.0, 5.0), (100.0, 3.0)] {
        assert_at_least(with_constant_lag(per_second, seconds, 10.0).link().percent_exact_if_sure_from(0.0), 90.0);
    }
}

/// A request a second, which awaits a call of about this length.
fn with_periodic_late_calls(store_ms: f64, lag_ms: Range<f64>) -> Process {
    let mut process = Process::new(1);
    for second in 0..100 {
        process.serve_one("POST /sync", EPOCH_NS + ms(1e3 * f64::from(second)), |handler| {
            handler.call("store", store_ms);
            let lag_ns = ms(handler.process.rng.random_range(lag_ms.clone()));
            handler.send_at(handler.now_ns + lag_ns, "audit", 5.0);
        });
    }
    process
}

#[test]
fn a_periodic_request_that_lacks_its_late_call_is_not_sure() {
    let mut process = Process::new(1);
    for second in 0..100 {
        process.serve_one("POST /sync", EPOCH_NS + ms(1e3 * f64::from(second)), |handler| {
            handler.call("store", 1.0);
            handler.send_at(handler.now_ns + ms(10.0), "audit", 5.0);
        });
    }
    assert_at_least(process.link().percent_exact_if_sure_from(30.0), 90.0);
}

#[test]
fn a_periodic_request_is_not_sure_though_the_lag_of_its_late_call_varies() {
    assert_at_least(with_periodic_late_calls(10.0, 10.0..11.0).link().percent_exact_if_sure_from(10.0), 90.0);
}

/// Nothing tells such calls from a timer's that keeps step with the requests.
#[test]
fn a_periodic_request_that_is_steadier_than_its_late_call_is_not_sure() {
    assert_at_least(with_periodic_late_calls(0.3, 10.0..12.0).link().percent_exact_if_sure_from(30.0), 90.0);
}

/// The ping keeps a steady lag after a response, as a late call does. But no other response ever comes between.
fn with_a_ping_after_idle_seconds() -> Process {
    let (mut process, mut at_ns) = (Process::new(1), EPOCH_NS);
    for _ in 0..100 {
        let end_ns = process.serve_one("GET /page", at_ns, |handler| _ = handler.call("query", 20.0));
        let idle_ms = process.rng.random_range(100.0..5_000.0);
        if idle_ms > 2_000.0 {
            process.background("ping", end_ns + ms(2_000.0));
        }
        at_ns = end_ns + ms(idle_ms);
    }
    process
}

#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_the_first_pings_after_idle_seconds_cost_requests_no_confidence() {
    let confidences = Vec::from_iter(with_a_ping_after_idle_seconds().link().requests_from(20.0).map(|it| it.1));
    let sure = confidences.iter().filter(|&&confidence| confidence >= 0.9).count();
    assert_nine_in_ten(100.0 * sure as f64 / confidences.len() as f64, 66.0);
}

#[test]
fn a_ping_after_idle_seconds_leaves_most_requests_sure() {
    let process = with_a_ping_after_idle_seconds();
    let outcome = process.link();
    // The first dozen may as well be late calls.
    let sure = outcome.requests_from(60.0).filter(|(_, confidence)| *confidence >= 0.9).count();
    assert_at_least(100.0 * sure as f64 / outcome.requests_from(60.0).count() as f64, 82.0);
    let is_counted = |call: &Span| call.method.as_str() == "ping" && call.start_ns > EPOCH_NS + ms(6e4);
    assert_at_least(outcome.percent_right(is_counted), 95.0);
}

#[test]
fn timers_of_other_periods_cost_probes_and_rare_requests_no_confidence() {
    for seed in 0..4 {
        let mut process = Process::new(seed);
        process.serve("GET /rare", 0.2, 0.0..200.0, |handler| _ = handler.call("query", 20.0));
        for second in 0..200 {
            let at_ns = EPOCH_NS + ms(1e3 * f64::from(second));
            process.serve_one("GET /status", at_ns, |handler| _ = handler.call("ping", 1.0));
        }
        for (method, period_ms, jitter_ms) in [("flush", 700.0, 1.5), ("renew", 2000.0, 0.1), ("sweep", 1300.0, 20.0)] {
            for tick in 0..(2e5 / period_ms) as u32 {
                let at_ms = 150.0 + period_ms * f64::from(tick) + process.rng.random_range(0.0..jitter_ms);
                process.background(method, EPOCH_NS + ms(at_ms));
            }
        }
        let outcome = process.link();
        let sure = outcome.requests_from(20.0).filter(|(_, confidence)| *confidence >= 0.9).count();
        assert_at_least(100.0 * sure as f64 / outcome.requests_from(20.0).count() as f64, 95.0);
        assert!(process.flagged_share_from(20.0) < 0.02, "seed {seed}");
    }
}

#[test]
fn late_calls_that_cannot_be_told_apart_leave_no_request_sure_and_raise_the_flag() {
    let process = with_late_calls(100.0, 10.0..30.0);
    let outcome = process.link();
    assert!(outcome.percent_right_during(20.0..40.0) < 90.0 && outcome.linker.reports()[0].below_floor);
    assert_at_least(outcome.percent_exact_if_sure_from(20.0), 90.0);
}

#[test]
fn a_timer_that_keeps_step_with_a_probe_is_left_alone() {
    let mut process = Process::new(2);
    for second in 0..300 {
        let at_ns = EPOCH_NS + ms(1e3 * f64::from(second));
        process.serve_one("GET /status", at_ns, |handler| _ = handler.call("ping", 30.0));
        process.background("flush", at_ns + ms(150.0));
    }
    assert_at_least(process.link().percent_right(|call| call.method.as_str() == "flush"), 99.0);
}

#[test]
fn jobs_at_random_times_are_left_alone_and_cost_no_confidence() {
    for seed in 0..6 {
        let mut process = Process::new(seed);
        process.serve("GET /page", 3.0, 0.0..200.0, |handler| _ = handler.call("query", 10.0));
        for _ in 0..150 {
            let (mut at_ns, calls) =
                (EPOCH_NS + ms(process.rng.random_range(0.0..2e5)), process.rng.random_range(1..20));
            for _ in 0..calls {
                process.background("row", at_ns);
                at_ns = process.spans.last().unwrap().last_ns() + process.about_ns(0.15);
            }
        }
        let outcome = process.link();
        assert_at_least(outcome.percent_right(|call| call.method.as_str() == "row"), 97.0);
        assert!(!outcome.linker.reports()[0].below_floor);
    }
}

/// Requests hold a lock, one at a time, for 100 ms. A job wants it about once a second, gets it when no request does, and calls so much later.
fn with_a_job_behind_a_lock(seed: u64, per_second: f64, lag_ms: Range<f64>) -> Process {
    let (mut process, mut held_ns) = (Process::new(seed), Vec::<Range<i64>>::new());
    let (mut at_ns, end_ns) = (EPOCH_NS, EPOCH_NS + ms(2e5));
    while at_ns < end_ns {
        at_ns -= ms(1e3 / per_second * process.rng.random::<f64>().ln());
        let from_ns = held_ns.last().map_or(at_ns, |last| at_ns.max(last.end + ms(0.1)));
        let until_ns = process.serve_one("GET /page", from_ns, |handler| {
            handler.request().start_ns = at_ns;
            handler.call("query", 88.0);
        });
        held_ns.push(from_ns..until_ns);
    }
    at_ns = EPOCH_NS;
    while at_ns < end_ns {
        at_ns += ms(process.rng.random_range(700.0..1300.0));
        let wait =
            |at_ns, held: &Range<i64>| if (held.start - ms(0.2)..held.end).contains(&at_ns) { held.end } else { at_ns };
        at_ns = held_ns.iter().fold(at_ns, wait);
        let lag_ns = ms(process.rng.random_range(lag_ms.clone()));
        process.background("sync", at_ns + lag_ns);
    }
    process
}

/// Of the background calls: the percentage that were given to a request with this confidence or more.
fn percent_adopted(process: &Process, outcome: &Outcome, least: f32) -> f64 {
    let calls = || process.truth.iter().filter(|(_, request)| request.is_none());
    let adopted = calls().filter(|(call, _)| outcome.links.get(call).is_some_and(|link| link.1.confidence >= least));
    100.0 * adopted.count() as f64 / calls().count() as f64
}

#[test]
fn a_job_that_waits_for_a_lock_of_the_requests_is_seldom_adopted_and_not_surely() {
    for (per_second, lag_ms) in [(4.0, 2.5..4.0), (7.0, 2.5..4.0), (4.0, 0.1..0.5), (4.0, 10.0..40.0)] {
        let (mut adopted, mut sure) = (0.0, 0.0);
        for seed in 0..10 {
            let process = with_a_job_behind_a_lock(seed, per_second, lag_ms.clone());
            let outcome = process.link();
            adopted += percent_adopted(&process, &outcome, 0.0) / 10.0;
            sure += percent_adopted(&process, &outcome, 0.9) / 10.0;
        }
        assert!(adopted < 10.0 && sure < 1.0, "{per_second} a second, {lag_ms:?} ms: {adopted}%, and {sure}% surely");
    }
}

/// A job always waits for a thread of a full pool, and calls this long after it. The records are just those of requests of which
/// one in ten sends a call after its response.
fn with_a_job_behind_a_full_pool(seconds: Range<f64>, lag_ms: Range<f64>) -> Process {
    let mut process = Process::new(5);
    process.serve("GET /page", 20.0, seconds, |handler| {
        handler.call("query", 500.0);
        if handler.chance(0.1) {
            let lag_ns = ms(handler.process.rng.random_range(lag_ms.clone()));
            handler.process.background("sync", handler.now_ns + lag_ns);
        }
    });
    process
}

#[test]
fn a_job_that_always_waits_is_in_no_sure_link() {
    let process = with_a_job_behind_a_full_pool(0.0..100.0, 3.0..4.0);
    assert!(percent_adopted(&process, &process.link(), 0.9) < 1.0);
}

#[test]
fn a_known_job_that_begins_to_wait_and_then_calls_at_once_is_in_no_sure_link() {
    let mut process = with_a_job_behind_a_full_pool(20.0..100.0, 0.3..0.6);
    for _ in 0..40 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..2e4));
        process.background("sync", at_ns);
    }
    assert!(percent_adopted(&process, &process.link(), 0.9) < 10.0);
}

#[test]
fn a_job_that_always_waits_and_then_calls_at_once_is_in_no_sure_link() {
    let process = with_a_job_behind_a_full_pool(0.0..100.0, 0.3..0.6);
    assert!(percent_adopted(&process, &process.link(), 0.9) < 10.0, "surely adopted");
}

/// This share of the requests sends a late call. A job that waits for nothing makes so many calls of the same class.
fn with_late_calls_beside_a_job(seed: u64, per_second: f64, store_ms: f64, share: f64, jobs: usize) -> Process {
    let mut process = Process::new(seed);
    process.serve("POST /order", per_second, 0.0..200.0, |handler| {
        handler.call("store", store_ms);
        if handler.chance(share) {
            let lag_ns = ms(handler.process.rng.random_range(3.0..4.0));
            handler.send_at(handler.now_ns + lag_ns, "audit", 5.0);
        }
    });
    for _ in 0..jobs {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..2e5));
        process.background("audit", at_ns);
    }
    process
}

#[test]
fn late_calls_of_only_some_requests_are_sure_beside_a_job_that_waits_for_nothing() {
    let process = with_late_calls_beside_a_job(4, 4.0, 88.0, 0.3, 40);
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(60.0..200.0), 97.0);
    assert_at_least(outcome.percent_sure_from(60.0), 72.0);
}

/// Of those from second 100 on.
fn percent_of_late_calls_linked(process: &Process) -> f64 {
    let is_late = |call: &Span| call.method.as_str() == "audit" && process.truth[&call.id].is_some();
    process.link().percent_right(|call| is_late(call) && call.start_ns > EPOCH_NS + ms(1e5))
}

#[test]
fn late_calls_of_a_method_that_is_never_idle_are_linked_beside_a_busy_job() {
    for (seed, share, jobs) in [(0, 0.05, 200), (1, 0.2, 600)] {
        let process = with_late_calls_beside_a_job(seed, 20.0, 500.0, share, jobs);
        assert_at_least(percent_of_late_calls_linked(&process), 90.0);
        assert!(percent_adopted(&process, &process.link(), 0.9) < 1.0);
    }
}

#[test]
fn rare_late_calls_are_linked_beside_a_job_that_calls_far_more_often() {
    let percent = |seed| percent_of_late_calls_linked(&with_late_calls_beside_a_job(seed, 4.0, 88.0, 0.05, 600));
    assert_at_least((0..4).map(percent).sum::<f64>() / 4.0, 90.0);
}

/// A third of the customers give up. The handler goes on, or is cancelled.
fn with_impatient_customers(goes_on: bool) -> Process {
    let mut process = Process::new(3);
    process.serve("GET /page", 20.0, 0.0..40.0, |handler| {
        let left_after = if handler.chance(0.33) { handler.process.rng.random_range(1..3) } else { 3 };
        for (method, made) in ["token", "query", "stock"].into_iter().zip(1..) {
            let start_ns = handler.call(method, 100.0).start_ns;
            if made == left_after && made < 3 {
                handler.left_ns = Some(handler.process.rng.random_range(start_ns..handler.now_ns));
                if !goes_on {
                    return;
                }
            }
        }
    });
    process
}

#[test]
fn a_request_whose_customer_gave_up_is_sure_only_if_its_handler_stops() {
    assert_at_least(with_impatient_customers(true).link().percent_exact_if_sure_from(0.0), 95.0);
    let process = with_impatient_customers(false);
    let outcome = process.link();
    let abandoned: Vec<_> = outcome.requests_from(20.0).filter(|(request, _)| request.failed()).collect();
    let sure = abandoned.iter().filter(|(_, confidence)| *confidence >= 0.9).count();
    assert_at_least(100.0 * sure as f64 / abandoned.len() as f64, 50.0);
}

/// Each job runs just after the response of the request that queued it, as a late call would.
#[test]
fn the_jobs_that_requests_put_in_a_queue_are_not_their_late_calls() {
    let mut process = Process::new(6);
    process.serve("GET /orders", 120.0, 0.0..40.0, |handler| _ = handler.call("SELECT", 4.0));
    process.serve("POST /orders", 30.0, 0.0..40.0, |handler| {
        handler.call("UPDATE", 4.0);
        handler.call("LPUSH", 0.3);
    });
    let pushes = process.spans.iter().filter(|span| span.method.as_str() == "LPUSH");
    let (mut pushed_ns, mut idle_ns) = (Vec::from_iter(pushes.map(Span::last_ns)), [EPOCH_NS; 4]);
    pushed_ns.sort_unstable();
    for pushed_ns in pushed_ns {
        let asked_ns = idle_ns.iter_mut().min().unwrap();
        process.background("BRPOP", *asked_ns);
        process.spans.last_mut().unwrap().end_ns = Some(pushed_ns.max(*asked_ns) + ms(0.05));
        for method in ["SELECT", "SELECT", "UPDATE"] {
            let start_ns = process.spans.last().unwrap().last_ns() + process.about_ns(0.15);
            process.background(method, start_ns);
        }
        *asked_ns = process.spans.last().unwrap().last_ns() + ms(0.1);
    }
    assert!(percent_adopted(&process, &process.link(), 0.0) < 5.0);
}

#[test]
fn late_calls_of_a_few_requests_at_varying_lags_are_no_sure_background_work() {
    let mut process = Process::new(1);
    process.serve("POST /order", 20.0, 0.0..60.0, |handler| {
        handler.call("store", 3.0);
        if handler.chance(0.2) {
            let lag_ns = ms(handler.process.rng.random_range(2000.0..4000.0));
            handler.send_at(handler.now_ns + lag_ns, "audit", 5.0);
        }
    });
    let outcome = process.link();
    assert_eq!(percent_disowned(&process, &outcome, "audit", 0.0), 0.0);
    assert_at_least(outcome.percent_exact_if_sure_from(5.0), 90.0);
}

#[test]
fn the_first_unawaited_calls_of_a_process_that_is_never_idle_are_no_sure_background_work() {
    for seed in 0..12 {
        let mut process = Process::new(seed);
        process.serve("GET /page", 100.0, 0.0..10.0, |handler| {
            if handler.chance(0.02) {
                handler.react();
                handler.send_at(handler.now_ns, "audit", 500.0);
            }
            handler.call("query", 50.0);
        });
        let disowned = percent_disowned(&process, &process.link(), "audit", 0.0);
        assert!(disowned == 0.0, "{disowned}% pass for background work");
    }
}

/// A producer's thread sends what requests have handed it, whenever it next wakes, and no value tells whose each is.
#[test]
fn late_sends_with_no_value_or_stamp_leave_nothing_sure_and_wrong() {
    let mut process = Process::new(8);
    process.serve("POST /order", 30.0, 0.0..40.0, |handler| {
        handler.call("store", 5.0);
        if handler.chance(0.3) {
            let lag_ns = ms(handler.process.rng.random_range(5.0..1500.0));
            handler.send_at(handler.now_ns + lag_ns, "send orders", 1.0).facts.exchange = Some(Exchange::Send);
        }
    });
    let outcome = process.link();
    assert_eq!(percent_disowned(&process, &outcome, "send orders", 0.0), 0.0);
    assert_at_least(outcome.percent_exact_if_sure_from(2.0), 90.0);
}

/// Each begins as the last returns, like the calls of one long job. Its agent names only that earlier call.
#[test]
fn calls_behind_a_limiter_that_is_never_idle_are_no_sure_background_work() {
    let (mut process, free_ns) = (Process::new(9), Cell::new(0));
    process.serve("GET /page", 50.0, 0.0..20.0, |handler| {
        let named = handler.request().id;
        handler.call("query", 5.0).facts.observed = Some(named);
        let start_ns = handler.now_ns.max(free_ns.get()) + handler.process.about_ns(0.1);
        free_ns.set(handler.send_at(start_ns, "audit", 20.0).last_ns());
    });
    let audits = Vec::from_iter(process.spans.iter_mut().filter(|call| call.method.as_str() == "audit"));
    let first = audits[0].id;
    for call in audits.into_iter().skip(1) {
        (call.facts.observed, call.facts.observed_as) = (Some(first), Some(Kin::Chain));
    }
    let outcome = process.link();
    assert_eq!(percent_disowned(&process, &outcome, "audit", 0.0), 0.0);
    assert_at_least(outcome.percent_exact_if_sure_from(2.0), 90.0);
}
