//! Confidences where gaps of milliseconds leave many links in doubt.

use rand::Rng;
use reqpath_records::{Kind, SECOND_NS};

use crate::process::{EPOCH_NS, Outcome, Process, assert_at_least, ms, serve_shop};

/// Its plans are learned while gaps are short.
fn slowed_shop(seed: u64, gap_ms: f64) -> Process {
    let mut process = Process::new(seed);
    for (gap_ms, seconds) in [(0.5, 0.0..1.0), (gap_ms, 1.0..16.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 500.0, seconds);
    }
    process
}

/// Mean confidence less the share right, in points, of the links made after this many seconds.
fn excess_after(process: &Process, outcome: &Outcome, seconds: i64) -> f32 {
    let late_calls =
        process.spans.iter().filter(|it| it.kind == Kind::Client && it.start_ns > EPOCH_NS + seconds * SECOND_NS);
    let links =
        late_calls.filter_map(|call| Some((outcome.links.get(&call.id)?.1.confidence, outcome.is_right(call.id))));
    let excesses: Vec<f32> = links.map(|(confidence, is_right)| confidence - f32::from(is_right)).collect();
    100.0 * excesses.iter().sum::<f32>() / excesses.len() as f32
}

#[test]
fn a_process_in_some_doubt_measures_its_confidences() {
    let process = slowed_shop(41, 5.0);
    let outcome = process.link();
    let error = excess_after(&process, &outcome, 10);
    assert!(outcome.percent_right_during(10.0..16.0) < 95.0, "with so little doubt an error would not show");
    assert!((-8.0..2.0).contains(&error), "confidence is off by {error} points");
}

#[test]
fn loops_whose_firm_bids_hide_their_doubt_are_flagged() {
    let mut process = Process::new(42);
    process.gap_ms = 0.12;
    process.serve("GET /list", 1000.0, 0.0..10.0, |handler| {
        handler.call("list", 60.0);
        (0..handler.process.rng.random_range(1..=12)).for_each(|_| _ = handler.call("row", 60.0));
    });
    let outcome = process.search(&Default::default());
    let error = excess_after(&process, &outcome, 7);
    assert!(outcome.percent_right_during(7.0..10.0) < 90.0, "the input is meant to be too hard");
    assert!(outcome.linker.reports()[0].below_floor);
    assert!(error.abs() < 5.0, "confidence is off by {error} points");
}

#[test]
fn background_calls_of_a_class_that_requests_use_cost_them_little_more_than_sureness() {
    let mut process = Process::new(43);
    process.serve("GET /order", 15.0, 0.0..120.0, |handler| {
        handler.call("price", 300.0);
        handler.call("query", 3.0);
    });
    process.serve("GET /price", 5.0, 0.0..120.0, |handler| _ = handler.call("price", 300.0));
    for _ in 0..240 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..12e4));
        process.background("query", at_ns);
    }
    let outcome = process.link();
    let likely = outcome.requests_from(30.0).filter(|(_, confidence)| *confidence >= 0.84).count();
    assert_at_least(100.0 * likely as f64 / outcome.requests_from(30.0).count() as f64, 97.0);
}
