//! Agents whose clocks count whole milliseconds, or are set.

use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Batch, ClockAnchor, Fragment, Instance, Kind, Span, SpanId};

use crate::process::{Process, assert_at_least, ms, serve_shop};

#[test]
fn a_crowded_process_on_a_millisecond_clock_is_linked_and_knows_how_well() {
    let mut process = Process::new(31);
    serve_shop(&mut process, 500.0, 0.0..6.0);
    for span in &mut process.spans {
        let round = |time_ns: i64| time_ns - time_ns % ms(1.0);
        (span.start_ns, span.end_ns) = (round(span.start_ns), span.end_ns.map(round));
    }
    let outcome = process.link();
    let percent = outcome.percent_right_during(4.0..6.0);
    assert_at_least(percent, 90.0);
    let expected_percent = 100.0 * f64::from(outcome.linker.reports()[0].expected_accuracy.unwrap());
    assert!((expected_percent - percent).abs() < 3.0, "{expected_percent}% expected, {percent}% right");
}

/// Its agent lost 20 s of batches, in which the clock was set back by as much.
#[test]
fn no_call_is_held_for_requests_from_after_its_clock_was_set_back_in_a_gap() {
    let instance = Instance::named("host", "web", "web");
    let span = |id, kind, start_ms, end_ms: Option<f64>| Span {
        end_ns: end_ms.map(ms),
        error: end_ms.map(|_| false),
        ..Span::new(SpanId(id), instance, kind, "GET /".into(), ms(start_ms))
    };
    let batch = |watermark_ms, offset_ms, spans, open| Batch {
        anchor: Some(ClockAnchor { offset_ns: ms(offset_ms), uncertainty_ns: 1 }),
        spans,
        open,
        ..Batch::empty(instance.host(), ms(watermark_ms))
    };
    let request = |id, start_ms| vec![span(id, Kind::Server, start_ms, None)];
    let batches = [
        batch(40_000.0, 0.0, vec![span(2, Kind::Client, 39_900.0, Some(39_950.0))], request(1, 35_000.0)),
        batch(39_700.0, -20_000.0, Vec::new(), request(3, 30_000.0)),
    ];
    for per_step in [1, 2] {
        let (mut linker, library) = (HostLinker::new(instance.host(), Options::default()), Library::default());
        let fragments = Vec::from_iter(batches.chunks(per_step).flat_map(|it| linker.step(it, &library).fragments));
        assert!(matches!(&fragments[..], [Fragment::Lone { call, .. }] if call.id == SpanId(2)), "{fragments:?}");
    }
}
