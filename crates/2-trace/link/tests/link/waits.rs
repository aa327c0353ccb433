//! Calls that follow a wait which the agent cannot see.

use rand::Rng;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

#[test]
fn a_call_after_a_long_wait_is_found_from_the_response() {
    let mut process = Process::new(1);
    process.serve("GET /checkout", 250.0, 0.0..20.0, |handler| {
        handler.call("stock", 4.0);
        handler.now_ns += ms(handler.process.rng.random_range(1500.0..2500.0));
        handler.call("order", 4.0);
    });
    assert_at_least(process.link().percent_right_during(8.0..20.0), 95.0);
}

#[test]
fn background_work_beside_requests_that_end_in_a_wait_is_left_alone() {
    let mut process = Process::new(2);
    process.serve("GET /checkout", 250.0, 0.0..20.0, |handler| {
        handler.call("stock", 4.0);
        handler.wait(500.0);
    });
    for _ in 0..2000 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..20_000.0));
        process.background("job", at_ns);
    }
    assert_at_least(process.link().percent_right(|call| call.method.as_str() == "job"), 95.0);
}

#[test]
fn one_request_at_a_time_keeps_a_call_between_two_waits() {
    let (mut process, mut at_ns) = (Process::new(3), EPOCH_NS);
    for _ in 0..120 {
        at_ns = process.about_ns(300.0)
            + process.serve_one("POST /upload", at_ns, |handler| {
                handler.now_ns += ms(handler.process.rng.random_range(120.0..180.0));
                handler.call("store", 4.0);
                handler.now_ns += ms(handler.process.rng.random_range(120.0..180.0));
            });
    }
    assert_at_least(process.link().percent_right_during(10.0..100.0), 99.0);
}
