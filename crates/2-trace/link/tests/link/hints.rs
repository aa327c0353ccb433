//! A hint that turns false costs nothing, even in its first moments.

use rand::Rng;
use reqpath_records::{Kind, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::process::{EPOCH_NS, Process, assert_at_least, serve_shop};

/// Is given each span, its request's number, a random one of four, and whether the hint has turned.
type Mark = fn(&mut Span, u32, u32, bool);

const POOLED_THREADS: Mark = |span, own, pooled, has_turned| span.thread = if has_turned { pooled } else { own };

fn percents_before_and_after(seed: u64, mark: Mark) -> (f64, f64) {
    let mut process = Process::new(seed);
    // The plans are learned while gaps are short.
    for (gap_ms, seconds) in [(0.5, 0.0..1.0), (1.4, 1.0..5.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 2000.0, seconds);
    }
    give_hints(&mut process, mark);
    let outcome = process.link();
    (outcome.percent_right_during(2.0..3.0), outcome.percent_right_during(4.0..4.5))
}

/// They turn at second 4.
fn give_hints(process: &mut Process, mark: Mark) {
    let numbers: FxHashMap<_, u32> = process.spans.iter().map(|span| (span.id, 10 + span.seq % 100_000)).collect();
    for span in &mut process.spans {
        let request = process.truth.get(&span.id).copied().flatten().unwrap_or(span.id);
        mark(span, numbers[&request], process.rng.random_range(1..5), span.start_ns >= EPOCH_NS + 4 * SECOND_NS);
    }
}

#[test]
fn exact_threads_and_sizes_are_dropped_as_soon_as_they_turn_random() {
    let marks: [Mark; 3] = [
        |span, own, pooled, has_turned| {
            span.thread = if has_turned && span.kind == Kind::Client { pooled } else { own }
        },
        POOLED_THREADS,
        |span, own, _, has_turned| span.req_bytes = if has_turned { span.seq % 100_000 } else { own },
    ];
    // Keeping the first hint would lose over four points.
    let mut mean_gain = 0.0;
    for (seed, mark) in (1..).zip(marks) {
        let (without_before, without_after) = percents_before_and_after(seed, |_, _, _, _| {});
        assert!(
            (85.0..99.0).contains(&without_after),
            "timing alone gets {without_after}%, where a loss would not show"
        );
        let (before, after) = percents_before_and_after(seed, mark);
        assert_at_least(before, without_before + 1.0);
        assert_at_least(after, without_after - 0.5);
        mean_gain += (after - without_after) / 3.0;
    }
    assert!(mean_gain > -0.7, "{:.2} points were lost", -mean_gain);
}

/// With a wrong plan behind it, such a process once fell to 5%.
#[test]
fn a_hint_can_be_dropped_by_a_process_that_started_cold_with_long_gaps() {
    let percent = |mark| {
        let mut process = Process::new(1);
        process.gap_ms = 1.5;
        serve_shop(&mut process, 1500.0, 0.0..6.0);
        give_hints(&mut process, mark);
        process.link().percent_right_during(4.0..5.0)
    };
    let without = percent(|_, _, _, _| {});
    assert_at_least(without, 95.0);
    assert_at_least(percent(POOLED_THREADS), without - 0.5);
}

/// As in Netty, where each connection has a thread.
#[test]
fn threads_that_belong_to_connections_cost_the_flow_nothing() {
    let [without, with] = [false, true].map(|has_threads| {
        let mut process = Process::new(5);
        process.gap_ms = 0.4;
        process.serve("GET /order", 800.0, 0.0..6.0, |handler| {
            ["token", "query", "stock"].into_iter().for_each(|method| _ = handler.call(method, 150.0));
        });
        // The pool lends the connection that came back last.
        process.spans.sort_by_key(|span| span.start_ns);
        let mut freed_ns = Vec::new();
        for span in &mut process.spans {
            if span.kind == Kind::Server {
                span.end_thread = u32::from(has_threads) * (1 + span.seq % 30);
                continue;
            }
            let idle = (0..freed_ns.len()).filter(|&it| freed_ns[it] < span.start_ns).max_by_key(|&it| freed_ns[it]);
            let connection = idle.unwrap_or(freed_ns.len());
            freed_ns.resize(freed_ns.len().max(connection + 1), 0);
            freed_ns[connection] = span.last_ns();
            span.local = reqpath_records::Endpoint::new([192, 0, 2, 1].into(), connection as u16);
            span.thread = u32::from(has_threads) * (1 + connection as u32 % 30);
        }
        let options = reqpath_link::Options { matcher: reqpath_link::Matcher::Flow };
        process
            .link_with(reqpath_link::HostLinker::new("host".into(), options), &Default::default())
            .percent_right_during(2.0..6.0)
    });
    assert!(with >= without - 0.5, "threads cost links: {with}% against {without}%");
}
