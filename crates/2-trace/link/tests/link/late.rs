//! Calls that come after their request has left, and background work that must not be taken for them.

use rand::Rng;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

/// Half of the calls are sent after their request's response, by so many milliseconds.
fn with_late_calls(per_second: f64, lag_ms: std::ops::Range<f64>) -> Process {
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
    assert!(2 * abandoned.iter().filter(|(_, confidence)| *confidence >= 0.9).count() > abandoned.len());
}
