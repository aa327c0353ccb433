//! Rare pauses, after which some inputs wait while their neighbours do not.

use rand::Rng;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

/// As when one thread accepts requests, and each response wakes a thread of its own.
#[test]
fn a_request_that_waits_while_returns_are_served_keeps_its_calls() {
    let is_paused = |now_ns: i64| (now_ns - EPOCH_NS) % ms(1000.0) < ms(15.0);
    let mut process = Process::new(51);
    process.serve("GET /order", 2500.0, 0.0..10.0, |handler| {
        if is_paused(handler.now_ns) {
            handler.now_ns += ms(handler.process.rng.random_range(5.0..15.0));
        }
        for method in ["token", "query", "stock"] {
            handler.call(method, 60.0);
        }
    });
    let paused: std::collections::BTreeSet<_> = process
        .spans
        .iter()
        .filter(|span| span.start_ns > EPOCH_NS + ms(2000.0) && is_paused(span.start_ns))
        .map(|span| span.id)
        .collect();
    let is_of_paused = |call| process.truth[&call].is_some_and(|request| paused.contains(&request));
    assert_at_least(process.link().percent_right(|call| is_of_paused(call.id)), 90.0);
}
