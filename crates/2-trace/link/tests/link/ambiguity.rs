//! A crowded process whose own gaps grow tenfold while a callee times out and is retried.

use rand::Rng;
use reqpath_records::{Fragment, Kind};

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms, serve_shop};

const SLOW_S: std::ops::Range<f64> = 2.0..6.0;

/// Makes a call, at the speed that the process has at that moment. Returns whether it succeeded.
fn call(handler: &mut Handler, method: &str, median_ms: f64, failure_chance: f64) -> bool {
    let is_slow = |now_ns: i64| SLOW_S.contains(&((now_ns - EPOCH_NS) as f64 / 1e9));
    let fails = is_slow(handler.now_ns) && handler.chance(failure_chance);
    handler.process.gap_ms = if is_slow(handler.now_ns) { 1.5 } else { 0.15 };
    handler.call(method, median_ms).error = Some(fails);
    handler.process.gap_ms = if is_slow(handler.now_ns) { 1.5 } else { 0.15 };
    !fails
}

fn look_up(handler: &mut Handler, items: usize) {
    call(handler, "query", 70.0, 0.0);
    for _ in 0..items {
        if call(handler, "stock", 300.0, 0.3) {
            continue;
        }
        handler.now_ns += ms(handler.process.rng.random_range(19.0..31.0));
        if !call(handler, "stock", 300.0, 0.3) {
            handler.request().error = Some(true);
            return;
        }
    }
}

#[test]
fn a_starved_process_keeps_most_links_and_recovers() {
    let mut process = Process::new(31);
    process.serve("GET /order", 1500.0, 0.0..9.0, |handler| {
        call(handler, "token", 25.0, 0.0);
        look_up(handler, 1);
    });
    process.serve("GET /manifest", 300.0, 0.0..9.0, |handler| {
        let items = handler.process.rng.random_range(1..=6);
        look_up(handler, items);
    });
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(SLOW_S), 75.0);
    assert_at_least(outcome.percent_right_during(6.0..7.0), 96.0);
    assert_at_least(outcome.percent_right_during(7.0..9.0), 98.5);

    let failed = process.spans.iter().filter(|span| span.kind == Kind::Server && span.failed()).count();
    let is_explained = |fragment: &&Fragment| match fragment {
        Fragment::Request { request, calls, .. } => request.failed() && calls.iter().any(|call| call.span.failed()),
        _ => false,
    };
    let explained = outcome.fragments.iter().filter(is_explained).count();
    assert_at_least(100.0 * explained as f64 / failed as f64, 99.5);
}

/// In high ambiguity it would get 94%, and have doubt enough to stay there.
#[test]
fn a_blurred_process_that_links_well_is_left_out_of_high_ambiguity() {
    let mut process = Process::new(3);
    for (gap_ms, seconds) in [(0.5, 0.0..1.0), (1.4, 1.0..5.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 2000.0, seconds);
    }
    assert_at_least(process.link().percent_right_during(2.0..4.5), 96.5);
}
