//! A hint that turns false costs nothing, even in its first moments.

use rand::Rng;
use reqpath_records::{Kind, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::process::{EPOCH_NS, Process, assert_at_least, serve_shop};

/// `mark` is given each span, its request's number, a random one of four, and whether the hint has turned.
fn percents_before_and_after(seed: u64, mark: impl Fn(&mut Span, u32, u32, bool)) -> (f64, f64) {
    let mut process = Process::new(seed);
    // The plans are learned while gaps are short.
    for (gap_ms, seconds) in [(0.5, 0.0..1.0), (1.4, 1.0..5.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 2000.0, seconds);
    }
    let numbers: FxHashMap<_, u32> = process.spans.iter().map(|span| (span.id, 10 + span.seq % 100_000)).collect();
    for span in &mut process.spans {
        let request = process.truth.get(&span.id).copied().flatten().unwrap_or(span.id);
        mark(span, numbers[&request], process.rng.random_range(1..5), span.start_ns >= EPOCH_NS + 4 * SECOND_NS);
    }
    let outcome = process.link();
    (outcome.percent_right_during(2.0..3.0), outcome.percent_right_during(4.0..4.5))
}

#[test]
fn exact_threads_and_sizes_are_dropped_as_soon_as_they_turn_random() {
    let marks: [fn(&mut Span, u32, u32, bool); 3] = [
        |span, own, pooled, has_turned| {
            span.thread = if has_turned && span.kind == Kind::Client { pooled } else { own }
        },
        |span, own, pooled, has_turned| span.thread = if has_turned { pooled } else { own },
        |span, own, _, has_turned| span.req_bytes = if has_turned { span.seq % 100_000 } else { own },
    ];
    // Any change moves half a second of one run by up to a point. Keeping the first hint alone would lose over four.
    let mut mean_gain = 0.0;
    for (seed, mark) in (1..).zip(marks) {
        let (without_before, without_after) = percents_before_and_after(seed, |_, _, _, _| {});
        assert!(
            (85.0..99.0).contains(&without_after),
            "timing alone gets {without_after}%, where a loss would not show"
        );
        let (before, after) = percents_before_and_after(seed, mark);
        assert_at_least(before, without_before + 1.0);
        mean_gain += (after - without_after) / 3.0;
    }
    assert!(mean_gain > -0.7, "{:.2} points were lost", -mean_gain);
}
