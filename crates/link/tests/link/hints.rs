//! A hint that turns false costs nothing, even in its first moments.

use rand::Rng;
use reqpath_records::{Kind, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::process::{EPOCH_NS, Process, assert_at_least, serve_shop};

/// `mark` is given each span, its request's number, a random one of four, and whether the hint has turned.
fn percents_before_and_after(mark: impl Fn(&mut Span, u32, u32, bool)) -> (f64, f64) {
    let mut process = Process::new(1);
    process.gap_ms = 1.5;
    serve_shop(&mut process, 1500.0, 0.0..6.0);
    let numbers: FxHashMap<_, u32> = process.spans.iter().map(|span| (span.id, 10 + span.seq % 100_000)).collect();
    for span in &mut process.spans {
        let request = process.truth.get(&span.id).copied().flatten().unwrap_or(span.id);
        mark(span, numbers[&request], process.rng.random_range(1..5), span.start_ns >= EPOCH_NS + 4 * SECOND_NS);
    }
    let outcome = process.link();
    (outcome.percent_right_during(2.0..3.0), outcome.percent_right_during(4.0..5.0))
}

#[test]
fn exact_threads_and_sizes_are_dropped_as_soon_as_they_turn_random() {
    let (without_before, without_after) = percents_before_and_after(|_, _, _, _| {});
    let marks: [fn(&mut Span, u32, u32, bool); 3] = [
        |span, own, pooled, has_turned| {
            span.thread = if has_turned && span.kind == Kind::Client { pooled } else { own }
        },
        |span, own, pooled, has_turned| span.thread = if has_turned { pooled } else { own },
        |span, own, _, has_turned| span.req_bytes = if has_turned { span.seq % 100_000 } else { own },
    ];
    for mark in marks {
        let (before, after) = percents_before_and_after(mark);
        assert_at_least(before, without_before + 1.0);
        assert_at_least(after, without_after - 0.5);
    }
}
