//! Requests of hundreds or thousands of calls, and jobs that make the same calls as requests.

use rand::Rng;
use reqpath_records::Span;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

#[test]
fn loops_of_a_thousand_queries_stay_with_their_requests() {
    let mut process = Process::new(1);
    process.serve("GET /report", 3.0, 0.0..20.0, |handler| {
        let port = handler.request().ordinal as u16;
        handler.call("GET", 0.5);
        for _ in 0..handler.process.rng.random_range(400..1500) {
            handler.call("SELECT", 1.0).local.port = port;
        }
    });
    assert_at_least(process.link().percent(), 97.0);
}

#[test]
fn rounds_of_wide_fan_outs_stay_with_their_requests() {
    let mut process = Process::new(2);
    process.serve("GET /export", 3.0, 0.0..20.0, |handler| {
        handler.call("GET", 0.5);
        for _ in 0..handler.process.rng.random_range(2..10) {
            let width = handler.process.rng.random_range(16..36);
            handler.fan_out(&vec!["shard"; width], 30.0);
        }
    });
    assert_at_least(process.link().percent(), 95.0);
}

#[test]
fn a_queues_jobs_belong_to_no_request() {
    let mut process = Process::new(3);
    process.serve("GET /orders", 150.0, 0.0..20.0, |handler| {
        (0..handler.process.rng.random_range(1..4)).for_each(|_| _ = handler.call("SELECT", 4.0));
    });
    for _worker in 0..2 {
        let mut now_ns = EPOCH_NS;
        while now_ns < EPOCH_NS + ms(20_000.0) {
            let queries = process.rng.random_range(1..8);
            for method in ["BRPOP"].into_iter().chain(vec!["SELECT"; queries]) {
                let sent_ns = now_ns + process.about_ns(0.15);
                process.background(method, sent_ns);
                now_ns = process.spans[process.spans.len() - 1].last_ns();
            }
        }
    }
    let (outcome, is_job) = (process.link(), |call: &Span| process.truth[&call.id].is_none());
    assert_at_least(outcome.percent_right(is_job), 95.0);
    assert_at_least(outcome.percent_right(|call| !is_job(call)), 95.0);
}
