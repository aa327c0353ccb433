//! No input, however little signal it holds, takes more counted work than one core can do.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{Kind, MILLISECOND_NS, SECOND_NS, Span, SpanId};

use super::Belief;
use crate::horizon::Horizon;
use crate::testing::span;
use crate::window::{Changes, Window};

const EPOCH_NS: i64 = 1000 * SECOND_NS;
const ROUND_NS: i64 = 250 * MILLISECOND_NS;
const ROUNDS: i64 = 12;
/// For each second of input, and for one more that a cold start may borrow.
const WORK_PER_SECOND_MAX: u64 = 31_000_000;

#[derive(Clone, Copy)]
struct Shape {
    requests_per_second: i64,
    methods: u32,
    gap_ms_max: i64,
    call_ms_max: i64,
    tick_ns: i64,
}

const CROWDED: Shape = Shape { requests_per_second: 10_000, methods: 1, gap_ms_max: 5, call_ms_max: 60, tick_ns: 1 };

/// Requests of one or two calls, with gaps in no order.
fn spans(shape: Shape) -> Vec<Span> {
    let (mut rng, mut spans) = (StdRng::seed_from_u64(7), Vec::new());
    let mut add = |kind, method: u32, start_ns: i64, end_ns: i64| {
        let ordinal = spans.len() as u64;
        spans.push(Span {
            id: SpanId(ordinal),
            ordinal,
            method: format!("GET /{method}").as_str().into(),
            seq: ordinal as u32,
            ..span(kind, start_ns - start_ns % shape.tick_ns, end_ns - end_ns % shape.tick_ns)
        });
    };
    for _ in 0..shape.requests_per_second * ROUNDS * ROUND_NS / SECOND_NS {
        let (method, arrived_ns) =
            (rng.random_range(0..shape.methods), EPOCH_NS + rng.random_range(0..ROUNDS * ROUND_NS));
        let calls = rng.random_range(1..=2);
        let mut up_to = |ms_max: i64| rng.random_range(0..ms_max * MILLISECOND_NS);
        let mut now_ns = arrived_ns + up_to(shape.gap_ms_max);
        for _ in 0..calls {
            let returned_ns = now_ns + up_to(shape.call_ms_max);
            add(Kind::Client, method, now_ns, returned_ns);
            now_ns = returned_ns + up_to(shape.gap_ms_max);
        }
        add(Kind::Server, method, arrived_ns, now_ns);
    }
    spans
}

/// Returns whether the instance ever said that it was cut short.
fn assert_bounded(shape: Shape) -> bool {
    let (spans, mut window, mut belief) = (spans(shape), Window::default(), Belief::default());
    let mut was_cut_short = false;
    for round in 1..=ROUNDS {
        let watermark_ns = EPOCH_NS + round * ROUND_NS;
        let finished = spans.iter().filter(|span| (watermark_ns - ROUND_NS..watermark_ns).contains(&span.last_ns()));
        let open = spans.iter().filter(|span| span.start_ns < watermark_ns && span.last_ns() >= watermark_ns);
        let open: Vec<Span> = open.map(|span| Span { end_ns: None, error: None, ..*span }).collect();
        let mut changes = Changes::default();
        window.admit(&finished.collect::<Vec<_>>(), &open.iter().collect::<Vec<_>>(), &mut changes);
        belief.advance(&mut window, &changes, Horizon { watermark_ns, is_final: false, effort: 1.0 });
        let work_max = WORK_PER_SECOND_MAX * (round * ROUND_NS + SECOND_NS) as u64 / SECOND_NS as u64;
        assert!(belief.effort.spent < work_max, "{} units by round {round}", belief.effort.spent);
        was_cut_short |= belief.is_cut_short();
    }
    was_cut_short
}

#[test]
fn a_saturated_process_that_keeps_no_order() {
    assert!(assert_bounded(Shape { gap_ms_max: 160, ..CROWDED }));
}

#[test]
fn a_very_high_rate_with_gaps_of_milliseconds() {
    assert!(assert_bounded(Shape { requests_per_second: 30_000, ..CROWDED }));
}

#[test]
fn twenty_thousand_open_requests() {
    assert!(assert_bounded(Shape { requests_per_second: 15_000, call_ms_max: 1800, ..CROWDED }));
}

#[test]
fn thousands_of_methods() {
    assert!(assert_bounded(Shape { methods: 3000, gap_ms_max: 50, ..CROWDED }));
}

#[test]
fn all_times_of_a_round_equal() {
    assert!(assert_bounded(Shape { tick_ns: ROUND_NS, call_ms_max: 300, ..CROWDED }));
}
