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

/// Calls that follow their inputs promptly hide the wait best, since some always fit.
#[test]
fn a_call_after_a_wait_is_found_where_prompt_steps_would_take_it_up() {
    let mut process = Process::new(4);
    process.gap_ms = 1.0;
    process.serve("GET /checkout", 250.0, 0.0..20.0, |handler| {
        handler.call("stock", 4.0);
        handler.now_ns += ms(handler.process.rng.random_range(1500.0..2500.0));
        handler.call("order", 4.0);
    });
    assert_at_least(process.link().percent_right_during(10.0..20.0), 75.0);
}

#[test]
fn one_request_at_a_time_keeps_a_call_between_two_waits() {
    for pause_ms in [300.0, 0.5] {
        let (mut process, mut at_ns) = (Process::new(3), EPOCH_NS);
        for _ in 0..120 {
            at_ns = process.about_ns(pause_ms)
                + process.serve_one("POST /upload", at_ns, |handler| {
                    handler.now_ns += ms(handler.process.rng.random_range(120.0..180.0));
                    handler.call("store", 4.0);
                    handler.now_ns += ms(handler.process.rng.random_range(120.0..180.0));
                });
        }
        process.link().assert_right_and_sure_from(10.0);
    }
}

#[test]
fn an_open_stream_leaves_background_work_alone() {
    for others_per_second in [0.2, 50.0] {
        let mut process = Process::new(5);
        process.serve("GET /page", others_per_second, 0.0..80.0, |handler| _ = handler.call("query", 4.0));
        process.serve_one("GET /events", EPOCH_NS + ms(5000.0), |handler| {
            handler.call("session", 4.0);
            handler.now_ns += ms(75_000.0);
        });
        let mut at_ns = EPOCH_NS + ms(6000.0);
        while at_ns < EPOCH_NS + ms(75_000.0) {
            process.background("job", at_ns);
            at_ns += ms(process.rng.random_range(10.0..300.0));
        }
        assert_at_least(process.link().percent_right(|call| call.method.as_str() == "job"), 95.0);
    }
}

/// Until one has ended, they look like streams beside background work.
#[test]
fn requests_that_poll_keep_their_calls() {
    let (mut process, mut at_ns) = (Process::new(6), EPOCH_NS);
    for _ in 0..20 {
        at_ns = process.about_ns(3000.0)
            + process.serve_one("POST /convert", at_ns, |handler| {
                handler.call("submit", 10.0);
                for _ in 0..handler.process.rng.random_range(8..20) {
                    handler.wait(1000.0);
                    handler.call("poll", 10.0);
                }
            });
    }
    assert_at_least(process.link().percent_right_during(60.0..1000.0), 97.0);
}

#[test]
fn a_quiet_process_is_not_flagged_for_long_by_its_first_links() {
    for seed in 1..=3 {
        let (mut process, mut at_ns) = (Process::new(seed), EPOCH_NS);
        while at_ns < EPOCH_NS + ms(60_000.0) {
            at_ns = ms(400.0)
                + process.serve_one("PUT /upload", at_ns, |handler| {
                    handler.wait(150.0);
                    handler.call("store", 4.0);
                    handler.wait(150.0);
                });
        }
        assert_eq!(process.flagged_share_from(15.0), 0.0, "seed {seed}");
    }
}

fn overlapping_polls(seed: u64) -> Process {
    let mut process = Process::new(seed);
    process.serve("GET /report", 0.3, 0.0..300.0, |handler| {
        handler.call("submit", 10.0);
        for _ in 0..handler.process.rng.random_range(8..20) {
            handler.now_ns += ms(handler.process.rng.random_range(980.0..1020.0));
            handler.call("poll", 10.0);
        }
    });
    process
}

#[test]
fn overlapping_requests_that_poll_keep_their_calls() {
    assert_at_least(overlapping_polls(1).link().percent_right_during(150.0..300.0), 90.0);
}

#[test]
fn they_keep_them_from_the_start() {
    let mut first_minute = 0.0;
    for process in (100..112).map(overlapping_polls) {
        let outcome = process.link();
        assert_at_least(outcome.percent(), 88.0);
        first_minute += outcome.percent_right_during(0.0..60.0) / 12.0;
    }
    assert_at_least(first_minute, 90.0);
}
