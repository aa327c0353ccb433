//! Agents whose clocks count whole milliseconds.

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
