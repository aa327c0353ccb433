//! Each kind of plan and of trouble is learned blind.

use rand::Rng;
use reqpath_link::{HostLinker, Library, Matcher, Options};
use reqpath_records::{Fragment, Kind, Parentless, SECOND_NS, Span};

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms, serve_shop};

fn is(method: &'static str) -> impl Fn(&Span) -> bool {
    move |call| call.method.as_str() == method
}

#[test]
fn five_hundred_at_once_are_linked_from_a_cold_start_where_greedy_fails() {
    let mut process = Process::new(1);
    serve_shop(&mut process, 1000.0, 0.0..6.0);
    let outcome = process.link();
    assert_at_least(outcome.percent(), 98.5);
    assert!(!outcome.linker.reports()[0].below_floor);
    let greedy = HostLinker::new("host".into(), Options { matcher: Matcher::Greedy });
    assert!(process.link_with(greedy, &Library::default()).percent() < 70.0);
}

#[test]
fn a_tenfold_jump_in_gaps_is_followed_and_then_forgotten() {
    let mut process = Process::new(2);
    for (gap_ms, seconds) in [(0.05, 0.0..4.0), (0.5, 4.0..8.0), (0.05, 8.0..12.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 600.0, seconds);
    }
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(4.0..5.0), 93.0);
    assert_at_least(outcome.percent_right_during(5.0..8.0), 95.0);
    assert_at_least(outcome.percent_right_during(9.0..12.0), 99.0);
}

#[test]
fn a_deploy_that_changes_the_plan_is_learned() {
    let mut process = Process::new(3);
    serve_shop(&mut process, 600.0, 0.0..5.0);
    process.serve("GET /order", 500.0, 5.0..12.0, |handler| {
        handler.fan_out(&["token", "flags"], 100.0);
        for method in ["stock", "price", "query"] {
            handler.call(method, 100.0);
        }
    });
    assert_at_least(process.link().percent_right_during(9.0..12.0), 98.0);
}

#[test]
fn the_first_retries_and_early_exits_ever_seen_are_linked() {
    let mut process = Process::new(4);
    let order = |failure_chance: f64| {
        move |handler: &mut Handler| {
            handler.call("token", 50.0);
            for attempt in 0..2 {
                let fails = handler.chance(failure_chance);
                handler.call("stock", 100.0).error = Some(fails);
                if !fails {
                    handler.call("query", 50.0);
                    return;
                }
                handler.now_ns += if attempt == 0 { ms(40.0) } else { 0 };
            }
            handler.request().error = Some(true);
        }
    };
    process.serve("GET /order", 500.0, 0.0..4.0, order(0.0));
    process.serve("GET /order", 500.0, 4.0..7.0, order(0.4));
    let outcome = process.link();
    assert_at_least(outcome.percent_right(Span::failed), 95.0);
    assert_at_least(outcome.percent_right_during(4.0..5.0), 95.0);
}

#[test]
fn requests_that_fail_together_each_keep_a_failed_call() {
    let mut process = Process::new(17);
    process.serve("POST /pay", 300.0, 0.0..6.0, |handler| {
        // Arrivals bunch on a 10 ms tick, so nothing tells the requests of one tick apart.
        handler.now_ns -= handler.now_ns % ms(10.0);
        handler.request().start_ns = handler.now_ns;
        handler.call("connect", 0.05).error = Some(true);
        handler.request().error = Some(true);
        handler.now_ns += ms(2.0);
    });
    let outcome = process.link();
    let with_call = outcome
        .fragments
        .iter()
        .filter(|fragment| matches!(fragment, Fragment::Request { calls, .. } if !calls.is_empty()));
    assert_at_least(100.0 * with_call.count() as f64 / process.truth.len() as f64, 90.0);
}

#[test]
fn independent_branches_are_linked() {
    let mut process = Process::new(6);
    process.serve("GET /page", 300.0, 0.0..10.0, |handler| {
        let (start_ns, mut end_ns) = (handler.now_ns, 0);
        for (offset_ms, branch) in [(0.0, ["user", "avatar"]), (0.1, ["feed", "ads"])] {
            handler.now_ns = start_ns + ms(offset_ms);
            branch.iter().for_each(|method| _ = handler.call(method, 80.0));
            end_ns = end_ns.max(handler.now_ns);
        }
        handler.now_ns = end_ns;
    });
    assert_at_least(process.link().percent_right_during(5.0..10.0), 95.0);
}

#[test]
fn calls_that_outlive_their_request_name_it_as_their_cause() {
    let mut process = Process::new(7);
    process.serve("POST /pay", 300.0, 0.0..10.0, |handler| {
        handler.call("ledger", 80.0);
        if handler.chance(0.3) {
            handler.react();
            handler.send_at(handler.now_ns, "notify", 200.0);
        }
    });
    let outcome = process.link();
    assert_at_least(outcome.percent_right(|call| is("notify")(call) && call.start_ns > EPOCH_NS + 3 * SECOND_NS), 90.0);
    assert!(outcome.fragments.iter().any(|fragment| matches!(fragment, Fragment::Detached { late: false, .. })));
}

#[test]
fn long_waits_before_the_first_call_and_after_the_last_are_learned() {
    for waits_first in [true, false] {
        let mut process = Process::new(8);
        process.serve("GET /report", 200.0, 0.0..8.0, |handler| {
            let wait_ns = handler.process.about_ns(150.0);
            handler.now_ns += if waits_first { wait_ns } else { 0 };
            handler.call("query", 5.0);
            handler.now_ns += if waits_first { 0 } else { wait_ns };
        });
        assert_at_least(process.link().percent_right_during(2.0..8.0), 96.0);
    }
}

#[test]
fn a_request_with_hundreds_of_calls_keeps_them() {
    let mut process = Process::new(9);
    process.serve("GET /export", 0.2, 0.0..50.0, |handler| (0..300).for_each(|_| _ = handler.call("query", 2.0)));
    assert_at_least(process.link().percent(), 80.0);
}

#[test]
fn threads_are_used_when_they_help_and_cost_nothing_when_a_pool_misleads() {
    // Gaps so long that timing alone leaves many links in doubt.
    let percent = |call_thread: fn(u32, u32) -> u32| {
        let mut process = Process::new(10);
        process.gap_ms = 6.0;
        process.serve("GET /item", 1500.0, 0.0..5.0, |handler| {
            let (own, pooled) = (handler.process.rng.random_range(100..5000), handler.process.rng.random_range(1..5));
            handler.request().thread = own;
            handler.call("query", 250.0).thread = call_thread(own, pooled);
        });
        process.link().percent_right_during(2.0..5.0)
    };
    let without = percent(|_, _| 0);
    assert!(without < 98.0, "timing alone gets {without}%, which leaves threads nothing to show");
    assert_at_least(percent(|_, pooled| pooled), without - 0.5);
    assert_at_least(percent(|own, _| own), 99.5);
}

#[test]
fn a_hopeless_instance_says_so() {
    let mut process = Process::new(11);
    process.gap_ms = 15.0;
    serve_shop(&mut process, 800.0, 0.0..5.0);
    let outcome = process.link();
    assert!(outcome.percent() < 80.0);
    assert!(outcome.linker.reports()[0].below_floor);
    let unsure = outcome.links.values().filter(|(_, inference)| inference.confidence < 0.5);
    assert!(unsure.filter(|(_, inference)| !inference.runners_up.is_empty()).count() > 1000);
}

#[test]
fn confidence_matches_accuracy() {
    let mut process = Process::new(12);
    process.gap_ms = 0.8;
    serve_shop(&mut process, 1000.0, 0.0..5.0);
    let outcome = process.link();
    let excess =
        outcome.links.iter().map(|(&call, (_, link))| f64::from(link.confidence) - f64::from(outcome.is_right(call)));
    let mean_excess = excess.sum::<f64>() / outcome.links.len() as f64;
    assert!(mean_excess.abs() < 0.02, "confidence is off by {mean_excess}");
}

#[test]
fn a_tunnel_adopts_no_call() {
    let mut process = Process::new(13);
    let tunnel = process.add(Kind::Server, "CONNECT", EPOCH_NS, EPOCH_NS + 600 * SECOND_NS);
    process.serve("GET /item", 5000.0 / 590.0, 1.0..591.0, |handler| _ = handler.call("query", 10.0));
    (5..590).step_by(20).for_each(|second| process.background("flags", EPOCH_NS + second * SECOND_NS));
    let outcome = process.link();
    assert!(outcome.links.values().all(|(parent, _)| *parent != process.spans[tunnel].id));
    assert_at_least(outcome.percent(), 99.8);
}

#[test]
fn timer_calls_stay_alone_with_and_without_requests_in_flight() {
    for per_second in [0.0, 5.0, 800.0] {
        let mut process = Process::new(14);
        serve_shop(&mut process, per_second, 0.0..10.0);
        (0..100).for_each(|tick| process.background("heartbeat", EPOCH_NS + tick * ms(100.0)));
        let outcome = process.link();
        assert_at_least(outcome.percent_right(is("heartbeat")), 95.0);
        let lost = outcome.fragments.iter().filter(
            |fragment| matches!(fragment, Fragment::Lone { call, why: Parentless::NotFound } if is("heartbeat")(call)),
        );
        assert!(lost.count() <= 5);
    }
}

#[test]
fn millisecond_timestamps_still_link_at_low_concurrency() {
    let mut process = Process::new(15);
    serve_shop(&mut process, 40.0, 0.0..30.0);
    for span in &mut process.spans {
        let round = |time_ns: i64| time_ns - time_ns % ms(1.0);
        (span.start_ns, span.end_ns) = (round(span.start_ns), span.end_ns.map(round));
    }
    assert_at_least(process.link().percent(), 97.0);
}

#[test]
fn thousands_of_methods_share_a_bounded_model() {
    let mut process = Process::new(16);
    process.serve("", 1000.0, 0.0..8.0, |handler| {
        let number: u32 = handler.process.rng.random_range(0..5000);
        handler.request().method = format!("GET /page/{number}").as_str().into();
        handler.call(&format!("GET /part/{number}"), 30.0);
    });
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(3.0..8.0), 93.0);
    assert!(outcome.linker.save().len() < 500_000);
}

/// A seed that learns a wait in place of its calls gets under half.
#[test]
fn plans_are_mostly_learned_from_a_cold_start_with_gaps_of_milliseconds() {
    let percent = |seed| {
        let mut process = Process::new(seed);
        process.gap_ms = 2.0;
        serve_shop(&mut process, 1200.0, 0.0..6.0);
        process.link().percent_right_during(3.0..6.0)
    };
    assert_at_least((1..=3).map(percent).sum::<f64>() / 3.0, 85.0);
}
