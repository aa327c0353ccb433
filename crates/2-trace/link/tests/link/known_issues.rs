//! Traffic on which a promise is still broken. Each test states the promise, and is expected to fail.

use rand::Rng;
use reqpath_records::Fragment;

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms, serve_shop};

fn assert_nine_in_ten_are_right(gap_ms: f64, per_second: f64, seconds: f64, handle: impl Fn(&mut Handler)) {
    let mut process = Process::new(1);
    process.gap_ms = gap_ms;
    process.serve("GET /report", per_second, 0.0..seconds, handle);
    assert_at_least(process.link().percent_right_during(seconds / 2.0..seconds), 90.0);
}

#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_long_loops_are_told_apart_at_500_at_once() {
    assert_nine_in_ten_are_right(0.15, 400.0, 4.0, |handler| {
        (0..handler.process.rng.random_range(1..=40)).for_each(|_| _ = handler.call("row", 60.0));
    });
}

#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_wide_fan_outs_are_told_apart_at_500_at_once() {
    assert_nine_in_ten_are_right(0.15, 1500.0, 2.0, |handler| {
        handler.call("token", 80.0);
        handler.fan_out(&["shard"; 20], 80.0);
        handler.call("merge", 80.0);
    });
}

/// As in a threaded Flask service with no thread ids.
#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_a_call_that_a_wait_follows_is_linked_at_500_at_once() {
    assert_nine_in_ten_are_right(1.0, 1000.0, 4.0, |handler| {
        handler.call("query", 20.0);
        handler.wait(450.0);
    });
}

/// As in a retry storm, or a process that is short of CPU.
#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_a_process_with_gaps_of_milliseconds_is_linked_at_500_at_once() {
    let mut process = Process::new(1);
    process.gap_ms = 8.0;
    serve_shop(&mut process, 1000.0, 0.0..4.0);
    assert_at_least(process.link().percent_right_during(2.0..4.0), 90.0);
}

#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_overlapping_requests_that_poll_keep_their_calls() {
    assert_nine_in_ten_are_right(0.15, 0.3, 300.0, |handler| {
        handler.call("submit", 10.0);
        for _ in 0..handler.process.rng.random_range(8..20) {
            handler.now_ns += ms(handler.process.rng.random_range(980.0..1020.0));
            handler.call("poll", 10.0);
        }
    });
}

#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_loops_that_share_a_connection_are_told_apart() {
    assert_at_least(crate::rivals::loops(false).link().percent(), 90.0);
}

/// Half of the calls are sent 10 ms after their request's response.
fn with_late_calls() -> Process {
    let mut process = Process::new(1);
    process.serve("POST /order", 10.0, 0.0..30.0, |handler| {
        handler.call("store", 10.0);
        handler.send_at(handler.now_ns + ms(10.0), "audit", 5.0);
    });
    process
}

#[test]
#[should_panic(expected = "sure requests lack a call")]
fn known_issue_a_request_that_lacks_a_late_call_is_not_sure() {
    let process = with_late_calls();
    let outcome = process.link();
    let is_sure = |fragment: &&Fragment| match fragment {
        Fragment::Request { request, confidence, .. } => {
            request.start_ns > EPOCH_NS + ms(10_000.0) && *confidence >= 0.9
        }
        _ => false,
    };
    let sure: Vec<_> = outcome.fragments.iter().filter(is_sure).map(|fragment| Some(fragment.head().id)).collect();
    let lacking = process.truth.iter().filter(|(call, request)| sure.contains(request) && !outcome.is_right(**call));
    assert!(10 * lacking.count() <= sure.len(), "sure requests lack a call");
}

#[test]
#[should_panic(expected = "not flagged")]
fn known_issue_an_instance_that_loses_its_late_calls_is_flagged() {
    let process = with_late_calls();
    let outcome = process.link();
    assert!(outcome.percent() >= 90.0 || outcome.linker.reports()[0].below_floor, "under 90% and not flagged");
}
